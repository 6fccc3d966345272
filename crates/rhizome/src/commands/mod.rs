//! One file a command, each with its `Args` and a `run`.

pub mod completions;
pub mod config;
pub mod evidence;
pub mod explain;
pub mod format;
pub mod get;
pub mod init;
pub mod keygen;
#[cfg(feature = "lab")]
pub mod lab;
pub mod lift;
pub mod migrate;
pub mod network;
pub mod publish;
pub mod reload;
pub mod roster;
pub mod run;
pub mod signer;
pub mod status;
pub mod watch;
mod witnesses;
