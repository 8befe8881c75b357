//! Linearizability: is there one order of the steps, agreeing with the clock, that explains every
//! answer? This is Wing and Gong's search, which remembers where it has been as Lowe's does.

use std::collections::{BTreeMap, VecDeque};

use crate::history::Moment;

/// Something that takes effect at one instant between its two moments.
pub struct Step<A> {
    pub began: Moment,
    /// Infinite if it had no clear answer. It may then take effect at any later time, or never.
    pub ended: Moment,
    pub action: A,
}

/// A specification, which may leave choices open.
pub trait Model {
    type State: Clone + Ord;
    type Action;

    /// Every state that could follow. There is none if the action's answer is wrong in this state.
    fn apply(&self, state: &Self::State, action: &Self::Action) -> Vec<Self::State>;

    /// Whether the action only observes. One that leaves the state as it is can then be taken at
    /// once, which keeps many concurrent reads from multiplying the orders to try.
    fn only_reads(&self, action: &Self::Action) -> bool;
}

/// The place of the step that no order gets past, if there is one.
pub fn first_unexplained<M: Model>(
    model: &M,
    start: M::State,
    steps: &[Step<M::Action>],
) -> Option<usize> {
    // The steps that must be placed come first, in the order in which they fall due.
    let mut order: Vec<_> = (0..steps.len()).collect();
    order.sort_by(|&a, &b| steps[a].ended.total_cmp(&steps[b].ended));
    let required = order.partition_point(|&at| steps[at].ended.is_finite());
    let step = |rank: usize| &steps[order[rank]];

    let mut seen = BTreeMap::<_, Vec<Vec<bool>>>::new();
    let mut queue = VecDeque::from([(vec![false; steps.len()], start)]);
    let mut furthest = 0;
    while let Some((placed, state)) = queue.pop_back() {
        let due = placed[..required].iter().position(|placed| !placed)?;
        furthest = furthest.max(due);

        // To have used fewer of the unclear steps leaves open every choice that using more does.
        let (clear, unclear) = placed.split_at(required);
        let before = seen.entry((clear[due..].to_vec(), state.clone())).or_default();
        if before.iter().any(|other| other.iter().zip(unclear).all(|(other, this)| other <= this)) {
            continue;
        }
        before.push(unclear.to_vec());

        let can_be_next = |&rank: &usize| !placed[rank] && step(rank).began <= step(due).ended;
        let mut next: Vec<_> = (due..steps.len()).filter(can_be_next).collect();
        let fitting_read = |&&rank: &&usize| {
            let action = &step(rank).action;
            rank < required
                && model.only_reads(action)
                && model.apply(&state, action) == [state.clone()]
        };
        if let Some(&read) = next.iter().find(fitting_read) {
            next = vec![read];
        }
        for rank in next.into_iter().rev() {
            for after in model.apply(&state, &step(rank).action) {
                let mut placed = placed.clone();
                placed[rank] = true;
                // Orders that use fewer unclear steps go first, so that they rule out the rest.
                if rank < required {
                    queue.push_back((placed, after));
                } else {
                    queue.push_front((placed, after));
                }
            }
        }
    }
    Some(order[furthest])
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// An action is a write, or else a read, and its value.
    struct Register;

    impl Model for Register {
        type State = u8;
        type Action = (bool, u8);

        fn apply(&self, state: &u8, &(writes, value): &(bool, u8)) -> Vec<u8> {
            Vec::from_iter((writes || *state == value).then_some(value))
        }

        fn only_reads(&self, action: &(bool, u8)) -> bool {
            !action.0
        }
    }

    /// Tries every order, and skips none.
    fn has_an_order(state: u8, left: Vec<&Step<(bool, u8)>>) -> bool {
        let goes_first = |at: usize| {
            let mut rest = left.clone();
            let step = rest.remove(at);
            rest.iter().all(|other| step.began <= other.ended)
                && Register.apply(&state, &step.action).pop().is_some_and(|s| has_an_order(s, rest))
        };
        left.iter().all(|step| step.ended.is_infinite()) || (0..left.len()).any(goes_first)
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]
        #[test]
        fn the_search_agrees_with_trying_every_order(
            drawn in prop::collection::vec((0..12u8, 0..6u8, any::<bool>(), 0..3u8), 0..8),
        ) {
            let step = |&(began, took, writes, value): &(u8, u8, bool, u8)| {
                let ended = if took == 5 { Moment::INFINITY } else { f64::from(began + took) };
                Step { began: began.into(), ended, action: (writes, value) }
            };
            let steps: Vec<_> = drawn.iter().map(step).collect();
            let found = first_unexplained(&Register, 0, &steps).is_none();
            prop_assert_eq!(found, has_an_order(0, steps.iter().collect()));
        }
    }
}
