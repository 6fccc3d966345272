//! Settings for transports whose keys other tests use too.

use std::path::Path;

use rhizome_transport::{Identity, Roster, TransportConfig};

/// The defaults, with files that no other transport has.
pub fn defaults(identity: Identity, roster: Roster) -> TransportConfig {
    let name = format!("transports/{:x}", rand::random::<u64>());
    let cut_off_file = Path::new(env!("CARGO_TARGET_TMPDIR")).join(name);
    TransportConfig { cut_off_file, ..TransportConfig::new(identity, roster) }
}
