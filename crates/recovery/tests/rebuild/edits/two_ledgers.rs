//! Two copies of the ledger take edits, and only one confirms any. However often it is then rebuilt,
//! and from whichever copy, every confirmed edit stands.

use std::collections::BTreeMap;

use protocol::{
    ClusterVersion,
    catalog::{DefaultRetention, LockPeriod},
};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;

ledger::on_both_databases!(
    an_edit_that_was_never_confirmed_displaces_none_that_was,
    a_second_rebuild_gives_a_plain_bucket_no_lock,
);

const KEYS: [&str; 3] = ["a", "b", "c"];
const EDITORS: [&str; 2] = ["ada", "bo"];
const LOCKING: [Edit; 2] = [Turn(Versioning::Enabled), Turn(Versioning::Locking(None))];

/// What the rebuild begins with.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Source {
    /// From before the fork. The stale copy's edits are the earlier ones, or the later.
    Backup {
        is_stale_first: bool,
    },
    LiveCopy,
    StaleCopy,
}

const SOURCES: [Source; 4] = [
    Source::Backup { is_stale_first: false },
    Source::Backup { is_stale_first: true },
    Source::LiveCopy,
    Source::StaleCopy,
];

/// Each thing that an edit can change. A version's lock is apart from the rest of it.
type Catalog = BTreeMap<String, String>;

pub(super) async fn catalog(rig: &Rig<'_>) -> Catalog {
    let mut all = rig.ask(|txn| all_but_keys(txn).boxed()).await;
    all.extend(KEYS.map(|key| (format!("key {key}"), String::new())));
    for (key, version, Attributes { tags, lock, .. }) in versions(rig).await {
        let (id, blob) = (version.id(), version.object().map(|it| it.blob));
        *all.entry(format!("key {key}")).or_default() += &format!("{id} {blob:?} {tags:?}\n");
        all.insert(format!("lock of {key} {id}"), lock.to_string());
    }
    all
}

async fn all_but_keys(txn: &mut Txn) -> ledger::Result<Catalog> {
    let mut all = Catalog::new();
    let mut note = |what: &str, value: String| all.insert(what.into(), value);
    note("buckets", format!("{:?}", txn.buckets().await?));
    note("retention", format!("{:?}", txn.retention().await?));
    note("least grace", format!("{:?}", txn.fleet().settings.least_grace));
    if let Ok(settings) = txn.bucket_settings("reels").await {
        note("versioning", format!("{:?}", settings.versioning));
        note("rules", format!("{:?}", settings.lifecycle));
        note("tags", format!("{:?}", settings.tags));
    }
    for editor in EDITORS {
        let mut tokens = txn.access().working();
        tokens.retain(|&it| txn.access().grant_of(it).is_some_and(|it| it.name == editor));
        // A revocation is of one token, and another may take its name.
        tokens
            .first()
            .map(|it| note(&format!("token {editor}"), format!("{:?}", encoding::encode(it))));
        for blob in 0..3 {
            let is_held = txn.has_hold(blob_id(blob), editor).await?;
            note(&format!("hold {blob} {editor}"), is_held.to_string());
        }
    }
    Ok(all)
}

