//! A blob: it lives while a hold or a name refers to it and for the grace period after, and may
//! then go.

use std::collections::BTreeSet;

use super::{Call, Model, Run, Step, rivals, step};
use crate::history::{Body, Moment, Outcome, Request};

pub struct BlobModel {
    pub grace: f64,
}

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct State {
    life: Life,
    references: BTreeSet<String>,
    /// The earliest that it can have lost its last reference.
    unkept_since: Micros,
    /// The copies that have found their source and not yet written their name.
    copying: BTreeSet<CopyId>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Life {
    #[default]
    Unborn,
    Alive,
    Gone,
}

type Micros = i64;
/// The name that it writes, and when it was sent.
type CopyId = (String, Micros);

pub enum Action {
    /// Sends the bytes, so it works whatever has become of the blob.
    Save(String),
    /// The same, but a later upload may keep the name.
    SaveOrPass(String),
    /// A slow put that counts as made before a later write still saves its bytes only as it ends.
    MaySaveUnnamed,
    Hold(String),
    Release {
        holder: String,
        sent: Micros,
    },
    /// The name is deleted, or given to another blob.
    Unname {
        name: String,
        sent: Micros,
    },
    /// The same by a completion, which may have gone before this blob's put.
    UnnameOrPass {
        name: String,
        sent: Micros,
    },
    /// A copy's first step. If it wasn't answered with success, it may have found nothing.
    FindSource {
        source: String,
        copy: CopyId,
        surely: bool,
    },
    /// A copy's second step. Other requests may come between the two.
    WriteCopy(CopyId),
    SawNoSource(String),
    SawReferences(BTreeSet<String>),
    /// A gateway may serve a blob for a while after it has gone.
    SawBytes,
    SawNotFound,
    SawGone {
        by: Micros,
    },
}

pub fn steps<'a>(run: &Run<'a>, id: &str, call: Call<'a>) -> Vec<Step<Action>> {
    use Request::*;
    let may_be_passed = rivals::may_be_passed(run, &call);
    let (began, ended) = (call.attempt.began, call.attempt.ended);
    let (done, sent) = (call.outcome() == Outcome::Done, micros(began));
    let took_effect = done || call.is_unclear();
    let is_rival = call.request.blob().is_none_or(|blob| blob.id != id);
    let action = match (call.request, call.outcome(), &call.attempt.answer.body) {
        (request, ..) if is_rival => match request.name() {
            Some(name) if took_effect && may_be_passed => {
                Action::UnnameOrPass { name: name.into(), sent }
            }
            Some(name) if took_effect => Action::Unname { name: name.into(), sent },
            _ => return vec![],
        },
        (Upload { holder, manner, .. }, ..) if took_effect && manner.should_save() => {
            Action::Save(holder.clone())
        }
        (PutName { name, .. }, ..) if took_effect && may_be_passed => {
            Action::SaveOrPass(name.clone())
        }
        (PutName { name, .. }, ..) if done && rivals::may_be_made_earlier(run, &call) => {
            return vec![
                step(call, Action::Save(name.clone())),
                step(call, Action::MaySaveUnnamed),
            ];
        }
        (PutName { name, .. }, ..) if took_effect => Action::Save(name.clone()),
        (Hold { holder, .. }, ..) if took_effect => Action::Hold(holder.clone()),
        (Release { holder, .. }, ..) if took_effect => {
            Action::Release { holder: holder.clone(), sent }
        }
        (CopyName { source, name, .. }, outcome, _) if took_effect => {
            let copy = (name.clone(), sent);
            let find =
                Action::FindSource { source: source.clone(), copy: copy.clone(), surely: done };
            // One that got 503 may write its name later, but can't find its source after that.
            let ended = if outcome == Outcome::NoAnswer { Moment::INFINITY } else { ended };
            return vec![Step { began, ended, action: find }, step(call, Action::WriteCopy(copy))];
        }
        (CopyName { source, .. }, Outcome::NotFound, _) => Action::SawNoSource(source.clone()),
        (Upload { .. } | PutName { .. } | Part { .. } | ListParts { .. } | Abort { .. }, ..) => {
            return vec![];
        }
        (_, Outcome::NotFound, _) => Action::SawNotFound,
        (_, Outcome::Gone, _) => Action::SawGone { by: micros(ended) },
        (_, Outcome::Done, Body::References(references)) => {
            Action::SawReferences(references.clone())
        }
        (_, Outcome::Done, _) => Action::SawBytes,
        _ => return vec![],
    };
    vec![step(call, action)]
}

impl Model for BlobModel {
    type State = State;
    type Action = Action;

    fn apply(&self, before: &State, action: &Action) -> Vec<State> {
        let mut state = before.clone();
        let (alive, born) = (state.life == Life::Alive, state.life != Life::Unborn);
        let fits = match action {
            Action::Save(reference) | Action::Hold(reference) => {
                state.add_reference(reference);
                alive || matches!(action, Action::Save(_))
            }
            Action::SaveOrPass(name) => {
                let passed = State { life: Life::Alive, ..state.clone() };
                state.add_reference(name);
                return vec![state, passed];
            }
            Action::UnnameOrPass { name, sent } => {
                let unname = Action::Unname { name: name.clone(), sent: *sent };
                return [self.apply(before, &unname), vec![state]].concat();
            }
            Action::MaySaveUnnamed => {
                state.life = if born { Life::Alive } else { state.life };
                true
            }
            Action::Release { holder: reference, sent }
            | Action::Unname { name: reference, sent } => {
                if state.references.remove(reference) && state.references.is_empty() {
                    state.unkept_since = *sent;
                }
                alive || matches!(action, Action::Unname { .. })
            }
            Action::FindSource { source, copy, surely } => {
                let found = state.references.contains(source);
                state.copying.extend(found.then(|| copy.clone()));
                found || !surely
            }
            Action::WriteCopy(copy) => {
                state.add_reference(&copy.0);
                state.copying.remove(copy) && alive
            }
            Action::SawNoSource(source) => !state.references.contains(source),
            Action::SawReferences(references) => alive && state.references == *references,
            Action::SawBytes => born,
            Action::SawNotFound => !born,
            Action::SawGone { by } => {
                state.life = Life::Gone;
                born && state.references.is_empty()
                    && *by >= state.unkept_since + micros(self.grace)
            }
        };
        if fits { vec![state] } else { vec![] }
    }

    fn only_reads(&self, action: &Action) -> bool {
        use Action::*;
        matches!(action, SawNoSource(_) | SawReferences(_) | SawBytes | SawNotFound)
    }
}

impl State {
    fn add_reference(&mut self, reference: &str) {
        (self.life, self.unkept_since) = (Life::Alive, 0);
        self.references.insert(reference.into());
    }
}

fn micros(seconds: f64) -> Micros {
    (seconds * 1e6) as Micros
}
