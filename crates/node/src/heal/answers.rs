//! The answers to inventory queries that a pass keeps when it starts over.
//!
//! One failed sum says nothing of the other nodes. To ask them all again was most of the calls that a
//! change's new machines served, and what made them late. `journal/a-change-on-full-processors.md` has the counts.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use protocol::{Epoch, NodeId, ShardSet, StripeSet, to_coordinator::Roster, to_node::Holding};
use tokio::time::Instant;

use super::strategy::PASS_FOR;

#[derive(Default)]
pub struct Answers(Mutex<BTreeMap<NodeId, Answer>>);

struct Answer {
    about: StripeSet,
    holdings: Vec<Holding>,
    given: Instant,
    /// The roster's epoch, and its count of nodes that have come back.
    under: (Epoch, u32),
}

impl Answers {
    pub fn keep(&self, node: NodeId, roster: &Roster, about: &StripeSet, holdings: &[Holding]) {
        let answer = Answer {
            about: about.clone(),
            holdings: holdings.to_vec(),
            given: Instant::now(),
            under: (roster.epoch, roster.returns),
        };
        self.0.lock().insert(node, answer);
    }

    /// It is no older than what a pass would go by if nothing had failed.
    pub fn of(&self, node: NodeId, roster: &Roster, stripes: &StripeSet) -> Option<Vec<Holding>> {
        let stands = |it: &&Answer| {
            it.given.elapsed() < PASS_FOR
                && it.under == (roster.epoch, roster.returns)
                && roster.readable.contains(&node)
                && stripes.is_subset(&it.about)
        };
        self.0.lock().get(&node).filter(stands).map(|it| it.holdings.clone())
    }

    pub fn forget_node(&self, node: NodeId) {
        self.0.lock().remove(&node);
    }

    /// All who have answered for any of these shards.
    pub fn forget_shards(&self, shards: &ShardSet) {
        let is_for_one = |it: &Holding| it.shards.iter().any(|&it| shards.contains(it));
        self.0.lock().retain(|_, it| !it.holdings.iter().any(is_for_one));
    }

    pub fn forget_all(&self) {
        self.0.lock().clear();
    }
}

#[cfg(test)]
mod tests {
    use protocol::{Code, Shard, StripeNumber};

    use super::*;
    use crate::heal::stand_in;

    #[tokio::test(start_paused = true)]
    async fn an_answer_stands_only_for_its_stripes_and_while_nothing_has_changed() {
        let roster = stand_in::first_roster(Code::grid(50, 10, 5).unwrap(), "");
        let (node, answers) = (NodeId(7), Answers::default());
        let stripes = |last| StripeSet::from_iter((0..=last).map(StripeNumber));
        let holding = Holding { shards: vec![Shard(7)], ..Holding::default() };
        answers.keep(node, &roster, &stripes(2), &[holding]);
        let stands = |roster: &Roster, last| answers.of(node, roster, &stripes(last)).is_some();

        assert_eq!([1, 2, 3].map(|last| stands(&roster, last)), [true, true, false]);
        assert!(!stands(&Roster { epoch: Epoch(9), ..roster.clone() }, 2));
        assert!(!stands(&Roster { returns: 9, ..roster.clone() }, 2));
        assert!(!stands(&Roster { readable: [].into(), ..roster.clone() }, 2));
        tokio::time::sleep(PASS_FOR).await;
        assert!(!stands(&roster, 2));
    }
}
