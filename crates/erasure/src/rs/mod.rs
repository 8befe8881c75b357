//! Reed-Solomon over GF(2^16), and the primaries, which are that and nothing more.

mod kernel;
mod line;
mod primaries;
mod tile;

pub use line::{Erasures, Line};
pub use tile::{BLOCK, Tile, prefetch};

/// The bytes in an element of the field.
pub const ELEMENT: usize = 2;

/// Where each position of a codeword goes.
pub type Places<'a> = Vec<&'a mut [u8]>;

/// Cuts across all the places, `step` bytes of each at a time.
pub fn strips(
    mut places: Places<'_>,
    step: usize,
) -> impl Iterator<Item = (std::ops::Range<usize>, Places<'_>)> {
    let len = places.iter().map(|place| place.len()).max().unwrap_or(0);
    (0..len).step_by(step).map(move |start| {
        (start..len.min(start + step), places.iter_mut().map(|place| take(place, step)).collect())
    })
}

fn take<'a>(from: &mut &'a mut [u8], at_most: usize) -> &'a mut [u8] {
    from.split_off_mut(..at_most.min(from.len())).expect("it is that long")
}

/// Adds in the field, which is XOR.
///
/// # Panics
/// If the lengths differ.
pub fn add(sum: &mut [u8], term: &[u8]) {
    assert_eq!(sum.len(), term.len());
    // Not by a kernel, whose tables can take 8 MB and 15 ms to make. Most nodes never multiply.
    crate::vectors::with_widest(
        #[inline(always)]
        || (0..sum.len().min(term.len())).for_each(|at| sum[at] ^= term[at]),
    );
}
