//! How everything but slivers is written: twice, so that rot in one copy
//! costs nothing.
//!
//! ```text
//! length | length | checksum, body | checksum, body
//! ```

use std::{io, ops::Range};

use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use protocol::encoding;
use serde::{Serialize, de::DeserializeOwned};

use crate::BLOCK;

/// Goes into a checksum without being written, so that bytes are valid only in their own place.
pub type Seed = u128;

pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

pub fn seeded_checksum(seed: Seed, bytes: &[u8]) -> u32 {
    let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
    digest.update(&seed.to_le_bytes());
    digest.update(bytes);
    digest.finalize() as u32
}

pub fn encode(seed: Seed, body: &[u8]) -> Vec<u8> {
    let len = u32::try_from(body.len()).expect("a frame is far below 4 GiB").to_le_bytes();
    let sum = seeded_checksum(seed, body).to_le_bytes();
    [&len, &len, &sum, body, &sum, body].concat()
}

pub fn of(seed: Seed, value: &impl Serialize) -> Vec<u8> {
    encode(seed, &encoding::encode(value))
}

pub fn parse<T: DeserializeOwned>(seed: Seed, bytes: &[u8]) -> Option<T> {
    encoding::decode(decode(seed, bytes)?).ok()
}

/// The bytes that a frame takes, for a body of this length.
fn size(body_len: usize) -> usize {
    16 + 2 * body_len
}

/// The body's length, as each copy has it. Zeros are what a hole reads as, and so no frame.
fn claimed_lens(frame: &[u8]) -> impl Iterator<Item = usize> {
    let lens = frame.as_chunks().0.iter().take(2);
    lens.map(|len| u32::from_le_bytes(*len) as usize).filter(|&len| len > 0)
}

/// The body of the frame that `bytes` starts with, if either copy is sound.
pub fn decode(seed: Seed, bytes: &[u8]) -> Option<&[u8]> {
    claimed_lens(bytes).flat_map(|len| [(8, len), (12 + len, len)]).find_map(|(at, len)| {
        let (sum, rest) = bytes.get(at..)?.split_first_chunk()?;
        let body = rest.get(..len)?;
        (u32::from_le_bytes(*sum) == seeded_checksum(seed, body)).then_some(body)
    })
}

/// The frame that `bytes` starts with, if its two lengths and its two checksums agree. That is
/// quick enough to ask at every offset. A run of one repeated word doesn't pass.
pub fn plausible(bytes: &[u8]) -> Option<&[u8]> {
    let [len, second_len, sum, ..] = bytes.as_chunks::<4>().0 else { return None };
    let body_len = u32::from_le_bytes(*len) as usize;
    let frame = bytes.get(..size(body_len)).filter(|_| len == second_len && len != sum)?;
    (body_len > 0 && frame[12 + body_len..].starts_with(sum)).then_some(frame)
}

/// Whether these bytes are one frame, with both of its copies alike.
pub fn is_whole(bytes: &[u8]) -> bool {
    plausible(bytes).is_some_and(|frame| {
        let (first, second) = frame[8..].split_at(frame.len() / 2 - 4);
        frame.len() == bytes.len() && first == second
    })
}

/// Where a frame of this size has its first checksum and body.
pub fn one_copy(size: usize) -> Range<usize> {
    8..size / 2 + 4
}

/// The value in [one copy](one_copy), and the size of the frame that it is from.
pub fn parse_copy<T: DeserializeOwned>(seed: Seed, copy: &[u8]) -> Option<(T, usize)> {
    let (sum, body) = copy.split_first_chunk()?;
    let is_sound = u32::from_le_bytes(*sum) == seeded_checksum(seed, body);
    Some((is_sound.then(|| encoding::decode(body).ok())??, size(body.len())))
}

/// The value in a frame of unknown length, and the frame's size. `read` gives so many bytes from
/// its start. A length over `most` is garbage, and isn't read.
pub fn read<T: DeserializeOwned>(
    seed: Seed,
    most: usize,
    mut read: impl FnMut(u64) -> io::Result<Bytes>,
) -> io::Result<Option<(T, usize)>> {
    let mut bytes = read(BLOCK)?;
    let longest = claimed_lens(&bytes).filter(|&len| len <= most).max();
    if let Some(size) = longest.map(size).filter(|&size| size > bytes.len()) {
        bytes = read(size as u64)?;
    }
    let body = decode(seed, &bytes);
    Ok(body.and_then(|body| Some((encoding::decode(body).ok()?, size(body.len())))))
}

/// The size of such a frame, if both of its copies are sound.
pub fn whole_size(
    seed: Seed,
    most: usize,
    mut read: impl FnMut(u64) -> io::Result<Bytes>,
) -> io::Result<Option<usize>> {
    let mut bytes = read(BLOCK)?;
    let Some(size) = claimed_lens(&bytes).find(|&len| len <= most).map(size) else {
        return Ok(None);
    };
    if size > bytes.len() {
        bytes = read(size as u64)?;
    }
    Ok(bytes.get(..size).filter(|it| is_whole(it) && decode(seed, it).is_some()).map(<[u8]>::len))
}
