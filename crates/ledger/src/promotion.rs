//! Whether this server has just been promoted, which alone lets it catch up unasked.
//!
//! A restored backup and a machine that has woken from a snapshot lack commits too. But they are on the
//! timeline that the ledger last noted, or have their tables in other files.

use serde::{Deserialize, Serialize};

use crate::{Instance, Result, Txn, sql::sql};

const DOCUMENT: &str = "server";

/// The server on which the ledger last began a run.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Server {
    timeline: i64,
    instance: [i64; 3],
    /// Until the nodes have followed it for a while.
    is_just_promoted: bool,
}

impl Server {
    fn after(last: Option<Server>, timeline: i64, Instance(instance): Instance) -> Server {
        // A standby has the primary's database and files, and its own start.
        let is_promoted = |it: Server| timeline > it.timeline && instance[1..] == it.instance[1..];
        let is_same = |it: Server| (it.timeline, it.instance) == (timeline, instance);
        let is_just_promoted =
            last.is_some_and(|it| is_promoted(it) || is_same(it) && it.is_just_promoted);
        Server { timeline, instance, is_just_promoted }
    }
}

impl Txn {
    /// For a coordinator that has started, or has found another instance.
    pub(crate) async fn begin_run(&mut self) -> Result<()> {
        self.skip_commits();
        let server = self.server().await?;
        self.set_short_document(DOCUMENT, &server);
        Ok(())
    }

    pub(crate) async fn is_behind_by_a_promotion(&mut self) -> Result<bool> {
        Ok(self.head.restored && self.server().await?.is_just_promoted)
    }

    async fn server(&mut self) -> Result<Server> {
        let timeline = self.db.first(sql!(self.timeline_query)).await?.map_or(0, |(it,)| it);
        Ok(Server::after(self.document(DOCUMENT).await?, timeline, self.instance()))
    }

    /// Whatever this server turns out to lack from now on, it has not lost in a failover.
    pub async fn end_promotion(&mut self) -> Result<()> {
        let server = self.server().await?;
        if server.is_just_promoted {
            self.set_short_document(DOCUMENT, &Server { is_just_promoted: false, ..server });
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_physical_copy_on_a_later_timeline_has_just_been_promoted() {
        let primary = Server::after(None, 3, Instance([10, 5, 6]));
        let promoted = Server::after(Some(primary), 4, Instance([20, 5, 6]));
        let settled = Server { is_just_promoted: false, ..promoted };
        for (what, last, timeline, instance, is_just_promoted) in [
            ("a standby", Some(primary), 4, [20, 5, 6], true),
            ("the same, for the next coordinator", Some(promoted), 4, [20, 5, 6], true),
            ("the same, once the nodes have followed it", Some(settled), 4, [20, 5, 6], false),
            ("a machine that has woken", Some(primary), 3, [10, 5, 6], false),
            ("a physical backup", Some(primary), 3, [30, 5, 6], false),
            ("one that was taken just after a promotion", Some(promoted), 4, [30, 5, 6], false),
            ("a dump from before a failover", Some(primary), 4, [20, 5, 7], false),
            ("a backup that `fleet up` has adopted", None, 4, [30, 5, 6], false),
        ] {
            let server = Server::after(last, timeline, Instance(instance));
            assert_eq!(server.is_just_promoted, is_just_promoted, "{what}");
        }
    }
}
