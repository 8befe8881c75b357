//! What a transaction remembers of the database, and holds back from it, changes no answer.

use std::time::{Duration, SystemTime};

use futures::FutureExt;
use ledger::{
    Error, Ledger, Owner, Prefetch, Result, Text, Txn, on_both_databases, testing::Scratch,
};
use protocol::{
    Blob, CertifiedStripe, ClusterId, Code, ContentId, Epoch, IdempotencyKey, MultipartId, Sealed,
    Session, StripeId, SubtreeHasher, UploadId, Volume,
    catalog::{Attributes, Bucket, Multipart, Name, Object, Part},
    fleet::{Fleet, Settings},
};
use rand::{RngExt, SeedableRng, rngs::StdRng};

on_both_databases!(steps_give_the_same_answers_together_as_apart);

const SESSION: Session = Session(1);
const EPOCH: SystemTime = SystemTime::UNIX_EPOCH;

/// Few things of each kind, so that steps keep meeting.
const FEW: u8 = 3;

#[derive(Clone, Copy, Debug)]
struct Step {
    kind: u8,
    a: u8,
    b: u8,
    serial: u32,
}

fn upload(n: u8) -> Owner {
    UploadId { session: SESSION, serial: n.into() }.into()
}

fn name(n: u8) -> Name {
    Name { bucket: "b".into(), key: n.to_string() }
}

fn every_prefetch() -> Vec<Prefetch> {
    let about = |n| {
        let (id, multipart) = (ContentId([n; 32]), MultipartId([n; 16]));
        let owners = [upload(n), Owner::Blob(id), Owner::Multipart(multipart)];
        let others = [
            Prefetch::blob(id),
            Prefetch::last_referenced(id),
            Prefetch::object(&name(n)),
            Prefetch::answer_to(IdempotencyKey([n; 16])),
            Prefetch::multipart(multipart),
            Prefetch::part(multipart, 1),
            Prefetch::part(multipart, 2),
            Prefetch::last_lease(Volume(n.into())),
        ];
        owners
            .map(Prefetch::stripes_of)
            .into_iter()
            .chain(others)
            .chain(Prefetch::to_delete(&[id]))
            .chain(Prefetch::to_expire(&[multipart]))
    };
    let others = [Prefetch::bucket("b"), Prefetch::uploads_of(SESSION)];
    (0..FEW).flat_map(about).chain(others).collect()
}

async fn stripes_of(txn: &mut Txn, owner: Owner) -> Result<Vec<CertifiedStripe>> {
    let mut stripes = txn.stripes_of(owner).await?;
    stripes.sort_by_key(|certified| certified.stripe.id);
    Ok(stripes)
}

