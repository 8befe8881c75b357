//! Writes of one key that overlap: the upload that began last wins, and none is refused for having waited.

use std::time::{Duration, SystemTime};

use ledger::{on_both_databases, testing::Scratch};
use protocol::{CommitNumber, ContentId, catalog::*};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::rig::{Desk, NEVER, cluster};

on_both_databases!(
    overlapping_writes_are_linearizable_and_none_replaces_one_that_began_later,
    a_write_that_the_cluster_has_kept_waiting_is_not_refused_for_that,
    but_it_undoes_nothing_that_came_while_it_waited,
    no_upload_goes_before_a_put_that_may_have_waited_through_a_pause,
    nor_before_one_that_only_a_stale_ledger_makes_later,
    a_retry_that_comes_after_its_calls_outcome_is_forgotten_does_not_take_effect_again,
    a_passed_upload_goes_under_every_put_that_began_later,
    no_write_lands_in_a_bucket_that_was_made_since_it_came,
    nor_does_the_retry_of_a_client_that_numbers_no_tries,
);

const BLOBS: u8 = 8;
const LONG: Duration = Duration::from_secs(3);

/// With a blob for each number below [`BLOBS`], and a bucket for each kind of versioning.
async fn archive(db: &Scratch) -> [Desk; 2] {
    let desks = cluster(db, NEVER).await;
    let (desk, gateway) = (&desks[0], desks[0].gateway().await);
    for blob in 0..BLOBS {
        desk.ask(&gateway.record(blob.into(), ContentId([blob; 32]), &[blob.into()]))
            .await
            .unwrap();
    }
    for (nth, bucket) in BUCKETS.into_iter().enumerate() {
        let create = CreateBucket(Bucket { name: bucket.into(), created: host::now() });
        desk.ask(&Idempotent::new(create)).await.unwrap();
        for to in [Versioning::Enabled, Versioning::Suspended].into_iter().take(nth) {
            let setting = BucketSetting::Versioning(to);
            desk.ask(&Idempotent::new(ConfigureBucket { bucket: bucket.into(), setting }))
                .await
                .unwrap();
        }
    }
    desks
}

const BUCKETS: [&str; 3] = ["plain", "versioned", "suspended"];

/// It plays a gateway for one key.
struct Key<'a>(&'a Desk, Name);

#[derive(Clone, Copy, Debug)]
struct Request {
    began_in: CommitNumber,
    date: SystemTime,
    came: Option<Came>,
    signed: Option<Signed>,
    was_slow: bool,
    attempt: Option<Attempt>,
}

impl Request {
    /// It was signed at `date`, and came at once, but its gateway has had it for so long.
    fn signed(self, date: SystemTime, taken: Duration) -> Request {
        let (signature, age, came) = (Some([1; 32]), Duration::ZERO, Some(date));
        Request { signed: Some(Signed { date, taken, signature, age, came }), ..self }
    }
}

