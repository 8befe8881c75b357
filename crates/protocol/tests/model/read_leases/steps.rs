//! The state of the nodes, the members and the two copies' gateways, and every step from it.

use super::{Lapse, Nodes, Search, Story};

pub const NODES: usize = 6;
const MEMBERS: usize = 4;
const QUORUM: usize = 3;

/// Bits of a node or a member. Each of the first five is two, and is shifted by the copy or the lease.
type Bits = u16;

/// A node has that copy's write, switch or term. A member has it in that lease, if it is shifted by both.
const MARK: Bits = 1;
/// A node has answered that renewal. A member has given it a nonce.
const ASKED: Bits = 1 << 4;
/// A node has promised before it had any mark. A member has been granted the lease.
const BOUND: Bits = 1 << 6;
/// It counts for that copy's store, fence or vouching, or as told.
const COUNTED: Bits = 1 << 8;
/// A member counts for that copy's hearing.
const HEARD: Bits = 1 << 10;
/// A node has restarted, and waits out what it may have promised to that lease.
const UNSURE: Bits = HEARD;
/// A heartbeat has told the ledger that the node has the switch. It is `COUNTED` once it is not bound.
const REPORTED: Bits = 1 << 12;
/// A member's clock stands still.
const STOPPED: Bits = 1 << 13;

