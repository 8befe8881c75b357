use std::future::ready;

use bytes::Bytes;
use protocol::{
    Epoch, Many, Shard,
    fleet::Contents,
    to_coordinator::Describe,
    to_node::{FetchForDecode, Fetched, Holding, InventoryQuery},
    to_survivor::{DecodeChecksums, Delivered},
};
use tokio::time::timeout_at;
use wire::Router;

use super::*;
use crate::{answer::each, heal::stand_in};

/// In the second epoch these shards have new holders, whose numbers are `NEW` higher.
const LOST: std::ops::Range<u16> = 10..20;
const NEW: u32 = 100;

/// All the other nodes, and the coordinator.
struct Others {
    primaries: Vec<Bytes>,
    /// The coordinator gives each once, and the last from then on.
    rosters: Mutex<Vec<Roster>>,
    /// The holders that have been sent their slivers, and how many of them may store those.
    sent_to: watch::Sender<usize>,
    may_store: Semaphore,
}

async fn roster(others: Arc<Others>, _: GetRoster) -> Result<Roster, RpcError> {
    let mut rosters = others.rosters.lock();
    Ok(if rosters.len() > 1 { rosters.remove(0) } else { rosters[0].clone() })
}

fn holding(InventoryQuery { node, stripes, .. }: InventoryQuery) -> Vec<Holding> {
    let shards = vec![Shard((node.0 % NEW) as u16)];
    let lacks_primary = if node.0 >= NEW { stripes } else { StripeSet::new() };
    vec![Holding { shards, lacks_primary, ..Holding::default() }]
}

/// A decoder, its peers, and a new holder's call.
async fn decoder(may_store: usize) -> (Arc<Node>, Arc<Others>, Decode) {
    let code = Code::grid(50, 10, 5).unwrap();
    let (stripe, primaries) = stand_in::stripe(code);
    let (rosters, sent_to) = Default::default();
    let others =
        Arc::new(Others { primaries, rosters, sent_to, may_store: Semaphore::new(may_store) });
    let describe = move |_, _: Describe| ready(Ok(vec![stripe]));
    let coordinator = Router::new(others.clone()).call(roster).call(describe).build();
    let peers = Router::new(others.clone())
        .exchange(|_, calls: Many<InventoryQuery>, _| {
            each(calls, |call| ready(Ok((holding(call), vec![]))))
        })
        .exchange(async |others: Arc<Others>, FetchForDecode(fetch), _| {
            let shards = fetch.wanted[0].1.iter();
            let body = Vec::from_iter(shards.map(|it| others.primaries[it.index()].clone()));
            Ok((Fetched(body.iter().map(|it| Some(it.len() as u32)).collect()), body))
        })
        .call(async |others: Arc<Others>, _: Deliver| {
            others.sent_to.send_modify(|count| *count += 1);
            others.may_store.acquire().await.unwrap().forget();
            Ok(Delivered {})
        });
    let address = stand_in::serve(peers.build()).await;
    let node = stand_in::node(code, stand_in::serve(coordinator).await);
    node.reading.set_rate(1 << 30);

    let first = stand_in::first_roster(code, &address);
    let mut second = Roster { epoch: Epoch(2), ..first.clone() };
    for shard in LOST {
        let (holder, it) =
            (NodeId(NEW + u32::from(shard)), &mut second.assignments[usize::from(shard)]);
        (it.holder, it.since, it.contents) = (holder, Epoch(2), Contents::Lacking);
        second.addresses.insert(holder, &address);
        second.readable.insert(holder);
    }
    let call = Decode {
        epoch: second.epoch,
        stripe,
        caller: second.assignments[usize::from(LOST.start)].holder,
        address,
        wanted: vec![Shard(LOST.start)],
        lost: LOST.map(Shard).collect(),
        silent: [].into(),
    };
    *others.rosters.lock() = vec![second];
    // So that no later wait includes a handshake.
    node.coordinators.call(&GetRoster(stripe.id.volume)).await.unwrap();
    others.rosters.lock().insert(0, first);
    (node, others, call)
}

#[tokio::test]
async fn a_decoder_whose_coordinator_has_yet_to_hear_of_the_switch_serves_the_new_holders() {
    let (node, others, call) = decoder(LOST.len()).await;
    let decoded = node.decode(call, Party::Cluster).await;
    assert!(decoded.expect("the caller is left to try another decoder").sent_to_caller);
    others.sent_to.subscribe().wait_for(|&count| count == LOST.len()).await.unwrap();
}

#[tokio::test]
async fn one_slow_holder_of_ten_does_not_hold_up_the_answer_but_two_do() {
    let (node, others, call) = decoder(LOST.len() - 2).await;
    others.rosters.lock().remove(0);
    let (given_up, mut sent_to) = (Instant::now() + DELIVER_WITHIN, others.sent_to.subscribe());
    let mut answer = std::pin::pin!(node.decode(call, Party::Cluster));
    let two_are_slow = async {
        drop(sent_to.wait_for(|&count| count == LOST.len()).await);
        sleep(Duration::from_millis(500)).await;
    };
    tokio::select! {
        early = &mut answer => panic!("the caller runs ahead of two holders: {early:?}"),
        () = two_are_slow => others.may_store.add_permits(1),
    }
    let decoded = timeout_at(given_up, answer).await.expect("it waits for the one slow holder");
    assert!(decoded.unwrap().sent_to_caller);
}

