//! An upload in parts that doesn't expire: the size of each part, until it is completed or aborted.

use std::collections::BTreeMap;

use super::{Call, Model, Step, step};
use crate::history::{Body, Outcome, Request};

type Parts = BTreeMap<u32, u64>;

pub struct PartsModel;

pub enum Action {
    Add(u32, u64),
    Clear,
    /// A completion discards the parts, unless it finds the blob saved already.
    MayClear,
    Saw(Vec<(u32, u64)>),
    /// A completion was refused, which is wrong if these bytes had all been sent.
    Lacked(u64),
}

pub fn steps(call: Call) -> Vec<Step<Action>> {
    let took_effect = call.outcome() == Outcome::Done || call.is_unclear();
    let actions = match (call.request, call.outcome(), &call.attempt.answer.body) {
        (&Request::Part { number, size, .. }, ..) if took_effect => vec![Action::Add(number, size)],
        (Request::Abort { .. }, ..) if took_effect => vec![Action::Clear],
        (Request::Upload { .. }, ..) if took_effect => vec![Action::MayClear],
        (Request::Upload { blob, .. }, ..) => vec![Action::Lacked(blob.size)],
        (_, Outcome::Done, Body::Parts(parts)) => vec![Action::Saw(parts.clone())],
        (_, Outcome::NotFound, _) => vec![Action::Saw(vec![])],
        _ => vec![],
    };
    actions.into_iter().map(|action| step(call, action)).collect()
}

impl Model for PartsModel {
    type State = Parts;
    type Action = Action;

    fn apply(&self, parts: &Parts, action: &Action) -> Vec<Parts> {
        match *action {
            Action::Add(number, size) => {
                vec![parts.clone().into_iter().chain([(number, size)]).collect()]
            }
            Action::Clear => vec![Parts::new()],
            Action::Lacked(size) if !parts.is_empty() && parts.values().sum::<u64>() == size => {
                vec![]
            }
            Action::MayClear | Action::Lacked(_) => vec![parts.clone(), Parts::new()],
            Action::Saw(ref seen) if parts.clone().into_iter().eq(seen.iter().copied()) => {
                vec![parts.clone()]
            }
            Action::Saw(_) => vec![],
        }
    }

    fn only_reads(&self, action: &Action) -> bool {
        matches!(action, Action::Saw(_))
    }
}
