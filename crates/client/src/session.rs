//! The client's session with the ledger: its leases of extents, and its uploads.
//!
//! Each renewal lists all that is still in use, and the ledger closes or drops the rest. So an
//! abandoned upload needs no message of its own, and no lost message leaks anything.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use protocol::{
    Cause, Code, Epoch, Lease, Moment, MultipartId, UploadId, Volume,
    catalog::CatalogError,
    fleet::{Fleet, Settings},
    to_coordinator::{Renew, Renewed},
};
use tokio::{
    sync::Notify,
    time::{Instant, sleep, timeout},
};

use crate::{
    Client, Error, LEDGER_TIMEOUT, PAUSE, Result, SILENT_AFTER, may_pass,
    numbering::{Numbering, Source, Ticket, Writer},
    outage,
};

pub struct Session {
    id: protocol::Session,
    state: Arc<Mutex<State>>,
    renew_now: Notify,
    renewed: Notify,
    failed: Notify,
}

#[derive(Default)]
struct State {
    numbering: Numbering,
    /// The ledger has no more leases to give in some volume.
    exhausted: bool,
    fill: f64,
    has_losses: bool,
    /// Why the coordinator would confirm no upload.
    refusal: Option<String>,
    /// By serial number.
    uploads: BTreeMap<u64, Writer>,
    next_upload: u64,
    /// Those of them that have had a stripe certified, and those that have lost it since.
    with_stripes: BTreeSet<u64>,
    expired: BTreeSet<u64>,
    /// The leases for which the nodes may have no mark.
    unmarked: BTreeSet<Lease>,
    /// That of the last renewal.
    moment: Option<Moment>,
    /// Why the last renewal failed, if it did.
    rpc_error: Option<Error>,
    /// When the renewal that is under way began, and when the last ended that failed or was late.
    renewing_since: Option<Instant>,
    last_away: Option<Instant>,
    /// When the last renewal ended, well or not.
    last_ended: Option<Instant>,
}

impl State {
    fn is_away(&self) -> bool {
        self.rpc_error.is_some()
            || self.renewing_since.is_some_and(|it| it.elapsed() > outage::SILENT_AFTER)
    }
}

/// The name of an upload, or of one request of an upload in parts. When this is dropped, so are
/// the stripes that no blob or part has taken.
pub struct Claim {
    pub id: UploadId,
    pub source: Source,
    state: Arc<Mutex<State>>,
}

impl Claim {
    /// Fails if the ledger has dropped the upload's stripes, so that the rest would be of no use.
    pub fn check(&self) -> Result<()> {
        match self.state.lock().expired.contains(&self.id.serial) {
            true => Err(CatalogError::Expired.into()),
            false => Ok(()),
        }
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let mut state = self.state.lock();
        state.uploads.remove(&self.id.serial);
        state.with_stripes.remove(&self.id.serial);
        state.expired.remove(&self.id.serial);
        if let writer @ Writer::Request(_) = self.source.writer {
            state.numbering.end(writer, Instant::now());
        }
    }
}

impl Session {
    pub fn new() -> Session {
        let id = protocol::Session(rand::random());
        let (state, renew_now, renewed, failed) = Default::default();
        Session { id, state, renew_now, renewed, failed }
    }

    /// Fails if no new upload could be given an extent.
    pub fn check_numbers(&self) -> Result<()> {
        let state = self.state.lock();
        match (state.numbering.has_extents(), state.exhausted) {
            (true, _) => Ok(()),
            (false, true) => Err(exhausted()),
            (false, false) => {
                Err(Error::unavailable(Cause::Coordinator, "no extents are leased yet"))
            }
        }
    }

    /// Fails if the last renewal did. It takes a transaction like one that certifies.
    pub fn check_renewed(&self) -> Result<()> {
        self.state.lock().rpc_error.clone().map_or(Ok(()), Err)
    }

    pub async fn next_renewal(&self) {
        let renewed = self.renewed.notified();
        self.renew_now.notify_one();
        renewed.await
    }

    /// Waits for a renewal to end if none has for so long, as after a pause. The ledger may then have
    /// closed every lease, and nodes may delete a stripe of one before it can be read back.
    async fn wake_up(&self, session_timeout: Duration) {
        let (renewed, failed) = (self.renewed.notified(), self.failed.notified());
        if self.state.lock().last_ended.is_some_and(|it| it.elapsed() > session_timeout) {
            self.renew_now.notify_one();
            tokio::select! {
                biased;
                () = renewed => {}
                () = failed => {}
            }
        }
    }

    /// Waits until that is so, and says why.
    pub async fn failure_to_renew(&self) -> Error {
        loop {
            let failed = self.failed.notified();
            match self.check_renewed() {
                Ok(()) => failed.await,
                Err(why) => return why,
            }
        }
    }

    /// Waits for one that no wait mends.
    pub async fn lasting_failure(&self) -> Error {
        loop {
            let failed = self.failed.notified();
            match self.check_renewed() {
                Err(why) if !may_pass(&why) => return why,
                _ => failed.await,
            }
        }
    }

