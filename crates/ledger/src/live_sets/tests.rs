//! A node that follows several coordinators, against a ledger that keeps all its history.

use protocol::LiveSet;
use rand::{RngExt, SeedableRng, rngs::SmallRng};

use super::*;
use crate::leases::LeaseRow;

const VOLUME: Volume = Volume(0);
const BLOCKS: u32 = 6;

/// The table of leases after each commit.
struct History(Vec<BTreeMap<u32, LeaseRow>>);

impl History {
    fn now(&self) -> CommitNumber {
        CommitNumber(self.0.len() as u64 - 1)
    }

    /// Certifies or drops a few stripes, in one commit. No number is used twice.
    fn commit(&mut self, rng: &mut SmallRng) {
        let (mut rows, commit_number) = (self.0[self.0.len() - 1].clone(), self.now().next());
        for _ in 0..rng.random_range(1..4) {
            let lease = Lease { volume: VOLUME, block: rng.random_range(0..BLOCKS) };
            let row = rows.entry(lease.block);
            let row = row.or_insert_with(|| LeaseRow::empty(lease, None, commit_number));
            row.commit_number = commit_number;
            match [row.live().unwrap().min(), row.live().unwrap().max(), None, None]
                [rng.random_range(0..4)]
            {
                Some(number) => row.dropped += u32::from(row.live().unwrap().remove(number)),
                None => {
                    let used = row.live().unwrap().len() as u32 + row.dropped;
                    row.live().unwrap().insert(lease.extent(used / 2).stripe(used as u8 % 2));
                }
            }
        }
        self.0.push(rows);
    }

    fn live(&self, at: CommitNumber) -> StripeSet {
        self.0[at.index()]
            .values()
            .fold(StripeSet::new(), |all, row| all | &*row.clone().live().unwrap())
    }
}

#[derive(Default)]
struct Coordinator {
    sets: LiveSets,
    known: CommitNumber,
}

impl Coordinator {
    /// Like a transaction, it sees only the newest row of each lease.
    fn catch_up(&mut self, history: &History, size: PageSize, in_bulk: bool) {
        let rows = history.0[history.now().index()].values();
        let mut rows = Vec::from_iter(rows.filter(|row| row.commit_number > self.known));
        rows.sort_by_key(|row| row.commit_number);
        let mut bulk = LiveSets::default();
        for row in rows {
            match in_bulk {
                true => bulk.load(row.lease, row.cached()),
                false => self.sets.change(row.lease, row.cached(), size),
            }
        }
        self.sets.merge(bulk);
        self.known = history.now();
    }

    fn page(&self, cursor: Cursor, size: PageSize, has_turn: bool) -> Option<LiveSetPage> {
        self.sets
            .pages(vec![(cursor.begun_at(self.known), VOLUME)], self.known, size, has_turn)
            .pop()
    }
}

#[test]
fn a_live_set_that_is_whole_is_the_ledger_at_one_commit_whoever_gave_its_pages() {
    for seed in 0..200 {
        let (rng, mut history) = (&mut SmallRng::seed_from_u64(seed), History(vec![[].into()]));
        let size = PageSize([1, 64, 512, 4096][seed as usize % 4]);
        let mut coordinators: [Coordinator; 3] = Default::default();
        let (mut node, mut seen, mut times_whole) = (LiveSet::default(), CommitNumber(0), 0);
        for _ in 0..600 {
            let coordinator = &mut coordinators[rng.random_range(0..3)];
            match rng.random_range(0..100) {
                0 => node = LiveSet::default(),
                1..15 => history.commit(rng),
                15..40 => coordinator.catch_up(&history, size, rng.random_bool(0.1)),
                _ if coordinator.known < seen => {}
                _ => {
                    let page = coordinator.page(node.cursor(), size, rng.random_bool(0.7));
                    let Some(page) = page else { continue };
                    seen = coordinator.known;
                    assert_eq!(node.apply(page.decode().unwrap()).forgotten, 0, "{seed}");
                    if let Cursor::Whole(at) = node.cursor() {
                        assert_eq!((node.live(), at), (&history.live(at), seen), "{seed}");
                        times_whole += 1;
                    }
                }
            }
        }
        assert!(times_whole > 10, "{seed}");
    }
}

/// A lease whose extents each have a stripe, but for the first few.
fn full(block: u32, commit_number: u64, dropped: u32) -> (Lease, CachedLease) {
    let lease = Lease { volume: VOLUME, block };
    let live = (dropped..Lease::EXTENTS).map(|nth| lease.extent(nth).stripe(0)).collect();
    let mut row = LeaseRow::empty(lease, None, CommitNumber(commit_number));
    (*row.live().unwrap(), row.dropped) = (live, dropped);
    (lease, row.cached())
}

/// They share a commit number, as they do once the ledger has been rebuilt.
fn with_full_leases(count: u32) -> Coordinator {
    let mut sets = LiveSets::default();
    (0..count).map(|block| full(block, 1, 0)).for_each(|(lease, row)| sets.load(lease, row));
    Coordinator { sets, known: CommitNumber(1) }
}

fn bytes(page: &LiveSetPage) -> usize {
    page.updates.iter().map(size_of).sum()
}

