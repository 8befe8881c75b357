//! Live stripes, and who owns each.

use protocol::{
    CertifiedStripe, ContentId, Lease, MultipartId, Session, Stripe, StripeId, UploadId,
};

use crate::{Error, Prefetch, Result, Txn, decode, encode, sql::sql, stripe_key};

/// What keeps a stripe live.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Owner {
    Upload(UploadId),
    Blob(ContentId),
    Multipart(MultipartId),
    /// Ledger recovery found it in no blob, or in several. It is never dropped.
    Nobody,
}

impl Owner {
    /// The same in every version. It sorts a session's uploads together.
    pub fn key(self) -> Vec<u8> {
        match self {
            Owner::Upload(UploadId { session, serial }) => {
                [&[0][..], &session.0.to_be_bytes(), &serial.to_be_bytes()].concat()
            }
            Owner::Blob(id) => [&[1][..], &id.0].concat(),
            Owner::Multipart(id) => [&[2][..], &id.0].concat(),
            Owner::Nobody => vec![3],
        }
    }

    pub(crate) fn from_key(key: &[u8]) -> Result<Owner> {
        let upload =
            |both: u128| UploadId { session: Session((both >> 64) as u64), serial: both as u64 };
        let owner = match key {
            [0, id @ ..] => id.try_into().ok().map(|id| upload(u128::from_be_bytes(id)).into()),
            [1, id @ ..] => id.try_into().ok().map(|id| Owner::Blob(ContentId(id))),
            [2, id @ ..] => id.try_into().ok().map(|id| Owner::Multipart(MultipartId(id))),
            [3] => Some(Owner::Nobody),
            _ => None,
        };
        owner.ok_or_else(|| Error::Unusable("a stripe has an unknown kind of owner".into()))
    }
}

impl From<UploadId> for Owner {
    fn from(upload: UploadId) -> Owner {
        Owner::Upload(upload)
    }
}

impl Prefetch {
    pub fn stripes_of(owner: Owner) -> Prefetch {
        let select = "SELECT certified, id FROM stripes WHERE owner = $1";
        Prefetch::keyed("stripes", sql!(select, owner.key()))
    }

    pub fn uploads_of(session: Session) -> Prefetch {
        let [first, last] = [0, u64::MAX].map(|serial| Owner::from(UploadId { session, serial }));
        let select = "SELECT DISTINCT owner, 0 FROM stripes WHERE owner BETWEEN $1 AND $2";
        Prefetch::broad("stripes", sql!(select, first.key(), last.key()))
    }
}

impl Txn {
    pub async fn is_live(&mut self, id: StripeId) -> Result<bool> {
        Ok(self.lease(Lease::of(id)).await?.is_some_and(|(row, _)| row.live.contains(id.number)))
    }

    pub async fn add_stripe(&mut self, owner: Owner, certified: &CertifiedStripe) -> Result<()> {
        let (id, bytes) = (certified.stripe.id, self.stored_len(&certified.stripe));
        let (key, row) = (stripe_key(id), encode(certified));
        self.db
            .write_row(sql!("INSERT INTO stripes VALUES ($1, $2, $3)", key, owner.key(), &row[..]))
            .amend(&Prefetch::stripes_of(owner), |rows| rows.push((row, key)));
        self.change_lease(Lease::of(id), |row| {
            row.live.insert(id.number);
            row.bytes += bytes;
        })
        .await
    }

    /// Makes a live stripe garbage, as soon as its lease has closed.
    pub async fn drop_stripe(&mut self, stripe: &Stripe) -> Result<()> {
        let key = stripe_key(stripe.id);
        self.db.write(sql!("DELETE FROM stripes WHERE id = $1", key));
        self.strike_from_lease(stripe).await
    }

    async fn strike_from_lease(&mut self, stripe: &Stripe) -> Result<()> {
        let (id, bytes) = (stripe.id, self.stored_len(stripe));
        self.change_lease(Lease::of(id), |row| {
            row.dropped = row.dropped.saturating_add(row.live.remove(id.number).into());
            row.bytes -= bytes;
        })
        .await
    }

    pub async fn stripes_of(&mut self, owner: Owner) -> Result<Vec<CertifiedStripe>> {
        self.db
            .read(Prefetch::stripes_of(owner))
            .await?
            .iter()
            .map(|(row, _)| decode(row))
            .collect()
    }

    /// Says how many they were.
    pub async fn drop_stripes_of(&mut self, owner: Owner) -> Result<usize> {
        let owned = self.stripes_of(owner).await?;
        self.fetch_leases(owned.iter().map(|s| Lease::of(s.stripe.id)).collect()).await?;
        self.db
            .write_keys(sql!("DELETE FROM stripes WHERE owner = $1", owner.key()))
            .amend(&Prefetch::stripes_of(owner), Vec::clear);
        for certified in &owned {
            self.strike_from_lease(&certified.stripe).await?;
        }
        Ok(owned.len())
    }

    pub fn transfer_stripes(&mut self, from: Owner, to: Owner) {
        self.changes();
        let update = sql!("UPDATE stripes SET owner = $2 WHERE owner = $1", from.key(), to.key());
        let (mut known, to) = (self.db.write_keys(update), Prefetch::stripes_of(to));
        let mut moved = None;
        known.amend(&Prefetch::stripes_of(from), |rows| moved = Some(std::mem::take(rows)));
        match moved {
            Some(moved) => known.amend(&to, |rows| rows.extend(moved)),
            None => known.forget(&to),
        }
    }

    /// The session's uploads that own any stripe.
    pub async fn uploads_of(&mut self, session: Session) -> Result<Vec<UploadId>> {
        let mut uploads = vec![];
        for (owner, _) in self.db.read(Prefetch::uploads_of(session)).await? {
            if let Owner::Upload(upload) = Owner::from_key(owner)? {
                uploads.push(upload);
            }
        }
        Ok(uploads)
    }

    fn stored_len(&self, stripe: &Stripe) -> u64 {
        stripe.layout(self.fleet().code).stored_len() as u64
    }
}
