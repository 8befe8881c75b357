//! `undelete` after random histories, against a model that knows only what each key has shown, and when.

#[path = "histories/reads.rs"]
mod reads;

use std::{collections::BTreeSet, slice, time::Duration};

use futures::{FutureExt, future::BoxFuture};
use ledger::{
    Ledger, Result, Txn, on_both_databases,
    testing::{Scratch, add_blob},
};
use protocol::{
    ClusterId, Code, ContentId, Grant, Role, TokenHash, VersionId,
    catalog::*,
    edits::RowId,
    events::ListEvents,
    fixity::Date,
    fleet::{Fleet, Settings},
};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

on_both_databases!(
    an_undelete_gives_what_the_key_showed_and_a_second_changes_nothing,
    a_removal_by_0_2_0_is_undone_unless_it_may_have_been_a_pruning,
    an_upgrade_knows_that_0_2_0_has_forgotten_what_was_beyond_the_grace,
    and_what_was_beyond_a_grace_that_it_had_lengthened,
    a_token_cannot_bury_a_version_under_its_own_history,
    a_purge_in_any_order_is_undone_with_the_last_value,
    after_two_removals_by_id_no_version_is_chosen_in_silence,
    a_versions_date_chooses_it_whatever_was_chosen_before,
    a_date_before_an_undelete_gives_what_that_displaced,
    a_row_from_a_fast_clock_misleads_no_search_by_time,
    other_bytes_get_no_older_date_though_the_last_value_is_forgotten,
    an_overwrite_in_a_suspended_bucket_leaves_an_old_versions_days_alone,
    an_objects_days_begin_anew_whenever_it_becomes_current,
);

const BLOB: ContentId = ContentId([7; 32]);
const TOKENS: [&str; 2] = ["ada", "bob"];

#[derive(Clone, Debug)]
enum Edit {
    Turn(Versioning),
    Put(String),
    Delete,
    Remove(VersionId),
    Restore(Restoration),
}

/// What a `GET` gives: an ETag, and a version.
type Shown = Option<(String, VersionId)>;

/// The only key of a bucket.
struct Key<'a> {
    ledger: &'a Ledger,
    name: Name,
    is_edited_by_0_2_0: bool,
}

async fn run<T: Send + 'static>(
    ledger: &Ledger,
    decide: impl FnOnce(&mut Txn) -> BoxFuture<'_, Result<T>> + Send + 'static,
) -> T {
    ledger.transact(vec![], decide).await.unwrap()
}

async fn open(db: &Scratch) -> Ledger {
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
    let fleet = Fleet::new(ClusterId([0; 16]), Code::red_stuff(1000, 100).unwrap(), settings);
    let ledger = Ledger::open(&db.url(), fleet).await.unwrap();
    run(&ledger, |txn| {
        for name in TOKENS {
            txn.access_mut().replay_grant(TokenHash::of(name), Grant::new(name, Role::Write));
        }
        let is_new = txn.blob_count() == 0;
        async move { if is_new { add_blob(txn, BLOB).await.map(drop) } else { Ok(()) } }.boxed()
    })
    .await;
    ledger
}

/// A date after that of every edit so far.
async fn next_date() -> Date {
    tokio::time::sleep(Duration::from_millis(1)).await;
    host::now().into()
}

async fn make(txn: &mut Txn, name: Name, edit: Edit) -> Result<Shown> {
    match edit {
        Edit::Turn(to) => txn.configure_bucket(&name.bucket, BucketSetting::Versioning(to)).await?,
        Edit::Put(etag) => {
            let (checksum, multipart, named, began_in) = Default::default();
            let (blob, size, modified) = (BLOB, 1, host::now());
            let new = Object { blob, size, etag, checksum, modified, multipart, named, began_in };
            let new = txn.next_version(&name, new).await?;
            txn.put_object(&name, &new, &Attributes::default()).await?
        }
        Edit::Delete => _ = txn.delete_object(&name).await?,
        Edit::Remove(id) => {
            txn.delete_version(&name, VersionName::Id(id), &Expect::Anything, false).await?;
        }
        Edit::Restore(wanted) => {
            let bucket = txn.undelete_bucket(&name.bucket).await?;
            txn.undelete(&bucket, wanted).await?
        }
    }
    Ok(txn.object(&name).await?.map(|(it, _)| (it.etag.clone(), it.version())))
}

