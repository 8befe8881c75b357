//! How stripes are kept, what that takes, and the bounds on dropping them.

use std::time::{Duration, SystemTime};

use futures::{FutureExt, future::BoxFuture};
use ledger::{
    Error, Ledger, Owner, Result, Text, Txn, on_both_databases,
    testing::{Postgres, Scratch},
};
use protocol::{
    Blob, CertifiedStripe, ClusterId, Code, ContentId, Epoch, Lease, MultipartId, Root, RpcError,
    Session, Stripe, StripeId, SubtreeHasher, UploadId, Volume,
    catalog::{Attributes, Bucket, Multipart, Name, Part},
    fleet::{Fleet, Settings},
};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use sqlx::{Connection, PgConnection, query_scalar};

on_both_databases!(
    folding_keeps_every_stripe_and_their_order,
    a_dead_gateways_uploads_are_dropped_a_page_at_a_time,
    a_buckets_uploads_are_abandoned_a_page_at_a_time,
    a_multipart_upload_cannot_outgrow_a_blob,
    a_blob_whose_stripes_are_replaced_has_not_been_checked,
);

const SESSION: Session = Session(1);
const LEASE: Lease = Lease { volume: Volume(0), block: 0 };

fn fleet() -> Fleet {
    let settings = Settings {
        repair_rate: None,
        dead_after: Duration::MAX,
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
    Fleet::new(ClusterId([0; 16]), Code::red_stuff(1000, 100).unwrap(), settings)
}

/// With [`LEASE`] open.
async fn open(db: &Scratch) -> Ledger {
    let ledger = Ledger::open(&db.url(), fleet()).await.unwrap();
    run(&ledger, |txn| txn.grant_lease(SESSION, LEASE.volume).boxed()).await;
    ledger
}

async fn run<T: Send + 'static>(
    ledger: &Ledger,
    decide: impl FnOnce(&mut Txn) -> BoxFuture<'_, Result<T>> + Send + 'static,
) -> T {
    ledger.transact(vec![], decide).await.unwrap()
}

fn upload(serial: u64) -> Owner {
    UploadId { session: SESSION, serial }.into()
}

/// Every field differs from one stripe to the next, and is as long as in a real archive.
fn stripe(extent: u32, place: u8) -> CertifiedStripe {
    let id = StripeId { volume: LEASE.volume, number: LEASE.extent(extent).stripe(place) };
    let (mut root, data_len) = (Root(rand::random()), (16 << 20) - u32::from(place));
    // It is encrypted, as every new stripe is.
    root.0[24..].copy_from_slice(&0xae52_566c_3b9d_e101_u64.to_be_bytes());
    let stripe = Stripe { id, root, data_len, manifest_len: place.into() };
    CertifiedStripe { stripe, epoch: Epoch(200 + u32::from(place)), shards: 900 + u16::from(place) }
}

/// Certifies the stripes, and records them as a blob with a hold.
async fn record(ledger: &Ledger, stripes: Vec<CertifiedStripe>) -> Blob {
    let size = stripes.iter().map(|it| u64::from(it.stripe.data_len)).sum();
    // Scattered like hashes, but alike in every run, since they decide when an index's pages split.
    let id = StdRng::seed_from_u64(stripes[0].stripe.id.number.0).random();
    let blob = Blob { id: ContentId(id), size, stripes };
    run(ledger, |txn| {
        Box::pin(async move {
            txn.add_stripes(upload(0), &blob.stripes).await?;
            txn.add_blob(&blob, upload(0));
            txn.add_hold(blob.id, Text::new("an-editors-token")?).await?;
            Ok(blob)
        })
    })
    .await
}

