//! From a stripe's rows to the verified bytes that a reader is sent, a frame at a time.

use std::{collections::VecDeque, ops::Range};

use bytes::Bytes;
use erasure::{Code, Fold, Layout, SliverIndex, WorkerPool};
use protocol::{
    Damaged, Decryptor, Sealed, Stretch, Stripe, Tree,
    keys::{DataKey, MissingKey},
};

use crate::gather::Rows;

/// Verified bytes are handed on in buffers of this size, each of which can be freed alone.
const FRAME: usize = 256 << 10;

pub struct Frame {
    pub bytes: Bytes,
    /// What they add to the content ID, if they were asked for with an offset.
    pub hash: Option<Stretch>,
    /// As they were verified, if they are to wait until they are sent. That may take seconds.
    fold: Option<Fold>,
}

impl Frame {
    pub fn is_unchanged(&self) -> bool {
        self.fold.is_none_or(|fold| Fold::of(&self.bytes) == fold)
    }
}

/// How a piece is to be verified.
#[derive(Clone, Copy, Default)]
pub struct Framing {
    /// Where the stripe lies in its blob, for a read of all of that.
    pub offset: Option<u64>,
    /// Each frame but the first may be made only when it is taken, and so be sent from the cache. That takes
    /// less processor time, but only one thread.
    pub may_be_late: bool,
}

/// Those of one piece, in order. The first has been verified, so whoever finds a later one damaged asks for
/// the rest anew.
pub struct Frames {
    ready: VecDeque<Frame>,
    late: Option<Framer>,
    len: usize,
}

impl Frames {
    /// Of them all. It never holds more than twice as much.
    pub fn bytes(&self) -> usize {
        self.len
    }
}

impl Iterator for Frames {
    type Item = Result<Frame, Damaged>;

    fn next(&mut self) -> Option<Result<Frame, Damaged>> {
        self.ready.pop_front().map(Ok).or_else(|| {
            let framer = self.late.as_mut().filter(|it| !it.blocks.is_empty())?;
            framer.blocks.start += FRAME;
            Some(framer.frame(framer.blocks.start - FRAME))
        })
    }
}

