//! An editor's commands: `put`, `get` and `verify`.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;
use protocol::{Certificate, ContentId, PublicKey, catalog::BlobReferences, report::Saved};
use serde_json::{Value, json};

use crate::{
    api::{Api, Connection},
    failure::{is_gone, is_not_found},
    output::{self, Output},
    process::interruptible,
    transfer::{self, Folder, Source, Stamp},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Save files, and print each one's content ID once it is certified. Run again, it resumes
    Put {
        /// `-` is standard input
        #[arg(required = true, value_name = "FILE")]
        files: Vec<PathBuf>,
        /// Take folders, following links, and print each file's path beside its ID, as `b3sum` does
        #[arg(short, long)]
        recursive: bool,
        #[command(flatten)]
        transfer: Transfer,
    },
    /// Fetch a blob into a file, which appears whole and verified or not at all. It resumes too
    Get {
        id: ContentId,
        /// `-` is standard output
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
                    let (saved, _) = put(&api, &path).await?;
                    output.show(&saved, saved.id)?;
                }
                Ok(())
            }
            Command::Put { files: folders, recursive: true, transfer } => {
                let (api, output) = transfer.open()?;
                put_folders(&api, &folders, output).await
            }
            Command::Get { id, file, transfer } => {
                let (api, output) = transfer.open()?;
                let is_printed = transfer::is_standard_output(&file);
                let size =
                    interruptible(transfer::download_into(&api, id, &file, &bar(&file))).await?;
                // A report would pass for the end of the blob.
                if is_printed {
                    return Ok(());
                }
                let done = format!("{}: {}, verified", file.display(), output::size(size));
                output.show(&json!({"id": id, "size": size}), done)
            }
            Command::Verify { file, key, output, cluster } => {
                let certificate = read_certificate(&file)
                    .with_context(|| format!("{} holds no certificate", file.display()))?;
                let size = match key {
                    Some(key) => certificate.verify(&[key]).map(|()| Some(certificate.size))?,
                    None => verify_online(&cluster.open()?, &certificate).await?,
                };
                let Certificate { id, cluster, .. } = certificate;
                let rest = size.map_or("which it has deleted".into(), |it| format!("{it} bytes"));
                let verdict = format!("Valid: cluster {cluster} saved {id}, {rest}.");
                output.show(&json!({"valid": true, "id": id, "size": size}), verdict)
            }
        }
    }
}

/// Whoever has an old secret can still sign with its key, so the ledger must bear out what such a
/// key has signed. Gives the size, unless it can no longer tell.
async fn verify_online(api: &Api, certificate: &Certificate) -> Result<Option<u64>> {
    let (status, &Certificate { id, size, key, .. }) = (api.status().await?, certificate);
    certificate.verify(&status.public_keys)?;
    if status.public_keys.last() == Some(&key) {
        return Ok(Some(size));
    }
    let unconfirmed = |why| {
        format!(
            "the certificate is signed with a secret that is no longer in use, and {why}; if that \
             secret never got out, verify it with --key {key}"
        )
    };
    ensure!(certificate.cluster == status.cluster, unconfirmed("names another cluster"));
    match api.get::<BlobReferences>(&format!("/v1/blobs/{id}/references")).await {
        Ok(known) if known.size == size => Ok(Some(size)),
        Ok(_) => bail!(unconfirmed("the blob has another size")),
        Err(error) if is_gone(&error) => Ok(None),
        Err(error) if is_not_found(&error) => bail!(unconfirmed("the ledger has no such blob")),
        Err(error) => Err(error),
    }
}

/// Also returns how the file was when it was saved.
async fn put(api: &Api, path: &Path) -> Result<(Saved, Option<Stamp>)> {
    let put = async {
        let source = Source::open(path)?;
        let saved = transfer::upload(api, source.file.try_clone()?, &bar(path)).await?;
        source.check_saved(saved.size)?;
        anyhow::Ok((saved, source.stamp))
    };
    put.await.with_context(|| path.display().to_string())
}

/// Succeeds only if all that the folders hold at the end has been saved.
async fn put_folders(api: &Api, paths: &[PathBuf], output: Output) -> Result<()> {
    let mut folders = Vec::from_iter(paths.iter().map(|path| Folder::new(path)));
    for folder in &mut folders {
        // What can't be listed holds up no other file, and is named below.
        for path in folder.files().into_iter().flatten() {
            let (Saved { id, size, certificate }, stamp) = put(api, &path).await?;
            let shown = path.to_string_lossy();
            let saved = json!({"path": shown, "id": id, "size": size, "certificate": certificate});
            output.show(&saved, format!("{id}  {shown}"))?;
            folder.note_saved(path, stamp);
        }
    }
    let unsaved = Vec::from_iter(folders.iter().flat_map(Folder::unsaved));
    for why in &unsaved {
        eprintln!("not saved: {}", output::printable(why));
    }
    ensure!(unsaved.is_empty(), "not everything has been saved");
    Ok(())
}

fn bar(path: &Path) -> ProgressBar {
    let name = path.file_name().unwrap_or_default();
    output::bar(name.display(), "{decimal_bytes_per_sec}, {eta} left")
}

fn read_certificate(path: &Path) -> Result<Certificate> {
    let text = fs::read(path)?;
    let answer: Value = serde_json::from_slice(&text)?;
    if answer.get("certificate").is_none() {
        return Ok(serde_json::from_slice(&text)?);
    }
    let Saved { id, size, certificate } = serde_json::from_slice(&text)?;
    ensure!((id, size) == (certificate.id, certificate.size), "it is another blob's");
    Ok(certificate)
}
