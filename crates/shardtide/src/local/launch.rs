//! Starting a local cluster's processes, and learning how that went.

use std::{
    env,
    fs::{self, File},
    path::PathBuf,
    process::Stdio,
    time::Duration,
};

use anyhow::{Context, Result, bail};
use tokio::{
    io::AsyncReadExt,
    process::{Child, Command},
    time::{Instant, timeout_at},
};

use super::{folder::Folder, pid::Pid};

/// Of the processes that didn't start, how many are named.
const NAMED: usize = 10;

/// Starts those of these processes that aren't running. They outlive this process.
pub async fn launch(folder: &mut Folder, indices: &[usize]) -> Result<Starting> {
    let mut children = vec![];
    let spawned = async {
        for &index in indices {
            if !folder.process(index).is_staying().await {
                children.push((index, spawn(folder, index).await?));
            }
        }
        anyhow::Ok(())
    };
    let spawned = spawned.await;
    // Even after a failure, or `local down` would miss what did start.
    folder.save()?;
    spawned?;
    let describe =
        |(index, child)| (folder.process(index).name.clone(), folder.log_file(index), child);
    Ok(Starting(children.into_iter().map(describe).collect()))
}

/// Each process with its name and its log. Waiting for them takes no lock on the folder.
pub struct Starting(Vec<(String, PathBuf, Child)>);

impl Starting {
    /// Waits until each is ready or has ended, or patience has.
    pub async fn wait(self, patience: Duration) -> Result<Launched> {
        let give_up = Instant::now() + patience;
        let mut launched = Launched::default();
        for (name, log, mut child) in self.0 {
            let mut announcement = child.stdout.take().expect("it is piped");
            let last_words = || format!("{name}: {}", last_line(log));
            match timeout_at(give_up, announcement.read_u8()).await {
                Ok(Ok(_)) => {}
                Ok(Err(_)) => {
                    child.wait().await?;
                    launched.ended.push(last_words());
                }
                Err(_) => launched.slow.push(last_words()),
            }
        }
        Ok(launched)
    }
}

async fn spawn(folder: &mut Folder, index: usize) -> Result<Child> {
    let config = folder.configure(index).await?;
    let log = File::options().create(true).append(true).open(folder.log_file(index))?;
    let process = folder.process(index);
    let child = Command::new(env::current_exe()?)
        .args([process.role.name(), "--config"])
        .arg(config)
        .stdin(Stdio::null())
        .stdout(Stdio::piped())
        .stderr(log)
        // Out of reach of the terminal's Ctrl-C.
        .process_group(0)
        .spawn()
        .with_context(|| format!("can't start {}", process.name))?;
    folder.started(index, child.id().and_then(Pid::of));
    Ok(child)
}

fn last_line(log: PathBuf) -> String {
    let text = fs::read(&log).unwrap_or_default();
    match String::from_utf8_lossy(&text).lines().next_back() {
        Some(line) => line.trim_start_matches("error: ").into(),
        None => format!("{} is empty", log.display()),
    }
}

/// The processes that aren't ready, each with the last line of its log.
#[derive(Default)]
#[must_use]
pub struct Launched {
    ended: Vec<String>,
    slow: Vec<String>,
}

impl Launched {
    pub fn all_ready(self) -> Result<()> {
        complain("ended at once", &self.ended)?;
        complain("not ready in time", &self.slow)
    }

    /// Enough where a process may be waiting for others that are down.
    pub fn all_alive(self) -> Result<()> {
        complain("ended at once", &self.ended)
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
