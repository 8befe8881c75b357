//! Giving stripes their numbers: an extent of a leased block for each upload, and its next place
//! for each stripe. No number is given twice, whatever becomes of its stripe.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::{Arc, Weak},
    time::Duration,
};

use protocol::{Code, Extent, Lease, MultipartId, Stripe, StripeId, Volume};
use rand::seq::IndexedRandom;
use tokio::time::Instant;

/// The next lease is asked for when this few extents are left, so that no upload waits for it.
const RUNNING_OUT: u32 = 128;

/// Whose stripes go into one extent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Writer {
    /// An upload in one request, by its serial number.
    Request(u64),
    /// All the requests of an upload in parts.
    Multipart(MultipartId),
}

/// A stripe's number. The gateway doesn't close its extent while this lives.
pub struct Ticket {
    pub id: StripeId,
    _in_use: Arc<()>,
}

#[derive(Default)]
pub struct Numbering {
    leases: BTreeMap<Lease, Block>,
    open: BTreeMap<Writer, OpenExtent>,
    volume_bytes: Vec<u64>,
}

/// What has become of a lease's extents, which are counted from its first.
#[derive(Default)]
struct Block {
    opened: u32,
    /// In order, from the first that is open or has a ticket.
    in_use: VecDeque<Weak<()>>,
}

struct OpenExtent {
    lease: Lease,
    extent: Extent,
    places: usize,
    bytes: usize,
    last_active: Instant,
    in_use: Arc<()>,
}

impl Numbering {
    /// Numbers a stripe with so much data in one of these volumes, unless that takes a new extent and
    /// there is none.
    pub fn take(
        &mut self,
        writer: Writer,
        len: usize,
        code: Code,
        volumes: &[Volume],
        now: Instant,
    ) -> Option<Ticket> {
        let fits = |open: &OpenExtent| {
            open.places < Extent::PLACES
                && open.bytes + len <= Extent::FULL_STRIPES * Stripe::capacity(code)
                && self.leases.contains_key(&open.lease)
                && volumes.contains(&open.lease.volume)
        };
        let mut open =
            self.open.remove(&writer).filter(fits).or_else(|| self.open_extent(volumes, now))?;
        let (volume, number) = (open.lease.volume, open.extent.stripe(open.places as u8));
        let ticket = Ticket { id: StripeId { volume, number }, _in_use: open.in_use.clone() };
        (open.places, open.bytes, open.last_active) = (open.places + 1, open.bytes + len, now);
        self.open.insert(writer, open);
        if let Some(stored) = self.volume_bytes.get_mut(volume.index()) {
            *stored += code.layout(len.max(1)).stored_len() as u64;
        }
        Some(ticket)
    }

    /// Takes the emptier of two volumes drawn at random. That evens them out, and a new volume
    /// draws no more than twice its share of the traffic.
    fn open_extent(&mut self, volumes: &[Volume], now: Instant) -> Option<OpenExtent> {
        let usable = self.leases.iter().filter(|(_, block)| block.left() > 0);
        let mut usable: Vec<Lease> = usable.map(|(&lease, _)| lease).collect();
        usable.dedup_by_key(|lease| lease.volume);
        usable.retain(|lease| volumes.contains(&lease.volume));
        let drawn = usable.sample(&mut rand::rng(), 2);
        let lease = *drawn.min_by_key(|lease| self.volume_bytes.get(lease.volume.index()))?;
        let (block, in_use) = (self.leases.get_mut(&lease)?, Arc::new(()));
        let extent = lease.extent(block.opened);
        block.opened += 1;
        block.in_use.push_back(Arc::downgrade(&in_use));
        Some(OpenExtent { lease, extent, places: 0, bytes: 0, last_active: now, in_use })
    }

    /// Its next stripe, should one come, begins another extent.
    pub fn end(&mut self, writer: Writer) {
        self.open.remove(&writer);
    }

    /// Ends the extents of writers that have had no request for so long.
    pub fn end_idle(&mut self, active: &BTreeSet<Writer>, idle: Duration, now: Instant) {
        self.open.retain(|writer, open| {
            if active.contains(writer) {
                open.last_active = now;
            }
            now - open.last_active < idle
        });
    }

