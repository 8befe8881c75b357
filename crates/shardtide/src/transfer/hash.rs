//! Content IDs of files and streams.

use std::{
    fs::File,
    io::{self, BufRead, BufReader, Read, Write},
    ops::Range,
    os::unix::fs::FileExt,
    thread,
};

use parking_lot::Mutex;
use protocol::{ContentId, SubtreeHasher, Subtrees};

use crate::process::cores;

const READ: u64 = 1 << 20;

/// One thread reads and hashes about 3 GB a second.
const MOST_THREADS: usize = 16;
const LEAST_FOR_A_THREAD: u64 = 16 << 20;

/// Each block's hash is kept until the end.
const MOST_BLOCKS: u64 = 1 << 14;

/// Gives the ID and the size of what has passed.
pub fn copy_and_hash(from: impl Read, mut to: impl Write) -> io::Result<(ContentId, u64)> {
    let mut from = BufReader::with_capacity(READ as usize, from);
    let mut hasher = blake3::Hasher::new();
    loop {
        let len = match from.fill_buf() {
            Ok([]) => return Ok((ContentId(hasher.finalize().into()), hasher.count())),
            Ok(bytes) => {
                hasher.update(bytes);
                to.write_all(bytes).map(|()| bytes.len())?
            }
            Err(error) if error.kind() == io::ErrorKind::Interrupted => 0,
            Err(error) => return Err(error),
        };
        from.consume(len);
    }
}

/// Of so many bytes from `start`. The threads take small blocks in order, so that a hard disk
/// sees what is nearly one stream.
pub fn hash_file(file: &File, start: u64, size: u64) -> io::Result<ContentId> {
    let threads = ((size / LEAST_FOR_A_THREAD) as usize).min(MOST_THREADS);
    if threads < 2 {
        let (mut hasher, mut buffer) = (blake3::Hasher::new(), vec![0; READ.min(size) as usize]);
        read(file, start..start + size, &mut buffer, |bytes| _ = hasher.update(bytes))?;
        return Ok(ContentId(hasher.finalize().into()));
    }
    let block = (size / MOST_BLOCKS).max(READ).next_power_of_two();
    let mut hashes = vec![None; size.div_ceil(block) as usize];
    let unhashed = Mutex::new((0..size).step_by(block as usize).zip(&mut hashes));
    let hash_blocks = || {
        let (mut buffer, next) = (vec![0; READ as usize], || unhashed.lock().next());
        while let Some((offset, hash)) = next() {
            let (from, len) = (start + offset, block.min(size - offset));
            let mut hasher = SubtreeHasher::new(offset, len);
            read(file, from..from + len, &mut buffer, |bytes| hasher.update(bytes))?;
            *hash = Some(hasher.finish());
        }
        io::Result::Ok(())
    };
    thread::scope(|scope| {
        let threads = Vec::from_iter((0..threads.min(cores())).map(|_| scope.spawn(hash_blocks)));
        threads.into_iter().try_for_each(|it| it.join().expect("it doesn't panic"))
    })?;
    Ok(Subtrees::merge(&Vec::from_iter(hashes.into_iter().flatten())))
}

fn read(
    file: &File,
    range: Range<u64>,
    buffer: &mut [u8],
    mut take: impl FnMut(&[u8]),
) -> io::Result<()> {
    for at in range.clone().step_by(READ as usize) {
        let bytes = &mut buffer[..READ.min(range.end - at) as usize];
        file.read_exact_at(bytes, at)?;
        take(bytes);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_give_the_hash_that_one_would() {
        let (mut file, mut bytes) = (tempfile::tempfile().unwrap(), vec![0; 50 << 20]);
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        file.write_all(&bytes).unwrap();
        for (start, size) in [(0, 0), (3, 5), (0, 32 << 20), (7, (32 << 20) + 1), (0, 50_999_999)] {
            let found = hash_file(&file, start as u64, size as u64).unwrap();
            assert_eq!(found.0, *blake3::hash(&bytes[start..][..size]).as_bytes());
        }
        assert!(hash_file(&file, 1, 50 << 20).is_err());
    }
}
