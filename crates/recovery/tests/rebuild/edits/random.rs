//! Random edits, a backup at a random point, and a rebuild: the catalog must be as it was.

use std::collections::BTreeMap;

use protocol::{
    catalog::{BlobReferences, ListHidden},
    edits::REBUILT,
};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;

ledger::on_both_databases!(
    a_rebuild_gives_the_same_catalog_after_any_edits_and_from_any_backup,
    so_it_does_with_versions_locks_and_tags,
    so_it_does_from_a_snapshot_whose_walk_the_edits_have_raced,
    so_it_does_from_such_a_snapshot_of_versions,
    so_it_does_with_groups_and_edits_of_tokens,
);

const KEYS: [&str; 3] = ["a", "b", "c"];
const EDITORS: [&str; 2] = ["ada", "bo"];
const TRANSACTIONS: usize = 8;

/// Knows just enough of the catalog to draw no edit that would be refused.
pub(super) struct Editors {
    pub(super) random: StdRng,
    has_bucket: bool,
    keys: BTreeSet<&'static str>,
    tokens: BTreeSet<&'static str>,
    versioning: Versioning,
}

impl Editors {
    pub(super) fn new() -> Editors {
        let (random, keys, tokens) = (StdRng::seed_from_u64(1), BTreeSet::new(), BTreeSet::new());
        Editors { random, has_bucket: true, keys, tokens, versioning: Versioning::Off }
    }

    /// Several, if it takes them to empty the bucket.
    pub(super) fn draw_with_versions(&mut self) -> Vec<Edit> {
        use Versioning::*;
        let (random, number) = (&mut self.random, 1..1000);
        let (key, number) = (KEYS[random.random_range(..2usize)], random.random_range(number));
        vec![match random.random_range(0..32) {
            0..=2 => {
                let wanted = [Enabled, Enabled, Suspended, Locking(None)][number as usize % 4];
                self.versioning = self
                    .versioning
                    .change_to(wanted)
                    .or(self.versioning.change_to(Enabled))
                    .unwrap();
                Turn(self.versioning)
            }
            3 => {
                self.versioning = Off;
                let removals = [RemoveNewest(KEYS[0]), RemoveNewest(KEYS[1])].repeat(30);
                return [removals, vec![DeleteBucket, MakeBucket(random.random_range(1..1 << 30))]]
                    .concat();
            }
            4 => Rules(number as u32),
            5..=8 => RemoveNewest(key),
            9 | 10 => RemoveNull(key),
            11..=14 => Delete(key),
            15..=17 => Tag(key, number),
            18..=22 if self.versioning.has_lock() => Retain(key, LockMode::Governance, number),
            31 => PutEarlier(key, number % 3),
            _ => Put(key, number % 3),
        }]
    }

    /// Besides any other.
    fn draw_with_rights(&mut self) -> Vec<Edit> {
        let random = &mut self.random;
        let [editor, group, bucket] = [EDITORS, ["show", "trailer"], ["reels", "cuts"]]
            .map(|it| it[random.random_range(..2usize)]);
        let change = match random.random_range(0..15) {
            0 => Allow(group, None),
            10 => Trust(Some(random.random_range(0..4)).filter(|&it| it > 0)),
            11..=13 => Admit("cy", group),
            14 => Revoke("cy"),
            8 => Limit(None),
            9 => Limit(Some(random.random())),
            1..=3 => Allow(group, Some(bucket)),
            _ => Toggle(editor, group),
        };
        vec![IfAllowed(Box::leak(change.into())), self.draw()]
    }

    pub(super) fn draw(&mut self) -> Edit {
        let random = &mut self.random;
        let (key, editor) =
            (KEYS[random.random_range(..3usize)], EDITORS[random.random_range(..2usize)]);
        let (blob, number) = (random.random_range(0..3), random.random_range(3600..1 << 30));
        match random.random_range(0..16) {
            0 | 1 => Hold(blob, editor),
            2 => Release(blob, editor),
            3 => ReleaseAll(blob),
            4 => Grace(number),
            5 if self.tokens.remove(editor) => Revoke(editor),
            5 => {
                self.tokens.insert(editor);
                Create(editor, number.to_string().leak())
            }
            _ if !self.has_bucket => {
                self.has_bucket = true;
                MakeBucket(number)
            }
            6..=10 => {
                self.keys.insert(key);
                if number % 3 == 0 { PutEarlier(key, blob) } else { Put(key, blob) }
            }
            11 => {
                self.keys.remove(key);
                Delete(key)
            }
            _ => self.keys.pop_first().map(Delete).unwrap_or_else(|| {
                self.has_bucket = false;
                DeleteBucket
            }),
        }
    }
}

async fn catalog(txn: &mut Txn, is_exact: bool) -> ledger::Result<BTreeMap<String, String>> {
    let mut all = BTreeMap::new();
    let mut note = |what: &str, value: String| all.insert(what.into(), value);
    note("buckets", format!("{:?}", txn.buckets().await?));
    note("settings", format!("{:?}", txn.bucket_settings("reels").await.ok()));
    note("tokens", format!("{:?}", txn.access()));
    note("retention", format!("{:?}", txn.retention().await?));
    for key in KEYS {
        let found = txn.object(&name(key)).await?;
        note(key, format!("{:?}", found.map(|(object, it)| (object, it.metadata.len()))));
    }
    for blob in 0..3 {
        let BlobReferences { mut holds, grace_left_seconds, .. } =
            txn.references(blob_id(blob)).await?;
        holds.retain(|holder| is_exact || holder != REBUILT);
        let is_in_grace = is_exact && grace_left_seconds.is_some();
        note(&format!("holds on {blob}"), format!("{holds:?}, in its grace: {is_in_grace}"));
    }
    Ok(all)
}

