//! Putting what was found in the place of the ledger's stripes and blobs. Tokens, names and holds
//! stay, and are then [brought up to date](super::replay).

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use protocol::{
    Access, Blob, CertifiedStripe, CommitNumber, ContentId, Lease, MultipartId, StripeId,
    TokenHash,
    catalog::{Attributes, BlobReferences, Multipart},
    edits::REBUILT,
    fleet::Fleet,
    to_coordinator::View,
};
use serde::Serialize;

use super::{
    Candidate, FoundManifest, LACKS_EDITS, Remains, claims,
    found::{TABLES, mark_taken},
};
use crate::{
    Owner, Result, Text, Txn, blobs::no_stripes, decode, holds::DELETED, leases::LeaseRow,
    sql::sql, statement_batch::parse, txn::Connection,
};

/// An upload expires in one transaction, and editors wait for its lock.
const SPARES_AN_UPLOAD: usize = 1024;

/// All that describes stripes or nodes, or work that was under way. A blob's row stays until it is
/// replaced or pruned, since only that knows when the blob was certified.
const CLEARED: &[&str] = &[
    "stripes",
    "extents",
    "leases",
    "plain_leases",
    "sessions",
    "multiparts",
    "parts",
    "idempotency_keys",
    "scrubs",
    "fscks",
    "findings",
    "lost_blobs",
];

/// The blobs of one page of manifests.
#[derive(Default)]
pub struct Assembled {
    pub blobs: Vec<Blob>,
    /// Stripes that are in more than one place, since they could not be copied, so that no one blob's deletion may drop them.
    pub shared: BTreeMap<StripeId, CertifiedStripe>,
    /// Stripes that these blobs have taken, and that have duplicates.
    pub chosen: Vec<StripeId>,
}

/// They go only with a rebuild's last transaction, since one that starts over may lack no edit.
pub struct DroppedTokens {
    pub but: BTreeSet<TokenHash>,
    /// No row follows the edits that are missing.
    pub is_gap_open: bool,
    /// The last edits may be missing, which no gap would show.
    pub may_lack_last_edits: bool,
}

/// Each of these methods is one transaction. Where one takes `progress` as a function, that is given
/// what the page came to.
impl Remains {
    /// Marks the ledger as restored, and gives it its new fleet and history. Each run of a rebuild
    /// does this before any of the following.
    pub async fn take_over(
        &mut self,
        fleet: Fleet,
        commit_number: CommitNumber,
        progress: &impl Serialize,
    ) -> Result<()> {
        let (unknown, access) = (CommitNumber(0), Arc::default());
        self.view = Some(View { commit_number: unknown, fleet: Arc::new(fleet.clone()), access });
        let mut txn = self.begin().await?;
        (txn.next_commit, txn.head.restored) = (commit_number, true);
        // So that the marks of the history that was lost are too old to tell, and raise no alarm.
        txn.db.truncate(&["commits"]);
        *txn.fleet_mut() = fleet;
        if self.replaced_catalog.is_some() {
            txn.adopt_replaced_tokens().await?;
        }
        txn.raise_to_oldest_version().await?;
        txn.changes();
        self.commit(txn, progress).await
    }

    /// Every volume's leases will go on from above this block.
    pub async fn clear(&mut self, last_block: u32, progress: &impl Serialize) -> Result<()> {
        let mut txn = self.begin().await?;
        // Release 0.2.0 didn't record what it forgot. The wait for this rebuild must not count.
        let last_event = sql!("SELECT at_ms FROM events ORDER BY id DESC LIMIT 1");
        let ms = txn.db.first(last_event).await?.map_or(0, |(ms,): (i64,)| ms as u64);
        match txn.has_noted_forgotten().await? {
            true => txn.note_forgotten(Duration::from_millis(ms)).await?,
            false => txn.note_forgotten_unrecorded(Duration::from_millis(ms)).await?,
        }
        txn.db.truncate(CLEARED);
        txn.forget_upload_charges();
        txn.count_again();
        txn.db.write(sql!("DELETE FROM documents WHERE name IN ('liveness', 'liveness_version')"));
        (txn.head.blobs, txn.head.bytes) = (0, 0);
        txn.leases.clear();
        let last = txn.fleet().volumes().map(|volume| Lease { volume, block: last_block });
        txn.add_closed_leases(last.collect()).await?;
        self.commit(txn, progress).await
    }

