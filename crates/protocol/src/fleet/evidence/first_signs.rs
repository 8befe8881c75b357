//! The first signs that a node has failed. A diagnosis gets a node replaced, and so waits to be sure,
//! for longer than a change may have. These only end a change's wait for the node at the bound.

use std::time::Duration;

use super::{Evidence, RECONNECT, Record};
use crate::{
    NodeId,
    fleet::{Fleet, watchers::cannot_call_out},
};

impl Evidence {
    /// The nodes that have a diagnosis, or show one of these signs.
    pub(super) fn failing(&self, fleet: &Fleet, now: Duration) -> Vec<NodeId> {
        let dead_after = fleet.dead_after(now);
        // Silence goes by when the others were heard, since the coordinators may have been away.
        let living = self.nodes.iter().zip(&fleet.members).filter(|(_, it)| !it.is_dead());
        let mut heard = Vec::from_iter(living.map(|(record, _)| record.heard_at));
        heard.sort_unstable();
        let most_heard_at = heard.get(heard.len() / 2).copied().unwrap_or_default();
        let is_silent = |it: &Record| it.heard_at + RECONNECT.min(dead_after / 2) < most_heard_at;

        let is_callable = |peer: NodeId| {
            let is_in_touch = |it: &Record| {
                !it.is_out_of_touch(dead_after, now)
                    && it.failed_probes.is_none()
                    && it.peer_complaints.is_none()
            };
            self.of(peer).is_some_and(is_in_touch)
        };
        let failing = fleet.nodes().zip(&self.nodes).filter(|((_, member), record)| {
            let is_seen = member.diagnosis.is_some()
                || is_silent(record)
                || cannot_call_out(record.condition.peers.iter().filter(|it| is_callable(it.0)));
            record.condition.failed_in == Some(fleet.epoch) || is_seen && !self.is_outage()
        });
        failing.map(|((node, _), _)| node).collect()
    }
}
