//! The promises about the order of requests. Each name, setting, upload in parts and blob that is
//! ever released has a model, and its requests must fit that in some [`linear`] order.

mod blob;
mod parts;
mod register;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use self::{blob::BlobModel, parts::PartsModel, register::Register};
use super::{
    Promise, Verdict,
    linear::{self, Model, Step},
    rivals,
    run::{Call, Run},
};
use crate::history::{Conditions, Manner, Moment, Outcome, Request};

pub fn check(run: &Run, verdict: &mut Verdict) {
    let (mut settings, mut blobs) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
    for call in run.calls() {
        if let Request::Set { setting, .. } | Request::Show { setting } = call.request {
            settings.entry(setting).or_default().push(call);
        } else if let Some(blob) = call.request.blob() {
            blobs.entry(&blob.id).or_default().push(call);
        }
    }
    let mut search = Search { run, verdict };
    let of_register = |call| register::steps(run, call);
    for calls in run.names().values() {
        for life in lives_of_a_name(run, calls) {
            let promise = Promise::NamesAreLinearizable;
            search.within(life, promise, &Register, Some(None), calls, of_register);
        }
    }
    for calls in settings.values() {
        search.run(Promise::CommandsTakeEffectOnce, &Register, None, calls, of_register);
    }
    let losses = run.periods(|conditions| conditions == Conditions::DataLost);
    for (id, calls) in &blobs {
        let parts: Vec<_> = calls.iter().copied().filter(is_about_parts).collect();
        let first = parts.iter().map(|call| call.attempt.began).fold(Moment::INFINITY, f64::min);
        let last = parts.iter().map(|call| call.attempt.ended).fold(first, f64::max);
        if parts.iter().any(|it| matches!(it.request, Request::Part { .. }))
            && !losses.overlap(first, last)
        {
            search.run(Promise::PartsAreKept, &PartsModel, BTreeMap::new(), &parts, parts::steps);
        }
        if run.life(id).released.is_finite() {
            let model = BlobModel { grace: run.setup.grace };
            let calls = with_rivals_for_its_names(run, id, calls);
            let steps = |call| blob::steps(run, id, call);
            search.run(Promise::OnlyUnkeptBlobsGo, &model, Default::default(), &calls, steps);
        }
    }
}

/// A rebuild keeps every acknowledged write. It may undo any other, even one that a reader saw, so
/// the reads before it and after it are then judged apart.
fn lives_of_a_name(run: &Run, calls: &[Call]) -> Vec<Range<Moment>> {
    let unclear = calls.iter().filter(|it| it.request.is_write() && it.is_unclear());
    let first = unclear.map(|it| it.attempt.began).fold(Moment::INFINITY, f64::min);
    let mut ends = Vec::from_iter(run.recoveries().map(|(_, at)| at).filter(|&at| at >= first));
    ends.extend([Moment::NEG_INFINITY, Moment::INFINITY]);
    ends.sort_by(f64::total_cmp);
    ends.windows(2).map(|it| it[0]..it[1]).collect()
}

fn is_about_parts(call: &Call) -> bool {
    use Request::*;
    matches!(
        call.request,
        Part { .. } | ListParts { .. } | Abort { .. } | Upload { manner: Manner::Parts, .. }
    )
}

/// Adds the requests that delete a blob's names, or give them to other blobs.
fn with_rivals_for_its_names<'a>(run: &Run<'a>, id: &str, calls: &[Call<'a>]) -> Vec<Call<'a>> {
    let names: BTreeSet<_> = calls.iter().filter_map(|call| call.request.name()).collect();
    let is_rival =
        |it: &&Call| it.request.is_write() && it.request.blob().is_none_or(|blob| blob.id != id);
    let rivals = names.into_iter().flat_map(|name| &run.names()[name]).filter(is_rival);
    calls.iter().chain(rivals).copied().collect()
}

struct Search<'a, 'b> {
    run: &'b Run<'a>,
    verdict: &'b mut Verdict,
}

impl<'a> Search<'a, '_> {
    fn run<M: Model>(
        &mut self,
        promise: Promise,
        model: &M,
        start: M::State,
        calls: &[Call<'a>],
        steps_of: impl Fn(Call<'a>) -> Vec<Step<M::Action>>,
    ) {
        let life = Moment::NEG_INFINITY..self.forgotten_at(calls);
        self.within(life, promise, model, start, calls, steps_of);
    }

    /// Leaves out the reads before this time, and everything after it.
    fn within<M: Model>(
        &mut self,
        life: Range<Moment>,
        promise: Promise,
        model: &M,
        start: M::State,
        calls: &[Call<'a>],
        steps_of: impl Fn(Call<'a>) -> Vec<Step<M::Action>>,
    ) {
        let (mut steps, mut sources) = (vec![], vec![]);
        // A refused signature never reached the ledger.
        let judged = |it: &&Call| it.attempt.began < life.end && it.outcome() != Outcome::ClockSkew;
        for call in calls.iter().filter(judged) {
            for mut step in steps_of(*call) {
                if step.began < life.start && model.only_reads(&step.action) {
                    continue;
                }
                if step.ended > life.end {
                    step.ended = Moment::INFINITY;
                }
                steps.push(step);
                sources.push(call);
            }
        }
        let unexplained = linear::first_unexplained(model, start, &steps);
        self.verdict.expect(promise, unexplained.is_none(), || {
            format!("no order explains {}", sources[unexplained.unwrap_or(0)].describe())
        });
    }

    /// The first rebuild whose backup may lack one of these writes. Nothing after it is judged: it
    /// brings deleted blobs back with a hold of its own, and loses parts and most settings.
    fn forgotten_at(&self, calls: &[Call]) -> Moment {
        let writes = |call: &&Call| {
            call.request.is_write()
                || matches!(call.request, Request::Set { .. } | Request::Part { .. })
        };
        // A deletion is the ledger's own write, which it has made by the first 410.
        let gone = calls.iter().filter(|call| call.outcome() == Outcome::Gone);
        let deleted_by = gone.map(|call| call.attempt.ended).fold(Moment::INFINITY, f64::min);
        let loses_one = |&(backup, at): &(Moment, Moment)| {
            // Uploads in parts are lost whether or not the backup has them.
            let is_part = |call: &Call| matches!(call.request, Request::Part { .. });
            let late =
                |call: &Call| call.is_unclear() || call.attempt.ended >= backup || is_part(call);
            (backup..=at).contains(&deleted_by)
                || calls.iter().filter(writes).any(|call| call.attempt.began <= at && late(call))
        };
        self.run.recoveries().filter(loses_one).map(|(_, at)| at).fold(Moment::INFINITY, f64::min)
    }
}

/// The step of a request that takes only one.
fn step<A>(call: Call, action: A) -> Step<A> {
    let ended = if call.is_unclear() { Moment::INFINITY } else { call.attempt.ended };
    Step { began: call.attempt.began, ended, action }
}