    /// The stripes that these manifests may mean.
    pub async fn candidates(&mut self, manifests: &[FoundManifest]) -> Result<Vec<Candidate>> {
        let (found, mut candidates) = (self.stripes_for(manifests).await?, vec![]);
        let mut txn = self.begin().await?;
        txn.fetch_leases(found.iter().map(|it| Lease::of(it.stripe.id)).collect()).await?;
        for certified in found {
            let is_live = |(row, _): &mut (LeaseRow, bool)| {
                row.live().map(|live| live.contains(certified.stripe.id.number))
            };
            let is_taken = txn.leases.get_mut(&Lease::of(certified.stripe.id)).map(is_live);
            candidates.push(Candidate { is_taken: is_taken.transpose()? == Some(true), certified });
        }
        self.end(txn).await?;
        Ok(candidates)
    }

    /// A rebuild that may lack anybody's hold or name `holds_all`, for them.
    pub async fn add_blobs(
        &mut self,
        blobs: Assembled,
        holds_all: bool,
        progress: &impl Serialize,
    ) -> Result<()> {
        let mut txn = self.begin().await?;
        txn.add_assembled(blobs, holds_all).await?;
        self.commit(txn, progress).await
    }

    /// Has no gateway ever use these stripes' numbers.
    pub async fn reserve(&mut self, stripes: &[StripeId], progress: &impl Serialize) -> Result<()> {
        let mut txn = self.begin().await?;
        txn.add_closed_leases(stripes.iter().map(|&id| Lease::of(id)).collect()).await?;
        self.commit(txn, progress).await
    }

    /// Keeps those of the next stripes that no blob has taken, for as long as any unfinished upload's,
    /// and closes the leases of fragments, which are then only spared. `progress` gets the stripes that
    /// were looked at, the fragments among them, how many were kept, and how many have become fragments
    /// for being on fewer than `least_shards`.
    pub async fn add_spares<P: Serialize>(
        &mut self,
        after: Option<StripeId>,
        limit: usize,
        least_shards: usize,
        progress: impl FnOnce(&[StripeId], &[StripeId], u64, u64) -> P,
    ) -> Result<P> {
        let (ids, rows): (Vec<_>, Vec<_>) =
            self.stripes_after(after, limit).await?.into_iter().unzip();
        let mut txn = self.begin().await?;
        txn.add_closed_leases(ids.iter().map(|&id| Lease::of(id)).collect()).await?;
        let (mut spares, mut fragments, mut weak) = (vec![], vec![], 0);
        for (&id, row) in ids.iter().zip(rows) {
            match row {
                None => fragments.push(id),
                Some(row) if !txn.is_live(id).await? => {
                    let spare: CertifiedStripe = decode(&row)?;
                    if usize::from(spare.shards) >= least_shards {
                        spares.push(spare);
                    } else {
                        fragments.push(id);
                        weak += 1;
                    }
                }
                Some(_) => {}
            }
        }
        for stripes in spares.chunks(SPARES_AN_UPLOAD) {
            txn.add_unfinished_upload(stripes).await?;
        }
        let progress = progress(&ids, &fragments, spares.len() as u64, weak);
        self.commit(txn, &progress).await?;
        Ok(progress)
    }

