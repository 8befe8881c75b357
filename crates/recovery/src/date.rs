//! The date of a rebuild. No gateway runs that could report it, so the nodes' machines vote (rule 10).

use std::{
    collections::BTreeMap,
    time::{Duration, SystemTime},
};

use futures::future::join_all;
use protocol::{
    clocks::{ms_ahead, shifted},
    to_node::GetFitness,
};
use tokio::time::{Instant, timeout};

use crate::nodes::{Node, Nodes};

/// The answer comes from memory. A node that gives none has no vote.
const ANSWER_WITHIN: Duration = Duration::from_secs(10);

/// A clock that is nearer to this machine's counts as the same.
const SAME_WITHIN_MS: i64 = 2000;

pub async fn by_vote(nodes: &Nodes, tell: &(dyn Fn(String) + Sync)) -> SystemTime {
    let cluster = nodes.high_water_mark.cluster;
    let ask = async |node: &Node| {
        let (call, asked) =
            (GetFitness { cluster, node: node.profile.name.clone() }, Instant::now());
        let date = timeout(ANSWER_WITHIN, node.call(&call)).await.ok()?.ok()?.date;
        // By as little as the call allows, so that a slow answer makes no clock seem wrong.
        let least = ms_ahead(date.into(), host::now());
        Some((node.machine(), 0.clamp(least, least + asked.elapsed().as_millis() as i64)))
    };
    let mut machines = BTreeMap::<_, Vec<_>>::new();
    for (machine, ahead) in join_all(nodes.all.iter().map(ask)).await.into_iter().flatten() {
        machines.entry(machine).or_default().push(ahead);
    }
    let ahead = count(machines.into_values().map(median).collect());
    let date = shifted(host::now(), ahead);
    if ahead != 0 {
        tell(format!(
            "This machine's clock differs from those of the nodes. Going by theirs, it is {}",
            protocol::fixity::Date::from(date)
        ));
    }
    date
}

/// Takes how far each machine with nodes is ahead of this one, in milliseconds. This may be one of
/// them, so it votes only if they are too few to be compared with each other.
fn count(mut votes: Vec<i64>) -> i64 {
    votes.extend((votes.len() < 2).then_some(0));
    Some(median(votes)).filter(|ahead| ahead.abs() > SAME_WITHIN_MS).unwrap_or(0)
}

/// A tie goes to the earlier date. One that is too late would overstate every check of a blob.
fn median(mut votes: Vec<i64>) -> i64 {
    votes.sort_unstable();
    votes[(votes.len() - 1) / 2]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_one_machine_puts_the_date_forward_and_two_outvote_it_either_way() {
        const DAY: i64 = 86_400_000;
        for (votes, expected) in [
            (vec![], 0),
            (vec![1500, 1500, 1500], 0),
            // This machine is fast, and in the last two it has nodes.
            (vec![-DAY], -DAY),
            (vec![0, -DAY], -DAY),
            (vec![0, -DAY, -DAY], -DAY),
            // It is slow.
            (vec![DAY, DAY], DAY),
            (vec![0, DAY, DAY], DAY),
            // Another is wrong.
            (vec![DAY], 0),
            (vec![0, DAY], 0),
            (vec![0, 0, DAY], 0),
            (vec![0, 0, -DAY], 0),
        ] {
            assert_eq!(count(votes.clone()), expected, "{votes:?}");
        }
    }
}