    /// Whether the last renewal has failed, or the next is late.
    pub fn is_away(&self) -> bool {
        self.state.lock().is_away()
    }

    pub fn was_away_since(&self, time: Instant) -> bool {
        let state = self.state.lock();
        state.is_away() || state.last_away >= Some(time)
    }

    pub fn why_away(&self) -> Error {
        match &self.state.lock().rpc_error {
            Some(Error::Unavailable(cause, why)) => cannot_save(*cause, why),
            Some(rpc_error) => cannot_save(Cause::Coordinator, rpc_error),
            None => cannot_save(Cause::Coordinator, "the ledger doesn't answer"),
        }
    }

    pub fn knows_of_losses(&self) -> bool {
        self.state.lock().has_losses
    }

    /// Fails if the fleet is as full as this mark, when requests that have begun may finish, or if
    /// the ledger takes no uploads.
    pub fn check_room(&self, mark: f64) -> Result<()> {
        if let Some(why) = &self.state.lock().refusal {
            return Err(Error::unavailable(Cause::Other, why));
        }
        let fill = self.state.lock().fill;
        if fill < mark {
            return Ok(());
        }
        let [fill, mark] = [fill, mark].map(|share| 100.0 * share);
        Err(Error::Unavailable(
            Cause::Full,
            format!(
                "the fleet is {fill:.0}% full, and takes no uploads from {mark:.0}%, to leave room \
                 for repair; an operator must add nodes or delete blobs"
            ),
        ))
    }

    /// The same, but asks the ledger before it refuses, so that uploads work as soon as `status`
    /// shows room.
    pub async fn confirm_room(&self, mark: f64) -> Result<()> {
        // Twice, since the first answer may be to a renewal that was already under way.
        for _ in 0..2 {
            if self.check_room(mark).is_ok() || self.check_renewed().is_err() {
                break;
            }
            let renewed = self.renewed.notified();
            self.renew_now.notify_one();
            timeout(SILENT_AFTER, renewed).await.ok();
        }
        self.check_room(mark)
    }

    pub fn id(&self) -> protocol::Session {
        self.id
    }

    pub fn begin_upload(&self, part_of: Option<MultipartId>) -> Claim {
        let mut state = self.state.lock();
        let serial = state.next_upload;
        let writer = part_of.map_or(Writer::Request(serial), Writer::Multipart);
        state.next_upload += 1;
        state.uploads.insert(serial, writer);
        Claim {
            id: UploadId { session: self.id, serial },
            source: writer.into(),
            state: self.state.clone(),
        }
    }

    pub fn note_certified(&self, UploadId { serial, .. }: UploadId) {
        let mut state = self.state.lock();
        if state.uploads.contains_key(&serial) {
            state.with_stripes.insert(serial);
        }
    }

    /// The upload has been completed or aborted. Other gateways learn that from its silence.
    pub fn end_multipart(&self, id: MultipartId) {
        self.state.lock().numbering.end(Writer::Multipart(id), Instant::now());
    }

    async fn ticket(
        &self,
        source: Source,
        len: usize,
        code: Code,
        volumes: impl Fn() -> Result<Arc<[Volume]>>,
    ) -> Result<Ticket> {
        let wait = async {
            loop {
                let renewed = self.renewed.notified();
                match self.try_ticket(source, len, code, &volumes()?)? {
                    Some(ticket) => return Ok(ticket),
                    None => renewed.await,
                }
            }
        };
        timeout(LEDGER_TIMEOUT, wait).await.map_err(|_| self.why_away())?
    }

    fn try_ticket(
        &self,
        source: Source,
        len: usize,
        code: Code,
        volumes: &[Volume],
    ) -> Result<Option<Ticket>> {
        let mut state = self.state.lock();
        let ticket = state.numbering.take(source, len, code, volumes, Instant::now());
        if state.exhausted {
            return ticket.map(Some).ok_or_else(exhausted);
        }
        if ticket.as_ref().is_none_or(|ticket| state.numbering.runs_short(ticket.id.volume)) {
            self.renew_now.notify_one();
        }
        Ok(ticket)
    }

    /// The ledger has refused this number, so the rest of its lease is of no use either.
    pub fn give_up(&self, ticket: &Ticket) {
        self.state.lock().numbering.give_up(Lease::of(ticket.id));
    }

    fn renewal(&self, fleet: &Fleet) -> Renew {
        let State { numbering, uploads, next_upload, .. } = &mut *self.state.lock();
        let active = uploads.values().copied().collect();
        numbering.end_idle(&active, longest_pause(&fleet.settings), Instant::now());
        Renew {
            session: self.id,
            leases: numbering.leases_in_use(),
            wanted: fleet.volumes().filter(|&volume| numbering.runs_short(volume)).collect(),
            uploads: uploads.keys().copied().collect(),
            next_upload: *next_upload,
            unreachable: BTreeSet::new(),
        }
    }
}

/// How long an upload in parts keeps its extent between requests. A slow editor's parts, spread
/// over many gateways, reach each minutes apart. But garbage in the lease's later extents waits
/// meanwhile, so it is no longer than garbage has to wait anyway.
fn longest_pause(settings: &Settings) -> Duration {
    settings.delete_after.max(settings.dead_after).min(Duration::from_secs(600))
}

