//! Starting a local cluster's processes, and learning how that went.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    fs::{self, File},
    io::{self, PipeWriter, Read, Seek, SeekFrom, Write},
    os::fd::AsFd,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail};
use protocol::{fleet::OTHER_FOUNDED_CLUSTER, upgrade::Mismatch};
use tokio::{
    io::AsyncReadExt,
    net::unix::pipe,
    time::{Instant, sleep, timeout_at},
};

use super::{cluster_dir::ClusterDir, pid::Pid};
use crate::forker::Forker;

/// Of the processes that didn't start, how many are named.
const NAMED: usize = 10;

/// These begin together, while the next are being spawned. Thousands at once would starve the
/// coordinators that they call.
const BATCH: usize = 128;

/// Starts those of these processes that aren't running. They outlive this process.
pub async fn launch(cluster_dir: &mut ClusterDir, indices: &[usize]) -> Result<Starting> {
    let mut starting = Starting::default();
    for batch in indices.chunks(BATCH) {
        starting.launch_batch(cluster_dir, batch).await?;
    }
    Ok(starting)
}

/// Waiting for them takes no lock on the directory.
#[derive(Default)]
pub struct Starting {
    children: Vec<Child>,
    /// By the lengths of their children's arguments.
    forkers: BTreeMap<Lengths, Forker>,
}

type Lengths = [usize; 3];

struct Child {
    name: String,
    pid: u32,
    forker: Lengths,
    announcement: pipe::Receiver,
    log: PathBuf,
    /// How long that was.
    logged: u64,
}

impl Starting {
    /// None begins until their pids have been saved. So if this process ends before that, however it
    /// ends, nothing is left running that no later command would know of.
    async fn launch_batch(
        &mut self,
        cluster_dir: &mut ClusterDir,
        indices: &[usize],
    ) -> Result<()> {
        let (first, mut inputs) = (self.children.len(), vec![]);
        let spawned = async {
            for &index in indices {
                if !cluster_dir.process(index).is_staying().await {
                    inputs.push(self.spawn(cluster_dir, index).await?);
                }
            }
            anyhow::Ok(())
        };
        let spawned = spawned.await;
        // Even after a failure, or `local down` would miss what did start.
        if let Err(error) = cluster_dir.save() {
            // They end untold, and before this command does.
            drop(inputs);
            for child in self.children.split_off(first) {
                self.exit_code_of(&child).ok();
            }
            return Err(error);
        }
        for mut input in inputs {
            // One that has been killed is reported with the others.
            input.write_all(b"\n").ok();
        }
        spawned
    }

    /// Gives the pipe that tells it to begin.
    async fn spawn(&mut self, cluster_dir: &mut ClusterDir, index: usize) -> Result<PipeWriter> {
        let (config, log) = (cluster_dir.configure(index).await?, cluster_dir.log_file(index));
        let file = File::options().create(true).append(true).open(&log)?;
        let (logged, process) = (file.metadata()?.len(), cluster_dir.process(index));
        let arguments = [process.role.name().into(), "--config".into(), config.into_os_string()];
        let (name, lengths) = (process.name.clone(), arguments.each_ref().map(|it| it.len()));
        let ((input, begin), (announcement, output)) = (io::pipe()?, io::pipe()?);
        let mut fork = || {
            let forker = match self.forkers.entry(lengths) {
                Entry::Occupied(forker) => forker.into_mut(),
                Entry::Vacant(place) => place.insert(Forker::start(&lengths)?),
            };
            forker.fork(&arguments, [input.as_fd(), output.as_fd(), file.as_fd()])
        };
        let pid = fork().with_context(|| format!("can't start {name}"))?;
        cluster_dir.started(index, Pid::of(pid));
        let announcement = pipe::Receiver::from_owned_fd(announcement.into())?;
        self.children.push(Child { name, pid, forker: lengths, announcement, log, logged });
        Ok(begin)
    }

