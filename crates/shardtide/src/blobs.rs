//! An editor's commands: `put`, `get` and `verify`.

use std::{
    io::{self, IsTerminal},
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use protocol::{Certificate, ContentId, PublicKey, catalog::BlobReferences, report::Saved};
use serde_json::{Value, json};

use crate::{
    api::{Api, Connection},
    failure::{is_gone, is_not_found},
    output::{self, Output},
    process::interruptible,
    transfer::{self, Destination, Download, Fetched, Meter, Put, Receipt},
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
        /// Save them under their names, with their dates. A folder's files keep their paths below it.
        /// Without the last slash, this is the key of a single file. The bucket is made if need be
        #[arg(long, value_name = "s3://BUCKET/PREFIX/")]
        to: Option<String>,
        /// Check them against a Media Hash List, or an `ascmhl` folder. A file that differs is not saved, and one that is missing fails
        #[arg(long, value_name = "FILE")]
        mhl: Option<PathBuf>,
        #[command(flatten)]
        transfer: Transfer,
    },
    /// Fetch a blob or an object into a file, which appears whole and verified or not at all. It resumes too
    Get {
        #[arg(value_name = "ID|s3://BUCKET/KEY", value_parser = Wanted::parse)]
        wanted: Wanted,
        /// Fetch all below a prefix into a folder, but for the files that have the right bytes already
        #[arg(short, long)]
        recursive: bool,
        /// `-` is standard output
        #[arg(short = 'o', long = "output", value_name = "FILE|DIR")]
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

#[derive(Clone)]
pub enum Wanted {
    Blob(ContentId),
    Url(String),
}

impl Wanted {
    fn parse(text: &str) -> Result<Wanted> {
        Ok(if text.starts_with("s3://") {
            Wanted::Url(text.into())
        } else {
            Wanted::Blob(text.parse()?)
        })
    }
}

#[derive(clap::Args)]
pub struct Transfer {
    /// How long to keep trying while no gateway can do it. By default 30 s, and `put` waits 10 minutes for the ledger
    #[arg(long, value_name = "TIME", value_parser = protocol::parse_duration)]
    retry_for: Option<Duration>,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    cluster: Connection,
}

impl Transfer {
    fn open(self) -> Result<(Api, Output)> {
        let retry_for = self.retry_for.unwrap_or(Duration::from_secs(30));
        Ok((self.cluster.open()?.retrying_for(retry_for), self.output))
    }

    fn open_to_save(self) -> Result<(Api, Output)> {
        let (is_default, (api, output)) = (self.retry_for.is_none(), self.open()?);
        Ok((if is_default { api.waiting_for_ledger() } else { api }, output))
    }
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Command::Put { files, recursive, to, mhl, transfer } => {
                let (api, output) = transfer.open_to_save()?;
                let destination =
                    to.map(|url| Destination::new(&url, &files, recursive)).transpose()?;
                let show = |path: &Path, receipt: Receipt| match recursive || receipt.key.is_some()
                {
                    true => show_with_path(output, path, &receipt),
                    false => output.deliver(&receipt, receipt.id),
                };
                let wants_certificates = output.is_json();
                let hash_list = mhl.as_deref();
                Put { arguments: &files, recursive, destination, hash_list, wants_certificates }
                    .run(&api, show)
                    .await
            }
            Command::Get { wanted: Wanted::Url(url), recursive, file, transfer } => {
                let (api, output) = transfer.open()?;
                let (show, is_printed) =
                    (|it: &Fetched| show_fetched(output, it), transfer::is_standard_output(&file));
                if recursive {
                    return interruptible(transfer::get_folder(&api, &url, &file, show)).await;
                }
                let fetched = interruptible(transfer::get_object(&api, &url, &file)).await?;
                if is_printed { Ok(()) } else { show(&fetched) }
            }
            Command::Get { wanted: Wanted::Blob(id), file, transfer, .. } => {
                let (api, output) = transfer.open()?;
                let is_printed = transfer::is_standard_output(&file);
                let meter = Meter::new(&output::transfer_bar("get", 0), 0);
                let (size, _) =
                    interruptible(Download { api: &api, id, date: None, meter }.save_as(&file))
                        .await?;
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
                let shown = match key {
                    Some(key) => certificate.verify(&[key]).map(|()| Shown::All)?,
                    None => verify_online(&cluster.open()?, &certificate).await?,
                };
                let Certificate { id, size, cluster, .. } = certificate;
                let rest = match shown {
                    Shown::All => format!("{size} bytes"),
                    Shown::Size => format!(
                        "{size} bytes. Its key is an old one, and the ledger can't confirm its stripes"
                    ),
                    Shown::Deleted => "which it has deleted".into(),
                };
                let verdict = format!("Valid: cluster {cluster} saved {id}, {rest}.");
                let (size, stripes) =
                    ((shown != Shown::Deleted).then_some(size), shown == Shown::All);
                let answer = json!({
                    "valid": true, "id": id, "size": size, "cluster": cluster, "stripes_confirmed": stripes
                });
                output.show(&answer, verdict)
            }
        }
    }
}