/// A folder's uploads continue an extent for as long as a hard disk gathers one in memory. Not in a
/// fleet that is full, which needs its garbage now.
fn shared_for(renewed: &Renewed, settings: &Settings) -> Duration {
    match renewed.has_hard_disks && renewed.fill < Fleet::REFUSE_UPLOADS_AT {
        true => longest_pause(settings).min(Duration::from_secs(60)),
        false => Duration::ZERO,
    }
}

fn cannot_save(cause: Cause, why: impl std::fmt::Display) -> Error {
    Error::Unavailable(cause, format!("no upload can be saved: {why}"))
}

fn exhausted() -> Error {
    cannot_save(Cause::Full, "every volume has used up its extent numbers")
}

impl Client {
    /// Numbers an upload's next stripe, which has so much data. The nodes get a mark for the lease
    /// first. A ledger could otherwise lose it unnoticed, and give the number to another stripe, for
    /// which these slivers would pass.
    pub(crate) async fn ticket(&self, source: Source, len: usize) -> Result<Ticket> {
        let Fleet { code, settings, .. } = *self.view()?.fleet;
        self.session.wake_up(Settings::SESSION_TIMEOUT_FACTOR * settings.dead_after).await;
        let ticket = self.session.ticket(source, len, code, || self.volumes_to_write()).await?;
        if self.session.state.lock().unmarked.contains(&Lease::of(ticket.id)) {
            self.mark_leases().await?;
        }
        Ok(ticket)
    }

    /// That takes the ledger, so a long upload has it done before its body.
    pub(crate) async fn mark_leases(&self) -> Result<()> {
        let (moment, leases) = {
            let state = self.session.state.lock();
            (state.moment, state.unmarked.clone())
        };
        if let Some(moment) = moment.filter(|_| !leases.is_empty()) {
            self.replicate_mark(moment.commit_number).await?;
            self.session.state.lock().unmarked.retain(|lease| !leases.contains(lease));
        }
        Ok(())
    }

    pub(crate) async fn keep_session(&self) {
        let session = &self.session;
        self.epoch_reaches(Epoch(0)).await; // Any view will do.
        while let Ok(view) = self.view() {
            let unreachable = self.unreachable_nodes(&view.fleet);
            let renew = Renew { unreachable, ..session.renewal(&view.fleet) };
            // A stripe that is certified later may be too late for the answer.
            let had_stripes = session.state.lock().with_stripes.clone();
            session.state.lock().renewing_since = Some(Instant::now());
            let answer = self.call(&renew).await;
            {
                let mut state = session.state.lock();
                if state.is_away() || answer.is_err() {
                    state.last_away = Some(Instant::now());
                }
                (state.rpc_error, state.renewing_since) = (answer.as_ref().err().cloned(), None);
                state.last_ended = Some(Instant::now());
            }
            let Ok(renewed) = answer else {
                session.failed.notify_waiters();
                sleep(PAUSE).await;
                continue;
            };
            let may_rest = {
                let mut state = session.state.lock();
                state.numbering.shared_for = shared_for(&renewed, &view.fleet.settings);
                (state.fill, state.exhausted) = (renewed.fill, renewed.exhausted);
                (state.has_losses, state.refusal) = (renewed.has_losses, renewed.refusal);
                if let Some(with_stripes) = &renewed.with_stripes {
                    let State { uploads, expired, .. } = &mut *state;
                    let lost = had_stripes.difference(with_stripes);
                    expired.extend(lost.filter(|serial| uploads.contains_key(serial)));
                }
                let is_new = |lease: &&Lease| renew.leases.iter().all(|(kept, _)| kept != *lease);
                // A ticket may outlive its lease, so none leaves this set until it is marked.
                state.unmarked.extend(renewed.leases.iter().filter(is_new));
                state.moment = renewed.moment;
                state.numbering.adopt(&renew.leases, renewed.leases, renewed.volume_bytes);
                state.numbering.has_extents() || state.exhausted
            };
            session.renewed.notify_waiters();
            // The ledger has a committee. Until the view has one too, there is no volume to ask
            // for, and asking again at once would only load the ledger.
            self.epoch_reaches(Epoch(1)).await;
            if may_rest {
                let period = view.fleet.settings.dead_after.min(Duration::from_secs(2));
                timeout(period, session.renew_now.notified()).await.ok();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::poll;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn after_a_pause_that_may_have_closed_its_leases_a_session_waits_for_a_renewal() {
        let (session, limit) = (Session::new(), Duration::from_secs(60));
        session.state.lock().last_ended = Some(Instant::now());
        sleep(limit).await;
        assert!(poll!(Box::pin(session.wake_up(limit))).is_ready());
        sleep(PAUSE).await;
        for ending in [&session.renewed, &session.failed] {
            let mut waking = Box::pin(session.wake_up(limit));
            assert!(poll!(&mut waking).is_pending());
            ending.notify_waiters();
            assert!(poll!(waking).is_ready());
        }
    }
}
