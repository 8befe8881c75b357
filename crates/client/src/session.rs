//! The client's session with the ledger: its leases of stripe numbers, and its uploads.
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
    Cause, Epoch, Lease, StripeId, UploadId, Volume,
    fleet::Fleet,
    to_coordinator::{Renew, Renewed},
};
use rand::seq::IndexedRandom;
use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};

use crate::{Client, Error, LEDGER_TIMEOUT, PAUSE, Result, SILENT_AFTER};

/// The next lease is asked for when this few numbers are left, so that no upload waits for it.
const RUNNING_OUT: u32 = 128;

/// Garbage can be collected only under a closed lease. One is closed early when one in this many
/// of its stripes is garbage, which wastes few numbers in a busy cluster and no space in a quiet one.
const GARBAGE_SHARE: u32 = 16;

pub struct Session {
    id: protocol::Session,
    state: Arc<Mutex<State>>,
    renew_now: Notify,
    renewed: Notify,
}

#[derive(Default)]
struct State {
    leases: BTreeMap<Lease, Usage>,
    volume_bytes: Vec<u64>,
    fill: f64,
    uploads: BTreeSet<u64>,
    next_upload: u64,
    /// Why the last renewal failed, if it did.
    rpc_error: Option<Error>,
}

#[derive(Clone, Copy, Default)]
struct Usage {
    taken: u32,
    /// Those of them that are certified or given up.
    settled: u32,
    winding_down: bool,
}

impl Usage {
    fn left(&self) -> u32 {
        if self.winding_down { 0 } else { Lease::EXTENTS - self.taken }
    }
}

/// A stripe's number. Its lease stays open for as long as this lives.
pub struct Ticket {
    pub id: StripeId,
    state: Arc<Mutex<State>>,
}

impl Ticket {
    /// The ledger has closed the lease.
    pub fn void(&self) {
        self.state.lock().leases.remove(&Lease::of(self.id));
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        if let Some(usage) = self.state.lock().leases.get_mut(&Lease::of(self.id)) {
            usage.settled += 1;
        }
    }
}

/// An upload's name. When this is dropped, so are the stripes that no blob has taken.
pub struct Claim {
    pub id: UploadId,
    state: Arc<Mutex<State>>,
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.state.lock().uploads.remove(&self.id.serial);
    }
}

impl Session {
    pub fn new() -> Session {
        let id = protocol::Session(rand::random());
        Session { id, state: Arc::default(), renew_now: Notify::new(), renewed: Notify::new() }
    }

    pub fn has_numbers(&self) -> bool {
        self.state.lock().leases.values().any(|usage| usage.left() > 0)
    }

    /// Fails if the last renewal did. It takes a transaction like one that certifies.
    pub fn check_renewed(&self) -> Result<()> {
        self.state.lock().rpc_error.clone().map_or(Ok(()), Err)
    }

    /// Fails if the fleet is too full for new uploads. Those that have begun may finish.
    pub fn check_room(&self) -> Result<()> {
        let fill = self.state.lock().fill;
        if fill < Fleet::REFUSE_UPLOADS_AT {
            return Ok(());
        }
        let [fill, mark] = [fill, Fleet::REFUSE_UPLOADS_AT].map(|share| 100.0 * share);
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
    pub async fn confirm_room(&self) -> Result<()> {
        // Twice, since the first answer may be to a renewal that was already under way.
        for _ in 0..2 {
            if self.check_room().is_ok() || self.check_renewed().is_err() {
                break;
            }
            let renewed = self.renewed.notified();
            self.renew_now.notify_one();
            timeout(SILENT_AFTER, renewed).await.ok();
        }
        self.check_room()
    }

    pub fn begin_upload(&self) -> Claim {
        let mut state = self.state.lock();
        let serial = state.next_upload;
        state.next_upload += 1;
        state.uploads.insert(serial);
        Claim { id: UploadId { session: self.id, serial }, state: self.state.clone() }
    }

    /// Names a stripe that will take this much room on the nodes.
    pub async fn ticket(&self, bytes: u64) -> Result<Ticket> {
        let wait = async {
            loop {
                let renewed = self.renewed.notified();
                let taken = self.state.lock().take_number(bytes);
                if taken.is_none_or(|(_, left)| left == RUNNING_OUT) {
                    self.renew_now.notify_one();
                }
                match taken {
                    Some((id, _)) => return Ticket { id, state: self.state.clone() },
                    None => renewed.await,
                }
            }
        };
        timeout(LEDGER_TIMEOUT, wait).await.map_err(|_| match &self.state.lock().rpc_error {
            Some(Error::Unavailable(cause, why)) => cannot_save(*cause, why),
            Some(rpc_error) => cannot_save(Cause::Coordinator, rpc_error),
            None => cannot_save(Cause::Coordinator, "the ledger doesn't answer"),
        })
    }
}

fn cannot_save(cause: Cause, why: impl std::fmt::Display) -> Error {
    Error::Unavailable(cause, format!("no upload can be saved: {why}"))
}

impl State {
    /// Takes the emptier of two volumes drawn at random. That evens them out, and a new volume
    /// draws no more than twice its share of the traffic.
    fn take_number(&mut self, bytes: u64) -> Option<(StripeId, u32)> {
        let open = self.leases.iter().filter(|(_, usage)| usage.left() > 0);
        let mut open: Vec<Lease> = open.map(|(&lease, _)| lease).collect();
        open.dedup_by_key(|lease| lease.volume);
        let drawn = open.sample(&mut rand::rng(), 2);
        let lease = *drawn.min_by_key(|lease| self.volume_bytes.get(lease.volume.index()))?;
        if let Some(stored) = self.volume_bytes.get_mut(lease.volume.index()) {
            *stored += bytes;
        }
        let usage = self.leases.get_mut(&lease)?;
        let number = lease.extent(usage.taken).stripe(0);
        usage.taken += 1;
        Some((StripeId { volume: lease.volume, number }, usage.left()))
    }