    pub fn has_extents(&self) -> bool {
        self.leases.values().any(|block| block.left() > 0)
    }

    /// Whether the volume should have another lease.
    pub fn runs_short(&self, volume: Volume) -> bool {
        let blocks = self.leases.range(Lease { volume, block: 0 }..=Lease { volume, block: !0 });
        blocks.into_iter().all(|(_, block)| block.left() <= RUNNING_OUT)
    }

    /// The leases to keep, each with how many of its first extents the ledger may close.
    pub fn leases_in_use(&mut self) -> Vec<(Lease, u32)> {
        self.leases.retain(|_, block| block.finished() < Lease::EXTENTS);
        self.leases.iter_mut().map(|(&lease, block)| (lease, block.finished())).collect()
    }

    /// Takes the ledger's answer to a renewal, which had listed `kept`. One of those that has been
    /// given up since is not taken for new.
    pub fn adopt(&mut self, kept: &[(Lease, u32)], open: BTreeSet<Lease>, volume_bytes: Vec<u64>) {
        self.leases.retain(|lease, _| open.contains(lease));
        let kept: BTreeSet<Lease> = kept.iter().map(|&(lease, _)| lease).collect();
        self.leases.extend(open.difference(&kept).map(|&granted| (granted, Block::default())));
        self.volume_bytes = volume_bytes;
    }

    /// Gives up a lease under which the ledger has refused to certify.
    pub fn give_up(&mut self, lease: Lease) {
        self.leases.remove(&lease);
    }
}

impl Block {
    fn left(&self) -> u32 {
        Lease::EXTENTS - self.opened
    }