#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub enum Unread {
    Damaged(#[from] Damaged),
    /// No node is at fault.
    Key(#[from] MissingKey),
}

struct Framer {
    payload: PayloadRows,
    tree: Tree<'static>,
    decryptor: Option<Decryptor>,
    wanted: Range<usize>,
    /// Those around that, of which no frame has been made.
    blocks: Range<usize>,
    offset: Option<u64>,
}

impl Framer {
    fn frame(&self, start: usize) -> Result<Frame, Damaged> {
        let end = self.blocks.end.min(start + FRAME);
        let mut frame = self.payload.copy(start..end);
        match &self.decryptor {
            Some(decryptor) => decryptor.decrypt(start, &mut frame)?,
            None => self.tree.check(start, &frame)?,
        }
        let first = self.wanted.start.max(start);
        let bytes = Bytes::from(frame).slice(first - start..self.wanted.end.min(end) - start);
        let hash = self.offset.map(|offset| match &self.decryptor {
            Some(decryptor) => decryptor.stretch(offset, first, &bytes),
            None => Stretch::of(offset + first as u64, &bytes),
        });
        Ok(Frame { bytes, hash, fold: None })
    }

    fn frame_to_keep(&self, start: usize) -> Result<Frame, Damaged> {
        self.frame(start).map(|it| Frame { fold: Some(Fold::of(&it.bytes)), ..it })
    }
}

/// Those that aren't needed may be empty.
struct PayloadRows {
    layout: Layout,
    rows: Vec<Bytes>,
}

impl PayloadRows {
    fn copy(&self, bytes: Range<usize>) -> Vec<u8> {
        let mut out = Vec::with_capacity(bytes.len());
        for row in self.layout.rows_of(bytes.clone()).map(usize::from) {
            let start = row * self.layout.row_len();
            let end = self.rows[row].len().min(bytes.end - start);
            out.extend_from_slice(&self.rows[row][bytes.start.saturating_sub(start)..end]);
        }
        out
    }
}

impl Rows {
    /// Decodes the payload if it must. Only the rows for `bytes` need be there.
    fn payload(&mut self, layout: Layout, bytes: Range<usize>) -> Result<PayloadRows, Damaged> {
        let slivers = std::mem::take(&mut self.slivers);
        if !self.decode {
            let rows = slivers.into_iter().map(Option::unwrap_or_default).collect();
            return Ok(PayloadRows { layout, rows });
        }
        let slivers = (0..).map(SliverIndex).zip(&slivers);
        let present = slivers.filter_map(|(index, sliver)| Some((index, sliver.as_deref()?)));
        let decoded = Bytes::from(layout.decode(present).map_err(|_| Damaged(bytes))?);
        let rows = decoded.chunks(layout.row_len()).map(|row| decoded.slice_ref(row)).collect();
        Ok(PayloadRows { layout, rows })
    }

    pub fn frames(
        mut self,
        code: Code,
        stripe: &Stripe,
        wanted: Range<usize>,
        key: Option<&DataKey>,
        Framing { offset, may_be_late }: Framing,
    ) -> Result<Frames, Unread> {
        let (len, blocks) = (wanted.len(), stripe.blocks_around(wanted.clone()));
        let payload = self.payload(stripe.layout(code), wanted.clone())?;
        let tree = Tree::verified(stripe, &payload.copy(stripe.tree_range()))?.into_owned();
        let decryptor = key.map(|key| Decryptor::new(&tree, key)).transpose()?;
        let held: usize = payload.rows.iter().map(Bytes::len).sum();
        let mut framer =
            Framer { payload, tree, decryptor, wanted, blocks: blocks.clone(), offset };
        if may_be_late && len > FRAME && held + FRAME <= 2 * len {
            let ready = [framer.frame_to_keep(blocks.start)?].into();
            framer.blocks.start += FRAME;
            return Ok(Frames { ready, late: Some(framer), len });
        }
        let pool = WorkerPool::hurrying(blocks.len());
        let frames = pool.map(blocks.step_by(FRAME), |start| framer.frame_to_keep(start));
        Ok(Frames { ready: frames.into_iter().collect::<Result<_, _>>()?, late: None, len })
    }

    pub fn stored(mut self, code: Code, stripe: &Stripe) -> Result<Sealed, Damaged> {
        let payload = self.payload(stripe.layout(code), 0..stripe.body_len())?;
        Sealed::from_payload(stripe, payload.copy(0..stripe.tree_range().end))
    }
}

#[cfg(test)]
mod tests {
    use protocol::{Sealing, StripeId, StripeNumber, Volume, keys::Rank};

    use super::*;

    const LEN: usize = 5 * FRAME + 777;

    fn data() -> Vec<u8> {
        (0..LEN).map(|at| (at % 251) as u8).collect()
    }

    fn frames(wanted: Range<usize>, is_late: bool, flip: Option<usize>) -> Result<Frames, Unread> {
        let (code, key) = (Code::grid(10, 2, 5).unwrap(), DataKey::new([1; 32], Rank::default()));
        let (sealing, _) =
            Sealing::begin(vec![data().into()], Fold::of(&data()), 0, Some(&key)).unwrap();
        let sealed = sealing.finish(None).unwrap();
        let stripe = sealed.named(StripeId { volume: Volume(0), number: StripeNumber(0) });
        let mut payload = sealed.payload().concat();
        flip.into_iter().for_each(|at| payload[at] ^= 1);
        let rows = payload.chunks(stripe.layout(code).row_len()).map(Bytes::copy_from_slice);
        let framing = Framing { offset: Some(0), may_be_late: is_late };
        Rows::given(rows.map(Some).collect()).frames(code, &stripe, wanted, Some(&key), framing)
    }

    #[test]
    fn frames_that_are_made_late_have_the_same_bytes_and_hashes() {
        for (wanted, is_late) in [(0..LEN, true), (0..LEN, false), (70_001..LEN - 9, true)] {
            let frames = frames(wanted.clone(), is_late, None).unwrap();
            assert_eq!(frames.late.is_some(), is_late);
            let (mut bytes, mut all) = (vec![], Stretch::of(0, &data()[..wanted.start]));
            for frame in frames.map(Result::unwrap) {
                bytes.extend_from_slice(&frame.bytes);
                all.append(frame.hash.unwrap());
            }
            assert!(bytes == data()[wanted.clone()]);
            assert_eq!(all.content_id().0, *blake3::hash(&data()[..wanted.end]).as_bytes());
        }
    }

    #[test]
    fn damage_ends_late_frames_and_is_found_at_once_when_the_rest_is_asked_for() {
        let flip = Some(FRAME + 5);
        let sound = frames(0..LEN, true, flip).unwrap().take_while(Result::is_ok).count();
        assert_eq!(sound, 1);
        assert!(matches!(frames(FRAME..LEN, true, flip), Err(Unread::Damaged(_))));
    }

    #[test]
    fn a_bit_that_flips_while_a_frame_waits_is_noticed() {
        for mut frame in frames(0..LEN, false, None).unwrap().map(Result::unwrap) {
            assert!(frame.is_unchanged());
            let mut bytes = frame.bytes.to_vec();
            bytes[700] ^= 8;
            frame.bytes = bytes.into();
            assert!(!frame.is_unchanged());
        }
    }

    #[test]
    fn rows_are_not_kept_for_a_small_part_of_them() {
        assert!(frames(0..2 * FRAME, true, None).unwrap().late.is_none());
    }
}
