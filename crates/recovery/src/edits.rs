//! Collecting the [record of edits](protocol::edits) from the nodes, and finding its gaps.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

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
    /// The cluster's [keys](crate::fleet::keys). A node could name any other.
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
    fn retired(&self) -> BTreeSet<Serial> {
        let standing = self.retirements.iter().filter(|(_, (_, is_undone))| !is_undone);
        standing.map(|(&serial, _)| serial).collect()
    }

    /// Where a history has gone on without some rows. Either those were never confirmed, or that
    /// history had gone back. In order, and no two touch.
    fn bypassed(&self) -> Vec<Range<RowId>> {
        let mut spans = Vec::<Range<RowId>>::new();
        for (&end, &previous) in &self.rows {
            let mut between = self.rows.range(..end).rev().map(|it| *it.0);
            if between.next().is_some_and(|last| last > previous) {
                let mut after = self.rows.range(previous..).map(|it| *it.0);
                let mut start = after.find(|&it| it > previous).expect("the last is one");
                while let Some(earlier) = spans.pop_if(|it| it.end >= start) {
                    start = start.min(earlier.start);
                }
                spans.push(start..end);
            }
        }
        spans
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

    /// Notes what the rest of the rebuild needs of it. A gap is refused, unless the operator has allowed
    /// it. With no backup only one is that the right secret would close.
    pub fn check(
        &self,
        has_backup: bool,
        consent: &Consent,
        progress: &mut Progress,
    ) -> Result<()> {
        let gaps = self.gaps();
        progress.gap = gaps.iter().map(|gap| gap.before).max();
        progress.has_a_record = has_backup || self.is_on_the_nodes;
        progress.has_every_edit = gaps.is_empty();
        let end = "of the last moments, which only the missing nodes may have";
        progress.lacks_edits = progress.may_lack_last_edits.then(|| end.into());
        (progress.retired, progress.bypassed) = (self.retired(), self.bypassed());
        if gaps.is_empty() {
            if !progress.has_a_record {
                (consent.tell)(
                    "With no backup and no record, no name, hold or token is left".into(),
                );
            }
            return Ok(());
        }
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
        let has_unsigned = self.unsigned.keys().any(|id| !self.rows.contains_key(id));
        if (has_backup || has_unsigned) && !consent.edits {
            bail!(
                "nothing was changed: neither the backup nor these nodes have the edits of buckets, \
                 names, holds and tokens {spans}. Restore a newer backup. If there is none, \
                 --abandon-edits goes on without them, and drops every token that is older"
            );
        }
        let and_end = progress.lacks_edits.take().map(|it| format!(", and those {it}"));
        progress.lacks_edits = Some(spans + &and_end.unwrap_or_default());
        Ok(())
    }
}
