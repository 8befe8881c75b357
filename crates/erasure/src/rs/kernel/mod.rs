//! Arithmetic in GF(2^16) on many elements at once.

#[cfg(target_arch = "x86_64")]
mod gfni;
mod portable;

use std::sync::LazyLock;

use crate::rs::tile::Block;

/// A field element's logarithm.
pub type Log = u16;

/// Outside a kernel, a block is 32 little-endian elements, so any even run of bytes is a symbol.
/// Inside, it is **split** as `reed-solomon-simd` has it: 32 low bytes, then 32 high bytes.
///
/// The transforms take a power of two of rows, each of `width` split blocks. Row `i` holds either a
/// polynomial's value at the point `first + i`, or its `i`th coefficient in the Lin-Chung-Han basis.
pub trait Kernel: Send + Sync {
    fn split(&self, blocks: &mut [Block]);
    fn merge(&self, blocks: &mut [Block]);
    fn add(&self, sum: &mut [Block], term: &[Block]);
    fn scale(&self, blocks: &mut [Block], factor: Log);
    /// From values to coefficients. The rows from `used` on must be zeros.
    fn interpolate(&self, rows: &mut [Block], width: usize, first: usize, used: usize);
    /// From coefficients to values. The rows from `wanted` on are left as garbage.
    fn evaluate(&self, rows: &mut [Block], width: usize, first: usize, wanted: usize);
}

/// The fastest kernel that this processor can run.
pub fn best() -> &'static dyn Kernel {
    static BEST: LazyLock<Box<dyn Kernel>> = LazyLock::new(|| {
        #[cfg(target_arch = "x86_64")]
        if let Some(gfni) = gfni::Gfni::detect() {
            return Box::new(gfni);
        }
        Box::new(portable::Portable::default())
    });
    &**BEST
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use reed_solomon_simd::engine::{Engine, Naive, ShardsRefMut};

    use super::*;
    use crate::rs::tile::BLOCK;

    /// The portable kernel is tested everywhere, and the best one is whatever runs here.
    fn kernels() -> [&'static dyn Kernel; 2] {
        static PORTABLE: LazyLock<portable::Portable> = LazyLock::new(Default::default);
        [&*PORTABLE, best()]
    }

    fn noise(count: usize, seed: &[u8]) -> Vec<Block> {
        let mut blocks = vec![[0; BLOCK]; count];
        blake3::Hasher::new().update(seed).finalize_xof().fill(blocks.as_flattened_mut());
        blocks
    }

    proptest! {
        #[test]
        fn transforms_match_the_naive_engine(
            levels in 0..=12u32, width in 1..6usize, chunk: usize, cut: usize, seed: [u8; 8],
        ) {
            let count = 1 << levels;
            let (first, cut) = (chunk % (16384 / count) * count, cut % count + 1);
            let mut input = noise(count * width, &seed);
            let mut values = input.clone();
            Naive::new().fft(&mut ShardsRefMut::new(count, width, &mut values), 0, count, cut, first);
            for kernel in kernels() {
                let mut rows = input.clone();
                kernel.evaluate(&mut rows, width, first, cut);
                prop_assert!(rows[..cut * width] == values[..cut * width]);
            }

            input[cut * width..].fill([0; BLOCK]);
            let mut terms = input.clone();
            Naive::new().ifft(&mut ShardsRefMut::new(count, width, &mut terms), 0, count, cut, first);
            for kernel in kernels() {
                let mut rows = input.clone();
                kernel.interpolate(&mut rows, width, first, cut);
                prop_assert!(rows == terms);
            }
        }

        #[test]
        fn elements_are_scaled_and_added_one_by_one(factor: Log, seed: [u8; 8]) {
            use reed_solomon_simd::engine::tables::{ExpLog, get_exp_log, mul};
            let ExpLog { exp, log } = get_exp_log();
            let input = noise(3, &seed);
            let elements = input.as_flattened().as_chunks().0.iter().map(|&e| u16::from_le_bytes(e));
            let expected: Vec<u8> =
                elements.flat_map(|e| (mul(e, factor, exp, log) ^ e).to_le_bytes()).collect();
            for kernel in kernels() {
                let mut blocks = input.clone();
                kernel.split(&mut blocks);
                kernel.scale(&mut blocks, factor);
                kernel.merge(&mut blocks);
                kernel.add(&mut blocks, &input);
                prop_assert_eq!(blocks.as_flattened(), &expected[..]);
            }
        }
    }
}
