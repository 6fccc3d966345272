#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| rhizome_mesh::votes::fuzz::check(input));
