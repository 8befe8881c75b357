//! `ledger drop-holds`: dropping the holds that rebuilds have added.

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use protocol::{
    ContentId,
    catalog::{BlobReferences, Listed, PAGE},
    edits::REBUILT,
};
use reqwest::Method;
use serde::Serialize;

use crate::{
    api::{Api, Connection},
    output::{self, Output},
};

/// Edits that arrive together share a transaction, and a round to the nodes.
const AT_ONCE: usize = 64;

#[derive(clap::Args)]
pub struct DropHolds {
    /// Also where it is a blob's only reference. Such a blob is deleted after the grace period
    #[arg(long)]
    unreferenced: bool,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    cluster: Connection,
}

#[derive(Default, Serialize)]
struct Tally {
    dropped: u64,
    /// Of those, the blobs whose grace has begun.
    in_grace: u64,
    /// Blobs that keep the hold, since they have no other reference.
    kept: u64,
}

impl DropHolds {
    pub async fn run(self) -> Result<()> {
        let api = self.cluster.open()?.for_commands().await?;
        let (mut tally, mut after, line) = (Tally::default(), None, output::line());
        loop {
            let (holder, from) = ([("holder", REBUILT)], [("after", after)]);
            let page: Vec<Listed> = api
                .ask(|to| to.request(Method::GET, "/v1/blobs").query(&holder).query(&from))
                .await?;
            let drops = page.iter().map(|it| drop_hold(&api, it.id, self.unreferenced));
            let mut drops = stream::iter(drops).buffer_unordered(AT_ONCE);
            while let Some(left) = drops.try_next().await? {
                tally.dropped += u64::from(left.is_some());
                tally.kept += u64::from(left.is_none());
                tally.in_grace += u64::from(left.is_some_and(|it| it.grace_left_seconds.is_some()));
                line.set_message(format!("Dropped {} holds", tally.dropped));
            }
            let Some(last) = page.get(PAGE - 1) else { break };
            after = Some(last.id);
        }
        line.finish_and_clear();
        self.output.show(&tally, describe(&tally))
    }
}

/// Gives the references that are left, unless the blob keeps the hold.
async fn drop_hold(api: &Api, id: ContentId, is_sure: bool) -> Result<Option<BlobReferences>> {
    if !is_sure {
        let BlobReferences { holds, names, .. } =
            api.get(&format!("/v1/blobs/{id}/references")).await?;
        if names.is_empty() && holds.iter().all(|it| it == REBUILT) {
            return Ok(None);
        }
    }
    let (path, holder) = (format!("/v1/blobs/{id}"), [("holder", REBUILT)]);
    api.ask(|to| to.request(Method::DELETE, &path).query(&holder)).await.map(Some)
}

fn describe(Tally { dropped, in_grace, kept }: &Tally) -> String {
    let mut text = format!("Dropped the hold {REBUILT} from {dropped} blobs.");
    if *in_grace > 0 {
        text += &format!(
            "\nNothing refers to {in_grace} of them: they are deleted after the grace period, unless \
             they are restored."
        );
    }
    if *kept > 0 {
        text += &format!(
            "\n{kept} blobs keep it, since nothing else refers to them. They were deleted, or a rebuild \
             has lost their names or holds.\n`shardtide ls --holder '{REBUILT}'` lists them. Restore \
             any that you need, and then run this with --unreferenced."
        );
    }
    text
}
