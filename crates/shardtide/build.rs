//! Puts the commit in the program's version. `SHARDTIDE_COMMIT` gives it where there is no git.

use std::{env, fs, process::Command};

fn git(args: &str) -> Option<String> {
    let output = Command::new("git").args(args.split(' ')).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().into())
}

fn main() {
    let commit = env::var("SHARDTIDE_COMMIT").ok().or_else(|| git("rev-parse --short=8 HEAD"));
    println!("cargo::rustc-env=COMMIT={}", commit.as_deref().unwrap_or("unknown"));
    println!("cargo::rerun-if-env-changed=SHARDTIDE_COMMIT");
    let sources =
        fs::read_dir("..").into_iter().flatten().flatten().map(|it| it.path().join("src"));
    for folder in sources.filter(|it| it.exists()) {
        println!("cargo::rerun-if-changed={}", folder.display());
    }
    // A commit that changes no source is worth building again only for a release.
    if env::var("PROFILE").is_ok_and(|it| it == "release")
        && let Some(log) = git("rev-parse --git-path logs/HEAD")
    {
        println!("cargo::rerun-if-changed={log}");
    }
}
