//! Live stripes, and who owns each.

use protocol::{
    CertifiedStripe, ContentId, Lease, MultipartId, Session, Stripe, StripeId, UploadId,
};
use serde::{Deserialize, Serialize};
use sqlx::{AnyConnection, query, query_scalar};

use crate::{Result, Txn, decode, encode, key};

/// What keeps a stripe live. The encoding sorts a session's uploads together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Owner {
    Upload(UploadId),
    Blob(ContentId),
    Multipart(MultipartId),
    /// A rebuild found it in no blob, or in several. It is never dropped.
    Nobody,
}

impl From<UploadId> for Owner {
    fn from(upload: UploadId) -> Owner {
        Owner::Upload(upload)
    }
}

pub async fn owned_by(db: &mut AnyConnection, owner: Owner) -> Result<Vec<CertifiedStripe>> {
    let rows: Vec<Vec<u8>> = query_scalar("SELECT certified FROM stripes WHERE owner = $1")
        .bind(encode(&owner))
        .fetch_all(db)
        .await?;
    rows.iter().map(|row| decode(row)).collect()
}

pub async fn find(db: &mut AnyConnection, id: StripeId) -> Result<Option<CertifiedStripe>> {
    let row: Option<Vec<u8>> = query_scalar("SELECT certified FROM stripes WHERE id = $1")
        .bind(key(id.volume, id.number))
        .fetch_optional(db)
        .await?;
    row.as_deref().map(decode).transpose()
}

impl Txn {
    pub async fn is_live(&mut self, id: StripeId) -> Result<bool> {
        Ok(self.lease(Lease::of(id)).await?.is_some_and(|(row, _)| row.live.contains(id.number)))
    }

    pub async fn add_stripe(&mut self, owner: Owner, certified: &CertifiedStripe) -> Result<()> {
        let (id, bytes) = (certified.stripe.id, self.stored_len(&certified.stripe));
        query("INSERT INTO stripes VALUES ($1, $2, $3)")
            .bind(key(id.volume, id.number))
            .bind(encode(&owner))
            .bind(encode(certified))
            .execute(&mut self.db)
            .await?;
        self.change_lease(Lease::of(id), |row| {
            row.live.insert(id.number);
            row.bytes += bytes;
        })
        .await
    }

    /// Makes a live stripe garbage, as soon as its lease has closed.
    pub async fn drop_stripe(&mut self, stripe: &Stripe) -> Result<()> {
        query("DELETE FROM stripes WHERE id = $1")
            .bind(key(stripe.id.volume, stripe.id.number))
            .execute(&mut self.db)
            .await?;
        self.strike_from_lease(stripe).await
    }

    async fn strike_from_lease(&mut self, stripe: &Stripe) -> Result<()> {
        let (id, bytes) = (stripe.id, self.stored_len(stripe));
        self.change_lease(Lease::of(id), |row| {
            row.live.remove(id.number);
            row.bytes -= bytes;
        })
        .await
    }

    pub async fn stripes_of(&mut self, owner: Owner) -> Result<Vec<CertifiedStripe>> {
        owned_by(&mut self.db, owner).await
    }

    /// Says how many they were.
    pub async fn drop_stripes_of(&mut self, owner: Owner) -> Result<usize> {
        let rows: Vec<Vec<u8>> =
            query_scalar("DELETE FROM stripes WHERE owner = $1 RETURNING certified")
                .bind(encode(&owner))
                .fetch_all(&mut self.db)
                .await?;
        for row in &rows {
            self.strike_from_lease(&decode::<CertifiedStripe>(row)?.stripe).await?;
        }
        Ok(rows.len())
    }

    pub async fn transfer_stripes(&mut self, from: Owner, to: Owner) -> Result<()> {
        self.changes();
        query("UPDATE stripes SET owner = $2 WHERE owner = $1")
            .bind(encode(&from))
            .bind(encode(&to))
            .execute(&mut self.db)
            .await?;
        Ok(())
    }

    /// The session's uploads that own any stripe.
    pub async fn uploads_of(&mut self, session: Session) -> Result<Vec<UploadId>> {
        let first = encode(&Owner::Upload(UploadId { session, serial: 0 }));
        let beyond = [&first[..first.len() - 1], &[0xff; 10]].concat();
        let owners: Vec<Vec<u8>> =
            query_scalar("SELECT DISTINCT owner FROM stripes WHERE owner >= $1 AND owner < $2")
                .bind(first)
                .bind(beyond)
                .fetch_all(&mut self.db)
                .await?;
        let mut uploads = vec![];
        for owner in owners {
            if let Owner::Upload(upload) = decode(&owner)? {
                uploads.push(upload);
            }
        }
        Ok(uploads)
    }

    fn stored_len(&self, stripe: &Stripe) -> u64 {
        stripe.layout(self.fleet().code).stored_len() as u64
    }
}
