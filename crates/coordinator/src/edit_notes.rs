//! The notes by which an edit is found to have been overtaken, and those that it leaves for others
//! (rule 9).

use std::{
    net::IpAddr,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use ledger::{Prefetch, Result, Txn};
use protocol::{
    ContentId, RequestId, RpcError, TokenHash,
    catalog::{
        CatalogError, CommittedBlob, Edit, EditClass, Expect, Idempotent, Likeness, Name, Note,
        Order, Placement, Requester, Signed, Stamp, Subject, Subjects,
    },
};
use serde::{Deserialize, Serialize};

use crate::{
    old_signatures::{self, LastEdit, SignedRequest},
    right_of_way,
    tries::{Alike, LATE_AFTER, Left, Try},
};

/// A subject's note. Each edit leaves another pair of numbers, which begin as the time of day.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Edited {
    seconds: u64,
    serial: u32,
    #[serde(default)]
    signed: Option<SystemTime>,
    #[serde(default)]
    token: Option<TokenHash>,
    /// Only a leeway that begins after this time of the ledger's passes the edits so far.
    #[serde(default)]
    steady_since: Option<Duration>,
    /// The last edit's, if that request may make more.
    #[serde(default)]
    request: Option<RequestId>,
    /// The ledger's time of the last edit by any other.
    #[serde(default)]
    by_others: Option<Duration>,
    /// That of the last put, copy or deletion that had no condition.
    #[serde(default)]
    overwritten: Option<Duration>,
    /// That of the last edit's client.
    #[serde(default)]
    address: Option<IpAddr>,
}

impl Edited {
    fn after(last: Option<Edited>, signed: Option<SystemTime>, token: Option<TokenHash>) -> Edited {
        let now = host::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let (seconds, serial) = last.map_or((now.as_secs(), now.subsec_nanos()), |last| {
            (last.seconds, last.serial.wrapping_add(1))
        });
        Edited { seconds, serial, signed, token, ..Edited::default() }
    }

    /// Whether the last edit may have come from the machine that this request has.
    fn may_be_by(&self, requester: Requester) -> bool {
        let addresses = self.address.zip(address_of(requester));
        self.token == requester.token && addresses.is_none_or(|(its, ours)| its == ours)
    }

    /// For a subject whose last note has not been read.
    pub fn barrier(txn: &Txn) -> Edited {
        Edited { steady_since: Some(txn.now()), ..Edited::after(None, None, None) }
    }

    /// For a subject that any leeway passes, whether or not the ledger's clock has been seen to run.
    pub fn passable() -> Edited {
        Edited { steady_since: Some(Duration::ZERO), ..Edited::default() }
    }
}

fn address_of(requester: Requester) -> Option<IpAddr> {
    requester.request?.address
}

/// See [`Note::of_written_by`].
#[derive(Serialize, Deserialize)]
pub(crate) struct Written<T> {
    pub by: Try,
    pub outcome: T,
}

/// What the catalog says of an edit before it is decided.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Prospect {
    #[default]
    Open,
    /// It is going to be refused, so it may as well be a copy of a request that was.
    Refused,
    /// And tools send it all the time, just in case. So it gets its refusal however old it is.
    Moot,
    /// Its gateway has refused it.
    RefusedAtOnce,
}

#[derive(PartialEq)]
pub enum Standing {
    New,
    /// It may be a late try, but can count as made just before a write that came while it waited.
    Earlier,
    /// It may be a late try, but would give these subjects the values that they have.
    Excused(Vec<Note>),
    Overtaken,
    /// For good, since its client's retry would be taken for a new write.
    Refused(CatalogError),
}

/// By default it reads and leaves none.
#[derive(Default)]
pub struct EditNotes {
    /// When its idempotency key was.
    issued: Duration,
    requester: Requester,
    subjects: Subjects,
    versions: Vec<Note>,
    may_take_hours: bool,
    /// `None` if it has a condition.
    value: Option<[u8; 32]>,
    write: Option<(Name, Expect)>,
    /// If it is signed. A client that retries by itself gives each try another ID.
    alike: Vec<Likeness>,
    /// The same, among writes that have its condition.
    alike_in_condition: Vec<Likeness>,
    pub prospect: Prospect,
    /// If it is carried out, its client gets a version or a delete marker with a new ID.
    pub makes_version: bool,
    /// If it is only answered, its client gets the ID of one that is there.
    pub shares_version: bool,
    /// The name whose tags or locks it changes.
    pub gives_way_to: Option<Note>,
    /// Its request may make other edits of the same subjects, which don't overtake it.
    pub is_one_of_several: bool,
    /// The note of what an earlier try has [`Written`], if this one is to get its outcome.
    pub earlier_write: Option<Note>,
    /// That of an upload with no condition.
    pub place: Placement,
    /// The names that it puts or deletes with no condition.
    pub overwrites: Vec<Note>,
    /// There is one of those, and [`Standing::Earlier`] is open to it.
    pub may_be_made_earlier: bool,
}

