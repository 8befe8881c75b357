//! The one-dimensional Reed-Solomon code.
//!
//! It is `reed-solomon-simd`'s high-rate code, byte for byte. The field's points are cut into
//! **chunks** of T, the smallest power of two that holds the parity. Parity sits on the first chunk
//! and data on those after it. Interpolate a polynomial through each chunk of data, and add them up:
//! the parity is that sum's values on the first chunk.
//!
//! Many codewords are worked on side by side, so each position holds a long run of bytes. Callers
//! move them in and out a [`Tile`] at a time, straight from and to wherever they live.

use std::ops::Range;

use reed_solomon_simd::engine::{GF_MODULUS, tables};

use super::kernel::{self, Kernel, Log};
use super::tile::{BLOCK, Block, Scratch, Tile};
use crate::Error;

/// Two tiles are in use at once, and with their source must fit a 512 KiB second-level cache.
const TILE_BLOCKS: usize = 2048;
/// Longer rows stream from memory no faster, and would push a short tile out of the first level.
const MAX_WIDTH: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Line {
    pub data: usize,
    pub parity: usize,
}

/// Which data is lost, and the first parity positions that survive, as many as are lost.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Erasures {
    pub lost: Vec<usize>,
    pub spares: Vec<usize>,
}

impl Erasures {
    /// `known` is asked about the first `used` data positions, and the parity that follows all data.
    pub fn new(line: Line, used: usize, known: impl Fn(usize) -> bool) -> Result<Erasures, Error> {
        let lost: Vec<usize> = (0..used).filter(|&position| !known(position)).collect();
        let spares = (0..line.parity).filter(|&parity| known(line.data + parity));
        let spares: Vec<usize> = spares.take(lost.len()).collect();
        match lost.len() - spares.len() {
            0 => Ok(Erasures { lost, spares }),
            missing => Err(Error::TooFew { missing }),
        }
    }
}

impl Line {
    /// The code that extends `data` positions to `len`.
    pub fn new(data: usize, len: usize) -> Line {
        Line { data, parity: len - data }
    }

    /// Computes parity for `len` bytes at each position, where all data from `used` on is zeros.
    ///
    /// `data` is given zeroed tiles to fill, and `parity` is shown the results.
    pub fn extend(
        self,
        used: usize,
        len: usize,
        mut data: impl FnMut(&mut Tile),
        mut parity: impl FnMut(&Tile),
    ) {
        let mut workspace = Workspace::new(self, len);
        let kernel = workspace.kernel;
        for bytes in workspace.strips(len) {
            let (tile, _) = workspace.parity(used, bytes, &mut data);
            kernel.merge(&mut tile.blocks[..self.parity * width_of(&tile.bytes)]);
            parity(&tile);
        }
    }

    /// Recovers lost data. `data` and `spares` fill zeroed tiles with what survives, leaving the lost
    /// rows alone. `found` is shown each lost position, with a tile that holds it.
    ///
    /// Encoding with zeros for the lost data gives parity that is off by the lost data's share of it:
    /// at parity point x, by Σ c(e)·s(e)/(x − e) over the lost points e, where s vanishes on the first
    /// chunk. Let Λ vanish on every lost or unused point. Multiplying by Λ clears the fractions, and
    /// leaves a polynomial z of degree below T that we know on the whole first chunk. So interpolate
    /// z, and c(e) = z(e) / (s(e)·Λ′(e)). That costs two encodes, in transforms of only T points.
    pub fn recover(
        self,
        erasures: &Erasures,
        used: usize,
        len: usize,
        mut data: impl FnMut(&mut Tile),
        mut spares: impl FnMut(&mut Tile),
        mut found: impl FnMut(usize, &Tile),
    ) {
        let Some(&last_spare) = erasures.spares.last() else { return };
        let chunk = self.chunk();
        let locator = Locator::new(chunk, erasures);
        let mut workspace = Workspace::new(self, len);
        let kernel = workspace.kernel;
        for bytes in workspace.strips(len) {
            let width = width_of(&bytes);
            let (mut computed, blocks) = workspace.parity(used, bytes.clone(), &mut data);

            blocks.fill([0; BLOCK]);
            let mut z = Tile { positions: 0..last_spare + 1, bytes: bytes.clone(), blocks };
            spares(&mut z);
            for (&spare, &factor) in erasures.spares.iter().zip(&locator.at_spares) {
                let row = z.row_blocks(spare);
                kernel.split(row);
                kernel.add(row, computed.row_blocks(spare));
                kernel.scale(row, factor);
            }
            kernel.interpolate(z.blocks, width, 0, last_spare + 1);

            let mut factors = locator.at_lost.iter();
            let mut values = computed;
            for lost in erasures.lost.chunk_by(|a, b| a / chunk == b / chunk) {
                let start = lost[0] / chunk * chunk;
                values.positions = start..lost[lost.len() - 1] + 1;
                values.blocks.copy_from_slice(z.blocks);
                kernel.evaluate(values.blocks, width, chunk + start, values.positions.len());
                for (&position, &factor) in lost.iter().zip(&mut factors) {
                    let row = values.row_blocks(position);
                    kernel.scale(row, factor);
                    kernel.merge(row);
                    found(position, &values);
                }
            }
        }
    }

