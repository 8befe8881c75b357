//! Processes of the real program.

use std::{
    fs::{self, File},
    net::TcpListener,
    path::Path,
    process::{Child, Command},
};

use anyhow::{Context, Result};

use crate::rig::PRIMARYS_CORES;

/// Dropping it kills it.
pub struct Program(Child);

impl Program {
    /// Runs it in this directory, which has the secret and gets its log.
    pub fn start(dir: &Path, name: &str, args: &[&str]) -> Result<Program> {
        let log =
            File::options().create(true).append(true).open(dir.join(format!("{name}.log")))?;
        let mut command = Command::new(env!("CARGO_BIN_EXE_shardtide"));
        command.current_dir(dir).args(args).args(["--name", name, "--secret-file", "secret"]);
        Ok(Program(command.stdout(log.try_clone()?).stderr(log).spawn()?))
    }

    /// The most that has been resident.
    pub fn peak_megabytes(&self) -> Result<u64> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.0.id()))?;
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
        let kib: u64 = peak.context("it has exited")?.trim_end_matches("kB").trim().parse()?;
        Ok(kib * 1024 / 1_000_000)
    }
}

/// The processor time that these have used, and then the primary's cores.
pub fn busy_seconds(programs: &[Program]) -> Result<[f64; 2]> {
    let sum = |line: &str, fields: &[usize]| -> f64 {
        let line = Vec::from_iter(line.split_whitespace());
        fields.iter().map(|&nth| line[nth].parse::<f64>().unwrap_or_default() / 100.0).sum()
    };
    let mut theirs = 0.0;
    for program in programs {
        theirs += sum(&fs::read_to_string(format!("/proc/{}/stat", program.0.id()))?, &[13, 14]);
    }
    let cores = fs::read_to_string("/proc/stat")?;
    let primarys = cores.lines().skip(1).take(PRIMARYS_CORES).map(|it| sum(it, &[1, 2, 3, 6, 7]));
    Ok([theirs, primarys.sum()])
}

impl Drop for Program {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

/// One that no other socket of this machine will be given while its program is down.
pub fn free_address() -> Result<String> {
    let host = format!("127.{}.{}.1", rand::random_range(1..255), rand::random::<u8>());
    Ok(TcpListener::bind((host, 0))?.local_addr()?.to_string())
}
