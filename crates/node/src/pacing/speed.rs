//! How fast a piece of a change's work goes now. There is no I/O here.

use std::time::Duration;

use protocol::fleet::Pace;

/// Long work slows down only while one part in so many of the time that is left is spare.
const SPARE_PARTS: u32 = 5;

/// Work that outlasts any spread goes at half speed instead.
const LEAST_HALVED: Duration = Duration::from_secs(30);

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
pub enum Shape {
    /// It takes the processor for a moment. Slowing it too would pile it up at the end of the spread.
    Burst,
    /// It goes on in many like steps. With starts that are spread it would have a peak in the middle.
    Steady,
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
    pub shape: Shape,
    pub editors: Editors,
    /// Something that counts against f waits for it.
    pub is_repair_due: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Speed {
    /// It begins in this long, unless the outlook changes.
    Wait(Duration),
    /// It takes so many times as long as at the repair rate.
    Slowed(f64),
    /// The repair rate or the disk's speed, on processors that editors leave.
    Full,
    /// The same with an equal claim to the processors, since no time is spare.
    Behind,
}

/// While editors are served, work is spread evenly over as much time as its fleet needs and it can spare.
/// A burst is put off to its place in that time, and steady work is drawn out to its end.
///
/// That spends only time that the worst case doesn't need, but for the shortest spread, which the
/// bound's fixed part allows for. Half speed is still faster than the bound assumes.
pub fn speed(outlook: Outlook) -> Speed {
    let Outlook { since_switch, time_left, needed, kept, holders, place, shape, .. } = outlook;
    let (bound, spare) = (since_switch + time_left, time_left.saturating_sub(needed + kept));
    let editors = if outlook.is_repair_due { Editors::Absent } else { outlook.editors };
    let wanted = match editors {
        Editors::Absent => Duration::ZERO,
        Editors::Served => Pace::longest_spread(holders, bound),
        Editors::Waiting => Pace::busy_spread(holders, bound),
    };
    let (put_off, mut drawn_out) = match shape {
        Shape::Burst => (wanted.min(since_switch + spare), Duration::ZERO),
        Shape::Steady => (Duration::ZERO, wanted.saturating_sub(since_switch + needed).min(spare)),
    };
    if editors == Editors::Waiting && needed >= LEAST_HALVED && spare > time_left / SPARE_PARTS {
        drawn_out = needed;
    }
    let spread = Pace::shortest_spread(holders, bound).max(put_off);
    let wait = spread.mul_f64(place).saturating_sub(since_switch);
    if !wait.is_zero() {
        Speed::Wait(wait)
    } else if spare.is_zero() {
        Speed::Behind
    } else if !drawn_out.is_zero() && !needed.is_zero() {
        Speed::Slowed((needed + drawn_out).div_duration_f64(needed))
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
        shape: Shape::Burst,
        editors: Served,
        is_repair_due: false,
    };

    #[test]
    fn work_gives_way_to_editors_only_with_time_to_spare_and_nothing_failed() {
        let begun = Outlook { place: 0.0, editors: Waiting, ..USUAL };
        let (time_left, needed, kept) = (seconds(40), seconds(1), seconds(8));
        let short = Outlook { time_left, needed, kept, editors: Waiting, ..USUAL };
        for (name, outlook, expected) in [
            ("its place in 20 s", USUAL, Wait(seconds(10))),
            ("in 8 s with no editors", Outlook { editors: Absent, ..USUAL }, Wait(seconds(4))),
            ("or for a failed shard", Outlook { is_repair_due: true, ..USUAL }, Wait(seconds(4))),
            (
                "in 32 s on busy processors",
                Outlook { editors: Waiting, ..USUAL },
                Wait(seconds(16)),
            ),
            ("or in three fifths of the bound", short, Wait(seconds(12))),
            ("in the spare time", Outlook { kept: seconds(48), ..USUAL }, Wait(seconds(6))),
            ("in 8 s with none", Outlook { kept: seconds(99), ..USUAL }, Wait(seconds(4))),
            ("a small fleet", Outlook { holders: 10, ..USUAL }, Wait(seconds(1) / 10)),
            ("its time has come", Outlook { since_switch: seconds(10), ..USUAL }, Full),
            ("editors wait", begun, Slowed(2.0)),
            ("but a shard has failed", Outlook { is_repair_due: true, ..begun }, Full),
            ("but little is spare", Outlook { kept: seconds(45), ..begun }, Full),
            ("but it is nearly done", Outlook { needed: seconds(29), ..begun }, Full),
            ("nothing is spare", Outlook { kept: seconds(60), ..begun }, Behind),
            ("overdue", Outlook { time_left: seconds(0), place: 1.0, ..begun }, Behind),
        ] {
            assert_eq!(speed(outlook), expected, "{name}");
        }
    }

    #[test]
    fn steady_work_begins_early_and_ends_with_the_spread_or_the_spare_time() {
        let steady = Outlook { shape: Shape::Steady, needed: seconds(8), place: 0.0, ..USUAL };
        let busy = Outlook { editors: Waiting, ..steady };
        for (name, outlook, expected) in [
            ("its place in 8 s", Outlook { place: 0.5, ..busy }, Wait(seconds(4))),
            ("by 20 s", steady, Slowed(2.5)),
            ("by 32 s on busy processors", busy, Slowed(4.0)),
            ("also if it begins late", Outlook { since_switch: seconds(16), ..busy }, Slowed(2.0)),
            ("in the spare time", Outlook { kept: seconds(78), ..busy }, Slowed(1.5)),
            ("with none", Outlook { kept: seconds(82), ..busy }, Behind),
            ("with no editors", Outlook { editors: Absent, ..busy }, Full),
            ("a small fleet", Outlook { holders: 200, ..busy }, Full),
            ("longer work", Outlook { needed: seconds(25), ..steady }, Full),
            ("nothing is left", Outlook { needed: seconds(0), ..busy }, Full),
        ] {
            assert_eq!(speed(outlook), expected, "{name}");
        }
    }

    /// A successor of the fullest node, whose leaver crashes at the worst moment.
    #[test]
    fn however_long_editors_wait_there_is_time_to_rebuild_the_rest() {
        const FIXED: Duration = Duration::from_millis(19_500);
        let ways = [(0.0, Shape::Steady), (0.99, Shape::Burst)];
        for (work, (place, shape)) in
            [8, 70, 200_000].into_iter().flat_map(|it| ways.map(|way| (it, way)))
        {
            let bound = FIXED + seconds(work) * 5 / 2;
            let (mut needed, mut since_switch) = (seconds(work), Duration::ZERO);
            let (step, mut slowed) = (needed / 1000, 0);
            while !needed.is_zero() {
                let (time_left, kept) = (bound - since_switch, FIXED + needed / 2);
                assert!(needed + kept <= time_left, "{needed:?} of {work} s are left");
                let outlook = Outlook { since_switch, time_left, needed, kept, ..USUAL };
                let done = match speed(Outlook { place, shape, editors: Waiting, ..outlook }) {
                    Wait(_) => Duration::ZERO,
                    Slowed(times) => step.div_f64(times),
                    Full | Behind => step,
                };
                slowed += u32::from(done < step);
                (needed, since_switch) = (needed.saturating_sub(done), since_switch + step);
            }
            assert!(slowed > 500, "it gave way in {slowed} steps of {work} s");
        }
    }
}