impl<'a> Key<'a> {
    async fn new(ledger: &'a Ledger, bucket: impl ToString) -> Key<'a> {
        let name = Name { bucket: bucket.to_string(), key: "master".into() };
        let bucket = Bucket { name: name.bucket.clone(), created: host::now() };
        run(ledger, |txn| async move { txn.create_bucket(&bucket).await }.boxed()).await;
        Key { ledger, name, is_edited_by_0_2_0: false }
    }

    fn edited_by_0_2_0(self) -> Key<'a> {
        Key { is_edited_by_0_2_0: true, ..self }
    }

    /// With no token it is the cluster's own edit, as a lifecycle rule's is.
    async fn edit(&self, by: Option<&str>, edit: Edit) -> Shown {
        let (name, token) = (self.name.clone(), by.map(TokenHash::of));
        let omits_effects = self.is_edited_by_0_2_0;
        run(self.ledger, move |txn| {
            txn.omits_effects = omits_effects;
            txn.act_for(Requester { token, ..Requester::default() });
            make(txn, name, edit).boxed()
        })
        .await
    }

    /// The newest first.
    async fn versions(&self) -> Vec<VersionId> {
        let (bucket, [prefix, delimiter, after]) =
            (self.name.bucket.clone(), [""; 3].map(String::from));
        let list = ListVersions(Walk { bucket, prefix, delimiter, after, limit: PAGE }, None);
        let since = self.ledger.cache().commit_number();
        let page = self.ledger.reader().versions(since, list).await;
        page.unwrap().entries.iter().map(|(_, it)| it.as_ref().unwrap().version.id()).collect()
    }

    async fn choose(&self, selection: &Selection) -> Option<Candidate> {
        let since = self.ledger.cache().commit_number();
        let now = self.ledger.cache().now();
        let list = ListHidden {
            bucket: self.name.bucket.clone(),
            prefix: "".into(),
            after: None,
            now: None,
        };
        let page = self.ledger.reader().hidden(since, now, list).await.unwrap().unwrap();
        let mut choice = Choice::default();
        page.versions.iter().for_each(|it| choice.consider(selection, it));
        choice.made()
    }

    async fn plan(&self, selection: &Selection) -> Option<(Step, Restoration)> {
        let chosen = self.choose(selection).await?;
        Some((
            selection.step(&chosen, &Purges::among(slice::from_ref(&chosen)))?,
            selection.restoration(&chosen),
        ))
    }

    async fn to_restore(&self, selection: &Selection) -> Option<Edit> {
        let plan = self.plan(selection).await.filter(|(step, _)| *step != Step::Keep);
        plan.map(|(_, wanted)| Edit::Restore(wanted))
    }
}

/// A moment at which a `GET` began to give something else.
#[derive(Debug)]
struct Change {
    action: Action,
    is_undelete: bool,
    is_by_id: bool,
    shown: Shown,
}

/// With the versions that deletions have removed.
#[derive(Debug, Default)]
struct Model(Vec<Change>, Vec<(Action, Shown)>);

fn etag(shown: &Shown) -> Option<String> {
    shown.as_ref().map(|(etag, _)| etag.clone())
}

fn id(shown: &Shown) -> Option<VersionId> {
    shown.as_ref().map(|(_, id)| *id)
}

impl Model {
    fn shown(&self) -> Shown {
        self.0.last().and_then(|it| it.shown.clone())
    }

    /// Whether one of these edits made the key show this, then or when it first did.
    fn is_work_of(&self, change: &Change, edits: impl Fn(&Action) -> bool) -> bool {
        let first = self.0.iter().find(|it| it.shown == change.shown).unwrap();
        edits(&change.action) || edits(&first.action)
    }

    fn shows_an_undeletes_work(&self) -> bool {
        let mut same = self.0.iter().rev().take_while(|it| etag(&it.shown) == etag(&self.shown()));
        same.any(|it| it.is_undelete)
    }

    /// The ETag that the manual promises.
    fn after_undelete(&self, selection: &Selection) -> Option<String> {
        self.choice(selection).unwrap_or(etag(&self.shown()))
    }