/// The first decode stays in hand, since one holder never stores its slivers.
#[tokio::test]
async fn a_holder_that_a_decode_has_left_out_does_not_wait_for_its_last_delivery() {
    let (node, others, late) = decoder(LOST.len() - 1).await;
    others.rosters.lock().remove(0);
    let mut first = late.clone();
    let late = Decode { caller: NodeId(NEW + 7), wanted: vec![Shard(7)], ..late };
    {
        let roster = &mut others.rosters.lock()[0];
        (roster.assignments[7].holder, roster.assignments[7].since) = (late.caller, Epoch(2));
        roster.assignments[7].contents = Contents::Lacking;
        roster.addresses.insert(late.caller, &late.address);
        roster.readable.insert(late.caller);
    }
    first.silent.insert(late.caller);
    assert!(node.clone().decode(first, Party::Cluster).await.unwrap().sent_to_caller);
    assert_eq!(node.healing.survivor.decoding.lock().len(), 1);

    let mut sent_to = others.sent_to.subscribe();
    tokio::select! {
        answer = node.decode(late, Party::Cluster) => panic!("it has the old answer: {answer:?}"),
        _ = sent_to.wait_for(|&count| count > 2 * LOST.len()) => {}
    }
}

/// Its caller goes on to two more decoders, and each would wait as long.
#[tokio::test]
async fn a_stripe_that_the_ledger_lacks_is_refused_without_waiting_for_a_silent_holder() {
    const QUERY_LULL: Duration = Duration::from_secs(4);
    let (node, others, mut call) = decoder(0).await;
    others.rosters.lock().remove(0);
    let silent = Router::new(Arc::new(()))
        .exchange(|_, calls: Many<InventoryQuery>, _| each(calls, |_| std::future::pending()));
    let address = stand_in::serve(silent.build()).await;
    others.rosters.lock()[0].addresses.insert(NodeId(NEW + 11), &address);
    call.stripe.root.0[0] ^= 1;
    let answer = timeout(QUERY_LULL, node.decode(call, Party::Cluster)).await;
    assert!(matches!(answer, Ok(Err(RpcError::Invalid(_)))), "{answer:?}");
}

#[tokio::test]
async fn only_so_much_is_kept_for_holders_that_have_yet_to_begin_healing() {
    const SLIVER: usize = 1 << 20;
    const SENT: usize = 100;
    let (node, _, Decode { stripe, .. }) = decoder(0).await;
    // Those that wait, and those that were dropped.
    let counts = Arc::new(watch::Sender::new((0, 0)));
    let unaware = async |counts: Arc<watch::Sender<(usize, usize)>>, _: Deliver, body: Bytes| {
        if body.is_empty() {
            counts.send_modify(|it| it.0 += 1);
            std::future::pending::<()>().await;
        }
        Err::<(Delivered, Vec<Bytes>), _>(too_early())
    };
    let address = stand_in::serve(Router::new(counts.clone()).exchange(unaware).build()).await;
    let bytes = Bytes::from(vec![0; SLIVER]);
    let sliver = Sliver { stripe, shard: Shard(1), axis: Axis::Primary, bytes };
    let sends = futures::future::join_all((0..SENT).map(async |_| {
        node.send(node.peer(NodeId(1), &address), stripe, vec![sliver.clone()], || ()).await;
        counts.send_modify(|it| it.1 += 1);
    }));
    let mut seen = counts.subscribe();
    tokio::select! {
        _ = sends => {}
        _ = seen.wait_for(|(kept, dropped)| kept + dropped >= SENT) => {}
    }
    let (kept, _) = *counts.borrow();
    assert!((1..=KEPT_FOR_LATER / SLIVER).contains(&kept), "{kept} are kept");
}

#[tokio::test]
async fn a_holder_that_has_moved_is_served_at_its_next_call() {
    let (node, others, call) = decoder(2 * LOST.len()).await;
    {
        let mut rosters = others.rosters.lock();
        rosters[0] = rosters[1].clone();
        rosters[0].addresses.insert(call.caller, "127.0.0.1:1");
    }
    node.clone().decode(call.clone(), Party::Cluster).await.expect_err("it has the old address");
    let decoded = node.decode(call, Party::Cluster).await;
    assert!(decoded.expect("the decoder keeps the old address").sent_to_caller);
}

#[tokio::test]
async fn a_survivor_that_fails_to_decode_checksums_asks_for_the_roster_again() {
    let (node, others, Decode { epoch, stripe, caller, wanted, lost, silent, .. }) =
        decoder(0).await;
    {
        let mut rosters = others.rosters.lock();
        rosters[0] = Roster { readable: [].into(), ..rosters[1].clone() };
        rosters[0].addresses = rosters[1].addresses.nodes().map(|it| (it, "127.0.0.1:1")).collect();
    }
    let call = DecodeChecksums { epoch, stripe, caller, shards: wanted, lost, silent };
    let ask = || node.clone().decode_checksums(call.clone(), Bytes::new(), Party::Cluster);
    ask().await.expect_err("it has the old addresses");
    ask().await.expect("the survivor keeps the old roster");
}

#[tokio::test]
async fn one_that_cannot_be_called_at_its_own_address_costs_the_coordinators_nothing() {
    let (node, others, mut call) = decoder(2 * LOST.len()).await;
    call.address = "127.0.0.1:1".into();
    {
        let mut rosters = others.rosters.lock();
        rosters[0] = rosters[1].clone();
        rosters[0].addresses.insert(call.caller, &call.address);
    }
    node.clone().decode(call, Party::Cluster).await.expect_err("nobody listens there");
    assert_eq!(node.healing.survivor.rosters.lock().await.len(), 1, "the roster was dropped");
}
