//! A host program may have changed how floats are rounded. Rust has no safe way to do that.
#![cfg(all(target_os = "linux", any(target_arch = "x86_64", target_arch = "aarch64")))]
#![expect(unsafe_code)]

use std::ffi::c_int;

use super::*;

unsafe extern "C" {
    /// It changes only the calling thread.
    safe fn fesetround(mode: c_int) -> c_int;
}

#[test]
fn a_generation_decodes_under_every_rounding_mode() {
    let rng = &mut rng(1);
    let generation = Generation::random(32, WIDTH, rng);
    let pieces = Vec::from_iter(
        (0..32).map(|_| generation.piece(&Combination::of_source(32, rng).coefficients)),
    );
    let held = generation.verify_valid(pieces, rng);
    for kernel in Kernel::available() {
        kernel.select();
        for mode in 1..4 {
            assert_eq!(fesetround(mode << if cfg!(target_arch = "x86_64") { 10 } else { 22 }), 0);
            let decoded = decode(&held, generation.bytes.len());
            fesetround(0);
            assert!(decoded.is_ok_and(|bytes| bytes == generation.bytes), "{mode}, {kernel:?}");
        }
    }
}
