# A14. Any local user can have the producer sign

**Status:** fixed. **Found by:** a tester of real processes.

**How it showed.** A `PUT` with no token got 201 on loopback.

**Cause.** The API trusted every program on the machine by default.

**Fix.** A node makes [a token](../api-token.md), which every `PUT`, `POST` and `DELETE` needs.

**Test.** `crates/rhizome/tests/processes/token.rs`. The first test goes through every route in `openapi.json`.

**Cost.** Clients other than ours must send the token, or the node needs `api_open`.
