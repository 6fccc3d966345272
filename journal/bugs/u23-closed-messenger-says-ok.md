# U23. A `Messenger` whose inbox is dropped takes messages and sends nothing

**Status:** fixed. **Found by:** outside review.

**How it showed.** `send` said `Ok` for good, and queued copies without bound.

**Cause.** Only the task that served the socket ran the timers. When it ended, the links looked alive for ever.

**Fix.** `send` fails with `SendError::Closed` as soon as the inbox or the task is gone, and `is_linked` is false.

**Test.** `a_messenger_whose_socket_has_closed_takes_no_more_messages` in `crates/rhizome-messages/tests/messages.rs`. Real sockets, 3 runs of 3.

**Cost.** API: `SendError` has one more variant.
