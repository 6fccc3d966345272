#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| rhizome_node::fuzz_segments(input));
