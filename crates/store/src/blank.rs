//! Files that have kept their length and lost their bytes. One read shows that: where a segment's
//! first record or a slice file's trailer must begin, there are zeros or nothing.

use std::{io, slice};

use protocol::Purpose;

use crate::{
    BLOCK, Cache,
    data_dir::{DataDir, Name},
};

/// A file system whose blocks are larger than ours leaves zeros at the end of a hole.
const HARMLESS_ZEROS: u64 = 1 << 20;
const READ_AT_ONCE: u64 = 1 << 20;

/// `len` is the least that it should have. An error is left for the reads of its slivers to meet.
pub fn is_blank(data_dir: &DataDir, name: Name, len: u64) -> bool {
    probe(data_dir, name, len).unwrap_or(false)
}

fn probe(data_dir: &DataDir, name: Name, len: u64) -> io::Result<bool> {
    let has_zeros = |name, start, most| {
        zeros(data_dir, name, start, most).map(|(count, is_all)| count > 0 && is_all)
    };
    Ok(match name {
        Name::Slice(..) => has_zeros(name, len, BLOCK)?,
        Name::Segment(segment) if segment.is_kept => {
            let Some(file) = data_dir.open(name)? else { return Ok(false) };
            file.next_data(0)?.map_or(Ok(true), |start| has_zeros(name, start, HARMLESS_ZEROS))?
        }
        // The slivers of other segments are in memory, and a start checks them all.
        _ => false,
    })
}

/// Makes a hole of the zeros that a segment begins with, which an audit can see. If that is all of
/// it, it is cut to nothing, which a restart can see too.
pub fn drop_zeros(data_dir: &DataDir, name: Name) -> io::Result<()> {
    let Some(file) = data_dir.open(name)? else { return Ok(()) };
    let (count, is_all) = zeros(data_dir, name, 0, u64::MAX)?;
    if is_all && count == file.size()? {
        return data_dir.gate.write(Purpose::Control, 0, || file.truncate(0));
    }
    data_dir.punch(&*file, slice::from_ref(&(0..count / BLOCK * BLOCK)))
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
