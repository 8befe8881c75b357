//! When repair falls back from a cheap method to a costlier one.

use std::time::Duration;

use protocol::Scheme;

/// The backoff between passes that make no progress, growing from the first to the second.
pub const PAUSES: (Duration, Duration) = (Duration::from_millis(200), Duration::from_secs(2));

/// A pass starts nothing new after this long, since what it knows of its peers is getting old.
pub const PASS_FOR: Duration = Duration::from_secs(30);

/// If an inventory query is slow, so is everything else. A pass then lasts as long as this many
/// queries, or the network would carry nothing but queries.
pub const QUERIES_A_PASS: u32 = 8;

/// Nodes that are handing their shards over are spared, since their successors can give the same
/// help from a repair rate that is otherwise idle. But not for longer than this.
const SPARE_LEAVERS_FOR: Duration = Duration::from_secs(2);

/// A peer that says it has slivers, and doesn't deliver them for this long, is no longer relied on.
pub const COPY_TIMEOUT: Duration = Duration::from_secs(3);

/// How long to wait for helpers if too few shards have a live holder for there ever to be enough.
const HOPELESS_AFTER: Duration = Duration::from_secs(4);

/// And how long if there are enough holders, but they aren't getting there.
const STUCK_AFTER: Duration = Duration::from_secs(30);

/// What a pass knows about how the repair of its volume is going.
#[derive(Clone, Copy, Debug)]
pub struct State {
    pub scheme: Scheme,
    /// The time since the last progress, beyond what congestion explains.
    pub stalled: Duration,
    /// How long its inventory queries have taken.
    pub queried_in: Duration,
    /// How long a healthy copy of this volume may take to show progress, at a low repair rate.
    pub copy_step: Duration,
    /// Over f shards have no holder that can heal.
    pub beyond_f: bool,
    /// A rebuild has failed that its availability map said would work.
    pub misled: bool,
    pub disk_is_full: bool,
}

/// The fallbacks that a pass may use.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Actions {
    /// Ask every node of the volume what it has, and not just those that the roster shows in doubt.
    /// Only that can show a stripe to be lost, or a full node to be excused it.
    pub ask_everyone: bool,
    /// Ask leavers for help that their successors could give later.
    pub ask_leavers: bool,
    /// Rebuild what a peer offers, if one try at copying it brings nothing.
    pub doubt_copies: bool,
    /// Fetch and decode here each stripe that the code's own way fails to rebuild.
    pub full_decode: bool,
    /// The same, but only where there were enough helpers, and the result could not be verified.
    /// If that is for want of a checksum, a survivor is first asked to decode for it.
    pub decode_unverified: bool,
}

pub fn next(state: State) -> Actions {
    let State { scheme, stalled, queried_in, copy_step, beyond_f, misled, disk_is_full } = state;
    let needs_nearly_all = scheme == Scheme::RedStuff;
    let decode_after = match needs_nearly_all && beyond_f {
        true => HOPELESS_AFTER,
        // Congestion hides helpers, and whole stripes are the last thing that it needs.
        false => STUCK_AFTER.max(QUERIES_A_PASS * queried_in),
    };
    Actions {
        ask_everyone: needs_nearly_all || misled || disk_is_full,
        ask_leavers: stalled >= SPARE_LEAVERS_FOR + copy_step,
        doubt_copies: stalled > COPY_TIMEOUT,
        full_decode: stalled >= decode_after,
        // Later than `ask_leavers`, since a leaver may have the checksum.
        decode_unverified: stalled >= HOPELESS_AFTER + copy_step,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn calm(scheme: Scheme) -> State {
        let (stalled, queried_in, copy_step, beyond_f, misled, disk_is_full) = Default::default();
        State { scheme, stalled, queried_in, copy_step, beyond_f, misled, disk_is_full }
    }

    #[test]
    fn leavers_are_spared_for_as_long_as_their_next_batch_may_take() {
        let [copy_step, early, late] = [10, 11, 12].map(Duration::from_secs);
        let state = |stalled| State { stalled, copy_step, ..calm(Scheme::Grid { column: 5 }) };
        assert_eq!([early, late].map(|it| next(state(it)).ask_leavers), [false, true]);
    }

    #[test]
    fn the_grid_asks_everyone_only_for_a_reason_and_needs_no_quorum_of_helpers() {
        let (grid, stalled) = (calm(Scheme::Grid { column: 5 }), Duration::from_secs(10));
        for (state, ask_everyone, full_decode) in [
            (calm(Scheme::RedStuff), true, false),
            (grid, false, false),
            (State { misled: true, ..grid }, true, false),
            (State { disk_is_full: true, ..grid }, true, false),
            (State { stalled, beyond_f: true, ..grid }, false, false),
            (State { stalled: 3 * stalled, ..grid }, false, true),
        ] {
            let actions = next(state);
            assert_eq!(
                (actions.ask_everyone, actions.full_decode),
                (ask_everyone, full_decode),
                "{state:?}"
            );
        }
    }

    #[test]
    fn costlier_methods_are_allowed_one_by_one_as_a_stall_goes_on() {
        // Seconds stalled and querying, beyond f; ask leavers, doubt copies, full decode.
        for (stalled, queried_in, beyond_f, allowed) in [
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
            let state = State { stalled, queried_in, beyond_f, ..calm(Scheme::RedStuff) };
            let Actions { ask_leavers, doubt_copies, full_decode, decode_unverified, .. } =
                next(state);
            assert_eq!(decode_unverified, stalled.as_secs() >= 4);
            assert_eq!([ask_leavers, doubt_copies, full_decode], allowed, "{state:?}");
        }
    }

    #[test]
    fn nothing_is_decoded_for_want_of_a_checksum_while_leavers_are_spared() {
        let [stalled, copy_step] = [5, 10].map(Duration::from_secs);
        let actions = next(State { stalled, copy_step, ..calm(Scheme::RedStuff) });
        assert!(!actions.ask_leavers && !actions.decode_unverified);
    }
}
