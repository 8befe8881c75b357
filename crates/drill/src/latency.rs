//! How fast the operations in a history were, timed from when each was due.

use std::{collections::BTreeMap, fmt};

use serde::Serialize;
use testkit::history::{self, Body, Effort, Event, Manner, Moment, Operation, Outcome, Request};

/// By kind of operation, then for `all`, `calm` and `changing`.
#[derive(Debug, Serialize)]
pub struct Latencies(BTreeMap<&'static str, BTreeMap<&'static str, Figures>>);

#[derive(Debug, Serialize)]
struct Figures {
    count: usize,
    failed: usize,
    retries: usize,
    p50_ms: f64,
    p99_ms: f64,
    max_ms: f64,
    mb_per_second: f64,
}

impl Latencies {
    /// An operation counts as `changing` if a change ran at any time between its due and its end.
    pub fn new(histories: &[Vec<Event>]) -> Latencies {
        let mut groups = BTreeMap::<_, (Vec<&Operation>, f64)>::new();
        for events in histories {
            let timed = || history::operations(events).filter_map(|op| Some((kind(op)?, op)));
            let first = timed().map(|(_, op)| op.due).fold(Moment::INFINITY, f64::min);
            let last = timed().map(|(_, op)| op.last().ended).fold(first, f64::max);
            let changes = changes(events);
            let changing: f64 =
                changes.iter().map(|&(from, to)| (to.min(last) - from.max(first)).max(0.0)).sum();
            for (kind, op) in timed() {
                let met = changes.iter().any(|&(from, to)| op.due < to && from < op.last().ended);
                let phase =
                    if met { ("changing", changing) } else { ("calm", last - first - changing) };
                for (phase, seconds) in [("all", last - first), phase] {
                    let (operations, rate) = groups.entry((kind, phase)).or_default();
                    operations.push(op);
                    *rate += bytes_moved(op) as f64 / seconds.max(1e-3);
                }
            }
        }
        let mut table = BTreeMap::<_, BTreeMap<_, _>>::new();
        for ((kind, phase), (operations, rate)) in groups {
            table.entry(kind).or_default().insert(phase, Figures::new(&operations, rate));
        }
        Latencies(table)
    }
}

/// Leaves out what is slow or refused on purpose, and duplicates, which could flatter.
fn kind(op: &Operation) -> Option<&'static str> {
    match op.request {
        _ if op.effort != Effort::Retried || op.pauses > 0.0 => None,
        Request::Upload { manner: Manner::Plain | Manner::Chunked | Manner::Named, .. } => {
            Some("upload")
        }
        Request::Read { .. } | Request::Head { .. } | Request::Certificate { .. }
            if op.last().answer.outcome == Outcome::NotFound =>
        {
            Some("absent")
        }
        Request::Read { span: None, .. } => Some("read"),
        Request::Read { .. } => Some("range"),
        Request::Head { .. } | Request::Certificate { .. } => Some("lookup"),
        _ => None,
    }
}

fn bytes_moved(op: &Operation) -> u64 {
    match (&op.request, &op.last().answer.body) {
        _ if !op.succeeded() => 0,
        (Request::Upload { blob, .. }, _) => blob.size,
        (_, Body::Bytes { received, .. }) => *received,
        _ => 0,
    }
}

/// The stretches between samples in which a change may have run.
fn changes(events: &[Event]) -> Vec<(Moment, Moment)> {
    let samples: Vec<_> = history::samples(events).collect();
    let mut changes: Vec<(Moment, Moment)> = vec![];
    for [before, after] in samples.array_windows() {
        if before.changing || after.changing || before.epoch != after.epoch {
            match changes.last_mut() {
                Some((_, to)) if *to == before.answered => *to = after.answered,
                _ => changes.push((before.answered, after.answered)),
            }
        }
    }
    changes
}

impl Figures {
    fn new(operations: &[&Operation], bytes_per_second: f64) -> Figures {
        let mut times: Vec<_> = operations.iter().map(|op| op.last().ended - op.due).collect();
        times.sort_by(f64::total_cmp);
        let ms = |percent: usize| 1e3 * times[(times.len() * percent).div_ceil(100) - 1];
        let failed =
            |op: &&&Operation| !op.succeeded() && op.last().answer.outcome != Outcome::NotFound;
        Figures {
            count: operations.len(),
            failed: operations.iter().filter(failed).count(),
            retries: operations.iter().map(|op| op.attempts.len() - 1).sum(),
            p50_ms: ms(50),
            p99_ms: ms(99),
            max_ms: ms(100),
            mb_per_second: bytes_per_second / 1e6,
        }
    }
}

impl fmt::Display for Latencies {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{:19}count  failed  retries   p50 ms   p99 ms   max ms     MB/s", "")?;
        for (kind, phases) in self.0.iter().rev() {
            // Without a change, the one other row would say the same.
            for (phase, it) in phases.iter().take(if phases.len() == 2 { 1 } else { 3 }) {
                let Figures { count, failed, retries, p50_ms, p99_ms, max_ms, mb_per_second } = it;
                write!(f, "{kind:7}{phase:9}{count:8}{failed:8}{retries:9}")?;
                writeln!(f, "{p50_ms:9.1}{p99_ms:9.1}{max_ms:9.1}{mb_per_second:9.1}")?;
            }
        }
        Ok(())
    }
}
