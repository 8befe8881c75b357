//! The record of reads: its order, its pages and its expiry.

use futures::FutureExt;
use ledger::{Ledger, on_both_databases, testing::Scratch};
use protocol::{
    BatchId, ContentId,
    catalog::DAY,
    fixity::Date,
    reads::{FindReads, Read, ReadBatch},
};

use super::{open, run};

on_both_databases!(
    a_search_gives_each_read_once_through_many_pages_with_every_gap,
    a_batch_needs_the_one_before_and_expires_only_by_both_clocks,
);

fn batch(at: Date, count: u64, missed: u64) -> ReadBatch {
    let read = |nth| Read {
        at,
        by: format!("editor-{}", at.0 % 2),
        address: None,
        link: None,
        is_copy: false,
        id: ContentId([nth as u8; 32]),
        is_by_id: false,
        names: vec![format!("reels/{}/{}-{nth}", at.0 % 3, at.0)],
        version: None,
        requests: 1,
        bytes: 1,
    };
    let reads = (0..count).map(read).collect();
    ReadBatch { gateway: "g".into(), reads, missed, follows_a_loss: false }
}

async fn save(ledger: &Ledger, id: BatchId, after: Option<BatchId>, mut batch: ReadBatch) -> bool {
    let body = ledger.reader().name_reads(&mut batch).await.unwrap();
    let terms = batch.terms();
    run(ledger, move |txn| txn.save_reads(id, after, body, terms).boxed()).await
}

/// The numbers of reads and of gaps.
async fn count(ledger: &Ledger, mut search: FindReads) -> (usize, usize) {
    let (mut reads, mut gaps) = (0, 0);
    loop {
        let page = ledger.reader().reads(search.clone()).await.unwrap();
        (reads, gaps, search.after) = (reads + page.reads.len(), gaps + page.gaps.len(), page.next);
        if page.next.is_none() {
            return (reads, gaps);
        }
    }
}

async fn a_search_gives_each_read_once_through_many_pages_with_every_gap(db: &Scratch) {
    let ledger = open(db).await;
    let saves = (0..150).map(|at| {
        save(&ledger, BatchId::draw(Date(at)), None, batch(Date(at), 10, u64::from(at == 70)))
    });
    futures::future::join_all(saves).await;
    let all = FindReads::default;
    for (search, expected) in [
        (all(), (1500, 1)),
        (FindReads { by: Some("editor-1".into()), ..all() }, (750, 1)),
        (FindReads { under: Some("reels/0/".into()), ..all() }, (500, 1)),
        (FindReads { under: Some("reels/2/149-".into()), ..all() }, (10, 1)),
        (FindReads { id: Some(ContentId([3; 32])), ..all() }, (150, 1)),
        (FindReads { since: Some(Date(71)), until: Some(Date(72)), ..all() }, (20, 0)),
    ] {
        assert_eq!(count(&ledger, search.clone()).await, expected, "{search:?}");
    }
}

async fn a_batch_needs_the_one_before_and_expires_only_by_both_clocks(db: &Scratch) {
    let ledger = open(db).await;
    let dates = [401, 399, 0, 0].map(|days| Date::from(host::now() - days * DAY));
    let ids = dates.map(BatchId::draw);
    let save = |nth: usize| {
        save(&ledger, ids[nth], nth.checked_sub(1).map(|it| ids[it]), batch(dates[nth], 1, 0))
    };
    assert_eq!([save(1).await, save(0).await, save(0).await], [false, true, true]);
    assert!(save(1).await && save(2).await);
    assert_eq!(count(&ledger, FindReads::default()).await.0, 3);
    db.execute(&format!("UPDATE head SET clock_ms = clock_ms + {}", (401 * DAY).as_millis()));
    assert!(save(3).await && !ledger.reader().has_reads(ids[0]).await.unwrap());
    assert_eq!(count(&ledger, FindReads::default()).await.0, 3);
}
