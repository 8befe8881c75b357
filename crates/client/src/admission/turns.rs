//! The order in which one token's work is served.
//!
//! Its transfers take turns in a fixed order, and an upload's turn goes to its lowest part. So a part
//! that is sent again has the place that it had before, on any gateway. In the order of arrival,
//! a queue as long as the clients' timeout would serve each part just as its client hangs up.

use std::{
    collections::BTreeMap,
    ops::Bound::{Excluded, Unbounded},
    time::{Duration, SystemTime},
};

use tokio::{sync::oneshot, time::Instant};

use super::queue::{Id, Started};

/// Names a transfer, which may take many requests. The least is the eldest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Seniority {
    /// The manifest of an upload in parts, which is all that it still lacks.
    Completing(u128),
    Began(SystemTime, u128),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub transfer: Seniority,
    pub part: u32,
    pub id: Id,
}

pub struct Turn {
    pub cost: usize,
    /// Since when its client has been waiting.
    pub since: Instant,
    /// It is the first work of a new transfer.
    pub is_first: bool,
    pub start: oneshot::Sender<Started>,
}

#[derive(Default)]
pub struct Turns {
    waiting: BTreeMap<Place, Turn>,
    sweep: Option<Sweep>,
}

/// One turn for each transfer. Its end is fixed when it begins, or newcomers would prolong it for ever.
#[derive(Clone, Copy)]
struct Sweep {
    served: Seniority,
    end: Seniority,
}

impl Turns {
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn insert(&mut self, place: Place, turn: Turn) {
        self.waiting.insert(place, turn);
    }

    pub fn remove(&mut self, place: Place) -> Option<Turn> {
        self.waiting.remove(&place)
    }

    /// Moves on to the next transfer.
    pub fn advance(&mut self) -> Option<Place> {
        let in_this_sweep = self.sweep.and_then(|Sweep { served, end }| {
            let after = Place { transfer: served, part: u32::MAX, id: Id::MAX };
            let (&next, _) = self.waiting.range((Excluded(after), Unbounded)).next()?;
            (next.transfer <= end).then_some((next, end))
        });
        let in_the_next = || Some((self.eldest()?, self.waiting.last_key_value()?.0.transfer));
        let (next, end) = in_this_sweep.or_else(in_the_next)?;
        self.sweep = Some(Sweep { served: next.transfer, end });
        Some(next)
    }

    /// The lowest part of the eldest transfer.
    pub fn eldest(&self) -> Option<Place> {
        self.waiting.keys().next().copied()
    }

    pub fn has_eldest_waited(&self, patience: Duration) -> bool {
        let Some(Place { transfer, .. }) = self.eldest() else { return false };
        let mut turns = self.waiting.iter().take_while(|(place, _)| place.transfer == transfer);
        matches!(transfer, Seniority::Completing(_))
            || turns.any(|(_, turn)| turn.since.elapsed() >= patience)
    }
}
