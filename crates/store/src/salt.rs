//! Finding a data directory's salt again, when both identity files have rotted.
//!
//! A CRC is linear, so one frame in a known place gives a salt that yields the same checksum as the
//! lost one for every frame.

use std::io;

use protocol::Purpose;

use crate::{
    BLOCK, Cache,
    data_dir::{DataDir, Name},
    frame::{self, Seed},
    record::Position,
    slice_file::SliceFile,
};

/// Above the first frame of nearly any file.
const READ: u64 = 256 << 10;

/// `None` if no file begins with a frame whose two copies agree.
pub fn recover(data_dir: &DataDir, names: &[Name]) -> io::Result<Option<u64>> {
    // The newest segments come last, since one may still have what it had under another number.
    let mut names = names.to_vec();
    names.sort_by_key(|name| (name.segment().is_some(), *name));
    for name in names {
        let Some(file) = data_dir.open(name)? else { continue };
        let Some(start) = file.next_data(0)?.map(|data| data / BLOCK * BLOCK) else { continue };
        let seed: &dyn Fn(u64) -> Seed = match name {
            Name::Slice(partition, generation) if start == 0 => {
                &move |salt| SliceFile::new(partition, generation).seed(salt, 0)
            }
            // A record's header is the last of it to become a hole.
            Name::Segment(segment) if segment.is_kept || start == 0 => {
                &move |salt| Position { segment, block: (start / BLOCK) as u32 }.seed(salt)
            }
            _ => continue,
        };
        let bytes = data_dir.read(name, start..start + READ, Cache::Bypass, Purpose::Control)?;
        if let Some((checksum, body)) = frame::unchecked(&bytes) {
            return Ok(solve(|salt| frame::seeded_checksum(seed(salt), body) ^ checksum));
        }
    }
    Ok(None)
}

/// Where an affine function is zero, by Gaussian elimination over the 32 lowest bits.
fn solve(error: impl Fn(u64) -> u32) -> Option<u64> {
    // Each is some bits of a salt, and what they change. No two change the same highest bit.
    let mut basis = Vec::<(u32, u64)>::new();
    let reduce = |basis: &[(u32, u64)], row: (u32, u64)| {
        basis.iter().fold(row, |row, other| row.min((row.0 ^ other.0, row.1 ^ other.1)))
    };
    for bit in (0..32).map(|bit| 1 << bit) {
        basis.push(reduce(&basis, (error(bit) ^ error(0), bit)));
    }
    Some(reduce(&basis, (error(0), 0)).1).filter(|&salt| error(salt) == 0)
}