impl EditNotes {
    pub fn of<E: Edit>(call: &Idempotent<E>) -> EditNotes {
        let (requester, edit) = (call.requester(), &call.1);
        let signed = requester.order.and_then(|order| order.signed);
        let mut subjects = edit.subjects();
        subjects.polled.extend(edit.write().map(|it| Note::of_refused(requester.token, it.0)));
        let alike = signed.map_or(vec![], |_| Likeness::all_of(requester.token, edit));
        let alike_in_condition =
            alike.iter().filter_map(|it| with_condition(it, edit.write()?.1)).collect();
        EditNotes {
            issued: call.0.issued(),
            requester,
            subjects,
            may_take_hours: edit.upload().is_some(),
            value: edit.value().filter(|_| edit.class() != EditClass::Conditional),
            write: edit.write().map(|(name, expect)| (name.clone(), expect.clone())),
            alike,
            alike_in_condition,
            ..EditNotes::default()
        }
    }

    /// If that is for its condition, it is no retry of a write that has another.
    pub fn refuse_at_once(&mut self) {
        self.prospect = Prospect::RefusedAtOnce;
        if !self.alike_in_condition.is_empty() {
            self.alike = std::mem::take(&mut self.alike_in_condition);
        }
    }

    fn likenesses(&self) -> impl Iterator<Item = &Likeness> {
        self.alike.iter().chain(&self.alike_in_condition)
    }

    /// For a version that only the catalog can name, such as a key's current one.
    pub fn edit_too(&mut self, version: Note) {
        self.versions.push(version);
    }

    /// For a key that only the catalog can name.
    pub fn tell_of(&mut self, name: Option<Name>) {
        self.subjects.told_of.extend(name.map(|name| Subject::Key { name }));
    }

    pub async fn record_unchanged(&self, txn: &mut Txn, earlier_outcomes: usize) -> Result<()> {
        txn.record_unchanged(earlier_outcomes, &self.subjects.told_of).await
    }

    /// A version's ID never comes back, so to remove one that has gone undoes nothing.
    pub fn leave_out(&mut self, version: Note) {
        self.subjects.removed.retain(|it| *it != version);
        self.alike.retain(|it| it.thing != version);
    }

    /// For a subject whose note also tells of refusals, though only a change at this time would be undone.
    pub fn pass_unless_changed(&mut self, subject: Note, changed: Option<Duration>) {
        if changed < self.requester.order.map(|it| it.since.issued()) {
            self.subjects.undone.retain(|it| *it != subject);
        }
    }

    pub fn to_read(&self) -> Vec<Note> {
        let mut notes = self.subjects.all_undone();
        notes.extend(
            self.subjects.all_edited().into_iter().filter(|_| self.steady_since().is_some()),
        );
        notes.extend(&self.subjects.polled);
        notes.extend(self.likenesses().map(|it| it.note));
        notes.extend(self.signed().map(|_| Note::of_rebuild()));
        notes.extend(self.refused_try().map(|it| it.0));
        notes.extend(self.unsigned_write().map(|it| it.0));
        notes.extend(self.note_of_old_signature());
        notes
    }

    pub fn bucket_to_read(&self) -> Option<Prefetch> {
        self.write.as_ref().map(|(name, _)| Prefetch::deleted_bucket(&name.bucket))
    }

    /// If its signature is old, or it may be the retry of a request whose signature was.
    fn note_of_old_signature(&self) -> Option<Note> {
        let is_of_use =
            self.signed()?.lag() > LATE_AFTER || self.try_number().is_some_and(|it| it != 1);
        is_of_use.then(|| Note::of_old_signature(self.requester.token, &self.alike))
    }