    /// How many extents come before the first that is in use, or may yet be.
    fn finished(&mut self) -> u32 {
        while self.in_use.pop_front_if(|extent| extent.strong_count() == 0).is_some() {}
        self.opened - self.in_use.len() as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEASE: Lease = Lease { volume: Volume(0), block: 3 };
    const NEXT: Lease = Lease { volume: Volume(0), block: 9 };
    const PARTS: Writer = Writer::Multipart(MultipartId([1; 16]));

    fn code() -> Code {
        Code::red_stuff(1000, 100).unwrap()
    }

    fn leased(leases: &[Lease]) -> Numbering {
        let mut numbering = Numbering::default();
        numbering.adopt(&[], leases.iter().copied().collect(), vec![0; 2]);
        numbering
    }

    fn ticket(numbering: &mut Numbering, writer: Writer, len: usize) -> Option<Ticket> {
        numbering.take(writer, len, code(), &[Volume(0), Volume(1)], Instant::now())
    }

    /// The extent, counted from the first of `LEASE`, and the place.
    fn take(numbering: &mut Numbering, writer: Writer, len: usize) -> (u64, u8) {
        let number = ticket(numbering, writer, len).unwrap().id.number;
        (number.extent().0 - LEASE.extent(0).0, number.place())
    }

    #[test]
    fn an_extent_ends_at_the_bytes_of_32_stripes_or_at_256_places() {
        let full = Stripe::capacity(code());
        for (len, places) in [(full, 32), (full / 2, 64), (8 << 20, 87), (1, 256)] {
            let mut numbering = leased(&[LEASE]);
            let taken = (0..=places).map(|_| take(&mut numbering, PARTS, len));
            assert!(taken.eq((0..places).map(|place| (0, place as u8)).chain([(1, 0)])), "{len}");
        }
    }

    #[test]
    fn a_manifest_with_no_data_joins_a_full_extent() {
        let mut numbering = leased(&[LEASE]);
        (0..32).for_each(|_| _ = take(&mut numbering, PARTS, Stripe::capacity(code())));
        assert_eq!(take(&mut numbering, PARTS, 0), (0, 32));
    }

    #[test]
    fn writers_that_take_turns_each_fill_an_extent_of_their_own() {
        let mut numbering = leased(&[LEASE]);
        let (a, b) = (Writer::Request(0), PARTS);
        let taken = [a, b, b, a, b].map(|writer| take(&mut numbering, writer, 9));
        assert_eq!(taken, [(0, 0), (1, 0), (1, 1), (0, 1), (1, 2)]);
        numbering.end(b);
        assert_eq!([b, a].map(|writer| take(&mut numbering, writer, 9)), [(2, 0), (0, 2)]);
    }

    #[test]
    fn an_extent_closes_once_it_and_all_before_it_have_ended_and_have_no_ticket() {
        let mut numbering = leased(&[LEASE]);
        let writers = [0, 1, 2].map(Writer::Request);
        let [first, second, third] = writers.map(|writer| ticket(&mut numbering, writer, 9));
        drop((first, third));
        assert_eq!(numbering.leases_in_use(), [(LEASE, 0)]);
        writers.into_iter().for_each(|writer| numbering.end(writer));
        assert_eq!(numbering.leases_in_use(), [(LEASE, 1)]);
        drop(second);
        assert_eq!(numbering.leases_in_use(), [(LEASE, 3)]);
    }

    #[test]
    fn an_extent_outlasts_a_slow_request_and_a_pause_but_not_a_long_silence() {
        let (mut numbering, start) = (leased(&[LEASE]), Instant::now());
        numbering.take(PARTS, 9, code(), &[Volume(0)], start);
        for (second, active, closed) in [(100, true, 0), (159, false, 0), (160, false, 1)] {
            let active = active.then_some(PARTS).into_iter().collect();
            numbering.end_idle(
                &active,
                Duration::from_secs(60),
                start + Duration::from_secs(second),
            );
            assert_eq!(numbering.leases_in_use(), [(LEASE, closed)], "at {second} s");
        }
    }

    #[test]
    fn a_lease_is_used_to_its_end_and_the_next_is_wanted_in_time() {
        let mut numbering = leased(&[LEASE]);
        for nth in 0..Lease::EXTENTS {
            assert_eq!(numbering.runs_short(LEASE.volume), nth >= Lease::EXTENTS - RUNNING_OUT);
            numbering.end(PARTS);
            assert_eq!(take(&mut numbering, PARTS, 9), (nth.into(), 0));
        }
        assert!(
            !numbering.has_extents() && ticket(&mut numbering, Writer::Request(0), 9).is_none()
        );
        assert_eq!(take(&mut numbering, PARTS, 9), (1023, 1));
        assert_eq!(numbering.leases_in_use(), [(LEASE, 1023)]);
        numbering.end(PARTS);
        assert_eq!(numbering.leases_in_use(), []);
    }

    #[test]
    fn a_lease_that_is_lost_takes_its_open_extents_along_and_never_comes_back() {
        let lose: [fn(&mut Numbering); 2] = [
            |numbering| numbering.adopt(&[(LEASE, 0)], [NEXT].into(), vec![]),
            // The answer was written before the lease closed.
            |numbering| {
                numbering.give_up(LEASE);
                numbering.adopt(&[(LEASE, 0)], [LEASE, NEXT].into(), vec![]);
            },
        ];
        for lose in lose {
            let mut numbering = leased(&[LEASE]);
            take(&mut numbering, PARTS, 9);
            lose(&mut numbering);
            let id = ticket(&mut numbering, PARTS, 9).unwrap().id;
            assert_eq!(id.number, NEXT.extent(0).stripe(0));
        }
    }

    #[test]
    fn an_extent_ends_when_its_volume_takes_no_more_and_no_other_lease_stands_in() {
        let mut numbering = leased(&[LEASE, Lease { volume: Volume(1), block: 0 }]);
        let mut take_in =
            |volume| numbering.take(PARTS, 9, code(), &[Volume(volume)], Instant::now());
        let taken = [0, 1, 2].map(|volume| take_in(volume).map(|it| it.id.volume));
        assert_eq!(taken, [Some(Volume(0)), Some(Volume(1)), None]);
    }

    #[test]
    fn an_extent_stays_in_its_volume_and_the_next_goes_to_the_emptier() {
        let mut numbering = leased(&[LEASE, Lease { volume: Volume(1), block: 0 }]);
        let mut volume = |writer| ticket(&mut numbering, writer, 1 << 20).unwrap().id.volume;
        let first = volume(PARTS);
        assert_eq!([volume(PARTS), volume(PARTS)], [first; 2]);
        assert_ne!(volume(Writer::Request(0)), first);
    }
}
