//! Saving a blob's last stripe, whose holders' answers also tell what its commit needs to know.
//!
//! That stripe leaves once the whole request has come, so its answers can stand for an audit and a
//! collection of marks. If they are too few or too old, the commit makes its own.

use std::{collections::BTreeSet, pin::pin};

use futures::{StreamExt, stream::FuturesUnordered};
use protocol::{
    Ack, Marks, NodeId, StripeId,
    fleet::{Assignment, Fault, Fleet},
    to_coordinator::{Certify, NodeMarks, View},
    to_node::PutQuery,
};
use tokio::time::Instant;

use crate::{Client, PAUSE, Result, SILENT_AFTER, deliver::Delivery, node_marks::CollectedMarks};

/// What the nodes have said while the last stripe was saved.
#[derive(Default)]
pub struct Reports {
    pub collected: Option<CollectedMarks>,
    /// When it had its quorum, if n − 2f shards of that had the earlier stripes of its volume.
    found_earlier: Option<Instant>,
}

impl Reports {
    /// They count only for a commit that follows at once.
    pub fn have_just_found_earlier(&self) -> bool {
        self.found_earlier.is_some_and(|at| at.elapsed() < PAUSE)
    }
}

impl Client {
    /// With `collects_marks`, it also collects the marks that a put to a name needs.
    pub(crate) async fn save_last_stripe(
        &self,
        last: &mut Delivery,
        earlier: &[StripeId],
        collects_marks: bool,
    ) -> Result<(Certify, Reports)> {
        let (view, volume) = (self.view()?, last.id().volume);
        // In a whole committee a quorum's answers are barely enough, and often fall short.
        let wants_marks = collects_marks && view.fleet.mark_tally_by_storing().is_some();
        let mut query = PutQuery { earlier: Default::default(), wants_marks };
        for id in earlier.iter().filter(|id| id.volume == volume) {
            query.earlier.insert(id.number);
        }
        if wants_marks || !query.earlier.is_empty() {
            last.ask(query);
        }
        let sent = Instant::now();
        let (mut quorum, collected) = if wants_marks {
            self.reach_quorum_with_marks(last, &view).await?
        } else {
            let collect = async {
                Ok(if collects_marks { self.collect_marks_for_edit().await } else { None })
            };
            futures::try_join!(last.reach_quorum(), collect)?
        };
        // A quorum may take many seconds, and its first answers are then that old.
        let is_readable = sent.elapsed() < SILENT_AFTER
            && quorum.epoch == view.fleet.epoch
            && shards_with_earlier(&view.fleet, &quorum) >= view.fleet.code.quorum().to_read();
        quorum.acks.iter_mut().for_each(|ack| ack.report = None);
        Ok((quorum, Reports { collected, found_earlier: is_readable.then(Instant::now) }))
    }

    /// Mark replicas that hold none of the stripe are asked meanwhile.
    async fn reach_quorum_with_marks(
        &self,
        last: &mut Delivery,
        View { commit_number, fleet, .. }: &View,
    ) -> Result<(Certify, Option<CollectedMarks>)> {
        let (mut tally, began) = (fleet.mark_tally(), Instant::now());
        let holders = fleet.assignments(last.id().volume).iter().map(|it| it.holder);
        let others = &tally.replicas() - &BTreeSet::from_iter(holders);
        let ask = |node| async move { Some((node, self.marks_of(fleet, node, began).await.ok()?)) };
        let mut calls = FuturesUnordered::from_iter(others.into_iter().map(ask));
        let (mut quorum, mut answers) = (pin!(last.reach_quorum()), Vec::<(NodeId, Marks)>::new());
        let mut quorum = loop {
            tokio::select! {
                biased;
                Some(answer) = calls.next() => answers.extend(answer),
                quorum = &mut quorum => break quorum?,
            }
        };
        let marks_in = |ack: &mut Ack| Some((ack.node, ack.report.as_mut()?.marks.take()?));
        let acknowledged = quorum.acks.iter_mut().filter_map(marks_in);
        answers.extend(acknowledged.filter(|(_, marks)| self.are_sealed(fleet, marks)));
        // With this, the ledger checks that the view's committee is its own.
        let mut marks = Marks::from_iter([*commit_number]);
        for (node, theirs) in answers {
            marks.extend(theirs.iter());
            tally.count(node);
        }
        let node_marks = NodeMarks { cluster: fleet.cluster, epoch: fleet.epoch, marks };
        Ok((
            quorum,
            tally.is_enough().then_some(CollectedMarks { node_marks, allows_not_found: true }),
        ))
    }
}

fn shards_with_earlier(fleet: &Fleet, Certify { stripe, acks, .. }: &Certify) -> usize {
    let has_earlier = |ack: &&Ack| {
        ack.report.as_ref().is_some_and(|it| it.has_earlier)
            && fleet.member(ack.node).fault() != Some(Fault::ReadErrors)
    };
    let mut shards = BTreeSet::new();
    for Ack { node, shards: own, .. } in acks.iter().filter(has_earlier) {
        let holder_of =
            |at| fleet.assignments(stripe.id.volume).get(at).map(|it: &Assignment| it.holder);
        shards.extend(own.iter().map(|it| it.index()).filter(|&at| holder_of(at) == Some(*node)));
    }
    shards.len()
}
