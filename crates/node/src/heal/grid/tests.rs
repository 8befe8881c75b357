use std::{future::ready, sync::mpsc};

use bytes::Bytes;
use erasure::WorkerPool;
use protocol::{Code, Epoch, Sealed, StripeId, StripeNumber, Volume, to_node::Fetched};
use wire::Router;

use super::*;
use crate::heal::{log::RepairLog, stand_in};

const ADDER: NodeId = NodeId(9);
const SURVIVORS: [NodeId; 2] = [NodeId(1), NodeId(2)];

/// Rebuilds a sliver of each of two stripes. Gives whom it asked, and for how many sums.
async fn calls_if_the_adder_makes(most_sums: usize) -> Vec<(NodeId, usize)> {
    let code = Code::grid(50, 10, 5).unwrap();
    let sealed = Arc::new(Sealed::new(vec![7; 100_000], None));
    let (mut roster, (tell, asked)) = (stand_in::first_roster(code, ""), mpsc::channel());
    for node in SURVIVORS.into_iter().chain([ADDER]) {
        let tell = tell.clone();
        let add_up = move |sealed: Arc<Sealed>, call: AddUp, _: Bytes| {
            tell.send((node, call.recipes.len())).unwrap();
            let sum = |(nth, Recipe { stripe, target, .. }): (usize, Recipe)| {
                let (layout, list) =
                    (stripe.layout(code), [vec![(AXIS, stripe.sliver_on(code, target))]]);
                let made =
                    layout.encode(&stripe.root.0, sealed.payload(), &list, WorkerPool::ALONE);
                (node != ADDER || nth < most_sums).then(|| Bytes::from(made.concat()))
            };
            let sums = Vec::from_iter(call.recipes.into_iter().enumerate().map(sum));
            let lens = sums.iter().map(|it| it.as_ref().map(|it| it.len() as u32)).collect();
            ready(Ok((Fetched(lens), sums.into_iter().flatten().collect())))
        };
        let router = Router::new(sealed.clone()).exchange(add_up).build();
        roster.addresses.insert(node, &stand_in::serve(router).await);
    }

    let (node, missing) = (stand_in::node(code, String::new()), MissingSet::default());
    node.receiving.set_rate(1 << 30);
    node.state.lock().assignments.epoch = Epoch(1);
    let repair = RepairLog::default().begin(Volume(0), Epoch(1), &missing);
    let pass = Pass::new(&node, node.joined().unwrap(), &repair, Default::default());
    let availability = AvailabilityMap::new(Volume(0), StripeSet::new(), roster);
    let rebuild = Rebuild {
        bypass: Bypass::new(&pass, &availability),
        pass: &pass,
        availability: &availability,
        missing: &missing,
        share: 1.0,
        window: Window::new(1.0),
        decoders: &DecoderPool::new(1, 50),
        adder: Some(ADDER),
        may_decode_here: false,
    };
    let id =
        |survivor: NodeId| StripeId { volume: Volume(0), number: StripeNumber(survivor.0.into()) };
    let call = |survivor| {
        let (stripe, term) = (sealed.named(id(survivor)), (Shard(1), survivor));
        (
            survivor,
            vec![Recipe { stripe, target: Shard(0), terms: vec![term], checksums_from: term }],
        )
    };
    rebuild.add_up(SURVIVORS.map(call).into()).await.expect("the pass has no reason to start over");
    assert!(SURVIVORS.map(id).iter().all(|it| node.store.holds(
        it.slice(Shard(0)),
        AXIS,
        it.number
    )));
    let mut asked = Vec::from_iter(asked.try_iter());
    asked[1..].sort();
    asked
}

#[tokio::test]
async fn small_sums_go_to_the_adder_in_one_call_and_what_it_lacks_to_the_survivors() {
    let [first, second] = SURVIVORS.map(|it| (it, 1));
    assert_eq!(calls_if_the_adder_makes(2).await, [(ADDER, 2)]);
    assert_eq!(calls_if_the_adder_makes(1).await, [(ADDER, 2), second]);
    assert_eq!(calls_if_the_adder_makes(0).await, [(ADDER, 2), first, second]);
}
