//! One file a command, each with its `Args` and a `run`.

pub mod check;
pub mod completions;
pub mod config;
pub mod devnet;
pub mod get;
pub mod init;
pub mod keygen;
pub mod lift;
pub mod peer;
pub mod publish;
pub mod record;
pub mod reload;
pub mod run;
pub mod sim;
pub mod status;
pub mod tether;
pub mod watch;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use signal_hook::consts::{SIGINT, SIGTERM};

/// A flag that Ctrl-C and SIGTERM raise, in place of ending the process.
fn interruption() -> std::io::Result<Arc<AtomicBool>> {
    let flag = Arc::default();
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, Arc::clone(&flag))?;
    }
    Ok(flag)
}
