//! The kernel for any processor: `reed-solomon-simd`'s engine, which picks AVX2, SSSE3 or Neon.

use reed_solomon_simd::engine::{DefaultEngine, Engine, ShardsRefMut, utils};

use super::{Kernel, Log};
use crate::rs::tile::{BLOCK, Block};

const HALF: usize = BLOCK / 2;

#[derive(Default)]
pub struct Portable(DefaultEngine);

impl Kernel for Portable {
    fn split(&self, blocks: &mut [Block]) {
        for block in blocks {
            let elements: [u16; HALF] =
                std::array::from_fn(|i| u16::from_le_bytes([block[2 * i], block[2 * i + 1]]));
            block[..HALF].copy_from_slice(&elements.map(|element| element as u8));
            block[HALF..].copy_from_slice(&elements.map(|element| (element >> 8) as u8));
        }
    }

    fn merge(&self, blocks: &mut [Block]) {
        for block in blocks {
            let elements: [[u8; 2]; HALF] = std::array::from_fn(|i| [block[i], block[HALF + i]]);
            block.copy_from_slice(elements.as_flattened());
        }
    }

    fn add(&self, sum: &mut [Block], term: &[Block]) {
        utils::xor(sum, term);
    }

    fn scale(&self, blocks: &mut [Block], factor: Log) {
        self.0.mul(blocks, factor);
    }

    fn interpolate(&self, rows: &mut [Block], width: usize, first: usize, used: usize) {
        let count = rows.len() / width;
        self.0.ifft(&mut ShardsRefMut::new(count, width, rows), 0, count, used, first);
    }

    fn evaluate(&self, rows: &mut [Block], width: usize, first: usize, wanted: usize) {
        let count = rows.len() / width;
        self.0.fft(&mut ShardsRefMut::new(count, width, rows), 0, count, wanted, first);
    }
}