    pub fn order(&self) -> Option<Order> {
        self.requester.order
    }

    fn signed(&self) -> Option<Signed> {
        self.requester.order?.signed
    }

    fn steady_since(&self) -> Option<Duration> {
        self.requester.order?.steady_since
    }

    fn shared_request(&self) -> Option<RequestId> {
        Some(self.requester.request.filter(|_| self.is_one_of_several)?.id)
    }

    fn unsigned_write(&self) -> Option<(Note, Try)> {
        let ((attempt, this), (name, _)) = Try::of(self.requester).zip(self.write.as_ref())?;
        let note = Note::of_written_by(attempt, self.requester.token, name);
        this.signed.is_none().then_some((note, this))
    }

    fn refused_try(&self) -> Option<(Note, Try)> {
        let ((attempt, this), (name, _)) = Try::of(self.requester).zip(self.write.as_ref())?;
        Some((Note::of_refused_to(attempt, self.requester.token, name), this))
    }

    /// The HTTP API has three ways to give a key a blob: its bytes, its parts or its ID. A call's tries may
    /// take any, and they have different [contents](protocol::catalog::About::content). S3's calls keep to one.
    pub async fn find_earlier_write(&mut self, txn: &mut Txn, blob: ContentId) -> Result<()> {
        if let Some((note, this)) = self.unsigned_write()
            && let Some(Written { by, outcome }) = txn.noted::<Written<CommittedBlob>>(note).await?
            && this.retries(by)
            && outcome.object.is_some_and(|it| it.blob == blob)
        {
            self.earlier_write = Some(note);
        }
        Ok(())
    }

    /// Fails for as long as it has to [give way](right_of_way). Its gateway asks again.
    pub async fn check_is_its_turn(&self, txn: &mut Txn) -> Result<()> {
        let Some((name, order)) = self.gives_way_to.zip(self.requester.order) else {
            return Ok(());
        };
        let has_waited = order.worked_for.saturating_add(txn.now().saturating_sub(self.issued));
        match right_of_way::must_wait(txn, name, has_waited).await? {
            true => Err(RpcError::unavailable("a write of the key goes first").into()),
            false => Ok(()),
        }
    }

    pub async fn standing(&self, txn: &mut Txn) -> Result<Standing> {
        if self.follows_its_refusal(txn).await? {
            return Ok(Standing::Overtaken);
        }
        if let Some(standing) = self.after_deletion_of_bucket(txn).await? {
            return Ok(standing);
        }
        // After a 503 the client of a passed upload would send the old bytes again, as the latest of all.
        if self.place != Placement::Last && !self.order().is_some_and(|it| it.is_since_given) {
            return Ok(match self.began_after_its_retry(txn).await? {
                true => Standing::Refused(CatalogError::Superseded),
                false => Standing::New,
            });
        }
        let standing = self.standing_by_edits(txn).await?;
        // One that is refused anyway is noted too, so that a slow clock needs only one retry.
        let excused = if let Standing::Excused(it) = &standing { &it[..] } else { &[] };
        Ok(if self.may_be_held_up(txn, excused).await? { Standing::Overtaken } else { standing })
    }

    /// By the edits since it came to its gateway, and by the requests that are like it.
    async fn standing_by_edits(&self, txn: &mut Txn) -> Result<Standing> {
        if self.is_overtaken(txn).await? {
            return Ok(Standing::Overtaken);
        }
        let Some(signed) = self.signed().filter(|_| self.prospect != Prospect::Moot) else {
            return Ok(Standing::New);
        };
        let (mut excused, mut is_signed_alike) = (vec![], true);
        for likeness in self.likenesses() {
            let Some(retry) = self.retry_before(txn, signed, likeness).await? else { continue };
            if !retry.left.is(self.left_of(txn, &likeness.subjects).await?) {
                let is_earlier = self.was_overwritten_while_waiting(txn).await?;
                return Ok(if is_earlier { Standing::Earlier } else { Standing::Overtaken });
            }
            excused.push(likeness.thing);
            is_signed_alike &= retry.signature.is_none() || retry.signature == signed.signature;
        }
        if is_from_before_a_rebuild(txn, signed).await? {
            return Ok(Standing::Overtaken);
        }
        let is_sent_again = is_signed_alike && signed.age > LATE_AFTER;
        Ok(if excused.is_empty() { Standing::New } else { self.excuse(is_sent_again, excused) })
    }

