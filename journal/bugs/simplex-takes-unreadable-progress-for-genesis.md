# The simplex chain takes an unreadable `progress` file for genesis

**Status:** fixed. **Found by:** a tester of the clients and connectors.

**How it showed.** By reading. In a unit test, a file that lacked its last byte read as no progress, from which a validator starts at epoch 0 and executes every block again.

**Cause.** `Store::progress` turned every error into `None`.

**Fix.** Only a missing file means genesis. Any other error, or a wrong length, stops the start.

**Test.** `only_a_missing_progress_file_means_genesis` in `integrations/simplex/src/bin/chain/store.rs`.

**Cost.** Such a validator does not start.
