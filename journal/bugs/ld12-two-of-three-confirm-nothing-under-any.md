# LD12. Two of three confirm nothing under `"any"`

**Status:** fixed. **Found by:** the outside tester of the others' leads.

**How it showed.** Two members produced, and one of three witnesses was down. A block that four nodes had was `unconfirmed` for all of 60 s. All were ready, and the status said that 2 witnesses were up, and 2 needed. Real processes.

**Cause.** It is deliberate. Where two producers may sign one height, `chain/witnesses.rs` asks for over two thirds, since two pairs share only one witness.

**Fix.** The danger is the shared witness's lost or old disk, so the rule is now that witness's. An empty one already copies from both others. One that has restarted, and has heard only one other, gives no receipt where several producers may sign.
That also closes a hole: a producer that was no witness always made do with two of three, whatever their disks.

**Test.** `two_of_three_confirm_although_two_members_may_sign_any_height` in `crates/rhizome-lab/tests/control_plane/epochs.rs`, and `one_of_three_with_an_old_disk_confirms_no_rival_*` in `returns.rs`.

**Cost.** Among several producers, a restart while one of three is down stops the 201s until the third is back, [as it stops "ready"](g7-two-of-three-stall-after-a-restart.md). One liar of three can cause two 201s, which the guarantees never excluded.
