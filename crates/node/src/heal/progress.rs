//! Whether healing is making progress, which decides when it falls back to costlier methods.
//!
//! Only the slivers that have been missing longest count. A node that keeps missing uploads has
//! something easy to repair in every pass, and would otherwise never notice that the rest is stuck.
//!
//! And only their arrival counts. An archive deletes all day, which shortens what is missing too.

use std::time::Duration;

use protocol::{Epoch, Slice, Volume};
use tokio::time::Instant;

use super::missing::MissingSet;
use crate::Node;

/// What has become of some slivers that were missing.
#[derive(Default)]
pub struct Review {
    /// Those whose stripes are still live, and whose slices this node still holds.
    pub wanted: MissingSet,
    /// Those of them that have not arrived.
    pub left: MissingSet,
}

pub struct Progress {
    epoch: Epoch,
    oldest: MissingSet,
    made_at: Instant,
    /// How much of the time since then has gone on passes that could try nothing.
    untried: Duration,
}

impl Progress {
    pub fn new() -> Progress {
        Progress {
            epoch: Epoch(0),
            oldest: MissingSet::default(),
            made_at: Instant::now(),
            untried: Duration::ZERO,
        }
    }

    /// Takes in what the next pass is for. `review` says what has become of an earlier one's.
    pub fn note(
        &mut self,
        epoch: Epoch,
        missing: &MissingSet,
        review: impl FnOnce(&MissingSet) -> Review,
    ) {
        let Review { wanted, left } = review(&self.oldest);
        if left != wanted {
            self.made_at = Instant::now();
            self.untried = Duration::ZERO;
        }
        // A switch brings work that must not pass for stuck because something older is.
        self.oldest = if left.is_empty() || epoch != self.epoch { missing.clone() } else { left };
        self.epoch = epoch;
    }

    /// It has waited so long for something else, which is no stall.
    pub fn excuse(&mut self, wait: Duration) {
        self.made_at += wait;
    }

    pub fn note_untried(&mut self, time: Duration) {
        self.untried += time;
    }

    /// The part of the stall in which repair was tried. Only that is a reason for a costlier method.
    pub fn tried_for(&self) -> Duration {
        self.stalled_for().saturating_sub(self.untried)
    }

    pub fn stalled_for(&self) -> Duration {
        self.made_at.elapsed()
    }
}

impl Node {
    pub(super) fn review(&self, volume: Volume, earlier: &MissingSet) -> Review {
        let state = self.state.lock();
        let Some(followed) = state.volumes.get(&volume) else { return Review::default() };
        let live = &earlier.stripes() & followed.live_set().live();
        let is_held = |shard| state.assignments.held.contains(&Slice { volume, shard });
        let wanted = earlier.within(&live, is_held);
        let missing = MissingSet::of(&self.store, self.axes(), &state.assignments, volume, &live);
        Review { left: wanted.also_in(&missing), wanted }
    }
}

#[cfg(test)]
mod tests {
    use protocol::{Axis, Shard};

    use protocol::StripeNumber;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_outage_of_the_coordinators_is_no_failure_of_a_method_and_excuses_no_later_one() {
        let (mut progress, mut missing) = (Progress::new(), MissingSet::default());
        let [outage, pass] = [40, 3].map(Duration::from_secs);
        tokio::time::sleep(outage + pass).await;
        progress.note_untried(outage);
        assert_eq!((progress.stalled_for(), progress.tried_for()), (outage + pass, pass));

        missing.add(Axis::Primary, Shard(0), [StripeNumber(0)].into());
        let arrived = Review { wanted: missing.clone(), left: MissingSet::default() };
        progress.note(Epoch(1), &missing, |_| arrived);
        tokio::time::sleep(pass).await;
        assert_eq!(progress.tried_for(), pass);
    }

    #[tokio::test(start_paused = true)]
    async fn mending_newer_slivers_does_not_hide_that_older_ones_are_stuck() {
        let mut progress = Progress::new();
        let mut a_second_later = async |epoch, stripes: &[u32]| {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let mut missing = MissingSet::default();
            missing.add(
                Axis::Primary,
                Shard(0),
                stripes.iter().map(|&it| StripeNumber(it.into())).collect(),
            );
            let review = |oldest: &MissingSet| Review {
                wanted: oldest.clone(),
                left: oldest.also_in(&missing),
            };
            progress.note(Epoch(epoch), &missing, review);
            progress.stalled_for().as_secs()
        };
        a_second_later(1, &[1, 2, 10]).await;
        assert_eq!(a_second_later(1, &[1, 2, 11]).await, 0);
        assert_eq!(a_second_later(1, &[1, 2, 12]).await, 1);
        assert_eq!(a_second_later(1, &[1, 2, 13]).await, 2);
        assert_eq!(a_second_later(1, &[2, 14]).await, 0);
        assert_eq!(a_second_later(2, &[2, 15, 16]).await, 1);
        assert_eq!(a_second_later(2, &[2, 16]).await, 0);
    }
}