    fn exit_code_of(&mut self, child: &Child) -> io::Result<Option<i32>> {
        self.forkers.get_mut(&child.forker).expect("it has forked it").wait(child.pid)
    }

    /// Waits until each is ready or has ended, or the timeout has passed.
    pub async fn wait(mut self, timeout: Duration) -> Result<Launched> {
        let give_up = Instant::now() + timeout;
        let mut launched = Launched::default();
        for mut child in std::mem::take(&mut self.children) {
            let Child { name, announcement, log, logged, .. } = &mut child;
            let announced = tokio::select! {
                biased;
                announced = timeout_at(give_up, announcement.read_u8()) => announced,
                why = turned_away(log, *logged) => {
                    launched.turned_away.push(format!("{name}: {why}"));
                    continue;
                }
            };
            match announced {
                Ok(Ok(_)) => {}
                Ok(Err(_)) => {
                    let why = why_it_ended(self.exit_code_of(&child)?, &child.log);
                    launched.ended.push(format!("{}: {why}", child.name));
                }
                Err(_) => launched.slow.push(format!("{name}: {}", last_line(log))),
            }
        }
        Ok(launched)
    }
}

/// Waits for a node to log that the ledger is another cluster's, or of another version. It then waits for
/// its own, for ever.
async fn turned_away(log: &Path, from: u64) -> String {
    loop {
        sleep(Duration::from_millis(200)).await;
        let mut news = vec![];
        let read =
            |mut file: File| file.seek(SeekFrom::Start(from)).and(file.read_to_end(&mut news));
        File::open(log).and_then(read).ok();
        let news = String::from_utf8_lossy(&news);
        let start = |line: &str| line.find(OTHER_FOUNDED_CLUSTER).or(line.find(Mismatch::REFUSED));
        if let Some(why) = news.lines().find_map(|it| Some(&it[start(it)?..])) {
            return why.into();
        }
    }
}

fn why_it_ended(exit_code: Option<i32>, log: &Path) -> String {
    let line = last_line(log);
    match line.strip_prefix("error: ") {
        Some(error) => error.into(),
        // It had an error to report, so that line is from before.
        None if exit_code == Some(1) => {
            format!("it couldn't write why to {}; is the disk full?", log.display())
        }
        None => line,
    }
}

fn last_line(log: &Path) -> String {
    let text = fs::read(log).unwrap_or_default();
    match String::from_utf8_lossy(&text).lines().next_back() {
        Some(line) => line.into(),
        None => format!("{} is empty", log.display()),
    }
}

/// The processes that aren't ready, each with the last line of its log.
#[derive(Default)]
#[must_use]
pub struct Launched {
    ended: Vec<String>,
    turned_away: Vec<String>,
    slow: Vec<String>,
}

impl Launched {
    pub fn all_ready(self) -> Result<()> {
        self.all_alive()?;
        complain("not ready in time", &self.slow)
    }

    /// Enough where a process may be waiting for others that are down.
    pub fn all_alive(&self) -> Result<()> {
        complain("ended at once", &self.ended)?;
        complain("turned away", &self.turned_away)
    }
}

fn complain(what: &str, processes: &[String]) -> Result<()> {
    match processes {
        [] => Ok(()),
        [one] => bail!("{what}: {one}"),
        many => {
            let named = many[..many.len().min(NAMED)].join("\n  ");
            bail!("{what}: {} processes, among them\n  {named}", many.len())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_old_line_is_not_given_as_the_error_that_a_full_log_could_not_take() {
        let log = tempfile::NamedTempFile::new().unwrap();
        let why = |text| {
            fs::write(&log, text).unwrap();
            why_it_ended(Some(1), log.path())
        };
        assert_eq!(why("INFO stopping\nerror: the port is taken\n"), "the port is taken");
        assert!(why("INFO stopping\n").ends_with("is the disk full?"));
    }
}
