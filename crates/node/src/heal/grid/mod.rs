//! Rebuilding on the grid, where survivors do the work and a holder receives only what it stores.
//!
//! A holder [plans](plan) each stripe, extent by extent. It asks a survivor for a [sum] if that will
//! do. If not, the stripe's own survivor [decodes](decode) it, and sends every holder's [inbox] its
//! slivers. A request waits for room in the [window], and its result for the repair rate.

mod decode;
mod inbox;
mod plan;
mod sum;
mod window;

use std::{collections::BTreeMap, time::Duration};

use futures::{StreamExt, stream};
use protocol::{
    Axis, Code, NodeId, Purpose, RpcError, Scheme, Shard, ShardSet, Stripe, StripeNumber,
    StripeSet,
    to_node::{Fetch, Portion},
    to_survivor::{AddUp, Decode, Recipe},
};
use store::Sliver;

pub use self::{decode::Survivor, inbox::Inbox};
use self::{
    plan::{Action, DecoderPool, Giver, State},
    window::Window,
};
use super::{
    availability::AvailabilityMap,
    missing::MissingSet,
    pass::{Pass, batches},
    strategy,
};
use crate::{Node, answer::distinct};

const AXIS: Axis = Axis::Primary;

/// Requests in flight for a volume, however small they are. A window at full size has about 170.
const MOST_REQUESTS: usize = 256;

/// A call for sums is cut at half the window, but within these. The larger has a whole extent.
const CALL_BYTES: (usize, usize) = (128 << 10, 3 << 20);

/// A survivor's terms count for this much less than a sum does, when a call is cut.
const TERMS_A_SUM: usize = 8;

/// If this many decoders fail in turn, the fault is not theirs.
const DECODERS_TRIED: usize = 3;

enum Request {
    AddUp { survivor: NodeId, recipes: Vec<Recipe> },
    Decode { stripe: Stripe, wanted: Vec<Shard>, lost: ShardSet },
}

/// One pass's rebuilding.
struct Rebuild<'a> {
    pass: &'a Pass<'a>,
    availability: &'a AvailabilityMap,
    missing: &'a MissingSet,
    /// The part of the node's slices that are in this volume.
    share: f64,
    window: Window,
    decoders: DecoderPool,
}

impl Pass<'_> {
    /// Goes in the order of the extents, as the volume's other holders do, so that a helper's
    /// disk seeks once for each. Only stripes that have lost over f shards come first.
    pub(super) async fn rebuild_by_survivors(
        &self,
        availability: &AvailabilityMap,
        missing: &MissingSet,
    ) {
        let share = {
            let held = &self.node.state.lock().assignments.held;
            held.iter().filter(|it| it.volume == self.volume).count() as f64
                / held.len().max(1) as f64
        };
        let decoders = DecoderPool::new(self.node.receiving.rate(), availability.holders());
        let window = Window::new(share);
        let rebuild = Rebuild { pass: self, availability, missing, share, window, decoders };
        let (f, all) = (self.code.tolerance(), missing.stripes());
        let tiers = availability.losses(AXIS).tiers(all.clone());
        let urgent = tiers.range(f + 1..=2 * f).fold(StripeSet::new(), |all, it| all | it.1);
        let rest = all - &urgent;
        let extents = self.pages(vec![urgent, rest]).flat_map(|page| {
            let ask_leavers = rebuild.may_ask_leavers(&page);
            let extents = page.chunk_by(|a, b| a.id.number.extent() == b.id.number.extent());
            stream::iter(Vec::from_iter(extents.map(|extent| (extent.to_vec(), ask_leavers))))
        });
        let requests = extents
            .take_while(|_| std::future::ready(!self.is_over()))
            .flat_map(|(extent, ask_leavers)| stream::iter(rebuild.requests(&extent, ask_leavers)));
        let admitted = requests.then(async |request| {
            let bytes = request.slivers().bytes(self.code);
            (rebuild.window.admit(bytes, || self.node.receiving.rate()).await, request)
        });
        let run = async |(_slot, request)| rebuild.run(request).await;
        admitted.for_each_concurrent(MOST_REQUESTS, run).await;
    }
}

