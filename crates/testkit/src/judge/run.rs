//! A history, indexed for the questions that several checks ask.

use std::collections::{BTreeMap, BTreeSet};

use super::spans::Spans;
use crate::{
    fault::{Kind, Role},
    history::{
        self, Attempt, Blob, Condition, Conditions, Event, Moment, Operation, Outcome, Request,
        Setup,
    },
};

pub struct Run<'a> {
    pub events: &'a [Event],
    pub setup: Setup,
    /// When no cluster could have done better. The clocks of the promises about time stop then.
    pub excused: Spans,
    /// When every coordinator had a fault.
    pub no_coordinator: Spans,
    recoveries: Vec<(Moment, Moment)>,
    /// By process.
    faults: BTreeMap<&'a str, Vec<Fault>>,
    /// By content ID.
    blobs: BTreeMap<&'a str, Life>,
    /// Every request about each S3 name.
    names: BTreeMap<&'a str, Vec<Call<'a>>>,
}

#[derive(Clone, Copy)]
pub struct Fault {
    pub role: Role,
    pub kind: Kind,
    pub from: Moment,
    /// Infinite if it was never healed.
    pub to: Moment,
}

/// One attempt, with what it asked.
#[derive(Clone, Copy, Debug)]
pub struct Call<'a> {
    pub request: &'a Request,
    pub attempt: &'a Attempt,
}

/// When each thing first happened to a blob. Infinite is never.
#[derive(Clone, Copy)]
pub struct Life {
    /// A client began to send it whole. It may have been saved, whatever the answer was.
    pub offered: Moment,
    /// A client was told that it was saved.
    pub certified: Moment,
    /// A request began that could drop one of its holds or names.
    pub released: Moment,
}

impl Default for Life {
    fn default() -> Life {
        Life { offered: Moment::INFINITY, certified: Moment::INFINITY, released: Moment::INFINITY }
    }
}

impl<'a> Run<'a> {
    pub fn new(events: &'a [Event]) -> Run<'a> {
        let setup =
            |event: &Event| if let Event::Began(it) = event { Some(it.clone()) } else { None };
        let recovery = |event: &Event| match *event {
            Event::Recovered { backup, at } => Some((backup, at)),
            _ => None,
        };
        let mut run = Run {
            events,
            setup: events.iter().find_map(setup).unwrap_or_default(),
            excused: Spans::default(),
            no_coordinator: Spans::default(),
            recoveries: events.iter().filter_map(recovery).collect(),
            faults: faults(events),
            blobs: BTreeMap::new(),
            names: BTreeMap::new(),
        };
        for call in run.calls() {
            if let Some(name) = call.request.name() {
                run.names.entry(name).or_default().push(call);
            }
        }
        run.blobs = run.lives();
        run.no_coordinator = run.while_no_coordinator();
        run.excused = run.outages();
        run
    }

    /// Leaves out those that were never sent.
    pub fn calls(&self) -> impl Iterator<Item = Call<'a>> + use<'a> {
        let calls = history::operations(self.events).flat_map(calls);
        calls.filter(|call| call.outcome() != Outcome::NotSent)
    }

    pub fn life(&self, id: &str) -> Life {
        self.blobs.get(id).copied().unwrap_or_default()
    }

    /// The blobs that were saved after the last loss, and never released.
    pub fn kept(&self) -> BTreeSet<&'a Blob> {
        let losses = self.periods(|conditions| conditions == Conditions::DataLost);
        let is_kept = |call: &Call| {
            let saved = call.request.saves().filter(|_| call.outcome() == Outcome::Done);
            saved.is_some_and(|blob| self.life(&blob.id).released.is_infinite())
                && !losses.overlap(call.attempt.began, Moment::INFINITY)
        };
        self.calls().filter(is_kept).filter_map(|call| call.request.saves()).collect()
    }

    pub fn names(&self) -> &BTreeMap<&'a str, Vec<Call<'a>>> {
        &self.names
    }

    pub fn faults_of(&self, name: &str) -> &[Fault] {
        self.faults.get(name).map_or(&[], Vec::as_slice)
    }

    /// Leaves out those that were only a step of another, such as each kill of a crash loop.
    pub fn faults_dealt(&self) -> usize {
        let dealt = |faults: &Vec<Fault>| {
            let is_step = |it: &Fault| faults.iter().any(|of| of.from < it.from && it.to <= of.to);
            faults.iter().filter(|it| !is_step(it)).count()
        };
        self.faults.values().map(dealt).sum()
    }

    /// When some process had a fault of this sort.
    pub fn while_any(&self, sort: impl Fn(&Fault) -> bool) -> Spans {
        self.faults.values().flatten().filter(|it| sort(it)).map(|it| (it.from, it.to)).collect()
    }

    pub fn periods(&self, wanted: impl Fn(Conditions) -> bool) -> Spans {
        let period = |event: &Event| match *event {
            Event::Period { from, to, conditions } if wanted(conditions) => Some((from, to)),
            _ => None,
        };
        self.events.iter().filter_map(period).collect()
    }