    /// `None` if the key is in doubt.
    fn choice(&self, selection: &Selection) -> Option<Option<String>> {
        let is_tokens = |it: &Action| selection.by.is_none() || it.by == selection.by;
        let is_chosen = |it: &Action| is_tokens(it) && Some(it.at) >= selection.since;
        if self.shown().is_some() && !self.is_work_of(self.0.last()?, is_tokens) {
            return Some(etag(&self.shown()));
        }
        let taken = self.0.array_windows().rev().filter(|[before, change]| {
            let is_of_the_kind = match selection.undeletes {
                true => change.is_undelete,
                false if Some(before.action.at) < selection.since => true,
                false => !change.is_undelete || !self.is_work_of(before, is_tokens),
            };
            before.shown.is_some() && is_of_the_kind && is_chosen(&change.action)
        });
        let earlier = taken.clone().find(|[before, _]| !self.is_work_of(before, is_chosen));
        let changed =
            taken.clone().find(|[before, change]| etag(&before.shown) != etag(&change.shown));
        let chosen = earlier.or(changed).or(taken.clone().next());
        // Nobody can tell a purge from a withdrawal and a mistake, so the key is left alone.
        if let Some([before, change]) = chosen.filter(|it| earlier.is_none() && it[1].is_by_id)
            && self.1.iter().any(|(it, gone)| {
                is_chosen(it)
                    && it.by == change.action.by
                    && it.at < change.action.at
                    && id(gone) > id(&before.shown)
            })
        {
            return None;
        }
        Some(etag(&chosen.map_or(self.shown(), |[before, _]| before.shown.clone())))
    }
}

fn all() -> Selection {
    Selection { may_overwrite: true, ..Selection::default() }
}

async fn an_undelete_gives_what_the_key_showed_and_a_second_changes_nothing(db: &Scratch) {
    let (ledger, mut restored) = (open(db).await, 0);
    for seed in 0..60 {
        let (key, mut random) = (Key::new(&ledger, seed).await, StdRng::seed_from_u64(seed));
        let (mut model, mut dates, mut edits) = (Model::default(), vec![], vec![]);
        for nth in 0..30 {
            let (at, mut by) = (next_date().await, TOKENS.choose(&mut random).copied());
            dates.push(at);
            let versions = key.versions().await;
            let selection = Selection {
                since: dates.choose(&mut random).copied().filter(|_| random.random()),
                by: TOKENS.choose(&mut random).filter(|_| random.random()).map(|it| it.to_string()),
                undeletes: random.random_bool(0.2),
                ..all()
            };
            let edit = match random.random_range(0..20) {
                _ if nth == seed % 3 && seed % 4 > 0 => Some(Edit::Turn(Versioning::Enabled)),
                0 if seed % 4 > 1 => Some(Edit::Turn(Versioning::Enabled)),
                1 | 2 if seed % 4 > 1 => Some(Edit::Turn(Versioning::Suspended)),
                3 => etag(&model.shown()).map(Edit::Put),
                4..=6 => Some(Edit::Delete),
                7..=9 => versions.first().copied().map(Edit::Remove),
                10 => versions.choose(&mut random).copied().map(Edit::Remove),
                11 => {
                    by = None;
                    versions.iter().skip(1).next_back().copied().map(Edit::Remove)
                }
                12..=15 => {
                    let edit = key.to_restore(&selection).await;
                    if edit.is_none() && !model.shows_an_undeletes_work() {
                        let (due, shown) = (model.after_undelete(&selection), etag(&model.shown()));
                        assert_eq!(shown, due, "seed {seed}: {selection:?} after {edits:?}");
                        if model.choice(&selection).is_none() {
                            let listed = key.choose(&selection).await.unwrap().in_doubt;
                            assert!(listed.len() > 1, "seed {seed}: {selection:?} after {edits:?}");
                        }
                    }
                    edit
                }
                _ => Some(Edit::Put(nth.to_string())),
            };
            let Some(edit) = edit else { continue };
            edits.push((at, by, edit.clone()));
            let is_undelete = matches!(edit, Edit::Restore(_));
            let is_by_id = matches!(edit, Edit::Remove(_));
            let is_deletion = is_by_id || matches!(edit, Edit::Delete);
            let shown = key.edit(by, edit).await;
            if is_undelete {
                let case = format!("seed {seed}: {selection:?} in {edits:?}");
                assert_eq!(etag(&shown), model.after_undelete(&selection), "{case}");
                let mut spared = BTreeSet::from_iter(key.versions().await);
                spared.extend(versions.first());
                assert!(versions.iter().all(|it| spared.contains(it)), "{case}");
                // A window such as `1h` has moved on by the second run.
                let later =
                    dates.iter().filter(|&&it| selection.since.is_some_and(|since| it > since));
                for since in later.map(|&it| Some(it)).chain([selection.since]) {
                    let again = key.to_restore(&Selection { since, ..selection.clone() }).await;
                    assert!(again.is_none(), "{case}, and again since {since:?}");
                }
                let with_its_date = Selection { since_is_exact: true, ..selection.clone() };
                assert!(key.to_restore(&with_its_date).await.is_none(), "{case}, and by its date");
                restored += 1;
            }
            let (action, left) = (Action { at, by: by.map(String::from) }, key.versions().await);
            for &gone in versions.iter().filter(|it| is_deletion && !left.contains(it)) {
                let value = model.0.iter().find(|it| id(&it.shown) == Some(gone));
                model.1.extend(value.map(|it| (action.clone(), it.shown.clone())));
            }
            if shown != model.shown() {
                model.0.push(Change { action, is_undelete, is_by_id, shown });
            }
        }
    }
    assert!(restored > 80, "only {restored} undeletes did anything");
}

