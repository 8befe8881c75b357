//! Which disks may show what they have held, and how fast [plain blobs](crate::plain) are rewritten.

use super::Fleet;
use crate::ClusterVersion;

impl Fleet {
    /// Takes in whether any live stripe is plain. Repair may bring such a stripe to any node.
    pub fn note_plain(&mut self, has_plain: bool) {
        self.is_all_encrypted = !has_plain && self.version >= ClusterVersion::V13;
        if !self.is_all_encrypted {
            self.members.iter_mut().for_each(|it| it.is_unreadable = false);
        }
    }

    /// For a fleet that a rebuild has made anew. A disk that the backup doesn't know counts as readable.
    pub fn recall_unreadable_disks(&mut self, backup: &Fleet) {
        for member in self.members.iter_mut().filter(|_| backup.is_all_encrypted) {
            let old = backup.find(&member.profile.name).map(|node| backup.member(node));
            member.is_unreadable = member.uses_own_secret
                && old.is_some_and(|old| old.is_unreadable && old.disk == member.disk);
        }
    }

    /// A change has the repair rate to itself, and no sound copy is given up while nodes are failing.
    pub fn may_rewrite(&self) -> bool {
        self.settings.rewrite_plain
            && self.version >= ClusterVersion::V13
            && self.change().is_none()
            && self.margin() >= 0
    }

    /// The bytes of slivers that all gateways together may write in a second. The node with the most
    /// shards of a volume then stores at the repair rate, and reads less.
    pub fn rewrite_rate(&self) -> f64 {
        let most_shards = self.shares().iter().map(|it| it.most_shards).fold(1, usize::max);
        self.repair_rate() as f64 * self.code.shards() as f64 / most_shards as f64
    }
}

#[cfg(test)]
mod tests {
    use crate::{
        NodeId, Serial,
        fleet::tests::{NOW, add, formed},
    };

    #[test]
    fn a_disk_is_unreadable_only_if_it_came_after_the_last_plain_stripe_and_never_had_the_join_secret()
     {
        let mut fleet = formed();
        let join = |fleet: &mut crate::fleet::Fleet, name, serial: Option<Serial>| {
            add(fleet, name);
            let node = fleet.find(name).unwrap();
            fleet.note_secret(node, serial);
            fleet.member(node).is_unreadable
        };
        let own = || Some(Serial { date: 1, random: rand::random() });
        fleet.note_plain(true);
        assert!(!join(&mut fleet, "early", own()));
        fleet.note_plain(false);
        assert!(!join(&mut fleet, "early", own()), "a restart erases nothing");
        assert!(join(&mut fleet, "late", own()) && join(&mut fleet, "late", own()));
        assert!(!join(&mut fleet, "trusted", None) && !join(&mut fleet, "trusted", own()));

        let (backup, late) = (fleet.clone(), fleet.find("late").unwrap());
        fleet.note_plain(true);
        fleet.note_plain(false);
        assert!(!fleet.member(late).is_unreadable, "a rebuild may bring a plain blob back");
        fleet.recall_unreadable_disks(&backup);
        assert!(fleet.nodes().all(|(node, it)| it.is_unreadable == (node == late)));
    }

    #[test]
    fn the_rewrite_keeps_the_fullest_node_to_the_repair_rate_and_waits_for_a_change() {
        let mut fleet = formed();
        assert!(!fleet.may_rewrite());
        fleet.settings.rewrite_plain = true;
        assert!(fleet.may_rewrite());

        fleet.committee[0].iter_mut().take(3).for_each(|it| it.holder = NodeId(0));
        let held = fleet.committee[0].iter().filter(|it| it.holder == NodeId(0)).count();
        let its_part = fleet.rewrite_rate() * held as f64 / fleet.code.shards() as f64;
        assert_eq!(its_part.round() as u64, fleet.repair_rate());

        fleet.switch(&fleet.plan(&[], NOW).unwrap(), NOW);
        assert!(!fleet.may_rewrite());
    }
}
