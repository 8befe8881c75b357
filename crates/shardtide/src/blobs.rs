//! An editor's commands: `put`, `get` and `verify`.

use std::{
    fs::{self, File},
    io::{self, Read},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use protocol::{Certificate, ContentId, PublicKey, report::Saved};
use serde_json::{Value, json};
use walkdir::WalkDir;

use crate::{
    api::{Api, Connection},
    output::{self, Output},
    process::interruptible,
    transfer,
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Save files, and print each one's content ID once it is certified. Run again, it resumes
    Put {
        /// `-` is standard input
        #[arg(required = true, value_name = "FILE")]
        files: Vec<PathBuf>,
        /// Take folders, and print each file's path beside its ID, as `b3sum` does
        #[arg(short, long)]
        recursive: bool,
        #[command(flatten)]
        transfer: Transfer,
    },
    /// Fetch a blob into a file, which appears whole and verified or not at all. It resumes too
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
        Ok((self.cluster.open()?.retrying_for(*self.retry_for), self.output))
    }
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Command::Put { files, recursive: false, transfer } => {
                let (api, output) = transfer.open()?;
                for path in files {
                    let saved = put(&api, &path).await?;
                    output.show(&saved, saved.id)?;
                }
                Ok(())
            }
            Command::Put { files: folders, recursive: true, transfer } => {
                let (api, output) = transfer.open()?;
                for folder in folders {
                    for path in files_in(&folder)? {
                        let Saved { id, size, certificate } = put(&api, &path).await?;
                        let path = path.to_string_lossy();
                        let saved = json!({"path": path, "id": id, "size": size, "certificate": certificate});
                        output.show(&saved, format!("{id}  {path}"))?;
                    }
                }
                Ok(())
            }
            Command::Get { id, file, transfer } => {
                let (api, output) = transfer.open()?;
                let size =
                    interruptible(transfer::download_into(&api, id, &file, &bar(&file))).await?;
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

async fn put(api: &Api, path: &Path) -> Result<Saved> {
    let put = async { transfer::upload(api, source(path)?, &bar(path)).await };
    put.await.with_context(|| path.display().to_string())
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
        let kind = file.metadata()?.file_type();
        anyhow::ensure!(!kind.is_dir(), "it is a folder; `put -r` saves the files in it");
        if kind.is_file() {
            return Ok(file);
        }
        Box::new(file)
    };
    let mut copy = tempfile::tempfile()?;
    io::copy(&mut pipe, &mut copy)?;
    Ok(copy)
}

/// The files in a folder and below it, in order. Links to files count, but not those to folders.
fn files_in(folder: &Path) -> Result<Vec<PathBuf>> {
    let paths = WalkDir::new(folder).sort_by_file_name().into_iter();
    let paths: Vec<_> = paths.map(|entry| Ok(entry?.into_path())).collect::<Result<_>>()?;
    Ok(paths.into_iter().filter(|path| path.is_file()).collect())
}

fn read_certificate(path: &Path) -> Result<Certificate> {
    let text = fs::read(path)?;
    let answer: Value = serde_json::from_slice(&text)?;
    if answer.get("certificate").is_none() {
        return Ok(serde_json::from_slice(&text)?);
    }
    let Saved { id, size, certificate } = serde_json::from_slice(&text)?;
    anyhow::ensure!((id, size) == (certificate.id, certificate.size), "it is another blob's");
    Ok(certificate)
}
