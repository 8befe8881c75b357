//! Reading on through a file, for the decodes of a storm.
//!
//! Those ask for one sliver at a time, in the order of the stripes' numbers. A file has one lease's
//! extents, and so about that order. A seek for each small piece would take a hard disk weeks.

use std::{collections::VecDeque, ops::Range};

use parking_lot::Mutex;

use crate::{cache::Place, read::LONGEST_GAP};

/// As much as one background request of a hard disk moves.
const STRETCH: u64 = 2 << 20;

/// Several for each slice of a node, since its volumes are healed side by side.
const REMEMBERED: usize = 256;

/// The last pieces that were read for rebuilds.
#[derive(Default)]
pub struct RecentPieces(Mutex<VecDeque<Place>>);

impl RecentPieces {
    /// What to read ahead for a piece: the stretch of the file around it, if a piece nearby was just
    /// wanted too. A lone one had better be read alone.
    pub fn around(&self, place @ (name, start): Place, end: u64, file_len: u64) -> Range<u64> {
        let mut recent = self.0.lock();
        recent.retain(|it| *it != place);
        let is_among_others =
            recent.iter().any(|it| it.0 == name && it.1.abs_diff(start) <= LONGEST_GAP);
        recent.push_front(place);
        recent.truncate(REMEMBERED);
        match is_among_others {
            true => start - start % STRETCH..end.next_multiple_of(STRETCH).min(file_len).max(end),
            false => start..end,
        }
    }
}
