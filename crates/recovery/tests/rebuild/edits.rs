//! What a rebuild makes of the record of edits. The tests play the gateway, which takes the
//! ledger's rows to the nodes.

mod dead_rows;
mod holds;
mod late_rows;
mod locks;
mod losses;
mod random;
mod snapshots;
mod two_ledgers;
mod usage;
mod whole;

use std::time::SystemTime;

use ledger::{Text, Txn};
use protocol::{
    ContentId, Grant, Notary, Role, Secret, Secrets, TokenHash,
    catalog::{
        Attributes, Bucket, BucketSetting, ChangeVersion, Expect, ListVersions, LockMode,
        LockRetention, Name, Object, Rule, Subject, Version, VersionChange, VersionName,
        Versioning, Walk,
    },
    edits::{Row, RowId, RowPage},
    encoding,
    fixity::Date,
};

use super::*;

ledger::on_both_databases!(
    the_later_of_two_edits_in_one_transaction_stands_and_so_does_all_else,
    a_backup_that_had_gone_back_is_merged_with_the_history_that_it_lost,
    a_second_rebuild_from_the_same_backup_loses_nothing_nor_does_a_killed_one,
    a_rebuild_that_starts_over_after_its_takeover_loses_nothing,
    a_name_that_was_revoked_last_has_no_token_of_a_lost_history,
    a_gap_stops_the_rebuild_and_then_costs_the_older_tokens,
    a_rebuild_that_has_passed_a_gap_hides_it_from_no_later_one,
    a_name_for_a_blob_that_is_gone_stops_the_rebuild_and_then_stays,
    a_bucket_that_was_deleted_after_its_names_were_pruned_stays_deleted,
    a_blob_that_was_let_go_since_the_backup_is_not_missed,
    a_blob_that_the_backup_has_as_deleted_comes_back_only_for_a_later_edit,
    an_edit_that_the_backup_has_is_no_later_one_though_no_node_had_vouched_for_it,
    a_name_from_another_history_keeps_its_bucket,
    the_change_that_a_rebuild_begins_has_time_for_the_record,
    rows_that_a_node_has_made_up_are_never_replayed,
    a_backup_from_before_there_was_a_record_is_a_gap,
    a_record_of_many_pages_is_replayed_in_order,
    only_the_last_rows_are_left_for_the_next_edit_to_save,
    rows_expire_after_a_month_but_not_the_newest,
    a_condition_that_only_a_loss_made_true_replaces_no_confirmed_put,
    a_hold_that_was_never_answered_does_not_have_a_deleted_blob_missed,
);

const CLUSTER: ClusterId = ClusterId([2; 16]);

