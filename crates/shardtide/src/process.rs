//! What this process needs from the operating system.

use std::{
    env,
    io::{self, Write},
    num::NonZero,
    path::PathBuf,
    thread,
};

use anyhow::Result;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

/// A gateway has a socket for each node, and the usual soft limit is 1,024.
pub fn raise_file_limit() {
    if let Ok((_, hard)) = getrlimit(Resource::RLIMIT_NOFILE) {
        setrlimit(Resource::RLIMIT_NOFILE, hard, hard).ok();
    }
}

pub fn cores() -> usize {
    thread::available_parallelism().map_or(1, NonZero::get)
}

/// Where this user's programs keep what they remember.
pub fn state_home() -> PathBuf {
    env::var_os("XDG_STATE_HOME").map(PathBuf::from).unwrap_or_else(|| {
        let home = env::home_dir().filter(|_| !rustix::process::geteuid().is_root());
        home.map_or("/var/lib".into(), |home| home.join(".local/state"))
    })
}

/// Runs a command that mostly waits.
pub fn block_on(command: impl Future<Output = Result<()>>) -> Result<()> {
    run_with_threads(2, command)
}

/// Runs one that moves bytes. A thread reads and sends one or two gigabytes a second.
pub fn block_on_transfer(command: impl Future<Output = Result<()>>) -> Result<()> {
    run_with_threads(cores().clamp(2, 8), command)
}

fn run_with_threads(threads: usize, command: impl Future<Output = Result<()>>) -> Result<()> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    let outcome = runtime.block_on(command);
    runtime.shutdown_background();
    outcome
}

/// Ends the process without running the C libraries' destructors. Other threads may still be at
/// work, and once aws-lc's has run, one that begins its first TLS handshake aborts the process.
#[allow(unsafe_code)]
pub fn exit(code: i32) -> ! {
    io::stdout().flush().ok();
    // SAFETY: `_exit` has no preconditions.
    unsafe { nix::libc::_exit(code) }
}

/// Waits for SIGINT or SIGTERM. From this call on, they no longer end the process.
pub fn interruption() -> Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Gives up on the work at an interruption, so that what it holds is cleaned up.
pub async fn interruptible<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let interruption = interruption()?;
    tokio::select! {
        outcome = work => outcome,
        () = interruption => anyhow::bail!("interrupted"),
    }
}
