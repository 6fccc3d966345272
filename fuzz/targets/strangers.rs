#![no_main]

#[path = "../../crates/rhizome-mesh/tests/fuzz/strangers.rs"]
mod body;

libfuzzer_sys::fuzz_target!(|input: &[u8]| body::check(input));