#[derive(Clone, Copy, Debug)]
enum Edit {
    Put(&'static str, u64),
    /// The same, in a row of its own. Many small ones would outlast a transaction on a busy machine.
    Large(&'static str, u64),
    PutIfAbsent(&'static str, u64),
    /// It goes before the key's value, if it has one.
    PutEarlier(&'static str, u64),
    /// As a gateway does before it confirms an edit that has a condition.
    Attest,
    /// On a ledger that no node has vouched for.
    HoldUnchecked(u64, &'static str),
    Delete(&'static str),
    /// With its date, in seconds.
    MakeBucket(u64),
    DeleteBucket,
    Hold(u64, &'static str),
    Release(u64, &'static str),
    ReleaseAll(u64),
    /// A name, and the token.
    Create(&'static str, &'static str),
    Revoke(&'static str),
    /// A group, and the bucket in which it may write. With none it is deleted.
    Allow(&'static str, Option<&'static str>),
    /// A token joins a group, or leaves it.
    Toggle(&'static str, &'static str),
    /// A bucket's quota.
    Limit(Option<u64>),
    /// So many more rows of the first count of usage.
    Count(usize),
    CountAgain,
    /// Sign-on is set, with sessions of so many seconds, or turned off.
    Trust(Option<u64>),
    /// A person signs in with a group, and is let in first if they were revoked.
    Admit(&'static str, &'static str),
    Grace(u64),
    Turn(Versioning),
    Rules(u32),
    /// A rule by which every current object is due.
    RuleToExpire,
    /// That rule's work, if it stands.
    Expire(&'static str),
    /// These four do nothing if there is no such version.
    RemoveNewest(&'static str),
    RemoveNull(&'static str),
    Tag(&'static str, u64),
    /// Until that [`day`].
    Retain(&'static str, LockMode, u64),
    LegalHold(&'static str, bool),
    RemoveAll(&'static str),
    /// As a put does that finds its value there.
    Keep(&'static str),
    /// As a client does who is told that it exists, or doesn't.
    KeepBucket,
    TagBucket(u64),
    LeastGrace(u64),
    /// It does nothing if it would be refused.
    IfAllowed(&'static Edit),
}
use Edit::*;

fn name(key: &str) -> Name {
    Name { bucket: "reels".into(), key: key.into() }
}

async fn apply(txn: &mut Txn, edit: Edit) -> ledger::Result<()> {
    match edit {
        Put(key, blob) | Large(key, blob) | PutIfAbsent(key, blob) | PutEarlier(key, blob) => {
            if matches!(edit, PutIfAbsent(..)) {
                Expect::Nothing.check(txn.object(&name(key)).await?.map(|it| it.0).as_ref())?;
            }
            let padding = if matches!(edit, Large(..)) { 64 << 10 } else { 2000 };
            let (blob, etag, modified) = (blob_id(blob), key.into(), SystemTime::UNIX_EPOCH);
            let object = Object {
                blob,
                size: 1,
                etag,
                checksum: None,
                modified,
                multipart: None,
                named: None,
                began_in: Default::default(),
            };
            let metadata = [("padding".into(), "x".repeat(padding))].into();
            let attributes = Attributes { metadata, ..Attributes::default() };
            if matches!(edit, PutEarlier(..)) && txn.object(&name(key)).await?.is_some() {
                return txn.put_earlier(&name(key), object, &attributes, None).await.map(drop);
            }
            let object = txn.next_version(&name(key), object).await?;
            txn.put_object(&name(key), &object, &attributes).await?;
            if matches!(edit, PutIfAbsent(..)) {
                txn.record_premise(None);
            }
        }
        Attest => _ = txn.record_attestation(txn.commit_number()),
        HoldUnchecked(blob, holder) => {
            let was_held = txn.has_hold(blob_id(blob), holder).await?;
            txn.add_hold(blob_id(blob), Text::new(holder)?).await?;
            txn.record_as_unchecked(blob_id(blob), was_held);
        }
        Delete(key) => _ = txn.delete_object(&name(key)).await?,
        MakeBucket(at) => {
            let created = SystemTime::UNIX_EPOCH + Duration::from_secs(at);
            txn.create_bucket(&Bucket { name: "reels".into(), created }).await?
        }
        DeleteBucket => txn.delete_bucket("reels").await?,
        Hold(blob, holder) => txn.add_hold(blob_id(blob), Text::new(holder)?).await?,
        Release(blob, holder) => txn.drop_holds(blob_id(blob), Some(holder.into())).await?,
        ReleaseAll(blob) => txn.drop_holds(blob_id(blob), None).await?,
        Create(name, token) => {
            let grant = Grant::new(name, Role::Admin);
            txn.access_mut().grant(TokenHash::of(token), grant)?
        }
        Revoke(name) => txn.access_mut().revoke(name)?,
        Allow(name, bucket) => {
            let permits = bucket.map(|it| vec![format!("write:{it}").parse().unwrap()]);
            let set = protocol::rights::SetGroup { name: name.into(), permits };
            txn.access_mut().set_group(&set, protocol::EventCursor([0; 20]))?
        }
        Toggle(name, group) => {
            let grant = txn.access().grant_of(txn.access().named(name)?).unwrap();
            let mut change = protocol::rights::TokenChange::default();
            match grant.groups.iter().any(|it| it == group) {
                true => change.remove_groups.push(group.into()),
                false => change.add_groups.push(group.into()),
            }
            let edit =
                protocol::rights::EditToken { name: name.into(), change, now: Default::default() };
            txn.access_mut().edit_token(&edit, protocol::EventCursor([0; 20]))?
        }
        Limit(bytes) => {
            let quota = bytes.map(|bytes| protocol::usage::Quota { bytes, objects: None });
            txn.access_mut()
                .set_quota(protocol::usage::SetQuota { account: "reels".parse().unwrap(), quota })?
        }
        Count(rows) => _ = txn.count_usage(rows).await?,
        RuleToExpire => {
            let rule = Rule { is_enabled: true, current_days: Some(0), ..Rule::default() };
            txn.configure_bucket("reels", BucketSetting::Lifecycle(vec![rule])).await?
        }
        Expire(key) => txn.expire_objects("reels".into(), vec![key.into()]).await?,
        CountAgain => txn.count_again(),
        Trust(seconds) => {
            use protocol::sign_on::{IssuerSettings, SetIssuer};
            let settings = seconds.map(|session_seconds| {
                let [url, client_id, groups_claim, name_claim] =
                    ["https://issuer", "us", "groups", "email"].map(String::from);
                IssuerSettings {
                    url,
                    client_id,
                    groups_claim,
                    name_claim,
                    scopes: vec![],
                    session_seconds,
                    authorities: None,
                }
            });
            txn.access_mut().set_issuer(SetIssuer { settings })?
        }
        Admit(name, group) => {
            let last = protocol::EventCursor([0; 20]);
            let change = protocol::rights::TokenChange { let_in: true, ..Default::default() };
            let let_in = protocol::rights::EditToken { name: name.into(), change, now: Date(0) };
            txn.access_mut().edit_token(&let_in, last).ok();
            if let Some(issuer) = txn.access().issuer().map(|it| it.revision) {
                let (subject, name, groups) = (name.into(), name.into(), [group.into()].into());
                let proof =
                    protocol::sign_on::SignIn { issuer, subject, name, groups, proved_at: Date(0) };
                txn.access_mut().sign_in(proof, last)?
            }
        }
        Turn(to) => txn.configure_bucket("reels", BucketSetting::Versioning(to)).await?,
        Rules(days) => {
            let rule = Rule { is_enabled: true, noncurrent_days: Some(days), ..Rule::default() };
            txn.configure_bucket("reels", BucketSetting::Lifecycle(vec![rule])).await?
        }
        RemoveNewest(key) | RemoveNull(key) => {
            let wanted = matches!(edit, RemoveNull(_)).then_some(VersionName::Null);
            if let Some((version, _)) = txn.version(&name(key), wanted).await? {
                txn.delete_version(&name(key), version.name(), &Expect::Anything, true).await?;
            }
        }
        Tag(key, value) => {
            change(txn, key, VersionChange::Tags([("cut".into(), value.to_string())].into()))
                .await?
        }
        Retain(key, mode, until) => {
            let retention = Some(LockRetention::new(mode, day(until), SystemTime::now().into()));
            change(txn, key, VersionChange::Retention { retention, bypass_governance: true })
                .await?
        }
        LegalHold(key, is_on) => change(txn, key, VersionChange::LegalHold(is_on)).await?,
        RemoveAll(key) => {
            while txn.version(&name(key), None).await?.is_some() {
                apply_boxed(txn, RemoveNewest(key)).await?;
            }
        }
        Keep(key) => {
            txn.record_unchanged(txn.outcome_count(), &[Subject::key("reels", key)]).await?
        }
        KeepBucket => {
            let bucket = Subject::Bucket { name: "reels".into() };
            txn.record_unchanged(txn.outcome_count(), &[bucket]).await?
        }
        TagBucket(value) => {
            let tags = BucketSetting::Tags([("owner".into(), value.to_string())].into());
            txn.configure_bucket("reels", tags).await?
        }
        LeastGrace(seconds) => {
            let least = protocol::fleet::Setting::LeastGrace(Duration::from_secs(seconds));
            txn.change_setting(least).await?
        }
        IfAllowed(Put(..) | PutIfAbsent(..) | Delete(_)) if !txn.has_bucket("reels").await? => {}
        IfAllowed(&edit) => match apply_boxed(txn, edit).await {
            Err(ledger::Error::Denied(_) | ledger::Error::Refused(_)) => {}
            other => other?,
        },
        Grace(grace_seconds) => {
            txn.set_retention(Retention { grace_seconds, ..Retention::default() }).await?
        }
    }
    Ok(())
}

fn apply_boxed(txn: &mut Txn, edit: Edit) -> futures::future::BoxFuture<'_, ledger::Result<()>> {
    apply(txn, edit).boxed()
}

async fn change(txn: &mut Txn, key: &str, change: VersionChange) -> ledger::Result<()> {
    if txn.object(&name(key)).await?.is_some() {
        txn.change_version(ChangeVersion { name: name(key), version: None, change }).await?;
    }
    Ok(())
}

/// Counted from a day in 2079.
fn day(nth: u64) -> Date {
    Date((40_000 + nth) * 86_400_000)
}

/// All the bucket's, as they are listed.
async fn versions(rig: &Rig<'_>) -> Vec<(String, Version, Attributes)> {
    let ledger = open(rig.db).await;
    let list = ListVersions(Walk { bucket: "reels".into(), limit: 1000, ..Walk::default() }, None);
    let since = ledger.cache().commit_number();
    let page = ledger.reader().versions(since, list).await.unwrap();
    ledger.close().await;
    rig.ask(|txn| {
        Box::pin(async move {
            let mut all = vec![];
            for (key, listed) in page.entries {
                let found = txn.version(&name(&key), listed.map(|it| it.version.name())).await?;
                let (version, attributes) = found.expect("a version that is listed can be read");
                all.push((key, version, Attributes { metadata: [].into(), ..attributes }));
            }
            Ok(all)
        })
    })
    .await
}

struct Rig<'a> {
    db: &'a Scratch,
    archive: Archive,
}

impl Rig<'_> {
    /// With three blobs and a bucket.
    async fn start(db: &Scratch) -> Rig<'_> {
        Rig::start_with(db, Archive::start().await).await
    }

    async fn start_with(db: &Scratch, archive: Archive) -> Rig<'_> {
        let rig = Rig { db, archive };
        rig.archive.add(0..3, distinct).await;
        rig.rebuild(Consent::default()).await.unwrap();
        let bucket = Bucket { name: "reels".into(), created: SystemTime::UNIX_EPOCH };
        let ledger = open(db).await;
        let create =
            ledger.transact(vec![], |txn| async move { txn.create_bucket(&bucket).await }.boxed());
        create.await.unwrap();
        ledger.close().await;
        rig
    }

    /// One transaction, whose rows only one node still has.
    async fn edit(&self, edits: &[Edit]) {
        for page in self.pages_of(edits, SECRET).await {
            self.archive.stores[3].add_edits(page).unwrap();
        }
    }

    async fn pages_of(&self, edits: &[Edit], signer: Secret) -> Vec<RowPage> {
        let (ledger, mut pages) = (open(self.db).await, vec![]);
        let before = ledger.cache().commit_number();
        let edit = || {
            let edits = edits.to_vec();
            ledger.transact(vec![], move |txn| {
                Box::pin(async move {
                    // A try that timed out may have committed.
                    if txn.commit_number() == before {
                        for edit in edits {
                            apply(txn, edit).await?;
                        }
                    }
                    Ok(())
                })
            })
        };
        patiently(edit).await;
        loop {
            let unsaved = || ledger.transact(vec![], |txn| txn.unsaved_edits().boxed());
            let (after, rows, _) = patiently(unsaved).await;
            let rebuilt = ledger.cache().view().fleet.history.last_rebuild();
            let page = RowPage::sign(&Notary::new(&signer), CLUSTER, rebuilt, after, rows);
            let Some(page @ RowPage { through, .. }) = page else { break };
            let note = || {
                ledger.decide(move |txn| {
                    txn.note_saved(through);
                    Ok(())
                })
            };
            patiently(note).await;
            pages.push(page);
        }
        ledger.close().await;
        pages
    }

    async fn vouch(&self) {
        let ledger = open(self.db).await;
        let note = || {
            ledger.decide(|txn| {
                txn.note_vouched(txn.commit_number());
                Ok(())
            })
        };
        patiently(note).await;
        ledger.close().await;
    }

    async fn set_version(&self, version: protocol::ClusterVersion) {
        self.ask(move |txn| {
            async move {
                txn.fleet_mut().version = version;
                Ok(())
            }
            .boxed()
        })
        .await
    }

    async fn back_up(&self) {
        self.vouch().await;
        self.db.back_up();
    }

    async fn rebuild(&self, consent: Consent) -> Result<String, String> {
        rebuild_with(self.db, &self.archive.addresses, consent).await.map(|(_, told)| told)
    }

    /// As the command does: it scans only if it must. Says whether it has caught up.
    async fn catch_up_or_scan(&self) -> bool {
        let (ledger, nodes) = (self.db.url(), self.archive.addresses.clone());
        let consent = Consent { tell: Box::new(|it| println!("{it}")), ..Consent::default() };
        let config = Config { ledger, nodes, settings: settings(PAGE_SIZE), consent };
        let report = recovery::rebuild(config, false, &SECRET.into(), drop).await;
        report.unwrap().caught_up_rows.is_some()
    }

    async fn ask<T: Send + 'static>(
        &self,
        ask: impl FnOnce(&mut Txn) -> futures::future::BoxFuture<'_, ledger::Result<T>> + Send + 'static,
    ) -> T {
        let ledger = open(self.db).await;
        let answer = ledger.transact(vec![], ask).await.unwrap();
        ledger.close().await;
        answer
    }

    async fn assert_names(&self, expected: &[(&str, Option<u64>)]) {
        for &(key, blob) in expected {
            let name = name(key);
            let found = self.ask(|txn| async move { txn.object(&name).await }.boxed()).await;
            let found: Option<ContentId> = found.map(|(object, _)| object.blob);
            assert_eq!(found, blob.map(blob_id), "{key}");
        }
    }

    async fn has_bucket(&self) -> bool {
        self.ask(|txn| async move { Ok(txn.require_bucket("reels").await.is_ok()) }.boxed()).await
    }

    /// Those of these that work.
    async fn tokens(&self, tokens: &[&'static str]) -> Vec<&'static str> {
        let access = self.ask(|txn| async move { Ok(txn.access().clone()) }.boxed()).await;
        tokens.iter().copied().filter(|token| access.check(token).is_some()).collect()
    }
}

fn abandoning() -> Consent {
    Consent { edits: true, ..Consent::default() }
}

async fn the_later_of_two_edits_in_one_transaction_stands_and_so_does_all_else(db: &Scratch) {
    let rig = Rig::start(db).await;
    rig.edit(&[Put("gone", 0), Hold(0, "bo"), Create("ada", "old"), Create("bo", "kept")]).await;
    rig.back_up().await;
    rig.edit(&[Put("a", 0), Put("a", 1), Put("b", 0), Delete("b"), Delete("gone")]).await;
    rig.edit(&[Revoke("ada"), Create("ada", "new"), Release(0, "bo"), Hold(0, "ada"), Grace(9)])
        .await;

    for has_backup in [true, false] {
        if has_backup {
            db.restore()
        } else {
            db.lose()
        }
        rig.rebuild(Consent::default()).await.unwrap();
        rig.assert_names(&[("a", Some(1)), ("b", None), ("gone", None)]).await;
        assert_eq!(rig.tokens(&["old", "new", "kept"]).await, ["new", "kept"]);
        let holds = rig.ask(|txn| txn.references(blob_id(0)).boxed()).await.holds;
        assert_eq!(BTreeSet::from_iter(holds), ["(rebuilt)".into(), "ada".into()].into());
        assert_eq!(rig.ask(|txn| txn.retention().boxed()).await.grace_seconds, 9);
    }
}

/// Its newest row is newer than all that it lacks.
async fn a_backup_that_had_gone_back_is_merged_with_the_history_that_it_lost(db: &Scratch) {
    let rig = Rig::start(db).await;
    rig.edit(&[Create("ada", "stolen")]).await;
    rig.back_up().await;
    rig.edit(&[Put("both", 0), Put("first", 0), Put("deleted", 0), Revoke("ada")]).await;
    rig.edit(&[Create("bo", "earlier")]).await;
    db.restore();
    rig.edit(&[Put("both", 1), Put("second", 1), Delete("deleted"), Create("bo", "later")]).await;

    for _ in 0..2 {
        rig.rebuild(Consent::default()).await.unwrap();
        let names = [("both", Some(1)), ("first", Some(0)), ("second", Some(1)), ("deleted", None)];
        rig.assert_names(&names).await;
        assert_eq!(rig.tokens(&["stolen", "earlier", "later"]).await, ["later"]);
    }
}

async fn a_second_rebuild_from_the_same_backup_loses_nothing_nor_does_a_killed_one(db: &Scratch) {
    let rig = Rig::start(db).await;
    rig.edit(&[]).await;
    rig.back_up().await;
    rig.edit(&[Put("a", 0), Put("b", 0)]).await;
    db.restore();
    rig.rebuild(Consent::default()).await.unwrap();
    rig.edit(&[Put("a", 1), Put("c", 2)]).await;

    db.restore();
    while rebuild(db, &rig.archive.addresses, 1).await.unwrap_err() < 6 {}
    rebuild(db, &rig.archive.addresses, 1).await.unwrap_err();
    // It has to start over, on a ledger that has been taken over and partly replayed.
    rig.archive.set_commit_number(2);
    while rebuild(db, &rig.archive.addresses, 1).await.is_err() {}
    rig.assert_names(&[("a", Some(1)), ("b", Some(0)), ("c", Some(2))]).await;
}

/// By then the ledger has the new fleet, and has lost the backup's stripes and its commit number.
async fn a_rebuild_that_starts_over_after_its_takeover_loses_nothing(db: &Scratch) {
    let rig = Rig::start(db).await;
    rig.edit(&[Put("old", 0), Put("gone", 0), Hold(1, "bo"), Create("ada", "stolen")]).await;
    rig.edit(&[Create("bo", "kept")]).await;
    rig.back_up().await;
    rig.edit(&[Put("new", 2), Delete("gone"), Revoke("ada"), Create("ada", "new")]).await;
    for stage in 4..=7 {
        db.restore();
        while rebuild(db, &rig.archive.addresses, 1).await.unwrap_err() < stage {}
        rig.archive.set_commit_number(stage as u64);
        let rebuilt = rebuild_with(db, &rig.archive.addresses, Consent::default()).await;
        let (report, _) = rebuilt.unwrap();
        assert_eq!((report.resumed, report.lacks_edits, report.blobs), (false, false, 3));
        rig.assert_names(&[("old", Some(0)), ("gone", None), ("new", Some(2))]).await;
        assert_eq!(rig.tokens(&["stolen", "kept", "new"]).await, ["kept", "new"]);
        let holds = rig.ask(|txn| txn.references(blob_id(1)).boxed()).await.holds;
        assert!(holds.contains(&"bo".into()), "{holds:?}");
    }
}

/// The backup already has the later token as revoked, when the replay comes to its grant.
async fn a_name_that_was_revoked_last_has_no_token_of_a_lost_history(db: &Scratch) {
    let rig = Rig::start(db).await;
    rig.edit(&[]).await;
    rig.back_up().await;
    rig.edit(&[Create("bo", "earlier")]).await;
    db.restore();
    rig.edit(&[Create("bo", "later")]).await;
    rig.edit(&[Revoke("bo")]).await;
    rig.rebuild(Consent::default()).await.unwrap();
    assert_eq!(rig.tokens(&["earlier", "later"]).await, [""; 0]);
}

async fn a_gap_stops_the_rebuild_and_then_costs_the_older_tokens(db: &Scratch) {
    let rig = Rig::start(db).await;
    rig.edit(&[Create("ada", "stolen"), Put("a", 0)]).await;
    rig.back_up().await;
    rig.edit(&[Create("bo", "stolen too")]).await;
    rig.pages_of(&[Revoke("ada"), Revoke("bo"), Put("lost", 0)], SECRET).await;
    rig.edit(&[Put("b", 1), Create("cy", "newer")]).await;
    let tokens = ["stolen", "stolen too", "newer"];

    db.restore();
    let refusal = rig.rebuild(Consent::default()).await.unwrap_err();
    assert!(refusal.contains("--abandon-edits") && refusal.contains("Z to 2"), "{refusal}");
    assert_eq!(rig.tokens(&tokens).await, ["stolen"]);
    for has_backup in [true, false] {
        if !has_backup {
            db.lose();
        }
        let told = rig.rebuild(abandoning()).await.unwrap();
        assert!(told.contains("without the edits"), "{told}");
        rig.assert_names(&[("a", Some(0)), ("lost", None), ("b", Some(1))]).await;
        assert_eq!(rig.tokens(&tokens).await, ["newer"]);
    }
}

/// The second comes before the nodes have vouched for the first, and so replays the same rows.
async fn a_rebuild_that_has_passed_a_gap_hides_it_from_no_later_one(db: &Scratch) {
    let rig = Rig::start(db).await;
    rig.edit(&[]).await;
    rig.back_up().await;
    rig.edit(&[Create("ada", "stolen")]).await;
    rig.pages_of(&[Revoke("ada")], SECRET).await;
    rig.edit(&[Put("a", 0)]).await;
    db.restore();
    for _ in 0..2 {
        rig.rebuild(abandoning()).await.unwrap();
        assert!(rig.tokens(&["stolen"]).await.is_empty());
    }
}

fn losing_blobs() -> Consent {
    Consent { blobs: true, ..Consent::default() }
}

async fn a_name_for_a_blob_that_is_gone_stops_the_rebuild_and_then_stays(db: &Scratch) {
    let rig = Rig::start(db).await;
    rig.edit(&[Put("a", 0)]).await;
    rig.back_up().await;
    rig.edit(&[Put("a", 99), Hold(98, "ada")]).await;
    db.restore();
    let refusal = rig.rebuild(Consent::default()).await.unwrap_err();
    assert!(refusal.starts_with("2 blobs that have a hold or a name"), "{refusal}");
    assert!(!refusal.contains("edits that are missing"), "{refusal}");
    rig.assert_names(&[("a", Some(0))]).await;
    let told = rig.rebuild(losing_blobs()).await.unwrap();
    assert!(told.contains("reels/a") && told.contains("ada"), "{told}");
    rig.assert_names(&[("a", Some(99))]).await;
    let ledger = open(db).await;
    assert_eq!((ledger.cache().totals().0, ledger.cache().view().fleet.lost_blobs), (5, 2));
}

async fn a_bucket_that_was_deleted_after_its_names_were_pruned_stays_deleted(db: &Scratch) {
    let rig = Rig::start(db).await;
    rig.edit(&[]).await;
    rig.back_up().await;
    rig.edit(&[Put("a", 99)]).await;
    db.restore();
    rig.rebuild(losing_blobs()).await.unwrap();
    assert!(rig.has_bucket().await);
    // As an earlier version's rebuild did.
    db.execute("DELETE FROM objects");
    rig.edit(&[DeleteBucket]).await;

    db.restore();
    let told = rig.rebuild(Consent::default()).await.unwrap();
    assert!(!rig.has_bucket().await, "the bucket is back");
    assert!(told.contains(&blob_id(99).to_string()), "{told}");
    rig.assert_names(&[("a", None)]).await;
}

/// Each has an earlier rebuild's hold too.
async fn a_blob_that_was_let_go_since_the_backup_is_not_missed(db: &Scratch) {
    let rig = Rig::start(db).await;
    rig.edit(&[Put("a", 0), Hold(1, "ada")]).await;
    rig.back_up().await;
    rig.edit(&[Put("a", 2), Hold(1, "bo"), ReleaseAll(0), ReleaseAll(1)]).await;
    for blob in 0..2 {
        remove(&rig.archive, stripe_id(blob, 0)).await;
    }
    db.restore();
    rig.rebuild(Consent::default()).await.unwrap();
    let ledger = open(db).await;
    assert_eq!((ledger.cache().totals().0, ledger.cache().view().fleet.lost_blobs), (1, 0));
}

/// An old disk or a spare copy still has all of both.
async fn a_blob_that_the_backup_has_as_deleted_comes_back_only_for_a_later_edit(db: &Scratch) {
    let rig = Rig::start(db).await;
    rig.edit(&[Grace(0), ReleaseAll(0), ReleaseAll(1)]).await;
    sleep(Duration::from_millis(20)).await;
    rig.ask(|txn| txn.delete_blobs(vec![blob_id(0), blob_id(1)]).boxed()).await;
    rig.back_up().await;
    rig.edit(&[Hold(1, "ada")]).await;
    db.restore();
    let told = rig.rebuild(Consent::default()).await.unwrap();
    let ledger = open(db).await;
    assert!(ledger.reader().blob(blob_id(0)).await.unwrap().is_none());
    assert!(ledger.reader().blob(blob_id(1)).await.unwrap().is_some());
    assert!(told.contains(&blob_id(0).to_string()), "{told}");
}

/// Nodes that are away keep the ledger's last edits from being vouched for.
async fn an_edit_that_the_backup_has_is_no_later_one_though_no_node_had_vouched_for_it(
    db: &Scratch,
) {
    let rig = Rig::start(db).await;
    rig.edit(&[Grace(0)]).await;
    rig.vouch().await;
    rig.edit(&[Hold(0, "ada"), Put("a", 1), Hold(2, "ada")]).await;
    rig.edit(&[Delete("a"), ReleaseAll(0), ReleaseAll(1), ReleaseAll(2)]).await;
    sleep(Duration::from_millis(20)).await;
    rig.ask(|txn| txn.delete_blobs([0, 1, 2].map(blob_id).into()).boxed()).await;
    db.back_up();
    rig.edit(&[Hold(2, "bo")]).await;
    db.restore();
    rig.rebuild(Consent::default()).await.unwrap();
    rig.assert_names(&[("a", None)]).await;
    let ledger = open(db).await;
    assert!(ledger.reader().blob(blob_id(2)).await.unwrap().is_some());
    assert_eq!((ledger.cache().totals().0, ledger.cache().view().fleet.lost_blobs), (1, 0));
}

/// The ledger has gone back once before the backup, so the record has two histories.
#[tokio::test(flavor = "multi_thread")]
async fn a_fork_brings_back_no_blob_that_the_backup_has_as_deleted() {
    let db = Scratch::sqlite();
    let rig = Rig::start(&db).await;
    rig.edit(&[Grace(0)]).await;
    rig.back_up().await;
    rig.edit(&[Put("a", 1)]).await;
    db.restore();
    rig.edit(&[Hold(0, "ada"), Put("b", 0)]).await;
    rig.edit(&[Delete("b"), ReleaseAll(0)]).await;
    sleep(Duration::from_millis(20)).await;
    rig.ask(|txn| txn.delete_blobs(vec![blob_id(0)]).boxed()).await;
    assert!(rig.ask(|txn| txn.blob(blob_id(0)).boxed()).await.is_none());
    rig.rebuild(Consent::default()).await.unwrap();
    let blob = rig.ask(|txn| txn.blob(blob_id(0)).boxed()).await;
    assert!(blob.is_none(), "the blob is back");
}

/// The node that alone had its row was left out of the first rebuild, and is back for the second.
#[tokio::test(flavor = "multi_thread")]
async fn an_overwrite_that_was_never_confirmed_deletes_no_name_when_its_blob_has_gone() {
    let db = Scratch::sqlite();
    let rig = Rig::start(&db).await;
    rig.edit(&[Put("a", 0)]).await;
    rig.back_up().await;
    let unconfirmed = rig.pages_of(&[Put("a", 1)], SECRET).await;
    db.restore();
    rig.rebuild(Consent::default()).await.unwrap();
    rig.edit(&[ReleaseAll(1)]).await;
    remove(&rig.archive, stripe_id(1, 0)).await;

    unconfirmed.into_iter().for_each(|page| rig.archive.stores[0].add_edits(page).unwrap());
    for _ in 0..2 {
        // As the nodes have followed that ledger, the next begins above it.
        let followed = rig.ask(|txn| async move { Ok(txn.commit_number()) }.boxed()).await;
        rig.archive.set_commit_number(followed.0);
        db.restore();
        rig.rebuild(Consent::default()).await.unwrap();
        rig.assert_names(&[("a", Some(0))]).await;
        rig.edit(&[Put("b", 0)]).await;
    }
}

/// Nobody could revoke it meanwhile. The second rebuild has the rows that the first lacked.
#[tokio::test(flavor = "multi_thread")]
async fn a_token_that_one_rebuild_has_dropped_does_not_come_back_in_the_next() {
    let db = Scratch::sqlite();
    let rig = Rig::start(&db).await;
    rig.edit(&[Create("eve", "stolen")]).await;
    rig.back_up().await;
    let missing = rig.pages_of(&[Put("a", 0)], SECRET).await;
    rig.edit(&[Put("b", 0)]).await;
    db.restore();
    rig.rebuild(abandoning()).await.unwrap();
    rig.edit(&[Create("ada", "new")]).await;

    missing.into_iter().for_each(|page| rig.archive.stores[0].add_edits(page).unwrap());
    db.restore();
    rig.rebuild(Consent::default()).await.unwrap();
    assert_eq!(rig.tokens(&["stolen", "new"]).await, ["new"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_does_one_that_an_earlier_versions_rebuild_has_dropped() {
    let db = Scratch::sqlite();
    let rig = Rig::start(&db).await;
    rig.edit(&[Create("eve", "stolen"), Create("ada", "kept")]).await;
    rig.back_up().await;
    let upgrade = rig.ask(|txn| {
        Box::pin(async move {
            txn.access_mut().keep_only(&[TokenHash::of("kept")].into());
            txn.fleet_mut().history.has_noted_tokens = false;
            txn.note_tokens(txn.commit_number()).await
        })
    });
    upgrade.await;
    rig.edit(&[]).await;
    db.restore();
    rig.rebuild(Consent::default()).await.unwrap();
    assert_eq!(rig.tokens(&["stolen", "kept"]).await, ["kept"]);
}

/// With a name whose rows are signed under a secret that neither the backup nor the file has.
async fn with_rows_under_another_secret(db: &Scratch) -> (Rig<'_>, Secret) {
    let (rig, other) = (Rig::start(db).await, Secret([6; 32]));
    rig.edit(&[]).await;
    rig.back_up().await;
    for page in rig.pages_of(&[Put("a", 0)], other.clone()).await {
        rig.archive.stores[1].add_edits(page).unwrap();
    }
    (rig, other)
}

#[tokio::test(flavor = "multi_thread")]
async fn edits_are_believed_under_every_join_secret_that_the_nodes_remember() {
    let db = Scratch::sqlite();
    let (rig, other) = with_rows_under_another_secret(&db).await;
    for store in &rig.archive.stores {
        let keys = vec![Notary::new(&other).public_key()];
        store.record_memo(protocol::Memo { keys, ..store.memo() }).unwrap();
    }
    db.restore();
    rig.rebuild(Consent::default()).await.unwrap();
    rig.assert_names(&[("a", Some(0))]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_that_resumes_with_another_secret_collects_the_edits_again() {
    let db = Scratch::sqlite();
    let (rig, other) = with_rows_under_another_secret(&db).await;
    rig.archive.put(crate::archive::made_up(stripe_id(9, 0), 0, 3..4)).await;
    db.lose();
    let refusal = rig.rebuild(Consent::default()).await.unwrap_err();
    assert!(refusal.contains("--abandon-edits"), "{refusal}");
    let refusal = rig.rebuild(abandoning()).await.unwrap_err();
    assert!(refusal.contains("--abandon-fragments"), "{refusal}");

    let (ledger, nodes) = (db.url(), rig.archive.addresses.clone());
    let consent = Consent { fragments: true, ..Consent::default() };
    let config = Config { ledger, nodes, settings: settings(PAGE_SIZE), consent };
    let secrets = format!("{}\n{}", SECRET.reveal(), other.reveal()).parse::<Secrets>().unwrap();
    assert!(!recover(config, &secrets, |_| {}).await.unwrap().lacks_edits);
    rig.assert_names(&[("a", Some(0))]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn edits_that_a_rebuild_went_on_without_stay_on_the_nodes_and_are_not_forgotten() {
    let db = Scratch::sqlite();
    let (rig, _) = with_rows_under_another_secret(&db).await;
    db.lose();
    rig.rebuild(abandoning()).await.unwrap();
    rig.edit(&[Put("b", 0)]).await;
    rig.vouch().await;
    let ledger = open(&db).await;
    let since = ledger.cache().commit_number();
    let (expired_before, ..) = ledger.reader().edits(since, Default::default()).await.unwrap();
    assert_eq!(expired_before, Default::default());
    ledger.close().await;

    let rebuilt = rebuild_with(&db, &rig.archive.addresses, Consent::default()).await;
    let (report, told) = rebuilt.unwrap();
    assert!(report.lacks_edits && told.contains("An earlier rebuild"), "{told}");
}

/// No later row shows that the revocation is missing.
#[tokio::test(flavor = "multi_thread")]
async fn no_token_outlasts_a_rebuild_without_all_the_nodes_that_may_have_its_revocation() {
    let db = Scratch::sqlite();
    let rig = Rig::start(&db).await;
    rig.edit(&[Create("ada", "stolen")]).await;
    rig.back_up().await;
    rig.edit(&[Revoke("ada")]).await;
    db.restore();
    let volumes = (0..16).map(protocol::Volume).collect();
    let consent = Consent { volumes, fragments: true, ..losing_blobs() };
    let (report, _) = rebuild_with(&db, &rig.archive.addresses[..1], consent).await.unwrap();
    assert!(report.lacks_edits && rig.tokens(&["stolen"]).await.is_empty());
}

async fn a_name_from_another_history_keeps_its_bucket(db: &Scratch) {
    let rig = Rig::start(db).await;
    rig.edit(&[]).await;
    rig.back_up().await;
    rig.edit(&[Put("a", 99), Put("b", 0)]).await;
    db.restore();
    rig.edit(&[DeleteBucket]).await;
    // Its rows are confirmed ones, though a later row branches off before them.
    let refusal = rig.rebuild(Consent::default()).await.unwrap_err();
    assert!(refusal.contains("--abandon-blobs"), "{refusal}");
    rig.rebuild(losing_blobs()).await.unwrap();
    assert!(rig.has_bucket().await);
    rig.assert_names(&[("a", Some(99)), ("b", Some(0))]).await;
}

/// Every holder fetches all of it anew, whether the backup had it or only the nodes.
async fn the_change_that_a_rebuild_begins_has_time_for_the_record(db: &Scratch) {
    let rig = Rig::start(db).await;
    let bound_of_a_rebuild = async || {
        db.restore();
        rig.rebuild(Consent::default()).await.unwrap();
        let change = rig.ask(|txn| async move { Ok(txn.fleet().change().cloned()) }.boxed()).await;
        change.map(|it| it.due - it.began).unwrap()
    };
    rig.edit(&[]).await;
    rig.back_up().await;
    let usual = bound_of_a_rebuild().await;
    rig.edit(&[Large("a", 0); 16]).await;
    for _ in 0..2 {
        // A megabyte, at five a second.
        let bound = bound_of_a_rebuild().await;
        assert!(bound >= usual + Duration::from_millis(200), "{bound:?}, from {usual:?}");
        rig.back_up().await;
    }
}

async fn rows_that_a_node_has_made_up_are_never_replayed(db: &Scratch) {
    let rig = Rig::start(db).await;
    rig.edit(&[]).await;
    rig.back_up().await;
    for page in rig.pages_of(&[Create("eve", "forged"), Put("a", 0)], Secret([6; 32])).await {
        rig.archive.stores[1].add_edits(page).unwrap();
    }
    db.restore();
    let refusal = rig.rebuild(Consent::default()).await.unwrap_err();
    assert!(refusal.contains("node-1 has some that no known key has signed"), "{refusal}");
    rig.rebuild(abandoning()).await.unwrap();
    assert!(rig.tokens(&["forged"]).await.is_empty());
    rig.assert_names(&[("a", None)]).await;
}

async fn a_backup_from_before_there_was_a_record_is_a_gap(db: &Scratch) {
    let upgrade = || {
        db.execute("DELETE FROM edits");
        db.execute("UPDATE edits_head SET began = (SELECT commit_number FROM head), saved = NULL");
    };
    let rig = Rig::start(db).await;
    rig.pages_of(&[Create("ada", "stolen")], SECRET).await;
    upgrade();
    db.back_up();
    let refusal = rig.rebuild(Consent::default()).await.unwrap_err();
    assert!(refusal.contains("from the backup to now"), "{refusal}");
    // The record that begins after such a rebuild doesn't pass for the backup's continuation.
    rig.rebuild(abandoning()).await.unwrap();
    rig.edit(&[]).await;
    db.restore();
    rig.rebuild(Consent::default()).await.unwrap_err();

    let rig = Rig { db, archive: Archive::start().await };
    rig.archive.add(0..3, distinct).await;
    rig.pages_of(&[Revoke("ada")], SECRET).await;
    upgrade();
    rig.edit(&[]).await;
    db.restore();
    let refusal = rig.rebuild(Consent::default()).await.unwrap_err();
    assert!(refusal.contains("from the backup to 2"), "{refusal}");
    rig.rebuild(abandoning()).await.unwrap();
    assert!(rig.tokens(&["stolen"]).await.is_empty());
}

async fn a_record_of_many_pages_is_replayed_in_order(db: &Scratch) {
    let rig = Rig::start(db).await;
    rig.edit(&[]).await;
    rig.back_up().await;
    let lost =
        [vec![Put("a", 0), Put("b", 0)], vec![Large("a", 1); 22], vec![Put("c", 0)]].concat();
    let pages = rig.pages_of(&lost, SECRET).await;
    assert_eq!(pages.len(), 3);
    pages.into_iter().for_each(|page| rig.archive.stores[3].add_edits(page).unwrap());
    db.restore();
    rig.edit(&[vec![Large("b", 1); 10], vec![Put("a", 2), Put("b", 2)]].concat()).await;
    rig.rebuild(Consent::default()).await.unwrap();
    rig.assert_names(&[("a", Some(2)), ("b", Some(2)), ("c", Some(0))]).await;
}

/// No upload or edit is answered until the nodes have been sent all that counts as unsaved.
async fn only_the_last_rows_are_left_for_the_next_edit_to_save(db: &Scratch) {
    let rig = Rig::start(db).await;
    rig.edit(&[]).await;
    rig.back_up().await;
    rig.edit(&[Large("a", 1); 22]).await;
    for has_backup in [true, false] {
        if has_backup {
            db.restore()
        } else {
            db.lose()
        }
        rig.rebuild(Consent::default()).await.unwrap();
        let (_, rows, has_more) = rig.ask(|txn| txn.unsaved_edits().boxed()).await;
        assert!(!rows.is_empty(), "they may be on too few nodes");
        assert!(!has_more, "with a backup: {has_backup}");
    }
}

async fn rows_expire_after_a_month_but_not_the_newest(db: &Scratch) {
    let rig = Rig::start(db).await;
    rig.edit(&[Put("a", 0)]).await;
    for (days, left) in [(30_u64, 3), (2, 1)] {
        db.execute(&format!("UPDATE head SET clock_ms = clock_ms + {}", days * 86_400_000));
        rig.vouch().await;
        let ledger = open(db).await;
        let since = ledger.cache().commit_number();
        let (expired_before, _, rows) =
            ledger.reader().edits(since, Default::default()).await.unwrap();
        assert_eq!((expired_before, rows.len()), (rows[0].0, left));
        ledger.close().await;
    }
}

/// No later row shows a gap, and the disks give no sign.
#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_can_not_give_the_last_rows_that_they_have_stored_count_as_missing() {
    const FILES: [&str; 2] = ["edits-0", "edits-1"];
    let (db, disks) = (Scratch::sqlite(), [0, 1, 2, 3].map(store::memory::MemoryDisk::new));
    let rig = Rig::start_with(&db, Archive::start_on(|nth| disks[nth].clone()).await).await;
    let store_everywhere = async |edit| {
        for page in rig.pages_of(&[edit], SECRET).await {
            rig.archive.stores.iter().for_each(|it| it.add_edits(page.clone()).unwrap());
        }
    };
    store_everywhere(Put("a", 0)).await;
    rig.back_up().await;
    let read = |disk: &store::memory::MemoryDisk| {
        FILES.map(|name| {
            let file = store::Disk::open(disk, name, false).unwrap();
            file.read(0, file.size().unwrap() as usize, store::Cache::Use).unwrap()
        })
    };
    let stale = disks.each_ref().map(read);
    store_everywhere(Put("a", 1)).await;
    let (sound, disks) = (disks.each_ref().map(read), disks.map(|disk| disk.copy()));
    let rig = Rig { db: &db, archive: Archive::restart_on(|nth| disks[nth].clone()).await };
    assert!(stale != sound);
    let write = |nth: usize, contents: &[bytes::Bytes]| {
        for (name, bytes) in FILES.into_iter().zip(contents) {
            let file = store::Disk::open(&disks[nth], name, false).unwrap();
            file.write(0, &[bytes]).and_then(|()| file.sync()).unwrap();
        }
    };
    (0..4).for_each(|nth| write(nth, &stale[nth]));

    db.restore();
    let refusal = rig.rebuild(Consent::default()).await.unwrap_err();
    assert!(refusal.contains("node-0 (still salvaging"), "{refusal}");
    // A run that gives them up is killed, and the next has no such leave.
    let consent =
        Consent { volumes: (0..16).map(protocol::Volume).collect(), ..Consent::default() };
    let (ledger, nodes) = (db.url(), rig.archive.addresses.clone());
    let config = Config { ledger, nodes, settings: settings(PAGE_SIZE), consent };
    let kill = |status: recovery::Status| assert!(status.stage < 3, "killed");
    let run = async move { recover(config, &SECRET.into(), kill).await };
    assert!(tokio::spawn(run).await.unwrap_err().is_panic());
    write(2, &sound[2]);
    rig.rebuild(Consent::default()).await.unwrap();
    rig.assert_names(&[("a", Some(1))]).await;
}

/// The second put's gateway had heard the nodes before the first was stored. Either may have been
/// confirmed, but not both.
async fn a_condition_that_only_a_loss_made_true_replaces_no_confirmed_put(db: &Scratch) {
    for confirmed in 0..2 {
        db.lose();
        let rig = Rig::start_upgraded(db).await;
        rig.edit(&[]).await;
        rig.back_up().await;
        for blob in 0..2 {
            db.restore();
            rig.edit(&[PutIfAbsent("a", blob), PutIfAbsent(["b", "c"][blob as usize], 2)]).await;
            if blob == confirmed {
                rig.edit(&[Attest]).await;
            }
        }
        // What a rebuilt ledger attests says nothing for the rows that it has taken over.
        for _ in 0..2 {
            rig.rebuild(Consent::default()).await.unwrap();
            let [b, c] = [0, 1].map(|copy| (copy == confirmed).then_some(2));
            rig.assert_names(&[("a", Some(confirmed)), ("b", b), ("c", c)]).await;
            rig.edit(&[Attest]).await;
            db.restore();
        }
    }
}

/// The nodes' record doesn't reach back to the beginning, as in any cluster that is over a month old.
#[tokio::test(flavor = "multi_thread")]
async fn nor_does_it_after_a_gap() {
    let db = Scratch::sqlite();
    let rig = Rig::start(&db).await;
    rig.pages_of(&[Put("old", 2)], SECRET).await;
    rig.edit(&[Put("b", 2)]).await;
    rig.back_up().await;
    rig.edit(&[Put("a", 0)]).await;
    db.restore();
    rig.edit(&[PutIfAbsent("a", 1)]).await;
    db.lose();
    rig.rebuild(abandoning()).await.unwrap();
    rig.assert_names(&[("a", Some(0)), ("b", Some(2)), ("old", None)]).await;
}

/// The backup has the row from which the other history has branched off, and later ones.
#[tokio::test(flavor = "multi_thread")]
async fn nor_does_it_or_a_buckets_deletion_undo_what_only_the_backup_has() {
    let db = Scratch::sqlite();
    let rig = Rig::start(&db).await;
    rig.edit(&[]).await;
    rig.edit(&[Put("a", 0), Put("lost", 99)]).await;
    rig.back_up().await;
    db.execute("DELETE FROM objects");
    db.execute("DELETE FROM edits WHERE id = (SELECT max(id) FROM edits)");
    rig.edit(&[PutIfAbsent("a", 1)]).await;
    db.execute("DELETE FROM objects");
    rig.edit(&[DeleteBucket]).await;
    db.restore();
    db.execute("INSERT INTO blobs SELECT blob, 1, x'00', 0, 0, 0, NULL FROM objects WHERE true ON CONFLICT DO NOTHING");
    rig.rebuild(losing_blobs()).await.unwrap();
    rig.assert_names(&[("a", Some(0)), ("lost", Some(99))]).await;
}

async fn a_hold_that_was_never_answered_does_not_have_a_deleted_blob_missed(db: &Scratch) {
    let rig = Rig::start(db).await;
    rig.edit(&[Hold(0, "ada"), Hold(1, "ada")]).await;
    rig.back_up().await;
    rig.edit(&[ReleaseAll(0), Hold(1, "bo"), Release(1, "ada"), Release(1, "(rebuilt)")]).await;
    remove(&rig.archive, stripe_id(0, 0)).await;
    db.restore();
    let holds = [(0, "ada"), (0, "bo"), (0, "bo"), (1, "bo"), (2, "cy")];
    let pages = rig.pages_of(&holds.map(|(blob, by)| HoldUnchecked(blob, by)), SECRET).await;
    db.execute("UPDATE edits_head SET saved = vouched");

    // A hold that was confirmed counts all the same.
    remove(&rig.archive, stripe_id(1, 0)).await;
    let refusal = rig.rebuild(Consent::default()).await.unwrap_err();
    assert!(
        refusal.starts_with("1 blobs") && refusal.contains(&blob_id(1).to_string()),
        "{refusal}"
    );
    rig.archive.add(1..2, distinct).await;
    for _ in 0..2 {
        rig.rebuild(Consent::default()).await.unwrap();
        let ledger = open(db).await;
        assert_eq!((ledger.cache().totals().0, ledger.cache().view().fleet.lost_blobs), (2, 0));
        ledger.close().await;
        assert!(rig.ask(|txn| txn.has_hold(blob_id(2), "cy").boxed()).await);
        // Now the nodes have those rows.
        pages.iter().for_each(|page| rig.archive.stores[0].add_edits(page.clone()).unwrap());
        rig.edit(&[]).await;
        db.restore();
    }
}

/// One is in its grace. An earlier version's rebuild has given the other up, and marked it as deleted.
#[tokio::test(flavor = "multi_thread")]
async fn a_blob_that_a_rebuild_could_not_find_does_not_pass_for_deleted_in_the_next() {
    let db = Scratch::sqlite();
    let rig = Rig::start(&db).await;
    rig.edit(&[ReleaseAll(0), ReleaseAll(1)]).await;
    for blob in 0..2 {
        remove(&rig.archive, stripe_id(blob, 0)).await;
    }
    rig.rebuild(losing_blobs()).await.unwrap();
    db.execute(&format!("UPDATE deletions SET since_ms = NULL WHERE blob = x'{}'", blob_id(1)));
    rig.back_up().await;

    rig.archive.add(0..2, distinct).await;
    db.restore();
    rig.rebuild(Consent::default()).await.unwrap();
    assert_eq!(open(&db).await.cache().totals().0, 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_that_was_made_after_one_rebuilds_gap_outlasts_the_next_from_a_better_backup() {
    let db = Scratch::sqlite();
    let rig = Rig::start(&db).await;
    rig.pages_of(&[Create("eve", "older")], SECRET).await;
    rig.edit(&[Create("ada", "newer")]).await;
    // As if a month had passed.
    rig.edit(&[Put("a", 0)]).await;
    db.execute("DELETE FROM edits WHERE id < (SELECT max(id) FROM edits)");
    rig.back_up().await;
    db.lose();
    for edits in [true, false] {
        rig.rebuild(Consent { edits, ..Consent::default() }).await.unwrap();
        assert_eq!(rig.tokens(&["older", "newer"]).await, ["newer"]);
        rig.edit(&[]).await;
        db.restore();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn after_a_gap_the_refusal_says_that_a_missing_blob_may_have_been_deleted() {
    let db = Scratch::sqlite();
    let rig = Rig::start(&db).await;
    rig.edit(&[Put("a", 0)]).await;
    rig.back_up().await;
    rig.pages_of(&[Delete("a"), ReleaseAll(0)], SECRET).await;
    rig.edit(&[Put("b", 1)]).await;
    remove(&rig.archive, stripe_id(0, 0)).await;
    db.restore();
    let refusal = rig.rebuild(abandoning()).await.unwrap_err();
    assert!(refusal.contains("overwritten in the edits that are missing"), "{refusal}");
    // The leave of a run that was refused doesn't last.
    let refusal = rig.rebuild(losing_blobs()).await.unwrap_err();
    assert!(refusal.contains("--abandon-edits"), "{refusal}");
}

/// An earlier version's coordinator has started on the backup, and skipped past the real upgrade.
#[tokio::test(flavor = "multi_thread")]
async fn a_backup_from_before_the_record_is_a_gap_whatever_its_commit_number() {
    let db = Scratch::sqlite();
    let rig = Rig::start(&db).await;
    rig.edit(&[Create("ada", "stolen")]).await;
    db.execute("DELETE FROM edits");
    db.execute("UPDATE edits_head SET began = (SELECT commit_number FROM head), saved = NULL");
    let refusal = rig.rebuild(Consent::default()).await.unwrap_err();
    assert!(refusal.contains("from the backup to 2"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_is_migrated_only_once_the_nodes_have_answered_and_then_it_says_so() {
    let db = Scratch::sqlite();
    let rig = Rig::start(&db).await;
    db.execute("DELETE FROM migrations WHERE version > 11");
    rebuild_with(&db, &["127.0.0.1:1".into()], Consent::default()).await.unwrap_err();
    let told = rig.rebuild(Consent::default()).await.unwrap();
    assert!(told.contains("format has been upgraded"), "{told}");
}

/// With leave to go on without the edits that are missing. It is killed as it begins that stage.
async fn kill_in_stage(rig: &Rig<'_>, stage: usize) {
    let (ledger, nodes) = (rig.db.url(), rig.archive.addresses.clone());
    let config = Config { ledger, nodes, settings: settings(PAGE_SIZE), consent: abandoning() };
    let kill = move |status: recovery::Status| assert!(status.stage < stage, "killed");
    let run = async move { recover(config, &SECRET.into(), kill).await };
    assert!(tokio::spawn(run).await.unwrap_err().is_panic());
}

/// In the scan, and when it has replayed the others.
#[tokio::test(flavor = "multi_thread")]
async fn a_run_that_was_killed_goes_on_with_the_edits_that_can_be_read_again_and_every_token() {
    for stage in [2, 7] {
        let db = Scratch::sqlite();
        let rig = Rig::start(&db).await;
        rig.edit(&[Create("ada", "old"), Put("a", 0)]).await;
        rig.back_up().await;
        let hidden = rig.pages_of(&[Put("a", 1)], SECRET).await;
        rig.edit(&[Put("b", 1)]).await;
        db.restore();
        kill_in_stage(&rig, stage).await;
        hidden.into_iter().for_each(|page| rig.archive.stores[0].add_edits(page).unwrap());
        rig.rebuild(Consent::default()).await.unwrap();
        rig.assert_names(&[("a", Some(1)), ("b", Some(1))]).await;
        assert_eq!(rig.tokens(&["old"]).await, ["old"]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn but_drops_the_older_tokens_if_they_still_can_not() {
    let db = Scratch::sqlite();
    let rig = Rig::start(&db).await;
    rig.edit(&[Create("ada", "old")]).await;
    rig.back_up().await;
    rig.pages_of(&[Revoke("ada")], SECRET).await;
    rig.edit(&[Create("bo", "new")]).await;
    db.restore();
    kill_in_stage(&rig, 7).await;
    rig.rebuild(abandoning()).await.unwrap();
    assert_eq!(rig.tokens(&["old", "new"]).await, ["new"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn with_no_backup_no_row_is_replayed_whose_undoing_may_have_expired() {
    let db = Scratch::sqlite();
    let rig = Rig::start(&db).await;
    rig.edit(&[Put("a", 0), Grace(0)]).await;
    rig.pages_of(&[Put("a", 1), Grace(9)], SECRET).await;
    // A new holder copies all that is left.
    let mut page = rig.pages_of(&[Attest], SECRET).await.remove(0);
    let rows = vec![(page.through, page.rows.remove(0))];
    let page =
        RowPage::sign(&Notary::new(&SECRET), CLUSTER, page.rebuilt, Default::default(), rows);
    rig.archive.stores[0].add_edits(page.unwrap()).unwrap();
    rig.edit(&[Put("b", 2)]).await;
    db.lose();
    // The second is of the ledger that the first has made.
    for _ in 0..2 {
        rig.rebuild(abandoning()).await.unwrap();
        rig.assert_names(&[("a", None), ("b", Some(2))]).await;
        assert_eq!(rig.ask(|txn| txn.retention().boxed()).await, Retention::default());
    }
}

impl Rig<'_> {
    /// As a holder does that copies the ledger's rows from its oldest on.
    fn copy_as_oldest(&self, row: &Row, rebuilt: protocol::CommitNumber) {
        let rows = vec![(row.id, encoding::encode(row))];
        let page = RowPage::sign(&Notary::new(&SECRET), CLUSTER, rebuilt, RowId::default(), rows);
        self.archive.stores[0].add_edits(page.unwrap()).unwrap();
    }
}

fn last_row(pages: &[RowPage]) -> Row {
    encoding::decode(pages.last().unwrap().rows.last().unwrap()).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn the_oldest_row_that_is_left_is_replayed_and_may_be_a_rebuilds_own() {
    for is_a_rebuilds in [false, true] {
        let db = Scratch::sqlite();
        let rig = Rig::start(&db).await;
        rig.edit(&[Put("a", 0)]).await;
        rig.pages_of(&[Put("a", 1)], SECRET).await;
        let edits = if is_a_rebuilds { vec![] } else { vec![Put("b", 2)] };
        if is_a_rebuilds {
            secrets::decide(&db, |fleet| fleet.history.has_noted_tokens = false).await;
            rig.ask(|txn| txn.note_tokens(txn.commit_number()).boxed()).await;
        }
        let pages = rig.pages_of(&edits, SECRET).await;
        assert_eq!(last_row(&pages).tokens.is_some(), is_a_rebuilds);
        rig.copy_as_oldest(&last_row(&pages), pages[0].rebuilt);
        db.lose();
        rig.rebuild(abandoning()).await.unwrap();
        rig.assert_names(&[("a", None), ("b", (!is_a_rebuilds).then_some(2))]).await;
    }
}

/// Nothing has been edited for forty days, and no holder has copied the record since.
#[tokio::test(flavor = "multi_thread")]
async fn rows_before_a_gap_expire_in_a_quiet_cluster_too() {
    let db = Scratch::sqlite();
    let rig = Rig::start(&db).await;
    let then = SystemTime::now() - Duration::from_secs(40 * 86400);
    let mut previous = RowId::default();
    for (edit, is_kept) in [(Put("a", 0), true), (Put("a", 1), false), (Put("b", 2), true)] {
        let pages = rig.pages_of(&[edit], SECRET).await;
        let row = Row { id: previous.next(then), previous, ..last_row(&pages) };
        let rows = vec![(row.id, encoding::encode(&row))];
        let page = RowPage::sign(&Notary::new(&SECRET), CLUSTER, pages[0].rebuilt, previous, rows);
        if is_kept {
            rig.archive.stores[3].add_edits(page.unwrap()).unwrap();
        }
        previous = row.id;
    }
    db.lose();
    rig.rebuild(abandoning()).await.unwrap();
    rig.assert_names(&[("a", None), ("b", Some(2))]).await;
}

/// The first rebuild's own row is then its ledger's oldest.
#[tokio::test(flavor = "multi_thread")]
async fn rows_that_a_rebuild_could_not_verify_do_not_pass_for_expired_in_the_next() {
    let (db, earlier) = (Scratch::sqlite(), Secret([6; 32]));
    let rig = Rig::start(&db).await;
    for page in rig.pages_of(&[Put("a", 0)], earlier.clone()).await {
        rig.archive.stores[1].add_edits(page).unwrap();
    }
    db.lose();
    rig.rebuild(abandoning()).await.unwrap();
    rig.edit(&[Put("b", 2)]).await;
    db.lose();
    let (ledger, nodes) = (db.url(), rig.archive.addresses.clone());
    let config = Config { ledger, nodes, settings: settings(PAGE_SIZE), consent: abandoning() };
    let both: Secrets = format!("{}\n{}", SECRET.reveal(), earlier.reveal()).parse().unwrap();
    recover(config, &both, |_| {}).await.unwrap();
    rig.assert_names(&[("a", Some(0)), ("b", Some(2))]).await;
}

/// As if the first run had stored the expired row of a node that the next leaves out.
#[tokio::test(flavor = "multi_thread")]
async fn a_run_that_resumes_replays_no_row_that_it_has_not_judged() {
    let db = Scratch::sqlite();
    let rig = Rig::start(&db).await;
    let expired = last_row(&rig.pages_of(&[Put("a", 0)], SECRET).await);
    rig.pages_of(&[Delete("a")], SECRET).await;
    let pages = rig.pages_of(&[Put("b", 2)], SECRET).await;
    rig.copy_as_oldest(&last_row(&pages), pages[0].rebuilt);
    // The refusal for this one ends the first run before its record is checked.
    for page in rig.pages_of(&[Attest], Secret([6; 32])).await {
        rig.archive.stores[1].add_edits(page).unwrap();
    }
    db.lose();
    rig.rebuild(Consent::default()).await.unwrap_err();
    let hex = |bytes: &[u8]| String::from_iter(bytes.iter().map(|it| format!("{it:02x}")));
    let (id, body) = (hex(&expired.id.0), hex(&encoding::encode(&expired)));
    db.execute(&format!("INSERT INTO found_edits VALUES (x'{id}', x'{body}')"));
    assert!(rebuild_with(&db, &rig.archive.addresses, abandoning()).await.unwrap().0.resumed);
    rig.assert_names(&[("a", None), ("b", Some(2))]).await;
}
