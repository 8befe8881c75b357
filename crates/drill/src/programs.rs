//! Running other programs, and waiting for what they do to show.

use std::{process::Stdio, time::Duration};

use anyhow::{Context, Result, ensure};
use tokio::{
    process::Command,
    time::{sleep, timeout},
};

/// Runs a command to its end, and returns what it printed.
pub async fn run(command: &mut Command) -> Result<String> {
    let output = command.stdin(Stdio::null()).kill_on_drop(true).output().await;
    let output =
        output.with_context(|| format!("can't run {:?}", command.as_std().get_program()))?;
    let (status, said) = (output.status, text(&output.stderr));
    ensure!(status.success(), "{:?} failed with {status}: {said}", command.as_std());
    Ok(text(&output.stdout))
}

pub fn text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).trim().to_owned()
}

pub async fn wait_for(what: &str, done: impl AsyncFn() -> bool) -> Result<()> {
    const PATIENCE: Duration = Duration::from_secs(30);
    let poll = async {
        while !done().await {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(PATIENCE, poll).await.with_context(|| format!("waited {PATIENCE:?} for {what}"))
}
