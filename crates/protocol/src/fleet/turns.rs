//! Which part of a slice a change reads back, when it doesn't read all.
//!
//! Each lease of each slice hashes to a point on a circle, and a change reads an arc of 1/K of that.
//! The next begins where it ended, so no lease is passed over even if K changes.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{ClusterId, Slice};

/// K: the number of changes that it takes to read every sliver back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Turns(pub u16);

impl Turns {
    pub const ONE: Turns = Turns(1);

    /// With weekly changes, a sliver then goes unread for over half a year.
    pub const MOST: Turns = Turns(32);

    /// The highest [`Turns::risk`] that a real cluster may run.
    pub const MOST_RISK: f64 = 1e-4;

    /// The chance that a change reads none of f + 1 damaged slivers.
    pub fn risk(self, tolerance: usize) -> f64 {
        (1.0 - self.share()).powi(tolerance as i32 + 1)
    }

    pub fn most_for(tolerance: usize) -> Turns {
        let mut all = (1..=Turns::MOST.0).map(Turns);
        all.rfind(|it| it.risk(tolerance) <= Turns::MOST_RISK).expect("one turn has no risk")
    }

    /// The part of the slivers that each change reads.
    pub fn share(self) -> f64 {
        1.0 / f64::from(self.0)
    }

    pub(super) fn arc(self) -> u64 {
        CIRCLE.div_ceil(self.0.max(1).into())
    }
}

pub(super) const CIRCLE: u64 = 1 << 32;

impl Default for Turns {
    fn default() -> Turns {
        Turns::ONE
    }
}

impl FromStr for Turns {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Turns, Self::Err> {
        text.parse().map(Turns)
    }
}

impl fmt::Display for Turns {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// One change's arc.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Turn {
    pub cluster: ClusterId,
    pub start: u32,
    pub of: Turns,
}

impl Turn {
    /// The hash has the shard, so that each change reads some slivers of every stripe. It has the
    /// lease, so that each disk reads about its share.
    pub fn covers(self, slice: Slice, block: u32) -> bool {
        let mut hash = blake3::Hasher::new();
        hash.update(&self.cluster.0);
        hash.update(&slice.volume.0.to_le_bytes()).update(&slice.shard.0.to_le_bytes());
        let hash = hash.update(&block.to_le_bytes()).finalize();
        let point = u32::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes"));
        u64::from(point.wrapping_sub(self.start)) < self.of.arc()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        CatchUp, CommitNumber,
        fixity::Stamp,
        fleet::{
            Usage,
            tests::{NOW, formed},
        },
    };

    #[test]
    fn after_a_catch_up_all_is_read_until_a_change_has_finished() {
        let (mut fleet, term) = (formed(), CommitNumber(9));
        fleet.settings.read_back_turns = Turns(8);
        fleet.changes.iter_mut().for_each(|it| it.commit_number = Some(CommitNumber(1)));
        assert_eq!(fleet.next_turns(), Turns(8));

        let catch_up = CatchUp { term, at: NOW, rows: 1, was_unattended: true, count: 1 };
        fleet.history.note_catch_up(catch_up);
        let usage = Usage { slice_bytes: vec![0; fleet.committee.len()], ..Usage::default() };
        fleet.begin_term(Stamp { commit_number: term, ..Stamp::default() }, &usage, NOW);
        assert_eq!([fleet.read_back.turns(), fleet.next_turns()], [Turns::ONE; 2]);
        fleet.changes.last_mut().unwrap().finished = Some(NOW);
        assert_eq!(fleet.next_turns(), Turns(8));
    }
}
