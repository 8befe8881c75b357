//! Whether this server may catch up unasked: it has just been promoted, or it is the copy that serves,
//! and a stale copy's mark has stopped it.
//!
//! A restored backup and a machine that has woken from a snapshot lack commits too. But they are on the
//! timeline that the ledger last noted, or have their tables in other files. And the marks that they
//! lack are above all that they have attested.

use protocol::{
    CommitNumber,
    edits::{Row, RowId},
};
use serde::{Deserialize, Serialize};

use crate::{Instance, Result, Txn, decode, sql::sql};

const DOCUMENT: &str = "server";

/// A gateway attests every few seconds, so the last attestation is among so many rows.
const MOST_ROWS_BACK: usize = 1 << 14;

/// Why a ledger that lacks a commit may catch up unasked.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Unattended {
    JustPromoted,
    /// It may only if it turns out to have every attested row.
    WasServing,
}

/// The server on which the ledger last began a run.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Server {
    timeline: i64,
    instance: [i64; 3],
    /// Until the nodes have followed it for a while.
    is_just_promoted: bool,
    /// A mark has stopped it that may well be of a dead history.
    #[serde(default)]
    has_met_a_stale_mark: bool,
}

impl Server {
    fn after(last: Option<Server>, timeline: i64, Instance(instance): Instance) -> Server {
        // A standby has the primary's database and files, and its own start.
        let is_promoted = |it: Server| timeline > it.timeline && instance[1..] == it.instance[1..];
        let is_same = |it: Server| (it.timeline, it.instance) == (timeline, instance);
        let is_just_promoted =
            last.is_some_and(|it| is_promoted(it) || is_same(it) && it.is_just_promoted);
        let has_met_a_stale_mark = last.is_some_and(|it| is_same(it) && it.has_met_a_stale_mark);
        Server { timeline, instance, is_just_promoted, has_met_a_stale_mark }
    }

    /// A commit that it lacks, below one that it has attested, is apart from that one. The predecessor
    /// of a server that was once promoted may have gone on to any number.
    fn may_take_for_stale(
        self,
        seen: CommitNumber,
        attested: CommitNumber,
        run: CommitNumber,
    ) -> bool {
        seen < attested || self.timeline > 1 && attested >= run
    }
}

impl Txn {
    /// For a coordinator that has started, or has found another instance.
    pub(crate) async fn begin_run(&mut self) -> Result<()> {
        self.skip_commits();
        let server = Server { has_met_a_stale_mark: false, ..self.server().await? };
        self.set_short_document(DOCUMENT, &server);
        Ok(())
    }

    pub(crate) async fn is_behind_by_a_promotion(&mut self) -> Result<bool> {
        Ok(self.unattended().await?.is_some())
    }

    pub(crate) async fn unattended(&mut self) -> Result<Option<Unattended>> {
        if !self.head.restored {
            return Ok(None);
        }
        let Server { is_just_promoted, has_met_a_stale_mark, .. } = self.server().await?;
        let if_serving = has_met_a_stale_mark.then_some(Unattended::WasServing);
        Ok(is_just_promoted.then_some(Unattended::JustPromoted).or(if_serving))
    }

    /// For the transaction in which this mark has stopped the ledger.
    pub(crate) async fn note_stopped_by(&mut self, seen: CommitNumber) -> Result<()> {
        let (server, run) = (self.server().await?, self.fleet().history.last_skip());
        if self.document(DOCUMENT).await? != Some(server) {
            return Ok(());
        }
        if self.last_attested().await?.is_some_and(|it| server.may_take_for_stale(seen, it, run)) {
            self.set_short_document(DOCUMENT, &Server { has_met_a_stale_mark: true, ..server });
        }
        Ok(())
    }

    async fn last_attested(&mut self) -> Result<Option<CommitNumber>> {
        const PAGE: usize = 64;
        let mut before = RowId::MAX;
        for _ in 0..MOST_ROWS_BACK / PAGE {
            let select = "SELECT body FROM edits WHERE id < $1 ORDER BY id DESC LIMIT $2";
            let page = self.db.query::<(Vec<u8>,)>(sql!(select, before.0, PAGE as i64)).await?;
            let rows = page.iter().map(|(body,)| decode(body)).collect::<Result<Vec<Row>>>()?;
            let attested = rows.iter().filter_map(|it| Some(*it.attests.as_ref()?.end())).max();
            match rows.last() {
                Some(oldest) if attested.is_none() => before = oldest.id,
                _ => return Ok(attested),
            }
        }
        Ok(None)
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
