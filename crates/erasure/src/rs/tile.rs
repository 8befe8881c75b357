//! The piece of a matrix that is being worked on, small enough to stay in the cache.

use std::ops::Range;

/// Thirty-two field elements: the unit of all arithmetic.
pub type Block = [u8; BLOCK];
pub const BLOCK: usize = 64;

/// The same few bytes of several consecutive positions of a codeword, one row to a position.
pub struct Tile<'a> {
    /// Which positions the rows stand for.
    pub positions: Range<usize>,
    /// Which bytes of each position they hold.
    pub bytes: Range<usize>,
    pub blocks: &'a mut [Block],
}

impl Tile<'_> {
    /// The blocks in a row.
    pub fn width(&self) -> usize {
        self.bytes.len().div_ceil(BLOCK)
    }

    pub fn row(&self, position: usize) -> &[u8] {
        &self.blocks[self.span(position)].as_flattened()[..self.bytes.len()]
    }

    pub fn row_blocks(&mut self, position: usize) -> &mut [Block] {
        let span = self.span(position);
        &mut self.blocks[span]
    }

    /// Fills a row with its share of `whole`, which may end early.
    pub fn load(&mut self, position: usize, whole: &[u8]) {
        let share = self.share(whole.len());
        prefetch(&whole[share.end..], share.len());
        self.row_blocks(position).as_flattened_mut()[..share.len()].copy_from_slice(&whole[share]);
    }

    /// Copies a row to its place in `whole`, which may end early.
    pub fn store(&self, position: usize, whole: &mut [u8]) {
        let share = self.share(whole.len());
        prefetch(&whole[share.end..], share.len());
        let row = &self.row(position)[..share.len()];
        whole[share].copy_from_slice(row);
    }

    /// Copies every row to the place for its position.
    pub fn store_all(&self, places: &mut [&mut [u8]]) {
        self.positions.clone().for_each(|position| self.store(position, places[position]));
    }

    fn share(&self, len: usize) -> Range<usize> {
        self.bytes.start.min(len)..self.bytes.end.min(len)
    }

    fn span(&self, position: usize) -> Range<usize> {
        let row = position - self.positions.start;
        row * self.width()..(row + 1) * self.width()
    }
}

/// Asks for the first `len` of `bytes` ahead of need. A tile touches a little of hundreds of rows,
/// which is more streams than the processor follows by itself.
pub fn prefetch(bytes: &[u8], len: usize) {
    for line in bytes[..len.min(bytes.len())].iter().step_by(BLOCK) {
        cfg_select! {
            target_arch = "x86_64" => {
                use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
                #[allow(unsafe_code)]
                // SAFETY: every x86-64 has SSE, and a prefetch changes nothing.
                unsafe { _mm_prefetch::<_MM_HINT_T1>(std::ptr::from_ref(line).cast()) };
            }
            _ => { let _ = line; }
        }
    }
}

/// Memory for a tile, aligned so that no block straddles two cache lines.
pub struct Scratch(Vec<u8>);

impl Scratch {
    pub fn new(blocks: usize) -> Scratch {
        Scratch(vec![0; (blocks + 1) * BLOCK])
    }

    /// The first `count` blocks, as they were left.
    pub fn blocks(&mut self, count: usize) -> &mut [Block] {
        let skip = self.0.as_ptr().addr().wrapping_neg() % BLOCK;
        &mut self.0[skip..].as_chunks_mut().0[..count]
    }
}
