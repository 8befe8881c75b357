//! Keeping the slices' scrub records, and working out from them when a blob was last checked.

use std::{
    cmp::max_by_key,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::FutureExt;
use ledger::{DatedBlob, Prefetch, Reader};
use protocol::{
    ContentId, Party, RpcError, Volume,
    catalog::{ListObjects, Page},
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
    async fn read(&mut self, id: ContentId) -> ledger::Result<Option<Fixity>> {
        let Some(DatedBlob { blob, certified, checked }) = self.reader.dated_blob(id).await? else {
            return Ok(None);
        };
        let volumes = BTreeSet::from_iter(blob.stripes.iter().map(|it| it.stripe.id.volume));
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
        Ok(Some(Fixity {
            id,
            size: blob.size,
            certified: certified.date,
            last_checked,
            lost: None,
        }))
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
        if let Some(fixity) = self.fixity_reader()?.read(id).await? {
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
        let (mut reader, mut entries) = (self.fixity_reader()?, vec![]);
        for (key, object) in objects.entries {
            let fixity = match object {
                Some(object) => reader.read(object.blob).await?,
                None => None,
            };
            entries.push((key, fixity));
        }
        Ok(Ok(Page { entries, truncated: objects.truncated }))
    }

    fn fixity_reader(&self) -> Result<FixityReader<'_>, RpcError> {
        let fleet = self.with_cache(|cache| cache.view().fleet.clone())?;
        Ok(FixityReader { reader: self.ledger.reader(), fleet, volumes: BTreeMap::new() })
    }
}
