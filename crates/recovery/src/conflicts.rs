//! What a replay is to do with each edit, if the record is not one history.
//!
//! - An edit that was never confirmed gives way to a confirmed one, of the same thing, that another
//!   copy of the ledger has made. All others are replayed in the order of their rows.
//! - The ledger has applied its own rows already. A merge that is repeated over its own result can
//!   give another, so those are replayed only where an edit that the ledger lacks comes before them.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use ledger::Remains;
use protocol::{
    ContentId, VersionId,
    catalog::{self, BucketSetting, VersionName},
    delta::Digest,
    edits::{Outcome, Row, RowId},
    events::{Event, EventKind},
    fixity::Date,
    fleet::Setting,
};
use serde::{Deserialize, Serialize};

use crate::{
    branches::{Branches, Links, Proof},
    histories::Bypassed,
    progress::Progress,
};

/// A row, and a place among its outcomes.
pub type EditId = (RowId, u32);

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Verdicts {
    /// Those that give way.
    pub overruled: BTreeSet<EditId>,
    /// Changes of locks that give way, but stand as far as they make a lock stronger.
    pub only_stronger: BTreeSet<EditId>,
    /// Those of either kind that the ledger has applied, since it is the copy that made them.
    pub to_take_back: BTreeSet<EditId>,
    /// The ledger's own edits of buckets and keys that are to be replayed.
    pub to_repeat: BTreeSet<EditId>,
    /// Blobs that the copy which served has purged, and that another has held without answering.
    #[serde(default)]
    pub held_in_vain: BTreeSet<ContentId>,
}

impl Verdicts {
    /// Leaves only what is to be replayed.
    pub fn apply_to(&self, mut row: Row, is_own: bool, date: Date, tell: &dyn Fn(String)) -> Row {
        for (place, mut outcome) in (0..).zip(std::mem::take(&mut row.outcomes)) {
            let edit = (row.id, place);
            let mut is_void = self.overruled.contains(&edit);
            if let Outcome::Locked { attributes, was, .. } = &mut outcome
                && self.only_stronger.contains(&edit)
            {
                let mut lock = attributes.lock.merge(*was, date);
                lock.legal_hold = lock.legal_hold.filter(|&is_on| is_on).or(was.legal_hold);
                (attributes.lock, is_void) = (lock, lock == *was);
            }
            if is_void
                && matches!(outcome, Outcome::Purged { .. } | Outcome::VersionForgotten { .. })
            {
                continue;
            } else if is_void {
                tell(format!(
                    "Skipping an edit of {} at {}, which was never confirmed: it would undo one that \
                     another copy of the ledger has confirmed",
                    about(&outcome).unwrap_or_default(),
                    row.id
                ));
                row.events.retain(|event| !tells_of(event, &outcome));
            } else if !is_own || outcome.bucket().is_none() || self.to_repeat.contains(&edit) {
                row.outcomes.push(outcome);
            }
        }
        row
    }

    pub async fn outcomes_to_take_back(&self, remains: &mut Remains) -> Result<Vec<Outcome>> {
        let mut outcomes = vec![];
        for &(id, place) in &self.to_take_back {
            let row = remains.edit(id).await?;
            outcomes.extend(row.and_then(|it| it.outcomes.into_iter().nth(place as usize)));
        }
        Ok(outcomes)
    }

    /// Once the replay has reached this row.
    pub fn note_replayed(&mut self, through: RowId) {
        self.to_take_back.clear();
        self.to_repeat.retain(|&(row, _)| row > through);
    }
}