    fn chunk(self) -> usize {
        self.parity.next_power_of_two()
    }
}

fn width_of(bytes: &Range<usize>) -> usize {
    bytes.len().div_ceil(BLOCK)
}

/// Scratch space for two tiles. It lasts for one call, so an idle process holds nothing.
struct Workspace {
    line: Line,
    kernel: &'static dyn Kernel,
    width: usize,
    scratch: Scratch,
}

impl Workspace {
    fn new(line: Line, len: usize) -> Workspace {
        // An odd width spreads the blocks of a tile's column over all the cache's sets.
        let widest = (TILE_BLOCKS / line.chunk()).min(MAX_WIDTH) | 1;
        let width = len.div_ceil(BLOCK).clamp(1, widest);
        let scratch = Scratch::new(2 * line.chunk() * width);
        Workspace { line, kernel: kernel::best(), width, scratch }
    }

    /// Cuts `len` bytes into the ranges that tiles hold.
    fn strips(&self, len: usize) -> impl Iterator<Item = Range<usize>> + use<> {
        let step = self.width * BLOCK;
        (0..len).step_by(step).map(move |start| start..len.min(start + step))
    }

    /// The parity of one strip, still split, and the other tile's blocks, which are free again.
    fn parity(
        &mut self,
        used: usize,
        bytes: Range<usize>,
        data: &mut impl FnMut(&mut Tile),
    ) -> (Tile<'_>, &mut [Block]) {
        let (kernel, chunk, width) = (self.kernel, self.line.chunk(), width_of(&bytes));
        let (sum, term) = self.scratch.blocks(2 * chunk * width).split_at_mut(chunk * width);
        let mut interpolate = |start: usize, blocks: &mut [Block]| {
            let count = chunk.min(used - start);
            blocks.fill([0; BLOCK]);
            data(&mut Tile { positions: start..start + count, bytes: bytes.clone(), blocks });
            kernel.split(&mut blocks[..count * width]);
            kernel.interpolate(blocks, width, chunk + start, count);
        };
        interpolate(0, sum);
        for start in (chunk..used).step_by(chunk) {
            interpolate(start, term);
            kernel.add(sum, term);
        }
        kernel.evaluate(sum, width, 0, self.line.parity);
        (Tile { positions: 0..self.line.parity, bytes, blocks: sum }, term)
    }
}

/// The factors that [`Line::recover`] needs. They depend only on which positions are lost.
struct Locator {
    /// Λ(x) at each spare.
    at_spares: Vec<Log>,
    /// 1 / (s(e)·Λ′(e)) at each lost position.
    at_lost: Vec<Log>,
}

impl Locator {
    fn new(chunk: usize, Erasures { lost, spares }: &Erasures) -> Locator {
        let log = &tables::get_exp_log().log;
        let modulus = u32::from(GF_MODULUS);
        // Σ log(x − p) over the points p. The table has the modulus for log 0, so x itself drops out.
        let product = |x: usize, points: &[usize]| {
            points.iter().map(|&p| u32::from(log[usize::from((x ^ p) as u16)])).sum::<u32>()
                % modulus
        };
        // Λ's roots are the lost points and the first chunk less the spares, so Λ = s·Π lost / Π spares.
        // In the field's Cantor basis s′ = 1 and s(x) = x / T, which leaves only the short products.
        let lost: Vec<usize> = lost.iter().map(|position| chunk + position).collect();
        let ratio = |x: usize| product(x, &lost) + modulus - product(x, spares);
        let inverse = |log: u32| (modulus - log % modulus) as Log;
        Locator {
            at_spares: spares.iter().map(|&x| (ratio(x) % modulus) as Log).collect(),
            at_lost: lost
                .iter()
                .map(|&e| inverse(ratio(e) + 2 * u32::from(log[e / chunk])))
                .collect(),
        }
    }
}
