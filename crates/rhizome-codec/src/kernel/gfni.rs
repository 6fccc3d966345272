//! The Reed–Solomon library's transforms, with GFNI, for which it has no engine.
//!
//! A product with a constant of GF(2^16) is linear in the bits of a symbol, so it is four matrices of
//! eight bits by eight, and one instruction applies such a matrix to every byte. The transforms are those of
//! Lin, Chung and Han, "Novel Polynomial Basis and Its Application to Reed-Solomon Erasure Codes".

use std::arch::x86_64::{_mm512_xor_si512 as xor, *};
use std::mem::transmute;
use std::sync::LazyLock;

use reed_solomon_simd::engine::{Engine, GF_MODULUS, GfElement, ShardsRefMut, tables};

use super::ifma::load;
use super::{Instructions, Kernel};
use crate::parity::RUN_BYTES;

type Run = [u8; RUN_BYTES];

/// From low byte to low, high to high, high to low, and low to high.
type Matrices = [u64; 4];

/// The matrices of each constant that has only a low byte, and of each that has only a high one.
static MATRICES: LazyLock<[[Matrices; 256]; 2]> = LazyLock::new(|| {
    let tables::ExpLog { exp, log } = tables::get_exp_log();
    let matrix = |constant: usize, from: usize, to: usize| {
        let mut matrix = 0;
        for input in (0..8).filter(|_| constant != 0) {
            let product = tables::mul(1 << (from + input), log[constant], exp, log);
            for output in 0..8 {
                matrix |= u64::from(product >> (to + output) & 1) << (8 * (7 - output) + input);
            }
        }
        matrix
    };
    let matrices =
        |constant| [(0, 0), (8, 8), (8, 0), (0, 8)].map(|(from, to)| matrix(constant, from, to));
    [0, 8].map(|shift| std::array::from_fn(|byte| matrices(byte << shift)))
});

/// Holding one proves that the processor has GFNI and AVX-512.
#[derive(Clone, Copy)]
pub(crate) struct Gfni {
    matrices: &'static [[Matrices; 256]; 2],
    exp: &'static tables::Exp,
    skew: &'static tables::Skew,
}

/// The shards of a transform, as [`Engine::fft`] names them.
#[derive(Clone, Copy)]
struct Span {
    pos: usize,
    truncated: usize,
    skew_delta: usize,
}

impl Gfni {
    /// Nothing unless this thread uses the IFMA kernel, on a processor with GFNI.
    pub(crate) fn detect() -> Option<Self> {
        let is_detected =
            Kernel::current().0 == Instructions::Ifma && is_x86_feature_detected!("gfni");
        is_detected.then(|| Self {
            matrices: &MATRICES,
            exp: &tables::get_exp_log().exp,
            skew: tables::get_skew(),
        })
    }

    /// Three levels of butterflies at a time stay in registers.
    #[target_feature(enable = "gfni,avx512bw")]
    fn transform<const INVERSE: bool>(&self, data: &mut ShardsRefMut, size: usize, span: Span) {
        let levels = size.ilog2();
        let mut done = 0;
        while done < levels {
            let step = if levels - done >= 3 { 3 } else { 1 };
            let distance = 1 << if INVERSE { done } else { levels - done - step };
            for start in (0..span.truncated).step_by(distance << step) {
                let places = span.pos + start..span.pos + start + distance;
                if step == 3 {
                    let factors = self.factors(start + span.skew_delta, distance);
                    for place in places {
                        let (mut lower, mut upper) = data.split_at_mut(place + 4 * distance);
                        let ((a, b, c, d), (e, f, g, h)) =
                            (lower.dist4_mut(place, distance), upper.dist4_mut(0, distance));
                        butterflies::<8, INVERSE>([a, b, c, d, e, f, g, h], &factors);
                    }
                } else {
                    let factors = self.factors(start + span.skew_delta, distance);
                    for place in places {
                        butterflies::<2, INVERSE>(data.dist2_mut(place, distance).into(), &factors);
                    }
                }
            }
            done += step;
        }
    }

    /// Entry `n` is for the butterflies whose upper halves begin at shard `n` of a group. None do at 0.
    #[inline]
    #[target_feature(enable = "gfni,avx512bw")]
    fn factors<const N: usize>(&self, first: usize, distance: usize) -> [Factor; N] {
        std::array::from_fn(|n| {
            // This table gives that logarithm for zero.
            let log = if n == 0 { GF_MODULUS } else { self.skew[first + n * distance - 1] };
            self.factor(if log == GF_MODULUS { 0 } else { self.exp[usize::from(log)] })
        })
    }

    #[inline]
    fn factor(&self, constant: GfElement) -> Factor {
        let [low, high] = constant.to_le_bytes().map(usize::from);
        let [a, b, c, d] =
            std::array::from_fn(|at| self.matrices[0][low][at] ^ self.matrices[1][high][at]);
        Factor { straight: load([a, a, a, a, b, b, b, b]), crossed: load([c, c, c, c, d, d, d, d]) }
    }