impl Key<'_> {
    fn new<'a>(desk: &'a Desk, bucket: &str) -> Key<'a> {
        Key(desk, Name { bucket: bucket.into(), key: rand::random::<u64>().to_string() })
    }

    async fn stamp(&self) -> Stamp {
        let (stamp, _) = self.0.ask(&StartPut { bucket: self.1.bucket.clone() }).await;
        // The ledger's clock counts milliseconds.
        tokio::time::sleep(Duration::from_millis(2)).await;
        stamp
    }

    async fn begin(&self) -> Request {
        let Stamp { key, commit_number, .. } = self.stamp().await;
        let (began_in, came) =
            (commit_number.next(), Came { by: key.issued(), after: key.issued() });
        Request {
            began_in,
            date: host::now(),
            came: Some(came),
            signed: None,
            was_slow: false,
            attempt: None,
        }
    }

    async fn send<E: Edit>(&self, request: Request, edit: E) -> Answer<E::Outcome> {
        let (key, Request { came, signed, was_slow, attempt, .. }) =
            (self.stamp().await.key, request);
        let (steady_since, worked_for) =
            (Some(Duration::MAX), signed.map(|it| it.taken).unwrap_or_default());
        let order = Order {
            came,
            signed,
            was_slow,
            attempt,
            steady_since,
            worked_for,
            ..Order::since(key)
        };
        let requester = Requester { order: Some(order), ..Requester::default() };
        self.0.ask(&Idempotent(key, edit, Some(requester))).await
    }

    async fn put_if(&self, request: Request, blob: u8, expect: Expect) -> Answer<Object> {
        let (id, etag) = (ContentId([blob; 32]), blob.to_string());
        let (checksum, multipart, named, attributes, copy_of, original) = Default::default();
        let Request { began_in, date: modified, .. } = request;
        let object =
            Object { blob: id, size: 9, etag, checksum, modified, multipart, named, began_in };
        let naming = Naming {
            name: self.1.clone(),
            object,
            attributes,
            expect,
            copy_of,
            original,
            is_of_copied_parts: false,
        };
        let commit = CommitBlob { id, source: None, reference: Reference::Name(naming.into()) };
        self.send(request, commit).await.map(|it| it.object.unwrap())
    }

    async fn put(&self, request: Request, blob: u8) -> Answer<()> {
        self.put_if(request, blob, Expect::Anything).await.map(drop)
    }

    async fn delete(&self, request: Request) -> Answer<()> {
        let keys = vec![(self.1.key.clone(), Expect::Anything)];
        self.send(request, DeleteObjects::of(self.1.bucket.clone(), keys)).await.map(drop)
    }

    async fn value(&self) -> Option<u8> {
        self.0.ask(&GetObject(self.1.clone())).await.ok().map(|it| it.0.blob.0[0])
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Put {
        is_slow: bool,
    },
    /// Only over the value that it saw as it began.
    Swap,
    Delete,
}

/// It took effect at one instant from `began` to `ended`, finding `found` if that is known, and leaving `left`.
#[derive(Clone, Copy, Debug)]
struct Step {
    began: usize,
    ended: usize,
    found: Option<Option<u8>>,
    left: Option<u8>,
}

fn is_linearizable(value: Option<u8>, steps: &[Step]) -> bool {
    let due = steps.iter().map(|it| it.ended).min();
    let may_be_next = |it: &Step| Some(it.began) <= due && it.found.is_none_or(|it| it == value);
    let goes_on =
        |at: usize| is_linearizable(steps[at].left, &[&steps[..at], &steps[at + 1..]].concat());
    steps.is_empty() || (0..steps.len()).any(|at| may_be_next(&steps[at]) && goes_on(at))
}

/// Each of five writers begins and ends at random, and the key is read after each end. Gives how many puts
/// were passed, and how many refused.
async fn check_history(key: Key<'_>, random: &mut StdRng) -> [usize; 2] {
    use Kind::*;
    let (slow, brief) = (Put { is_slow: true }, Put { is_slow: false });
    let kinds =
        [(); 5].map(|()| [slow, slow, brief, brief, Swap, Delete][random.random_range(..6usize)]);
    let mut turns = [0, 1, 2, 3, 4].repeat(2);
    rand::seq::SliceRandom::shuffle(&mut turns[..], random);
    let (mut begun, mut steps, mut value, mut counts) = ([None; 5], vec![], None, [0; 2]);
    let context = format!("{kinds:?} in the order {turns:?}, in {:?}", key.1);
    for (now, writer) in (0..).step_by(2).zip(turns) {
        let (kind, blob) = (kinds[writer], writer as u8);
        let Some((began, request, saw)) = begun[writer] else {
            begun[writer] =
                Some((now, Request { was_slow: kind == slow, ..key.begin().await }, value));
            continue;
        };
        let expect = saw.map_or(Expect::Nothing, |it: u8| Expect::Etag(it.to_string()));
        let answer = match kind {
            Delete => key.delete(request).await.map(|()| None),
            Swap => key.put_if(request, blob, expect).await.map(Some),
            Put { .. } => key.put_if(request, blob, Expect::Anything).await.map(Some),
        };
        let before = std::mem::replace(&mut value, key.value().await);
        let later = before.map(usize::from).filter(|&it| begun[it].unwrap().0 > began);
        match answer {
            Ok(saved) => {
                let (found, left) = ((kind == Swap).then_some(saw), saved.as_ref().map(|_| blob));
                steps.push(Step { began, ended: now, found, left });
                let may_replace = !matches!(kind, Put { .. })
                    || later.is_none_or(|it| kinds[it] == Swap && kind == brief);
                assert!(may_replace || value == before, "{writer} replaced a later one: {context}");
                assert!(later.is_some() || value == left, "{writer} is not current: {context}");
                counts[0] += usize::from(value != left);
                if let Some(id @ VersionName::Id(_)) = saved.map(|it| it.version_name()) {
                    let version = key.0.ask(&GetVersion(key.1.clone(), Some(id))).await.unwrap();
                    assert_eq!(version.object.blob.0[0], blob);
                }
            }
            Err(CatalogError::Superseded) => {
                assert!(kind == slow && later.is_some_and(|it| kinds[it] != slow), "{context}");
                counts[1] += 1;
            }
            Err(why) => assert!(kind == Swap && saw != before, "{writer} got {why}: {context}"),
        }
        steps.push(Step { began: now + 1, ended: now + 1, found: Some(value), left: value });
    }
    assert!(is_linearizable(None, &steps), "{steps:?} of {context}");
    counts
}

