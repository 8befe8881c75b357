//! The order in which one token's work is served.
//!
//! That is the order of arrival, until clients time out. A queue as long as their timeout would then
//! serve each part just as its client hangs up. So transfers take turns in a fixed order instead, and
//! an upload's turns go to its lowest parts. A part that is sent again keeps its place, on any gateway.

use std::{
    collections::BTreeMap,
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
    rotation: Rotation<(usize, Seniority)>,
}

/// Goes through keys that come and go, in sweeps that give each one turn.
pub struct Rotation<K>(Option<Sweep<K>>);

struct Sweep<K> {
    served: K,
    /// It is fixed when the sweep begins, or newcomers would prolong that for ever.
    end: K,
    is_backwards: bool,
    began: Instant,
}

impl<K> Default for Rotation<K> {
    fn default() -> Self {
        Rotation(None)
    }
}

impl<K: Ord + Copy> Rotation<K> {
    /// After a sweep that has outlasted the clients' `patience` it turns round, so that the
    /// waits differ. If they were all the same, they might all be the clients' timeout.
    pub fn advance(
        &mut self,
        keys: impl Iterator<Item = K> + Clone,
        patience: Option<Duration>,
    ) -> Option<K> {
        if let Some(Sweep { served, end, is_backwards, .. }) = &mut self.0
            && let Some(next) = match is_backwards {
                false => keys.clone().filter(|key| key > served).min().filter(|key| key <= end),
                true => keys.clone().filter(|key| key < served).max().filter(|key| key >= end),
            }
        {
            *served = next;
            return Some(next);
        }
        let (first, last) = (keys.clone().min()?, keys.max()?);
        let was_long = |it: &Sweep<K>| patience.is_some_and(|most| it.began.elapsed() >= most);
        let is_backwards = self.0.as_ref().is_some_and(|it| !it.is_backwards && was_long(it));
        let (served, end) = if is_backwards { (last, first) } else { (first, last) };
        self.0 = Some(Sweep { served, end, is_backwards, began: Instant::now() });
        Some(served)
    }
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

    /// Moves on to the next work. There is a `patience` if clients are timing out.
    pub fn advance(&mut self, patience: Option<Duration>) -> Option<Place> {
        if patience.is_none() {
            return self.waiting.keys().min_by_key(|place| place.id).copied();
        }
        // An upload has a turn in each sweep for each part that waits, or ten would wait ten times as long.
        let keys =
            self.waiting.keys().scan(None, |last: &mut Option<(usize, Seniority)>, place| {
                let nth = last.filter(|it| it.1 == place.transfer).map_or(0, |it| it.0 + 1);
                Some(*last.insert((nth, place.transfer)))
            });
        let (_, transfer) = self.rotation.advance(keys, patience)?;
        self.waiting.range(Place { transfer, part: 0, id: 0 }..).next().map(|(&place, _)| place)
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