    #[target_feature(enable = "gfni,avx512bw")]
    fn scale(&self, runs: &mut [Run], log: GfElement) {
        let factor = self.factor(self.exp[usize::from(log)]);
        for run in runs {
            *run = to_run(factor.times(from_run(*run)));
        }
    }
}

impl Engine for Gfni {
    fn fft(
        &self,
        data: &mut ShardsRefMut,
        pos: usize,
        size: usize,
        truncated: usize,
        skew_delta: usize,
    ) {
        // SAFETY: only `detect` makes a `Gfni`.
        unsafe { self.transform::<false>(data, size, Span { pos, truncated, skew_delta }) }
    }

    fn ifft(
        &self,
        data: &mut ShardsRefMut,
        pos: usize,
        size: usize,
        truncated: usize,
        skew_delta: usize,
    ) {
        // SAFETY: only `detect` makes a `Gfni`.
        unsafe { self.transform::<true>(data, size, Span { pos, truncated, skew_delta }) }
    }

    fn mul(&self, runs: &mut [Run], log: GfElement) {
        // SAFETY: only `detect` makes a `Gfni`.
        unsafe { self.scale(runs, log) }
    }
}

/// A constant's matrices, for a run and for the run with its halves exchanged.
#[derive(Clone, Copy)]
struct Factor {
    straight: __m512i,
    crossed: __m512i,
}

impl Factor {
    #[inline]
    #[target_feature(enable = "gfni,avx512bw")]
    fn times(self, run: __m512i) -> __m512i {
        let exchanged = _mm512_shuffle_i64x2::<0b01_00_11_10>(run, run);
        xor(
            _mm512_gf2p8affine_epi64_epi8::<0>(run, self.straight),
            _mm512_gf2p8affine_epi64_epi8::<0>(exchanged, self.crossed),
        )
    }
}

/// All the levels of butterflies among two or eight shards.
#[inline]
#[target_feature(enable = "gfni,avx512bw")]
fn butterflies<const N: usize, const INVERSE: bool>(
    shards: [&mut [Run]; N],
    factors: &[Factor; N],
) {
    for at in 0..shards[0].len() {
        let mut runs = [_mm512_setzero_si512(); 8];
        unroll!(n in [0, 1, 2, 3, 4, 5, 6, 7] { if n < N { runs[n] = from_run(shards[n][at]) } });
        unroll!(level in [0, 1, 2] {
            let distance = if INVERSE { 1 << level } else { 4 >> level };
            unroll!(a in [0, 1, 2, 3, 4, 5, 6] { if a & distance == 0 && a + distance < N {
                let (b, factor) = (a + distance, factors[(a + distance) / distance * distance]);
                if INVERSE {
                    runs[b] = xor(runs[b], runs[a]);
                    runs[a] = xor(runs[a], factor.times(runs[b]));
                } else {
                    runs[a] = xor(runs[a], factor.times(runs[b]));
                    runs[b] = xor(runs[b], runs[a]);
                }
            } });
        });
        unroll!(n in [0, 1, 2, 3, 4, 5, 6, 7] { if n < N { shards[n][at] = to_run(runs[n]) } });
    }
}

#[inline(always)]
fn from_run(run: Run) -> __m512i {
    // SAFETY: both types are 64 bytes of plain integers.
    unsafe { transmute::<Run, __m512i>(run) }
}

#[inline(always)]
fn to_run(vector: __m512i) -> Run {
    // SAFETY: both types are 64 bytes of plain integers.
    unsafe { transmute::<__m512i, Run>(vector) }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use reed_solomon_simd::engine::Naive;

    use super::*;

    #[test]
    fn the_engine_matches_the_librarys_plain_one() {
        let Some(gfni) = Gfni::detect() else { return };
        let (engines, rng) = ([&gfni as &dyn Engine, &Naive::new()], &mut StdRng::seed_from_u64(1));
        for log in 0..=GF_MODULUS {
            let mut runs = [[rng.random::<Run>()]; 2];
            engines.iter().zip(&mut runs).for_each(|(engine, runs)| engine.mul(runs, log));
            assert_eq!(runs[0], runs[1]);
        }
        for round in 0..2000 {
            let (pos, size) = (rng.random_range(0..3), 1 << rng.random_range(0..9));
            let (truncated, skew) = (rng.random_range(1..=size), size * rng.random_range(0..9));
            let mut runs: Vec<Run> = (0..2 * (pos + size)).map(|_| rng.random()).collect();
            let (is_inverse, end) = (round % 2 == 0, 2 * (pos + truncated));
            if is_inverse {
                runs[end..].fill([0; _]);
            }
            let [ours, plain] = engines.map(|engine| {
                let mut runs = runs.clone();
                let shards = &mut ShardsRefMut::new(pos + size, 2, &mut runs);
                if is_inverse {
                    engine.ifft(shards, pos, size, truncated, skew);
                } else {
                    engine.fft(shards, pos, size, truncated, skew);
                    runs.truncate(end);
                }
                runs
            });
            assert!(ours == plain, "{size} shards, {truncated} of them used");
        }
    }
}