/// What an edit is about. One with no part conflicts with every part.
type Subject = (Whole, Option<Part>);

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Whole {
    Bucket(String),
    Held(ContentId),
    Dropped(ContentId),
    Token(String),
    Group(String),
    Quota(protocol::usage::Account),
    Setting(&'static str),
    /// With the least grace, which raises the grace.
    Retention,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Part {
    /// That a bucket exists, or doesn't. No edit has this part, so only those of the whole bucket conflict.
    Existence,
    Key(String),
    Setting(&'static str),
    Holder(String),
}

/// `None` for what any copy of the ledger may confirm.
fn subject(outcome: &Outcome) -> Option<Subject> {
    Some(match outcome {
        Outcome::BucketMade { bucket } => (Whole::Bucket(bucket.name.clone()), None),
        Outcome::BucketDeleted { name, .. } => (Whole::Bucket(name.clone()), None),
        Outcome::Unchanged { subject: catalog::Subject::Bucket { name } } => {
            (Whole::Bucket(name.clone()), Some(Part::Existence))
        }
        Outcome::BucketConfigured { bucket, setting, .. } => {
            (Whole::Bucket(bucket.name.clone()), Some(Part::Setting(setting.name())))
        }
        Outcome::Named { name, .. }
        | Outcome::Unnamed { name, .. }
        | Outcome::VersionRemoved { name, .. }
        | Outcome::Tagged { name, .. }
        | Outcome::Passed { name, .. }
        | Outcome::Renewed { name, .. }
        | Outcome::Unchanged { subject: catalog::Subject::Key { name } }
        | Outcome::Locked { name, .. } => {
            (Whole::Bucket(name.bucket.clone()), Some(Part::Key(name.key.clone())))
        }
        Outcome::Held { blob, holder, .. } => {
            (Whole::Held(*blob), Some(Part::Holder(holder.clone())))
        }
        Outcome::Dropped { blob, holder } => {
            (Whole::Dropped(*blob), holder.clone().map(Part::Holder))
        }
        Outcome::Granted { grant, .. } => (Whole::Token(grant.name.clone()), None),
        Outcome::QuotaSet { account, .. } => (Whole::Quota(account.clone()), None),
        Outcome::IssuerSet { .. } => (Whole::Setting("the issuer"), None),
        Outcome::GroupSet { name, .. } => (Whole::Group(name.clone()), None),
        Outcome::Retention { .. } | Outcome::Setting { setting: Setting::LeastGrace(_) } => {
            (Whole::Retention, None)
        }
        Outcome::Setting { setting: it @ (Setting::DeleteAfter(_) | Setting::LongestLock(_)) } => {
            (Whole::Setting(it.name()), None)
        }
        Outcome::Setting { .. }
        | Outcome::Called { .. }
        | Outcome::Revoked { .. }
        | Outcome::Purged { .. }
        | Outcome::VersionForgotten { .. }
        | Outcome::HoldForgotten { .. }
        | Outcome::Maintenance { .. }
        | Outcome::Saved { .. }
        | Outcome::PieceSaved { .. }
        | Outcome::SnapshotTaken { .. } => return None,
    })
}

/// What an edit is about, for people.
pub fn about(outcome: &Outcome) -> Option<String> {
    subject(outcome).map(describe)
}

fn describe((whole, part): Subject) -> String {
    match (whole, part) {
        (Whole::Bucket(bucket), Some(Part::Key(key))) => format!("{bucket}/{}", key.escape_debug()),
        (Whole::Bucket(bucket), _) => format!("the bucket {bucket}"),
        (Whole::Held(blob) | Whole::Dropped(blob), _) => format!("the holds of blob {blob}"),
        (Whole::Token(name), _) => format!("the token {name:?}"),
        (Whole::Group(name), _) => format!("the group {name:?}"),
        (Whole::Quota(account), _) => format!("the quota of {:?}", account.to_string()),
        (Whole::Setting(name), _) => name.into(),
        (Whole::Retention, _) => "retention".into(),
    }
}

fn tells_of(event: &Event, outcome: &Outcome) -> bool {
    match outcome {
        Outcome::Held { blob, .. } => (event.what, event.id) == (EventKind::Hold, Some(*blob)),
        Outcome::Dropped { blob, .. } => {
            (event.what, event.id) == (EventKind::DropHold, Some(*blob))
        }
        _ => {
            let about = (outcome.bucket(), outcome.name().map(|it| &it.key));
            event.bucket.is_some() && (event.bucket.as_ref(), event.key.as_ref()) == about
        }
    }
}

/// The subjects of the edits that this one would undo.
fn undoes(outcome: &Outcome) -> Vec<Subject> {
    let is_a_change = !matches!(outcome, Outcome::Unchanged { .. } | Outcome::Renewed { .. });
    let Some((whole, part)) = subject(outcome).filter(|_| is_a_change) else { return vec![] };
    // Those may have been changed just so that the version is kept.
    let settings = match outcome {
        Outcome::VersionRemoved { .. } => [Some(BucketSetting::LIFECYCLE), None],
        _ => [
            matches!(outcome, Outcome::Unnamed { removal: Some(it), .. } if it.is_expiry)
                .then_some(BucketSetting::LIFECYCLE),
            replaces_null_version(outcome).then_some(BucketSetting::VERSIONING),
        ],
    };
    let whole = match whole {
        Whole::Held(blob) => Whole::Dropped(blob),
        Whole::Dropped(blob) => Whole::Held(blob),
        same => same,
    };
    let settings =
        settings.into_iter().flatten().map(|it| (whole.clone(), Some(Part::Setting(it))));
    [(whole.clone(), part)].into_iter().chain(settings).collect()
}

fn edits_of(row: &Row) -> impl Iterator<Item = (EditId, &Outcome)> {
    (0..).map(|place| (row.id, place)).zip(&row.outcomes)
}

/// In order, each with whether the ledger has it.
pub async fn each_row(
    remains: &mut Remains,
    mut after: RowId,
    mut visit: impl FnMut(Row, bool),
) -> Result<()> {
    loop {
        let rows = remains.rows_after(Some(after)).await?;
        let Some((last, _)) = rows.last() else { return Ok(()) };
        after = last.id;
        rows.into_iter().for_each(|(row, is_own)| visit(row, is_own));
    }
}

#[derive(Default)]
struct Defeat {
    /// The ledger had the proof already, so an earlier rebuild has dealt with it.
    was_known: bool,
    /// It locks a version whose removal has been confirmed.
    is_removed: bool,
}

fn locked_by(outcome: &Outcome) -> Option<(VersionId, VersionName)> {
    match outcome {
        Outcome::Locked { object, .. } => Some((object.version(), object.version_name())),
        _ => None,
    }
}

fn removes(outcome: &Outcome, (id, name): (VersionId, VersionName)) -> bool {
    matches!(outcome, Outcome::VersionRemoved { version, .. } if *version == id)
        || name == VersionName::Null && replaces_null_version(outcome)
}

fn replaces_null_version(outcome: &Outcome) -> bool {
    match outcome {
        Outcome::Named { object, .. } => object.version_name() == VersionName::Null,
        Outcome::Unnamed { marker, .. } => marker.is_none_or(|it| it.is_null),
        _ => false,
    }
}

/// The record, from where its first branch begins.
struct Survey {
    start: RowId,
    /// The replay begins after this.
    vouched: RowId,
    branches: Branches,
    /// In each branch, the last row that any other may have to give way to.
    rivals: Vec<RowId>,
}

/// Nothing attests a hold, and to keep one loses nothing. So each counts as confirmed, unless it is from
/// before the dropping of one was attested.
fn is_hold(row: &Row, outcome: &Outcome) -> bool {
    row.rebuilt.is_some() && matches!(outcome, Outcome::Held { was_held: None, .. })
}

impl Survey {
    async fn of(remains: &mut Remains, bypassed: &[Bypassed]) -> Result<Survey> {
        let (vouched, mut links) = (remains.edits_vouched().await?, Links::default());
        let (mut with_edits, mut older_forks) = (vec![], vec![]);
        let mut add = |row: &Row, is_own| {
            links.add(row, is_own);
            let has_a_hold = row.outcomes.iter().any(|it| is_hold(row, it));
            with_edits.extend((!row.outcomes.is_empty()).then_some((row.id, has_a_hold)));
        };
        each_row(remains, vouched, |row, is_own| match row.previous {
            fork if fork < vouched && !fork.is_origin() => older_forks.push((row, is_own)),
            _ => add(&row, is_own),
        })
        .await?;
        // Such a branch has missed edits that only the backup has.
        let mut start = vouched;
        for (mut row, is_own) in older_forks {
            // Its first rows are too old to have been collected, so it may have missed any.
            if remains.edit(row.previous).await?.is_none() {
                row.previous = RowId::default();
            }
            start = start.min(row.previous);
            add(&row, is_own);
        }
        if start < vouched {
            let older = |row: Row, _| _ = (row.id <= vouched).then(|| add(&row, true));
            each_row(remains, start, older).await?;
        }
        let branches = links.into_branches(bypassed.into());
        with_edits.retain(|&(id, has_a_hold)| has_a_hold || branches.proof(id) > Proof::None);
        let rivals = branches.last_in_each(with_edits.into_iter().map(|(id, _)| id));
        Ok(Survey { start, vouched, branches, rivals })
    }

    /// No attestation could cover a row of an earlier version, which doesn't name its commit.
    fn may_give_way(&self, row: &Row) -> bool {
        row.rebuilt.is_some()
            && self.branches.proof(row.id) == Proof::None
            && self.rivals.iter().any(|&rival| self.branches.are_apart(row.id, rival))
    }

    /// Names each thing that two copies of the ledger have both confirmed an edit of.
    async fn tell_of_ties(
        &self,
        remains: &mut Remains,
        tell: &(dyn Fn(String) + Sync),
    ) -> Result<()> {
        let ends = self.branches.last_in_each(self.branches.proved());
        if !ends.iter().any(|&one| ends.iter().any(|&other| self.branches.are_apart(one, other))) {
            return Ok(());
        }
        let (mut last, mut told) = (BTreeMap::new(), BTreeSet::new());
        each_row(remains, self.start, |row, _| {
            let is_proved = self.branches.proof(row.id) > Proof::None;
            for it in row.outcomes.iter().filter(|_| is_proved).filter_map(subject).map(describe) {
                let earlier = last.insert(Digest::of(&it), row.id);
                if earlier.is_some_and(|earlier| self.branches.are_apart(earlier, row.id))
                    && told.insert(Digest::of(&it))
                {
                    tell(format!(
                        "Two copies of the ledger have each confirmed an edit of {it}. The later by \
                         their clocks stands"
                    ));
                }
            }
        })
        .await
    }

    /// A purge and a hold look the same whichever copy was the stale one, since nothing attests either.
    /// Only a confirmed edit beside the hold tells, or that no node has the hold.
    async fn held_in_vain(&self, remains: &mut Remains) -> Result<BTreeSet<ContentId>> {
        let (branches, unsaved) = (&self.branches, remains.unsaved_rows().await?);
        let proved = branches.last_in_each(branches.proved());
        let is_stale = |row| {
            branches.proof(row) == Proof::None
                && (unsaved.contains(&row) || proved.iter().any(|&it| branches.are_apart(row, it)))
        };
        let mut purged = BTreeMap::new();
        each_row(remains, self.start, |row, _| {
            for outcome in &row.outcomes {
                match outcome {
                    Outcome::Purged { blob } if !is_stale(row.id) => purged.insert(*blob, row.id),
                    Outcome::Saved { blob } => purged.remove(&blob.id),
                    _ => None,
                };
            }
        })
        .await?;
        let (mut in_vain, mut answered) = (BTreeSet::new(), BTreeSet::new());
        each_row(remains, self.start, |row, _| {
            for outcome in &row.outcomes {
                if let Outcome::Held { blob, .. } = outcome
                    && purged.get(blob).is_some_and(|&it| branches.are_apart(row.id, it))
                {
                    if is_stale(row.id) { &mut in_vain } else { &mut answered }.insert(*blob);
                }
            }
        })
        .await?;
        Ok(&in_vain - &answered)
    }

    /// The edits that give way.
    async fn losers(&self, remains: &mut Remains) -> Result<BTreeMap<EditId, Defeat>> {
        let (mut doubtful, mut losers) = (BTreeMap::<Subject, Vec<_>>::new(), BTreeMap::new());
        each_row(remains, self.vouched, |row, _| {
            for (edit, outcome) in edits_of(&row).filter(|_| self.may_give_way(&row)) {
                undoes(outcome).into_iter().for_each(|it| {
                    doubtful.entry(it).or_default().push((edit, locked_by(outcome)))
                });
            }
        })
        .await?;
        if doubtful.is_empty() {
            return Ok(losers);
        }
        each_row(remains, self.start, |row, is_own| {
            let proof = self.branches.proof(row.id);
            let confirmed =
                row.outcomes.iter().filter(|it| proof > Proof::None || is_hold(&row, it));
            for (winner, it) in confirmed.filter_map(|it| Some((it, subject(it)?))) {
                let all = doubtful.range((it.0.clone(), None)..);
                let all = all.take_while(|((whole, part), _)| {
                    *whole == it.0 && (part.is_none() || it.1.is_none())
                });
                for &(edit, locked) in
                    all.map(|(_, edits)| edits).chain(doubtful.get(&it)).flatten()
                {
                    if self.branches.are_apart(edit.0, row.id) {
                        let defeat: &mut Defeat = losers.entry(edit).or_default();
                        defeat.was_known |= is_own && proof != Proof::New;
                        defeat.is_removed |= locked.is_some_and(|it| removes(winner, it));
                    }
                }
            }
        })
        .await?;
        Ok(losers)
    }
}

/// To be called once the record has been collected and [checked](crate::edits::Record::check).
pub async fn judge(
    remains: &mut Remains,
    progress: &mut Progress,
    bypassed: &[Bypassed],
    tell: &(dyn Fn(String) + Sync),
) -> Result<()> {
    // What an interrupted run had yet to repeat. One that had no verdicts was repeating everything.
    let unfinished = progress.verdicts.take().map(|it| it.to_repeat);
    if progress.is_one_history {
        return Ok(());
    }
    let is_unfinished =
        |edit| unfinished.as_ref().map_or(progress.had_replaced, |it| it.contains(&edit));
    let survey = Survey::of(remains, bypassed).await?;
    survey.tell_of_ties(remains, tell).await?;
    let (losers, mut verdicts) = (survey.losers(remains).await?, Verdicts::default());
    let (mut changed, mut void_versions) = (BTreeSet::new(), BTreeSet::new());
    each_row(remains, survey.vouched, |row, is_own| {
        for (edit, outcome) in edits_of(&row) {
            let is_taken_back = is_own && losers.get(&edit).is_some_and(|it| !it.was_known);
            verdicts.to_take_back.extend(is_taken_back.then_some(edit));
            let stands = match outcome {
                // Its grace may have begun anew in the copy that served.
                Outcome::Purged { .. } | Outcome::VersionForgotten { .. } => {
                    !survey.may_give_way(&row)
                }
                _ if !losers.contains_key(&edit) => true,
                Outcome::Locked { object, .. }
                    if !losers[&edit].is_removed && !void_versions.contains(&object.version()) =>
                {
                    verdicts.only_stronger.insert(edit)
                }
                _ => false,
            };
            if !stands {
                verdicts.overruled.insert(edit);
                if let Outcome::Named { object, .. } = outcome {
                    void_versions.insert(object.version());
                }
            } else if let Some(bucket) = outcome.bucket() {
                let (this, any_key) =
                    (Digest::of(&(bucket, outcome.name().map(|it| &it.key))), Digest::of(bucket));
                // An earlier rebuild may have skipped a row whose proof it lacked.
                let is_due = !is_own
                    || survey.branches.proof(row.id) == Proof::New
                    || is_taken_back
                    || is_unfinished(edit)
                    || changed.contains(&this)
                    || matches!(outcome, Outcome::BucketDeleted { .. })
                        && changed.contains(&any_key);
                changed.extend([this, any_key].into_iter().filter(|_| is_due));
                verdicts.to_repeat.extend((is_own && is_due).then_some(edit));
            }
        }
    })
    .await?;
    if progress.has_every_edit {
        verdicts.held_in_vain = survey.held_in_vain(remains).await?;
    }
    progress.unattested.retain(|&row| survey.branches.proof(row) == Proof::None);
    progress.verdicts = Some(verdicts);
    Ok(())
}
