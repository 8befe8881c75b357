//! What a holder does about one stripe, given who has which of its slivers.
//!
//! Every holder plans for all the stripe's losses and not just its own. So they agree on whether
//! it is decoded, and none makes a sum of what a decode is about to give it.

use std::{
    collections::BTreeSet,
    hash::{DefaultHasher, Hash, Hasher},
};

use erasure::{Plan, SliverIndex, Sum};
use protocol::{Axis, Code, NodeId, Shard, ShardSet, Stripe, StripeNumber, to_survivor::Recipe};

use super::adders;
use crate::heal::availability::{AvailabilityMap, Role, Source};

pub const AXIS: Axis = Axis::Primary;

/// If this many decoders fail in turn, the fault is not theirs.
pub const DECODERS_TRIED: usize = 3;

/// Leavers help with a stripe whose sums have at most one term for this many shards. So they read
/// about a quarter more than they hand over, which the bound allows for.
const SHARDS_A_TERM: usize = 4;

/// Each decode calls every holder, while the sums of many stripes share their calls. Those calls cost
/// more than moving this much does.
const SMALL_SUMS_BYTES: usize = 256 << 10;

/// On average. More would break the promise of about 11 bytes of traffic for each that is rebuilt.
const SMALL_SUMS_TERMS: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Giver {
    pub node: NodeId,
    pub role: Role,
    /// If it is a new holder, the node that had the shard before, and can add up in its place.
    pub stand_in: Option<NodeId>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct State {
    /// By shard, the best node to fetch its sliver from.
    pub givers: Vec<Option<Giver>>,
    /// The shards whose holders are waiting for their slivers. A dead holder's is lost, but unwanted.
    pub wanted: ShardSet,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    /// Ask each of these survivors for a sum.
    AddUp(Vec<(NodeId, Recipe)>),
    Decode,
    /// It would ask too much of leavers, who are busy being copied. Their successors can soon help.
    Wait,
    TooFew,
}

/// `mine` are among the wanted shards. A `shunned` survivor is chosen only if there is no other.
pub fn next(
    code: Code,
    stripe: Stripe,
    state: &State,
    mine: &[Shard],
    shunned: &BTreeSet<NodeId>,
    ask_leavers: bool,
) -> Action {
    let plan = match state.plan(code, stripe) {
        Plan::Decode => state.small_sums(code, stripe).map_or(Plan::Decode, Plan::Sums),
        plan => plan,
    };
    match plan {
        plan if !ask_leavers && state.burdens_leavers(code, stripe, &plan) => Action::Wait,
        Plan::Sums(sums) => {
            let ours = sums.iter().filter(|sum| mine.contains(&stripe.shard_of(code, sum.target)));
            Action::AddUp(ours.map(|sum| state.assign(code, stripe, sum, shunned)).collect())
        }
        Plan::Decode => Action::Decode,
        // Each sum brings a decode nearer, whether or not the other losses have one.
        Plan::TooFew | Plan::Symbols(_) => {
            let has = |index| state.giver(stripe.shard_of(code, index)).is_some();
            let sums = mine.iter().filter_map(|&it| code.sums(&[stripe.sliver_on(code, it)], has));
            let ours = sums.flatten().map(|sum| state.assign(code, stripe, &sum, shunned));
            Some(Vec::from_iter(ours))
                .filter(|it| !it.is_empty())
                .map_or(Action::TooFew, Action::AddUp)
        }
    }
}

/// The shards whose holders may decode a stripe, in an order that every holder agrees on. The
/// stripes of an extent begin at different shards.
pub fn decoders(code: Code, stripe: Stripe) -> impl Iterator<Item = Shard> + Clone {
    let first = usize::from(stripe.id.number.place()) * code.shards().div_ceil(32);
    let indices = code.indices().cycle().skip(first % code.shards()).take(code.shards());
    indices.map(move |index| stripe.shard_of(code, index))
}

/// The nodes that are asked first to decode. Each has to connect to all its volumes' nodes, which
/// costs more than one decode does. So they are no more than the repair rate can keep busy.
pub struct DecoderPool {
    share: f64,
}

impl DecoderPool {
    /// If the repair rate is this, then in a storm every node has about as much to receive.
    const BYTES_A_SECOND: f64 = 50e6;

    /// Of a volume's holders, so that a few failures don't leave one with all the work.
    const FEWEST: f64 = 16.0;

    pub fn new(repair_rate: u64, holders: usize) -> DecoderPool {
        let share = (repair_rate as f64 / Self::BYTES_A_SECOND).max(Self::FEWEST / holders as f64);
        DecoderPool { share }
    }

    /// The same nodes serve every volume.
    pub fn contains(&self, node: NodeId) -> bool {
        f64::from(adders::rank(node)) <= self.share * f64::from(u32::MAX)
    }
}

impl State {
    pub fn plan(&self, code: Code, stripe: Stripe) -> Plan {
        let wanted = Vec::from_iter(self.wanted.iter().map(|shard| stripe.sliver_on(code, shard)));
        let has = |_, index| self.giver(stripe.shard_of(code, index)).is_some();
        stripe.layout(code).plan(Axis::Primary, &wanted, has)
    }

    /// Sums that cost less than a decode's calls, though they move more bytes. A decoder doesn't go by
    /// this, since a holder of an earlier release would wait for it in vain.
    fn small_sums(&self, code: Code, stripe: Stripe) -> Option<Vec<Sum>> {
        let wanted = Vec::from_iter(self.wanted.iter().map(|shard| stripe.sliver_on(code, shard)));
        let is_given = |index| self.giver(stripe.shard_of(code, index)).is_some();
        let sums = code.sums(&wanted, is_given)?;
        let terms: usize = sums.iter().map(|sum| sum.terms.len()).sum();
        let bytes = terms * stripe.layout(code).sliver_len(AXIS, SliverIndex(0));
        (bytes <= SMALL_SUMS_BYTES && terms <= SMALL_SUMS_TERMS * sums.len()).then_some(sums)
    }

    pub fn can_decode(&self, code: Code, stripe: Stripe) -> bool {
        let is_given = |&index: &_| self.giver(stripe.shard_of(code, index)).is_some();
        stripe.layout(code).can_decode(code.indices().filter(is_given))
    }

    pub fn lost(&self) -> ShardSet {
        (0..self.givers.len() as u16).map(Shard).filter(|&it| self.giver(it).is_none()).collect()
    }

    fn giver(&self, shard: Shard) -> Option<Giver> {
        self.givers[shard.index()].filter(|_| !self.wanted.contains(shard))
    }

    /// A leaver's rate goes on being copied, so all that it reads for others lengthens the change.
    fn burdens_leavers(&self, code: Code, stripe: Stripe, plan: &Plan) -> bool {
        let role = |index: SliverIndex| self.giver(stripe.shard_of(code, index)).map(|it| it.role);
        match plan {
            Plan::Sums(sums) => {
                let terms = || sums.iter().flat_map(|sum| &sum.terms);
                terms().count() * SHARDS_A_TERM > code.shards()
                    && terms().any(|&term| role(term) == Some(Role::Leaving))
            }
            Plan::Decode => {
                let stays = |&index: &_| role(index).is_some_and(|role| role != Role::Leaving);
                !stripe.layout(code).can_decode(code.indices().filter(stays))
            }
            Plan::TooFew | Plan::Symbols(_) => false,
        }
    }

    /// The survivor is a node that has one of the terms, so one fewer crosses the network. Nodes
    /// rank alike throughout an extent, which keeps its sums in few calls.
    ///
    /// A new holder is to receive only what it stores. So if new holders have all the terms, a node
    /// that one of them succeeds fetches them all. That costs it none of its repair rate.
    fn assign(
        &self,
        code: Code,
        stripe: Stripe,
        sum: &Sum,
        shunned: &BTreeSet<NodeId>,
    ) -> (NodeId, Recipe) {
        let giver = |index| self.giver(stripe.shard_of(code, index)).expect("the plan uses it");
        let input = |index| (stripe.shard_of(code, index), giver(index).node);
        let rank = |it: &Giver| {
            let mut draw = DefaultHasher::new();
            (stripe.id.volume, stripe.id.number.extent(), it.node).hash(&mut draw);
            (shunned.contains(&it.node), it.role, draw.finish())
        };
        let givers = sum.terms.iter().map(|&term| giver(term));
        let survivor = givers.clone().min_by_key(rank).expect("a sum has terms");
        let stand_ins = givers.filter_map(|it| Some(Giver { node: it.stand_in?, ..it }));
        let stand_in = stand_ins
            .filter(|it| survivor.role == Role::Moved && !shunned.contains(&it.node))
            .min_by_key(rank);
        let recipe = Recipe {
            stripe,
            target: stripe.shard_of(code, sum.target),
            terms: sum.terms.iter().map(|&term| input(term)).collect(),
            checksums_from: input(sum.checksums_from),
        };
        (stand_in.unwrap_or(survivor).node, recipe)
    }
}

/// The nodes that a holder asks in turn to decode a stripe, and so those that may deliver it.
pub fn decoders_of(
    code: Code,
    stripe: Stripe,
    availability: &AvailabilityMap,
    pool: &DecoderPool,
) -> impl Iterator<Item = NodeId> {
    let shards = decoders(code, stripe);
    availability.staying_first(shards, |&node| pool.contains(node)).take(DECODERS_TRIED)
}

pub fn state_of(availability: &AvailabilityMap, number: StripeNumber) -> State {
    state_without(availability, number, &BTreeSet::new())
}

/// As if these nodes had not answered.
pub fn state_without(
    availability: &AvailabilityMap,
    number: StripeNumber,
    left_out: &BTreeSet<NodeId>,
) -> State {
    let sources = availability.best_sources(number, left_out);
    let giver = |(shard, source): (Shard, Option<&Source>)| {
        source.map(|it| Giver {
            node: it.node,
            role: it.role,
            stand_in: availability.stand_in(shard),
        })
    };
    let givers = Vec::from_iter((0..).map(Shard).zip(sources).map(giver));
    let lost = (0..).map(Shard).zip(&givers).filter(|(_, giver)| giver.is_none());
    let waits = |node| availability.has_answered(node) && !left_out.contains(&node);
    let wanted = lost.map(|it| it.0).filter(|&it| waits(availability.holder(it)));
    State { wanted: wanted.collect(), givers }
}

#[cfg(test)]
mod tests {
    use protocol::{Extent, Root, StripeId, Volume};

    use super::*;

    const FULL: u32 = 23_000_000;

    fn code() -> Code {
        Code::grid(1000, 100, 5).unwrap()
    }

    fn stripe(place: u8) -> Stripe {
        let id = StripeId { volume: Volume(3), number: Extent(77).stripe(place) };
        Stripe { id, root: Root([0; 32]), data_len: FULL, manifest_len: 0 }
    }

    /// A case, by the places of slivers in the grid. Each has a node with the same number.
    #[derive(Default)]
    struct Case {
        /// The first is the planning holder's.
        wanted: Vec<u16>,
        unwanted: Vec<u16>,
        leaving: Vec<u16>,
        moved: Vec<u16>,
        /// Those of them whose previous holders are there. Each has the number 1,000 higher.
        succeeding: Vec<u16>,
        shunned: Vec<u32>,
        ask_leavers: bool,
    }

    #[derive(Debug, PartialEq)]
    enum Does {
        /// With this many terms, by this survivor.
        Sum(usize, u32),
        Other(Action),
    }

    impl Case {
        fn wanting(wanted: &[u16]) -> Case {
            Case { wanted: wanted.into(), ..Case::default() }
        }

        fn plan(&self) -> Does {
            let shard = |place: &u16| stripe(0).shard_of(code(), SliverIndex(*place));
            let mut givers = vec![None; 1000];
            for place in (0..1000).filter(|it| !self.unwanted.contains(it)) {
                let role = match (self.leaving.contains(&place), self.moved.contains(&place)) {
                    (true, _) => Role::Leaving,
                    (_, true) => Role::Moved,
                    _ => Role::Staying,
                };
                let node = NodeId(place.into());
                let stand_in = self.succeeding.contains(&place).then_some(NodeId(node.0 + 1000));
                givers[shard(&place).index()] = Some(Giver { node, role, stand_in });
            }
            let state = State { givers, wanted: self.wanted.iter().map(shard).collect() };
            let (mine, shunned) =
                ([shard(&self.wanted[0])], self.shunned.iter().copied().map(NodeId));
            match next(code(), stripe(0), &state, &mine, &shunned.collect(), self.ask_leavers) {
                Action::AddUp(sums) => {
                    let [(survivor, recipe)] = &sums[..] else { panic!("{sums:?}") };
                    assert_eq!(recipe.target, mine[0]);
                    Does::Sum(recipe.terms.len(), survivor.0)
                }
                other => Does::Other(other),
            }
        }
    }

    #[test]
    fn a_small_stripe_is_added_up_if_its_sums_are_short_but_a_decoder_still_serves_it() {
        let is_decoded = |data_len, lost: &[u16]| {
            let stripe = Stripe { data_len, ..stripe(0) };
            let lost = lost.iter().map(|&place| stripe.shard_of(code(), SliverIndex(place)));
            let giver = Giver { node: NodeId(0), role: Role::Staying, stand_in: None };
            let state = State { givers: vec![Some(giver); 1000], wanted: lost.collect() };
            assert_eq!(state.plan(code(), stripe), Plan::Decode);
            let mine = Vec::from_iter(state.wanted.iter().take(1));
            next(code(), stripe, &state, &mine, &BTreeSet::new(), true) == Action::Decode
        };
        assert!(!is_decoded(10_000, &Vec::from_iter(0..90)));
        assert!(is_decoded(100, &[7, 207]), "each of those sums has 24 terms");
        assert!(is_decoded(100, &[7, 8, 207, 208]), "a rectangle has no sums");
        let mostly_short = Vec::from_iter((0..200).chain([200, 225, 250]));
        assert!(is_decoded(FULL, &mostly_short[3..]), "those sums are large");
    }

    #[test]
    fn a_holder_plans_for_all_of_a_stripes_losses() {
        use {Action::*, Does::*};
        // The column of 7 is 207, 407, 607 and 807.
        let lone = || Case { leaving: vec![207], moved: vec![407, 807], ..Case::wanting(&[7]) };
        let rectangle = [50, 51, 250, 251];
        let storm = |leavers: u16| Case {
            leaving: (300..300 + leavers).collect(),
            ..Case::wanting(&[&[7], &rectangle[..]].concat())
        };
        let many = |losses: u16, leaver| Case {
            leaving: vec![leaver],
            moved: vec![207, 407, 807],
            ..Case::wanting(&Vec::from_iter(7..7 + losses))
        };
        let all_new = || Case {
            moved: vec![207, 407, 607, 807],
            succeeding: vec![807],
            ..Case::wanting(&[7])
        };
        let others = |but: u16| Vec::from_iter((0..1000).filter(|&it| it != but));
        let table = [
            ("a survivor that stays", lone(), Sum(4, 607)),
            ("then a leaver", Case { shunned: vec![607], ..lone() }, Sum(4, 207)),
            ("before any stand-in", Case { succeeding: vec![807], ..lone() }, Sum(4, 607)),
            ("then a new holder's stand-in", all_new(), Sum(4, 1807)),
            (
                "unless it has failed",
                Case { shunned: vec![1807, 207, 607, 807], ..all_new() },
                Sum(4, 407),
            ),
            ("then a new holder", Case { shunned: vec![607, 207, 807], ..lone() }, Sum(4, 407)),
            (
                "if all have failed, any",
                Case { shunned: vec![207, 407, 607, 807], ..lone() },
                Sum(4, 607),
            ),
            ("along the row", Case { moved: others(9), ..Case::wanting(&[7, 207]) }, Sum(24, 9)),
            ("leavers help with 248 terms", many(62, 207), Sum(4, 607)),
            ("but not with 252", many(63, 207), Other(Wait)),
            ("nor do the others go on", many(63, 208), Other(Wait)),
            ("unless no leaver has a term", many(63, 300), Sum(4, 607)),
            ("others need a decode", storm(0), Other(Decode)),
            (
                "nobody is waiting for it",
                Case { unwanted: rectangle.into(), ..lone() },
                Sum(4, 607),
            ),
            ("just enough stay", storm(195), Other(Decode)),
            ("too many leave", storm(196), Other(Wait)),
            ("and nothing is copied", Case { ask_leavers: true, ..storm(196) }, Other(Decode)),
            (
                "over 2f",
                Case {
                    unwanted: (100..300).collect(),
                    ..Case::wanting(&[&rectangle[..], &[7]].concat())
                },
                Other(TooFew),
            ),
            (
                "over 2f, but its own sliver has a sum",
                Case { unwanted: (100..300).collect(), moved: others(9), ..storm(0) },
                Sum(24, 9),
            ),
        ];
        for (name, case, does) in table {
            assert_eq!(case.plan(), does, "{name}");
        }
    }

    #[test]
    fn as_many_nodes_decode_as_the_repair_rate_needs() {
        for (rate, nodes, holders, decoders) in [
            (50_000_000, 4000, 1000, 4000..=4000),
            (10_000_000, 4000, 1000, 795..=805),
            (500_000, 2000, 1000, 30..=34),
            (1000, 10, 10, 10..=10),
        ] {
            let pool = DecoderPool::new(rate, holders);
            let count = (0..nodes).filter(|&node| pool.contains(NodeId(node))).count();
            assert!(decoders.contains(&count), "{count} at {rate} bytes a second");
        }
    }

    #[test]
    fn the_stripes_of_an_extent_have_different_decoders_and_any_shard_can_stand_in() {
        let first = |place| decoders(code(), stripe(place)).next().unwrap();
        assert_eq!(ShardSet::from_iter((0..32).map(first)).len(), 32);
        assert_eq!(ShardSet::from_iter(decoders(code(), stripe(200))).len(), 1000);
    }
}
