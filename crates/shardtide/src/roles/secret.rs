//! The files that hold a cluster's join secret, and the nodes' own.

use std::{
    io::Write,
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

use anyhow::{Context, Result, bail, ensure};
use protocol::{NodeIdentity, Secret, Secrets, Serial};
use tempfile::NamedTempFile;

use crate::failure::usage;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Command {
    #[arg(required = true)]
    file: Option<PathBuf>,
    #[command(subcommand)]
    node: Option<ForNode>,
}

#[derive(clap::Subcommand)]
enum ForNode {
    /// Make one node's own secret, which opens only a node's calls, and ends when that has retired
    Node {
        /// The node's --name
        #[arg(value_name = "NAME")]
        node: String,
        file: PathBuf,
        /// The join secret
        #[arg(long, value_name = "FILE")]
        secret_file: PathBuf,
        /// Bring the secret that is in FILE up to date, after the join secret has changed
        #[arg(long)]
        renew: bool,
    },
}

impl Command {
    pub fn run(self) -> Result<()> {
        let Some(ForNode::Node { node, file, secret_file, renew }) = self.node else {
            return create(&self.file.expect("it is required"));
        };
        let join = read(&secret_file)?;
        if renew {
            renew_for_node(&join, &node, &file)
        } else {
            create_for_node(&join, &node, &file)
        }
    }
}

/// Never overwrites: the secret that is there may be a cluster's only copy.
pub fn create(path: &Path) -> Result<()> {
    write_new(&Secret(rand::random()).into(), path)
}

pub fn create_for_node(join: &Secrets, name: &str, path: &Path) -> Result<()> {
    if !(1..=NodeIdentity::LONGEST_NAME).contains(&name.len()) || name.contains(char::is_control) {
        return Err(usage("a node's name must be a short line of text"));
    }
    let serial = Serial { date: UNIX_EPOCH.elapsed()?.as_secs(), random: rand::random() };
    write_new(&join.for_node(NodeIdentity { name: name.into(), serial }), path)
}

/// Keeps the serial, so to the cluster it is the same secret.
pub fn renew_for_node(join: &Secrets, name: &str, path: &Path) -> Result<()> {
    let old = read_any(path)?;
    let node = old.pass().map(|pass| pass.node.clone()).filter(|node| node.name == name);
    let node = node.with_context(|| format!("{} is not the secret of {name}", path.display()))?;
    let new = join.for_node(node);
    if new.reveal() != old.reveal() {
        let replace = || anyhow::Ok(draft(&new, path)?.persist(path)?);
        replace().with_context(|| format!("can't replace {}", path.display()))?;
    }
    Ok(())
}

fn write_new(secrets: &Secrets, path: &Path) -> Result<()> {
    ensure!(!path.exists(), "can't create {}: it exists", path.display());
    let create = || anyhow::Ok(draft(secrets, path)?.persist_noclobber(path)?);
    create().map(drop).with_context(|| format!("can't create {}", path.display()))
}

/// A file beside that path, which only its owner can read.
fn draft(secrets: &Secrets, path: &Path) -> Result<NamedTempFile> {
    let mut file = NamedTempFile::new_in(std::path::absolute(path)?.with_file_name(""))?;
    file.write_all(secrets.reveal().as_bytes())?;
    file.as_file().sync_all()?;
    Ok(file)
}

/// Reads the join secret.
pub fn read(path: &Path) -> Result<Secrets> {
    let secrets = read_any(path)?;
    if secrets.pass().is_some() {
        bail!("{} is a node's secret, and this takes the join secret", path.display());
    }
    Ok(secrets)
}

/// Reads the join secret, or a node's own.
pub fn read_any(path: &Path) -> Result<Secrets> {
    let read = || anyhow::Ok(crate::text::read(path)?.parse()?);
    read().with_context(|| format!("can't read the secret in {}", path.display()))
}
