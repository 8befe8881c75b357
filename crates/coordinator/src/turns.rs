//! Which nodes may load live sets just now.
//!
//! When 4,000 nodes restart they want hundreds of gigabytes, over the links that carry editors'
//! calls and their own heartbeats. So a few load at a time, each with one page in flight. That
//! bounds the queue on a link of any speed, with no rate to set. The others go on beating.

use std::{collections::BTreeMap, time::Duration};

use protocol::NodeId;
use tokio::time::Instant;

/// Their pages together are 4 MB, or 3 ms of a 10-gigabit link.
const AT_ONCE: usize = 16;

/// A node that takes longer to ask for its next page loses its turn to whoever comes first. So
/// nodes that are slow, or have gone, hold up nobody.
const LAPSES_AFTER: Duration = Duration::from_millis(200);

/// When each node that has a turn got its last page.
#[derive(Default)]
pub struct Turns(BTreeMap<NodeId, Instant>);

impl Turns {
    pub fn may_load(&mut self, node: NodeId, now: Instant) -> bool {
        self.0.retain(|_, served| now < *served + LAPSES_AFTER);
        self.0.len() < AT_ONCE || self.0.contains_key(&node)
    }

    /// A node that may load keeps its turn until it has everything.
    pub fn note_served(&mut self, node: NodeId, wants_more: bool, now: Instant) {
        match wants_more {
            true => self.0.insert(node, now),
            false => self.0.remove(&node),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_waits_until_one_of_those_loading_has_finished_or_fallen_silent() {
        let (mut turns, start) = (Turns::default(), Instant::now());
        let [first, second, waiting] = [0, 1, 99].map(NodeId);
        (0..AT_ONCE as u32).for_each(|node| turns.note_served(NodeId(node), true, start));
        assert!(turns.may_load(first, start) && !turns.may_load(waiting, start));

        turns.note_served(first, false, start);
        assert!(turns.may_load(waiting, start));
        turns.note_served(waiting, true, start);
        assert!(!turns.may_load(first, start + LAPSES_AFTER / 2));

        turns.note_served(second, true, start + LAPSES_AFTER / 2);
        assert!(turns.may_load(first, start + LAPSES_AFTER));
        assert_eq!(Vec::from_iter(turns.0.into_keys()), [second]);
    }
}
