//! Writing to slice files.

use std::{io, sync::Arc};

use bytes::Bytes;
use protocol::Purpose;

use crate::{
    Advice, BLOCK, DiskKind, File, Shared,
    key::Item,
    read::Reader,
    slice_file::{Append, SliceFile},
};

/// Hundreds of files grow side by side, a piece at a time. Each takes its space in steps of about a
/// tenth of its size, up to this, so that it can be read with few seeks.
const MOST_ALLOCATED_AT_ONCE: u64 = 8 << 20;

/// The disk is started on this much of a long append, which keeps it busy while the rest is copied.
const HEAD_START: u64 = 3 << 20;

/// Writes that are durable, and count once they are committed.
pub struct Appended(Vec<(Arc<dyn File>, Append)>);

impl Appended {
    pub fn files(&self) -> impl Iterator<Item = SliceFile> {
        self.0.iter().map(|(_, append)| append.file.clone())
    }

    /// Takes them back, since a full disk needs the space.
    pub fn undo(self, shared: &Shared) {
        for (handle, Append { file, start, .. }) in self.0 {
            _ = if start == 0 {
                shared.data_dir.delete(file.name())
            } else {
                handle.truncate(start)
            };
        }
    }
}

pub fn append(
    shared: &Shared,
    batches: &[(SliceFile, Vec<Item>)],
    purpose: Purpose,
) -> io::Result<Appended> {
    let mut writes = Vec::new();
    let written = batches
        .iter()
        .try_for_each(|(old, items)| lay_out(shared, old, items).map(|write| writes.push(write)))
        .and_then(|()| {
            let bytes = writes.iter().flat_map(|(_, it)| &it.parts).map(|part| part.len()).sum();
            shared.data_dir.gate.write(purpose, bytes, || write(shared, &writes))
        });
    if let Err(error) = written {
        Appended(writes).undo(shared);
        return Err(error);
    }
    for (_, Append { file, headers, .. }) in &mut writes {
        for (offset, entries) in headers.drain(..) {
            shared.headers.insert((file.name(), offset), entries.into());
        }
    }
    Ok(Appended(writes))
}

fn lay_out(
    shared: &Shared,
    old: &SliceFile,
    items: &[Item],
) -> io::Result<(Arc<dyn File>, Append)> {
    // No items are a way to ask for one.
    let needs_table = items.is_empty() || old.recent_with(items) > shared.limits.recent_pieces;
    let mut reader = Reader::new(shared, Purpose::Control);
    let table = needs_table.then(|| reader.table(old)).transpose()?;
    // A guess takes the real one's place only after an audit has read every sliver by it.
    let is_proved = items.is_empty() && old.doubted.is_empty();
    let table = table.filter(|table| !reader.has_guessed || is_proved && old.is_covered_by(table));
    let handle = shared.data_dir.create(old.name())?;
    let append = old.append(items, table.as_deref(), handle.size()?, shared.salt);
    Ok((handle, append))
}

/// All the writes start before the first sync, so that the file system commits them together.
fn write(shared: &Shared, writes: &[(Arc<dyn File>, Append)]) -> io::Result<()> {
    for (handle, Append { file, start, parts, .. }) in writes {
        let step = (file.len / 16).next_power_of_two().clamp(BLOCK, MOST_ALLOCATED_AT_ONCE);
        let end = *start + parts.iter().map(|part| part.len() as u64).sum::<u64>();
        if shared.limits.kind == DiskKind::Hdd {
            // What is as long as a step would only be cut in two by the rest of the last one.
            let step = if end - *start >= step { BLOCK } else { step };
            handle.advise(*start..end.next_multiple_of(step), Advice::WillWrite);
        }
        write_parts(&**handle, *start, parts)?;
        if writes.len() > 1 {
            handle.advise(*start..end, Advice::WontRead);
        }
    }
    for (handle, Append { start, .. }) in writes.iter().rev() {
        handle.sync()?;
        handle.advise(*start..handle.size()?, Advice::WontRead);
    }
    shared.data_dir.disk.sync_names()
}

fn write_parts(file: &dyn File, start: u64, parts: &[Bytes]) -> io::Result<()> {
    let parts = Vec::from_iter(parts.iter().map(|part| &part[..]));
    let ends = Vec::from_iter(parts.iter().scan(start, |end, part| {
        *end += part.len() as u64;
        Some(*end)
    }));
    if ends.last() < Some(&(start + 2 * HEAD_START)) {
        return file.write(start, &parts);
    }
    let last = ends.partition_point(|&end| end < start + HEAD_START);
    file.write(start, &parts[..=last])?;
    // Up to a page's end, since one that is written twice costs a seek.
    file.advise(start..ends[last] >> 20 << 20, Advice::WontRead);
    file.write(ends[last], &parts[last + 1..])
}
