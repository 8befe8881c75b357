//! Files that have kept their length and lost their bytes. One read shows that: where a segment's
//! first record or a slice file's trailer must begin, there are zeros or nothing.

use std::{io, ops::Range};

use protocol::Purpose;

use crate::{
    BLOCK, Cache,
    data_dir::{DataDir, Name},
};

/// A file system whose blocks are larger than ours leaves zeros at the end of a hole.
const HARMLESS_ZEROS: u64 = 1 << 20;
const READ_AT_ONCE: u64 = 1 << 20;

/// `len` is the least that it should have. A segment is looked at `from` this offset on. An error is left for the reads of its slivers to meet.
pub fn is_blank(data_dir: &DataDir, name: Name, from: u64, len: u64) -> bool {
    probe(data_dir, name, from, len).unwrap_or(false)
}

fn probe(data_dir: &DataDir, name: Name, from: u64, len: u64) -> io::Result<bool> {
    let has_zeros = |name, start, most| {
        zeros(data_dir, name, start, most).map(|(count, is_all)| count > 0 && is_all)
    };
    Ok(match name {
        Name::Slice(..) => has_zeros(name, len, BLOCK)?,
        Name::Segment(segment) if segment.is_kept => {
            let Some(file) = data_dir.open(name)? else { return Ok(false) };
            let has_zeros = |start| has_zeros(name, start, HARMLESS_ZEROS);
            file.next_data(from)?.map_or(Ok(from == 0), has_zeros)?
        }
        // The slivers of other segments are in memory, and a start checks them all.
        _ => false,
    })
}

/// Whether the disk gives only zeros or an error for this.
pub fn gives_nothing(data_dir: &DataDir, name: Name, range: Range<u64>) -> bool {
    let bytes = data_dir.read(name, range, Cache::Bypass, Purpose::Scrub).unwrap_or_default();
    bytes.iter().all(|&byte| byte == 0)
}

/// Where the zeros end that a segment has `from` this offset on. `None` if it is all holes.
pub fn end_of_zeros(data_dir: &DataDir, name: Name, from: u64) -> io::Result<Option<u64>> {
    let Some(file) = data_dir.open(name)? else { return Ok(None) };
    let Some(start) = file.next_data(from)? else { return Ok((from > 0).then_some(from)) };
    let (count, _) = zeros(data_dir, name, start, u64::MAX)?;
    Ok(Some((start + count) / BLOCK * BLOCK))
}

/// How many zeros there are from `start` on, up to `most`, and whether nothing else ends them.
fn zeros(data_dir: &DataDir, name: Name, start: u64, most: u64) -> io::Result<(u64, bool)> {
    let mut count = 0;
    while count < most {
        let (at, len) = (start + count, count.clamp(BLOCK, READ_AT_ONCE).min(most - count));
        let bytes =
            data_dir.read(name, at..at.saturating_add(len), Cache::Bypass, Purpose::Control)?;
        if let Some(zeros) = bytes.iter().position(|&byte| byte != 0) {
            return Ok((count + zeros as u64, false));
        }
        count += bytes.len() as u64;
        if (bytes.len() as u64) < len {
            // It may be a bad sector.
            return Ok((count, start + count >= data_dir.size(name)?));
        }
    }
    Ok((count, true))
}
