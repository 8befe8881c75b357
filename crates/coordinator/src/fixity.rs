//! Keeping the slices' scrub records, and working out from them when a blob was last checked.

use std::{cmp::max_by_key, collections::BTreeMap, sync::Arc};

use futures::FutureExt;
use ledger::{BlobSummary, Prefetch, Reader};
use protocol::{
    ContentId, Party, RpcError, Volume,
    catalog::{ListObjects, Object, Page},
    fixity::{Fixity, GetFixity, ListFixity, Stamp, SyncScrubs, SyncedScrubs, last_checked},
    fleet::Fleet,
};

use crate::{Coordinator, catalog::Reply};

/// Reads blobs' fixity. It reads each volume's scrub records only once.
struct FixityReader<'a> {
    reader: &'a Reader,
    fleet: Arc<Fleet>,
    volumes: BTreeMap<Volume, Stamp>,
}

impl FixityReader<'_> {
    /// Of those that exist.
    async fn read(&mut self, ids: &[ContentId]) -> ledger::Result<BTreeMap<ContentId, Fixity>> {
        let mut found = BTreeMap::new();
        for (id, summary) in self.reader.blob_summaries(ids).await? {
            found.insert(id, self.fixity_of(id, summary).await?);
        }
        Ok(found)
    }

    async fn fixity_of(&mut self, id: ContentId, summary: BlobSummary) -> ledger::Result<Fixity> {
        let BlobSummary { size, volumes, certified, checked, .. } = summary;
        for &volume in &volumes {
            if !self.volumes.contains_key(&volume) {
                let by_scrub = self.reader.oldest_check(volume, self.fleet.code.shards()).await?;
                let by_turns = self.fleet.read_back.checked(volume);
                self.volumes.insert(volume, max_by_key(by_turns, by_scrub, |it| it.commit_number));
            }
        }
        let last_checked =
            last_checked(certified, volumes.iter().map(|volume| self.volumes[volume]), checked);
        // It is for the gateway to ask the nodes.
        Ok(Fixity { id, size, certified: certified.date, last_checked, lost: None })
    }
}

impl Coordinator {
    pub(crate) async fn sync_scrubs(
        self: Arc<Self>,
        SyncScrubs { mut save, load }: SyncScrubs,
        caller: Party,
    ) -> Result<SyncedScrubs, RpcError> {
        if save.len().max(load.len()) > SyncScrubs::MOST_SLICES {
            return Err(RpcError::invalid("that is too many slices for one call"));
        }
        let fleet = self.ledger.cache().view().fleet.clone();
        save.retain(|(slice, _)| {
            let assignment = fleet.assignments(slice.volume).get(slice.shard.index());
            caller.may_act_as(assignment.and_then(|it| fleet.member(it.holder).serial))
        });
        if !save.is_empty() {
            let saved = self.ledger.decide(move |txn| {
                save.iter().for_each(|(slice, record)| txn.save_scrub(*slice, record));
                Ok(())
            });
            saved.await?;
        }
        let mut loaded = vec![];
        for slice in load {
            loaded.extend(self.ledger.reader().scrub(slice).await?.map(|record| (slice, record)));
        }
        Ok(SyncedScrubs { now: self.ledger.date_of_check().into(), loaded })
    }

    pub(crate) async fn fixity(self: Arc<Self>, GetFixity { id }: GetFixity) -> Reply<Fixity> {
        if let Some(fixity) = self.fixity_reader()?.read(&[id]).await?.remove(&id) {
            return Ok(Ok(fixity));
        }
        // Only a transaction proves that there is no such blob (rule 5).
        match self.consult(vec![Prefetch::blob(id)], move |txn| txn.size_of(id).boxed()).await? {
            Ok(_) => Err(RpcError::unavailable("the blob was certified only this moment")),
            Err(absent) => Ok(Err(absent)),
        }
    }

    pub(crate) async fn list_fixity(self: Arc<Self>, call: ListFixity) -> Reply<Page<Fixity>> {
        let mut objects = match self.clone().list_objects(ListObjects(call.walk)).await? {
            Ok(objects) => objects,
            Err(absent) => return Ok(Err(absent)),
        };
        objects.shorten(str::len);
        let ids = objects.entries.iter().filter_map(|(_, it)| Some(it.as_ref()?.blob));
        let ids = Vec::from_iter(ids);
        let found = self.fixity_reader()?.read(&ids).await?;
        let fixity = |object: Option<Object>| found.get(&object?.blob).cloned();
        let entries = objects.entries.into_iter().map(|(key, it)| (key, fixity(it))).collect();
        Ok(Ok(Page { entries, truncated: objects.truncated }))
    }

    fn fixity_reader(&self) -> Result<FixityReader<'_>, RpcError> {
        let fleet = self.with_cache(|cache| cache.view().fleet.clone())?;
        Ok(FixityReader { reader: self.ledger.reader(), fleet, volumes: BTreeMap::new() })
    }
}
