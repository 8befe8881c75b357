//! Starting a local cluster's processes, and learning how that went.

use std::{
    env,
    fs::{self, File},
    io::{Read, Seek, SeekFrom},
    path::{Path, PathBuf},
    process::{ExitStatus, Stdio},
    time::Duration,
};

use anyhow::{Context, Result, bail};
use protocol::{fleet::OTHER_FOUNDED_CLUSTER, upgrade::Mismatch};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    process::{Child, Command},
    time::{Instant, sleep, timeout_at},
};

use super::{cluster_dir::ClusterDir, pid::Pid};

/// Of the processes that didn't start, how many are named.
const NAMED: usize = 10;

/// These begin together, while the next are being spawned. Thousands at once would starve the
/// coordinators that they call.
const BATCH: usize = 128;

/// Runs its arguments once it has read a line. So if this process ends before it has saved their
/// pids, however it ends, nothing is left running that no later command would know of.
const ONCE_TOLD: &str = r#"read -r _ && exec "$@" </dev/null"#;

/// Starts those of these processes that aren't running. They outlive this process.
pub async fn launch(cluster_dir: &mut ClusterDir, indices: &[usize]) -> Result<Starting> {
    let mut starting = vec![];
    for batch in indices.chunks(BATCH) {
        starting.extend(launch_batch(cluster_dir, batch).await?.0);
    }
    Ok(Starting(starting))
}

async fn launch_batch(cluster_dir: &mut ClusterDir, indices: &[usize]) -> Result<Starting> {
    let mut children = vec![];
    let spawned = async {
        for &index in indices {
            if !cluster_dir.process(index).is_staying().await {
                let logged = fs::metadata(cluster_dir.log_file(index)).map_or(0, |it| it.len());
                children.push((index, logged, spawn(cluster_dir, index).await?));
            }
        }
        anyhow::Ok(())
    };
    let spawned = spawned.await;
    // Even after a failure, or `local down` would miss what did start.
    if let Err(error) = cluster_dir.save() {
        // Waiting closes their input, so they end untold, and before this command does.
        for (.., child) in &mut children {
            child.wait().await.ok();
        }
        return Err(error);
    }
    for (.., child) in &mut children {
        // One that has been killed is reported with the others.
        child.stdin.take().expect("it is piped").write_all(b"\n").await.ok();
    }
    spawned?;
    let describe = |(index, logged, child)| {
        (cluster_dir.process(index).name.clone(), cluster_dir.log_file(index), logged, child)
    };
    Ok(Starting(children.into_iter().map(describe).collect()))
}

/// Each process with its name, its log, and how long that was. Waiting for them takes no lock on the
/// directory.
pub struct Starting(Vec<(String, PathBuf, u64, Child)>);

impl Starting {
    /// Waits until each is ready or has ended, or the timeout has passed.
    pub async fn wait(self, timeout: Duration) -> Result<Launched> {
        let give_up = Instant::now() + timeout;
        let mut launched = Launched::default();
        for (name, log, logged, mut child) in self.0 {
            let mut announcement = child.stdout.take().expect("it is piped");
            let announced = tokio::select! {
                biased;
                announced = timeout_at(give_up, announcement.read_u8()) => announced,
                why = turned_away(&log, logged) => {
                    launched.turned_away.push(format!("{name}: {why}"));
                    continue;
                }
            };
            match announced {
                Ok(Ok(_)) => {}
                Ok(Err(_)) => {
                    let status = child.wait().await?;
                    launched.ended.push(format!("{name}: {}", why_it_ended(status, &log)));
                }
                Err(_) => launched.slow.push(format!("{name}: {}", last_line(&log))),
            }
        }
        Ok(launched)
    }
}

async fn spawn(cluster_dir: &mut ClusterDir, index: usize) -> Result<Child> {
    let config = cluster_dir.configure(index).await?;
    let log = File::options().create(true).append(true).open(cluster_dir.log_file(index))?;
    let process = cluster_dir.process(index);
    let child = Command::new("/bin/sh")
        .args(["-c", ONCE_TOLD, "sh"])
        .arg(env::current_exe()?)
        .args([process.role.name(), "--config"])
        .arg(config)
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(log)
        // Out of reach of the terminal's Ctrl-C.
        .process_group(0)
        .spawn()
        .with_context(|| format!("can't start {}", process.name))?;
    cluster_dir.started(index, child.id().and_then(Pid::of));
    Ok(child)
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

fn why_it_ended(status: ExitStatus, log: &Path) -> String {
    let line = last_line(log);
    match line.strip_prefix("error: ") {
        Some(error) => error.into(),
        // It had an error to report, so that line is from before.
        None if status.code() == Some(1) => {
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
    use std::os::unix::process::ExitStatusExt;

    use super::*;

    #[test]
    fn an_old_line_is_not_given_as_the_error_that_a_full_log_could_not_take() {
        let log = tempfile::NamedTempFile::new().unwrap();
        let why = |text| {
            fs::write(&log, text).unwrap();
            why_it_ended(ExitStatus::from_raw(1 << 8), log.path())
        };
        assert_eq!(why("INFO stopping\nerror: the port is taken\n"), "the port is taken");
        assert!(why("INFO stopping\n").ends_with("is the disk full?"));
    }
}
