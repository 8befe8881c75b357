//! Collecting the [record of edits](protocol::edits) from the nodes, and finding its gaps.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::SystemTime,
};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use ledger::Remains;
use protocol::{
    ClusterId, ClusterVersion, CommitNumber, DiskId, PublicKey, Serial, TokenHash,
    chain::Chain,
    edits::{Enrolled, ListEdits, Outcome, PROMISED_FOR, Place, Row, RowId, RowPage},
    encoding,
    keys::{DataKeys, MissingKey},
};

use crate::{
    Consent,
    dead::{self, DeadRows},
    histories::{Bypassed, Histories},
    nodes::{Node, Nodes},
    progress::{Progress, Undone},
    settings::RecordedSettings,
    snapshot::RecordedSnapshots,
};

/// Each answer is about a megabyte.
const NODES_AT_ONCE: usize = 32;

/// A gateway attests every few seconds, so the ledger's last attestation is among so many rows.
const MOST_ROWS_BACK: usize = 1 << 16;

const RESTORE: &str = "Check the ledger's address, and restore the latest backup there";
const LOCKS_GO_TOO: &str = "That also loses every Object Lock that they had set, even for compliance, and every legal hold";

/// The rows that follow the last one that the ledger is sure of, but for the nodes' [dead] ones. Only
/// their IDs are in memory.
pub struct Record {
    cluster: ClusterId,
    /// The cluster's [keys](crate::fleet::keys). A node could name any other.
    trusted: Vec<PublicKey>,
    vouched: RowId,
    /// With the row before each. The ledger's own are among them, since it may have passed a gap.
    rows: BTreeMap<RowId, RowId>,
    /// How many of them the nodes have given.
    pub collected: usize,
    /// Rows that no trusted key has signed, and the name of a node that has each.
    unsigned: BTreeMap<RowId, String>,
    /// For each secret, the last row that has a retirement of it, and whether that is an undoing.
    retirements: BTreeMap<Serial, (RowId, bool)>,
    /// The same for each data directory.
    leavers: BTreeMap<DiskId, (RowId, bool)>,
    /// The commits of those rows.
    retired_in: BTreeMap<RowId, CommitNumber>,
    pub settings: RecordedSettings,
    /// By its name, each node's last secret, and the row that has it.
    enrolled: BTreeMap<String, (RowId, Enrolled)>,
    /// The highest in any row.
    version: ClusterVersion,
    histories: Histories,
    pub bypassed: Vec<Bypassed>,
    /// An earlier rebuild has dropped the tokens that are older.
    tokens_from: Option<RowId>,
    /// The last row that lists the tokens which an earlier rebuild has left.
    tokens_listed: Option<RowId>,
    /// The last row that has granted each.
    grants: BTreeMap<TokenHash, RowId>,
    /// Rows that were the oldest that a ledger had, when a node copied all its record.
    firsts: BTreeSet<RowId>,
    /// The nodes' last rows that no page has ended with.
    unseen: BTreeSet<RowId>,
    /// The rows that have an edit with a condition.
    conditional: BTreeSet<RowId>,
    /// The last row of a rebuild that may have lacked the last edits.
    last_loss: Option<RowId>,
    /// The rows that no node has, with a hold that was made on a ledger that none had vouched for.
    unanswered: BTreeSet<RowId>,
    /// A rebuild has made the first row of all.
    begins_after_a_loss: bool,
    pub snapshots: RecordedSnapshots,
    /// The end of a gap that a snapshot covers, but not for the fleet.
    covered_gap: Option<RowId>,
    /// Of all the rows, the dead too.
    chain: Chain,
    pub dead: DeadRows,
    /// The ledger's own rows, each with whether it would [spoil the catalog](dead::spoils_the_catalog).
    own: BTreeMap<RowId, bool>,
    /// This ledger is a stale copy, and has applied dead rows that no replay takes back.
    pub has_spoiled_the_catalog: bool,
}

