//! Filling a ledger with blobs, by `COPY`, with the rows that uploads would have left.

use std::ops::Range;

use anyhow::Result;
use ledger::Owner;
use protocol::{
    CertifiedStripe, Code, ContentId, Epoch, Extent, Lease, Root, Shard, ShardSet, Stripe,
    StripeId, StripeSet, Volume, encoding,
};
use serde::Serialize;
use sqlx::{Connection, PgConnection, query, query_scalar};

const CONNECTIONS: u64 = 8;

pub fn blob_id(serial: u64) -> ContentId {
    ContentId(blake3::hash(&serial.to_le_bytes()).into())
}

#[derive(Clone, Copy)]
pub struct Filling {
    pub code: Code,
    pub volumes: u64,
    pub stripes_each: u64,
}

impl Filling {
    /// Adds the blobs with these serial numbers, under closed leases above all that there are.
    pub async fn add(self, url: &str, blobs: Range<u64>) -> Result<()> {
        let mut db = PgConnection::connect(url).await?;
        let first_block: i64 =
            query_scalar("SELECT coalesce(max(id & 4294967295) + 1, 0) FROM leases")
                .fetch_one(&mut db)
                .await?;
        let per_block = self.volumes * u64::from(Lease::EXTENTS);
        let first_stripe = first_block as u64 * per_block;
        let count = blobs.end - blobs.start;
        let copiers = (0..CONNECTIONS).map(|nth| {
            let (from, to) = (count * nth / CONNECTIONS, count * (nth + 1) / CONNECTIONS);
            let serials = blobs.start + from..blobs.start + to;
            tokio::spawn(self.copy(url.into(), serials, first_stripe + from * self.stripes_each))
        });
        for copier in copiers.collect::<Vec<_>>() {
            copier.await??;
        }

        // Old leases were last changed long ago, each with its own commit number.
        let stripes = count * self.stripes_each;
        let stored = self.stripe(0).layout(self.code).stored_len() as u64;
        let mut leases = Rows::default();
        for start in (first_stripe..first_stripe + stripes).step_by(per_block as usize) {
            let end = (start + per_block).min(first_stripe + stripes);
            for first in start..end.min(start + self.volumes) {
                let ids = (first..end).step_by(self.volumes as usize).map(|at| self.stripe(at).id);
                let live: StripeSet = ids.map(|id| id.number).collect();
                let Lease { volume, block } = Lease::of(self.stripe(first).id);
                let bytes = live.len() * stored;
                leases.add(&[
                    &key(volume, block),
                    &live.to_bytes(),
                    &int(bytes),
                    &int(1),
                    &int(0),
                    &int(live.len()),
                ]);
            }
        }
        leases
            .copy(
                &mut db,
                "COPY leases (id, live, bytes, commit_number, dropped, live_stripes) FROM STDIN (FORMAT binary)",
            )
            .await?;
        query("UPDATE head SET blobs = blobs + $1").bind(count as i64).execute(&mut db).await?;
        query("ANALYZE").execute(&mut db).await?;
        Ok(())
    }

    /// Stripes go to the volumes in turn.
    fn stripe(self, at: u64) -> Stripe {
        let (volume, number) =
            (Volume((at % self.volumes) as u16), Extent(at / self.volumes).stripe(0));
        let data_len = Stripe::capacity(self.code) as u32;
        let root = Root(blake3::hash(&at.to_be_bytes()).into());
        Stripe { id: StripeId { volume, number }, root, data_len, manifest_len: 0 }
    }

    async fn copy(self, url: String, serials: Range<u64>, mut next_stripe: u64) -> Result<()> {
        let mut db = PgConnection::connect(&url).await?;
        let shards: ShardSet = (0..self.code.shards() as u16).map(Shard).collect();
        for batch in serials.collect::<Vec<_>>().chunks(2000) {
            let (mut stripes, mut blobs, mut holds) = <(Rows, Rows, Rows)>::default();
            for id in batch.iter().copied().map(blob_id) {
                let (owner, mut order, mut size) = (Owner::Blob(id).key(), vec![], 0);
                for stripe in
                    (next_stripe..).take(self.stripes_each as usize).map(|at| self.stripe(at))
                {
                    let row = CertifiedStripe { stripe, epoch: Epoch(1), shards: shards.clone() };
                    stripes.add(&[
                        &int(u64::from(stripe.id.volume.0) << 50 | stripe.id.number.0),
                        &owner,
                        &encode(&row),
                    ]);
                    order.push(stripe.id);
                    size += u64::from(stripe.data_len);
                }
                next_stripe += self.stripes_each;
                blobs.add(&[&id.0, &int(size), &encode(&order), &int(0)]);
                holds.add(&[&id.0, b"editor"]);
            }
            stripes
                .copy(&mut db, "COPY stripes (id, owner, certified) FROM STDIN (FORMAT binary)")
                .await?;
            blobs
                .copy(&mut db, "COPY blobs (id, size, stripes, kept) FROM STDIN (FORMAT binary)")
                .await?;
            holds.copy(&mut db, "COPY holds (blob, holder) FROM STDIN (FORMAT binary)").await?;
        }
        Ok(())
    }
}

/// In PostgreSQL's binary format for `COPY`.
#[derive(Default)]
struct Rows(Vec<u8>);

impl Rows {
    fn add(&mut self, columns: &[&[u8]]) {
        self.0.extend((columns.len() as u16).to_be_bytes());
        for column in columns {
            self.0.extend((column.len() as u32).to_be_bytes());
            self.0.extend(*column);
        }
    }

    async fn copy(self, db: &mut PgConnection, statement: &str) -> Result<()> {
        let mut copy = db.copy_in_raw(statement).await?;
        copy.send([&b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0"[..], &self.0, &[0xff; 2]].concat())
            .await?;
        copy.finish().await?;
        Ok(())
    }
}

fn int(value: u64) -> [u8; 8] {
    value.to_be_bytes()
}

fn key(volume: Volume, number: u32) -> [u8; 8] {
    int(u64::from(volume.0) << 32 | u64::from(number))
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    encoding::encode(value)
}
