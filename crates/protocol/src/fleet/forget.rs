//! Forgetting nodes that are long gone, so that the fleet's record doesn't grow for ever.
//!
//! A new node takes a forgotten node's number, and goes on counting its incarnations. So the old
//! node's heartbeats are refused, should it have been merely frozen, and it stops.

use std::time::Duration;

use super::{Assignment, Fleet, Member, Profile};
use crate::{CommitNumber, NodeId};

/// Until a retired node has been silent for this long, an operator can see it, and take it back.
const REMEMBERED_FOR: Duration = Duration::from_secs(30 * 24 * 3600);

impl Fleet {
    /// Gives a node that is new the place of one that may be forgotten, if there is any. The node has
    /// yet to join. Nobody may have seen `commit_number` before, and all who join from now on must.
    pub fn make_room(
        &mut self,
        profile: &Profile,
        now: Duration,
        commit_number: CommitNumber,
    ) -> Option<NodeId> {
        let long_dead = |m: &Member| {
            m.is_dead() && m.diagnosis.is_some_and(|it| now >= it.since + REMEMBERED_FOR)
        };
        let has_no_slice =
            |node| self.committee.iter().flatten().flat_map(Assignment::nodes).all(|it| it != node);
        let (node, _) =
            self.nodes().find(|&(node, m)| m.leaving && long_dead(m) && has_no_slice(node))?;
        if self.find(&profile.name).is_some() {
            return None;
        }
        let member = &mut self.members[node.index()];
        member.serial.take().into_iter().for_each(|it| self.ended.insert(it));
        *member = Member {
            profile: profile.clone(),
            since: commit_number,
            leaving: false,
            maintenance_until: None,
            lost_a_disk_in: None,
            absence: Default::default(),
            is_unreadable: self.is_all_encrypted,
            drive: None,
            ..*member
        };
        self.forgot = commit_number;
        Some(node)
    }

    /// Whether a data directory that last saw this commit number may be a forgotten node's. If
    /// admitted, it would pass for a new node, and be given slices although it was retired.
    pub fn has_forgotten(&self, name: &str, seen: CommitNumber) -> bool {
        seen < self.find(name).map_or(self.forgot, |node| self.member(node).since)
    }
}