/// A digit is put, `-` deletes, `!` undeletes, `^` with a digit removes the version that is so far down, and
/// `E` and `S` enable and suspend versioning. Gives the versions that were put.
async fn play(key: &Key<'_>, by: &str, edits: &str) -> Vec<VersionId> {
    let mut put = vec![];
    for word in edits.split(' ') {
        next_date().await;
        let edit = match word.as_bytes() {
            b"E" => Edit::Turn(Versioning::Enabled),
            b"S" => Edit::Turn(Versioning::Suspended),
            b"-" => Edit::Delete,
            b"!" => key.to_restore(&all()).await.unwrap(),
            [b'^', depth] => Edit::Remove(key.versions().await[usize::from(depth - b'0')]),
            _ => Edit::Put(word.into()),
        };
        let shown = key.edit(Some(by), edit).await;
        put.extend(shown.filter(|(etag, _)| etag == word).map(|(_, version)| version));
    }
    put
}

async fn a_removal_by_0_2_0_is_undone_unless_it_may_have_been_a_pruning(db: &Scratch) {
    let ledger = open(db).await;
    for (nth, (edits, step, value)) in (0..).zip([
        ("0 1", Step::Replace, 0),
        ("0 - 1", Step::Replace, 0),
        ("0 1 E", Step::Replace, 0),
        ("E 0 1", Step::Replace, 0),
        ("S 0 1", Step::Replace, 0),
        ("E 0 1 2 ^2", Step::Replace, 1),
        ("E 0 1 - ^2", Step::Restore, 1),
        ("E 0 - ^1", Step::Restore, 0),
        ("E 0 1 ^0 -", Step::Restore, 0),
        ("E 0 1 ^1 ^0", Step::Restore, 1),
        ("E 0 1 ^0", Step::Keep, 1),
    ]) {
        let key = Key::new(&ledger, nth).await.edited_by_0_2_0();
        let put = play(&key, "ada", edits).await;
        let planned = key.plan(&all()).await.map(|(step, it)| (step, it.version));
        assert_eq!(planned, Some((step, put[value])), "{edits}");
    }
    // A doubt about the token's own work doesn't keep another's away.
    for (bucket, edits, step) in [("y", "2", Step::Keep), ("z", "2 3", Step::Replace)] {
        let key = Key::new(&ledger, bucket).await.edited_by_0_2_0();
        let master = play(&key, "ada", "E 0 1").await[1];
        play(&key, "bob", edits).await;
        // That release's pruning erased the record of the overwrite.
        db.execute(
            "DELETE FROM versions WHERE id = (SELECT id FROM versions ORDER BY id DESC LIMIT 1)",
        );
        play(&key, "bob", "^1").await;
        let planned = key.plan(&Selection { by: Some("bob".into()), ..all() }).await;
        assert_eq!(planned.map(|(step, it)| (step, it.version)), Some((step, master)), "{edits}");
    }
}

