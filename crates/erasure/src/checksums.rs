//! The checksums that end every sliver, by which a rebuilt one is known to be right.
//!
//! The gateway computes a checksum of each body. The slivers of a [column](Code::column_of) all end
//! with the same table of their checksums, so a lost sliver's is found on any of the others.
//!
//! ```text
//! sliver = body ‖ a CRC-32C for each axis of each place in the column ‖ a CRC-32C of those
//! ```
//!
//! A body's checksum is keyed by the stripe's root, the axis and the position. Otherwise a sound
//! sliver would pass for any other, and so would the right sum of the wrong column.

use crc_fast::crc32_iscsi as crc;

use crate::{Axis, Code, Error, Layout, SliverIndex, encode::Sliver};

/// A stripe's root.
pub type Key = [u8; 32];

const LEN: usize = size_of::<u32>();

impl Code {
    /// The bytes that follow each sliver's body.
    pub fn checksums_len(self) -> usize {
        (self.axes().len() * self.height() + 1) * LEN
    }

    /// Which entry of its column's table is a sliver's own.
    fn entry_of(self, axis: Axis, index: SliverIndex) -> usize {
        axis as usize * self.height() + index.position() / self.width()
    }

    pub(crate) fn add_checksums(self, key: &Key, column: &mut [Sliver]) {
        let mut table = vec![[0; LEN]; self.axes().len() * self.height()];
        for Sliver { axis, index, bytes, .. } in &*column {
            table[self.entry_of(*axis, *index)] = checksum(key, *axis, *index, bytes);
        }
        table.push(crc(table.as_flattened()).to_le_bytes());
        column.iter_mut().for_each(|sliver| sliver.bytes.extend_from_slice(table.as_flattened()));
    }
}

impl Layout {
    /// A sliver's body, and its checksums.
    pub fn split(self, sliver: &[u8]) -> (&[u8], &[u8]) {
        sliver.split_at(sliver.len().saturating_sub(self.code.checksums_len()))
    }

    /// Checks that every byte of a sliver is what the gateway made for this place in this stripe.
    pub fn verify(
        self,
        key: &Key,
        axis: Axis,
        index: SliverIndex,
        sliver: &[u8],
    ) -> Result<(), Error> {
        if index.position() >= self.code.shards() || !self.code.axes().contains(&axis) {
            return Err(Error::NoSuchSliver(index));
        }
        let expected = self.sliver_len(axis, index);
        if sliver.len() != expected {
            return Err(Error::WrongLength { index, expected, got: sliver.len() });
        }
        let (body, checksums) = self.split(sliver);
        let (last, table) = checksums.as_chunks::<LEN>().0.split_last().expect("it is that long");
        let is_right = *last == crc(table.as_flattened()).to_le_bytes()
            && table[self.code.entry_of(axis, index)] == checksum(key, axis, index, body);
        is_right.then_some(()).ok_or(Error::WrongChecksum(index))
    }
}

fn checksum(key: &Key, axis: Axis, index: SliverIndex, body: &[u8]) -> [u8; LEN] {
    let place = (axis as u32) << 16 | u32::from(index.0);
    (crc(body) ^ crc(key) ^ place).to_le_bytes()
}
