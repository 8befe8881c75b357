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
    numbering.take(writer.into(), len, code(), &[Volume(0), Volume(1)], Instant::now())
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
    numbering.end(b, Instant::now());
    assert_eq!([b, a].map(|writer| take(&mut numbering, writer, 9)), [(2, 0), (0, 2)]);
}

#[test]
fn an_extent_closes_once_it_and_all_before_it_have_ended_and_have_no_ticket() {
    let mut numbering = leased(&[LEASE]);
    let writers = [0, 1, 2].map(Writer::Request);
    let [first, second, third] = writers.map(|writer| ticket(&mut numbering, writer, 9));
    drop((first, third));
    assert_eq!(numbering.leases_in_use(), [(LEASE, 0)]);
    writers.into_iter().for_each(|writer| numbering.end(writer, Instant::now()));
    assert_eq!(numbering.leases_in_use(), [(LEASE, 1)]);
    drop(second);
    assert_eq!(numbering.leases_in_use(), [(LEASE, 3)]);
}

#[test]
fn an_extent_outlasts_a_slow_request_and_a_pause_but_not_a_long_silence() {
    let (mut numbering, start) = (leased(&[LEASE]), Instant::now());
    numbering.take(PARTS.into(), 9, code(), &[Volume(0)], start);
    for (second, active, closed) in [(100, true, 0), (159, false, 0), (160, false, 1)] {
        let active = active.then_some(PARTS).into_iter().collect();
        numbering.end_idle(&active, Duration::from_secs(60), start + Duration::from_secs(second));
        assert_eq!(numbering.leases_in_use(), [(LEASE, closed)], "at {second} s");
    }
}

#[test]
fn a_lease_is_used_to_its_end_and_the_next_is_wanted_in_time() {
    let mut numbering = leased(&[LEASE]);
    for nth in 0..Lease::EXTENTS {
        assert_eq!(numbering.runs_short(LEASE.volume), nth >= Lease::EXTENTS - RUNNING_OUT);
        numbering.end(PARTS, Instant::now());
        assert_eq!(take(&mut numbering, PARTS, 9), (nth.into(), 0));
    }
    assert!(!numbering.has_extents() && ticket(&mut numbering, Writer::Request(0), 9).is_none());
    assert_eq!(take(&mut numbering, PARTS, 9), (1023, 1));
    assert_eq!(numbering.leases_in_use(), [(LEASE, 1023)]);
    numbering.end(PARTS, Instant::now());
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
        |volume| numbering.take(PARTS.into(), 9, code(), &[Volume(volume)], Instant::now());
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

const MINUTE: Duration = Duration::from_secs(60);
const FRAME: usize = 25_000_000;

fn sharing() -> Numbering {
    Numbering { shared_for: MINUTE, ..leased(&[LEASE]) }
}

fn source(writer: Writer, folder: &str, blob_len: usize) -> Source {
    let name = protocol::catalog::Name { bucket: folder.into(), key: "file".into() };
    Source { writer, folder: Some(Folder::of(None, Some(&name))), blob_len: blob_len as u64 }
}

fn take_at(numbering: &mut Numbering, source: Source, len: usize, now: Instant) -> Ticket {
    numbering.take(source, len, code(), &[Volume(0)], now).unwrap()
}

/// The extents of a whole blob that comes in one request, counted from the first of `LEASE`.
fn upload(numbering: &mut Numbering, folder: &str, len: usize) -> Vec<u64> {
    let (writer, full, now) = (Writer::Request(0), Stripe::capacity(code()), Instant::now());
    let stripes = (0..len).step_by(full).map(|at| full.min(len - at));
    let tickets = stripes.map(|it| take_at(numbering, source(writer, folder, len), it, now));
    let mut extents = Vec::from_iter(tickets.map(|it| it.id.number.extent().0 - LEASE.extent(0).0));
    numbering.end(writer, now);
    extents.dedup();
    extents
}

#[test]
fn a_folders_frames_fill_one_extent_and_another_folders_the_next() {
    let mut numbering = sharing();
    for _ in 0..29 {
        assert_eq!(["a", "b"].map(|it| upload(&mut numbering, it, FRAME)), [[0], [1]]);
    }
    assert_eq!(upload(&mut numbering, "a", FRAME), [2]);
    numbering.shared_for = Duration::ZERO;
    assert_eq!([(); 2].map(|()| upload(&mut numbering, "a", FRAME)), [[3], [4]]);
}

#[test]
fn a_master_takes_its_sidecars_into_its_own_two_extents() {
    let mut numbering = sharing();
    let extents = [1000, 900_000_000, 1000].map(|len| upload(&mut numbering, "a", len));
    assert_eq!(extents, [vec![0], vec![0, 1], vec![1]]);
}

#[test]
fn an_upload_in_parts_has_its_extent_to_itself_once_it_proves_large() {
    let (mut numbering, now, part) = (sharing(), Instant::now(), 8 << 20);
    // The fourth comes late.
    let places = [1, 2, 20, 3].map(|nth| {
        let number = take_at(&mut numbering, source(PARTS, "a", nth * part), part, now).id.number;
        (number.extent(), number.place())
    });
    assert_eq!(places, [0, 1, 2, 3].map(|place| (LEASE.extent(0), place)));
    assert_eq!(upload(&mut numbering, "a", FRAME), [1]);
}

#[test]
fn a_shared_extent_ends_by_its_age_though_blobs_keep_coming_but_stays_open_for_a_ticket() {
    let (mut numbering, start) = (sharing(), Instant::now());
    let from = |serial| source(Writer::Request(serial), "a", 9);
    let slow = take_at(&mut numbering, from(1), 9, start);
    for (second, extent) in [(30, 0), (59, 0), (60, 1), (61, 1)] {
        let now = start + Duration::from_secs(second);
        numbering.end_idle(&BTreeSet::new(), 10 * MINUTE, now);
        let number = take_at(&mut numbering, from(second), 9, now).id.number;
        numbering.end(Writer::Request(second), now);
        assert_eq!(number.extent(), LEASE.extent(extent), "at {second} s");
    }
    assert_eq!(numbering.leases_in_use(), [(LEASE, 0)]);
    drop(slow);
    assert_eq!(numbering.leases_in_use(), [(LEASE, 1)]);
}

#[test]
fn with_few_shards_a_shared_extent_is_small() {
    let (mut numbering, code, len) = (sharing(), Code::grid(4, 1, 2).unwrap(), 300_000);
    let mut extent = |serial| {
        let from = source(Writer::Request(serial), "a", len);
        numbering.take(from, len, code, &[Volume(0)], Instant::now()).unwrap().id.number.extent()
    };
    assert_eq!((0..20).filter(|&it| extent(it) == LEASE.extent(0)).count(), 13);
}
