use std::sync::Arc;

use futures::future::join_all;
use protocol::{CommitNumber, Shard, Slice};

use super::*;
use crate::{heal::stand_in, local_state::tests::response};

const fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

/// The switch of a fleet with 1,000 holders a volume, whose fullest node takes 40 s.
fn plan(editors: Editors, place: f64) -> Plan {
    let terms = Terms {
        since_switch: Duration::ZERO,
        time_left: seconds(140),
        fixed: seconds(20),
        holders: 1000,
        to_copy: (0..32).map(Volume).collect(),
        for_edits: None,
    };
    let (made, scheme, work) = (Instant::now(), Scheme::Grid { column: 5 }, seconds(40));
    let [to_heal, to_read_back, to_scan] = [work; 3];
    Plan {
        terms,
        made,
        scheme,
        editors,
        place,
        to_heal,
        has_rebuilds: false,
        to_read_back,
        to_scan,
    }
}

fn pacer_with(plan: Plan) -> Pacer {
    Pacer { plan: watch::Sender::new(Some(plan)), ..Pacer::new() }
}

#[tokio::test(start_paused = true)]
async fn a_large_fleet_starts_evenly_and_sooner_with_no_editors() {
    for (editors, over) in [(Editors::Served, 20), (Editors::Absent, 8)] {
        let start = async |work, place| {
            let began = Instant::now();
            pacer_with(plan(editors, place)).until_it_begins(work).await;
            began.elapsed()
        };
        let heals = join_all((0..32).map(|it| start(Work::Heal(Volume(it)), 0.0)));
        let reads = join_all((0..32).map(|it| start(Work::FirstSteps, f64::from(it) / 32.0)));
        for starts in <[_; 2]>::from(tokio::join!(heals, reads)) {
            let quarters = [1, 2, 3, 4].map(|nth| seconds(over) * nth / 4);
            let begun = quarters.map(|by| starts.iter().filter(|&&it| it <= by).count());
            assert!(begun.iter().zip([8, 16, 24, 32]).all(|(it, due)| it.abs_diff(due) <= 1));
            assert_eq!(begun[3], 32);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_volume_whose_leaver_has_failed_begins_at_the_news() {
    let (pacer, began) = (pacer_with(plan(Editors::Waiting, 0.0)), Instant::now());
    let news = async {
        tokio::time::sleep(seconds(10)).await;
        pacer.plan.send_modify(|it| it.as_mut().unwrap().terms.to_copy.clear());
    };
    assert!(matches!(pacer.speed(Work::Heal(Volume(3))), Speed::Wait(it) if it > seconds(15)));
    tokio::join!(pacer.until_it_begins(Work::Heal(Volume(3))), news);
    assert_eq!(began.elapsed().as_secs(), 10);
}

#[tokio::test(start_paused = true)]
async fn copying_and_reading_back_take_twice_as_long_while_editors_wait_but_not_beside_a_rebuild() {
    let extra = async |plan| {
        let (pacer, began) = (pacer_with(plan), Instant::now());
        pacer.pause_reading_back(began, seconds(3)).await;
        (pacer.surcharge(7), began.elapsed().as_secs_f64().round())
    };
    assert_eq!(extra(plan(Editors::Served, 0.0)).await, (0, 0.0));
    assert_eq!(extra(plan(Editors::Waiting, 0.0)).await, (7, 6.0));
    assert_eq!(extra(Plan { has_rebuilds: true, ..plan(Editors::Waiting, 0.0) }).await, (0, 6.0));
}

#[tokio::test(start_paused = true)]
async fn a_pause_in_reading_back_ends_with_the_spare_time_however_long_its_step_was() {
    let mut plan = Plan { to_read_back: seconds(1), ..plan(Editors::Waiting, 0.0) };
    plan.terms.time_left = plan.to_scan + TIME_TO_REPORT + seconds(11);
    let (pacer, began) = (pacer_with(plan), Instant::now());
    pacer.pause_reading_back(began, seconds(500)).await;
    assert_eq!(began.elapsed(), seconds(10));
}

#[tokio::test(start_paused = true)]
async fn the_record_of_edits_is_put_off_only_by_the_time_that_it_does_not_need() {
    let wait = |for_edits: Option<u64>| {
        let mut plan = plan(Editors::Waiting, 1.0);
        plan.terms.for_edits = for_edits.map(seconds);
        pacer_with(plan).speed(Work::Record)
    };
    let waits = [32, 17, 12, 12].map(|it| Speed::Wait(seconds(it)));
    assert_eq!([Some(0), Some(50), Some(120), None].map(wait), waits);
}

/// The priority of the thread that does a node's next piece of repair, beside that of its editors'.
async fn niceness(node: &Arc<Node>) -> i32 {
    let priority = || rustix::process::getpriority_process(None).unwrap();
    node.run_for_repair(priority).await.unwrap() - priority()
}

#[tokio::test]
async fn a_helper_yields_the_processor_only_in_the_first_half_of_a_change() {
    let code = Code::grid(50, 10, 5).unwrap();
    let node = stand_in::node(code, String::new());
    let yielding = niceness(&node).await;
    let held = [Slice { volume: Volume(0), shard: Shard(0) }];
    for (now, due, expected) in
        [(10, Some(200), yielding), (110, Some(200), 0), (0, None, yielding)]
    {
        let (now, due) = (seconds(now), due.map(seconds));
        let response = HeartbeatResponse { now, due, ..response(CommitNumber(1), &held) };
        node.plan_work(Terms::of(&response, 50), code);
        assert_eq!(niceness(&node).await, expected, "at {now:?}");
    }
}
