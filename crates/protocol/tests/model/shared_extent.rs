//! Uploads whose stripes share extents, while each is abandoned, confirmed or deleted, and the
//! ledger goes back and catches up. The other searches cover shards and changes, so one disk stands
//! for all. What is garbage is [`LiveSet::garbage`]'s verdict, by a view that may be of any age.

use protocol::{
    Extent, LeaseCounts, LeaseUpdate, LiveSet, LiveSetPage, StripeNumber, StripeSet, Volume,
};
use stateright::{Checker, Model, Property};

/// Three take five million states, and show nothing new.
const UPLOADS: usize = 2;

const SAFE: &str = "a confirmed blob has its own stripe, which is live and stored";
const FREED: &str = "once the extents have closed, all that no blob needs is garbage";
const UNHINDERED: &str = "a stripe with a ticket can be certified, unless its lease is lost";

/// Each takes an extent for one upload's.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Lapse {
    AbortDropsExtent,
    DeletionDropsExtent,
    CertifiesExtent,
    ReplayGivesExtent,
    ClosesAtFirstCommit,
    /// A node takes an extent that has a live stripe for finished.
    CollectsBesideLive,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    Unbegun,
    Numbered,
    Stored,
    Certified,
    Confirmed,
    /// Abandoned or deleted.
    Over,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Ledger {
    /// Of each upload's stripe while it is live: an upload, and whether that has become a blob.
    owners: [Option<(usize, bool)>; UPLOADS],
    /// How many extents have closed.
    closed: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    stages: [Stage; UPLOADS],
    extents: [Option<u8>; UPLOADS],
    /// The one that takes the next stripe.
    open: u8,
    is_lease_lost: bool,
    stored: [bool; UPLOADS],
    ledger: Ledger,
    view: Ledger,
    /// With the rows since: a blob, and whether it was saved or purged.
    backup: Option<(Ledger, Vec<(usize, bool)>)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Advance(usize),
    Abandon(usize),
    EndByAge,
    Renew,
    FallSilent,
    Follow,
    Sweep,
    BackUp,
    CatchUp,
}

impl State {
    fn number(&self, upload: usize) -> Option<StripeNumber> {
        self.extents[upload].map(|it| Extent(it.into()).stripe(upload as u8))
    }

    fn stripes(&self, is_wanted: impl Fn(usize) -> bool) -> StripeSet {
        (0..UPLOADS).filter(|&it| is_wanted(it)).filter_map(|it| self.number(it)).collect()
    }

    fn garbage(&self, by: Ledger) -> StripeSet {
        let live = self.stripes(|it| by.owners[it].is_some());
        let counts = LeaseCounts { live: live.len() as u32, dropped: 0, closed: by.closed.into() };
        let updates = vec![LeaseUpdate { block: 0, extents: 0..UPLOADS as u32, live, counts }];
        let mut live_set = LiveSet::default();
        live_set.apply(LiveSetPage { volume: Volume(0), updates, next: Default::default() });
        live_set.garbage(&self.stripes(|it| self.stored[it]))
    }

    fn has_ticket(&self, upload: usize) -> bool {
        matches!(self.stages[upload], Stage::Numbered | Stage::Stored)
    }

    fn may_certify(&self, upload: usize) -> bool {
        self.extents[upload] >= Some(self.ledger.closed)
    }

    fn lose_lease(&mut self) {
        (self.is_lease_lost, self.ledger.closed) = (true, UPLOADS as u8);
        self.ledger.owners.iter_mut().for_each(|it| _ = it.take_if(|(_, is_blob)| !*is_blob));
    }

    fn record(&mut self, row: (usize, bool)) {
        self.backup.iter_mut().for_each(|(_, rows)| rows.push(row));
    }
}

struct Sharing(Option<Lapse>);

impl Sharing {
    /// Gives an upload's stripe this owner, and with the lapse its neighbours' too.
    fn set(&self, state: &mut State, upload: usize, owner: Option<(usize, bool)>, lapse: Lapse) {
        for it in 0..UPLOADS {
            if it == upload || self.0 == Some(lapse) && state.extents[it] == state.extents[upload] {
                state.ledger.owners[it] = owner;
            }
        }
    }