    /// When a gateway's bad link took it beyond f, though the cluster may have been within it.
    pub fn out_of_reach(&self, name: &str) -> Spans {
        let period = |event: &Event| match event {
            Event::OutOfReach { from, to, gateway } if gateway == name => Some((*from, *to)),
            _ => None,
        };
        let has_bad_link = self.faults_of(name).iter().any(|it| it.kind == Kind::BadLink);
        if has_bad_link {
            self.events.iter().filter_map(period).collect()
        } else {
            Spans::default()
        }
    }

    /// The time of each rebuild's backup, and its own.
    pub fn recoveries(&self) -> impl Iterator<Item = (Moment, Moment)> {
        self.recoveries.iter().copied()
    }

    fn lives(&self) -> BTreeMap<&'a str, Life> {
        let mut blobs = BTreeMap::<_, Life>::new();
        for call in self.calls() {
            let Attempt { began, ended, .. } = *call.attempt;
            if let Some(blob) = call.request.saves() {
                let life = blobs.entry(&*blob.id).or_default();
                life.offered = life.offered.min(began);
                if call.outcome() == Outcome::Done {
                    life.certified = life.certified.min(ended);
                }
            } else if let Request::Release { blob, .. } = call.request {
                let life = blobs.entry(&*blob.id).or_default();
                life.released = life.released.min(began);
            }
        }
        for calls in self.names.values() {
            let writes = || calls.iter().filter(|call| call.request.is_write());
            let named: BTreeSet<_> = writes().filter_map(|call| call.request.blob()).collect();
            for blob in named {
                let others = writes().filter(|call| call.request.blob() != Some(blob));
                let life = blobs.entry(&*blob.id).or_default();
                let offered = life.offered;
                // A completion goes before a put that began after its upload did.
                let is_passed_by = |rival: &Call| {
                    writes().any(|it| match it.request {
                        Request::PutName {
                            blob: own,
                            condition: Condition::NotSuperseded(began),
                            ..
                        } => {
                            own == blob
                                && rival.request.blob().is_some()
                                && rival.outcome() == Outcome::Done
                                && rival.attempt.ended > *began
                        }
                        _ => false,
                    })
                };
                let later = others.filter(|it| {
                    it.is_unclear() || it.attempt.ended >= offered || is_passed_by(it)
                });
                life.released = later.map(|it| it.attempt.began).fold(life.released, Moment::min);
            }
        }
        blobs
    }

    fn while_no_coordinator(&self) -> Spans {
        let stops = |it: &&Fault| it.role == Role::Coordinator && it.kind != Kind::Clock;
        let each = self.faults.values().flat_map(|faults| {
            let down = Spans::from_iter(faults.iter().filter(stops).map(|it| (it.from, it.to)));
            down.all().collect::<Vec<_>>()
        });
        Spans::covered(each, self.setup.coordinators.max(1))
    }

    /// No node's fault is among them, unless the driver says that it went beyond f.
    fn outages(&self) -> Spans {
        let degraded = self.periods(|conditions| conditions != Conditions::Gentle);
        self.no_coordinator.all().chain(degraded.all()).collect()
    }
}

impl Call<'_> {
    pub fn outcome(&self) -> Outcome {
        self.attempt.answer.outcome
    }

    /// Whether it may take effect at any later time, or never.
    pub fn is_unclear(&self) -> bool {
        matches!(self.outcome(), Outcome::Unavailable | Outcome::Failed | Outcome::NoAnswer)
    }

    pub fn overlaps(&self, other: &Call) -> bool {
        self.attempt.began <= other.attempt.ended && other.attempt.began <= self.attempt.ended
    }

    pub fn lies_in(&self, spans: &Spans) -> bool {
        spans.contain(self.attempt.began, self.attempt.ended)
    }

    pub fn describe(&self) -> String {
        let Attempt { gateway, began, ended, answer } = self.attempt;
        format!("{:?} from {began:.3} to {ended:.3} on {gateway}: {answer:?}", self.request)
    }
}

pub fn calls(operation: &Operation) -> impl Iterator<Item = Call<'_>> {
    operation.attempts.iter().map(|attempt| Call { request: &operation.request, attempt })
}

fn faults(events: &[Event]) -> BTreeMap<&str, Vec<Fault>> {
    let mut faults = BTreeMap::<&str, Vec<Fault>>::new();
    for event in events {
        if let &Event::Fault { at, ref name, role, kind } = event {
            let fault = Fault { role, kind, from: at, to: Moment::INFINITY };
            faults.entry(name).or_default().push(fault);
        }
    }
    for event in events {
        if let Event::Healed { at, name, kind } = event {
            let theirs = faults.get_mut(&**name).into_iter().flatten();
            for fault in theirs.filter(|it| it.kind == *kind && it.from <= *at) {
                fault.to = fault.to.min(*at);
            }
        }
    }
    faults
}