impl Rebuild<'_> {
    /// The other new holders copy this volume in batches, at its share of their rate.
    fn may_ask_leavers(&self, stripes: &[Stripe]) -> bool {
        let Rebuild { pass, availability, missing, share, .. } = self;
        let lacking =
            |it: &Stripe| it.bytes_on(pass.code, AXIS, &missing.shards_of(AXIS, it.id.number));
        let bytes = stripes.iter().map(lacking).sum::<usize>().min(2 * pass.copy_batch_bytes());
        let seconds = bytes as f64 / (share * pass.node.receiving.rate() as f64);
        let copy_step = Duration::try_from_secs_f64(seconds).unwrap_or_default();
        strategy::next(strategy::State { copy_step, ..pass.state(availability) }).ask_leavers
    }

    /// For the stripes of one extent.
    fn requests(&self, stripes: &[Stripe], ask_leavers: bool) -> Vec<Request> {
        let Rebuild { pass, availability, missing, .. } = self;
        let code = pass.code;
        let (mut requests, mut sums) = (vec![], BTreeMap::<NodeId, Vec<Recipe>>::new());
        // They are nearly always alike, and a plan for a hundred losses is worth keeping.
        let mut last: Option<(_, Action)> = None;
        for &stripe in stripes {
            let mine = missing.shards_of(AXIS, stripe.id.number);
            let mut state = state_of(availability, stripe.id.number);
            state.wanted.extend(mine.iter().copied());
            let facts = (stripe.layout(code), state, mine);
            let ((_, state, mine), action) = match last.take() {
                Some((before, action)) if before == facts => last.insert((facts, action)),
                _ => {
                    let action =
                        plan::next(code, stripe, &facts.1, &facts.2, &pass.shunned(), ask_leavers);
                    last.insert((facts, action))
                }
            };
            match action {
                Action::AddUp(recipes) => {
                    for (survivor, recipe) in recipes {
                        sums.entry(*survivor)
                            .or_default()
                            .push(Recipe { stripe, ..recipe.clone() });
                    }
                }
                Action::Decode => requests.push(Request::Decode {
                    stripe,
                    wanted: mine.clone(),
                    lost: state.lost(),
                }),
                Action::Wait => {}
                Action::TooFew => pass.note_misled(),
            }
        }
        let least =
            (self.window.bytes(pass.node.receiving.rate()) / 2).clamp(CALL_BYTES.0, CALL_BYTES.1);
        let weight = |it: &Recipe| {
            it.stripe.bytes_on(code, AXIS, &[it.target]) * it.terms.len().div_ceil(TERMS_A_SUM)
        };
        for (survivor, mut recipes) in sums {
            recipes.sort_by_key(|recipe| recipe.target);
            let calls = batches(recipes, least, weight).into_iter();
            requests.extend(calls.map(|recipes| Request::AddUp { survivor, recipes }));
        }
        requests
    }

    async fn run(&self, request: Request) {
        let (pass, slivers) = (self.pass, request.slivers());
        if pass.is_over() {
            return;
        }
        let mut outcome = match request {
            Request::AddUp { survivor, recipes } => {
                self.add_up(survivor, recipes, &slivers).await.inspect_err(|_| pass.shun(survivor))
            }
            Request::Decode { stripe, wanted, lost } => self.decode(stripe, wanted, lost).await,
        };
        if outcome.is_err() && pass.actions(self.availability).full_decode {
            outcome = self.decode_here(slivers).await;
        }
        if outcome.is_err() {
            pass.note_misled();
        }
        pass.note(outcome);
    }

    async fn add_up(
        &self,
        survivor: NodeId,
        recipes: Vec<Recipe>,
        sums: &Fetch,
    ) -> Result<(), RpcError> {
        let Rebuild { pass, availability, .. } = self;
        let nodes = recipes.iter().flat_map(Recipe::inputs).map(|(_, node)| node);
        let addresses = nodes.map(|node| (node, availability.address(node).to_owned())).collect();
        let peer = pass.node.network.peer(availability.address(survivor));
        let (fetched, body) = peer.exchange(&AddUp { recipes, addresses }, vec![]).await?;
        let verified = sums.unpack(pass.code, &fetched, body)?.into_iter();
        let slivers = Vec::from_iter(verified.map(|(stripe, shard, bytes)| Sliver {
            stripe,
            shard,
            axis: AXIS,
            bytes,
        }));
        let is_whole = slivers.len() == sums.wanted.len();
        pass.node.pay_to_store(&slivers).await;
        pass.write(slivers, Purpose::Rebuild).await?;
        is_whole.then_some(()).ok_or_else(|| RpcError::unavailable("a sum was missing or wrong"))
    }

    /// Most stripes have been delivered by now, at the request of a holder that is further on.
    async fn decode(
        &self,
        stripe: Stripe,
        wanted: Vec<Shard>,
        lost: ShardSet,
    ) -> Result<(), RpcError> {
        let Rebuild { pass, availability, .. } = self;
        let (epoch, caller, silent) = (pass.epoch(), pass.me, availability.silent());
        let call = Decode { epoch, stripe, caller, wanted, lost, silent };
        let mut outcome = Err(RpcError::unavailable("no node is left to decode"));
        let shards = plan::decoders(pass.code, stripe);
        let decoders = availability.staying_first(shards, |&node| self.decoders.contains(node));
        for decoder in decoders.take(DECODERS_TRIED) {
            if self.has_arrived(&call) {
                break;
            }
            outcome = pass
                .node
                .network
                .peer(availability.address(decoder))
                .call(&call)
                .await
                .map_err(RpcError::from);
            if outcome.is_ok() {
                break;
            }
        }
        if self.has_arrived(&call) {
            pass.note_written(Purpose::Rebuild, stripe.bytes_on(pass.code, AXIS, &call.wanted));
            return Ok(());
        }
        outcome?
            .sent_to_caller
            .then_some(())
            .ok_or_else(|| RpcError::unavailable("a stripe needs no decode now"))
    }

    fn has_arrived(&self, Decode { stripe, wanted, .. }: &Decode) -> bool {
        let node = self.pass.node;
        let holds = |&shard| node.store.holds(stripe.id.slice(shard), AXIS, stripe.id.number);
        node.state.lock().arriving.contains(&stripe.id) || wanted.iter().all(holds)
    }

    async fn decode_here(&self, slivers: Fetch) -> Result<(), RpcError> {
        for (stripe, _) in slivers.wanted {
            let mut lacking = self.missing.shards_of(AXIS, stripe.id.number);
            lacking.retain(|&it| {
                !self.pass.node.store.holds(stripe.id.slice(it), AXIS, stripe.id.number)
            });
            if !lacking.is_empty() {
                self.pass.full_decode(self.availability, stripe, AXIS, lacking).await?;
            }
        }
        Ok(())
    }
}

