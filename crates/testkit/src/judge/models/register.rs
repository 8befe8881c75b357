//! An S3 name or a setting: one value, which is read, written, or written on a condition.

use std::collections::BTreeSet;

use super::{Call, Model, Run, Step, rivals, step};
use crate::history::{Body, Condition, Outcome, Request};

/// A content ID or a setting's value. `None` is a name that stands for nothing.
type Value = Option<String>;

pub struct Register;

pub enum Action {
    Write {
        value: Value,
        only_over: Option<Value>,
    },
    /// It writes this value, or leaves one of these that the name has.
    WriteOrPass(String, BTreeSet<String>),
    Saw(Value),
    SawOtherThan(Value),
    SawOneOf(BTreeSet<String>),
    /// An answer that no value explains, such as a name that is listed twice.
    Absurd,
}

pub fn steps<'a>(run: &Run<'a>, call: Call<'a>) -> Vec<Step<Action>> {
    let took_effect = call.outcome() == Outcome::Done || call.is_unclear();
    let write = |value: Option<&String>| Action::Write { value: value.cloned(), only_over: None };
    let action = match (call.request, call.outcome(), &call.attempt.answer.body) {
        (Request::PutName { blob, condition, .. }, outcome, _) => {
            let only_over = match condition {
                Condition::Anything | Condition::NotSuperseded(_) => None,
                Condition::Nothing => Some(None),
                Condition::Blob(blob) => Some(Some(blob.id.clone())),
            };
            match outcome {
                _ if took_effect && rivals::may_be_passed(run, &call) => {
                    Action::WriteOrPass(blob.id.clone(), rivals::values(run, &call))
                }
                _ if took_effect => Action::Write { value: Some(blob.id.clone()), only_over },
                Outcome::Unmet | Outcome::NotFound => {
                    only_over.map_or(Action::Absurd, Action::SawOtherThan)
                }
                Outcome::Invalid if only_over.is_none() => {
                    Action::SawOneOf(rivals::values(run, &call))
                }
                _ => return vec![],
            }
        }
        (Request::CopyName { blob, .. }, ..) if took_effect => write(Some(&blob.id)),
        (Request::DeleteName { .. }, ..) if took_effect => write(None),
        (Request::Set { value, .. }, ..) if took_effect => write(Some(value)),
        (Request::ReadName { .. }, Outcome::NotFound, _) => Action::Saw(None),
        (_, Outcome::Done, Body::Bytes { blob, .. }) => Action::Saw(Some(blob.id.clone())),
        (_, Outcome::Done, Body::Listed(blobs)) if blobs.len() > 1 => Action::Absurd,
        (_, Outcome::Done, Body::Listed(blobs)) => Action::Saw(blobs.first().map(|b| b.id.clone())),
        (_, Outcome::Done, Body::Value(value)) => Action::Saw(Some(value.clone())),
        _ => return vec![],
    };
    vec![step(call, action)]
}

impl Model for Register {
    /// `None` is unknown, as a setting is until it is first seen.
    type State = Option<Value>;
    type Action = Action;

    fn apply(&self, state: &Option<Value>, action: &Action) -> Vec<Option<Value>> {
        let is = |value: &Value| state.as_ref().is_none_or(|known| known == value);
        match action {
            Action::Write { value, only_over } if only_over.as_ref().is_none_or(is) => {
                vec![Some(value.clone())]
            }
            Action::WriteOrPass(id, rivals) => {
                let passed = self.apply(state, &Action::SawOneOf(rivals.clone()));
                [vec![Some(Some(id.clone()))], passed].concat()
            }
            Action::Saw(value) if is(value) => vec![Some(value.clone())],
            Action::SawOtherThan(value) if !is(value) => vec![state.clone()],
            Action::SawOneOf(ids)
                if state.as_ref().is_none_or(|it| it.iter().any(|it| ids.contains(it))) =>
            {
                vec![state.clone()]
            }
            _ => vec![],
        }
    }

    fn only_reads(&self, action: &Action) -> bool {
        !matches!(action, Action::Write { .. } | Action::WriteOrPass(..))
    }
}