async fn overlapping_writes_are_linearizable_and_none_replaces_one_that_began_later(db: &Scratch) {
    let desks = archive(db).await;
    let run = async |seed: u64| {
        let (mut random, mut counts) = (StdRng::seed_from_u64(seed), vec![]);
        for bucket in BUCKETS.repeat(4) {
            counts.push(check_history(Key::new(&desks[0], bucket), &mut random).await);
        }
        counts
    };
    let counts = futures::future::join_all((0..25).map(run)).await.concat();
    let [passed, refused] = [0, 1].map(|nth| counts.iter().map(|it| it[nth]).sum::<usize>());
    assert!(passed > 50 && refused > 0, "{passed} were passed, and {refused} refused");
}

/// Three editors with one token put and delete one file within a second, and the nodes are slow.
async fn a_write_that_the_cluster_has_kept_waiting_is_not_refused_for_that(db: &Scratch) {
    let ([desk, _], date) = (archive(db).await, host::now());
    for is_put in [true, false] {
        for is_passed in [false, true] {
            let key = Key::new(&desk, "plain");
            let write = async |is_put, request| match is_put {
                true => key.put(request, 1).await,
                false => key.delete(request).await,
            };
            write(is_put, key.begin().await.signed(date, Duration::ZERO)).await.unwrap();
            let early = key.begin().await;
            write(!is_put, key.begin().await).await.unwrap();
            let waiting = if is_passed { early } else { key.begin().await };
            assert_eq!(write(is_put, waiting.signed(date, LONG)).await, Ok(()));
            assert_eq!(key.value().await.is_some(), is_put != is_passed);
        }
    }
}

/// It may as well be a first try, whose connection a proxy has kept.
async fn but_it_undoes_nothing_that_came_while_it_waited(db: &Scratch) {
    let ([desk, _], date) = (archive(db).await, host::now());
    for bucket in BUCKETS {
        let key = Key::new(&desk, bucket);
        key.delete(key.begin().await.signed(date, Duration::ZERO)).await.unwrap();
        let waiting = key.begin().await.signed(date, LONG);
        key.put_if(key.begin().await, 2, Expect::Nothing).await.unwrap();
        assert_eq!(key.delete(waiting).await, Err(CatalogError::Overtaken));
        assert_eq!(key.value().await, Some(2));
    }
}

async fn no_upload_goes_before_a_put_that_may_have_waited_through_a_pause(db: &Scratch) {
    let [desk, _] = archive(db).await;
    let key = Key::new(&desk, "plain");
    let upload = Request { was_slow: true, ..key.begin().await };
    Key::new(&desk, "plain").put(upload, 0).await.unwrap();
    key.put(Request { came: None, ..key.begin().await }, 2).await.unwrap();
    assert_eq!(
        (key.put(upload, 1).await, key.value().await),
        (Err(CatalogError::Superseded), Some(2))
    );
}

async fn nor_before_one_that_only_a_stale_ledger_makes_later(db: &Scratch) {
    let [desk, _] = archive(db).await;
    let key = Key::new(&desk, "plain");
    let stale = key.begin().await;
    key.put(key.begin().await, 1).await.unwrap();
    key.put(Request { date: key.begin().await.date, ..stale }, 2).await.unwrap();
    assert_eq!(key.value().await, Some(2));
}

