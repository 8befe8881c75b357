//! When each gateway, coordinator and standby was last heard. It does no I/O.

use std::{collections::BTreeMap, time::Duration};

use protocol::processes::{Announce, ProcessRole, ProcessState, ProcessStatus};
use serde::{Deserialize, Serialize};

/// Long enough for an alert to be seen, and then a process that is gone for good is forgotten.
const FORGET_AFTER: Duration = Duration::from_secs(24 * 3600);

/// Processes that get a new name at each start could otherwise fill it within that time.
pub const MOST_PROCESSES: usize = 500;

/// Times are the ledger's, which stands still while no coordinator reaches it.
#[derive(Default, Serialize, Deserialize)]
pub struct ProcessTable(BTreeMap<(ProcessRole, String), (Duration, Announce)>);

/// What one coordinator sees of the ledger's servers.
#[derive(Default)]
pub struct Standbys {
    pub streaming: Vec<String>,
    /// If the ledger's URL has several servers: all but the primary, and the primary.
    pub listed: Vec<String>,
    pub primary: Option<String>,
}

impl Standbys {
    /// They go by their names in the URL. The primary's own list of them may not tell them apart,
    /// and changes with a promotion. `streaming` may be from before one.
    pub fn among(servers: &[String], primary: usize, streaming: &[String]) -> Standbys {
        let primary = &servers[primary];
        let others = |all: &[String]| all.iter().filter(|it| *it != primary).cloned().collect();
        Standbys {
            streaming: others(streaming),
            listed: others(servers),
            primary: Some(primary.clone()),
        }
    }
}

fn standby(name: &str) -> Announce {
    let name = name.into();
    Announce {
        name,
        run: 0,
        stopping: false,
        unready: None,
        hosts: vec![],
        can_read: false,
        shedding: None,
        address: None,
        newest_version: Default::default(),
    }
}

impl ProcessTable {
    pub fn hear(&mut self, role: ProcessRole, announce: Announce, at: Duration) {
        let key = (role, announce.name.clone());
        let is_outdated =
            self.0.get(&key).is_some_and(|(last_at, last)| match last.run == announce.run {
                true => last.stopping || at < *last_at && !announce.stopping,
                false => at < *last_at,
            });
        if !is_outdated {
            self.0.insert(key, (at, announce));
        }
    }

    pub fn hear_standbys(&mut self, standbys: Standbys, now: Duration) {
        let Standbys { streaming, listed, primary } = standbys;
        let key = |name: &String| (ProcessRole::Standby, name.clone());
        // The old primary takes the place of the one that was promoted, and is missing since then.
        if let Some((at, _)) = primary.and_then(|name| self.0.remove(&key(&name))) {
            for name in &listed {
                self.0.entry(key(name)).or_insert_with(|| (at, standby(name)));
            }
        }
        for name in &streaming {
            // A standby can't say that it is stopping. So a new one takes the place of one that is
            // missing, unless the URL still has that.
            if !self.0.contains_key(&key(name)) {
                self.forget_oldest(|(role, name)| {
                    *role == ProcessRole::Standby
                        && !streaming.contains(name)
                        && !listed.contains(name)
                });
            }
            self.hear(ProcessRole::Standby, standby(name), now);
        }
    }

    pub fn prune(&mut self, now: Duration) {
        self.0.retain(|_, (at, _)| now < *at + FORGET_AFTER);
        while self.0.len() > MOST_PROCESSES {
            self.forget_oldest(|_| true);
        }
    }

    fn forget_oldest(&mut self, among: impl Fn(&(ProcessRole, String)) -> bool) {
        let oldest = self.0.iter().filter(|(key, _)| among(key)).min_by_key(|(_, (at, _))| *at);
        if let Some(key) = oldest.map(|(key, _)| key.clone()) {
            self.0.remove(&key);
        }
    }

    /// The coordinators' addresses, and when each was last heard.
    pub fn addresses(&self) -> impl Iterator<Item = (String, Duration)> {
        self.0.values().filter_map(|(at, it)| Some((it.address.clone()?, *at)))
    }

    pub fn runs(&self) -> impl Iterator<Item = u64> {
        self.0.values().map(|(_, it)| it.run)
    }

