//! What has changed in a fleet.

use serde::{Deserialize, Serialize};

use super::{Assignment, Fleet, Member, packed};
use crate::delta::{BadDelta, Diff, ListDelta};

/// A member's encoding is about as long as those of so many assignments.
const MEMBER_WEIGHT: usize = 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FleetDelta {
    /// All but the members and the committee, which is small enough to send each time.
    rest: Fleet,
    members: ListDelta<Member>,
    /// By volume.
    #[serde(with = "packed::deltas")]
    committee: Vec<ListDelta<Assignment>>,
}

impl Fleet {
    fn with(&self, members: Vec<Member>, committee: Vec<Vec<Assignment>>) -> Fleet {
        Fleet {
            members,
            committee,
            history: self.history.clone(),
            keys: self.keys.clone(),
            data_keys: self.data_keys.clone(),
            changes: self.changes.clone(),
            outgoing: self.outgoing.clone(),
            witnesses: self.witnesses.clone(),
            ended: self.ended.clone(),
            cut_off: self.cut_off.clone(),
            left_out: self.left_out.clone(),
            left_out_profiles: self.left_out_profiles.clone(),
            strangers: self.strangers.clone(),
            spared: self.spared.clone(),
            unused_3: self.unused_3.clone(),
            read_back: self.read_back.clone(),
            ..*self
        }
    }
}

impl Diff for Fleet {
    type Delta = FleetDelta;

    fn delta_from(&self, old: &Fleet) -> FleetDelta {
        let of = |volume| ListDelta::between(old.assignments(volume), self.assignments(volume));
        FleetDelta {
            rest: self.with(vec![], vec![]),
            members: ListDelta::between(&old.members, &self.members),
            committee: self.volumes().map(of).collect(),
        }
    }

    fn apply(&mut self, delta: &FleetDelta) -> Result<(), BadDelta> {
        let (mut members, mut committee) =
            (std::mem::take(&mut self.members), std::mem::take(&mut self.committee));
        delta.members.apply_to(&mut members)?;
        committee.resize(delta.committee.len(), vec![]);
        delta.committee.iter().zip(&mut committee).try_for_each(|(it, old)| it.apply_to(old))?;
        *self = delta.rest.with(members, committee);
        Ok(())
    }

    fn share_of(&self, delta: &FleetDelta) -> f64 {
        let size = |members, assignments: usize| (MEMBER_WEIGHT * members + assignments) as f64;
        let changed = delta.committee.iter().map(|it| it.items.len()).sum();
        size(delta.members.items.len(), changed)
            / size(self.members.len().max(1), self.committee.iter().map(Vec::len).sum())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        CommitNumber, NodeId,
        encoding::{decode, encode},
        fleet::tests::{NOW, add, formed},
    };

    #[test]
    fn a_delta_leads_from_any_stage_of_a_change_to_any_other() {
        let mut fleet = formed();
        let mut stages = vec![Fleet::new(fleet.cluster, fleet.code, fleet.settings), fleet.clone()];
        let steps: [fn(&mut Fleet); 5] = [
            |fleet| _ = add(fleet, "n10"),
            |fleet| fleet.set_leaving(&["n0".into()], true).unwrap(),
            |fleet| fleet.retain_mark_replicas(CommitNumber(1), NOW),
            |fleet| fleet.switch(&fleet.plan(&[], NOW).unwrap(), NOW),
            |fleet| fleet.note_lost_disk(NodeId(3)),
        ];
        for step in steps {
            step(&mut fleet);
            stages.push(fleet.clone());
        }
        for (old, new) in stages.iter().flat_map(|old| stages.iter().map(move |new| (old, new))) {
            let mut copy = old.clone();
            copy.apply(&decode(&encode(&new.delta_from(old))).unwrap()).unwrap();
            assert_eq!(copy, *new);
        }
    }

    #[test]
    fn a_join_takes_no_more_bytes_in_a_larger_fleet() {
        let bytes = |nodes| {
            let mut old = formed();
            (10..nodes).for_each(|nth| _ = add(&mut old, &format!("n{nth}")));
            let mut new = old.clone();
            add(&mut new, "newcomer");
            encode(&new.delta_from(&old)).len()
        };
        assert_eq!(bytes(200), bytes(2000));
    }
}