async fn take(txn: &mut Txn, Step { kind, a, b, serial }: Step) -> Result<String> {
    let (id, multipart, idempotency_key) =
        (ContentId([a; 32]), MultipartId([a; 16]), IdempotencyKey([a; 16]));
    match kind {
        0..=2 => {
            let lease = txn.grant_lease(SESSION, Volume(b.into())).await?.unwrap();
            let id = StripeId { volume: lease.volume, number: lease.extent(0).stripe(0) };
            let stripe = Sealed::new(vec![1], None).named(id);
            let certified = CertifiedStripe { stripe, epoch: Epoch(1), shards: 3 };
            txn.add_stripes(upload(a), &[certified]).await?;
            txn.close_lease(lease).await?;
        }
        // A blob with no stripes is one that a rebuild has given up.
        3 if txn.blob(id).await?.is_none() && !txn.stripes_of(upload(b)).await?.is_empty() => {
            let stripes = stripes_of(txn, upload(b)).await?;
            txn.add_blob(&Blob { id, size: serial.into(), stripes }, upload(b));
            txn.add_hold(id, Text::new("editor")?).await?;
        }
        4 => txn.drop_stripes_of(upload(a)).await?,
        5 => match stripes_of(txn, upload(a)).await?.first() {
            Some(first) => txn.drop_stripes(&[*first]).await?,
            None => txn.drop_holds(id, None).await?,
        },
        6 => txn.create_bucket(&Bucket { name: "b".into(), created: EPOCH }).await?,
        7 => txn.delete_bucket("b").await?,
        8 => {
            let (size, etag) = (txn.size_of(id).await?, serial.to_string());
            let object = Object {
                blob: id,
                size,
                etag,
                checksum: None,
                modified: EPOCH,
                multipart: None,
                named: None,
                began_in: Default::default(),
            };
            txn.put_object(&name(b), &object, &Attributes::default()).await?
        }
        9 => _ = txn.delete_object(&name(b)).await?,
        10 if txn.answer_to::<u32>(idempotency_key).await?.is_none() => {
            txn.note_answer(idempotency_key, &serial)
        }
        11 => txn.begin_multipart(&Multipart {
            id: multipart,
            name: Some(name(a)),
            began: EPOCH,
            attributes: Attributes::default(),
            algorithm: None,
            composite: false,
            began_in: Default::default(),
            by: None,
        }),
        12 | 13 => {
            txn.multipart(multipart).await?;
            let (stripes, subtrees) =
                (stripes_of(txn, upload(b)).await?, SubtreeHasher::new(0, 0).finish());
            let part = Part {
                number: 1 + serial % 2,
                size: serial.into(),
                modified: EPOCH,
                md5: None,
                checksum: None,
                subtrees,
                stripes,
                is_copy: false,
            };
            txn.add_part(multipart, &part, upload(b)).await?
        }
        14 => txn.end_multipart(multipart).await?,
        15 => txn.recommit_blob(id),
        _ => {}
    }
    let mut uploads: Vec<_> =
        txn.uploads_of(SESSION).await?.iter().map(|(u, n)| (u.serial, *n)).collect();
    uploads.sort_unstable();
    let seen = (
        (
            txn.blob(id).await?,
            txn.object(&name(b)).await?,
            txn.answer_to::<u32>(idempotency_key).await?,
        ),
        (stripes_of(txn, upload(b)).await?, stripes_of(txn, Owner::Multipart(multipart)).await?),
        (txn.multipart(multipart).await.is_ok(), txn.require_bucket("b").await.is_ok(), uploads),
    );
    // Commit numbers differ between the two, but not whether there is one.
    let referenced = txn.last_referenced(id).await?;
    assert!(kind != 15 || referenced.is_none_or(|it| it == txn.changes()));
    Ok(format!("{seen:?} {}", referenced.is_some()))
}

/// Takes the steps in transactions of so many, on an empty ledger.
async fn answers(
    db: &Scratch,
    steps: &[Step],
    at_once: usize,
    prefetches: Vec<Prefetch>,
) -> Vec<String> {
    let settings = Settings {
        repair_rate: Some(1),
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
    let fleet = Fleet::new(ClusterId([0; 16]), Code::red_stuff(4, 1).unwrap(), settings);
    let ledger = Ledger::open(&db.url(), fleet).await.unwrap();
    let mut all = vec![];
    for group in steps.chunks(at_once).map(<[_]>::to_vec) {
        let answers = ledger.transact(prefetches.clone(), |txn| {
            async move {
                let mut answers = vec![];
                for step in group {
                    answers.push(match take(txn, step).await {
                        Err(Error::Denied(catalog_error)) => catalog_error.to_string(),
                        other => other?,
                    });
                }
                Ok(answers)
            }
            .boxed()
        });
        all.extend(answers.await.unwrap());
    }
    all
}

async fn steps_give_the_same_answers_together_as_apart(db: &Scratch) {
    let mut random = StdRng::seed_from_u64(1);
    let mut draw = |below| random.random_range(..below);
    let step = |serial| Step { kind: draw(17), a: draw(FEW), b: draw(FEW), serial };
    let steps: Vec<_> = (0..600).map(step).collect();
    let other = if let Scratch::Sqlite(_) = db { Scratch::postgres() } else { Scratch::sqlite() };

    let together = answers(db, &steps, 30, every_prefetch()).await;
    let apart = answers(&other, &steps, 1, vec![]).await;
    for ((step, together), apart) in steps.iter().zip(together).zip(apart) {
        assert_eq!(together, apart, "{step:?}");
    }
}
