//! Saving a blob's last stripe, whose holders' answers also tell what its commit needs to know.
//!
//! That stripe leaves once the whole request has come, so its answers can stand for an audit, and
//! marks can be collected meanwhile. If they are too few or too old, the commit asks again.

use std::collections::BTreeSet;

use protocol::{
    Ack, StripeId,
    fleet::{Assignment, Fault, Fleet},
    to_coordinator::Certify,
    to_node::PutQuery,
};
use tokio::time::Instant;

use crate::{Client, PAUSE, Result, SILENT_AFTER, deliver::Delivery, node_marks::CollectedMarks};

/// What the nodes have said while the last stripe was saved.
#[derive(Default)]
pub struct Reports {
    pub collected: Option<CollectedMarks>,
    /// When it had its quorum, if n − 2f shards of that had those of these stripes that are in its volume.
    found_earlier: Option<(Instant, Vec<StripeId>)>,
}

impl Reports {
    /// They count only for a commit that follows at once, and while no stripe has had another number.
    pub fn have_just_found(&self, earlier: &[StripeId]) -> bool {
        self.found_earlier.as_ref().is_some_and(|(at, it)| at.elapsed() < PAUSE && it == earlier)
    }
}

impl Client {
    /// With `collects_marks`, it also collects the marks that a put to a name needs.
    pub(crate) async fn save_last_stripe(
        &self,
        last: &mut Delivery,
        earlier: Vec<StripeId>,
        collects_marks: bool,
    ) -> Result<(Certify, Reports)> {
        let (view, volume) = (self.view()?, last.id().volume);
        let mut query = PutQuery { earlier: Default::default(), unused_1: false };
        for id in earlier.iter().filter(|id| id.volume == volume) {
            query.earlier.insert(id.number);
        }
        if !query.earlier.is_empty() {
            last.ask(query);
        }
        let sent = Instant::now();
        let collect =
            async { Ok(if collects_marks { self.collect_marks_for_edit().await } else { None }) };
        let (mut quorum, collected) = futures::try_join!(last.reach_quorum(), collect)?;
        // A quorum may take many seconds, and its first answers are then that old.
        let is_readable = sent.elapsed() < SILENT_AFTER
            && quorum.epoch == view.fleet.epoch
            && shards_with_earlier(&view.fleet, &quorum) >= view.fleet.code.quorum().to_read();
        quorum.acks.iter_mut().for_each(|ack| ack.report = None);
        last.free_memory(true);
        let found_earlier = is_readable.then(|| (Instant::now(), earlier));
        Ok((quorum, Reports { collected, found_earlier }))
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