pub(super) async fn hidden(db: &Scratch) -> String {
    let ledger = open(db).await;
    let (since, now) = (ledger.cache().commit_number(), Duration::ZERO);
    let list = ListHidden { bucket: "reels".into(), prefix: String::new(), after: None, now: None };
    let page =
        ledger.reader().hidden(since, now, list).await.unwrap().expect("it has had a bucket");
    ledger.close().await;
    format!("{:#?}", (page.bucket_deleted, page.versions))
}

async fn a_rebuild_gives_the_same_catalog_after_any_edits_and_from_any_backup(db: &Scratch) {
    rebuild_after(db, 12, |editors| vec![editors.draw()]).await;
}

async fn so_it_does_with_versions_locks_and_tags(db: &Scratch) {
    let seen = rebuild_after(db, 20, Editors::draw_with_versions).await;
    for kind in [
        "is_versioned: true",
        "is_versioned: false",
        "is_null: true",
        "is_null: false",
        "Governance",
        "cut",
    ] {
        assert!(seen.contains(kind), "no rebuild had a version with {kind}");
    }
}

async fn so_it_does_with_groups_and_edits_of_tokens(db: &Scratch) {
    let rig = Rig::start_upgraded(db).await;
    let tokens = rebuild_on(&rig, 12, Editors::draw_with_rights).await;
    assert!(
        tokens.contains("revision: Some")
            && tokens.contains("Permit")
            && tokens.contains("Person {")
    );
}

async fn state(rig: &Rig<'_>, is_exact: bool) -> (BTreeMap<String, String>, String, String) {
    let mut versions = versions(rig).await;
    // The ledger's clock is the one thing that a rebuild sets back.
    for retention in versions.iter_mut().flat_map(|it| &mut it.2.lock.retention) {
        retention.set_at.ledger = Duration::ZERO;
    }
    let catalog = rig.ask(move |txn| catalog(txn, is_exact).boxed()).await;
    (catalog, hidden(rig.db).await, format!("{versions:#?}"))
}

async fn so_it_does_from_a_snapshot_whose_walk_the_edits_have_raced(db: &Scratch) {
    rebuild_from_snapshots(db, Editors::draw_with_rights).await;
}

async fn so_it_does_from_such_a_snapshot_of_versions(db: &Scratch) {
    rebuild_from_snapshots(db, Editors::draw_with_versions).await;
}

/// Pages have two or three rows, so they end among a key's versions.
async fn rebuild_from_snapshots(db: &Scratch, draw: fn(&mut Editors) -> Vec<Edit>) {
    let (rig, mut editors) = (Rig::start_upgraded(db).await, Editors::new());
    for round in 0..6 {
        rig.pass_days(1);
        let mut made = vec![];
        loop {
            let count = editors.random.random_range(0..5) + if made.is_empty() { 10 } else { 0 };
            let edits = Vec::from_iter((0..count).flat_map(|_| draw(&mut editors)));
            rig.edit(&edits).await;
            made.push(edits);
            // Hidden versions pile up, and no edit moves one back.
            let rows = if made.len() < 14 { editors.random.random_range(2..4) } else { 50 };
            if rig.walk(1, rows).await.is_none() {
                break;
            }
        }
        rig.finish_snapshot().await;
        let before = state(&rig, true).await;
        db.lose();
        let told = rig.rebuild(Consent::default()).await.unwrap();
        assert!(told.contains("Beginning at the catalog's snapshot"), "{told}");
        assert_eq!(
            state(&rig, true).await,
            before,
            "round {round}, with a page after each of {made:?}"
        );
    }
}

/// Gives all the versions and tokens that were rebuilt.
async fn rebuild_after(db: &Scratch, rounds: usize, draw: fn(&mut Editors) -> Vec<Edit>) -> String {
    rebuild_on(&Rig::start(db).await, rounds, draw).await
}

async fn rebuild_on(rig: &Rig<'_>, rounds: usize, draw: fn(&mut Editors) -> Vec<Edit>) -> String {
    let (db, mut seen) = (rig.db, String::new());
    let mut editors = Editors::new();
    for round in 0..rounds {
        // The replay begins after the last row that was vouched for, so it repeats those up to the backup.
        let backed_up = editors.random.random_range(..TRANSACTIONS);
        let (vouched, mut made) = (editors.random.random_range(..=backed_up), vec![]);
        for nth in 0..TRANSACTIONS {
            if nth == vouched {
                rig.vouch().await;
            }
            if nth == backed_up {
                db.back_up();
            }
            let count = editors.random.random_range(1..6);
            let edits = Vec::from_iter((0..count).flat_map(|_| draw(&mut editors)));
            rig.edit(&edits).await;
            made.push(edits);
        }
        // The rig's record doesn't reach back to its blobs, so with no backup they are all held.
        let is_exact = round % 4 != 3;
        let before = state(rig, is_exact).await;
        if round % 4 == 3 {
            db.lose()
        } else {
            db.restore()
        }
        rig.rebuild(Consent::default()).await.unwrap();
        let after = state(rig, is_exact).await;
        assert_eq!(after, before, "round {round}, at {vouched} and {backed_up} of {made:?}");
        seen += &(after.2 + &after.0["tokens"]);
    }
    let hidden = hidden(db).await;
    let kinds = ["Deleted", "Overwritten", "Rewritten", "is_of_earlier_bucket: true"];
    assert!(kinds.iter().all(|it| hidden.contains(it)), "{hidden}");
    seen
}
