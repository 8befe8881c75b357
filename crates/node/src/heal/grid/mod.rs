//! Rebuilding on the grid, where survivors do the work and a holder receives only what it stores.
//!
//! A holder [plans](plan) each stripe, extent by extent. It asks a survivor for a [sum] if that will
//! do. If not, the stripe's own survivor [decodes](decode) it, and sends every holder's [inbox] its
//! slivers. A request waits for room in the [window], and then for the repair rate. A holder that
//! falls behind [bypasses](bypass) the peers that are slow.

mod adders;
mod bypass;
mod decode;
mod inbox;
mod plan;
mod requests;
mod roots;
mod sum;
mod sums_left;
mod terms;
mod window;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use erasure::Plan;
use futures::{FutureExt, StreamExt, TryFutureExt, future::join_all, stream};
use protocol::{
    NodeId, Purpose, RpcError, Shard, ShardSet, Stripe, StripeSet,
    to_node::{Fetch, Portion},
    to_survivor::{AddUp, Decode, Recipe},
};
use store::Sliver;
use tokio::{sync::Mutex, time::timeout};

use self::{
    adders::Demand,
    bypass::{Avoided, Bypass},
    plan::{AXIS, Action, DecoderPool, State, decoders_of, state_of, state_without},
    requests::Request,
    window::Window,
};
pub use self::{decode::Survivor, inbox::Inbox, plan::DECODERS_TRIED, terms::query_for_sums};
use super::{
    availability::{AvailabilityMap, Role},
    describe::PAGE,
    missing::MissingSet,
    pass::Pass,
    speeds::Job,
    strategy::{self, Actions, PAUSES},
};

/// Requests in flight for a volume, however small they are. A window at full size has about 170.
const MOST_REQUESTS: usize = 256;

/// One pass's rebuilding.
struct Rebuild<'a> {
    pass: &'a Pass<'a>,
    availability: &'a AvailabilityMap,
    missing: &'a MissingSet,
    /// The part of the node's slices that are in this volume.
    share: f64,
    window: Window,
    decoders: &'a DecoderPool,
    /// The one of the volume's [adders] that this node asks.
    adder: Option<NodeId>,
    bypass: Bypass<'a>,
    /// Until the pass has asked every node what it has, a failure may only show a wrong presumption.
    may_decode_here: bool,
}

impl Pass<'_> {
    /// Goes in the order of the extents, as the volume's other holders do, so that a helper's
    /// disk seeks once for each. Only stripes that have lost over f shards come first.
    pub(super) async fn rebuild_by_survivors(
        &self,
        availability: &Arc<AvailabilityMap>,
        missing: &MissingSet,
    ) {
        let outlook = self.open_inbox(availability.clone(), missing);
        let share = {
            let held = &self.node.state.lock().assignments.held;
            held.iter().filter(|it| it.volume == self.volume).count() as f64
                / held.len().max(1) as f64
        };
        let (window, decoders) = (Window::new(share), &outlook.decoders);
        let adder = self.adder(availability, missing);
        let bypass = Bypass::new(self, availability);
        let Actions { full_decode, ask_everyone, .. } = self.actions(availability);
        let rebuild = Rebuild {
            pass: self,
            availability,
            missing,
            share,
            window,
            decoders,
            adder,
            bypass,
            may_decode_here: full_decode && ask_everyone,
        };
        let (f, all) = (self.code.tolerance(), missing.stripes());
        let tiers = availability.losses(AXIS).tiers(all.clone());
        let urgent = tiers.range(f + 1..=2 * f).fold(StripeSet::new(), |all, it| all | it.1);
        let rest = all - &urgent;
        let requests =
            self.pages(vec![urgent, rest]).flat_map(|page| stream::iter(rebuild.requests(page)));
        let requests = requests.take_while(|_| std::future::ready(!self.is_over())).boxed();
        let holders = availability.holders();
        let admitted = requests.then(async |request: Request| {
            let (fewest, limit): (_, fn(&_, _) -> _) = match request {
                Request::AddUp(_) => (1, Window::bytes_for_sums),
                Request::Decode { .. } => (window::FEWEST_DECODES, Window::bytes),
            };
            let limit = || limit(&rebuild.window, self.node.receiving.rate());
            (rebuild.window.admit(request.weight(self.code, holders), fewest, limit).await, request)
        });
        let run = async |(_slot, request)| rebuild.run(request).await;
        tokio::select! {
            biased;
            () = admitted.for_each_concurrent(MOST_REQUESTS, run) => {}
            () = rebuild.bypass.find_slow_peers().boxed() => {}
        }
    }

    /// It goes by the losses of the first stripe that is missing.
    fn adder(&self, availability: &AvailabilityMap, missing: &MissingSet) -> Option<NodeId> {
        let stripes = missing.stripes();
        let State { givers, wanted } = state_of(availability, stripes.min()?);
        let rebuilders = BTreeSet::from_iter(wanted.iter().map(|it| availability.holder(it)));
        // Leavers seldom crash alone, and it has not asked most of them.
        let unseen = availability.moves_presumed() / 5;
        let demand = Demand {
            shards: self.code.shards(),
            column: self.code.scheme().column()?.into(),
            holders: availability.holders(),
            lost_shards: wanted.len() + unseen,
            rebuilders: rebuilders.len() + unseen,
            extents: stripes.extents().count(),
            repair_rate: self.node.receiving.rate(),
        };
        let staying = givers.iter().flatten().filter(|it| it.role == Role::Staying);
        let adders = demand.adders(staying.map(|it| it.node));
        Some(adders[self.me.index().checked_rem(adders.len())?])
    }
}