async fn an_upgrade_knows_that_0_2_0_has_forgotten_what_was_beyond_the_grace(db: &Scratch) {
    let set_grace = async |ledger: &Ledger, grace_seconds| {
        let retention = Retention { grace_seconds, ..Retention::default() };
        run(ledger, move |txn| txn.set_retention(retention).boxed()).await;
    };
    // At 12, the last release had finished the upgrade.
    for version in [11, 12] {
        let ledger = open(db).await;
        let bucket = format!("reels-{version}");
        play(&Key::new(&ledger, &bucket).await, "ada", "0 1").await;
        next_date().await;
        next_date().await;
        set_grace(&ledger, 0).await;
        ledger
            .decide(move |txn| {
                txn.fleet_mut().version = protocol::ClusterVersion(version);
                Ok(())
            })
            .await
            .unwrap();
        ledger.close().await;
        db.execute("DELETE FROM versions; DELETE FROM documents WHERE name = 'forgotten'");

        let ledger = open(db).await;
        set_grace(&ledger, 3600).await;
        let (since, now) = (ledger.cache().commit_number(), ledger.cache().now());
        let list = ListHidden { bucket, prefix: "".into(), after: None, now: None };
        let page = ledger.reader().hidden(since, now, list).await.unwrap().unwrap();
        assert!(page.reach_seconds.is_some_and(|it| it < 3600), "{version}: {page:?}");
        ledger.close().await;
    }
}

async fn and_what_was_beyond_a_grace_that_it_had_lengthened(db: &Scratch) {
    for is_lengthened in [false, true] {
        let (ledger, bucket) = (open(db).await, format!("reels-{is_lengthened}"));
        play(&Key::new(&ledger, &bucket).await, "ada", "0 1").await;
        next_date().await;
        next_date().await;
        let command = (protocol::events::EventKind::Command, "retention --grace 604800s".into());
        let as_0_2_0 = ledger.decide(move |txn| {
            txn.record_command(is_lengthened.then_some(command));
            txn.fleet_mut().version = protocol::ClusterVersion(11);
            Ok(())
        });
        as_0_2_0.await.unwrap();
        ledger.close().await;
        db.execute("DELETE FROM versions; DELETE FROM documents WHERE name = 'forgotten'");

        let ledger = open(db).await;
        let (since, now) = (ledger.cache().commit_number(), ledger.cache().now());
        let list = ListHidden { bucket, prefix: "".into(), after: None, now: None };
        let page = ledger.reader().hidden(since, now, list).await.unwrap().unwrap();
        assert_eq!(page.reach_seconds.is_some(), is_lengthened, "{page:?}");
        ledger.close().await;
    }
}

/// For a key that was emptied along with another.
fn step_in_a_purge(selection: &Selection, chosen: &Candidate) -> Step {
    let mut other = chosen.clone();
    other.version.key = "other".into();
    selection.step(chosen, &Purges::among(&[other])).unwrap()
}

async fn after_two_removals_by_id_no_version_is_chosen_in_silence(db: &Scratch) {
    let ledger = open(db).await;
    for (bucket, is_edited_by_0_2_0) in [("before-the-upgrade", true), ("after", false)] {
        let key = Key { is_edited_by_0_2_0, ..Key::new(&ledger, bucket).await };
        let put = play(&key, "ada", "E 0 1 2 ^0 ^0 ^0").await;
        let mut chosen = key.choose(&all()).await.unwrap();
        assert!(chosen.in_doubt.iter().map(|it| &it.version).eq(put.iter().rev()), "{bucket}");
        assert_eq!(key.plan(&all()).await.unwrap().0, Step::Keep);
        assert_eq!(step_in_a_purge(&all(), &chosen), Step::Restore);
        for it in &chosen.in_doubt {
            let planned = key.plan(&Selection { since: it.current_until, ..all() }).await.unwrap();
            assert_eq!((planned.0, planned.1.version), (Step::Restore, it.version), "{bucket}");
        }
        // The purge has stalled, or the newest was withdrawn long before it.
        chosen.spell.ended.at.0 += 61_000;
        assert_eq!(step_in_a_purge(&all(), &chosen), Step::Keep);
    }
}

