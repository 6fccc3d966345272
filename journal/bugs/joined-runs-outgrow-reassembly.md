# Joined runs outgrew a receiver's room for fragments

**Status:** fixed. **Found by:** a second reader.

**How it showed.** A second reader found it in the code, before any release. No run was made to show it.

**Cause.** Runs for one neighbour were joined into one send while the pacer had credit, which is about 215 datagrams at 300 Mbit/s. On a path with a small MTU,
all first fragments of a send leave before any second one, and the receiver keeps 128 partial packets. So all but the last 128 pieces would have been lost.

**Fix.** No run joins a send that has 64 datagrams. A run has at most 64, so a send has at most 127.

**Test.** `no_run_joins_a_full_send_however_much_credit_the_pacer_has`.

**Cost.** Hardly any: Linux takes at most 64 datagrams in a call.
