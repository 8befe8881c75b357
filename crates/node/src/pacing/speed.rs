//! How fast a piece of a change's work goes now. There is no I/O here.

use std::time::Duration;

use protocol::fleet::Pace;

/// Work slows down only while one part in so many of the time that is left is spare.
const SPARE_PARTS: u32 = 5;

/// Shorter work is only spread out. Slowing it too would pile it up at the end of the spread.
const LEAST_SLOWED: Duration = Duration::from_secs(30);

/// What a node sees of the editors.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Editors {
    #[default]
    Absent,
    Served,
    /// They are served, and the processors are busy.
    Waiting,
}

#[derive(Clone, Copy, Debug)]
pub struct Outlook {
    pub since_switch: Duration,
    pub time_left: Duration,
    /// What the work that is left takes at full speed.
    pub needed: Duration,
    /// What f crashes would add to that if they came now, with the time to notice them and to report.
    pub kept: Duration,
    /// Of a volume. The more there are, the more their first steps take together.
    pub holders: usize,
    /// This work's place among the fleet's starts, from 0 to 1.
    pub place: f64,
    pub editors: Editors,
    /// Something that counts against f waits for it.
    pub is_repair_due: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Speed {
    /// It begins in this long, unless the outlook changes.
    Wait(Duration),
    /// Half of the repair rate.
    Half,
    /// The repair rate or the disk's speed, on processors that editors leave.
    Full,
    /// The same with an equal claim to the processors, since no time is spare.
    Behind,
}

/// Waiting spends only time that the worst case doesn't need, but for the shortest spread, which the
/// bound's fixed part allows for. Half speed is still faster than the bound assumes.
pub fn speed(outlook: Outlook) -> Speed {
    let Outlook { since_switch, time_left, needed, kept, holders, place, .. } = outlook;
    let (bound, spare) = (since_switch + time_left, time_left.saturating_sub(needed + kept));
    let gives_way = outlook.editors != Editors::Absent && !outlook.is_repair_due;
    let mut spread = Pace::shortest_spread(holders, bound);
    if gives_way {
        spread = spread.max(Pace::longest_spread(holders, bound).min(since_switch + spare));
    }
    let can_slow = gives_way && needed >= LEAST_SLOWED && spare > time_left / SPARE_PARTS;
    let wait = spread.mul_f64(place).saturating_sub(since_switch);
    if !wait.is_zero() {
        Speed::Wait(wait)
    } else if spare.is_zero() {
        Speed::Behind
    } else if can_slow && outlook.editors == Editors::Waiting {
        Speed::Half
    } else {
        Speed::Full
    }
}

#[cfg(test)]
mod tests {
    use super::{Editors::*, Speed::*, *};

    const fn seconds(seconds: u64) -> Duration {
        Duration::from_secs(seconds)
    }

    /// At the switch, with a bound of 90 s of which 40 are spare.
    const USUAL: Outlook = Outlook {
        since_switch: Duration::ZERO,
        time_left: seconds(90),
        needed: seconds(30),
        kept: seconds(20),
        holders: 1000,
        place: 0.5,
        editors: Served,
        is_repair_due: false,
    };

    #[test]
    fn work_gives_way_to_editors_only_with_time_to_spare_and_nothing_failed() {
        let begun = Outlook { place: 0.0, editors: Waiting, ..USUAL };
        for (name, outlook, expected) in [
            ("its place in 20 s", USUAL, Wait(seconds(10))),
            ("in 8 s with no editors", Outlook { editors: Absent, ..USUAL }, Wait(seconds(4))),
            ("or for a failed shard", Outlook { is_repair_due: true, ..USUAL }, Wait(seconds(4))),
            ("in the spare time", Outlook { kept: seconds(48), ..USUAL }, Wait(seconds(6))),
            ("in 8 s with none", Outlook { kept: seconds(99), ..USUAL }, Wait(seconds(4))),
            ("a small fleet", Outlook { holders: 10, ..USUAL }, Wait(seconds(1) / 10)),
            ("its time has come", Outlook { since_switch: seconds(10), ..USUAL }, Full),
            ("editors wait", begun, Half),
            ("but a shard has failed", Outlook { is_repair_due: true, ..begun }, Full),
            ("but little is spare", Outlook { kept: seconds(45), ..begun }, Full),
            ("but it is nearly done", Outlook { needed: seconds(29), ..begun }, Full),
            ("nothing is spare", Outlook { kept: seconds(60), ..begun }, Behind),
            ("overdue", Outlook { time_left: seconds(0), place: 1.0, ..begun }, Behind),
        ] {
            assert_eq!(speed(outlook), expected, "{name}");
        }
    }

    /// A successor of the fullest node, whose leaver crashes at the worst moment.
    #[test]
    fn however_long_editors_wait_there_is_time_to_rebuild_the_rest() {
        const FIXED: Duration = Duration::from_millis(19_500);
        for (work, place) in [8, 70, 200_000].into_iter().flat_map(|it| [(it, 0.0), (it, 0.99)]) {
            let bound = FIXED + seconds(work) * 5 / 2;
            let (mut needed, mut since_switch) = (seconds(work), Duration::ZERO);
            let (step, mut slowed) = (needed / 1000, 0);
            while !needed.is_zero() {
                let (time_left, kept) = (bound - since_switch, FIXED + needed / 2);
                assert!(needed + kept <= time_left, "{needed:?} of {work} s are left");
                let outlook = Outlook { since_switch, time_left, needed, kept, ..USUAL };
                let done = match speed(Outlook { place, editors: Waiting, ..outlook }) {
                    Wait(_) => Duration::ZERO,
                    Half => step / 2,
                    Full | Behind => step,
                };
                slowed += u32::from(done < step);
                (needed, since_switch) = (needed.saturating_sub(done), since_switch + step);
            }
            assert!(
                slowed > 500 || (work, place) == (8, 0.0),
                "it gave way in {slowed} steps of {work} s"
            );
        }
    }
}