impl Rig<'_> {
    pub(super) async fn start_upgraded(db: &Scratch) -> Rig<'_> {
        let rig = Rig::start(db).await;
        secrets::decide(db, |fleet| fleet.version = ClusterVersion::newest()).await;
        rig
    }

    pub(super) async fn confirm(&self, edits: &[Edit]) {
        self.edit(edits).await;
        self.edit(&[Attest]).await;
    }

    /// As if these rows had been made only now.
    fn store_as_new(&self, pages: Vec<RowPage>) {
        let mut last = None;
        for (page, row) in pages.iter().flat_map(|page| std::iter::repeat(page).zip(&page.rows)) {
            let row: Row = encoding::decode(row).unwrap();
            let previous = last.unwrap_or(row.previous);
            let id = *last.insert(previous.next(SystemTime::now()));
            let rows = vec![(id, encoding::encode(&Row { id, previous, ..row }))];
            let page = RowPage::sign(&Notary::new(&SECRET), CLUSTER, page.rebuilt, previous, rows);
            self.archive.stores[3].add_edits(page.unwrap()).unwrap();
        }
    }

    /// Gives the catalog as it was at the fork, in the live copy, and after every way of rebuilding.
    async fn fork_and_rebuild(
        &self,
        live: &[Edit],
        stale: &[Edit],
        source: Source,
    ) -> [Catalog; 3] {
        let at_fork = catalog(self).await;
        self.back_up().await;
        let mut late = vec![];
        match source {
            Source::Backup { is_stale_first: true } => self.edit(stale).await,
            Source::LiveCopy => late = self.pages_of(stale, SECRET).await,
            _ => {}
        }
        self.db.restore();
        self.confirm(live).await;
        let confirmed = catalog(self).await;
        match source {
            Source::Backup { is_stale_first: true } => {}
            Source::LiveCopy => self.vouch().await,
            _ => {
                self.db.restore();
                self.edit(stale).await;
            }
        }
        self.store_as_new(late);
        if let Source::Backup { .. } = source {
            self.db.restore();
        }
        self.db.back_up();
        self.rebuild(Consent::default()).await.unwrap();
        let rebuilt = catalog(self).await;
        self.rebuild(Consent::default()).await.unwrap();
        assert_eq!(catalog(self).await, rebuilt, "a second rebuild, from {source:?}");
        self.db.restore();
        while rebuild(self.db, &self.archive.addresses, 1).await.is_err() {}
        assert_eq!(catalog(self).await, rebuilt, "an interrupted rebuild, from {source:?}");
        [at_fork, confirmed, rebuilt]
    }
}

