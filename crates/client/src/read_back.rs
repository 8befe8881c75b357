//! Reading stripes that needn't be a blob's yet, in order to hash them.

use std::{collections::VecDeque, ops::Range, sync::Arc};

use bytes::Bytes;
use erasure::{Fold, Miscoded};
use protocol::CertifiedStripe;
use tokio::task::JoinHandle;

use crate::{Client, MemoryPermit, Result, compute};

/// At most so many pieces are on their way at once,
const MOST_PIECES: usize = 32;
/// with about four full stripes' bytes.
const MOST_BYTES: usize = 72 << 20;

/// A piece's verified bytes, their fold, and the memory that they were charged.
type Piece = (Result<(Vec<Bytes>, Fold)>, MemoryPermit);

/// Some ranges of a run of stripes, a piece at a time. No piece spans two ranges.
pub struct ReadBack {
    client: Arc<Client>,
    wanted: VecDeque<(CertifiedStripe, Range<usize>)>,
    /// Each with its length.
    window: VecDeque<(usize, JoinHandle<Piece>)>,
}

impl ReadBack {
    /// The ranges are in order, and apart.
    pub fn new<'a>(
        client: &Arc<Client>,
        stripes: impl IntoIterator<Item = &'a CertifiedStripe>,
        ranges: impl IntoIterator<Item = Range<u64>>,
    ) -> ReadBack {
        let (mut ranges, mut wanted, mut end) = (ranges.into_iter().peekable(), VecDeque::new(), 0);
        for &certified in stripes {
            let start = end;
            end += u64::from(certified.stripe.data_len);
            while let Some(range) = ranges.peek() {
                let (from, to) = (range.start.max(start), range.end.min(end));
                if from < to {
                    wanted.push_back((certified, (from - start) as usize..(to - start) as usize));
                }
                if ranges.next_if(|range| range.end <= end).is_none() {
                    break;
                }
            }
        }
        ReadBack { client: client.clone(), wanted, window: VecDeque::new() }
    }

    /// Gives the hasher the next piece.
    ///
    /// # Panics
    /// If none is left.
    pub async fn hash_next<H: Send + 'static>(
        &mut self,
        mut hasher: H,
        update: fn(&mut H, &[u8]),
    ) -> Result<H> {
        self.fill_window().await?;
        let (read, _permit) = self.window.pop_front().expect("a piece is left").1.await?;
        let (bytes, fold) = read?;
        let hash = move || {
            bytes.iter().for_each(|it| update(&mut hasher, it));
            // They have waited since they were verified, and nothing checks this hash.
            (Fold::of_payload(&bytes[..]) == fold).then_some(hasher).ok_or(Miscoded)
        };
        compute(hash).await?.map_err(|why| self.client.memory.note_fault(why))
    }

    async fn fill_window(&mut self) -> Result<()> {
        let pool = &self.client.memory.reading;
        while let Some((certified, bytes)) = self.wanted.front().cloned()
            && self.window.len() < MOST_PIECES
            && self.window.iter().map(|(len, _)| len).sum::<usize>() < MOST_BYTES
        {
            // It is held as slivers and as verified bytes at the same time.
            let cost = 2 * certified.stripe.blocks_around(bytes.clone()).len();
            // The pool takes each wait for a client, so only the first piece waits.
            let permit = match pool.try_take(cost) {
                Some(permit) => permit,
                None if self.window.is_empty() => pool.take_in_turn(cost).await?,
                None => break,
            };
            let (len, read) = (bytes.len(), self.client.clone().read(certified, bytes));
            let folded = |bytes: Vec<Bytes>| {
                let fold = Fold::of_payload(&bytes[..]);
                (bytes, fold)
            };
            self.window
                .push_back((len, host::spawn(async move { (read.await.map(folded), permit) })));
            self.wanted.pop_front();
        }
        Ok(())
    }
}
