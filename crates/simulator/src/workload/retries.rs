//! How an editor gets a request to a gateway, and what the history is told of it.

use std::{sync::Arc, time::Duration};

use client::Client;
use testkit::{
    fault::Role,
    history::{Answer, Attempt, Effort, Event, Manner, Operation, Outcome, Request},
};
use tokio::time::{sleep, timeout};

use super::calls::{self, Reply};
use crate::{
    cluster::Cluster,
    report,
    scenario::one_of,
    world::{now, seconds},
};

/// An editor waits this long for an answer, and the gateway carries on without them.
const ANSWER_WITHIN: Duration = Duration::from_secs(20);

/// Seconds after which an editor stops trying again: longer than any outage, unless data was lost.
const GIVE_UP_AFTER: f64 = 600.0;
const GIVE_UP_ON_THE_LOST_AFTER: f64 = 20.0;

/// Tries one gateway after another, and records what each said.
pub async fn perform<F: Future<Output = Reply> + Send + 'static>(
    cluster: &Cluster,
    request: Request,
    effort: Effort,
    make: impl Fn(Arc<Client>) -> F,
    left_running: impl Fn(),
) -> Reply {
    let (operation, reply) = perform_unrecorded(cluster, request, effort, make, left_running).await;
    record(cluster, operation);
    reply
}

pub async fn perform_unrecorded<F: Future<Output = Reply> + Send + 'static>(
    cluster: &Cluster,
    request: Request,
    effort: Effort,
    make: impl Fn(Arc<Client>) -> F,
    left_running: impl Fn(),
) -> (Operation, Reply) {
    let (due, mut attempts, mut backoff) = (now(), vec![], 0.1);
    let reply = loop {
        let (gateway, began) = (one_of(&cluster.all(Role::Gateway)), now());
        let reply = match gateway.process().zip(gateway.client()) {
            None => (Answer { outcome: Outcome::NotSent, ..Answer::default() }, None),
            Some((process, client)) => {
                if request.is_write() {
                    cluster.activity.notify_waiters();
                }
                let reply = timeout(ANSWER_WITHIN, process.spawn(make(client))).await;
                reply.inspect_err(|_| left_running()).ok().and_then(Result::ok).unwrap_or_default()
            }
        };
        let (gateway, answer) = (gateway.name().into(), reply.0.clone());
        attempts.push(Attempt { gateway, began, ended: now(), answer });
        let limit = match cluster.data_lost_at.get() {
            Some(_) => GIVE_UP_ON_THE_LOST_AFTER,
            None => GIVE_UP_AFTER,
        };
        if effort == Effort::Once || !reply.0.is_retryable() || now() > due + limit {
            break reply;
        }
        sleep(seconds(backoff)).await;
        backoff = f64::min(2.0 * backoff, 1.0);
    };
    let is_slow = matches!(request, Request::Upload { manner: Manner::Slow, .. });
    let pauses = if is_slow { calls::PAUSE.as_secs_f64() } else { 0.0 };
    (Operation { due, request, effort, pauses, attempts }, reply)
}

pub fn record(cluster: &Cluster, operation: Operation) {
    cluster.record(Event::Operation(operation));
    report::count(|counts| counts.operations += 1);
}