    fn advance(&self, state: &mut State, upload: usize) -> Option<Stage> {
        Some(match state.stages[upload] {
            Stage::Unbegun if !state.is_lease_lost => {
                state.extents[upload] = Some(state.open);
                Stage::Numbered
            }
            Stage::Numbered => {
                state.stored[upload] = true;
                Stage::Stored
            }
            Stage::Stored if state.may_certify(upload) => {
                self.set(state, upload, Some((upload, false)), Lapse::CertifiesExtent);
                Stage::Certified
            }
            Stage::Certified if state.ledger.owners[upload] == Some((upload, false)) => {
                state.ledger.owners[upload] = Some((upload, true));
                state.record((upload, true));
                if self.0 == Some(Lapse::ClosesAtFirstCommit) {
                    state.ledger.closed = state.ledger.closed.max(state.extents[upload]? + 1);
                }
                Stage::Confirmed
            }
            Stage::Confirmed => {
                self.set(state, upload, None, Lapse::DeletionDropsExtent);
                state.record((upload, false));
                Stage::Over
            }
            _ => return None,
        })
    }
}

impl Model for Sharing {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend((0..UPLOADS).flat_map(|it| [Advance(it), Abandon(it)]));
        steps.extend([EndByAge, Renew, FallSilent, Follow, Sweep, BackUp, CatchUp]);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            // They are alike, so they begin in order.
            Step::Advance(it) if it > 0 && state.stages[it - 1] == Stage::Unbegun => return None,
            Step::Advance(it) => next.stages[it] = self.advance(&mut next, it)?,
            Step::Abandon(it) if state.has_ticket(it) || state.stages[it] == Stage::Certified => {
                self.set(&mut next, it, None, Lapse::AbortDropsExtent);
                next.stages[it] = Stage::Over;
            }
            Step::EndByAge if state.extents.contains(&Some(state.open)) => next.open += 1,
            Step::Renew => {
                let in_use = (0..UPLOADS).filter(|&it| state.has_ticket(it));
                let first = in_use.filter_map(|it| state.extents[it]).min().unwrap_or(state.open);
                next.ledger.closed = state.ledger.closed.max(first);
            }
            Step::FallSilent => next.lose_lease(),
            Step::Follow => next.view = state.ledger,
            Step::Sweep => {
                let mut view = state.view;
                if self.0 == Some(Lapse::CollectsBesideLive) {
                    let live = (0..UPLOADS).filter(|&it| view.owners[it].is_some());
                    view.closed = live.filter_map(|it| state.extents[it]).max()? + 1;
                }
                state.garbage(view).iter().for_each(|it| next.stored[it.place() as usize] = false);
            }
            Step::BackUp if state.backup.is_none() => next.backup = Some((state.ledger, vec![])),
            Step::CatchUp => {
                let (ledger, rows) = next.backup.take()?;
                next.ledger = ledger;
                next.lose_lease();
                for (blob, is_saved) in rows {
                    let owner = is_saved.then_some((blob, true));
                    self.set(&mut next, blob, owner, Lapse::ReplayGivesExtent);
                }
            }
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let safe = Property::always(SAFE, |_, state: &State| {
            let mut confirmed = (0..UPLOADS).filter(|&it| state.stages[it] == Stage::Confirmed);
            confirmed.all(|it| state.ledger.owners[it] == Some((it, true)) && state.stored[it])
        });
        let freed = Property::always(FREED, |_, state: &State| {
            let unneeded = state.stripes(|it| state.stored[it] && state.stages[it] == Stage::Over);
            unneeded.is_subset(&state.garbage(Ledger { closed: UPLOADS as u8, ..state.ledger }))
        });
        let unhindered = Property::always(UNHINDERED, |_, state: &State| {
            state.is_lease_lost
                || (0..UPLOADS).all(|it| !state.has_ticket(it) || state.may_certify(it))
        });
        match self.0 {
            None => vec![safe, freed, unhindered],
            Some(Lapse::ClosesAtFirstCommit) => vec![unhindered],
            Some(_) => vec![safe],
        }
    }
}

#[test]
fn the_rules_hold_for_uploads_that_share_an_extent() {
    let checker = Sharing(None).checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    if let Some((property, path)) = checker.discoveries().into_iter().next() {
        panic!("not so that {property}, after {:?}", path.into_actions());
    }
}

#[test]
fn taking_a_shared_extent_for_one_upload_harms_its_neighbours() {
    use Lapse::*;
    let losses = [
        AbortDropsExtent,
        DeletionDropsExtent,
        CertifiesExtent,
        ReplayGivesExtent,
        CollectsBesideLive,
    ];
    for (lapse, property) in
        losses.map(|it| (it, SAFE)).into_iter().chain([(ClosesAtFirstCommit, UNHINDERED)])
    {
        let checker = Sharing(Some(lapse)).checker().spawn_bfs().join();
        let steps = checker.discovery(property).expect("a counterexample").into_actions();
        println!("{lapse:?}, after {} states: {steps:?}", checker.unique_state_count());
    }
}
