# U20. The clients never end if the node is frozen

**Status:** fixed. **Found by:** outside review.

**How it showed.** `rhizome status` waited for ever on a stopped process, and so did the other commands. The Python client repeated a `publish` for ever, and
said nothing of a 503.

**Cause.** Only connecting had a time limit, and the kernel accepts connections for a frozen process.

**Fix.** A command fails when no byte has moved for 15 s, or 75 s for the answer to a `PUT`. `publish` then names the height to try again with. `watch` takes 40
s of silence for a broken stream, says so and connects again, now also after a 503. The Python client says why it waits, and gives up a `publish` after
`--patience` seconds. `watch` and `follow` still wait for a node that has gone, as they are meant to.

**Test.** `the_clients_give_up_on_a_node_that_is_frozen` and `status_gives_up_on_an_answer_that_stalls_half_way` in
`crates/rhizome/tests/processes/commands.rs`, and `the_python_client_gives_up_publishing_and_says_why` in `crates/rhizome/tests/processes/python.rs`. Real
processes, 3 runs of 3.

**Cost.** None.
