//! Real `rhizome` processes, with real sockets and disks, used as a client would use them.
//! These tests assert what happens and never how fast, so that they pass on a busy machine.
#![cfg(test)]

mod admitting;
mod api;
mod archive;
mod bad_input;
mod block_options;
mod by_hash;
#[cfg(target_os = "linux")]
mod chain;
mod commands;
mod consensus;
mod copies;
mod deploying;
mod disowning;
mod editing;
mod epochs;
mod evidence;
mod explain;
mod fast_links;
mod faults;
#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod formats;
mod heap;
mod host_finality;
#[cfg(feature = "lab")]
mod hostile;
mod hosts;
mod http;
mod impostors;
mod large;
mod leaders;
mod limits;
#[cfg(feature = "lab")]
mod machines;
mod membership;
mod messages;
mod monitoring;
mod network;
mod open_followers;
mod openapi;
mod overlapping;
mod paths;
mod pins;
mod plain_answers;
mod position;
mod proxy;
mod python;
mod rolling;
mod roster_api;
mod roster_doors;
mod siege;
mod sifting;
mod signer;
mod stalled_log;
mod starts;
mod strangers_reads;
mod streaming;
mod succession;
mod token;
mod upgrade_at_once;
mod upgrades;
mod used_keys;
mod view;
mod without_epochs;
