//! Keeping a child process running.

use std::{
    io,
    process::{ExitStatus, Stdio},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use nix::{
    sys::{
        prctl,
        signal::{Signal, kill},
    },
    unistd::Pid,
};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::{Child, Command},
    time::{Instant, sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use crate::log_queue::{LOG, REQUESTS, log};

/// The pause before a restart doubles between these while the process keeps ending at once.
const SHORTEST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);

/// A gateway gives its requests 30 s.
const STOP_WITHIN: Duration = Duration::from_secs(40);

const REPEAT_REASON_EVERY: Duration = Duration::from_secs(30);

/// Tries until it works, and says why it doesn't.
pub async fn retry<T>(name: &str, mut attempt: impl AsyncFnMut() -> Result<T>) -> T {
    let mut told = (String::new(), Instant::now());
    loop {
        let why = match attempt().await {
            Ok(done) => return done,
            Err(why) => format!("{why:#}"),
        };
        if why != told.0 || told.1.elapsed() > REPEAT_REASON_EVERY {
            log!("{name}: {why}");
            told = (why, Instant::now());
        }
        sleep(SHORTEST_PAUSE).await;
    }
}

/// Runs the command that `prepare` gives, again and again until `stop`. The lines of its log that
/// pass `filter` go to standard error, after its name.
pub async fn keep_running(
    name: &str,
    stop: &CancellationToken,
    filter: impl Fn(&str) -> bool + Clone + Send + 'static,
    prepare: impl AsyncFn() -> Result<Command>,
) {
    let mut pause = SHORTEST_PAUSE;
    let start = async || spawn(prepare().await?.stdin(Stdio::null()).stdout(Stdio::null()));
    while let Some(mut child) = stop.run_until_cancelled(retry(name, &start)).await {
        let began = Instant::now();
        let mut lines = BufReader::new(child.stderr.take().expect("it is piped")).split(b'\n');
        let (prefix, filter) = (name.to_owned(), filter.clone());
        // A task of its own, since PostgreSQL outlives a Patroni that crashes, and keeps the pipe.
        let log = tokio::spawn(async move {
            while let Ok(Some(line)) = lines.next_segment().await {
                let line = String::from_utf8_lossy(&line);
                if line.starts_with(r#"{"at":"#) {
                    REQUESTS.push_when_room(format!("{prefix}: {line}\n").into()).await;
                } else if filter(&line) {
                    log!("{prefix}: {line}");
                }
                if let lines @ 1.. = LOG.take_dropped() {
                    log!("fleet: dropped {lines} lines while the log stalled");
                }
            }
        });
        let ended = match stop.run_until_cancelled(child.wait()).await {
            Some(ended) => ended,
            None => terminate(&mut child).await,
        };
        timeout(SHORTEST_PAUSE, log).await.ok();
        log!("{name} has ended ({})", ended.map_or_else(|it| it.to_string(), |it| it.to_string()));
        if began.elapsed() > LONGEST_PAUSE {
            pause = SHORTEST_PAUSE;
        }
        stop.run_until_cancelled(sleep(pause)).await;
        pause = LONGEST_PAUSE.min(2 * pause);
    }
}

/// Runs a command to its end, and gives what it printed.
pub async fn output(command: &mut Command) -> Result<String> {
    output_for(command, Stdio::null()).await
}

pub async fn output_for(command: &mut Command, input: Stdio) -> Result<String> {
    let done = spawn(command.stdin(input).stdout(Stdio::piped()))?.wait_with_output().await?;
    let (program, why) = (command.as_std().get_program(), String::from_utf8_lossy(&done.stderr));
    ensure!(done.status.success(), "{} failed: {}", program.display(), why.trim());
    Ok(String::from_utf8_lossy(&done.stdout).trim().into())
}

/// The child doesn't outlive this process, and gets no Ctrl-C, since the order of stopping matters.
#[allow(unsafe_code)]
fn spawn(command: &mut Command) -> Result<Child> {
    command.stderr(Stdio::piped()).process_group(0).kill_on_drop(true);
    // SAFETY: the closure makes one system call, and neither allocates nor locks.
    unsafe { command.pre_exec(|| Ok(prctl::set_pdeathsig(Signal::SIGTERM)?)) };
    let child = command.spawn();
    child.with_context(|| format!("can't run {}", command.as_std().get_program().display()))
}

async fn terminate(child: &mut Child) -> io::Result<ExitStatus> {
    if let Some(pid) = child.id() {
        kill(Pid::from_raw(pid as i32), Signal::SIGTERM)?;
    }
    if timeout(STOP_WITHIN, child.wait()).await.is_err() {
        child.start_kill()?;
    }
    child.wait().await
}
