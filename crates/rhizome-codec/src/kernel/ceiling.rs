//! The best kernel that a process may use, so that a fast machine can measure what a slower one would do.

use std::ffi::OsStr;
use std::sync::LazyLock;

use super::{Instructions, Kernel};

/// What `RHIZOME_KERNEL` allows. A processor that lacks it uses the best that it has.
///
/// It binds the field arithmetic, the check's curve arithmetic and the GFNI parity. Libraries choose for themselves:
/// BLAKE3 and AES take up to AVX-512, and dalek and `reed-solomon-simd` up to AVX2.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum KernelCeiling {
    /// No vector kernel.
    Portable,
    /// Nothing of AVX-512.
    Avx2,
    /// Any kernel.
    Ifma,
}

/// `RHIZOME_KERNEL` names no kernel.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{} is `{}`, and takes portable, avx2 or ifma", KernelCeiling::VARIABLE, .0)]
pub struct UnknownKernel(String);

impl KernelCeiling {
    /// The name of the environment variable.
    pub const VARIABLE: &str = "RHIZOME_KERNEL";

    /// What the environment names. A program calls this as it starts, to refuse a misspelt name.
    pub fn from_environment() -> Result<Self, UnknownKernel> {
        Self::named(&std::env::var_os(Self::VARIABLE).unwrap_or_default())
    }

    /// The ceiling of this process, which is read once. A misspelt name allows any kernel.
    pub fn current() -> Self {
        static NAMED: LazyLock<KernelCeiling> =
            LazyLock::new(|| KernelCeiling::from_environment().unwrap_or(KernelCeiling::Ifma));
        *NAMED
    }

    fn named(name: &OsStr) -> Result<Self, UnknownKernel> {
        let name = name.to_string_lossy();
        match name.to_ascii_lowercase().as_str() {
            "portable" => Ok(Self::Portable),
            "avx2" => Ok(Self::Avx2),
            "ifma" | "" => Ok(Self::Ifma),
            _ => Err(UnknownKernel(name.into_owned())),
        }
    }

    /// The fastest kernel that this processor has and the ceiling allows.
    pub(super) fn best(self) -> Kernel {
        let allowed = Kernel::available().filter(|&kernel| Self::of(kernel) <= self);
        allowed.last().unwrap_or(Kernel::PORTABLE)
    }

    fn of(kernel: Kernel) -> Self {
        match kernel.0 {
            Instructions::Portable => Self::Portable,
            #[cfg(target_arch = "x86_64")]
            Instructions::Avx2 => Self::Avx2,
            #[cfg(target_arch = "x86_64")]
            Instructions::Ifma => Self::Ifma,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_kernels_name_makes_it_the_best_and_no_name_allows_the_fastest() {
        let best = |name: &str| KernelCeiling::named(name.as_ref()).map(KernelCeiling::best);
        for kernel in Kernel::available() {
            assert_eq!(best(kernel.name()), Ok(kernel));
        }
        assert_eq!(best("").ok(), Kernel::available().last());
        assert_eq!(best("avx512"), Err(UnknownKernel("avx512".into())));
    }
}