    /// Of the next blobs, deals with those that have not been recorded since the ledger was cleared:
    /// the nodes no longer have them. One that has a hold or a name is given up, and any other had
    /// been deleted, or was in its grace. Unless the rebuild `lacks_nothing`, a later one may yet find
    /// it. The others are [settled](Txn::settle). `progress` gets the blobs that were looked at, those that
    /// the nodes don't have, and those that they have, but that had been purged.
    pub async fn prune<P: Serialize>(
        &mut self,
        cleared: CommitNumber,
        lacks_nothing: bool,
        after: Option<ContentId>,
        limit: usize,
        progress: impl FnOnce(&[ContentId], &[BlobReferences], &[(ContentId, u64)]) -> P,
    ) -> Result<P> {
        let mut txn = self.begin().await?;
        let (after, mut ids, mut gone) = (after.map_or(vec![], |id| id.0.into()), vec![], vec![]);
        let mut found = vec![];
        let select = "SELECT id, certified FROM blobs WHERE id > $1 ORDER BY id LIMIT $2";
        for (id, certified) in
            txn.db.query::<(Vec<u8>, i64)>(sql!(select, after, limit as i64)).await?
        {
            ids.push(decode(&id)?);
            if CommitNumber(certified as u64) > cleared {
                found.push(decode(&id)?);
                continue;
            }
            let references = txn.references(decode(&id)?).await?;
            let statements: &[_] = if txn.is_referenced(references.id).await? {
                txn.head.blobs += 1;
                txn.head.bytes += references.size;
                &[
                    "UPDATE blobs SET stripes = $2 WHERE id = $1",
                    "INSERT INTO lost_blobs VALUES ($1)",
                ]
            } else {
                &[
                    "INSERT INTO deletions VALUES ($1, $3) ON CONFLICT (blob) DO UPDATE SET since_ms = $3",
                    "DELETE FROM blobs WHERE id = $1",
                ]
            };
            let since_ms = lacks_nothing.then_some(DELETED);
            statements
                .iter()
                .for_each(|&it| txn.db.write(sql!(it, &id[..], no_stripes(), since_ms)));
            txn.changes();
            gone.push(references);
            txn.db.send_if_long().await?;
        }
        let purged = txn.settle(&found).await?;
        let progress = progress(&ids, &gone, &purged);
        self.commit(txn, &progress).await?;
        Ok(progress)
    }

    /// Lets coordinators serve the ledger, with the fleet that is made for the ledger's time now.
    /// The `command` becomes its event. Gives for how long it keeps what no blob needs, and its tokens.
    pub async fn finish(
        mut self,
        fleet: impl FnOnce(Duration) -> Fleet,
        lacks_edits: Option<&String>,
        dropped: Option<DroppedTokens>,
        command: String,
    ) -> Result<(Duration, Arc<Access>)> {
        let mut txn = self.begin().await?;
        let lost = txn.db.first(sql!("SELECT count(*) FROM lost_blobs")).await?;
        let (lost_blobs, now) = (lost.map_or(0, |(count,): (i64,)| count as u64), txn.now());
        *txn.fleet_mut() = Fleet { lost_blobs, spared_since: now, ..fleet(now) };
        txn.raise_to_oldest_version().await?;
        txn.raise_grace_to_least().await?;
        txn.restore_maintenance().await?;
        if let Some(times) = lacks_edits {
            txn.set_document(LACKS_EDITS, times).await?;
        }
        if let Some(DroppedTokens { but, is_gap_open, may_lack_last_edits }) = dropped {
            txn.access_mut().keep_only(&but);
            let newest = txn.newest_edit().await?.unwrap_or_default();
            // A row that follows none shows the gap to any later rebuild.
            let previous = if is_gap_open { newest.next(self.earliest_date()) } else { newest };
            txn.record_tokens(previous, may_lack_last_edits).await?;
        }
        txn.record_rebuild(command).await?;
        txn.end_with_snapshots().await?;
        txn.count_usage(Txn::COUNTED_AT_ONCE).await?;
        // The spares wait from now, as the fragments do.
        txn.db.write(sql!("UPDATE multiparts SET touched_ms = $1", txn.ms_ago(Duration::ZERO)));
        let kept_for = txn.retention().await?.abandon_after();
        txn.db.write(sql!("DROP INDEX IF EXISTS found_by_root"));
        txn.db.truncate(TABLES);
        txn.db.truncate(claims::TABLES);
        txn.db.truncate(&["event_folders"]);
        txn.db.write(sql!("DELETE FROM documents WHERE name = 'rebuild'"));
        txn.note(protocol::catalog::Note::of_rebuild(), &now);
        txn.head.restored = false;
        txn.changes();
        txn.commit().await.map(|(_, update)| (kept_for, update.view.access))
    }