#[test]
fn a_page_is_bounded_and_only_for_a_node_whose_turn_it_is() {
    let (coordinator, size, mut node) = (with_full_leases(50), PageSize(4000), LiveSet::default());
    while !matches!(node.cursor(), Cursor::Whole(_)) {
        assert_eq!(coordinator.page(node.cursor(), size, false), None);
        let page = coordinator.page(node.cursor(), size, true).unwrap();
        assert!(bytes(&page) < 4000 + 1100);
        node.apply(page.decode().unwrap());
    }
    assert_eq!(node.live().len(), 50 * 1024);
}

#[test]
fn a_node_that_keeps_up_needs_no_turn_and_gets_only_the_extents_that_changed() {
    let (mut coordinator, size) = (with_full_leases(50), PageSize(4000));
    let mut delete_from = |block| {
        coordinator.known = coordinator.known.next();
        let (lease, row) = full(block, coordinator.known.0, 1);
        coordinator.sets.change(lease, row, size);
        coordinator.page(Cursor::Whole(CommitNumber(1)), size, false)
    };
    assert_eq!(bytes(&delete_from(0).unwrap()), UPDATE_OVERHEAD);
    // Once it has missed more than the recent changes, it has to wait for a turn.
    assert!((1..50).map(&mut delete_from).all(|page| page.is_some()));
    let (lease, row) = full(0, 100, 2);
    coordinator.sets.change(lease, row, size);
    assert_eq!(coordinator.page(Cursor::Whole(CommitNumber(1)), size, false), None);
}

#[test]
fn the_pages_of_live_stripes_are_bounded_and_add_up_to_all() {
    let Coordinator { mut sets, .. } = with_full_leases(3);
    let (lease, emptied) = full(1, 2, Lease::EXTENTS);
    sets.load(lease, emptied);
    let (mut all, mut next) = (vec![], Some(Extent(0)));
    while let Some(from) = next {
        let stripes;
        (stripes, next) = sets.stripes_from(VOLUME, from, PageSize(64 * 100)).unwrap();
        assert!(stripes.len() <= 100);
        all.extend(stripes.iter().map(|number| number.extent().0));
    }
    assert_eq!(all, Vec::from_iter((0..1024).chain(2048..3072)));
}

#[test]
fn the_extents_are_estimated_by_leases_of_every_age() {
    let mut sets = LiveSets::default();
    assert_eq!(sets.extents_of(VOLUME), 0);
    // The older leases have long extents, and every other one has been emptied.
    for block in 0..320 {
        let lease = Lease { volume: VOLUME, block };
        let mut row = LeaseRow::empty(lease, None, CommitNumber(1));
        let places = [if block < 160 { 32 } else { 2 }, 0][block as usize % 2];
        for (extent, place) in (0..10).flat_map(|it| (0..places).map(move |place| (it, place))) {
            row.live().unwrap().insert(lease.extent(extent).stripe(place));
        }
        sets.load(lease, row.cached());
    }
    assert_eq!(sets.extents_of(VOLUME), 1600);
}

#[test]
fn a_node_that_starts_loads_no_row_for_each_lease_that_has_been_emptied() {
    let (mut coordinator, size) = (Coordinator::default(), PageSize::default());
    for block in 0..1000 {
        let (lease, known) = (Lease { volume: VOLUME, block }, coordinator.known.next());
        let counts = LeaseCounts { live: 0, dropped: 1, closed: Lease::EXTENTS };
        let row = CachedLease { counts, ..LeaseRow::empty(lease, None, known).cached() };
        coordinator.sets.change(lease, row, size);
        coordinator.known = known;
    }
    let (page, mut node) =
        (coordinator.page(Cursor::default(), size, true).unwrap(), LiveSet::default());
    assert!(page.updates.len() < 100, "it loads {} empty rows", page.updates.len());
    node.apply(page.decode().unwrap());
    let first_of = |block| Lease { volume: VOLUME, block }.extent(0).stripe(0);
    let held = [0, 500, 999, 1000].map(first_of);
    assert_eq!(node.garbage(&held.into()), held[..3].iter().copied().collect());
}

#[test]
fn a_lease_that_is_emptied_during_a_first_load_is_taken_back_and_no_laggard_gives_an_older_one() {
    let (laggard, mut coordinator, size) = (with_full_leases(3), with_full_leases(3), PageSize(1));
    let empty = |coordinator: &mut Coordinator, block| {
        coordinator.known = coordinator.known.next();
        let (lease, row) = full(block, coordinator.known.0, Lease::EXTENTS);
        coordinator.sets.change(lease, row, size);
    };
    let mut node = LiveSet::default();
    empty(&mut coordinator, 1);
    node.apply(coordinator.page(node.cursor(), size, true).unwrap().decode().unwrap());
    assert_eq!((node.live().len(), laggard.page(node.cursor(), size, true)), (1024, None));
    empty(&mut coordinator, 0);
    while !matches!(node.cursor(), Cursor::Whole(_)) {
        node.apply(coordinator.page(node.cursor(), size, true).unwrap().decode().unwrap());
    }
    assert_eq!((node.live().len(), node.live().min()), (1024, Some(Extent(2048).stripe(0))));
}