/// Those whose last retirement has not been undone.
fn standing<T: Copy + Ord>(retirements: &BTreeMap<T, (RowId, bool)>) -> BTreeSet<T> {
    retirements.iter().filter(|(_, (_, is_undone))| !is_undone).map(|(&it, _)| it).collect()
}

/// Edits may be missing between these two.
struct Gap {
    after: RowId,
    before: RowId,
    why: String,
}

impl Record {
    /// If the rebuild has its edits already this stores none, since only those that are
    /// [checked](Record::check) may be replayed.
    pub async fn collect(
        nodes: &Nodes,
        remains: &mut Remains,
        trusted: Vec<PublicKey>,
        progress: &Progress,
    ) -> Result<Record> {
        let mut dead = BTreeSet::new();
        'collecting: loop {
            let mut record =
                Record::after_vouched(nodes, remains, trusted.clone(), progress, &dead).await?;
            if record.finds_more_dead(remains, progress, &mut dead).await? {
                continue;
            }
            // Such rows keep their IDs, so a backup from before they were found lacks them though it
            // has later ones. Confirmed edits may rest on them.
            for &first in record.histories.first_rows_found_late().range(..=record.vouched) {
                if remains.edit(first).await?.is_none()
                    && remains.vouch_only_before(first, progress).await?
                {
                    continue 'collecting;
                }
            }
            return Ok(record);
        }
    }

    /// If so it is to be collected again, since much of it is a digest of every row.
    async fn finds_more_dead(
        &mut self,
        remains: &mut Remains,
        progress: &Progress,
        dead: &mut BTreeSet<RowId>,
    ) -> Result<bool> {
        let mut found = self.chain.dead();
        self.has_spoiled_the_catalog = found.iter().any(|id| self.own.get(id) == Some(&true));
        found.retain(|id| self.rows.contains_key(id) && !self.own.contains_key(id));
        if !found.is_empty() && !progress.has_edits {
            remains.forget_edits(&found, progress).await?;
        }
        dead.extend(&found);
        Ok(!found.is_empty())
    }

    /// Adds the ledger's rows up to the vouched one, back to the last that is attested. A branch that
    /// has left before that is dead, though all its rows are newer.
    async fn link_vouched_rows(&mut self, remains: &mut Remains) -> Result<()> {
        let (mut before, mut older, mut count) = (self.vouched.just_after(), Chain::default(), 0);
        while count < MOST_ROWS_BACK
            && let rows @ [.., oldest] = &remains.edits_before(before).await?[..]
        {
            for row in rows {
                older.add(row.id, row.into());
                self.chain.add(row.id, row.into());
            }
            (before, count) = (oldest.id, count + rows.len());
            if older.has_an_attested_row() {
                break;
            }
        }
        Ok(())
    }

    /// All that they have, whatever the ledger has.
    pub async fn of_nodes(
        nodes: &Nodes,
        remains: &mut Remains,
        trusted: Vec<PublicKey>,
        progress: &Progress,
    ) -> Result<Record> {
        let (mut dead, first) = (BTreeSet::new(), RowId::default());
        loop {
            let mut record =
                Record::listed(nodes, remains, trusted.clone(), progress, first, &dead).await?;
            if !record.finds_more_dead(remains, progress, &mut dead).await? {
                return record.without_expired(remains, progress).await;
            }
        }
    }

    async fn listed(
        nodes: &Nodes,
        remains: &mut Remains,
        trusted: Vec<PublicKey>,
        progress: &Progress,
        vouched: RowId,
        dead: &BTreeSet<RowId>,
    ) -> Result<Record> {
        let cluster = nodes.high_water_mark.cluster;
        let (rows, unsigned, retirements) = Default::default();
        let mut record = Record {
            cluster,
            trusted,
            vouched,
            rows,
            collected: 0,
            unsigned,
            retirements,
            leavers: BTreeMap::new(),
            retired_in: BTreeMap::new(),
            settings: RecordedSettings::default(),
            enrolled: BTreeMap::new(),
            version: ClusterVersion::default(),
            histories: Histories::default(),
            bypassed: vec![],
            tokens_from: None,
            tokens_listed: None,
            grants: BTreeMap::new(),
            firsts: BTreeSet::new(),
            unseen: nodes.all.iter().map(|node| node.last_edit).collect(),
            conditional: BTreeSet::new(),
            last_loss: None,
            unanswered: BTreeSet::new(),
            begins_after_a_loss: false,
            snapshots: RecordedSnapshots::default(),
            covered_gap: None,
            chain: Chain::default(),
            dead: DeadRows::new(dead.clone()),
            own: BTreeMap::new(),
            has_spoiled_the_catalog: false,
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
                for page in &listed.pages {
                    new.extend(record.add(page, &node.profile.name, &nodes.opened_keys)?);
                }
            }
            if !new.is_empty() && !progress.has_edits {
                remains.collect_edits(new, progress).await?;
            }
        }
        record.collected = record.rows.len();
        Ok(record)
    }

    async fn after_vouched(
        nodes: &Nodes,
        remains: &mut Remains,
        trusted: Vec<PublicKey>,
        progress: &Progress,
        dead: &BTreeSet<RowId>,
    ) -> Result<Record> {
        let (vouched, replaced) =
            (remains.edits_vouched().await?, remains.replaced_catalog.clone());
        let mut record = Record::listed(nodes, remains, trusted, progress, vouched, dead).await?;
        record.link_vouched_rows(remains).await?;
        record.covered_gap = replaced.as_ref().and_then(|it| it.gap);
        let mut after = replaced.map_or(vouched, |it| it.fleet_through.min(vouched));
        while let own @ [.., last] = &remains.edits_after(after).await?[..] {
            for row in own {
                if row.id <= vouched {
                    record.note_for_fleet(row);
                    continue;
                }
                if !record.rows.contains_key(&row.id) && row.has_an_unchecked_hold() {
                    record.unanswered.insert(row.id);
                }
                record.own.insert(row.id, dead::spoils_the_catalog(row));
                record.note(row);
            }
            after = last.id;
        }
        record.without_expired(remains, progress).await
    }

    async fn without_expired(
        mut self,
        remains: &mut Remains,
        progress: &Progress,
    ) -> Result<Record> {
        // Rows that can't be read have been passed over.
        self.version.check_known()?;
        if let Some(first) = self.end_of_expired(remains.earliest_date()) {
            self.rows = self.rows.split_off(&first);
            self.retirements.retain(|_, (row, _)| *row >= first);
            self.leavers.retain(|_, (row, _)| *row >= first);
            self.settings.forget_before(first);
            remains.forget_edits_before(first, progress).await?;
        }
        self.bypassed = self.histories.bypassed(self.rows.keys().copied());
        Ok(self)
    }

    /// A node that has left the first volume keeps its last rows for ever, and what undid them may have
    /// expired. They would bring a backup nearer to the present, but with none they are only wrong.
    fn end_of_expired(&self, date: SystemTime) -> Option<RowId> {
        let newest = *self.rows.keys().next_back().filter(|_| self.vouched == RowId::default())?;
        // Rows expire in a quiet cluster too.
        let now = newest.next(date);
        let has_expired = |gap: &Gap| {
            gap.why.is_empty()
                && !gap.after.is_origin()
                && (self.firsts.contains(&gap.before) || now.since(gap.after) > PROMISED_FOR)
        };
        self.gaps().into_iter().filter(has_expired).map(|gap| gap.before).max()
    }

    pub fn granted_from(&self, first: RowId) -> BTreeSet<TokenHash> {
        self.grants.iter().filter(|(_, row)| **row >= first).map(|(&token, _)| token).collect()
    }

    /// Whether a node has stored a row that nobody could give. Its disk is at fault, and no gap would
    /// show it if the newest rows were missing.
    pub fn is_hidden_by(&self, node: &Node) -> bool {
        let row = node.last_edit;
        row > self.vouched && self.unseen.contains(&row) && !self.rows.contains_key(&row)
    }

    /// Gives the rows that are new, each with its bytes.
    fn add(&mut self, page: &RowPage, node: &str, keys: &DataKeys) -> Result<Vec<(Row, Vec<u8>)>> {
        let plain = match page.plain_rows(keys) {
            Ok(plain) => plain,
            Err(MissingKey(key)) if page.is_signed(self.cluster, &self.trusted) => {
                return Err(crate::keys::missing(key));
            }
            Err(_) => return Ok(vec![]),
        };
        self.unseen.remove(&page.through);
        let rows = plain.iter().filter_map(|it| Some((encoding::decode::<Row>(it).ok()?, it)));
        let mut rows = Vec::from_iter(rows.filter(|(row, _)| row.id > self.vouched));
        let ids = Vec::from_iter(rows.iter().map(|(row, _)| row.id));
        // A rebuild's own may follow rows that it only couldn't verify.
        let first = rows.first().filter(|(row, _)| !row.begins_anew).map(|it| it.0.id);
        rows.retain(|(row, _)| !self.rows.contains_key(&row.id) && !self.dead.has_noted(row.id));
        // Neither a node nor an ended recovery key has the newest data key. So its rows are genuine, even if
        // their signer was too new for any memo. Only the signature covers the page's bounds.
        if rows.is_empty() || page.is_signed(self.cluster, &self.trusted) {
            self.firsts.extend(first.filter(|_| page.after == RowId::default()));
            self.histories.add_page(page.rebuilt, page.after, page.through, ids);
        } else if !page.data_key().is_some_and(|it| keys.is_newest(it)) {
            self.unsigned.extend(rows.iter().map(|(row, _)| (row.id, node.to_owned())));
            return Ok(vec![]);
        }
        for (row, _) in
            rows.extract_if(.., |(row, _)| self.dead.ids.contains(&row.id)).collect::<Vec<_>>()
        {
            self.chain.add(row.id, (&row).into());
            self.dead.note(&row)?;
        }
        rows.iter().for_each(|(row, _)| self.note(row));
        Ok(rows.into_iter().map(|(row, bytes)| (row, bytes.clone())).collect())
    }

    fn note(&mut self, row: &Row) {
        self.rows.insert(row.id, row.previous);
        self.chain.add(row.id, row.into());
        self.histories.add_row(row);
        self.begins_after_a_loss |= row.previous.is_origin() && row.rebuilt > Some(CommitNumber(0));
        self.snapshots.note(row);
        self.tokens_from = self.tokens_from.max(row.tokens_from);
        self.tokens_listed = self.tokens_listed.max(row.tokens.as_ref().map(|_| row.id));
        for outcome in &row.outcomes {
            let granted = match outcome {
                Outcome::Granted { token, .. } => *token,
                Outcome::IssuerSet { .. } => TokenHash::of_issuer(),
                Outcome::GroupSet { name, .. } => TokenHash::of_group(name),
                _ => continue,
            };
            let last = self.grants.entry(granted).or_default();
            *last = row.id.max(*last);
        }
        self.conditional.extend(row.outcomes.iter().find_map(Outcome::premise).map(|_| row.id));
        self.last_loss = self.last_loss.max(row.follows_a_loss.then_some(row.id));
        self.note_for_fleet(row);
    }

    fn note_for_fleet(&mut self, row: &Row) {
        self.version = self.version.max(row.version);
        self.settings.note(row);
        for node in &row.enrolled {
            if self.enrolled.get(&node.profile.name).is_none_or(|(last, _)| *last < row.id) {
                self.enrolled.insert(node.profile.name.clone(), (row.id, node.clone()));
            }
        }
        self.retired_in.extend(row.retired_in.map(|it| (row.id, it)));
        for it in &row.retirements {
            let last = self.retirements.entry(it.serial).or_default();
            *last = (row.id, it.is_undone).max(*last);
        }
        for it in &row.leavers {
            let last = self.leavers.entry(it.disk).or_default();
            *last = (row.id, it.is_undone).max(*last);
        }
    }

    /// Those whose last retirement has been undone, with the commit of that. A gap may hide another.
    fn undone<T: Copy + Ord>(
        &self,
        retirements: &BTreeMap<T, (RowId, bool)>,
        gap: Option<RowId>,
    ) -> BTreeMap<T, CommitNumber> {
        let last = retirements.iter().filter(|&(_, &(row, undone))| undone && Some(row) >= gap);
        last.filter_map(|(&it, (row, _))| Some((it, *self.retired_in.get(row)?))).collect()
    }

    pub fn has(&self, row: RowId) -> bool {
        self.rows.contains_key(&row)
    }

    /// Whether the ledger lacks a row that is attested.
    pub fn has_an_attested_row_of_another(&self) -> bool {
        self.chain.attested().any(|it| self.has(it) && !self.own.contains_key(&it))
    }

    fn has_seen(&self, row: RowId) -> bool {
        self.has(row) || self.dead.has_noted(row)
    }

    pub fn version(&self) -> ClusterVersion {
        self.version
    }

    /// The row after which it begins.
    pub fn first_gap(&self) -> Option<RowId> {
        self.gaps().into_iter().map(|gap| gap.after).min()
    }

    /// The row at which it ends.
    pub fn last_gap_up_to(&self, row: RowId) -> Option<RowId> {
        self.gaps().into_iter().map(|gap| gap.before).filter(|&end| end <= row).max()
    }

    /// Whether a replay that began after this row would lack any.
    pub fn has_gap_after(&self, row: RowId) -> bool {
        let is_missing = |id: &RowId| *id > row && !self.has_seen(*id);
        self.rows.values().chain(self.unsigned.keys()).any(is_missing)
            || row.is_origin() && self.rows.is_empty()
    }

    fn gaps(&self) -> Vec<Gap> {
        let last_before = |id| self.rows.range(..id).next_back().map_or(self.vouched, |it| *it.0);
        let is_missing = |id: &RowId| *id > self.vouched && !self.has_seen(*id);
        let mut gaps = vec![];
        // A backup from before the record began may have had commits since, and so seem the later.
        let begins_elsewhere =
            |id: &RowId| id.is_origin() && self.vouched.is_origin() && *id != self.vouched;
        let follows_a_gap = |(_, it): &(_, &RowId)| is_missing(it) || begins_elsewhere(it);
        for (&before, &missing) in self.rows.iter().filter(follows_a_gap) {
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
        if self.vouched.is_origin() && self.vouched != RowId::default() && self.collected == 0 {
            let why = " (the nodes have kept no record)".into();
            gaps.push(Gap { after: self.vouched, before: RowId::MAX, why });
        }
        gaps
    }

    /// Notes what the rest of the rebuild needs of it. Any loss is refused, unless the operator has
    /// allowed it.
    pub fn check(
        &self,
        has_backup: bool,
        consent: &Consent,
        progress: &mut Progress,
    ) -> Result<()> {
        let gaps = self.gaps();
        progress.gap = gaps.iter().map(|gap| gap.before).max();
        let all = progress.may_lack_last_edits.then_some(RowId::MAX);
        progress.tokens_from = progress.gap.max(all).max(self.tokens_from);
        progress.has_lost_tokens = self.tokens_listed.is_some();
        if let Some(when) = self.tokens_listed.or(self.tokens_from) {
            (consent.tell)(format!("Any token that a rebuild before {when} has dropped stays so"));
        }
        // The first too may have branched off, before rows that the backup has.
        let pairs = [&self.vouched].into_iter().chain(self.rows.keys()).zip(self.rows.values());
        let breaks = pairs.filter(|(id, previous)| id != previous).count();
        // The ledger that such a rebuild left knew nothing of the edits that it lacked.
        let follows_a_loss = self.tokens_listed.or(self.tokens_from).is_some();
        progress.is_one_history = gaps.is_empty() && breaks == 0 && !follows_a_loss;
        progress.lacked_edits = self.last_loss.map(|it| format!("of the last moments before {it}"));
        // In one history every premise holds, and a gap by itself is one break. The attestation of a row
        // from before a gap may be in it.
        let is_judged = breaks > usize::from(!gaps.is_empty());
        progress.unattested = if is_judged { self.conditional.clone() } else { BTreeSet::new() };
        progress.unattested.retain(|&id| Some(id) >= progress.gap);
        progress.rows_collected = self.collected;
        progress.tips = self.chain.tips_without(&self.dead.ids).into_iter().collect();
        progress.revoked_in_dead_rows = self.dead.revoked.clone();
        progress.unanswered = self.unanswered.clone();
        progress.has_a_record = has_backup || self.collected > 0;
        progress.has_every_edit = gaps.is_empty();
        progress.begins_after_a_loss = self.begins_after_a_loss;
        let end = "of the last moments, which only the missing nodes may have";
        progress.lacks_edits = progress.may_lack_last_edits.then(|| end.into());
        progress.bypassed = self.bypassed.iter().map(|it| it.rows.clone()).collect();
        let found_now = self.bypassed.iter().filter(|it| it.found_by.is_none());
        progress.found_late = found_now.map(|it| it.rows.clone()).collect();
        progress.retired = standing(&self.retirements);
        progress.retired_disks = standing(&self.leavers);
        let gap = progress.gap.max(all).max(self.covered_gap);
        progress.undone = Undone {
            serials: self.undone(&self.retirements, gap),
            disks: self.undone(&self.leavers, gap),
        };
        progress.version = self.version;
        progress.enrolled = self.enrolled.values().map(|(_, node)| node.clone()).collect();
        if gaps.is_empty() {
            if !progress.has_a_record {
                ensure!(
                    consent.record,
                    "nothing was changed: this database is empty, and these nodes have no record of the \
                     edits of buckets, names, holds and tokens. {RESTORE}. If there is none, \
                     --abandon-edits goes on without them. {LOCKS_GO_TOO}"
                );
                (consent.tell)(
                    "With no backup and no record, no name, hold or token is left".into(),
                );
            }
            return Ok(());
        }
        const GAPS_NAMED: usize = 10;
        let spans = gaps.iter().take(GAPS_NAMED).map(|Gap { after, before, why }| {
            let from = match (after.is_origin(), has_backup) {
                (true, true) => "the backup".into(),
                (true, false) => "the beginning".into(),
                (false, _) => after.to_string(),
            };
            let to = if *before == RowId::MAX { "now".into() } else { before.to_string() };
            format!("from {from} to {to}{why}")
        });
        let more =
            (gaps.len() > GAPS_NAMED).then(|| format!("in {} more gaps", gaps.len() - GAPS_NAMED));
        let spans = Vec::from_iter(spans.chain(more)).join(", and ");
        ensure!(
            consent.edits,
            "nothing was changed: neither {} nor these nodes have the edits of buckets, names, holds \
             and tokens {spans}. {}. If there is none, --abandon-edits goes on without them, and drops \
             every token that is older. {LOCKS_GO_TOO}",
            if has_backup { "the backup" } else { "this empty database" },
            if has_backup { "Restore a newer backup" } else { RESTORE },
        );
        let and_end = progress.lacks_edits.take().map(|it| format!(", and those {it}"));
        progress.lacks_edits = Some(spans + &and_end.unwrap_or_default());
        Ok(())
    }
}
