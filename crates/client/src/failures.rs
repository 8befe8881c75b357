//! Naming the nodes that were in an operation's way.

use std::{collections::BTreeMap, fmt::Display};

use protocol::{Cause, NodeId, fleet::Fleet};

use crate::Error;

/// Hundreds may fail at once, and the message goes into an answer and a line of the log.
const NAMED: usize = 5;

pub const TIMED_OUT: &str = "no answer in time";

/// The nodes that failed, each with the first thing that went wrong with it.
#[derive(Default)]
pub struct NodeFailures(BTreeMap<NodeId, String>);

impl NodeFailures {
    pub fn note(&mut self, node: NodeId, why: impl ToString) {
        self.0.entry(node).or_insert_with(|| why.to_string());
    }

    pub fn forget(&mut self, node: NodeId) {
        self.0.remove(&node);
    }

    /// An error that says what they led to, and names a few of them.
    pub fn into_error(self, fleet: &Fleet, outcome: impl Display) -> Error {
        let name = |(&node, why)| format!("{} ({why})", fleet.member(node).profile.name);
        let named = Vec::from_iter(self.0.iter().take(NAMED).map(name)).join(", ");
        let why = match self.0.len() {
            0 => outcome.to_string(),
            1..=NAMED => format!("{outcome}: {named}"),
            all => format!("{outcome}: {named} and {} more nodes", all - NAMED),
        };
        Error::Unavailable(Cause::Nodes, why)
    }
}

impl<Why: ToString> FromIterator<(NodeId, Why)> for NodeFailures {
    fn from_iter<I: IntoIterator<Item = (NodeId, Why)>>(failed: I) -> NodeFailures {
        let mut failures = NodeFailures::default();
        failed.into_iter().for_each(|(node, why)| failures.note(node, why));
        failures
    }
}

/// Joins a call's timeout with its other failures.
pub fn flatten<T, E>(answer: Result<Result<T, wire::Error>, E>) -> Result<T, String> {
    answer.map_err(|_| TIMED_OUT)?.map_err(|error| error.to_string())
}
