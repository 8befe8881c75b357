//! Running other programs, and waiting for what they do to show.

use std::{
    io::{Read, Seek},
    process::{Command, Output, Stdio},
    sync::mpsc,
    thread::{self, JoinHandle, sleep},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};

/// Runs a command to its end, and returns what it printed.
pub fn run(command: &mut Command) -> Result<String> {
    let output = command.stdin(Stdio::null()).output();
    let output = output.with_context(|| format!("can't run {:?}", command.get_program()))?;
    let (status, said) = (output.status, text(&output.stderr));
    ensure!(status.success(), "{command:?} failed with {status}: {said}");
    Ok(text(&output.stdout))
}

/// Kills the command, and returns `None`, if it hasn't ended in time.
pub fn run_within(limit: Duration, command: &mut Command) -> Result<Option<Output>> {
    let mut files = [tempfile::tempfile()?, tempfile::tempfile()?];
    command.stdin(Stdio::null()).stdout(files[0].try_clone()?).stderr(files[1].try_clone()?);
    let (mut child, began) = (command.spawn()?, Instant::now());
    let status = loop {
        match child.try_wait()? {
            Some(status) => break status,
            None if began.elapsed() < limit => sleep(Duration::from_millis(2)),
            None => return Ok(child.kill().and_then(|()| child.wait()).map(|_| None)?),
        }
    };
    let [stdout, stderr] = files.each_mut().map(|file| {
        let mut bytes = vec![];
        file.rewind().and_then(|()| file.read_to_end(&mut bytes)).map(|_| bytes)
    });
    Ok(Some(Output { status, stdout: stdout?, stderr: stderr? }))
}

pub fn text(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).trim().to_owned()
}

pub fn wait_for(what: &str, limit: Duration, mut done: impl FnMut() -> bool) -> Result<()> {
    let began = Instant::now();
    while !done() {
        if began.elapsed() > limit {
            bail!("waited {limit:?} for {what}");
        }
        sleep(Duration::from_millis(20));
    }
    Ok(())
}

/// A thread that does something after each pause. Dropping this waits for the turn in hand.
pub struct Repeated(Option<(mpsc::Sender<()>, JoinHandle<()>)>);

impl Repeated {
    pub fn every(pause: Duration, mut work: impl FnMut() + Send + 'static) -> Repeated {
        let (stop, stopped) = mpsc::channel();
        let thread = thread::spawn(move || {
            while stopped.recv_timeout(pause) == Err(mpsc::RecvTimeoutError::Timeout) {
                work();
            }
        });
        Repeated(Some((stop, thread)))
    }
}

impl Drop for Repeated {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.0.take() {
            drop(stop);
            thread.join().ok();
        }
    }
}