async fn an_edit_that_was_never_confirmed_displaces_none_that_was(db: &Scratch) {
    let rig = Rig::start(db).await;
    for setup in [&[][..], &LOCKING] {
        for source in SOURCES {
            rig.confirm(&[setup, &KEYS.map(|key| Put(key, 0))].concat()).await;
            let live = [Put("a", 1), Tag("b", 1), Put("c", 1)];
            let stale = [Put("a", 2), RemoveNewest("b"), Delete("c"), Put("other", 2)];
            let [_, confirmed, mut rebuilt] = rig.fork_and_rebuild(&live, &stale, source).await;
            rebuilt.retain(|what, _| !what.contains("other"));
            assert_eq!(rebuilt, confirmed, "{source:?}");
            // No edit is dropped only for want of proof.
            rig.assert_names(&[("other", Some(2))]).await;
            rig.edit(&[RemoveNewest("other")]).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn if_both_copies_have_confirmed_the_later_edit_stands_and_the_bucket_keeps_its_settings() {
    let db = Scratch::sqlite();
    let rig = Rig::start(&db).await;
    rig.edit(&[DeleteBucket]).await;
    rig.back_up().await;
    rig.confirm(&[MakeBucket(1), Rules(3), TagBucket(1), Put("a", 1)]).await;
    let first = catalog(&rig).await;
    db.restore();
    rig.confirm(&[MakeBucket(2), Put("a", 2)]).await;
    db.restore();
    let told = rig.rebuild(Consent::default()).await.unwrap();
    assert!(told.contains("each confirmed an edit of reels/a."), "{told}");
    rig.assert_names(&[("a", Some(2))]).await;
    let rebuilt = catalog(&rig).await;
    assert_eq!([&rebuilt["rules"], &rebuilt["tags"]], [&first["rules"], &first["tags"]]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stale_copys_expiry_gives_way_to_its_rules_withdrawal() {
    for setup in [&[][..], &LOCKING] {
        let db = Scratch::sqlite();
        let rig = Rig::start_upgraded(&db).await;
        rig.confirm(&[setup, &[Put("a", 0), Put("b", 1), RuleToExpire, Expire("b")]].concat())
            .await;
        let [_, confirmed, rebuilt] =
            rig.fork_and_rebuild(&[Rules(3)], &[Expire("a")], Source::StaleCopy).await;
        assert_eq!(rebuilt, confirmed);
        rig.assert_names(&[("a", Some(0)), ("b", None)]).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_does_it_remove_a_file_that_was_called_saved_or_a_hold_that_nothing_attests() {
    let versions: [fn(&mut protocol::fleet::Fleet); 2] =
        [|it| it.version = ClusterVersion::oldest(), |it| it.version = ClusterVersion::newest()];
    for set_version in versions {
        let db = Scratch::sqlite();
        let rig = Rig::start(&db).await;
        secrets::decide(&db, set_version).await;
        rig.confirm(&[Put("a", 0)]).await;
        rig.back_up().await;
        rig.confirm(&[Keep("a")]).await;
        rig.edit(&[Hold(1, "ada")]).await;
        let confirmed = catalog(&rig).await;
        db.restore();
        rig.edit(&[Delete("a"), ReleaseAll(1)]).await;
        db.restore();
        rig.rebuild(Consent::default()).await.unwrap();
        assert_eq!(catalog(&rig).await, confirmed);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_an_empty_bucket_that_was_found_to_exist_and_it_fills_no_key_that_was_found_empty() {
    for (answer, stale, stands) in [
        (KeepBucket, DeleteBucket, false),
        (Keep("a"), Put("a", 0), false),
        (KeepBucket, Put("a", 0), true),
    ] {
        let db = Scratch::sqlite();
        let rig = Rig::start_upgraded(&db).await;
        rig.confirm(&[Hold(1, "ada")]).await;
        rig.back_up().await;
        rig.confirm(&[answer]).await;
        let confirmed = catalog(&rig).await;
        db.restore();
        rig.edit(&[stale]).await;
        db.restore();
        rig.rebuild(Consent::default()).await.unwrap();
        assert_eq!(catalog(&rig).await != confirmed, stands, "{stale:?} after {answer:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hold_is_proved_with_the_edit_that_follows_it() {
    let db = Scratch::sqlite();
    let rig = Rig::start_upgraded(&db).await;
    rig.confirm(&[Hold(1, "ada")]).await;
    rig.back_up().await;
    rig.confirm(&[ReleaseAll(1)]).await;
    db.restore();
    rig.edit(&[Hold(1, "bo")]).await;
    rig.edit(&[Hold(2, "bo")]).await;
    rig.confirm(&[Put("a", 0)]).await;
    db.restore();
    rig.rebuild(Consent::default()).await.unwrap();
    assert_eq!(catalog(&rig).await["hold 1 bo"], "true");
}

/// The first rebuild has served it, so what is confirmed afterwards rests on it.
#[tokio::test(flavor = "multi_thread")]
async fn an_unconfirmed_edit_that_one_rebuild_has_kept_outlasts_the_next() {
    let db = Scratch::sqlite();
    let rig = Rig::start(&db).await;
    let source = Source::Backup { is_stale_first: true };
    rig.fork_and_rebuild(&[Put("a", 1)], &[Put("a", 2), Put("b", 2)], source).await;
    rig.confirm(&[Tag("b", 1)]).await;
    let confirmed = catalog(&rig).await;
    db.restore();
    rig.rebuild(Consent::default()).await.unwrap();
    assert_eq!(catalog(&rig).await, confirmed);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unconfirmed_change_of_a_lock_only_makes_it_stronger_and_leaves_the_tags_alone() {
    let db = Scratch::sqlite();
    let rig = Rig::start(&db).await;
    let retain = |key, until| Retain(key, LockMode::Governance, until);
    rig.edit(&LOCKING).await;
    for source in SOURCES {
        rig.confirm(&[Put("a", 0), Put("b", 0), LegalHold("a", true), retain("b", 5)]).await;
        let live = [Tag("a", 1), Tag("b", 1), LegalHold("b", true)];
        let stale = [LegalHold("a", false), retain("b", 9)];
        let [_, confirmed, rebuilt] = rig.fork_and_rebuild(&live, &stale, source).await;
        let (old, new) = (day(5).to_string(), day(9).to_string());
        let longer = confirmed.into_iter().map(|(what, it)| (what, it.replace(&old, &new)));
        assert_eq!(rebuilt, longer.collect(), "{source:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_does_it_bring_back_a_version_whose_removal_was_confirmed() {
    let db = Scratch::sqlite();
    let rig = Rig::start(&db).await;
    rig.edit(&LOCKING).await;
    for source in SOURCES {
        rig.confirm(&[Put("a", 0)]).await;
        let stale = [Retain("a", LockMode::Compliance, 9)];
        let [_, confirmed, rebuilt] =
            rig.fork_and_rebuild(&[RemoveNewest("a")], &stale, source).await;
        assert_eq!(rebuilt, confirmed, "{source:?}");
    }
}

async fn a_second_rebuild_gives_a_plain_bucket_no_lock(db: &Scratch) {
    let rig = Rig::start(db).await;
    let default = DefaultRetention { mode: LockMode::Compliance, period: LockPeriod::Years(50) };
    let locked = [LOCKING[0], Turn(Versioning::Locking(Some(default)))];
    let live = [&locked[..], &[DeleteBucket, MakeBucket(5), Put("a", 0)]].concat();
    let [_, confirmed, rebuilt] =
        rig.fork_and_rebuild(&live, &[Release(0, "bo")], SOURCES[0]).await;
    assert_eq!(rebuilt, confirmed);
}

pub(super) fn draw(random: &mut StdRng) -> Vec<Edit> {
    use Versioning::*;
    let (key, editor) =
        (KEYS[random.random_range(..3usize)], EDITORS[random.random_range(..2usize)]);
    let (blob, number) = (random.random_range(0..3), random.random_range(3600..1 << 20));
    let emptying = KEYS.map(RemoveAll);
    let edits = match random.random_range(0..32) {
        0 => [&emptying[..], &[DeleteBucket]].concat(),
        1 => [&emptying[..], &[DeleteBucket, MakeBucket(number)]].concat(),
        2 => vec![MakeBucket(number)],
        3 => LOCKING.into(),
        4 => vec![Turn([Enabled, Suspended][number as usize % 2])],
        5 => vec![Rules(number as u32)],
        6 => vec![TagBucket(number)],
        7 | 8 => vec![Hold(blob, editor)],
        9 => vec![Release(blob, editor)],
        10 => vec![ReleaseAll(blob)],
        11 => vec![Revoke(editor), Create(editor, number.to_string().leak())],
        12 => vec![Revoke(editor)],
        13 => vec![Grace(number + (1 << 20))],
        14 => vec![LeastGrace(number)],
        15..=17 => vec![RemoveNewest(key)],
        18 => vec![RemoveNull(key)],
        19 | 20 => vec![Delete(key)],
        21 | 22 => vec![Tag(key, number)],
        23 => vec![Retain(key, LockMode::Governance, number % 1000)],
        24 => vec![LegalHold(key, number % 2 == 0)],
        25 => vec![PutIfAbsent(key, blob)],
        _ => vec![Put(key, blob)],
    };
    edits.into_iter().map(|it| IfAllowed(Box::leak(it.into()))).collect()
}

async fn every_confirmed_edit_stands(seeds: std::ops::Range<u64>) {
    let mut checked = 0;
    for seed in seeds {
        let (db, mut random) = (Scratch::sqlite(), StdRng::seed_from_u64(seed));
        let (rig, source) = (Rig::start_upgraded(&db).await, SOURCES[seed as usize % 4]);
        let [common, live, stale] =
            [12, 10, 14].map(|count| Vec::from_iter((0..count).flat_map(|_| draw(&mut random))));
        rig.confirm(&[&LOCKING[..seed as usize % 3], &common].concat()).await;
        let [at_fork, confirmed, rebuilt] = rig.fork_and_rebuild(&live, &stale, source).await;
        // The stronger lock always stands.
        let is_locked = |what: &str| {
            stale.iter().any(|it| match it {
                IfAllowed(Retain(key, ..) | LegalHold(key, true)) => {
                    what.starts_with(&format!("lock of {key}"))
                }
                IfAllowed(Turn(Versioning::Locking(_))) => {
                    what == "versioning"
                        && source == Source::StaleCopy
                        && at_fork["buckets"] == confirmed["buckets"]
                }
                _ => false,
            })
        };
        // A copy that has removed a delete marker from before the fork has nothing to bring it back from.
        let compared = |what: &str, value: &str| {
            let is_old_marker =
                |line: &str| line.ends_with("None {}") && at_fork[what].contains(line);
            String::from_iter(
                value.lines().filter(|it| source != Source::StaleCopy || !is_old_marker(it)),
            )
        };
        for (what, value) in confirmed.iter().filter(|&(what, it)| at_fork.get(what) != Some(it)) {
            assert!(
                rebuilt.get(what).is_some_and(|it| compared(what, it) == compared(what, value))
                    || is_locked(what),
                "seed {seed}, from {source:?}: {what} was confirmed as {value}, and is {:?}\n\
                 common: {common:?}\nlive: {live:?}\nstale: {stale:?}",
                rebuilt.get(what)
            );
            checked += 1;
        }
    }
    assert!(checked > 12, "only {checked} things were edited");
}

/// With `SHARDTIDE_TEST_SEEDS=N` it takes the seeds just below N.
#[tokio::test(flavor = "multi_thread")]
async fn after_any_edits_of_both_every_confirmed_one_stands() {
    let seeds = std::env::var("SHARDTIDE_TEST_SEEDS").map_or(24, |it| it.parse().unwrap());
    every_confirmed_edit_stands(seeds - 24..seeds).await;
}

/// That release attests no plain put, and its rows name neither their commits nor their rebuild.
async fn edit_as_0_2_0(rig: &Rig<'_>, edits: &[Edit]) -> Vec<RowPage> {
    let mut pages = vec![];
    for page in rig.pages_of(edits, SECRET).await {
        for row in &page.rows {
            let row = Row { commit_number: None, rebuilt: None, ..encoding::decode(row).unwrap() };
            let (notary, rows) = (Notary::new(&SECRET), vec![(row.id, encoding::encode(&row))]);
            pages.extend(RowPage::sign(&notary, CLUSTER, page.rebuilt, row.previous, rows));
        }
    }
    pages
}

/// The copy that served has been upgraded since, and has taken a snapshot.
#[tokio::test(flavor = "multi_thread")]
async fn a_stale_put_of_0_2_0_displaces_no_confirmed_one() {
    let db = Scratch::sqlite();
    let rig = Rig::start_upgraded(&db).await;
    rig.edit(&[]).await;
    rig.back_up().await;
    let stale = edit_as_0_2_0(&rig, &[Put("a", 2)]).await;
    db.restore();
    for page in edit_as_0_2_0(&rig, &[Put("a", 1)]).await {
        rig.archive.stores[3].add_edits(page).unwrap();
    }
    rig.store_as_new(stale);
    rig.edit(&[Put("b", 0)]).await;
    rig.take_snapshot().await;
    db.restore();
    rig.rebuild(Consent::default()).await.unwrap();
    rig.assert_names(&[("a", Some(1))]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rebuild_from_the_stale_copy_has_the_marker_that_it_had_removed() {
    for has_snapshot in [false, true] {
        let db = Scratch::sqlite();
        let rig = Rig::start_upgraded(&db).await;
        rig.confirm(&[LOCKING[0], Put("a", 0), Delete("a")]).await;
        if has_snapshot {
            rig.take_snapshot().await;
        }
        let [_, confirmed, rebuilt] =
            rig.fork_and_rebuild(&[Put("a", 1)], &[RemoveNewest("a")], Source::StaleCopy).await;
        assert_eq!(confirmed["key a"].matches("None").count(), 1);
        assert_eq!(rebuilt, confirmed);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stale_copy_catches_up_only_if_it_has_dropped_nothing_that_must_come_back() {
    let (marker, settings) = ([LOCKING[0], Put("a", 0), Delete("a")], [Rules(3), TagBucket(1)]);
    for (common, stale, catches_up) in [
        (&marker[..], RemoveNewest("a"), false),
        (&settings[..], DeleteBucket, false),
        (&settings[..], Hold(0, "bo"), true),
    ] {
        let db = Scratch::sqlite();
        let rig = Rig::start_upgraded(&db).await;
        rig.confirm(common).await;
        rig.back_up().await;
        rig.confirm(&[Put("a", 1), Hold(0, "bo")]).await;
        let confirmed = catalog(&rig).await;
        db.restore();
        rig.edit(&[stale]).await;
        let has_caught_up = rig.catch_up_or_scan().await;
        assert_eq!((catalog(&rig).await, has_caught_up), (confirmed, catches_up), "{stale:?}");
    }
}