    /// A write was meant for the bucket that had the name when it came, and not for one that was made since.
    async fn after_deletion_of_bucket(&self, txn: &mut Txn) -> Result<Option<Standing>> {
        let Some(((name, _), order)) = self.write.as_ref().zip(self.order()) else {
            return Ok(None);
        };
        let deleted = txn.last_deletion_of_bucket(&name.bucket).await?;
        // A rebuild may have set the ledger's clock back.
        let Some(deleted) = deleted.filter(|&it| it <= txn.now()) else { return Ok(None) };
        Ok(if order.came.is_some_and(|it| deleted > it.by + Stamp::STALL) {
            Some(Standing::Refused(CatalogError::NoSuchBucket))
        } else {
            let is_remade = deleted > order.since.issued() && txn.has_bucket(&name.bucket).await?;
            is_remade.then_some(Standing::Overtaken)
        })
    }

    /// Whether it was a late try already at its first byte. It must not go between its retry's successors.
    async fn began_after_its_retry(&self, txn: &mut Txn) -> Result<bool> {
        let Some(signed) = self.signed().filter(|_| !self.may_take_hours) else { return Ok(false) };
        let came = self.issued.saturating_sub(signed.taken);
        let this = Alike {
            old_signature: None,
            ..self.as_alike(Signed { taken: Duration::ZERO, ..signed }, came)
        };
        for Likeness { note, .. } in &self.alike {
            if txn
                .noted::<Alike>(*note)
                .await?
                .is_some_and(|it| it.came[0] < came && it.may_have_retried(this))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Asks [`old_signatures`]. A write's condition protects a later value by itself, and so does the place of an
    /// upload in parts.
    async fn may_be_held_up(&self, txn: &mut Txn, excused: &[Note]) -> Result<bool> {
        let Some(signed) = self.signed() else { return Ok(false) };
        let names_a_value =
            |it: &(Name, Expect)| !matches!(it.1, Expect::Anything | Expect::Something);
        let is_open = self.prospect == Prospect::Open
            && !self.write.as_ref().is_some_and(names_a_value)
            && !self.may_take_hours;
        let things = self.alike.iter().map(|it| it.thing).filter(|it| !excused.contains(it));
        let things = Vec::from_iter(things);
        let Some(note) = self.note_of_old_signature().filter(|_| is_open && !things.is_empty())
        else {
            return Ok(false);
        };
        let this = SignedRequest {
            signed: signed.date,
            lag: signed.lag(),
            came: txn.now().saturating_sub(signed.taken),
            decided: txn.now(),
            call: self.order().and_then(|it| Some(it.attempt?.call)),
        };
        let mut edits = vec![];
        for thing in things.into_iter().filter(|_| this.is_old()) {
            if let Some((last, at)) =
                txn.noted::<Edited>(thing).await?.zip(txn.noted_at(thing).await?)
            {
                let signed_by_own = last.signed.filter(|_| last.may_be_by(self.requester));
                edits.push(LastEdit { at, signed_by_own });
            }
        }
        let verdict = this.judge(&edits, txn.noted(note).await?);
        if verdict == old_signatures::Verdict::RefuseAndNote {
            txn.note(note, &this);
        }
        Ok(verdict != old_signatures::Verdict::Pass)
    }

    pub fn excuse_all(&self) -> Standing {
        Standing::Excused(self.subjects.all_edited())
    }

    /// Two calls must not share a version, since either may remove its own. So one that can get its own by
    /// trying again has to. A first try isn't carried out, as some clients give each try another ID.
    /// One with no ID counts as the same call only if it comes late with the very same signature.
    fn excuse(&self, is_sent_again: bool, subjects: Vec<Note>) -> Standing {
        match self.try_number() {
            _ if !self.makes_version && !self.shares_version => Standing::Excused(subjects),
            None if is_sent_again => Standing::Excused(subjects),
            Some(0 | 2..) if self.makes_version => Standing::New,
            _ if self.makes_version && self.came_promptly() => Standing::New,
            _ => Standing::Overtaken,
        }
    }

    /// Whether its gateway had all of it soon after it was signed. Then it is only the cluster that is slow.
    fn came_promptly(&self) -> bool {
        self.signed().zip(self.requester.order).is_some_and(|(Signed { age, taken, .. }, order)| {
            age.saturating_add(taken.saturating_sub(order.worked_for)) <= LATE_AFTER
        })
    }

    /// Whether it came promptly, and a write that would have replaced its value has surely followed that.
    async fn was_overwritten_while_waiting(&self, txn: &mut Txn) -> Result<bool> {
        // Only a checked stamp rules out a pause, in which that write may have come first.
        let came = self.order().and_then(|it| it.steady_since.and(it.came));
        let is_open = self.may_be_made_earlier && self.came_promptly();
        let Some((came, &name)) = came.zip(self.overwrites.first()).filter(|_| is_open) else {
            return Ok(false);
        };
        Ok(txn.noted::<Edited>(name).await?.is_some_and(|it| it.overwritten > Some(came.by)))
    }

    async fn follows_its_refusal(&self, txn: &mut Txn) -> Result<bool> {
        let Some((note, this)) = self.refused_try().filter(|_| self.prospect == Prospect::Open)
        else {
            return Ok(false);
        };
        Ok(txn.noted(note).await?.is_some_and(|refused| !this.may_follow(refused)))
    }

    fn try_number(&self) -> Option<u32> {
        Some(self.requester.order?.attempt?.number)
    }

    async fn is_overtaken(&self, txn: &mut Txn) -> Result<bool> {
        let Some(Order { since, leeway, worked_for, .. }) = self.requester.order else {
            return Ok(false);
        };
        let is_held_up = txn.now() > since.issued() + Order::MOST_LEEWAY;
        for &note in self.subjects.undone.iter().chain(&self.subjects.removed) {
            if self.has_been_edited(txn, note, since.issued(), leeway).await? {
                return Ok(true);
            }
        }
        let mut has_claimed = false;
        for &(whole, part) in &self.subjects.implied {
            if self.has_been_edited(txn, part, since.issued(), leeway).await? {
                right_of_way::claim(txn, whole);
                has_claimed = true;
            }
        }
        if has_claimed {
            return Ok(true);
        }
        if self.prospect == Prospect::Open {
            let leeway = if is_held_up { Duration::ZERO } else { Order::MOST_LEEWAY };
            for &note in &self.subjects.polled {
                if self.has_been_edited(txn, note, since.issued(), leeway).await? {
                    return Ok(true);
                }
            }
        }
        let excused = if self.may_take_hours { worked_for } else { Duration::ZERO };
        Ok(txn.had_forgotten(since, excused))
    }

    /// A leeway is meant as real time, so it holds only where the ledger's clock has been seen to run.
    async fn has_been_edited(
        &self,
        txn: &mut Txn,
        subject: Note,
        since: Duration,
        leeway: Duration,
    ) -> Result<bool> {
        let Some(last) = txn.noted::<Edited>(subject).await? else { return Ok(false) };
        let at = self.edited_by_others(txn, subject, &last).await?;
        let leeway = match last.steady_since {
            Some(steady) if steady < since => leeway.min(Order::MOST_LEEWAY),
            _ => Duration::ZERO,
        };
        Ok(at > Some(since + leeway))
    }

    async fn edited_by_others(
        &self,
        txn: &mut Txn,
        subject: Note,
        last: &Edited,
    ) -> Result<Option<Duration>> {
        match last.request {
            own @ Some(_) if own == self.shared_request() => Ok(last.by_others),
            _ => txn.noted_at(subject).await,
        }
    }

    /// A like request that has been answered and may have been its retry, by their signatures' dates.
    async fn retry_before(
        &self,
        txn: &mut Txn,
        signed: Signed,
        Likeness { note, subjects, .. }: &Likeness,
    ) -> Result<Option<Alike>> {
        let Some(last) = txn.noted::<Alike>(*note).await? else { return Ok(None) };
        let mut this = self.as_alike(signed, self.issued);
        if last.request.is_some() && last.request == this.request {
            return Ok(None);
        }
        // If nothing has happened since its last byte, it is no later for having waited in the cluster.
        if let Some(Order { came: Some(came), worked_for, .. }) = self.order()
            && !was_any_noted_after(txn, &[subjects, &[*note][..]].concat(), came.after).await?
        {
            let taken = signed.taken.saturating_sub(worked_for);
            this =
                self.as_alike(Signed { taken, ..signed }, self.issued.saturating_sub(worked_for));
        }
        // One who is told that there is no bucket makes it and puts again, which may take long. If nothing
        // has happened meanwhile, that put may as well have ended when it began.
        if last.is_poll && !was_any_noted_after(txn, subjects, this.came[0]).await? {
            this = self.as_alike(Signed { taken: Duration::ZERO, ..signed }, this.came[0]);
        }
        // The date stands in for the ledger's clock. Where that has been seen to run, a leap is a step.
        if self.steady_since().is_some_and(|it| it <= last.came[1]) {
            let most = this.came[1].saturating_sub(last.came[1]) + Stamp::STALL;
            this.came[2] = this.came[2].min(last.came[2].saturating_add(most));
        }
        // A slow clock's signatures are all old, and are the same within a second. Then so are
        // the dates of what comes between them.
        let is_ours = |it: Edited| it.signed == Some(signed.date) && it.may_be_by(self.requester);
        if !has_edit_by_another(txn, subjects, is_ours, last.came[1]).await? {
            this.old_signature = None;
        }
        Ok(last.may_have_retried(this).then_some(last))
    }

    fn as_alike(
        &self,
        Signed { date, taken, signature, age, came }: Signed,
        issued: Duration,
    ) -> Alike {
        let now = came.and_then(|it| it.checked_add(taken)).unwrap_or_else(host::now);
        let now = now.duration_since(UNIX_EPOCH).unwrap_or_default();
        Alike {
            signed: date,
            came: [issued.saturating_sub(taken), issued, now],
            left: Left(None),
            old_signature: signature.filter(|_| age.saturating_add(taken) > LATE_AFTER),
            is_poll: self.prospect == Prospect::RefusedAtOnce,
            signature,
            request: self.shared_request(),
        }
    }

    /// With its subjects as they are now.
    pub async fn left(&self, txn: &mut Txn) -> Result<Left> {
        // Not those of versions that it removes, which its next try leaves out.
        let mut subjects = self.subjects.all_undone();
        subjects.retain(|it| !self.subjects.removed.contains(it));
        self.left_of(txn, &subjects).await
    }

    async fn left_of(&self, txn: &mut Txn, subjects: &[Note]) -> Result<Left> {
        let Some(value) = self.value else { return Ok(Left(None)) };
        let mut left = blake3::Hasher::new_keyed(&value);
        for note in subjects {
            // It is stored. So while only `undone` have notes, it is what version 11 works out.
            let blank = || self.subjects.undone.contains(note).then(Edited::default);
            if let Some(Edited { seconds, serial, .. }) = txn.noted(*note).await?.or_else(blank) {
                left.update(&seconds.to_le_bytes()).update(&serial.to_le_bytes());
            }
        }
        Ok(Left(Some(left.finalize().into())))
    }

    pub async fn note_success(&self, txn: &mut Txn, is_carried_out: bool) -> Result<()> {
        // To read a note that was not prefetched takes a round trip. With none, no leeway passes this edit.
        let undone = self.subjects.all_undone();
        let (known, others): (Vec<Note>, _) =
            self.versions.iter().partition(|it| undone.contains(it));
        let overwritten = if is_carried_out { &self.overwrites[..] } else { &[] };
        self.note_subjects(txn, &[self.subjects.all_edited(), known].concat(), overwritten).await?;
        others.into_iter().for_each(|it| txn.note(it, &Edited::barrier(txn)));
        self.note_likeness(txn, true).await
    }

    pub fn note_outcome(&self, txn: &mut Txn, outcome: &impl Serialize) {
        if let Some(((attempt, by), (name, _))) = Try::of(self.requester).zip(self.write.as_ref()) {
            let note = Note::of_written_by(attempt, self.requester.token, name);
            txn.note(note, &Written { by, outcome });
        }
    }

    /// A write that is refused is no edit of its key: some clients send those without a pause.
    pub async fn note_refusal(&self, txn: &mut Txn) -> Result<()> {
        let mut subjects = vec![];
        if let Some((name, expect)) = &self.write {
            subjects.push(Note::of_refused(self.requester.token, name));
            if matches!(expect, Expect::Nothing) && txn.object(name).await?.is_some() {
                subjects.push(Note::of_found(&name.bucket, &name.key));
            }
        }
        if self.write.is_none() {
            subjects.extend(self.subjects.all_edited());
        }
        self.note_subjects(txn, &subjects, &[]).await?;
        if let Some((note, this)) = self.refused_try()
            && txn.noted(note).await?.is_none_or(|refused| this.may_follow(refused))
        {
            txn.note(note, &this);
        }
        self.note_likeness(txn, false).await
    }

    async fn note_subjects(
        &self,
        txn: &mut Txn,
        subjects: &[Note],
        overwritten: &[Note],
    ) -> Result<()> {
        let undone = self.subjects.all_undone();
        for &note in subjects {
            let request = self.shared_request();
            let needs_last =
                self.steady_since().is_some() || request.is_some() || undone.contains(&note);
            let last = if needs_last { txn.noted::<Edited>(note).await? } else { None };
            let of_earlier = last.as_ref().map_or(Some(Duration::ZERO), |it| it.steady_since);
            let of_all =
                self.steady_since().zip(of_earlier).map(|(this, earlier)| this.max(earlier));
            let steady_since = Some(of_all.unwrap_or(Duration::MAX).min(txn.now()));
            let by_others = match last.as_ref().filter(|_| request.is_some()) {
                Some(last) => self.edited_by_others(txn, note, last).await?,
                None => None,
            };
            let overwritten = match overwritten.contains(&note) {
                true => Some(txn.now()),
                false => last.as_ref().and_then(|it| it.overwritten),
            };
            let edited = Edited::after(last, self.signed().map(|it| it.date), self.requester.token);
            let address = address_of(self.requester);
            let edited =
                Edited { steady_since, request, by_others, overwritten, address, ..edited };
            txn.note(note, &edited);
        }
        Ok(())
    }

    pub async fn note_likeness(&self, txn: &mut Txn, has_succeeded: bool) -> Result<()> {
        let Some(signed) = self.signed() else { return Ok(()) };
        for Likeness { note, subjects, .. } in &self.alike {
            // One that was refused has left another's value, which its like would undo.
            let left = if has_succeeded { self.left_of(txn, subjects).await? } else { Left(None) };
            let last = txn.noted(*note).await?;
            txn.note(*note, &Alike { left, ..self.as_alike(signed, self.issued) }.after(last));
        }
        Ok(())
    }
}

/// A rebuild has forgotten the notes, so the client's clock has to be believed.
async fn is_from_before_a_rebuild(txn: &mut Txn, signed: Signed) -> Result<bool> {
    let age = signed.age.saturating_add(signed.taken);
    let rebuilt = txn.noted::<Duration>(Note::of_rebuild()).await?;
    Ok(rebuilt.is_some_and(|at| age > txn.now().saturating_sub(at) + LATE_AFTER))
}

fn with_condition(like: &Likeness, expect: &Expect) -> Option<Likeness> {
    let condition = match expect {
        Expect::Anything | Expect::NoOther => return None,
        Expect::Nothing => "nothing".into(),
        Expect::Something => "something".into(),
        Expect::Etag(etag) => format!("etag {etag}"),
    };
    let note = Note(blake3::keyed_hash(&like.note.0, condition.as_bytes()).into());
    Some(Likeness { note, thing: like.thing, subjects: like.subjects.clone() })
}

async fn was_any_noted_after(txn: &mut Txn, subjects: &[Note], time: Duration) -> Result<bool> {
    for &note in subjects {
        if txn.was_noted_after(note, time).await? {
            return Ok(true);
        }
    }
    Ok(false)
}

async fn has_edit_by_another(
    txn: &mut Txn,
    subjects: &[Note],
    is_ours: impl Fn(Edited) -> bool,
    since: Duration,
) -> Result<bool> {
    let since = since.saturating_sub(Duration::from_millis(1));
    for &note in subjects {
        let is_another = txn.noted::<Edited>(note).await?.is_some_and(|it| !is_ours(it));
        if is_another && txn.was_noted_after(note, since).await? {
            return Ok(true);
        }
    }
    Ok(false)
}

#[cfg(test)]
mod tests {
    use protocol::encoding::{decode, encode};

    use super::*;

    #[test]
    fn an_earlier_versions_note_of_a_subject_can_be_read() {
        let note: Edited = decode(&encode(&(UNIX_EPOCH + Duration::new(7, 9)))).unwrap();
        assert_eq!((note.seconds, note.serial, note.signed), (7, 9, None));
    }
}
