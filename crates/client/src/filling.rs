//! The data of an upload's next stripe, while it arrives.
//!
//! It is copied out of the pieces that it comes in, while they are in the cache. So the connection
//! reads into the same buffer again, and nothing has to be joined when the stripe is full.

use bytes::Bytes;
use erasure::Fold;
use tokio::time::Instant;

use crate::memory::MemoryPermit;

/// No stripe is cut shorter than this. Buffers are multiples of it, so they end where blocks do.
pub const LEAST_BYTES: usize = 64 << 10;

/// One job encrypts a buffer.
const LONGEST_BUFFER: usize = 1 << 20;

#[derive(Default)]
pub struct Filling {
    closed: Vec<Bytes>,
    open: Vec<u8>,
    len: usize,
    /// Of the bytes as they arrived.
    fold: Fold,
    began: Option<Instant>,
    permit: Option<MemoryPermit>,
}

impl Filling {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn began(&self) -> Option<Instant> {
        self.began
    }

    /// What the pool must give for so many more bytes. Too few to be saved are within their
    /// connection's own allowance, since nothing could make a silent upload give them up.
    pub fn shortfall(&self, more: usize) -> usize {
        match (self.len < LEAST_BYTES, self.len + more < LEAST_BYTES) {
            (true, true) => 0,
            (true, false) => self.len + more,
            (false, _) => more,
        }
    }

    pub fn push(&mut self, mut piece: &[u8], fold: Fold, permit: MemoryPermit) {
        self.fold ^= fold.at(self.len);
        self.began.get_or_insert_with(Instant::now);
        match &mut self.permit {
            Some(held) => held.merge(permit),
            None => self.permit = Some(permit),
        }
        while !piece.is_empty() {
            if self.open.is_empty() {
                // The pool isn't charged for the room in it, so that stays a small share.
                let room = (self.len / 8).clamp(1, LONGEST_BUFFER);
                self.open = Vec::with_capacity(room.next_multiple_of(LEAST_BYTES));
            }
            let room = self.open.capacity() - self.open.len();
            let (now, later) = piece.split_at(piece.len().min(room));
            self.open.extend_from_slice(now);
            (self.len, piece) = (self.len + now.len(), later);
            if now.len() == room {
                self.close_buffer();
            }
        }
    }

    fn close_buffer(&mut self) {
        if !self.open.is_empty() {
            self.closed.push(std::mem::take(&mut self.open).into());
        }
    }

    pub fn into_buffers(mut self) -> (Vec<Bytes>, Fold) {
        self.close_buffer();
        (self.closed, self.fold)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::memory::Pool;

    #[test]
    fn it_gives_each_byte_once_and_has_little_spare_room() {
        let (pool, mut filling) = (Pool::new(1), Filling::default());
        let mut whole = vec![];
        for len in [1, LEAST_BYTES - 1, 0, LEAST_BYTES, 70_001, 9 << 20, 3, 2 << 20] {
            let piece = Vec::from_iter((whole.len()..).take(len).map(|at| (at % 251) as u8));
            filling.push(&piece, Fold::of(&piece), pool.try_take(0).unwrap());
            whole.extend(piece);
            assert!(filling.open.capacity() <= LEAST_BYTES + whole.len() / 8);
        }
        assert_eq!(filling.len(), whole.len());
        let (buffers, fold) = filling.into_buffers();
        assert!(buffers.concat() == whole && fold == Fold::of(&whole));
    }
}
