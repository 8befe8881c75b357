//! One run, from the first process to the verdict.

use std::{rc::Rc, time::Duration};

use protocol::catalog::ChangeRetention;
use rand::random_range;
use testkit::{
    history::{Event, Setup},
    judge::Verdict,
};
use tokio::{task::spawn_local, time::sleep};

use crate::{
    cluster::{Cluster, eventually},
    ending,
    faults::Faults,
    flood,
    monitor::Monitor,
    operator::Operator,
    report::Failure,
    scenario::Scenario,
    workload::Workload,
};

/// The longest that a request may take within f, with its retries.
const MAX_STALL: Duration = Duration::from_secs(10);

/// Gives the first promise that the history breaks. The checks of the disks end a run by themselves.
pub async fn run(scenario: Scenario) -> Option<Failure> {
    tracing::info!("{scenario:?}");
    let cluster = Cluster::start(scenario);
    cluster.record(Event::Began(setup(&cluster.scenario)));
    let (monitor, faults) = (Monitor::new(&cluster), Faults::new(&cluster));
    spawn_local(monitor.clone().run());
    let mut operator = Operator::new(&cluster, &monitor);
    operator.found().await;
    set_grace(&cluster).await;

    let workload = Workload::begin(&cluster).await;
    let mut abandoned = vec![];
    let changes = async {
        tokio::join!(operator.make_changes(&faults), restore(&cluster, &monitor, &faults));
        faults.await_the_long().await;
    };
    tokio::select! {
        () = changes => {}
        () = workload.run() => {}
        () = faults.deal() => {}
        () = flood::deal_bursts(&cluster, &mut abandoned), if cluster.scenario.faults.floods => {}
    }
    faults.stop().await;
    let blobs = workload.finish().await;
    flood::drop_recovered(&cluster, &abandoned).await;
    ending::check(&cluster, &operator, blobs).await;
    monitor.finish();
    cluster.record(Event::Ended);

    let verdict = Verdict::of(&cluster.take_history(), MAX_STALL);
    tracing::info!("the verdict:\n{verdict}");
    let promise = *verdict.broken().first()?;
    let detail = verdict.promises[&promise].violations[0].clone();
    Some(Failure { check: promise.to_string(), detail })
}

fn setup(scenario: &Scenario) -> Setup {
    Setup {
        shards: scenario.code.shards(),
        tolerate: scenario.code.tolerance(),
        coordinators: scenario.coordinators,
        dead_after: scenario.settings.dead_after.as_secs_f64(),
        grace: scenario.grace_seconds as f64,
        notice: Some(scenario.longest_time_to_notice()),
        auto_epoch: scenario.settings.auto_epoch.is_some(),
    }
}

async fn set_grace(cluster: &Cluster) {
    let grace_seconds = Some(cluster.scenario.grace_seconds);
    eventually("a new cluster takes commands", 60.0, async || {
        let change = ChangeRetention { grace_seconds, abandon_seconds: None };
        cluster.ask(async move |client| client.edit(change).await).await
    })
    .await;
}

async fn restore(cluster: &Cluster, monitor: &Monitor, faults: &Rc<Faults>) {
    for _ in 0..cluster.scenario.faults.restores {
        let last = cluster.scenario.changes.count;
        let epoch = random_range(monitor.epochs().min(last)..=last);
        while monitor.epochs() < epoch {
            sleep(Duration::from_millis(random_range(1..1000))).await;
        }
        match cluster.scenario.faults.fails_over {
            true => faults.fail_over().await,
            false => faults.restore_ledger().await,
        }
    }
}
