//! The promise that a node is called retired only when nothing needs it.

use std::collections::HashMap;

use super::{Promise, Verdict};
use crate::history::{self, Event, Sample};

/// A drill wipes each node as soon as it is called retired, so one that was still needed also
/// shows as a loss. But the code hides small losses, so the claim is checked as well.
pub fn check(events: &[Event], verdict: &mut Verdict) {
    // For each node: the shards that it last had, and the epoch in which it began to leave.
    let (mut shards, mut left_in) = (HashMap::new(), HashMap::new());
    let mut before = &Sample::default();
    for sample in history::samples(events) {
        for node in &sample.nodes {
            let held = shards.insert(&node.name, node.shards).unwrap_or(0);
            if node.state == "active" || node.state == "joining" {
                left_in.remove(&node.name);
                continue;
            }
            let left_in = *left_in.entry(&node.name).or_insert(sample.epoch);
            if node.is_retired() {
                // One that an earlier change left with old copies may be released in any calm,
                // and so in the last instant of one, unseen.
                let needed = match before.changing {
                    true => before.epoch == sample.epoch,
                    false => before.epoch + 1 == sample.epoch && left_in >= before.epoch,
                };
                let early = held > 0 && sample.changing && needed;
                verdict.expect(Promise::RetiredCanBeWiped, node.shards == 0 && !early, || {
                    format!("{node:?} before the change to epoch {} let it go", sample.epoch)
                });
            }
        }
        before = sample;
    }
}
