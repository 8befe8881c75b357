//! Filling the ledger, with no coordinator running.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use futures::FutureExt;
use ledger::{Ledger, Owner, Prefetch, Text, Txn, testing::MadeUpLiveSets};
use protocol::{
    Blob, CertifiedStripe, Epoch, Lease, Session, StripeId, StripeSet, Volume, catalog::Bucket,
    catalog::Retention,
};

use crate::{
    rig::Rig,
    uploads::{BUCKET, GATEWAYS, HOLDER, Leases, SHARE_DELETED, SHARE_WASTED, Upload, averages},
};

const BLOBS_A_TRANSACTION: usize = 250;

/// The blobs that have rows, and each volume's part of them.
#[derive(Default)]
pub struct Filled {
    pub blobs: Vec<Upload>,
    pub stripes: Vec<StripeSet>,
    /// Those of each gateway. They stay open, since a transaction costs more the fuller they are.
    pub leases: [Leases; GATEWAYS],
}

impl Filled {
    /// Records these with the ledger's own code, less those that are wasted. Then it deletes some.
    pub async fn add(&mut self, rig: &Rig, uploads: Vec<Upload>, deleted: f64) -> Result<()> {
        let ledger = Ledger::open(&rig.servers.url(), rig.fleet.clone()).await?;
        self.stripes.resize(rig.fleet.volumes().count(), StripeSet::new());
        let (mut leases, mut doomed) = (std::mem::take(&mut self.leases), vec![]);
        for uploads in uploads.chunks(BLOBS_A_TRANSACTION) {
            leases = ledger.transact(vec![], |txn| renew(txn, leases).boxed()).await?;
            let mut blobs = Vec::from_iter(uploads.iter().map(|it| (*it, blob(*it, &mut leases))));
            blobs.retain(|_| !rand::random_bool(SHARE_WASTED));
            for (upload, blob) in &blobs {
                if rand::random_bool(deleted) {
                    doomed.push(*upload);
                    continue;
                }
                self.blobs.push(*upload);
                for StripeId { volume, number } in blob.stripes.iter().map(|it| it.stripe.id) {
                    self.stripes[volume.index()].insert(number);
                }
            }
            let names = uploads.iter().filter_map(|upload| upload.name());
            let prefetches = names.map(|name| Prefetch::object(&name)).collect();
            ledger.transact(prefetches, |txn| record(txn, blobs).boxed()).await?;
        }
        self.leases = leases;
        let retention = ledger.transact(vec![], |txn| txn.retention().boxed()).await?;
        let set = |to| ledger.transact(vec![], move |txn| txn.set_retention(to).boxed());
        set(Retention { grace_seconds: 0, ..retention }).await?;
        for uploads in doomed.chunks(BLOBS_A_TRANSACTION).map(<[_]>::to_vec) {
            let ids = uploads.iter().map(|upload| upload.id).collect();
            ledger.transact(vec![], |txn| let_go(txn, uploads).boxed()).await?;
            tokio::time::sleep(Duration::from_millis(2)).await;
            ledger.transact(vec![], |txn| txn.delete_blobs(ids).boxed()).await?;
        }
        set(retention).await?;
        rig.servers.execute("VACUUM ANALYZE").await
    }

    /// Adds blobs as the archive's editors upload and delete them.
    pub async fn add_usual(&mut self, rig: &Rig, count: u64) -> Result<()> {
        self.add(rig, (0..count).map(|_| Upload::draw()).collect(), SHARE_DELETED).await
    }
}

/// Adds the live sets of so many blobs, of which a share has been deleted, and no other rows.
pub async fn add_live_sets(rig: &Rig, blobs: u64, deleted: f64) -> Result<()> {
    let ((stripes, extents), volumes) = (averages(), rig.fleet.volumes().count() as u16);
    let live_sets = MadeUpLiveSets {
        volumes,
        extents: (blobs as f64 / (1.0 - SHARE_WASTED) * extents) as u64 / u64::from(volumes),
        share_deleted: 1.0 - (1.0 - SHARE_WASTED) * (1.0 - deleted),
        most_stripes: (2.0 * stripes / extents) as usize - 1,
        // The fleet has room for any number of these.
        stripe_bytes: 1,
    };
    live_sets.add_to(&rig.servers.url()).await?;
    rig.stand_ins.skip_to(rig.servers.number("SELECT commit_number FROM head").await? as u64);
    Ok(())
}

/// Replaces the leases that might not last for another transaction's blobs, and the editors' after.
async fn renew(txn: &mut Txn, mut all: [Leases; GATEWAYS]) -> ledger::Result<[Leases; GATEWAYS]> {
    let volumes = Vec::<Volume>::from_iter(txn.fleet().volumes());
    let spare = (6400 / volumes.len()) as u32;
    for (session, leases) in (0..).map(Session).zip(&mut all) {
        for &volume in &volumes {
            match leases.get(volume) {
                Some((_, taken)) if taken + spare < Lease::EXTENTS => continue,
                Some((old, _)) => txn.close_lease(old).await?,
                None => {}
            }
            leases.add(txn.grant_lease(session, volume).await?.expect("numbers last a century"));
        }
    }
    if txn.buckets().await?.is_empty() {
        txn.create_bucket(&Bucket { name: BUCKET.into(), created: SystemTime::now() }).await?;
    }
    Ok(all)
}

fn blob(upload: Upload, leases: &mut [Leases]) -> Blob {
    let stripes = upload.cut(|gateway| leases[gateway].take()).into_iter();
    let stripes =
        stripes.map(|(_, stripe)| CertifiedStripe { stripe, epoch: Epoch(150), shards: 950 });
    Blob { id: upload.id, size: upload.size, stripes: stripes.collect() }
}

async fn record(txn: &mut Txn, blobs: Vec<(Upload, Blob)>) -> ledger::Result<()> {
    for (_, blob) in &blobs {
        txn.add_stripes(Owner::Blob(blob.id), &blob.stripes).await?;
    }
    for (upload, blob) in &blobs {
        txn.add_blob_row(blob);
        match upload.naming() {
            Some(it) => txn.put_object(&it.name, &it.object, &it.attributes).await?,
            None => txn.add_hold(blob.id, Text::new(HOLDER)?).await?,
        }
    }
    Ok(())
}

async fn let_go(txn: &mut Txn, uploads: Vec<Upload>) -> ledger::Result<()> {
    for upload in uploads {
        match upload.name() {
            Some(name) => _ = txn.delete_object(&name).await?,
            None => txn.drop_holds(upload.id, None).await?,
        }
    }
    Ok(())
}