async fn folding_keeps_every_stripe_and_their_order(db: &Scratch) {
    let ledger = open(db).await;
    // Parts arrive in any order, a retry leaves a hole, and after a recovery owners share extents.
    let places = [(7, 255), (3, 2), (7, 0), (3, 0), (9, 4)];
    let first = record(&ledger, places.map(|(extent, place)| stripe(extent, place)).into()).await;
    let second = record(&ledger, vec![stripe(3, 1)]).await;
    let unfolded = stripe(3, 3);
    run(&ledger, move |txn| async move { txn.add_stripes(upload(1), &[unfolded]).await }.boxed())
        .await;
    let shared = first.stripes[1].stripe;
    run(&ledger, move |txn| txn.disown(shared.id).boxed()).await;

    for blob in [first.clone(), second.clone()] {
        assert_eq!(ledger.reader().blob(blob.id).await.unwrap().as_ref(), Some(&blob));
        assert_eq!(run(&ledger, move |txn| txn.blob(blob.id).boxed()).await, Some(blob));
    }
    let asked = [(3, 0), (3, 1), (3, 2), (3, 3), (3, 4), (7, 255), (8, 0)];
    let asked = asked.map(|(extent, place)| LEASE.extent(extent).stripe(place));
    assert_eq!(
        ledger.reader().stripes(LEASE.volume, asked.into()).await.unwrap(),
        [
            (first.stripes[3].stripe, Owner::Blob(first.id)),
            (second.stripes[0].stripe, Owner::Blob(second.id)),
            (shared, Owner::Nobody),
            (unfolded.stripe, upload(1)),
            (first.stripes[0].stripe, Owner::Blob(first.id)),
        ]
    );
    assert_eq!(ledger.cache().live_stripes(), 7);
    run(&ledger, move |txn| txn.drop_stripes_of(Owner::Blob(first.id)).boxed()).await;
    assert_eq!(ledger.cache().live_stripes(), 3);
}

/// `put` cuts 900 MB into 41 stripes in two extents, so this leaves some room.
#[tokio::test]
async fn a_blob_of_900_mb_takes_at_most_4_kb() {
    const BLOBS: u32 = Lease::EXTENTS / 3;
    // A vacuum would add pages of its own, and only to a run that is slow.
    let db = Scratch::Postgres(Postgres::start_with("-c autovacuum=off"));
    let ledger = open(&db).await;
    let mut sql = PgConnection::connect(&db.url()).await.unwrap();
    let mut bytes = async || -> i64 {
        // These three are rewritten as a blob arrives, and their dead rows are used again.
        db.execute("VACUUM FULL stripes, leases, head");
        // Those list only the latest commits, edits and events, so they don't grow with the archive.
        let select = "SELECT sum(pg_total_relation_size(relid))::bigint FROM pg_stat_user_tables
                      WHERE relname NOT IN ('commits', 'edits', 'events')";
        query_scalar(select).fetch_one(&mut sql).await.unwrap()
    };
    let before = bytes().await;
    for blob in 0..BLOBS {
        let stripes = (0..55).map(|nth| stripe(3 * blob + nth / 27, (nth % 27) as u8));
        record(&ledger, stripes.collect()).await;
    }
    let each = (bytes().await - before) / i64::from(BLOBS);
    assert!(each <= 4000, "{each} bytes");
    let edits = query_scalar::<_, i64>("SELECT pg_total_relation_size('edits')");
    let each = edits.fetch_one(&mut sql).await.unwrap() / i64::from(BLOBS);
    assert!(each <= 580, "{each} bytes for a month");
    let events = query_scalar::<_, i64>("SELECT pg_total_relation_size('events')");
    let each = events.fetch_one(&mut sql).await.unwrap() / i64::from(BLOBS);
    assert!(each <= 500, "{each} bytes for 400 days");
}

async fn a_dead_gateways_uploads_are_dropped_a_page_at_a_time(db: &Scratch) {
    let ledger = open(db).await;
    run(&ledger, |txn| {
        Box::pin(async move {
            for serial in 0..200 {
                txn.add_stripes(upload(serial.into()), &[stripe(serial, 0)]).await?;
            }
            txn.renew_session(SESSION);
            Ok(())
        })
    })
    .await;
    for (live, session) in [(76, Some(SESSION)), (0, None)] {
        db.execute("UPDATE sessions SET renewed_ms = -1");
        run(&ledger, |txn| txn.end_session_if_silent(SESSION, Duration::ZERO).boxed()).await;
        assert_eq!(ledger.cache().live_stripes(), live);
        let code = ledger.cache().view().fleet.code;
        let expired = ledger.reader().expired(Duration::ZERO, Duration::ZERO, code, 1);
        assert_eq!(expired.await.unwrap().session, session);
    }
}

fn multipart(serial: u128) -> Multipart {
    Multipart {
        id: MultipartId(serial.to_be_bytes()),
        name: Some(Name { bucket: "b".into(), key: "k".into() }),
        began: SystemTime::UNIX_EPOCH,
        attributes: Attributes::default(),
        algorithm: None,
        composite: false,
        began_in: Default::default(),
        by: None,
    }
}

