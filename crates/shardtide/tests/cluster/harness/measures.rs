//! What the processes count, and what their folders take up.

use std::os::unix::fs::MetadataExt;

use super::{Cluster, files};

impl Cluster {
    /// The metrics of the running processes with this role or name.
    pub fn metrics(&self, who: &str) -> String {
        let processes = self.listing().processes.into_iter();
        let chosen = processes.filter(|p| (p.role == who || p.name == who) && p.is_running());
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

    /// The blocks that these processes' folders take up.
    pub fn disk_bytes(&self, names: &[String]) -> u64 {
        let files = names.iter().flat_map(|name| files(&self.process(name).data_dir));
        files.filter_map(|file| file.metadata().ok()).map(|file| 512 * file.blocks()).sum()
    }
}
