//! Encrypting a page of the [record of edits](crate::edits), whose rows have names and content IDs.
//!
//! Its rows become one: `salt ‖ ciphertext of the rows ‖ tag`.

use serde::{Deserialize, Serialize};
use serde_bytes::{ByteBuf, Bytes};

use crate::{
    ContentId, encoding,
    keys::{DataKey, KeyId},
    ledger_row::LedgerRow,
    removals,
};

const PURPOSE: &str = "shardtide 1 page key";

/// All that a node can tell of such a page's rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Encryption {
    pub key: KeyId,
    /// The blobs that lose a name or a hold in them, [disguised](removals::disguise). `None` if some row
    /// couldn't be read.
    pub removed: Option<Vec<ContentId>>,
}

pub fn encrypt(rows: &[LedgerRow], key: &DataKey) -> (Vec<u8>, Encryption) {
    let removed = rows.iter().try_fold(vec![], |mut all, row| {
        all.extend(row.removed()?.iter().map(|&it| removals::disguise(it, Some(key))));
        Some(all)
    });
    let mut bytes = Vec::with_capacity(rows.iter().map(|it| it.bytes().len() + 4).sum());
    encoding::append(&Vec::from_iter(rows.iter().map(|it| Bytes::new(it.bytes()))), &mut bytes);
    let salt = key.salt(&bytes);
    let tag = key.cipher(PURPOSE, &salt).encrypt(0, &mut bytes);
    ([&salt[..], &bytes, &tag].concat(), Encryption { key: key.id(), removed })
}

pub fn decrypt(row: &[u8], key: &DataKey) -> Option<Vec<Vec<u8>>> {
    let (salt, rest) = row.split_first_chunk()?;
    let (bytes, tag) = rest.split_last_chunk()?;
    let mut bytes = bytes.to_vec();
    key.cipher(PURPOSE, salt).decrypt(0, &mut bytes, tag).then_some(())?;
    Some(
        encoding::decode::<Vec<ByteBuf>>(&bytes).ok()?.into_iter().map(ByteBuf::into_vec).collect(),
    )
}
