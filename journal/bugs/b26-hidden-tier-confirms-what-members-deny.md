# B26. A hidden producer confirms blocks that other members deny

**Status:** fixed. **Found by:** the project, which listed it as a limit. The outside tester of the others' leads showed it.

**How it showed.** A hidden producer listed and pinned two hidden witnesses, and not the only public member. Cut off with those two, it got a 201, while four others were ready and answered 404. Real processes.

**Cause.** Every other member's word goes back to the public member, whose poll need not meet such a list. The producer cannot know that member's pins.

**Fix.** A start, a reload and `config check` refuse a hidden producer that pins no public member, if there is one. With none, each producer polls its own pins, which is the same mistake among several producers. Each must then pin every member.

**Test.** `beside_one_public_member_a_producer_must_pin_that_*` and `with_no_public_member_*` in `crates/rhizome/tests/processes/pins.rs`. The first replaces a test that the layout is accepted.

**Cost.** Those layouts need more pins. The second was argued, and not shown to give a wrong answer.
