//! A node that was retired long ago gives up its place, and can't come back by waking.

use ledger::{on_both_databases, testing::Scratch};
use protocol::{Epoch, HighWaterMark, RpcError, catalog::Idempotent, to_coordinator::*};

use crate::rig::{NEVER, NODES, cluster, eventually};

on_both_databases!(a_retired_node_is_forgotten_and_stays_out);

fn mark_on_disk(Joined { cluster, code, commit_number, .. }: Joined) -> Option<HighWaterMark> {
    Some(HighWaterMark { cluster, code, epoch: Epoch(1), commit_number })
}

async fn a_retired_node_is_forgotten_and_stays_out(db: &Scratch) {
    let [desk, _] = cluster(db, NEVER).await;
    let pass_days = |days: u64| {
        db.execute(&format!("UPDATE head SET clock_ms = clock_ms + {}", days * 24 * 3_600_000));
    };
    let (holder, idle) = (desk.join(0, None).await.unwrap(), desk.join(NODES, None).await.unwrap());
    let retired = desk.join(NODES + 1, None).await.unwrap();
    let names = [0, NODES + 1].map(|node| format!("node-{node}")).into();
    desk.ask(&Idempotent::new(Retire { names, undo: false })).await.unwrap();
    eventually(async || {
        pass_days(1);
        desk.fleet().await.members.iter().all(|member| member.is_dead())
    })
    .await;
    let too_soon = desk.join(20, None).await.unwrap();
    assert_eq!(too_soon.node.index(), NODES + 2);

    // One has slices still, and another was never retired. So only the third's place is free.
    pass_days(30);
    let (heir, next) = (desk.join(21, None).await.unwrap(), desk.join(22, None).await.unwrap());
    assert_eq!((heir.node, next.node.index()), (retired.node, NODES + 3));
    assert!(!desk.fleet().await.member(heir.node).leaving);
    for (name, joined) in [(0, holder), (NODES, idle), (21, heir), (22, next)] {
        assert_eq!(desk.join(name, mark_on_disk(joined)).await.unwrap().node, joined.node);
    }

    assert!(desk.heartbeat(retired).await.unwrap().is_none());
    let wakes = async || desk.join(NODES + 1, mark_on_disk(retired)).await;
    assert!(matches!(wakes().await, Err(RpcError::Invalid(_))));
    let stays_out_though_rotten = async || {
        for earlier_mark in [None, mark_on_disk(retired)] {
            let rotten = desk.join_without_its_mark(NODES + 1, earlier_mark).await;
            assert!(matches!(rotten, Err(RpcError::Invalid(_))), "{rotten:?}");
        }
    };
    stays_out_though_rotten().await;
    assert_eq!(desk.join_without_its_mark(21, mark_on_disk(heir)).await.unwrap().node, heir.node);
    // Had it been left out of a rebuild, the number that it has inherited would hide that.
    assert!(matches!(desk.join_without_its_mark(21, None).await, Err(RpcError::Invalid(_))));
    let left_out = desk.join_without_its_mark(21, mark_on_disk(holder)).await;
    assert!(matches!(left_out, Err(RpcError::Invalid(_))), "{left_out:?}");
    // Nor does it displace a new node that has been given its name.
    let namesake = desk.join(NODES + 1, None).await.unwrap();
    assert!(matches!(wakes().await, Err(RpcError::Invalid(_))));
    stays_out_though_rotten().await;
    assert!(desk.heartbeat(namesake).await.unwrap().is_some());
}