async fn a_buckets_uploads_are_abandoned_a_page_at_a_time(db: &Scratch) {
    let ledger = open(db).await;
    run(&ledger, |txn| {
        Box::pin(async move {
            txn.create_bucket(&Bucket { name: "b".into(), created: SystemTime::UNIX_EPOCH })
                .await?;
            (0..2100).for_each(|serial| txn.begin_multipart(&multipart(serial)));
            Ok(())
        })
    })
    .await;
    // The first try deletes the bucket, so no upload is abandoned for a deletion that is then refused.
    ledger.transact(vec![], |txn| txn.delete_bucket("b").boxed()).await.unwrap();
    let last = || ledger.transact(vec![], |txn| txn.multipart(multipart(2099).id).boxed());
    assert!(last().await.is_ok());
    let create = || {
        let bucket = Bucket { name: "b".into(), created: SystemTime::UNIX_EPOCH };
        ledger.transact(vec![], |txn| async move { txn.create_bucket(&bucket).await }.boxed())
    };
    assert!(matches!(create().await, Err(Error::Refused(RpcError::Unavailable(_)))));
    create().await.unwrap();
    assert!(matches!(last().await, Err(Error::Denied(_))));
}

async fn a_multipart_upload_cannot_outgrow_a_blob(db: &Scratch) {
    let ledger = open(db).await;
    run(&ledger, |txn| {
        txn.begin_multipart(&multipart(0));
        async { Ok(()) }.boxed()
    })
    .await;
    db.execute(&format!("UPDATE multiparts SET stripes = {}", Blob::MOST_STRIPES - 2));
    let add = |number, place| {
        let part = Part {
            number,
            size: 0,
            modified: SystemTime::UNIX_EPOCH,
            md5: None,
            checksum: None,
            subtrees: SubtreeHasher::new(0, 0).finish(),
            stripes: vec![stripe(0, place)],
            is_copy: false,
        };
        ledger.transact(vec![], |txn| {
            Box::pin(async move {
                txn.add_stripes(upload(0), &part.stripes).await?;
                txn.add_part(multipart(0).id, &part, upload(0)).await
            })
        })
    };
    add(1, 0).await.unwrap();
    add(1, 1).await.expect("it takes the place of the first");
    assert!(matches!(add(2, 2).await, Err(Error::Refused(RpcError::Invalid(_)))));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_name_that_the_database_cannot_store_is_refused_and_fails_no_transaction() {
    let (server, name) = (Postgres::start(), "\u{526a}\u{8f91}");
    server.execute_from_outside(
        "CREATE DATABASE narrow ENCODING LATIN1 LOCALE 'C' TEMPLATE template0",
    );
    let asks = async |url: String| {
        let ledger = Ledger::open(&url, fleet()).await.unwrap();
        let has = ledger.transact(vec![], move |txn| txn.has_holds(name).boxed()).await;
        let drop = ledger.transact(vec![], move |txn| {
            txn.drop_holds(ContentId([1; 32]), Some(name.into())).boxed()
        });
        [has.map(|_| ()), drop.await]
    };
    for answer in asks(server.url().replace("/postgres?", "/narrow?")).await {
        assert!(matches!(answer, Err(Error::Refused(RpcError::Invalid(_)))), "{answer:?}");
    }
    assert!(asks(server.url()).await.iter().all(Result::is_ok));
}

async fn a_blob_whose_stripes_are_replaced_has_not_been_checked(db: &Scratch) {
    let ledger = open(db).await;
    let mut plain = stripe(0, 0);
    plain.stripe.root.0[24..].fill(0);
    let old = record(&ledger, vec![plain]).await;
    let summary =
        async || ledger.reader().blob_summaries(&[old.id]).await.unwrap().remove(&old.id).unwrap();
    // It is encrypted first, and then uploaded again.
    for extent in [1, 2] {
        let (id, certified) = (old.id, summary().await.certified);
        let check = ledger.decide(move |txn| {
            txn.note_checked(id, certified.commit_number, certified.date);
            Ok(())
        });
        check.await.unwrap();
        assert!(summary().await.checked.is_some());
        let new = Blob { stripes: vec![stripe(extent, 0)], ..old.clone() };
        run(&ledger, move |txn| {
            Box::pin(async move {
                txn.add_stripes(upload(1), &new.stripes).await?;
                txn.replace_stripes(&new, upload(1)).await
            })
        })
        .await;
        assert_eq!(summary().await.checked, None);
    }
}