async fn a_versions_date_chooses_it_whatever_was_chosen_before(db: &Scratch) {
    let ledger = open(db).await;
    // In the second, two of them were noncurrent when they were removed.
    for (bucket, edits) in [("a", "E 0 1 2 3 ^0 ^0 ^0 ^0"), ("b", "E 0 1 2 3 ^1 ^1 ^0 ^0")] {
        let key = Key::new(&ledger, bucket).await;
        play(&key, "ada", edits).await;
        let offered = key.choose(&all()).await.unwrap().in_doubt;
        for value in [3, 0, 1, 2, 3, 2, 1, 0, 2, 0, 3, 1, 3] {
            let since = offered[3 - value].current_until;
            let selection = Selection { since, since_is_exact: true, ..all() };
            let edit = key.to_restore(&selection).await.expect("the key stays as it is");
            assert_eq!(etag(&key.edit(None, edit).await), Some(value.to_string()), "{edits}");
            assert!(key.to_restore(&selection).await.is_none(), "{edits}: {value} again");
        }
    }
}

async fn a_date_before_an_undelete_gives_what_that_displaced(db: &Scratch) {
    let ledger = open(db).await;
    for (nth, later) in ["^0", "2 ^1 ^0", "2 3 !", "2 - !"].into_iter().enumerate() {
        let key = Key::new(&ledger, nth).await;
        play(&key, "ada", "E 0 1").await;
        next_date().await;
        let since = Some(next_date().await);
        play(&key, "ada", &format!("! {later}")).await;
        let edit = key.to_restore(&Selection { since, ..all() }).await;
        let shown = key.edit(None, edit.unwrap_or(Edit::Turn(Versioning::Enabled))).await;
        assert_eq!(etag(&shown).as_deref(), Some("1"), "{later}");
    }
}

async fn a_purge_in_any_order_is_undone_with_the_last_value(db: &Scratch) {
    let ledger = open(db).await;
    for (nth, edits) in ["E 0 1 2 3", "E 0 1 2 -", "E 0 1 - 2"].into_iter().enumerate() {
        for order in 0..24 {
            let key = Key::new(&ledger, format!("{nth}-{order}")).await;
            let master = play(&key, "ada", edits).await.pop();
            let since = Some(next_date().await);
            let depths @ [a, b, c] = [order / 6, order / 2 % 3, order % 2];
            play(&key, "ada", &format!("^{a} ^{b} ^{c} ^0")).await;
            for (since, by) in [(None, None), (since, None), (None, Some("ada".into()))] {
                let selection = Selection { since, by, ..all() };
                let chosen = key.choose(&selection).await;
                let restored = chosen.filter(|it| step_in_a_purge(&selection, it) == Step::Restore);
                let planned = restored.map(|it| it.version.version);
                // If its marker goes last, a deleted key has shown nothing since then.
                let stays_deleted = since.is_some() && edits.ends_with('-') && !depths.contains(&0);
                assert_eq!(
                    planned,
                    master.filter(|_| !stays_deleted),
                    "{edits} in order {order}, with {selection:?}"
                );
            }
        }
    }
    // A date between two removals tells them apart.
    let key = Key::new(&ledger, "withdrawn").await;
    let master = play(&key, "ada", "E 0 1 ^0").await[0];
    let since = Some(next_date().await);
    play(&key, "ada", "^0").await;
    assert_eq!(key.plan(&Selection { since, ..all() }).await.unwrap().1.version, master);
}

async fn a_token_cannot_bury_a_version_under_its_own_history(db: &Scratch) {
    let ledger = open(db).await;
    let key = Key::new(&ledger, "reels").await;
    let master = play(&key, "ada", "E 0").await[0];
    play(&key, "bob", &("- ^0 ".repeat(150) + "1 -")).await;
    let planned = key.plan(&Selection { by: Some("bob".into()), ..all() }).await;
    assert_eq!(planned.unwrap().1.version, master);
}

async fn an_overwrite_in_a_suspended_bucket_leaves_an_old_versions_days_alone(db: &Scratch) {
    let ledger = open(db).await;
    for (bucket, edits, noncurrent) in [("b", "E 0 S 1", 1), ("a", "E 0 - S 1", 2)] {
        let key = Key::new(&ledger, bucket).await;
        let rule = Rule { is_enabled: true, noncurrent_days: Some(1), ..Rule::default() };
        let rules = BucketSetting::Lifecycle(vec![rule]);
        run(&ledger, |txn| txn.configure_bucket(bucket, rules).boxed()).await;
        play(&key, "ada", edits).await;
        // Any other day than the ledger's first shows whether their days begin anew.
        db.execute(&format!("UPDATE kept_versions SET since_ms = {}", (10 * DAY).as_millis()));
        play(&key, "ada", "2 - 3").await;
        for (day, expected) in [(5, 0), (15, noncurrent)] {
            let rules = ledger.reader().lifecycle_after("", day * DAY).await.unwrap().unwrap();
            let due = ledger.reader().due_versions(&rules, vec![]).await.unwrap();
            assert_eq!(due.found.len(), expected, "{edits} on day {day}");
        }
    }
}

