//! Beginning at a [snapshot of the catalog](protocol::snapshot), if the ledger's own is no base for a replay.

use std::{cmp::Reverse, collections::BTreeMap, ops::Range, pin::pin, sync::Arc};

use anyhow::{Context, Result};
use client::Client;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use ledger::{Remains, ReplacedCatalog};
use protocol::{
    ClusterVersion, PieceId, PublicKey, Secrets,
    edits::{Outcome, Row, RowId},
    encoding,
    fleet::Settings,
    snapshot::{Piece, PieceBody, Snapshot},
    to_coordinator::View,
};
use wire::Network;

use crate::{Consent, conflicts, edits::Record, fleet, nodes::Nodes, progress::Progress};

/// Each has about 16 MB.
const PIECES_AT_ONCE: usize = 4;

/// What the record of edits has of them.
#[derive(Default)]
pub struct RecordedSnapshots {
    taken: Vec<Snapshot>,
    pieces: BTreeMap<PieceId, Piece>,
    /// Each with the row that says so.
    found_late: Vec<(RowId, Range<RowId>)>,
    /// Some row is of release 0.2.0, which nothing attests.
    has_old_rows: bool,
}

impl RecordedSnapshots {
    pub fn note(&mut self, row: &Row) {
        self.has_old_rows |= row.rebuilt.is_none();
        self.found_late.extend(row.found_late.iter().map(|it| (row.id, it.clone())));
        for outcome in &row.outcomes {
            match outcome {
                Outcome::PieceSaved { piece } => _ = self.pieces.insert(piece.id, piece.clone()),
                Outcome::SnapshotTaken { snapshot } if !self.taken.contains(snapshot) => {
                    self.taken.push(snapshot.clone())
                }
                _ => {}
            }
        }
    }
}

/// Why the ledger's catalog is no base.
#[derive(Clone, Copy, PartialEq)]
enum Fault {
    /// It has no backup.
    Empty,
    /// An earlier run was interrupted while it replaced it.
    HalfReplaced,
    /// The record has a gap that begins after this row.
    Gap(RowId),
    /// It may have made edits that give way to another copy's, and not all of those can be taken back.
    Stale,
}

pub struct Bases<'a> {
    pub nodes: &'a Nodes,
    pub network: &'a Network,
    pub secrets: &'a Secrets,
    pub keys: &'a [PublicKey],
    pub settings: Settings,
    pub consent: &'a Consent,
    pub progress: &'a Progress,
}