    pub fn report(&self, now: Duration, dead_after: Duration) -> Vec<ProcessStatus> {
        let status = |(&(role, _), (at, last)): (&(_, String), &(Duration, Announce))| {
            let silence = now.saturating_sub(*at);
            let state = match last.stopping {
                true => ProcessState::Stopped,
                false if silence > dead_after => ProcessState::Dead,
                false => ProcessState::Running,
            };
            let unready = last.unready.filter(|_| state == ProcessState::Running);
            let (name, silent_seconds) = (last.name.clone(), silence.as_secs());
            let (hosts, can_read) =
                (last.hosts.clone(), last.can_read && state == ProcessState::Running);
            let shedding = last.shedding.filter(|_| state == ProcessState::Running);
            ProcessStatus {
                role,
                name,
                state,
                unready,
                silent_seconds,
                hosts,
                can_read,
                shedding,
                address: last.address.clone(),
                version: None,
                newest_version: last.newest_version,
            }
        };
        self.0.iter().map(status).collect()
    }
}

#[cfg(test)]
mod tests {
    use ProcessState::{Dead, Running, Stopped};

    use super::*;

    const DAY: u64 = 24 * 3600;

    fn states(table: &mut ProcessTable, now: u64) -> Vec<(String, ProcessState)> {
        table.prune(Duration::from_secs(now));
        let report = table.report(Duration::from_secs(now), Duration::from_secs(10));
        report.into_iter().map(|process| (process.name, process.state)).collect()
    }

    fn hear(table: &mut ProcessTable, name: &str, (at, run, stopping): (u64, u64, bool)) {
        let announce = Announce {
            name: name.into(),
            run,
            stopping,
            unready: None,
            hosts: vec![],
            can_read: false,
            shedding: None,
            address: None,
            newest_version: protocol::ClusterVersion::newest(),
        };
        table.hear(ProcessRole::Gateway, announce, Duration::from_secs(at));
    }

    #[test]
    fn a_process_is_dead_only_if_it_fell_silent_unannounced_and_not_for_ever() {
        // What was heard, as (when, run, stopping), in the order that it reached the ledger.
        let cases: [(&[_], u64, _); 9] = [
            (&[(0, 1, false)], 10, Some(Running)),
            (&[(0, 1, false)], 11, Some(Dead)),
            (&[(0, 1, false)], DAY, None),
            (&[(0, 1, false), (1, 1, true)], 99, Some(Stopped)),
            (&[(1, 1, true), (2, 1, false)], 99, Some(Stopped)),
            (&[(2, 1, false), (1, 1, true)], 99, Some(Stopped)),
            (&[(1, 1, true), (2, 2, false)], 99, Some(Dead)),
            (&[(2, 2, false), (1, 1, true)], 3, Some(Running)),
            (&[(50, 1, false), (1, 1, false)], 55, Some(Running)),
        ];
        for (heard, now, expected) in cases {
            let mut table = ProcessTable::default();
            heard.iter().for_each(|&announce| hear(&mut table, "g", announce));
            assert_eq!(
                states(&mut table, now).pop().map(|(_, state)| state),
                expected,
                "{heard:?}"
            );
        }
    }

    #[test]
    fn after_a_failover_one_standby_is_missing_until_another_joins() {
        let mut table = ProcessTable::default();
        let mut at = |now, streaming: [&str; 2]| {
            let names = streaming.into_iter().filter(|name| !name.is_empty()).map(String::from);
            let standbys = Standbys { streaming: names.collect(), ..Standbys::default() };
            table.hear_standbys(standbys, Duration::from_secs(now));
            states(&mut table, now)
        };
        at(0, ["b", "c"]);
        assert_eq!(at(20, ["c", ""]), [("b".into(), Dead), ("c".into(), Running)]);
        assert_eq!(at(40, ["a", "c"]), [("a".into(), Running), ("c".into(), Running)]);
    }

    #[test]
    fn after_a_promotion_the_old_primary_is_the_one_that_is_missing() {
        let (mut table, servers) = (ProcessTable::default(), ["a", "b", "c"].map(String::from));
        let mut at = |now, primary, streaming: &[String]| {
            let standbys = Standbys::among(&servers, primary, streaming);
            table.hear_standbys(standbys, Duration::from_secs(now));
            states(&mut table, now)
        };
        at(0, 0, &servers[1..]);
        at(1, 1, &servers[1..]);
        assert_eq!(at(20, 1, &servers[2..]), [("a".into(), Dead), ("c".into(), Running)]);
        assert_eq!(at(40, 1, &servers[..1]), [("a".into(), Running), ("c".into(), Dead)]);
    }

    #[test]
    fn a_full_table_forgets_the_longest_silent() {
        let mut table = ProcessTable::default();
        (0..600).for_each(|at| hear(&mut table, &format!("{at:03}"), (at, 1, false)));
        let kept = states(&mut table, 600);
        assert_eq!((kept.len(), &*kept[0].0), (MOST_PROCESSES, "100"));
    }
}
