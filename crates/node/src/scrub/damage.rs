//! The damage that this node has found, until the ledger has it: see [`protocol::fleet::ReadScope`].
//! It outlasts a switch and the repair, so that no lost heartbeat loses it. There is no I/O here.

use std::collections::{BTreeMap, BTreeSet};

use protocol::{
    Slice,
    fleet::{NodeAssignments, SliceDamage},
};

#[derive(Default)]
pub struct UnreportedDamage {
    slices: BTreeMap<Slice, BTreeSet<u32>>,
    /// How many leases each slice has named since the switch.
    named: BTreeMap<Slice, usize>,
}

impl UnreportedDamage {
    /// With the lease, if a checksum has failed. Of a slice that it is handing over, only that counts.
    pub fn note(&mut self, assignments: &NodeAssignments, slice: Slice, block: Option<u32>) {
        let is_of_use = assignments.held.binary_search(&slice).is_ok()
            || block.is_some() && assignments.kept.binary_search(&slice).is_ok();
        let Some(scope) = assignments.scope.as_ref().filter(|_| is_of_use) else { return };
        let (blocks, named) =
            (self.slices.entry(slice).or_default(), self.named.entry(slice).or_default());
        if let Some(block) = block.filter(|&it| !scope.is_suspect(slice.volume, it))
            && *named < SliceDamage::MOST_LEASES
        {
            *named += usize::from(blocks.insert(block));
        }
    }

    pub fn begin_epoch(&mut self) {
        self.named = self.slices.iter().map(|(&slice, blocks)| (slice, blocks.len())).collect();
    }

    /// Drops what these assignments show the ledger to have, or to have no use for.
    pub fn acknowledge(&mut self, assignments: &NodeAssignments) {
        let Some(scope) = &assignments.scope else { return self.slices.clear() };
        self.slices.retain(|slice, blocks| {
            blocks.retain(|&block| !scope.is_suspect(slice.volume, block));
            match assignments.held.binary_search(slice) {
                Ok(_) => !(blocks.is_empty() && scope.whole.contains(slice)),
                Err(_) => !blocks.is_empty() && assignments.kept.binary_search(slice).is_ok(),
            }
        });
    }

    pub fn report(&self) -> Vec<SliceDamage> {
        let slices = self.slices.iter();
        slices.map(|(&slice, blocks)| SliceDamage { slice, blocks: blocks.clone() }).collect()
    }
}

#[cfg(test)]
pub(super) mod tests {
    use protocol::{
        ClusterId,
        fleet::{ReadScope, Turn, Turns},
    };

    use super::*;
    use crate::local_state::tests::SLICES;

    pub fn eight_turns() -> ReadScope {
        let (revision, whole, suspects, scrub_rests_until) = Default::default();
        let turn = Turn { cluster: ClusterId([1; 16]), start: 0, of: Turns(8) };
        ReadScope { revision, turn, whole, suspects, scrub_rests_until }
    }

    fn holding(scope: Option<ReadScope>) -> NodeAssignments {
        NodeAssignments { held: vec![SLICES[0]], scope, ..NodeAssignments::default() }
    }

    #[test]
    fn damage_is_reported_until_the_ledger_has_it_all_and_names_few_leases() {
        let (mut damage, mut scope, slice) =
            (UnreportedDamage::default(), eight_turns(), SLICES[0]);
        damage.note(&holding(None), slice, Some(0));
        damage.note(&holding(Some(scope.clone())), SLICES[1], Some(0));
        assert_eq!(damage.report(), []);

        (0..100).for_each(|block| damage.note(&holding(Some(scope.clone())), slice, Some(block)));
        damage.begin_epoch();
        for known in [0, 60, 64] {
            scope.suspects = [(slice.volume, (0..known).collect())].into();
            damage.acknowledge(&holding(Some(scope.clone())));
            assert_eq!(damage.report(), [SliceDamage { slice, blocks: (known..64).collect() }]);
        }
        scope.whole.insert(slice);
        damage.acknowledge(&holding(Some(scope)));
        assert_eq!(damage.report(), []);
    }

    #[test]
    fn a_previous_holder_names_its_rotten_leases_until_the_ledger_has_them() {
        let (mut damage, mut scope, slice) =
            (UnreportedDamage::default(), eight_turns(), SLICES[0]);
        let keeping = |scope| NodeAssignments { kept: vec![slice], scope, ..Default::default() };
        damage.note(&holding(Some(scope.clone())), slice, Some(1));
        damage.note(&keeping(Some(scope.clone())), slice, Some(2));
        damage.acknowledge(&keeping(Some(scope.clone())));
        assert_eq!(damage.report(), [SliceDamage { slice, blocks: [1, 2].into() }]);
        scope.suspects = [(slice.volume, [1, 2].into())].into();
        damage.acknowledge(&keeping(Some(scope)));
        assert_eq!(damage.report(), []);
    }
}
