//! When repair falls back from a cheap method to a costlier one.

use std::time::Duration;

/// If an inventory query is slow, so is everything else. A pass then lasts as long as this many
/// queries, or the network would carry nothing but queries.
pub const QUERIES_A_PASS: u32 = 8;

/// Nodes that are handing their shards over are spared, since their successors can give the same
/// help from a repair rate that is otherwise idle. But not for longer than this.
const SPARE_LEAVERS_FOR: Duration = Duration::from_secs(2);

/// A peer that says it has slivers, and doesn't deliver them for this long, is no longer relied on.
const COPY_TIMEOUT: Duration = Duration::from_secs(3);

/// How long to wait for helpers if too few shards have a live holder for there ever to be enough.
const HOPELESS_AFTER: Duration = Duration::from_secs(4);

/// And how long if there are enough holders, but they aren't getting there.
const STUCK_AFTER: Duration = Duration::from_secs(30);

/// What a pass knows about how the repair of its volume is going.
#[derive(Clone, Copy, Debug)]
pub struct State {
    /// The time since the last progress, beyond what congestion explains.
    pub stalled: Duration,
    /// How long its inventory queries have taken.
    pub queried_in: Duration,
    /// The code's own way to rebuild needs more shards than have a holder that can heal.
    pub too_few_helpers: bool,
}

/// The fallbacks that a pass may use.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Actions {
    /// Ask leavers for help that their successors could give later.
    pub ask_leavers: bool,
    /// Rebuild what a peer offers, if one try at copying it brings nothing.
    pub doubt_copies: bool,
    /// Fetch and decode here each stripe that the code's own way fails to rebuild.
    pub full_decode: bool,
    /// The same, but only where there were enough helpers, and the result could not be verified.
    pub decode_unverified: bool,
}

pub fn next(State { stalled, queried_in, too_few_helpers }: State) -> Actions {
    let decode_after = match too_few_helpers {
        true => HOPELESS_AFTER,
        // Congestion hides helpers, and whole stripes are the last thing that it needs.
        false => STUCK_AFTER.max(QUERIES_A_PASS * queried_in),
    };
    Actions {
        ask_leavers: stalled >= SPARE_LEAVERS_FOR,
        doubt_copies: stalled > COPY_TIMEOUT,
        full_decode: stalled >= decode_after,
        decode_unverified: stalled >= HOPELESS_AFTER,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn costlier_methods_are_allowed_one_by_one_as_a_stall_goes_on() {
        // Seconds stalled and querying, too few helpers; ask leavers, doubt copies, full decode.
        for (stalled, queried_in, too_few_helpers, allowed) in [
            (0, 0, false, [false, false, false]),
            (1, 0, true, [false, false, false]),
            (2, 0, false, [true, false, false]),
            (4, 0, false, [true, true, false]),
            (4, 0, true, [true, true, true]),
            (4, 10, true, [true, true, true]),
            (29, 0, false, [true, true, false]),
            (30, 0, false, [true, true, true]),
            (79, 10, false, [true, true, false]),
            (80, 10, false, [true, true, true]),
        ] {
            let [stalled, queried_in] = [stalled, queried_in].map(Duration::from_secs);
            let state = State { stalled, queried_in, too_few_helpers };
            let Actions { ask_leavers, doubt_copies, full_decode, decode_unverified } = next(state);
            assert_eq!(decode_unverified, stalled.as_secs() >= 4);
            assert_eq!([ask_leavers, doubt_copies, full_decode], allowed, "{state:?}");
        }
    }
}
