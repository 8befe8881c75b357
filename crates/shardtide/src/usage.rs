//! `usage`, `quota set` and `quota clear`.

use anyhow::Result;
use bytesize::ByteSize;
use protocol::usage::{Account, AccountKind, Amount, ListedUsage, Quota, Usage, UsageReport};
use reqwest::Method;
use serde_json::json;

use crate::{
    api::Connection,
    output::{Output, printable, size, table},
    tokens::{note_slips, path_of},
};

const ACCOUNT: &str = "BUCKET|group:NAME|token:NAME";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show how much each bucket, group and token has, and its quota
    Usage {
        /// Only these
        #[arg(value_name = ACCOUNT)]
        accounts: Vec<Account>,
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        cluster: Connection,
    },
    /// Limit what a bucket, a group or a token may have
    #[command(subcommand)]
    Quota(QuotaCommand),
}

#[derive(clap::Subcommand)]
pub enum QuotaCommand {
    /// Refuse the uploads that would exceed this size
    Set {
        #[arg(value_name = ACCOUNT)]
        account: Account,
        /// Such as 20TB
        size: ByteSize,
        /// And this many objects [default: one for each 4 KiB, and at least 1,000]
        #[arg(long, value_name = "COUNT")]
        objects: Option<u64>,
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        cluster: Connection,
    },
    /// Remove a quota
    Clear {
        #[arg(value_name = ACCOUNT)]
        account: Account,
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        cluster: Connection,
    },
}

fn row(ListedUsage { account, usage, quota }: &ListedUsage) -> [String; 6] {
    let [current, noncurrent, hidden, unfinished] =
        usage.amounts().map(|Amount { objects, bytes }| {
            if objects == 0 { "-".into() } else { format!("{} in {objects}", size(bytes as u64)) }
        });
    let quota = quota.map_or(String::new(), |quota| {
        let Amount { objects, bytes } = usage.kept();
        let share =
            |used: i64, most: u64| (100 * used as u128).checked_div(most.into()).unwrap_or(100);
        let full = share(bytes, quota.bytes).max(share(objects, quota.most_objects()));
        format!("{}, {full}% used", limits(quota))
    });
    [printable(account), current, noncurrent, hidden, unfinished, quota]
}

fn limits(Quota { bytes, objects }: Quota) -> String {
    size(bytes) + &objects.map(|it| format!(" in {it}")).unwrap_or_default()
}

impl Command {
    pub async fn run(self) -> Result<()> {
        match self {
            Command::Usage { accounts, output, cluster } => {
                let mut report: UsageReport = cluster.open()?.get("/v1/usage").await?;
                report.accounts.retain(|it| accounts.is_empty() || accounts.contains(&it.account));
                if report.is_counting {
                    eprintln!("Note: the first count is under way, so these figures are too low.");
                }
                let [a, b, c, d] = Usage::STATES;
                let head = ["", a, b, c, d, "quota"].map(String::from);
                let rows = [head].into_iter().chain(report.accounts.iter().map(row));
                output.show(&report, table(&Vec::from_iter(rows)))
            }
            Command::Quota(QuotaCommand::Set { account, size, objects, output, cluster }) => {
                let (api, path) = (cluster.open()?, path_of("quotas", &account.to_string())?);
                let quota = Quota { bytes: size.0, objects };
                let quota: Quota =
                    api.for_commands().await?.tell(Method::PUT, &path, &quota).await?;
                let bucket =
                    account.name.parse().ok().filter(|_| account.kind == AccountKind::Bucket);
                note_slips(Some(&api), "quota", bucket.as_slice()).await;
                output.show(&quota, format!("{} may have {}.", printable(account), limits(quota)))
            }
            Command::Quota(QuotaCommand::Clear { account, output, cluster }) => {
                let path = path_of("quotas", &account.to_string())?;
                let api = cluster.open()?.for_commands().await?;
                api.attempt(async |to| to.send(to.request(Method::DELETE, &path)).await).await?;
                let cleared = json!({"cleared": account.to_string()});
                output.show(&cleared, format!("{} has no quota.", printable(account)))
            }
        }
    }
}