async fn a_retry_that_comes_after_its_calls_outcome_is_forgotten_does_not_take_effect_again(
    db: &Scratch,
) {
    let [desk, _] = archive(db).await;
    let try_of = async |key: &Key<'_>, is_put: bool, number: u32| {
        let attempt = Some(Attempt { call: [7; 32], number, request: number.into() });
        let request = Request { attempt, ..key.begin().await.signed(host::now(), Duration::ZERO) };
        if is_put { key.put(request, 1).await } else { key.delete(request).await }
    };
    let mut cases = vec![];
    for (is_put, is_replaced) in [(true, true), (true, false), (false, true), (false, false)] {
        let key = Key::new(&desk, "plain");
        try_of(&key, is_put, 1).await.unwrap();
        if is_replaced {
            key.put(key.begin().await, 2).await.unwrap();
        }
        cases.push((key.value().await, key, is_put, is_replaced));
    }
    // An hour does this, and so does a rebuild.
    db.execute("DELETE FROM idempotency_keys");
    for (value, key, is_put, is_replaced) in cases {
        for number in [2, 3] {
            let refusal = try_of(&key, is_put, number).await.err();
            assert_eq!(
                (refusal, key.value().await),
                (is_replaced.then_some(CatalogError::Overtaken), value)
            );
        }
    }
    let first_was_lost = Key::new(&desk, "plain");
    assert_eq!(
        (try_of(&first_was_lost, true, 2).await, first_was_lost.value().await),
        (Ok(()), Some(1))
    );
}

async fn nor_does_the_retry_of_a_client_that_numbers_no_tries(db: &Scratch) {
    let [desk, _] = archive(db).await;
    let key = Key::new(&desk, "plain");
    let try_of = async |request: u64| {
        let attempt = Some(Attempt { call: [7; 32], number: 0, request });
        let request = Request { attempt, ..key.begin().await.signed(host::now(), Duration::ZERO) };
        key.put(request, 1).await
    };
    try_of(1).await.unwrap();
    key.put(key.begin().await, 2).await.unwrap();
    db.execute("DELETE FROM idempotency_keys");
    assert_eq!((try_of(2).await, key.value().await), (Err(CatalogError::Overtaken), Some(2)));
}

async fn a_passed_upload_goes_under_every_put_that_began_later(db: &Scratch) {
    let [desk, _] = archive(db).await;
    let key = Key::new(&desk, "versioned");
    let (draft, mut later) = (key.begin().await, vec![]);
    for blob in [2, 3] {
        later.push(key.put_if(key.begin().await, blob, Expect::Anything).await.unwrap().version());
    }
    assert!(key.put_if(draft, 1, Expect::Anything).await.unwrap().version() < later[0]);
}

async fn no_write_lands_in_a_bucket_that_was_made_since_it_came(db: &Scratch) {
    let [desk, _] = archive(db).await;
    let key = Key::new(&desk, "plain");
    let waiting = key.begin().await;
    while key.stamp().await.key.issued() <= waiting.came.unwrap().by + Stamp::STALL {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    desk.ask(&Idempotent::new(DeleteBucket("plain".into()))).await.unwrap();
    let create = CreateBucket(Bucket { name: "plain".into(), created: host::now() });
    desk.ask(&Idempotent::new(create)).await.unwrap();
    for expect in [Expect::Anything, Expect::Nothing] {
        assert_eq!(key.put_if(waiting, 1, expect).await.err(), Some(CatalogError::NoSuchBucket));
    }
    assert_eq!(key.put(key.begin().await, 2).await, Ok(()));
}

#[tokio::test(flavor = "multi_thread")]
async fn known_bug_nor_does_a_retry_that_comes_after_a_week() {
    let db = Scratch::sqlite();
    let [desk, _] = archive(&db).await;
    let key = Key::new(&desk, "plain");
    let try_of = async |number: u32| {
        let attempt = Some(Attempt { call: [7; 32], number, request: number.into() });
        let request = Request { attempt, ..key.begin().await.signed(host::now(), Duration::ZERO) };
        key.put(request, 1).await
    };
    try_of(1).await.unwrap();
    key.put(key.begin().await, 2).await.unwrap();
    db.execute("DELETE FROM idempotency_keys; DELETE FROM calls");
    _ = try_of(2).await;
    let value = key.value().await;
    testkit::known_bug::expect_failure("late-retry", "is undone", || {
        assert_eq!(value, Some(2), "the later put is undone")
    });
}
