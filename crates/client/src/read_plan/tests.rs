use erasure::Code;

use super::*;

const HEDGE_AFTER: Duration = Duration::from_millis(100);
const IDLE: Load = Load { is_busy: false, hedge_credit: usize::MAX, has_room_to_decode: true };

/// Node i holds sliver i, and node 1,000 + i may have held it before.
#[derive(Default)]
struct Fleet {
    dead: Vec<u16>,
    /// These have owed an answer for twice the time to a hedge.
    slow: Vec<u16>,
    moved: Vec<u16>,
}

impl Nodes for Fleet {
    fn sources(&self, SliverIndex(at): SliverIndex) -> impl Iterator<Item = NodeId> {
        let before = self.moved.contains(&at).then_some(1000 + at);
        [at].into_iter().chain(before).map(|node| NodeId(node.into()))
    }

    fn quiet_for(&self, node: NodeId) -> Option<Duration> {
        let node = node.0 as u16;
        let quiet = if self.slow.contains(&node) { 2 * HEDGE_AFTER } else { Duration::ZERO };
        (!self.dead.contains(&node)).then_some(quiet)
    }
}

fn dead(nodes: impl IntoIterator<Item = u16>) -> Fleet {
    Fleet { dead: nodes.into_iter().collect(), ..Fleet::default() }
}

fn slow(nodes: impl IntoIterator<Item = u16>) -> Fleet {
    Fleet { slow: nodes.into_iter().collect(), ..Fleet::default() }
}

fn grid() -> Code {
    Code::grid(1000, 100, 5).unwrap()
}

fn red_stuff() -> Code {
    Code::red_stuff(1000, 100).unwrap()
}

/// A read of the first rows of a full stripe.
fn read(code: Code, rows: u16) -> (ReadPlan, Instant) {
    let (wanted, now) = ((0..rows).map(SliverIndex).collect(), Instant::now());
    (ReadPlan::new(code.layout(23_040_000), wanted, HEDGE_AFTER, now), now)
}

/// How many primaries are fetched, how many slivers help, and whether memory is reserved.
fn sizes(actions: &Actions) -> (usize, usize, bool) {
    let count = |slivers: &ByNode| slivers.values().flatten().count();
    let helpers = actions.degraded_read.as_ref().map_or(0, |it| count(&it.helpers));
    (count(&actions.fetch), helpers, actions.reserve_memory)
}

#[test]
fn a_read_begins_in_the_cheapest_way() {
    let (broke, full) =
        (Load { hedge_credit: 0, ..IDLE }, Load { has_room_to_decode: false, ..IDLE });
    let little = Load { hedge_credit: 200_000, ..IDLE };
    let rectangle = [0, 1, 200, 201];
    for (name, code, rows, fleet, load, expected) in [
        ("all is well", grid(), 40, dead([]), IDLE, (40, 0, false)),
        ("a loss elsewhere", grid(), 40, dead([40]), IDLE, (40, 0, false)),
        (
            "a previous holder",
            grid(),
            40,
            Fleet { moved: vec![3], ..dead([3]) },
            IDLE,
            (40, 0, false),
        ),
        ("a column", grid(), 40, dead([3]), IDLE, (39, 4, false)),
        ("ten columns", grid(), 40, dead(0..10), broke, (30, 40, false)),
        ("a row", grid(), 40, dead([3, 203]), IDLE, (39, 24, false)),
        ("a rectangle", grid(), 40, dead(rectangle), IDLE, (38, 0, true)),
        ("no room, so the dead are tried", grid(), 40, dead(rectangle), full, (40, 0, false)),
        ("symbols", red_stuff(), 40, dead([3]), IDLE, (39, 999, false)),
        ("too few for symbols", red_stuff(), 40, dead(39..140), IDLE, (39, 0, true)),
        ("too few to decode", grid(), 40, dead((0..1000).step_by(4)), IDLE, (40, 0, false)),
        ("a large read decodes", grid(), 400, dead([3]), IDLE, (800, 0, false)),
        ("a whole one too", red_stuff(), 800, dead(0..100), IDLE, (800, 0, false)),
        ("a cheap hedge", grid(), 40, slow([3]), little, (39, 4, false)),
        ("a dear one", red_stuff(), 40, slow([3]), little, (40, 0, false)),
        ("no credit", grid(), 40, slow([3]), broke, (40, 0, false)),
    ] {
        let (mut plan, now) = read(code, rows);
        assert_eq!(sizes(&plan.next(&fleet, load, now)), expected, "{name}");
    }
}