impl Request {
    /// What it is to bring.
    fn slivers(&self) -> Fetch {
        let wanted = match self {
            Request::AddUp { recipes, .. } => {
                recipes.iter().map(|it| (it.stripe, vec![it.target])).collect()
            }
            Request::Decode { stripe, wanted, .. } => vec![(*stripe, wanted.clone())],
        };
        Fetch { portion: Portion::Whole(AXIS), wanted }
    }
}

fn state_of(availability: &AvailabilityMap, number: StripeNumber) -> State {
    let sources = availability.best_sources(number, &Default::default());
    let givers = Vec::from_iter(
        sources.into_iter().map(|source| source.map(|it| Giver { node: it.node, role: it.role })),
    );
    let lost = (0..).map(Shard).zip(&givers).filter(|(_, giver)| giver.is_none());
    let wanted =
        lost.map(|it| it.0).filter(|&it| availability.has_answered(availability.holder(it)));
    State { wanted: wanted.collect(), givers }
}

impl Node {
    /// The cluster's code, for a call that only the grid has.
    fn grid(&self) -> Result<Code, RpcError> {
        let is_grid = |code: &Code| code.scheme() != Scheme::RedStuff;
        Some(self.joined()?.code)
            .filter(is_grid)
            .ok_or_else(|| RpcError::invalid("the code is not the grid"))
    }
}

fn check_shards(code: Code, shards: &[Shard]) -> Result<(), RpcError> {
    match shards.iter().all(|shard| shard.index() < code.shards()) {
        true => distinct(shards),
        false => Err(RpcError::invalid("there is no such shard")),
    }
}
