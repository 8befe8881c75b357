//! How everything but slivers and index entries is written: twice, so that rot in one copy
//! costs nothing.
//!
//! ```text
//! length | length | checksum, body | checksum, body
//! ```

use crc_fast::{CrcAlgorithm, Digest};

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

/// The bytes that a frame takes, for a body of this length.
pub fn size(body_len: usize) -> usize {
    16 + 2 * body_len
}

/// The body's length, as each copy has it. Zeros are what a hole reads as, and so no frame.
pub fn claimed_lens(frame: &[u8]) -> impl Iterator<Item = usize> {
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
