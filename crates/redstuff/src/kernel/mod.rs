//! Arithmetic in GF(2^16) on many elements at once.

mod portable;

use std::sync::LazyLock;

use crate::tile::Block;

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
    static BEST: LazyLock<Box<dyn Kernel>> =
        LazyLock::new(|| Box::new(portable::Portable::default()));
    &**BEST
}
