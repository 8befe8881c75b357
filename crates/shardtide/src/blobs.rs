//! An editor's commands: `put`, `get` and `verify`.

use std::{
    fs::{self, File, Permissions},
    io::{self, Read, Seek},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use protocol::{Certificate, ContentId, PublicKey};
use serde_json::{Value, json};

use crate::{
    api::{Api, Connection},
    output::{self, Output},
    process::interruptible,
    transfer,
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Save files, and print each one's content ID once it is certified
    Put {
        /// `-` is standard input
        #[arg(required = true, value_name = "FILE")]
        files: Vec<PathBuf>,
        #[command(flatten)]
        transfer: Transfer,
    },
    /// Fetch a blob into a file, which appears whole and verified or not at all
    Get {
        id: ContentId,
        #[arg(short = 'o', long = "output", value_name = "FILE")]
        file: PathBuf,
        #[command(flatten)]
        transfer: Transfer,
    },
    /// Check a certificate, or an upload's whole answer
    Verify {
        #[arg(value_name = "CERTIFICATE.json")]
        file: PathBuf,
        /// The cluster's public key, as `status` shows it; with it, no cluster is needed
        #[arg(long)]
        key: Option<PublicKey>,
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        cluster: Connection,
    },
}

#[derive(clap::Args)]
pub struct Transfer {
    /// How long to keep trying while no gateway can do it
    #[arg(long, default_value = "30s", value_name = "TIME")]
    retry_for: humantime::Duration,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    cluster: Connection,
}

impl Transfer {
    fn open(self) -> Result<(Api, Output)> {
        Ok((self.cluster.open()?.patient(*self.retry_for), self.output))
    }
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Command::Put { files, transfer } => {
                let (api, output) = transfer.open()?;
                for path in files {
                    let put = async { transfer::upload(&api, source(&path)?, &bar(&path)).await };
                    let saved = put.await.with_context(|| path.display().to_string())?;
                    output.show(&saved, saved.id)?;
                }
                Ok(())
            }
            Command::Get { id, file, transfer } => {
                let (api, output) = transfer.open()?;
                let size = interruptible(get(&api, id, &file)).await?;
                let done = format!("{}: {}, verified", file.display(), output::size(size));
                output.show(&json!({"id": id, "size": size}), done)
            }
            Command::Verify { file, key, output, cluster } => {
                let certificate = read_certificate(&file)
                    .with_context(|| format!("{} holds no certificate", file.display()))?;
                certificate.verify(&match key {
                    Some(key) => vec![key],
                    None => cluster.open()?.status().await?.public_keys,
                })?;
                let Certificate { id, size, cluster, .. } = certificate;
                let verdict = format!("Valid: cluster {cluster} saved {id}, {size} bytes.");
                output.show(&json!({"valid": true, "id": id, "size": size}), verdict)
            }
        }
    }
}

fn bar(path: &Path) -> ProgressBar {
    let name = path.file_name().unwrap_or_default();
    output::bar(name.display(), "{decimal_bytes_per_sec}, {eta} left")
}

/// A file that can be read twice. A pipe is copied to one, or a retry would have nothing to send.
fn source(path: &Path) -> Result<File> {
    let mut pipe: Box<dyn Read> = if path == "-" {
        Box::new(io::stdin())
    } else {
        let file = File::open(path)?;
        if file.metadata()?.is_file() {
            return Ok(file);
        }
        Box::new(file)
    };
    let mut copy = tempfile::tempfile()?;
    io::copy(&mut pipe, &mut copy)?;
    Ok(copy)
}

async fn get(api: &Api, id: ContentId, path: &Path) -> Result<u64> {
    let unwritable = || format!("can't write {}", path.display());
    // A rename would replace a device or a pipe, instead of writing to it.
    if path.metadata().is_ok_and(|found| !found.is_file()) {
        let mut device = File::options().write(true).open(path).with_context(unwritable)?;
        let mut whole = tempfile::tempfile()?;
        transfer::download(api, id, &whole, &bar(path)).await?;
        whole.rewind()?;
        return io::copy(&mut whole, &mut device).with_context(unwritable);
    }
    let path = &path.canonicalize().or_else(|_| std::path::absolute(path))?;
    let partial = tempfile::Builder::new()
        .prefix(".shardtide-")
        .permissions(Permissions::from_mode(0o666))
        .tempfile_in(path.parent().with_context(unwritable)?)
        .with_context(unwritable)?;
    let size = transfer::download(api, id, partial.as_file(), &bar(path)).await?;
    partial.as_file().sync_all().with_context(unwritable)?;
    partial.persist(path).with_context(unwritable)?;
    Ok(size)
}

fn read_certificate(path: &Path) -> Result<Certificate> {
    let text = fs::read(path)?;
    let answer: Value = serde_json::from_slice(&text)?;
    if answer.get("certificate").is_none() {
        return Ok(serde_json::from_slice(&text)?);
    }
    let protocol::report::Saved { id, size, certificate } = serde_json::from_slice(&text)?;
    anyhow::ensure!((id, size) == (certificate.id, certificate.size), "it is another blob's");
    Ok(certificate)
}
