//! Every coordinator waits for each round trip that another takes under the ledger's lock. So the calls
//! of a busy hour take none of their own (`journal/bugs/peak-ledger.md`).

use futures::future::join_all;
use ledger::{on_both_databases, testing::Scratch};
use protocol::{
    ContentId,
    catalog::{CatalogError, GetReferences},
    edits::GetUnsaved,
    to_coordinator::{GetCertificate, Lookup},
};

use crate::rig::{NEVER, cluster};

on_both_databases!(no_common_call_takes_a_round_trip_of_its_own);

const EDITORS: u8 = 16;
const ROUNDS: u8 = 4;

async fn no_common_call_takes_a_round_trip_of_its_own(db: &Scratch) {
    let [desk, _] = cluster(db, NEVER).await;
    let gateway = desk.gateway().await;
    let before = desk.coordinator.ledger_work();
    for round in 0..ROUNDS {
        // Sent together, so that each read follows an upload in its transaction.
        let editor = async |nth: u8| {
            let (id, absent) = (ContentId([nth + 1; 32]), ContentId([!nth; 32]));
            let (upload, renew) = (gateway.record(nth.into(), id, &[nth.into()]), gateway.renew());
            let (look_up, why_absent) = (Lookup(absent), GetReferences(absent));
            let certify = GetCertificate(absent);
            let (saved, found, why, certificate, _, _) = tokio::join!(
                desk.ask(&upload),
                desk.ask(&look_up),
                desk.ask(&why_absent),
                desk.ask(&certify),
                desk.ask(&renew),
                desk.ask(&GetUnsaved {}),
            );
            assert!(saved.unwrap().created && found.is_none() && certificate.is_none());
            assert_eq!(why.err(), Some(CatalogError::NoSuchBlob));
            assert!(desk.ask(&GetCertificate(id)).await.is_some());
        };
        join_all((round * EDITORS..).take(EDITORS.into()).map(editor)).await;
    }
    // The coordinator's own upkeep takes a few.
    let unplanned = desk.coordinator.ledger_work().unplanned_round_trips;
    let unplanned = unplanned - before.unplanned_round_trips;
    assert!(unplanned < EDITORS.into(), "{unplanned} round trips");
}