/// How many more of each may happen.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Faults {
    pub wipes: u8,
    pub restarts: u8,
    pub put_back: u8,
    pub member_restarts: u8,
    pub stopped: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Renewal {
    #[default]
    Ahead,
    Hearing,
    Granting,
    Ended,
    /// Its grants are still on their way.
    Late,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Phase {
    #[default]
    Storing,
    /// Or waiting for the promises to end.
    Telling,
    Hearing,
    Finished,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Gateway {
    phase: Phase,
    /// A bit for each group that it has yet to tell.
    owes: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    nodes: [Bits; NODES],
    groups: [[Bits; MEMBERS]; 2],
    gateways: [Gateway; 2],
    renewals: [Renewal; 2],
    /// The marks that each renewal has heard.
    found: [Bits; 2],
    faults: Faults,
}

fn set_of(all: &[Bits], is_in: impl Fn(Bits) -> bool) -> usize {
    (0..)
        .zip(all)
        .filter(|&(_, &it)| is_in(it))
        .fold(0 as Nodes, |set, (at, _)| set | 1 << at)
        .into()
}

fn with(all: &[Bits], bits: Bits) -> usize {
    set_of(all, |it| it & bits != 0)
}

fn is_quorum(members: &[Bits], bits: Bits) -> bool {
    with(members, bits).count_ones() as usize >= QUORUM
}

fn clear(all: &mut [Bits], bits: Bits) {
    all.iter_mut().for_each(|it| *it &= !bits);
}

/// Has no promise that any mark must wait for, given a bit for each lease that doesn't count.
fn is_free(node: Bits, told: Bits) -> bool {
    node & ((3 & !told) * BOUND + 3 * UNSURE) == 0
}

impl State {
    pub fn have_both_finished(&self) -> bool {
        self.gateways.iter().all(|it| it.phase == Phase::Finished)
    }

    pub fn has_confirmed_under_a_lease(&self) -> bool {
        self.gateways[0].phase == Phase::Finished && is_quorum(&self.groups[0], 3 * BOUND)
    }

    fn enter(&mut self, copy: usize, phase: Phase) {
        self.gateways[copy].phase = phase;
        clear(&mut self.nodes, COUNTED << copy);
        clear(self.groups.as_flattened_mut(), (COUNTED | HEARD) << copy);
    }
}

struct Steps<'a> {
    search: &'a Search,
    from: &'a State,
    next: &'a mut Vec<State>,
}

impl Search {
    pub(super) fn start(&self) -> State {
        let mut state = State { faults: self.case.faults, ..State::default() };
        // Each has the promises of all but one node, and not of the same one.
        for lease in (0..2).filter(|_| self.has_two_groups()) {
            state.renewals[lease] = Renewal::Granting;
            (0..NODES).filter(|&it| it != lease).for_each(|it| state.nodes[it] |= BOUND << lease);
            state.groups[lease] = [(ASKED | BOUND) << lease; MEMBERS];
        }
        state
    }

    fn has_two_groups(&self) -> bool {
        self.case.leases == 2 && self.case.story == Story::Fork
    }

    pub(super) fn successors(&self, from: &State, next: &mut Vec<State>) {
        let mut steps = Steps { search: self, from, next };
        (0..self.case.leases).for_each(|lease| steps.renew(lease));
        steps.fail();
        match self.case.story {
            Story::Write | Story::Fork | Story::Escape => steps.write(0),
            Story::Switch | Story::Delete | Story::CatchUp => steps.act_as_a_ledger(),
        }
        if self.case.story == Story::Escape {
            steps.spread_the_second_switch();
        }
        match (self.case.story, from.gateways.map(|it| it.phase)) {
            (Story::Fork | Story::Delete, _) => steps.write(1),
            (_, [Phase::Finished, Phase::Storing]) => steps.push(|it| it.enter(1, Phase::Hearing)),
            (_, [_, Phase::Hearing]) => steps.hear(1),
            _ => {}
        }
    }
}

impl Steps<'_> {
    /// Nodes are alike but for a dead one, and so are a group's members.
    fn push(&mut self, change: impl FnOnce(&mut State)) {
        let mut state = *self.from;
        change(&mut state);
        state.nodes[usize::from(self.search.case.has_a_dead_node)..].sort_unstable();
        state.groups.iter_mut().for_each(|it| it.sort_unstable());
        self.next.push(state);
    }

    fn has(&self, lapse: Lapse) -> bool {
        self.search.case.lapse == Some(lapse)
    }

    fn group_of(&self, lease: usize) -> usize {
        if self.search.has_two_groups() { lease } else { 0 }
    }

    /// Whether these are enough for the second copy.
    fn hears(&self, heard: usize) -> bool {
        self.search.hears[with(&self.from.nodes, REPORTED)][heard]
    }

    fn renew(&mut self, lease: usize) {
        let (from, group) = (self.from, self.group_of(lease));
        let (asked, bound, renewal) = (ASKED << lease, BOUND << lease, from.renewals[lease]);
        // Leases are alike, so the first begins first.
        if renewal == Renewal::Ahead && (lease == 0 || from.renewals[0] != Renewal::Ahead) {
            return self.push(|it| {
                it.renewals[lease] = Renewal::Hearing;
                it.groups[group].iter_mut().for_each(|member| *member |= asked);
            });
        }
        if renewal == Renewal::Hearing && self.hears(with(&from.nodes, asked)) {
            self.push(|it| {
                it.renewals[lease] = Renewal::Granting;
                clear(&mut it.nodes, asked);
            });
        }
        for (at, node) in from.nodes.into_iter().enumerate() {
            // What a node has vouched for is no high-water mark, so it still has to promise.
            let stored = if self.search.case.story == Story::Delete { 2 * MARK } else { 3 * MARK };
            if renewal == Renewal::Hearing && node & asked == 0 {
                self.push(|it| {
                    it.nodes[at] |= asked | if node & stored == 0 { bound } else { 0 };
                    it.found[lease] |= node & (3 * MARK);
                });
            }
        }
        let counts_from_grant = self.has(Lapse::CountsFromTheGrant);
        for (at, member) in from.groups[group].into_iter().enumerate() {
            let is_granting = matches!(renewal, Renewal::Granting | Renewal::Late);
            if is_granting && member & (asked | bound) == asked {
                self.push(|it| it.groups[group][at] |= bound | from.found[lease] << (2 * lease));
            }
        }
        if matches!(renewal, Renewal::Hearing | Renewal::Granting) {
            self.push(|it| {
                clear(&mut it.nodes, asked | bound | UNSURE << lease);
                let goes_on = |it: Bits| it & STOPPED != 0 || counts_from_grant && it & bound == 0;
                for member in it.groups[group].iter_mut().filter(|it| !goes_on(**it)) {
                    *member &= !(asked | bound | (3 * MARK) << (2 * lease));
                }
                let is_late = renewal == Renewal::Granting && with(&it.groups[group], asked) != 0;
                it.renewals[lease] = if is_late { Renewal::Late } else { Renewal::Ended };
                it.found[lease] *= Bits::from(is_late);
            });
        }
    }

    fn fail(&mut self) {
        let (from, forgets) = (self.from, self.has(Lapse::RestartedNodeCountsAtOnce));
        for (at, node) in from.nodes.into_iter().enumerate() {
            if from.faults.wipes > 0 && node & (3 * (MARK | BOUND | UNSURE)) != 0 {
                self.push(|it| {
                    it.faults.wipes -= 1;
                    it.nodes[at] &= !(3 * (MARK | BOUND | UNSURE));
                });
            }
            if from.faults.restarts > 0 && node & (3 * BOUND) != 0 {
                self.push(|it| {
                    it.faults.restarts -= 1;
                    it.nodes[at] &= !(3 * BOUND);
                    it.nodes[at] |= if forgets { 0 } else { ((node / BOUND) & 3) * UNSURE };
                });
            }
        }
        for (at, &member) in from.groups.as_flattened().iter().enumerate() {
            let mut strike = |change: &dyn Fn(&mut Faults, &mut Bits)| {
                self.push(|it| change(&mut it.faults, &mut it.groups.as_flattened_mut()[at]))
            };
            if from.faults.put_back > 0 && member & (15 * MARK) != 0 {
                strike(&|left, it| (left.put_back, *it) = (left.put_back - 1, *it & !(15 * MARK)));
            }
            if from.faults.stopped > 0 && member & (3 * ASKED) != 0 && member & STOPPED == 0 {
                strike(&|left, it| (left.stopped, *it) = (left.stopped - 1, *it | STOPPED));
            }
            if from.faults.member_restarts > 0 && member & (3 * ASKED) != 0 {
                strike(&|left, it| {
                    left.member_restarts -= 1;
                    *it &= 3 * (COUNTED | HEARD);
                });
            }
        }
    }

    /// For the stories in which the first copy needs no gateway.
    fn act_as_a_ledger(&mut self) {
        let (from, search) = (self.from, self.search);
        if from.gateways[0].phase == Phase::Finished {
            return;
        }
        let waits = match search.case.story {
            Story::Delete => false,
            _ => !self.has(Lapse::CatchesUpAtOnce),
        };
        for (at, node) in from.nodes.into_iter().enumerate() {
            if node & (3 * MARK) == 0 {
                self.push(|it| it.nodes[at] |= MARK);
            } else if node & (3 * MARK) == MARK && node & COUNTED == 0 {
                let reported = if search.case.story == Story::Switch { REPORTED } else { 0 };
                let counted = if !waits || is_free(node, 0) { COUNTED } else { 0 };
                self.push(|it| it.nodes[at] |= reported | counted);
            }
        }
        let counted = with(&from.nodes, COUNTED);
        let is_enough = match search.case.story {
            Story::Switch => search.dismisses[with(&from.nodes, REPORTED)][counted],
            Story::Delete => search.vouches[counted],
            _ => search.fences[counted],
        };
        if is_enough {
            self.push(|it| {
                it.enter(0, Phase::Finished);
                clear(&mut it.nodes, REPORTED);
            });
        }
    }

    fn spread_the_second_switch(&mut self) {
        for (at, node) in self.from.nodes.into_iter().enumerate() {
            match node & (3 * MARK) {
                0 => self.push(|it| it.nodes[at] |= MARK << 1),
                2 => self.push(|it| it.nodes[at] |= REPORTED),
                _ => {}
            }
        }
    }

    fn write(&mut self, copy: usize) {
        let (from, search) = (self.from, self.search);
        let (Gateway { phase, owes }, mark, counted) =
            (from.gateways[copy], MARK << copy, COUNTED << copy);
        let rival = if self.has(Lapse::HidesWhatItVouchedFor) { 0 } else { MARK << (1 - copy) };
        let leases = (0..search.case.leases).map(|lease| (lease, self.group_of(lease)));
        let leases = Vec::from_iter(leases);
        let is_old = self.has(Lapse::OldGateway);
        for (at, node) in from.nodes.into_iter().enumerate().filter(|it| it.1 & rival == 0) {
            if phase == Phase::Storing && node & (counted | (3 * UNSURE)) == 0 {
                let named =
                    leases.iter().filter(|(lease, _)| node & BOUND << lease != 0 && !is_old);
                let named = named.fold(0, |all, (_, group)| all | 1 << group);
                self.push(|it| {
                    it.nodes[at] |= mark | counted;
                    it.gateways[copy].owes |= named;
                    if search.stores[with(&it.nodes, counted)] {
                        it.gateways[copy].phase = Phase::Telling;
                        clear(&mut it.nodes, counted);
                    }
                });
            }
        }
        if phase == Phase::Telling || phase == Phase::Storing && self.has(Lapse::TellsWhileItStores)
        {
            self.tell(copy);
        }
        if phase == Phase::Telling {
            // It waits by storing again, on nodes that answer once their promises have ended. That is
            // one step, since a node that is free stays so for a mark that it has.
            let told = leases.iter().filter(|(_, group)| owes & 1 << group == 0);
            let told = told.fold(0, |all, (lease, _)| all | 1 << lease);
            let is_free = |node| node & rival == 0 && is_free(node, told);
            let marked = set_of(&from.nodes, |it| it & mark != 0 && is_free(it));
            if owes == 0 || search.stores[marked] {
                // A write that nobody forks needs no hearing, and some make none.
                let next =
                    if search.case.story == Story::Fork { Phase::Hearing } else { Phase::Finished };
                let keeps = self.has(Lapse::HearsBeforeItWaits)
                    && is_quorum(&from.groups[0], HEARD << copy);
                self.push(|it| {
                    it.enter(copy, if keeps { Phase::Finished } else { next });
                    it.gateways[copy].owes = 0;
                });
            }
            for at in (0..NODES).filter(|&at| owes != 0 && from.nodes[at] & (mark | rival) == 0) {
                self.push(|it| it.nodes[at] |= mark);
            }
        }
        if phase == Phase::Hearing || phase == Phase::Telling && self.has(Lapse::HearsBeforeItWaits)
        {
            self.hear(copy);
        }
    }

    fn tell(&mut self, copy: usize) {
        let (from, counted) = (self.from, COUNTED << copy);
        let Gateway { phase, owes } = from.gateways[copy];
        for group in (0..2).filter(|group| owes & 1 << group != 0 || phase == Phase::Storing) {
            for (at, member) in from.groups[group].into_iter().enumerate() {
                let leases = (0..2).filter(|lease| member & ASKED << lease != 0);
                let marks = leases.fold(0, |all, lease| all | MARK << copy << (2 * lease));
                self.push(|it| it.groups[group][at] |= marks | counted);
            }
            if phase == Phase::Telling && is_quorum(&from.groups[group], counted) {
                self.push(|it| {
                    it.gateways[copy].owes &= !(1 << group);
                    clear(&mut it.groups[group], counted);
                });
            }
        }
    }

    fn hear(&mut self, copy: usize) {
        let (from, rival) = (self.from, MARK << (1 - copy));
        let (group, is_hearing) =
            (self.group_of(copy), from.gateways[copy].phase == Phase::Hearing);
        for (at, member) in from.groups[group].into_iter().enumerate() {
            let is_unaware =
                |lease: usize| member & BOUND << lease != 0 && member & rival << (2 * lease) == 0;
            if (0..2).any(is_unaware) {
                self.push(|it| it.groups[group][at] |= HEARD << copy);
            }
        }
        // To hear all the nodes is one step, since a node that is asked later has no fewer marks.
        let unaware = set_of(&from.nodes, |it| it & rival == 0);
        if is_hearing && (is_quorum(&from.groups[group], HEARD << copy) || self.hears(unaware)) {
            self.push(|it| it.enter(copy, Phase::Finished));
        }
    }
}