    fn runs_short(&self, volume: Volume) -> bool {
        !self
            .leases
            .iter()
            .any(|(lease, usage)| lease.volume == volume && usage.left() > RUNNING_OUT)
    }

    fn renewal(
        &mut self,
        session: protocol::Session,
        volumes: impl Iterator<Item = Volume>,
    ) -> Renew {
        self.leases.retain(|_, usage| usage.left() > 0 || usage.settled < usage.taken);
        Renew {
            session,
            leases: self.leases.keys().copied().collect(),
            wanted: volumes.filter(|&volume| self.runs_short(volume)).collect(),
            uploads: self.uploads.iter().copied().collect(),
            next_upload: self.next_upload,
            unreachable: BTreeSet::new(),
        }
    }

    /// `before` is the leases as they were when the renewal was sent. Returns whether any has
    /// begun to wind down.
    fn adopt(&mut self, renewed: Renewed, before: &BTreeMap<Lease, Usage>) -> bool {
        (self.volume_bytes, self.fill) = (renewed.volume_bytes, renewed.fill);
        self.leases.retain(|lease, _| renewed.leases.contains_key(lease));
        let mut wound_down = false;
        for (lease, live) in renewed.leases {
            match (before.get(&lease), self.leases.get_mut(&lease)) {
                (None, _) => drop(self.leases.insert(lease, Usage::default())),
                (Some(then), Some(usage)) if !usage.winding_down => {
                    usage.winding_down =
                        then.settled.saturating_sub(live) * GARBAGE_SHARE > then.taken;
                    wound_down |= usage.winding_down;
                }
                _ => {}
            }
        }
        wound_down
    }
}

impl Client {
    pub(crate) async fn keep_session(&self) {
        let session = &self.session;
        self.epoch_reaches(Epoch(0)).await; // Any view will do.
        while let Ok(view) = self.view() {
            let (renew, before) = {
                let mut state = session.state.lock();
                (state.renewal(session.id, view.fleet.volumes()), state.leases.clone())
            };
            let renew = Renew { unreachable: self.unreachable_nodes(&view.fleet), ..renew };
            let answer = self.call(&renew).await;
            session.state.lock().rpc_error = answer.as_ref().err().cloned();
            let Ok(renewed) = answer else {
                sleep(PAUSE).await;
                continue;
            };
            let wound_down = session.state.lock().adopt(renewed, &before);
            session.renewed.notify_waiters();
            // The ledger has a committee. Until the view has one too, there is no volume to ask
            // for, and asking again at once would only load the ledger.
            self.epoch_reaches(Epoch(1)).await;
            if !wound_down && session.has_numbers() {
                let period = view.fleet.settings.dead_after.min(Duration::from_secs(2));
                timeout(period, session.renew_now.notified()).await.ok();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEASE: Lease = Lease { volume: Volume(0), block: 3 };

    fn renew(state: &mut State, leases: &[(Lease, u32)]) -> Renew {
        let before = state.leases.clone();
        let leases = leases.iter().copied().collect();
        state.adopt(Renewed { leases, volume_bytes: vec![0], fill: 0.0 }, &before);
        state.renewal(protocol::Session(1), [Volume(0)].into_iter())
    }

    #[test]
    fn no_number_is_given_twice_or_outside_its_lease() {
        let mut state = State::default();
        renew(&mut state, &[(LEASE, 0)]);
        let numbers = std::iter::from_fn(|| state.take_number(1)).map(|(id, _)| id.number);
        assert!(numbers.eq((0..Lease::EXTENTS).map(|nth| LEASE.extent(nth).stripe(0))));
        let renewal = renew(&mut state, &[(LEASE, 0)]);
        assert_eq!((renewal.leases, renewal.wanted), (vec![LEASE], vec![Volume(0)]));
        assert!(state.take_number(1).is_none());
    }

    #[test]
    fn a_lease_with_garbage_closes_once_its_stripes_have_settled() {
        let mut state = State::default();
        renew(&mut state, &[(LEASE, 0)]);
        state.leases.insert(LEASE, Usage { taken: 3, settled: 2, winding_down: false });
        assert!(renew(&mut state, &[(LEASE, 2)]).wanted.is_empty());
        let renewal = renew(&mut state, &[(LEASE, 1)]);
        assert_eq!((renewal.leases, renewal.wanted), (vec![LEASE], vec![Volume(0)]));
        state.leases.get_mut(&LEASE).unwrap().settled = 3;
        assert!(renew(&mut state, &[(LEASE, 2)]).leases.is_empty());
    }
}