    pub(super) async fn begin(&mut self) -> Result<Txn> {
        let (db, view) = (Connection::new(self.take_db()), self.view.clone());
        let view = view.expect("the rebuild has taken the ledger over");
        let mut txn =
            Txn::begin(&self.database, db, view, self.commit_number.into(), vec![]).await?;
        self.check_alone(&mut txn.db).await?;
        (txn.outcomes, txn.reported_date) = (None, self.date);
        Ok(txn)
    }

    pub(super) async fn commit(&mut self, mut txn: Txn, progress: &impl Serialize) -> Result<()> {
        txn.db.write(self.save(progress));
        self.end(txn).await
    }

    pub(super) async fn end(&mut self, txn: Txn) -> Result<()> {
        let (connection, update) = txn.commit().await?;
        (self.db, self.view) = (Some(connection.into_inner()), Some(update.view));
        self.commit_number = update.head.commit_number;
        Ok(())
    }
}

impl Txn {
    /// Those that it doesn't have yet.
    pub(super) async fn add_closed_leases(&mut self, leases: BTreeSet<Lease>) -> Result<()> {
        self.fetch_leases(leases.clone()).await?;
        let commit_number = self.changes();
        for lease in leases {
            self.leases.entry(lease).or_insert((LeaseRow::empty(lease, None, commit_number), true));
        }
        Ok(())
    }

    /// Gives these stripes to a multipart upload that nobody can name, so that they expire with it.
    async fn add_unfinished_upload(&mut self, stripes: &[CertifiedStripe]) -> Result<()> {
        let id = MultipartId(rand::random());
        self.begin_multipart(&Multipart {
            id,
            name: None,
            began: self.date(),
            attributes: Attributes::default(),
            algorithm: None,
            composite: false,
            began_in: Default::default(),
            by: None,
        });
        let count = "UPDATE multiparts SET stripes = $2 WHERE id = $1";
        self.db.write(sql!(count, id.0, stripes.len() as i64));
        self.add_stripes(Owner::Multipart(id), stripes).await?;
        self.db.send_if_long().await
    }

    async fn add_assembled(
        &mut self,
        Assembled { blobs, shared, chosen }: Assembled,
        holds_all: bool,
    ) -> Result<()> {
        let delete = "DELETE FROM blobs WHERE id = $1 RETURNING certified_ms";
        let old_rows =
            self.db.exchange(blobs.iter().map(|blob| sql!(delete, blob.id.0)).collect()).await?;
        for (blob, old_row) in blobs.iter().zip(old_rows) {
            self.add_blob_row(blob);
            if let Some((ms,)) = parse::<(i64,)>(&old_row)?.pop() {
                self.db.write(sql!(
                    "UPDATE blobs SET certified_ms = $2 WHERE id = $1",
                    blob.id.0,
                    ms
                ));
            }
            if holds_all {
                self.add_hold(blob.id, Text::new(REBUILT)?).await?;
            }
        }
        let stripes = blobs.iter().flat_map(|blob| &blob.stripes);
        self.add_closed_leases(stripes.map(|it| Lease::of(it.stripe.id)).collect()).await?;
        for blob in &blobs {
            let mut own = blob.stripes.clone();
            own.retain(|certified| !shared.contains_key(&certified.stripe.id));
            self.add_stripes(Owner::Blob(blob.id), &own).await?;
            self.db.send_if_long().await?;
        }
        for (id, certified) in shared {
            match self.is_live(id).await? {
                true => self.disown(id).await?,
                false => self.add_stripes(Owner::Nobody, &[certified]).await?,
            }
        }
        chosen.into_iter().for_each(|id| self.db.write(mark_taken(id)));
        Ok(())
    }
}