impl Bases<'_> {
    /// Takes the record since the ledger's backup, and gives that since the best base.
    pub async fn choose(&self, remains: &mut Remains, record: Record) -> Result<Record> {
        let Some(fault) = self.fault(remains, &record).await? else { return Ok(record) };
        let Bases { nodes, keys, progress, .. } = *self;
        let vouched = remains.edits_vouched().await?;
        let whole = match fault == Fault::Empty && remains.newest_edit().await?.is_origin() {
            true => record,
            false => Record::of_nodes(nodes, remains, keys.into(), progress).await?,
        };
        self.replace(remains, fault, &whole, vouched).await?;
        remains.forget_edits_before(RowId::MAX, progress).await?;
        let mut record = Record::collect(nodes, remains, keys.into(), progress).await?;
        // They may be older than the snapshot, whose ledger never had them.
        record.dead.revoked.extend(whole.dead.revoked);
        Ok(record)
    }

    async fn fault(&self, remains: &mut Remains, record: &Record) -> Result<Option<Fault>> {
        let backup = fleet::backup(self.nodes, remains)?.map(|it| it.version);
        let has_any = !record.snapshots.taken.is_empty();
        Ok(match &remains.replaced_catalog {
            Some(replaced) if !replaced.is_done => Some(Fault::HalfReplaced),
            None if backup.is_none() => has_any.then_some(Fault::Empty),
            _ if record.first_gap().is_some() => {
                record.first_gap().filter(|_| has_any).map(Fault::Gap)
            }
            _ if backup.max(Some(record.version())) < Some(ClusterVersion::V13) => None,
            _ => self.is_stale(remains, record).await?.then_some(Fault::Stale),
        })
    }

    async fn is_stale(&self, remains: &mut Remains, record: &Record) -> Result<bool> {
        let mut progress = self.progress.clone();
        record.check(true, &Consent::default(), &mut progress)?;
        conflicts::judge(remains, &mut progress, &record.bypassed, &drop).await?;
        let has_old_rows = record.snapshots.has_old_rows && !record.snapshots.taken.is_empty();
        Ok(record.has_spoiled_the_catalog
            || progress.verdicts.is_some_and(|it| has_old_rows || !it.to_take_back.is_empty()))
    }

    /// It changes nothing unless it finds a better base. `None` stands for the empty catalog before the first row.
    async fn replace(
        &self,
        remains: &mut Remains,
        fault: Fault,
        whole: &Record,
        vouched: RowId,
    ) -> Result<()> {
        let from = |base: Option<&Snapshot>| base.map_or(RowId::default(), |it| it.from);
        let lacks_edits = |base: Option<&Snapshot>| base.and_then(|it| it.lacks_edits.clone());
        let is_whole = |base| !whole.has_gap_after(from(base));
        let mut bases = Vec::from_iter(whole.snapshots.taken.iter().map(Some).chain([None]));
        bases.sort_by_key(|&it| Reverse((is_whole(it) && lacks_edits(it).is_none(), from(it))));
        let (newest, tell) = (remains.newest_edit().await?, &self.consent.tell);
        let (client, earlier) = (self.client(remains)?, remains.replaced_catalog.clone());
        for base in bases {
            // A backup is given up only for what has all that it has.
            let has_all = lacks_edits(base).is_none_or(|it| Some(it) == remains.lacks_edits)
                && (newest <= from(base) || is_whole(base) && !self.progress.may_lack_last_edits);
            let is_better = match fault {
                Fault::Empty if base.is_none() && is_whole(base) => return Ok(()),
                Fault::Empty => base.is_some(),
                Fault::HalfReplaced => base.is_some() || is_whole(base) || self.consent.edits,
                Fault::Gap(after) => has_all && after < from(base),
                Fault::Stale => has_all && is_whole(base),
            };
            if !is_better {
                continue;
            }
            let replaced = ReplacedCatalog {
                last: base.map(|it| it.last),
                pieces_loaded: 0,
                is_done: base.is_none(),
                fleet_through: earlier
                    .as_ref()
                    .map_or(vouched, |it| it.fleet_through)
                    .min(from(base)),
                gap: whole.last_gap_up_to(from(base)),
            };
            let Some(snapshot) = base else {
                tell("Replaying every edit since the cluster began, in place of the ledger's catalog".into());
                self.empty(remains, replaced, from(base), whole).await?;
                return Ok(());
            };
            let name = format!("the catalog's snapshot of {}", snapshot.from);
            let Some(pieces) = snapshot.pieces(|id| whole.snapshots.pieces.get(&id)) else {
                continue;
            };
            if !is_whole(base) && !self.consent.edits {
                tell(format!(
                    "With --abandon-edits it would begin at {name}, and lack only later edits"
                ));
                break;
            }
            let loaded = earlier
                .as_ref()
                .filter(|it| !it.is_done && it.last == replaced.last)
                .map(|it| it.pieces_loaded);
            let pieces = &pieces[loaded.unwrap_or(0) as usize..];
            if let Err(why) = read(&client, pieces).try_for_each(async |_| Ok(())).await {
                tell(format!("Can't read {name}: {why:#}"));
                continue;
            }
            tell(format!("Beginning at {name}"));
            if loaded.is_none() {
                self.empty(remains, replaced, snapshot.from, whole).await?;
            }
            let mut pieces = pin!(read(&client, pieces));
            while let Some(piece) = pieces.try_next().await.context("run it again to go on")? {
                remains.load_piece(piece, self.progress).await?;
            }
            let later = whole.snapshots.found_late.iter().filter(|(row, _)| *row > snapshot.from);
            let found_late = Vec::from_iter(later.map(|(_, rows)| rows.clone()));
            remains.end_snapshot(snapshot, &found_late, self.progress).await?;
            return Ok(());
        }
        anyhow::ensure!(
            fault != Fault::HalfReplaced,
            "an earlier run has begun to load a snapshot of the catalog, and none will do now. Look at \
             the nodes' disks and run it again, or restore a backup"
        );
        Ok(())
    }

    /// Names the ledger's own edits that go with its catalog, since no node has them.
    async fn empty(
        &self,
        remains: &mut Remains,
        replaced: ReplacedCatalog,
        from: RowId,
        whole: &Record,
    ) -> Result<()> {
        let mut after = from;
        while let own @ [.., last] = &remains.edits_after(after).await?[..] {
            for Row { id, outcomes, .. } in own.iter().filter(|row| !whole.has(row.id)) {
                for what in outcomes.iter().filter_map(conflicts::about) {
                    (self.consent.tell)(format!(
                        "Skipping an edit of {what} at {id}, which was never confirmed"
                    ));
                }
            }
            after = last.id;
        }
        Ok(remains.empty_catalog(replaced, from, self.progress).await?)
    }

    /// It reads from every node that has anything.
    fn client(&self, remains: &Remains) -> Result<Arc<Client>> {
        let fleet =
            fleet::recover(self.nodes, self.progress, remains, self.settings, self.secrets, 0)?;
        let (client, access) = (Client::new(self.network.clone(), &[], 1 << 30), Arc::default());
        let (commit_number, fleet) = (fleet.commit_number, Arc::new(fleet.to_read(remains.now)));
        client.assume(View { commit_number, fleet, access });
        Ok(client)
    }
}

fn read(client: &Arc<Client>, pieces: &[&Piece]) -> impl Stream<Item = Result<PieceBody>> + use<> {
    let read = |piece: &&Piece| {
        let (client, stripes) = (client.clone(), piece.stripes.clone());
        async move { Ok(encoding::decode(&client.read_stripes(&stripes).await?)?) }
    };
    stream::iter(Vec::from_iter(pieces.iter().map(read))).buffered(PIECES_AT_ONCE)
}
