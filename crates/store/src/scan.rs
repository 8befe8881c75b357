//! Reading a slice file by what it says of itself, when its table or the index is lost.

use std::{io, ops::Range};

use protocol::Purpose;

use crate::{
    BLOCK, Cache, Shared,
    data_dir::Name,
    frame,
    key::Entry,
    slice_file::{Piece, SliceFile, TRAILER_OFFSET},
    window::Window,
};

/// A disk passes over this much in a fraction of a seek.
const SEARCHED_AT_ONCE: u64 = 256 << 10;
/// Above that of a file with every other stripe missing.
const LONGEST_TRAILER: u64 = 1 << 20;
/// Above that of a piece with every place of its extent.
const LONGEST_HEADER: u64 = 64 << 10;

/// The last sound one that ends by `end`, and where it does. It isn't always the last, since an
/// append can be cut short.
pub fn trailer(
    shared: &Shared,
    name: Name,
    end: u64,
    purpose: Purpose,
) -> io::Result<Option<(SliceFile, u64)>> {
    let Name::Slice(partition, generation) = name else { return Ok(None) };
    let mut window = Window::new(&shared.data_dir, Cache::Bypass, purpose);
    let mut loaded_from = u64::MAX;
    for end in (1..=end / BLOCK).rev().map(|blocks| blocks * BLOCK) {
        let at = end - TRAILER_OFFSET;
        if at < loaded_from {
            loaded_from = at / SEARCHED_AT_ONCE * SEARCHED_AT_ONCE;
            window.load(name, loaded_from..end, Cache::Bypass);
        }
        let start = window.read(name, at..end)?[..].try_into().map(u64::from_le_bytes);
        let is_possible = |start: &u64| (at.saturating_sub(LONGEST_TRAILER)..at).contains(start);
        let Some(start) = start.ok().filter(|start| *start > 0 && is_possible(start)) else {
            continue;
        };
        let seed = SliceFile::new(partition, generation).seed(shared.salt, start);
        let found: Option<SliceFile> = frame::parse(seed, &window.read_frame(name, start..at)?);
        if let Some(file) = found.filter(|file| file.name() == name) {
            return Ok(Some((file, end)));
        }
    }
    Ok(None)
}

/// Whether the file's own trailer is whole, with the offset that leads to it.
pub fn has_trailer(shared: &Shared, file: &SliceFile, purpose: Purpose) -> io::Result<bool> {
    has_trailer_in(
        shared,
        file,
        &mut Window::new(&shared.data_dir, Cache::Bypass, purpose),
        file.len,
    )
}

/// The same, and the window is left with the file's end, `from` this offset on.
pub fn has_trailer_in(
    shared: &Shared,
    file: &SliceFile,
    window: &mut Window,
    from: u64,
) -> io::Result<bool> {
    let (name, start) = (file.name(), file.len);
    let expected_end = file.expected_size();
    window.load(name, from..expected_end, Cache::Bypass);
    // A whole block from its start would reach beyond the file's end, and so beyond the window.
    let mut first_end = Some(expected_end);
    let read = |len: u64| {
        window.read_frame(name, start..first_end.take().unwrap_or(start.saturating_add(len)))
    };
    let size = frame::whole_size(file.seed(shared.salt, start), LONGEST_TRAILER as usize, read)?;
    let Some(size) = size else { return Ok(false) };
    let end = (start + size as u64 + TRAILER_OFFSET).next_multiple_of(BLOCK);
    Ok(window.read(name, end - TRAILER_OFFSET..end)? == start.to_le_bytes()[..])
}

/// What a lost table had: the pieces that an earlier trailer knows of, and those whose headers
/// follow it. That usually takes reading one append, twice.
pub fn table(shared: &Shared, file: &SliceFile, purpose: Purpose) -> io::Result<Vec<Piece>> {
    let (name, window) = (file.name(), Window::new(&shared.data_dir, Cache::Bypass, purpose));
    let end = file.table.start.min(shared.data_dir.size(name)?);
    let (mut pieces, mut start, mut before) = (Vec::new(), 0, end);
    while let Some((earlier, _)) = trailer(shared, name, before, purpose)? {
        let seed = file.seed(shared.salt, earlier.table.start);
        let table = match earlier.table.is_empty() {
            true => Some(Vec::new()),
            false => frame::parse(seed, &window.read_frame(name, earlier.table.clone())?),
        };
        if let Some(table) = table {
            (pieces, start) = ([table, earlier.recent].concat(), earlier.len);
            break;
        }
        before = earlier.table.start.min(before - BLOCK);
    }
    pieces.extend(pieces_in(shared, file, start..end, end, &window)?);
    Ok(pieces)
}

/// It tries every offset, since a torn append or a hole leaves no way from one header to the next.
/// They begin in the range, and end by `limit`.
pub fn pieces_in(
    shared: &Shared,
    file: &SliceFile,
    range: Range<u64>,
    limit: u64,
    window: &Window,
) -> io::Result<Vec<Piece>> {
    let mut pieces = Vec::new();
    for start in range.clone().step_by(SEARCHED_AT_ONCE as usize) {
        let end = limit.min(start + SEARCHED_AT_ONCE + LONGEST_HEADER);
        let bytes = window.read_frame(file.name(), start..end)?;
        pieces.extend((0..bytes.len().min(SEARCHED_AT_ONCE as usize)).filter_map(|at| {
            let (header, offset) = (frame::plausible(&bytes[at..])?, start + at as u64);
            let entries: Vec<Entry> = frame::parse(file.seed(shared.salt, offset), header)?;
            Piece::new(&entries, offset, header.len())
        }));
    }
    Ok(pieces)
}
