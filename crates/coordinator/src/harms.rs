//! What a change would leave wrong. `retire`, `epoch plan`, `epoch advance` and `status` say so beforehand.

use std::{collections::BTreeMap, time::Duration};

use protocol::{
    NodeId,
    fleet::{Fleet, Plan, Usage},
};

use crate::warnings::names;

/// In whole sentences.
pub fn of(fleet: &Fleet, plan: &Plan, usage: &Usage, now: Duration) -> Vec<String> {
    let room = too_full(fleet, plan, usage).or_else(|| fills_up(fleet, plan, usage));
    let all = [unreplaced(fleet, plan, now), room, thickened(fleet, plan)];
    all.into_iter().flatten().collect()
}

fn unreplaced(fleet: &Fleet, plan: &Plan, now: Duration) -> Option<String> {
    let (mut kept, mut leavers) = (vec![], vec![]);
    for ((node, member), share) in fleet.nodes().zip(fleet.shares()) {
        if member.leaving && member.is_writable() && share.held + share.kept > 0 {
            leavers.push(node);
        } else if fleet.is_due_for_replacement(node, now)
            && plan.holders.iter().any(|holders| holders.contains(&node))
        {
            kept.push(node);
        }
    }
    let kept = (!kept.is_empty()).then(|| names(fleet, &kept))?;
    let undo = (!leavers.is_empty())
        .then(|| format!(" Or keep {} with `shardtide retire --undo`.", names(fleet, &leavers)));
    let undo = undo.unwrap_or_default();
    Some(format!("There is no room to replace {kept}. Add nodes, or bring them back.{undo}"))
}

fn too_full(fleet: &Fleet, plan: &Plan, usage: &Usage) -> Option<String> {
    let (fill, node) = fleet.fill_after(plan, usage)?;
    (fill >= Fleet::REFUSE_UPLOADS_AT).then(|| {
        format!(
            "The next change would leave the fleet {:.0}% full, and uploads stop at {:.0}%. Add \
             nodes, in new failure domains or in the fullest, such as {}.",
            100.0 * fill,
            100.0 * Fleet::REFUSE_UPLOADS_AT,
            fleet.member(node).profile.domain
        )
    })
}

fn fills_up(fleet: &Fleet, plan: &Plan, usage: &Usage) -> Option<String> {
    let has_room = usage.growth.is_known && fleet.fill(usage) < Fleet::REFUSE_UPLOADS_AT;
    let fill = has_room.then(|| fleet.fill_at_bound(plan, usage))?;
    (fill >= Fleet::REFUSE_UPLOADS_AT).then(|| {
        format!(
            "If the next change takes its bound, uploads like last week's would fill the fleet to \
             {:.0}% before it ends, and they stop at {:.0}%. Begin it now. More new nodes would take \
             more of them meanwhile.",
            100.0 * fill,
            100.0 * Fleet::REFUSE_UPLOADS_AT,
        )
    })
}

fn thickened(fleet: &Fleet, plan: &Plan) -> Option<String> {
    let (f, (before, _)) = (fleet.code.tolerance(), fullest_domain(fleet, &fleet.holders())?);
    let (shards, domain) = fullest_domain(fleet, &plan.holders)?;
    let limits = [(2 * f, "make blobs unreadable"), (f, "stop uploads")];
    let (limit, harm) = limits.into_iter().find(|&(limit, _)| (before..shards).contains(&limit))?;
    Some(format!(
        "The next change would give the failure domain {domain} {shards} shards of a volume. That \
         is over {limit}, so its loss would {harm}. Add nodes in other domains."
    ))
}

/// The most shards of one volume that any failure domain holds, and which that is.
pub fn fullest_domain<'a>(fleet: &'a Fleet, holders: &[Vec<NodeId>]) -> Option<(usize, &'a str)> {
    let count = |holders: &Vec<NodeId>| {
        let mut shards = BTreeMap::<&str, usize>::new();
        for &holder in holders {
            *shards.entry(&fleet.member(holder).profile.domain).or_default() += 1;
        }
        shards.into_iter().map(|(domain, shards)| (shards, domain))
    };
    holders.iter().flat_map(count).max()
}

