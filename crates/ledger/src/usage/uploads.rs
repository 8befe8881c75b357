//! What an upload in parts is charged. It has a row of its own, so that its end needn't read its parts.

use protocol::{
    ClusterVersion, MultipartId,
    usage::{Charge, Payer, State},
};
use serde::{Deserialize, Serialize};

use crate::{Prefetch, Result, Txn, encode, sql::sql};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UploadCharge {
    pub(super) payer: Payer,
    pub(super) bytes: u64,
}

impl UploadCharge {
    pub(super) fn charge(self) -> Charge {
        self.payer.charge(State::Unfinished, self.bytes)
    }
}

impl Prefetch {
    pub fn upload_charge(id: MultipartId) -> Prefetch {
        let select = "SELECT body, 0 FROM upload_charges WHERE multipart = $1";
        Prefetch::keyed("upload_charges", sql!(select, id.0))
    }
}

impl Txn {
    pub(super) async fn upload_charge(
        &mut self,
        id: Option<MultipartId>,
    ) -> Result<Option<UploadCharge>> {
        match id.filter(|_| self.fleet().version >= ClusterVersion::V13) {
            Some(id) => self.value(Prefetch::upload_charge(id)).await,
            None => Ok(None),
        }
    }

    /// Takes what [`Txn::admit_part`] has given, or none for an upload that ends.
    pub async fn charge_upload(
        &mut self,
        id: MultipartId,
        new: Option<UploadCharge>,
    ) -> Result<()> {
        let (old, body) = (self.upload_charge(Some(id)).await?, new.as_ref().map(encode));
        let mut known = match &body {
            Some(body) => {
                let upsert = "INSERT INTO upload_charges VALUES ($1, $2)
                              ON CONFLICT (multipart) DO UPDATE SET body = excluded.body";
                self.db.overwrite_row(1, sql!(upsert, id.0, &body[..]))
            }
            None if old.is_none() => return Ok(()),
            None => {
                self.db.write_keys(sql!("DELETE FROM upload_charges WHERE multipart = $1", id.0))
            }
        };
        known.amend(&Prefetch::upload_charge(id), |rows| {
            *rows = Vec::from_iter(body.map(|it| (it, 0)))
        });
        let charges = old.map(|it| -it.charge()).into_iter().chain(new.map(UploadCharge::charge));
        charges.for_each(|it| self.charges.add(it));
        Ok(())
    }

    /// For a rebuild, which ends them all.
    pub(crate) fn forget_upload_charges(&mut self) {
        self.db.truncate(&["upload_charges"]);
        self.db.write(sql!("UPDATE usage SET unfinished_objects = 0, unfinished_bytes = 0"));
        self.charges.sums.values_mut().for_each(|it| it.unfinished = Default::default());
    }
}