#[test]
fn a_late_row_is_hedged_unless_the_gateway_is_the_cause() {
    let (busy, broke) = (Load { is_busy: true, ..IDLE }, Load { hedge_credit: 0, ..IDLE });
    for (name, after, fleet, load, helpers, cost) in [
        ("not yet", HEDGE_AFTER / 2, slow([]), IDLE, 0, 0),
        ("late", HEDGE_AFTER, slow([0]), IDLE, 4, 4 * 37_524),
        ("busy, and the node looks well", HEDGE_AFTER, slow([]), busy, 0, 0),
        ("busy, and it doesn't", HEDGE_AFTER, slow([0]), busy, 4, 4 * 37_524),
        ("no credit", HEDGE_AFTER, slow([0]), broke, 0, 0),
        ("silent, whatever it costs", SILENT_AFTER, slow([0]), broke, 4, 0),
    ] {
        let (mut plan, now) = read(grid(), 1);
        plan.next(&Fleet::default(), IDLE, now);
        let actions = plan.next(&fleet, load, now + after);
        assert_eq!((sizes(&actions), actions.hedge_cost), ((0, helpers, false), cost), "{name}");
        assert!(plan.next_due(now + after).is_some(), "{name}");
    }
}

#[test]
fn going_round_a_late_helper_takes_credit_too() {
    for (hedge_credit, helpers) in [(0, 0), (1_000_000, 24)] {
        let (mut plan, now) = read(grid(), 1);
        plan.next(&dead([0]), IDLE, now);
        let (fleet, load) = (Fleet { slow: vec![200], ..dead([0]) }, Load { hedge_credit, ..IDLE });
        assert_eq!(sizes(&plan.next(&fleet, load, now + 2 * HEDGE_AFTER)), (0, helpers, false));
    }
}

#[test]
fn when_helpers_fail_others_are_asked_and_at_last_the_stripe_is_decoded() {
    let fail = |plan: &mut ReadPlan, sliver: u16| {
        plan.note_failed_helper(SliverIndex(sliver), NodeId(sliver.into()));
        plan.note_answer(SliverIndex(0), false);
    };
    let ((mut plan, now), fleet) = (read(grid(), 1), dead([0]));
    for (helpers, failing) in [(4, 200), (24, 1), (27, 201)] {
        assert_eq!(sizes(&plan.next(&fleet, IDLE, now)), (0, helpers, false));
        fail(&mut plan, failing);
    }
    assert_eq!(sizes(&plan.next(&fleet, IDLE, now)), (0, 0, true));
    plan.allow_decode();
    assert_eq!(sizes(&plan.next(&fleet, IDLE, now)), (800, 0, false));

    // All that could give symbols have been asked, so there is no second try.
    let (mut plan, now) = read(red_stuff(), 1);
    assert_eq!(sizes(&plan.next(&fleet, IDLE, now)), (0, 999, false));
    fail(&mut plan, 200);
    assert_eq!(sizes(&plan.next(&fleet, IDLE, now)), (0, 0, true));
}

#[test]
fn a_holder_that_lacks_its_sliver_is_not_asked_to_help_with_it() {
    let ((mut plan, now), fleet) = (read(grid(), 201), Fleet::default());
    plan.next(&fleet, IDLE, now);
    (0..201).for_each(|row| plan.note_answer(SliverIndex(row), row % 200 != 0));
    assert_eq!(sizes(&plan.next(&fleet, IDLE, now)), (0, 48, false));
}

#[test]
fn what_went_into_damaged_rows_is_suspect_and_they_are_not_fetched_again() {
    let ((mut plan, now), fleet) = (read(grid(), 40), dead([3]));
    plan.next(&fleet, IDLE, now);
    (0..40).for_each(|row| plan.note_answer(SliverIndex(row), true));
    let damaged = [3, 4].map(SliverIndex);
    let suspects = Vec::from_iter(plan.suspects(&damaged).into_keys().map(|node| node.0));
    assert_eq!(suspects, [4, 203, 403, 603, 803]);

    let (mut plan, now) = read(grid(), 40);
    plan.distrust(&damaged);
    assert_eq!(sizes(&plan.next(&fleet, IDLE, now)), (38, 0, true));
}
