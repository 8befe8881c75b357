//! Collecting the [record of edits](protocol::edits) from the nodes, and finding its gaps.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use futures::future::try_join_all;
use ledger::Remains;
use protocol::{
    ClusterId, PublicKey, Serial,
    edits::{ListEdits, Place, Row, RowId, RowPage},
    encoding,
};

use crate::{Consent, nodes::Nodes, progress::Progress};

/// Each answer is about a megabyte.
const NODES_AT_ONCE: usize = 32;

/// The rows that follow the last one that the ledger is sure of. Only their IDs are in memory.
pub struct Record {
    cluster: ClusterId,
    /// The keys of the backup and of the join secrets. A node could name any other.
    trusted: Vec<PublicKey>,
    vouched: RowId,
    /// With the row before each. The ledger's own are among them, since it may have passed a gap.
    rows: BTreeMap<RowId, RowId>,
    is_on_the_nodes: bool,
    /// Rows that no trusted key has signed, and the name of a node that has each.
    unsigned: BTreeMap<RowId, String>,
    /// For each secret, the last row that has a retirement of it, and whether that is an undoing.
    retirements: BTreeMap<Serial, (RowId, bool)>,
}

/// Edits may be missing between these two.
struct Gap {
    after: RowId,
    before: RowId,
    why: String,
}

impl Record {
    pub async fn collect(
        nodes: &Nodes,
        remains: &mut Remains,
        trusted: Vec<PublicKey>,
        progress: &Progress,
    ) -> Result<Record> {
        let (cluster, vouched) = (nodes.high_water_mark.cluster, remains.edits_vouched().await?);
        let (rows, unsigned, retirements) = Default::default();
        let mut record = Record {
            cluster,
            trusted,
            vouched,
            rows,
            is_on_the_nodes: false,
            unsigned,
            retirements,
        };
        let mut places = Vec::from_iter(nodes.all.iter().map(|node| (node, Place::default())));
        while !places.is_empty() {
            let asked = places.split_off(places.len().saturating_sub(NODES_AT_ONCE));
            let lists = asked.into_iter().map(async |(node, from)| {
                anyhow::Ok((node, node.call(&ListEdits { after: vouched, from }).await?))
            });
            let mut new = vec![];
            for (node, listed) in try_join_all(lists).await? {
                places.extend(listed.next.map(|next| (node, next)));
                new.extend(listed.pages.iter().flat_map(|it| record.add(it, &node.profile.name)));
            }
            if !new.is_empty() {
                remains.collect_edits(new, progress).await?;
            }
        }
        record.is_on_the_nodes = !record.rows.is_empty();
        let mut after = vouched;
        while let own @ [.., last] = &remains.edits_after(after).await?[..] {
            own.iter().for_each(|row| record.note(row));
            after = last.id;
        }
        Ok(record)
    }

    /// Gives the rows that are new, each with its bytes.
    fn add(&mut self, page: &RowPage, node: &str) -> Vec<(Row, Vec<u8>)> {
        let rows = page.rows.iter().filter_map(|it| Some((encoding::decode::<Row>(it).ok()?, it)));
        let is_new = |row: &Row| row.id > self.vouched && !self.rows.contains_key(&row.id);
        let new = rows.filter(|(row, _)| is_new(row)).map(|(row, bytes)| (row, bytes.clone()));
        let new = Vec::from_iter(new);
        if !new.is_empty() && !page.is_signed(self.cluster, &self.trusted) {
            self.unsigned.extend(new.iter().map(|(row, _)| (row.id, node.to_owned())));
            return vec![];
        }
        new.iter().for_each(|(row, _)| self.note(row));
        new
    }

    fn note(&mut self, row: &Row) {
        self.rows.insert(row.id, row.previous);
        for it in &row.retirements {
            let last = self.retirements.entry(it.serial).or_default();
            *last = (row.id, it.is_undone).max(*last);
        }
    }

    /// The secrets that have ended in these rows, or whose nodes are to leave.
    pub fn retired(&self) -> BTreeSet<Serial> {
        let standing = self.retirements.iter().filter(|(_, (_, is_undone))| !is_undone);
        standing.map(|(&serial, _)| serial).collect()
    }

    fn gaps(&self) -> Vec<Gap> {
        let last_before = |id| self.rows.range(..id).next_back().map_or(self.vouched, |it| *it.0);
        let is_missing = |id: &RowId| *id > self.vouched && !self.rows.contains_key(id);
        let mut gaps = vec![];
        for (&before, &missing) in self.rows.iter().filter(|(_, previous)| is_missing(previous)) {
            gaps.push(Gap { after: last_before(missing), before, why: String::new() });
        }
        let mut unsigned = self.unsigned.iter().filter(|(id, _)| is_missing(id));
        if let Some(first) = unsigned.next() {
            let (&last, node) = unsigned.next_back().unwrap_or(first);
            let why = format!(
                " ({node} has some that no known key has signed: if the join secret has been changed, \
                 put the earlier ones in its file too)"
            );
            let later = self.rows.range(last..).next().map_or(RowId::MAX, |it| *it.0);
            gaps.push(Gap { after: last_before(*first.0), before: later, why });
        }
        // The ledger is from before any was kept, and the nodes don't show that it is as new as they.
        if self.vouched.is_origin() && self.vouched != RowId::default() && !self.is_on_the_nodes {
            let why = " (the nodes have kept no record)".into();
            gaps.push(Gap { after: self.vouched, before: RowId::MAX, why });
        }
        gaps
    }

    /// Refuses a gap after a backup, unless the operator has allowed it. Gives the end of the last.
    pub fn check(&self, has_backup: bool, consent: &Consent) -> Result<Option<RowId>> {
        let gaps = self.gaps();
        let Some(end) = gaps.iter().map(|gap| gap.before).max() else {
            if !has_backup && !self.is_on_the_nodes {
                (consent.tell)(
                    "With no backup and no record, no name, hold or token is left".into(),
                );
            }
            return Ok(None);
        };
        let spans = gaps.iter().take(10).map(|Gap { after, before, why }| {
            let from = match (after.is_origin(), has_backup) {
                (true, true) => "the backup".into(),
                (true, false) => "the beginning".into(),
                (false, _) => after.to_string(),
            };
            let to = if *before == RowId::MAX { "now".into() } else { before.to_string() };
            format!("from {from} to {to}{why}")
        });
        let spans = Vec::from_iter(spans).join(", and ");
        if has_backup && !consent.edits {
            bail!(
                "nothing was changed: neither the backup nor these nodes have the edits of buckets, \
                 names, holds and tokens {spans}. Restore a newer backup. If there is none, \
                 --abandon-edits goes on without them, and drops every token that is older"
            );
        }
        (consent.tell)(format!(
            "Going on without the edits of buckets, names, holds and tokens {spans}, and without \
             any token that is older"
        ));
        Ok(Some(end))
    }
}
