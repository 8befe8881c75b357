//! Blobs whose bytes can be made again from any offset, so that none has to be kept.

use std::ops::Range;

use bytes::Bytes;
use testkit::history::Blob;

const CHUNK_BYTES: u64 = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Content {
    pub key: [u8; 32],
    pub size: u64,
}

impl Content {
    fn bytes(self, offset: u64, len: usize) -> Vec<u8> {
        let mut stream = blake3::Hasher::new_keyed(&self.key).finalize_xof();
        stream.set_position(offset);
        let mut bytes = vec![0; len];
        stream.fill(&mut bytes);
        bytes
    }

    pub fn range(self, range: Range<u64>) -> Bytes {
        self.bytes(range.start, (range.end - range.start) as usize).into()
    }

    pub fn chunks(self, range: Range<u64>) -> impl Iterator<Item = Bytes> {
        let chunk = move |at: u64| self.bytes(at, CHUNK_BYTES.min(range.end - at) as usize).into();
        (range.start..range.end).step_by(CHUNK_BYTES as usize).map(chunk)
    }

    /// Where `got`, which should be the bytes from `offset` on, first differs from them.
    pub fn first_difference(self, offset: u64, got: &[u8]) -> Option<u64> {
        let expected = self.bytes(offset, got.len().min(self.size.saturating_sub(offset) as usize));
        let same = || expected.iter().zip(got).take_while(|(a, b)| a == b).count() as u64;
        (expected != got).then(|| offset + same())
    }

    pub fn first_half(self) -> Content {
        Content { size: self.size / 2, ..self }
    }

    pub fn blob(self) -> Blob {
        let mut hasher = blake3::Hasher::new();
        self.chunks(0..self.size).for_each(|chunk| _ = hasher.update(&chunk));
        Blob { id: hasher.finalize().to_string(), size: self.size }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_stretch_is_checked_against_the_whole() {
        let content = Content { key: [3; 32], size: 700_001 };
        let mut whole: Vec<u8> = content.chunks(0..content.size).flatten().collect();
        assert_eq!(content.blob().id, blake3::hash(&whole).to_string());
        assert_eq!(content.first_difference(300_007, &whole[300_007..]), None);
        assert_eq!(content.first_difference(300_008, &whole[300_007..400_000]), Some(300_008));
        whole.push(0);
        assert_eq!(content.first_difference(0, &whole), Some(700_001));
        whole[555_555] ^= 1;
        assert_eq!(content.first_difference(500_000, &whole[500_000..]), Some(555_555));
    }
}