impl Rebuild<'_> {
    /// The other new holders copy this volume in batches, at its share of their rate. Leavers are not
    /// spared what takes them less time than a pause before the next pass would.
    fn may_ask_leavers(&self, stripes: &[Stripe]) -> bool {
        let Rebuild { pass, availability, missing, share, .. } = self;
        let lacking =
            |it: &Stripe| it.bytes_on(pass.code, AXIS, &missing.shards_of(AXIS, it.id.number));
        let time_for = |bytes: usize| {
            let seconds = bytes as f64 / (share * pass.node.receiving.rate() as f64);
            Duration::try_from_secs_f64(seconds).unwrap_or_default()
        };
        let bytes = stripes.iter().map(lacking).sum::<usize>();
        let copy_step = time_for(bytes.min(2 * pass.copy_batch_bytes()));
        stripes.len() < PAGE && time_for(bytes) < PAUSES.0
            || strategy::next(strategy::State { copy_step, ..pass.state(availability) }).ask_leavers
    }

    /// Each extent is planned only when its turn comes. Sums are stored in batches, as copies are.
    fn requests(&self, page: Vec<Stripe>) -> impl Iterator<Item = Request> {
        let ask_leavers = self.may_ask_leavers(&page);
        let least = self.pass.batch_bytes();
        let extents = page.chunk_by(|a, b| a.id.number.extent() == b.id.number.extent());
        let extents = Vec::from_iter(extents.map(<[Stripe]>::to_vec)).into_iter();
        let requests = extents.flat_map(move |it| self.plan_extent(&it, ask_leavers, least));
        requests::merge(self.pass.code, requests, least)
    }

    fn plan_extent(&self, stripes: &[Stripe], ask_leavers: bool, least: usize) -> Vec<Request> {
        let Rebuild { pass, availability, missing, .. } = self;
        let code = pass.code;
        let (mut requests, mut sums) = (vec![], BTreeMap::<NodeId, Vec<Recipe>>::new());
        // They are nearly always alike, and a plan for a hundred losses is worth keeping.
        let mut last: Option<(_, Action)> = None;
        let Avoided { helpers: slow, survivors } = self.bypass.avoided();
        let shunned = &pass.shunned() | &survivors;
        for &stripe in stripes {
            let mine = missing.shards_of(AXIS, stripe.id.number);
            let without = |left_out| {
                let mut state = state_without(availability, stripe.id.number, &left_out);
                state.wanted.extend(mine.iter().copied());
                (state, left_out)
            };
            let will_do =
                |it: &State| it.can_decode(code, stripe) || it.plan(code, stripe) != Plan::TooFew;
            let (state, left_out) = Some(without(slow.clone()))
                .filter(|(state, _)| slow.is_empty() || will_do(state))
                .unwrap_or_else(|| without(BTreeSet::new()));
            let facts = (stripe.layout(code), state, mine);
            let ((_, state, mine), action) = match last.take() {
                Some((before, action)) if before == facts => last.insert((facts, action)),
                _ => {
                    let action =
                        plan::next(code, stripe, &facts.1, &facts.2, &shunned, ask_leavers);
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
                    left_out,
                }),
                Action::Wait => pass.record(|it| it.awaits_copies = true),
                Action::TooFew => pass.note_misled(),
            }
        }
        requests.extend(requests::calls(code, sums, least));
        requests
    }

    async fn run(&self, request: Request) {
        let (pass, slivers) = (self.pass, request.slivers());
        if pass.is_over() {
            return;
        }
        let mut outcome = match request {
            Request::AddUp(calls) => self.add_up(calls).await,
            Request::Decode { stripe, wanted, lost, left_out } => {
                // Its decoder doesn't say which of the answers has misled this node.
                let outcome = self.decode(stripe, wanted, lost, left_out).await;
                outcome.inspect_err(|_| pass.answers.forget_all())
            }
        };
        if outcome.is_err() && self.may_decode_here {
            outcome = self.decode_here(slivers).await;
        }
        if outcome.is_err() {
            pass.note_misled();
        }
        pass.note(outcome);
    }

    /// Stores the sums that it gets, even if some fail. Each call waits for the repair rate before it
    /// is made, since it sets several nodes to work, often on new connections.
    async fn add_up(&self, calls: Vec<(NodeId, Vec<Recipe>)>) -> Result<(), RpcError> {
        let Pass { node, code, volume, .. } = *self.pass;
        // The last call to be paid for ends the turn.
        let turn =
            Arc::new(Mutex::new(node.healing.scheduler.line.turn((volume, AXIS), None, 1).await));
        let bytes = |(_, recipes): &(_, Vec<_>)| requests::bytes(code, requests::targets(recipes));
        let is_for_adder = |call: &_| self.adder.is_some() && bytes(call) < adders::SMALL_BYTES;
        let groups = requests::group(code, calls, |call| (!is_for_adder(call)).then_some(call.0));
        let groups = Vec::from_iter(groups.into_iter().zip(std::iter::repeat(turn)));
        let answers = groups.into_iter().map(async |(mut calls, turn)| {
            let paying = turn.lock().await;
            calls.retain(|it| !self.bypass.puts_off(it.0, &requests::helpers(&it.1)));
            if self.pass.is_void() || calls.is_empty() {
                return vec![];
            }
            node.receiving.take(calls.iter().map(bytes).sum()).await;
            drop(paying);
            drop(turn);
            self.ask_adder_first(self.adder.filter(|_| is_for_adder(&calls[0])), calls).await
        });
        let answers = join_all(answers).boxed();
        let (mut slivers, mut outcome) = (vec![], Ok(()));
        for (survivor, asked, sums) in answers.await.into_iter().flatten() {
            if sums.as_ref().map_or(0, Vec::len) < asked {
                self.pass.shun(survivor);
                let missing = RpcError::unavailable("a survivor could not make a sum");
                outcome = Err(sums.as_ref().err().cloned().unwrap_or(missing));
            }
            slivers.extend(sums.unwrap_or_default());
        }
        self.pass.write(slivers, Purpose::Rebuild).await.and(outcome)
    }

    /// Gives who was asked, for how many sums, and what came. What the adder doesn't give is asked of the
    /// survivors. Its failure is not the pass's, or one node's fault would have every holder ask the
    /// whole fleet what it has. Nor may so few nodes' processors make a change late.
    async fn ask_adder_first(
        &self,
        adder: Option<NodeId>,
        mut calls: Vec<(NodeId, Vec<Recipe>)>,
    ) -> Vec<(NodeId, usize, Result<Vec<Sliver>, RpcError>)> {
        let (pass, mut answers) = (self.pass, vec![]);
        if let Some(adder) = adder.filter(|it| !pass.shunned().contains(it) && !pass.is_overdue()) {
            let recipes = Vec::from_iter(calls.iter().flat_map(|it| it.1.iter().cloned()));
            let limit = adders::ANSWERS_WITHIN + pass.node.network.timeout_allowance();
            let answer = timeout(limit, self.ask_for_sums(adder, recipes)).await;
            let sums = answer.ok().and_then(Result::ok).unwrap_or_default();
            let given = BTreeSet::from_iter(sums.iter().map(|it| (it.stripe.id, it.shard)));
            calls.retain_mut(|(_, recipes)| {
                recipes.retain(|it| !given.contains(&(it.stripe.id, it.target)));
                !recipes.is_empty()
            });
            if sums.is_empty() {
                pass.shun(adder);
            }
            answers.push((adder, sums.len(), Ok(sums)));
        }
        let ask = async |(survivor, recipes): (_, Vec<_>)| {
            let terms = ShardSet::from_iter(recipes.iter().flat_map(Recipe::inputs).map(|it| it.0));
            let (asked, helpers) = (recipes.len(), requests::helpers(&recipes));
            let bytes = requests::bytes(pass.code, requests::targets(&recipes));
            let sums = self.ask_for_sums(survivor, recipes);
            let Some(sums) = self.bypass.call((survivor, Job::Sums), &helpers, bytes, sums).await
            else {
                return (survivor, 0, Ok(vec![]));
            };
            if sums.as_ref().map_or(0, Vec::len) < asked && self.availability.is_large() {
                pass.suspect(terms);
            }
            (survivor, asked, sums)
        };
        answers.extend(join_all(requests::join(pass.code, calls).into_iter().map(ask)).await);
        answers
    }

    /// Gives only what is verified.
    async fn ask_for_sums(
        &self,
        survivor: NodeId,
        recipes: Vec<Recipe>,
    ) -> Result<Vec<Sliver>, RpcError> {
        let Rebuild { pass, availability, .. } = self;
        let sums =
            Fetch { portion: Portion::Whole(AXIS), wanted: requests::targets(&recipes).collect() };
        let nodes = requests::helpers(&recipes).into_iter();
        let addresses = nodes.map(|node| (node, availability.address(node).to_owned())).collect();
        let peer =
            pass.node.known.peer(&pass.node.survivors, survivor, availability.address(survivor));
        let answer = peer.exchange(&AddUp { recipes, addresses }, vec![]).await;
        if let Err(wire::Error::Unreachable(_)) = answer {
            pass.note_unanswered_sum(availability, survivor);
        }
        let (fetched, body) = answer?;
        let sliver = |(stripe, shard, bytes)| Sliver { stripe, shard, axis: AXIS, bytes };
        Ok(sums.unpack(pass.code, &fetched, body)?.into_iter().map(sliver).collect())
    }

    /// Most stripes have been delivered by now, at the request of a holder that is further on.
    async fn decode(
        &self,
        stripe: Stripe,
        wanted: Vec<Shard>,
        lost: ShardSet,
        left_out: BTreeSet<NodeId>,
    ) -> Result<(), RpcError> {
        let Rebuild { pass, availability, .. } = self;
        let (epoch, caller, silent) = (pass.epoch(), pass.me, &availability.silent() | &left_out);
        let address = pass.node.profile.address.clone();
        let mut call = Decode { epoch, stripe, caller, address, wanted, lost, silent };
        let mut outcome = Err(RpcError::unavailable("no node is left to decode"));
        let (bytes, slow) =
            (stripe.bytes_on(pass.code, AXIS, &call.wanted), self.bypass.avoided().survivors);
        let mut decoders =
            Vec::from_iter(decoders_of(pass.code, stripe, availability, self.decoders));
        decoders.sort_by_key(|it| slow.contains(it));
        for decoder in decoders {
            if self.has_arrived(&call) {
                break;
            }
            let peer =
                pass.node.known.peer(&pass.node.survivors, decoder, availability.address(decoder));
            let answer = peer.call(&call).err_into();
            match self.bypass.call((decoder, Job::Decode), &BTreeSet::new(), bytes, answer).await {
                Some(answer) => outcome = answer,
                None => return Ok(()),
            }
            if outcome.is_ok() {
                break;
            }
            // Or the next decoder would wait for it as a helper.
            call.silent.extend(peer.is_down().then_some(decoder));
        }
        if self.has_arrived(&call) {
            pass.note_written(Purpose::Rebuild, bytes);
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

    async fn decode_here(&self, slivers: Vec<(Stripe, Vec<Shard>)>) -> Result<(), RpcError> {
        for (stripe, _) in slivers {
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

#[cfg(test)]
mod tests;
