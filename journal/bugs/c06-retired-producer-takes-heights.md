# C6, U2. A retired producer takes honest producers' heights

**Status:** fixed. **Found by:** outside review.

**How it showed.** A producer sent headers far beyond the horizon, and was then retired with `last_height`. As the position came near they
entered all the same, and the rightful producers got 409.

**Cause.** A header was checked against the roster only when it arrived, and not after it had waited or had been verified.

**Fix.** `Mesh::list`, through which every neighbour's header enters the table, checks it against the roster in force. A new roster also
drops the waiting headers that it disowns, and the listed ones that are not delivered yet.

**Test.** `a_retired_producer_takes_no_height_*` in `crates/rhizome-lab/tests/control_plane/headers.rs`,
`a_header_that_waited_does_not_enter_once_its_producer_has_been_retired` in `crates/rhizome/tests/processes/membership.rs`, and
`audit/hosts.py retired`, 3 runs of 3.

**Cost.** A block that is still arriving when the roster disowns it is dropped, and then comes only by hash.