async fn an_objects_days_begin_anew_whenever_it_becomes_current(db: &Scratch) {
    let ledger = open(db).await;
    run(&ledger, |txn| {
        txn.fleet_mut().version = protocol::ClusterVersion::newest();
        async { Ok(()) }.boxed()
    })
    .await;
    let key = Key::new(&ledger, "reels").await;
    let pass_a_week =
        || db.execute(&format!("UPDATE head SET clock_ms = clock_ms + {}", (7 * DAY).as_millis()));
    let age_in_days = || {
        let name = key.name.clone();
        run(&ledger, move |txn| {
            Box::pin(async move {
                let arrival = txn.object(&name).await?.unwrap().0.arrival();
                Ok((txn.now() - arrival.ledger).as_secs() / DAY.as_secs())
            })
        })
    };
    play(&key, "ada", "E 0").await;
    for edits in ["1", "^0", "- ^0"] {
        pass_a_week();
        assert_eq!(age_in_days().await, 7);
        play(&key, "ada", edits).await;
        assert_eq!(age_in_days().await, 0, "{edits}");
    }
    pass_a_week();
    play(&key, "ada", "-").await;
    key.edit(None, key.to_restore(&all()).await.unwrap()).await;
    assert_eq!(age_in_days().await, 0);

    // The transaction judges anew what was found without the lock.
    let rule = Rule { is_enabled: true, current_days: Some(1), ..Rule::default() };
    run(&ledger, |txn| txn.configure_bucket("reels", BucketSetting::Lifecycle(vec![rule])).boxed())
        .await;
    run(&ledger, |txn| txn.expire_objects("reels".into(), vec!["master".into()]).boxed()).await;
    assert_eq!(age_in_days().await, 0);
}

async fn other_bytes_get_no_older_date_though_the_last_value_is_forgotten(db: &Scratch) {
    let ledger = open(db).await;
    let key = Key::new(&ledger, "reels").await;
    play(&key, "ada", "0").await;
    let since = Some(next_date().await);
    play(&key, "ada", "1 -").await;
    db.execute("DELETE FROM idempotency_keys");
    key.edit(None, key.to_restore(&Selection { since, ..all() }).await.unwrap()).await;
    let name = key.name.clone();
    let found = run(&ledger, |txn| async move { txn.object(&name).await }.boxed()).await;
    assert!(found.map(|(it, _)| it.modified.into()) >= since);
}

async fn a_row_from_a_fast_clock_misleads_no_search_by_time(db: &Scratch) {
    let ledger = open(db).await;
    ledger.note_date(host::now() + 365 * DAY);
    Key::new(&ledger, "drafts").await;
    ledger.note_date(host::now());
    let key = Key::new(&ledger, "reels").await;
    play(&key, "ada", "0 1").await;
    let retention = Retention { grace_seconds: 0, ..Retention::default() };
    run(&ledger, move |txn| txn.set_retention(retention).boxed()).await;
    let (since, later) = (ledger.cache().commit_number(), ledger.cache().now() + DAY);
    let (bucket, now) = (key.name.bucket, Some((host::now() + DAY).into()));

    let list = ListHidden { bucket: bucket.clone(), prefix: "".into(), after: None, now };
    let page = ledger.reader().hidden(since, later, list).await.unwrap().unwrap();
    assert_eq!(page.reach_seconds, Some(0));
    for (within, count) in [(DAY / 2, 0), (2 * DAY, 3)] {
        let under = Some((bucket.clone(), String::new()));
        let list = ListEvents { after: None, within: Some(within), by: None, under, now };
        let found = ledger.reader().events(since, RowId::MAX, list).await.unwrap();
        assert_eq!(found.events.len(), count, "within {within:?}");
    }
}
