//! What the processes count and log, and what their directories take up.

use std::{fs, os::unix::fs::MetadataExt};

use super::{Cluster, files};

impl Cluster {
    /// The metrics of the running processes with this role or name.
    pub fn metrics(&self, who: &str) -> String {
        let processes = self.listing().processes.into_iter();
        let chosen =
            processes.filter(|p| (p.role.to_string() == who || p.name == who) && p.is_running());
        chosen.map(|p| self.http.get(p.metrics).send().unwrap().text().unwrap()).collect()
    }

    /// A counter, added up over the running processes with this role or name, and over the
    /// series whose labels hold this word.
    pub fn count(&self, who: &str, counter: &str, label: &str) -> u64 {
        self.gauge(who, &format!("{counter}_total"), label)
    }

    pub fn gauge(&self, who: &str, name: &str, label: &str) -> u64 {
        let counter = format!("shardtide_{name}");
        let pages = self.metrics(who);
        assert!(pages.contains(&counter), "{who} has no {counter}");
        let series =
            pages.lines().filter(|line| line.starts_with(&counter) && line.contains(label));
        series.map(|line| line.rsplit_once(' ').unwrap().1.parse::<f64>().unwrap() as u64).sum()
    }

    pub fn log(&self, name: &str) -> String {
        fs::read_to_string(self.path(&format!("cluster/logs/{name}.log"))).unwrap()
    }

    /// Some line of the process's log must have all these words.
    #[track_caller]
    pub fn assert_logged(&self, name: &str, words: &[&str]) {
        // A thread writes the log, so a line can come after the answer that it is about.
        super::eventually(&format!("a line of {name}'s log has {words:?}"), || {
            self.log(name).lines().any(|line| words.iter().all(|word| line.contains(word)))
        });
    }

    /// The blocks that these processes' directories take up.
    pub fn disk_bytes(&self, names: &[String]) -> u64 {
        let files = names.iter().flat_map(|name| files(&self.process(name).data_dir));
        files.filter_map(|file| file.metadata().ok()).map(|file| 512 * file.blocks()).sum()
    }
}
