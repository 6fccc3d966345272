# LD12. Two of three confirm nothing under `"any"`

**Status:** open. **Found by:** the outside tester of the others' leads.

**How it showed.** Two members produced, and one of three witnesses was down. A block that four nodes had was `unconfirmed` for all of 60 s. All were ready, and the status said that 2 witnesses were up, and 2 needed. Real processes.

**Cause,** from reading. It is deliberate. Where two producers may sign one height, `chain/witnesses.rs` asks for over two thirds, since two pairs share only one witness.

**Proposed fix.** None is known that is safe if that witness loses its disk. The status should say that all three are needed.

**Test.** `two_of_three_confirm_although_two_members_may_sign_any_height` in `crates/rhizome-lab/tests/control_plane/epochs.rs` is expected to fail.