#[cfg(test)]
pub mod tests {
    use protocol::{
        ClusterId, Code, Space,
        fleet::{Diagnosis, Fault, Profile, Settings},
    };

    use super::*;

    const NOW: Duration = Duration::from_secs(100);
    const CAPACITY: u64 = 1_600_000;

    fn add(fleet: &mut Fleet, rack: usize) {
        let (name, domain) = (format!("n{}", fleet.members.len()), format!("rack-{rack}"));
        fleet.join(Profile { address: name.clone(), name, domain, capacity: CAPACITY });
    }

    /// With n = 20 and f = 2. The nodes go to the racks in turn.
    pub fn fleet(nodes: usize, racks: usize) -> Fleet {
        let settings = Settings {
            repair_rate: None,
            dead_after: Duration::from_secs(10),
            delete_after: Duration::ZERO,
            auto_epoch: None,
            read_leases: Default::default(),
            rewrite_plain: false,
            page_size: Default::default(),
            least_grace: Duration::ZERO,
            longest_lock: Settings::LONGEST_LOCK,
            read_back_turns: Default::default(),
            scale_model: false,
        };
        let mut fleet = Fleet::new(ClusterId([0; 16]), Code::red_stuff(20, 2).unwrap(), settings);
        (0..nodes).for_each(|nth| add(&mut fleet, nth % racks));
        fleet.switch(&fleet.plan(&[], NOW).unwrap(), NOW);
        fleet
    }

    fn harms(fleet: &Fleet, usage: &Usage) -> String {
        of(fleet, &fleet.plan_to_fit(usage, NOW).unwrap(), usage, NOW).concat()
    }

    #[test]
    fn a_plan_says_that_it_takes_a_rack_past_f_or_2f() {
        for (racks, harm) in [(10, "over 2, so its loss would stop"), (5, "over 4, so its loss")] {
            let mut fleet = fleet(20, racks);
            assert_eq!(harms(&fleet, &Usage::default()), "");
            fleet.members.iter_mut().for_each(|it| it.leaving = it.profile.domain == "rack-0");
            assert!(harms(&fleet, &Usage::default()).contains(harm), "of {racks} racks");
        }
    }

    /// By its slices alone it would be 78% full.
    #[test]
    fn a_plan_says_that_it_would_stop_uploads() {
        let mut fleet = fleet(20, 20);
        let stored = CAPACITY * 72 / 100;
        let usage = Usage {
            slice_bytes: vec![CAPACITY * 66 / 100 / 16; 16],
            disks: vec![Some(Space { stored, condemned: 0, free: CAPACITY - stored }); 20],
            ..Usage::default()
        };
        assert_eq!(harms(&fleet, &usage), "");
        fleet.members[..3].iter_mut().for_each(|it| it.leaving = true);
        assert!(harms(&fleet, &usage).contains("% full, and uploads stop at 80%"));
    }

    #[test]
    fn a_plan_says_that_it_keeps_dead_successors_and_who_could_stay_instead() {
        let mut fleet = fleet(10, 10);
        (0..2).for_each(|rack| add(&mut fleet, rack));
        fleet.members[..2].iter_mut().for_each(|it| it.leaving = true);
        fleet.switch(&fleet.plan(&[], NOW).unwrap(), NOW);
        let dead = Diagnosis { fault: Fault::Silent, since: Duration::ZERO };
        fleet.members[10..].iter_mut().for_each(|it| it.diagnosis = Some(dead));
        let said = harms(&fleet, &Usage::default());
        assert!(said.contains("no room to replace n10, n11") && said.contains("keep n0, n1 with"));
    }
}
