//! Nodes load their live sets in pages.

use std::collections::BTreeMap;

use ledger::{
    on_both_databases,
    testing::{MadeUpLiveSets, Scratch},
};
use protocol::{PageSize, to_coordinator::Joined};

use crate::{
    restored::says_restored,
    rig::{Desk, NEVER, cluster},
};

on_both_databases!(
    live_sets_that_no_frame_could_hold_arrive_from_coordinators_in_turn,
    a_restore_between_two_pages_is_noticed,
);

/// The cluster, restarted with so many extents of one stripe in each of its 16 volumes.
async fn with_extents(db: &Scratch, extents: u64) -> [Desk; 2] {
    for desk in cluster(db, NEVER).await {
        desk.pause().await;
    }
    let sets = MadeUpLiveSets {
        volumes: 16,
        extents,
        share_deleted: 0.0,
        most_stripes: 1,
        stripe_bytes: 1,
    };
    sets.add_to(&db.url()).await.unwrap();
    [Desk::open(db, NEVER).await, Desk::open(db, NEVER).await]
}

async fn live_sets_that_no_frame_could_hold_arrive_from_coordinators_in_turn(db: &Scratch) {
    let desks = with_extents(db, wire::MAX_HEAD as u64 / 16).await;
    let mut joined = desks[0].join(0, None).await.unwrap();
    let (mut cursors, mut stripes) = (BTreeMap::new(), 0);
    for desk in desks.iter().cycle() {
        let response = desk.heartbeat_with(joined, cursors.clone()).await.unwrap().unwrap();
        let updates = || response.live_sets.iter().flat_map(|page| &page.updates);
        assert!(updates().map(|it| it.live.len()).sum::<usize>() < 2 * PageSize::default().bytes());
        stripes += updates().map(|it| it.counts.live as usize).sum::<usize>();
        cursors.extend(response.live_sets.iter().map(|page| (page.volume, page.next)));
        joined.commit_number = response.commit_number;
        if !response.ask_again {
            break;
        }
    }
    assert_eq!(stripes, wire::MAX_HEAD);
}

async fn a_restore_between_two_pages_is_noticed(db: &Scratch) {
    let [a, b] = with_extents(db, PageSize::default().bytes() as u64 / 8).await;
    let joined = a.join(0, None).await.unwrap();
    b.fleet().await;
    let b = b.pause().await;
    db.back_up();
    a.join(1, None).await.unwrap();
    let first = a.heartbeat(joined).await.unwrap().unwrap();
    assert!(first.ask_again);
    a.pause().await;
    db.restore();

    let b = Desk::run(b).await;
    b.fleet().await;
    let cursors = first.live_sets.iter().map(|page| (page.volume, page.next)).collect();
    let joined = Joined { commit_number: first.commit_number, ..joined };
    assert!(says_restored(b.heartbeat_with(joined, cursors).await));
}