/// How much of a valid certificate has been shown to be true.
#[derive(Clone, Copy, PartialEq)]
enum Shown {
    All,
    /// The blob has been uploaded again or recovered since, or is waiting for repair.
    Size,
    Deleted,
}

/// Whoever has an old secret can still sign with its key, so the ledger must bear out what such a
/// key has signed.
async fn verify_online(api: &Api, certificate: &Certificate) -> Result<Shown> {
    let (status, &Certificate { id, size, key, .. }) = (api.status().await?, certificate);
    certificate.verify(&status.public_keys)?;
    // The keys depend on the join secret alone, which two clusters may share.
    let (theirs, ours) = (certificate.cluster, status.cluster);
    ensure!(theirs == ours, "the certificate is from cluster {theirs}, and this is cluster {ours}");
    if status.public_keys.last() == Some(&key) {
        return Ok(Shown::All);
    }
    let unconfirmed = |why| {
        format!(
            "the certificate is signed with a secret that is no longer in use, and {why}; if that \
             secret never got out, verify it with --key {key}"
        )
    };
    let code = (certificate.code.shards(), certificate.code.tolerance());
    ensure!(
        code == (status.shards, status.tolerate),
        unconfirmed("the cluster has another n or f")
    );
    match api.get::<BlobReferences>(&format!("/v1/blobs/{id}/references")).await {
        Ok(known) => ensure!(known.size == size, unconfirmed("the blob has another size")),
        Err(error) if is_gone(&error) => return Ok(Shown::Deleted),
        Err(error) if is_not_found(&error) => bail!(unconfirmed("the ledger has no such blob")),
        Err(error) => return Err(error),
    }
    let present = api.get::<Certificate>(&format!("/v1/blobs/{id}/certificate")).await;
    Ok(if present.is_ok_and(|it| it.stripes == certificate.stripes) {
        Shown::All
    } else {
        Shown::Size
    })
}

/// The list may be the only record of which blob is which file, so every path has to come out of it
/// exactly. A line is escaped as by `b3sum`, and a byte that is not UTF-8 becomes `\xNN`.
fn show_with_path(output: Output, path: &Path, receipt: &Receipt) -> Result<()> {
    let (id, mut answer) = (receipt.id, json!(receipt));
    let mut escaped = String::new();
    for chunk in path.as_os_str().as_bytes().utf8_chunks() {
        escaped += &chunk.valid().replace('\\', r"\\").replace('\n', r"\n").replace('\r', r"\r");
        escaped.extend(chunk.invalid().iter().map(|byte| format!(r"\x{byte:02x}")));
    }
    answer["path"] = path.to_string_lossy().into();
    if path.to_str().is_none() {
        answer["path_bytes"] = path.as_os_str().as_bytes().into();
    }
    let line = format!("{}{id}  {escaped}", if escaped.contains('\\') { "\\" } else { "" });
    output.deliver(&answer, if io::stdout().is_terminal() { output::printable(line) } else { line })
}

fn show_fetched(output: Output, Fetched { object, path, was_received }: &Fetched) -> Result<()> {
    let (path, size) = (path.to_string_lossy(), output::size(object.size));
    let answer = json!({
        "key": object.key, "path": path, "id": object.id, "size": object.size, "skipped": !was_received
    });
    let note = if *was_received { "" } else { "already there, " };
    output.show(&answer, output::printable(format!("{path}: {size}, {note}verified")))
}

fn read_certificate(path: &Path) -> Result<Certificate> {
    let text = crate::text::read(path)?;
    let answer: Value = serde_json::from_str(&text)?;
    if answer.get("certificate").is_none() {
        return Ok(serde_json::from_str(&text)?);
    }
    let Saved { id, size, certificate } = serde_json::from_str(&text)?;
    ensure!((id, size) == (certificate.id, certificate.size), "it is another blob's");
    Ok(certificate)
}
