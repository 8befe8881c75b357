//! Mutated and extreme input panics nobody, and takes bounded memory.

use std::alloc::System;

use cap::Cap;
use fuzz::Rig;
use proptest::{collection::vec, prelude::*, sample::Index, test_runner::TestRunner};
use protocol::{
    Axis, Code, Epoch, Extent, Incarnation, Many, Places, RpcError, Runs, Sealed, Session, Shard,
    Stripe, StripeId, StripeNumber, StripeSet, Volume, encoding,
    to_coordinator::{Describe, GetStatus, Join, Renew, Watch},
    to_node::{DegradedRead, Fetch, Handoff, Portion, Put, Symbols},
};

/// For all the clusters here together. To go beyond it is to abort.
#[global_allocator]
static MEMORY: Cap<System> = Cap::new(System, 1 << 30);

/// Where, what to insert, and how many bytes to delete.
type Edit = (Index, Vec<u8>, usize);

fn mutations() -> impl Strategy<Value = (Index, Vec<Edit>)> {
    let number = prop_oneof![any::<u64>(), (0..64u32).prop_map(|bits| u64::MAX >> bits), 0..5u64];
    let varint = number.prop_map(|number| wire::head::encode(&number));
    let insert = prop_oneof![3 => varint, 1 => vec(any::<u8>(), 0..4)];
    let delete = prop_oneof![3 => Just(1), 1 => 0..7usize];
    (any::<Index>(), vec((any::<Index>(), insert, delete), 0..3))
}

fn try_mutations(seeds: &[Vec<u8>], cases: u32, target: impl Fn(&[u8])) {
    // A cluster remembers earlier input, so shrinking would mislead.
    let config = ProptestConfig {
        max_shrink_iters: 0,
        failure_persistence: None,
        ..ProptestConfig::with_cases(cases)
    };
    let outcome = TestRunner::new(config).run(&mutations(), |(seed, edits)| {
        let mut bytes = seed.get(seeds).clone();
        for (at, insert, delete) in edits {
            let at = at.index(bytes.len() + 1);
            bytes.splice(at..(at + delete).min(bytes.len()), insert);
        }
        target(&bytes);
        Ok(())
    });
    outcome.unwrap();
}

#[test]
fn no_parser_panics() {
    try_mutations(&Rig::start().seeds(), 100_000, fuzz::parse);
}

#[test]
fn no_call_panics_a_server() {
    try_calls(Rig::start());
}

#[test]
fn no_call_panics_a_server_of_the_grid() {
    try_calls(Rig::start_with(Code::grid(4, 1, 2).unwrap()));
}

fn try_calls(rig: Rig) {
    let calls = rig.calls();
    for call in &calls {
        // Each is safe to repeat.
        assert!((0..1000).any(|_| rig.offer(call).is_some()), "{call:?} is never answered");
    }
    assert_eq!(rig.call(&rig.coordinator, &GetStatus).unwrap().blobs, 1, "the seeds are sound");
    // Volumes, shards and epochs that don't exist are one byte away from those that do.
    for call in &calls {
        for at in 3..call.len().min(65) {
            rig.offer(&[&call[..at], &[127], &call[at + 1..]].concat());
        }
    }
    try_mutations(&calls, 5000, |call| drop(rig.offer(call)));
    rig.assert_sound();
}

#[track_caller]
fn assert_invalid<T>(answer: Result<T, RpcError>) {
    assert!(matches!(answer.err(), Some(RpcError::Invalid(_))));
}

/// In 100 KB, which is as many as so few bytes can name.
fn millions_of_stripes() -> StripeSet {
    (0..100_000).map(|extent| (Extent(extent), Places::first(192))).collect()
}

