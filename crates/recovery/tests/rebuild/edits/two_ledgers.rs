//! Two copies of the ledger take edits, and only one confirms any. However often it is then rebuilt,
//! and from whichever copy, it has the catalog of the copy that served.

use std::collections::BTreeMap;

use protocol::{
    ClusterVersion,
    catalog::{DefaultRetention, LockPeriod},
    edits::Outcome,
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
    pub(super) fn store_as_new(&self, pages: Vec<RowPage>) {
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

    /// As when the nodes have followed this ledger, so that the next rebuild begins after it.
    pub(super) async fn follow(&self) {
        let number = self.ask(|txn| async move { Ok(txn.commit_number()) }.boxed()).await;
        self.archive.set_commit_number(number.0);
    }

    /// Leaves the source in the database. Gives the catalog at the fork, and that of the live copy.
    async fn fork(
        &self,
        live: &[Edit],
        stale: &[Edit],
        source: Source,
        catalog: impl AsyncFn() -> Catalog,
    ) -> [Catalog; 2] {
        let at_fork = catalog().await;
        self.back_up().await;
        let mut late = vec![];
        match source {
            Source::Backup { is_stale_first: true } => self.edit(stale).await,
            Source::LiveCopy => late = self.pages_of(stale, SECRET).await,
            _ => {}
        }
        self.db.restore();
        self.confirm(live).await;
        // A gateway attests that attestation too, since the copy may have no other row of its own.
        self.edit(&[Attest]).await;
        let confirmed = catalog().await;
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
        [at_fork, confirmed]
    }

    /// Gives the catalog as it was at the fork, in the live copy, and after every way of rebuilding.
    async fn fork_and_rebuild(
        &self,
        live: &[Edit],
        stale: &[Edit],
        source: Source,
    ) -> [Catalog; 3] {
        let [at_fork, confirmed] =
            self.fork(live, stale, source, async || catalog(self).await).await;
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
    let rig = Rig::start_upgraded(db).await;
    for setup in [&[][..], &LOCKING] {
        for source in SOURCES {
            rig.confirm(&[setup, &KEYS.map(|key| Put(key, 0))].concat()).await;
            let live = [Put("a", 1), Tag("b", 1), Put("c", 1)];
            let stale = [Put("a", 2), RemoveNewest("b"), Delete("c"), Put("other", 2)];
            let [_, confirmed, rebuilt] = rig.fork_and_rebuild(&live, &stale, source).await;
            assert_eq!(rebuilt, confirmed, "{source:?}");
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
    for (answer, stale) in
        [(KeepBucket, DeleteBucket), (Keep("a"), Put("a", 0)), (KeepBucket, Put("a", 0))]
    {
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
        assert_eq!(catalog(&rig).await, confirmed, "{stale:?} after {answer:?}");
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
    rig.edit(&[]).await;
    rig.back_up().await;
    rig.edit(&[Put("b", 2)]).await;
    db.restore();
    rig.edit(&[Put("a", 1)]).await;
    // Only a node that is away has it.
    let attestation = rig.pages_of(&[Attest], SECRET).await;
    db.restore();
    rig.rebuild(Consent::default()).await.unwrap();
    rig.assert_names(&[("a", Some(1)), ("b", Some(2))]).await;
    attestation.into_iter().for_each(|page| rig.archive.stores[3].add_edits(page).unwrap());
    rig.confirm(&[Tag("b", 1)]).await;
    let confirmed = catalog(&rig).await;
    db.restore();
    rig.rebuild(Consent::default()).await.unwrap();
    assert_eq!(catalog(&rig).await, confirmed);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unconfirmed_change_of_a_lock_goes_like_any_other_edit() {
    let db = Scratch::sqlite();
    let rig = Rig::start_upgraded(&db).await;
    let retain = |key, until| Retain(key, LockMode::Governance, until);
    rig.edit(&LOCKING).await;
    for source in SOURCES {
        rig.confirm(&[Put("a", 0), Put("b", 0), LegalHold("a", true), retain("b", 5)]).await;
        let live = [Tag("a", 1), Tag("b", 1), LegalHold("b", true)];
        let stale = [LegalHold("a", false), retain("b", 9)];
        let [_, confirmed, rebuilt] = rig.fork_and_rebuild(&live, &stale, source).await;
        assert_eq!(rebuilt, confirmed, "{source:?}");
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

/// Beside the others: groups, quotas, sign-on, and answers that change nothing.
fn draw_any(random: &mut StdRng) -> Vec<Edit> {
    let [editor, group, bucket] = [EDITORS, ["show", "trailer"], ["reels", "cuts"]]
        .map(|it| it[random.random_range(..2usize)]);
    let edit = match random.random_range(0..32) {
        0 => Allow(group, None),
        1..=3 => Allow(group, Some(bucket)),
        4 | 5 => Toggle(editor, group),
        6 => Limit(Some(random.random())),
        7 => Trust(Some(random.random_range(1..4))),
        8 => Keep(KEYS[random.random_range(..3usize)]),
        _ => return draw(random),
    };
    vec![IfAllowed(Box::leak(edit.into()))]
}

/// With the rights and the hidden versions.
async fn whole_catalog(rig: &Rig<'_>) -> Catalog {
    let mut all = catalog(rig).await;
    let access = rig.ask(|txn| async move { Ok(txn.access().clone()) }.boxed()).await;
    for outcome in access.changes_since(&Default::default()) {
        match outcome {
            Outcome::Revoked { .. } => {}
            Outcome::Granted { token, grant } => {
                all.insert(
                    format!("rights {}", grant.name),
                    format!("{:?}", access.grant_of(token)),
                );
            }
            other => _ = all.insert(format!("{other:?}"), String::new()),
        }
    }
    let void = access.current_revisions().into_iter().filter(|&it| access.has_revoked(it));
    all.insert("void revisions".into(), void.count().to_string());
    all.insert("hidden".into(), random::hidden(rig.db).await);
    all
}

/// The whole catalog is that of the copy which served, but that a stale copy may have revoked a token.
async fn only_the_history_that_served_stands(seed: u64) {
    let (db, mut random) = (Scratch::sqlite(), StdRng::seed_from_u64(seed));
    let (rig, source) = (Rig::start_upgraded(&db).await, SOURCES[seed as usize % 4]);
    let (is_idle, scans) = (seed / 4 % 3 == 1, seed / 12 % 2 == 1 || source == Source::StaleCopy);
    let [common, live, stale, later] = [12, if is_idle { 0 } else { 10 }, 14, 3]
        .map(|count| Vec::from_iter((0..count).flat_map(|_| draw_any(&mut random))));
    let story = format!(
        "seed {seed}, from {source:?}\ncommon: {common:?}\nlive: {live:?}\nstale: {stale:?}"
    );
    let may_differ = |what: &str, is: Option<&String>| {
        let is_revoked = |it: &Edit| matches!(it, IfAllowed(Revoke(name)) if what.ends_with(name));
        let is_a_token = what.starts_with("token ") || what.starts_with("rights ");
        // No snapshot has the fleet, so a rebuild from the stale copy has its settings.
        let sets_the_grace = stale.iter().any(|it| matches!(it, IfAllowed(LeastGrace(_))));
        is_a_token && is.is_none() && stale.iter().any(is_revoked)
            || source == Source::StaleCopy
                && sets_the_grace
                && ["least grace", "retention"].contains(&what)
    };
    let rebuild_and_compare = async |served: &Catalog, which| {
        match scans {
            true => _ = rig.rebuild(Consent::default()).await.unwrap(),
            false => assert!(rig.catch_up_or_scan().await, "{which} has scanned: {story}"),
        }
        let rebuilt = whole_catalog(&rig).await;
        for what in served.keys().chain(rebuilt.keys()) {
            let (was, is) = (served.get(what), rebuilt.get(what));
            assert!(
                was == is || may_differ(what, is),
                "{what} was {was:?}, and after {which} is {is:?}: {story}"
            );
        }
    };

    rig.confirm(&[&LOCKING[..seed as usize % 3], &common].concat()).await;
    let [_, served] = rig.fork(&live, &stale, source, async || whole_catalog(&rig).await).await;
    db.back_up();
    rebuild_and_compare(&served, "the first rebuild").await;
    db.restore();
    rebuild_and_compare(&served, "its repetition").await;
    rig.follow().await;
    rig.confirm(&later).await;
    rig.edit(&[Attest]).await;
    let served = whole_catalog(&rig).await;
    db.restore();
    rebuild_and_compare(&served, "a second rebuild").await;
}

/// With `SHARDTIDE_TEST_SEEDS=N` it takes the seeds just below N.
#[tokio::test(flavor = "multi_thread")]
async fn after_any_edits_of_both_the_whole_catalog_is_that_of_the_copy_that_served() {
    let seeds = std::env::var("SHARDTIDE_TEST_SEEDS").map_or(24, |it| it.parse().unwrap());
    for seed in seeds - 24..seeds {
        only_the_history_that_served_stands(seed).await;
    }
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