#[test]
fn a_small_call_cannot_make_a_node_do_unbounded_work() {
    let (rig, volume) = (Rig::start(), Volume(0));
    let stripe =
        Sealed::new(vec![0; 10_000], None).named(StripeId { volume, number: StripeNumber(0) });
    let put = |stripe, sent| Put {
        epoch: Epoch(1),
        stripe,
        sent,
        sent_before: vec![],
        cluster: None,
        query: None,
    };
    rig.call(&rig.node, &put(stripe, vec![Shard(0)])).unwrap();

    let (again, axis) = (vec![Shard(0); 4 << 20], Axis::Primary);
    for wanted in [vec![(stripe, again.clone())], vec![(stripe, vec![Shard(0)]); 300_000]] {
        assert_invalid(
            rig.call(&rig.node, &Fetch { portion: Portion::Whole(axis), wanted: wanted.clone() }),
        );
        assert_invalid(
            rig.call(&rig.node, &Handoff(Fetch { portion: Portion::Whole(axis), wanted })),
        );
    }
    assert_invalid(rig.call(&rig.node, &Put { sent_before: again.clone(), ..put(stripe, vec![]) }));
    let all: Runs = encoding::decode(&encoding::encode(&vec![(0u32, u32::MAX)])).unwrap();
    for (stripes, targets, lost) in [
        (millions_of_stripes(), vec![Shard(1)], Runs::default()),
        ([StripeNumber(0)].into(), again, Runs::default()),
        ([StripeNumber(0)].into(), vec![Shard(1)], all),
    ] {
        let from = vec![Shard(0)];
        let call = Many(vec![Symbols {
            volume,
            axis,
            stripes,
            from,
            targets,
            checksums_from: vec![],
            lost,
            point: None,
            is_troubled: false,
        }]);
        assert_invalid(rig.call(&rig.node, &call).unwrap().remove(0));
    }
    // Each of these is allowed, but the lists of what the node lacks would add up to 2 GB.
    let (stripes, from) =
        ((0..1 << 16).map(StripeNumber).collect(), Vec::from_iter((0..4).map(Shard)));
    let absent = Symbols {
        volume,
        axis,
        stripes,
        from,
        targets: vec![],
        checksums_from: vec![],
        lost: Runs::default(),
        point: None,
        is_troubled: false,
    };
    assert_invalid(rig.call(&rig.node, &Many(vec![absent; 2048])));
    rig.assert_sound();
}

#[test]
fn a_sliver_that_fails_its_checksum_is_neither_acknowledged_nor_stored() {
    for code in [Code::red_stuff(4, 1).unwrap(), Code::grid(4, 1, 2).unwrap()] {
        let (rig, shards) = (Rig::start_with(code), vec![Shard(0)]);
        let stripe = Sealed::new(vec![0; 10_000], None)
            .named(StripeId { volume: Volume(0), number: StripeNumber(0) });
        let put = Put {
            epoch: Epoch(1),
            stripe,
            sent: shards.clone(),
            sent_before: vec![],
            cluster: None,
            query: None,
        };
        let right = rig.body(&put);
        for at in [0, right.len() - 1] {
            let mut wrong = right.clone();
            wrong[at] ^= 1;
            assert_invalid(rig.send(&rig.node, &put, wrong));
        }
        let again = Put {
            epoch: Epoch(1),
            stripe,
            sent: vec![],
            sent_before: shards.clone(),
            cluster: None,
            query: None,
        };
        assert_eq!(rig.call(&rig.node, &again).unwrap().shards, []);
        assert_eq!(rig.send(&rig.node, &put, right).unwrap().shards, shards);
    }
}

#[test]
fn a_stripe_is_not_padded_to_a_length_that_it_never_had() {
    let (rig, shards) = (Rig::start(), vec![Shard(0)]);
    let stripe = Sealed::new(vec![0; 10_000], None)
        .named(StripeId { volume: Volume(0), number: StripeNumber(0) });
    let put = Put {
        epoch: Epoch(1),
        stripe,
        sent: shards.clone(),
        sent_before: vec![],
        cluster: None,
        query: None,
    };
    rig.call(&rig.node, &put).unwrap();

    let degraded_read = |stripe| DegradedRead { stripe, shards: shards.clone(), rows: vec![0, 1] };
    assert_eq!(rig.call(&rig.node, &degraded_read(stripe)).unwrap(), shards);
    assert_eq!(
        rig.call(&rig.node, &degraded_read(Stripe { data_len: u32::MAX, ..stripe })).unwrap(),
        []
    );
}

#[test]
fn a_small_call_cannot_make_a_coordinator_do_unbounded_work() {
    let (rig, volume) = (Rig::start(), Volume(0));
    assert_invalid(rig.call(&rig.coordinator, &Describe(volume, millions_of_stripes())));
    let (session, wanted) = (Session(2), vec![volume; 1 << 20]);
    let renew = Renew {
        session,
        leases: vec![],
        wanted,
        uploads: vec![],
        unreachable: [].into(),
        next_upload: 0,
    };
    assert_eq!(rig.call(&rig.coordinator, &renew).unwrap().leases.len(), 1);
    rig.assert_sound();
}

#[test]
fn a_late_copy_of_its_join_does_not_displace_a_node() {
    let rig = Rig::start();
    let member = || {
        let view = rig.call(&rig.coordinator, &Watch::WHOLE);
        view.unwrap().and_then(|it| it.whole()).unwrap().fleet.members[0].clone()
    };
    let before = member();
    let profile = before.profile.clone();
    let again = Join {
        profile,
        incarnation: Incarnation(0),
        high_water_mark: None,
        stored_bytes: 0,
        process: 1,
        seal: None,
        earlier_mark: None,
        disk: None,
        newest_version: protocol::ClusterVersion::newest(),
        drive: None,
    };
    assert_eq!(rig.call(&rig.coordinator, &again).unwrap().err(), Some(Incarnation(1)));
    assert_eq!(member(), before);
}
