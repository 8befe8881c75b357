//! The two records that make up most of the ledger, and so are packed.

use std::collections::BTreeMap;

use protocol::{CertifiedStripe, Epoch, Extent, Root, Stripe, StripeId, Volume};
use serde::{Deserialize, Serialize};

use crate::{Error, Result, decode, encode};

/// The key of an extent's rows. No lease reaches past these 42 bits.
pub fn extent_key(StripeId { volume, number }: StripeId) -> i64 {
    i64::from(volume.0) << 42 | number.extent().0.min((1 << 42) - 1) as i64
}

/// A row of `stripes` or of `extents`: stripes of one extent, at about 42 bytes each.
#[derive(Serialize, Deserialize)]
pub struct StripeRow {
    volume: Volume,
    extent: Extent,
    /// The place, the root, the lengths of the data and the manifest, the epoch and the shards.
    stripes: Vec<(u8, Root, u32, u32, Epoch, u16)>,
}

impl StripeRow {
    /// One row for each extent that these lie in.
    pub fn fold(stripes: &[CertifiedStripe]) -> Vec<StripeRow> {
        let mut rows = BTreeMap::new();
        for &CertifiedStripe { stripe, epoch, shards } in stripes {
            let Stripe { id: StripeId { volume, number }, root, data_len, manifest_len } = stripe;
            let extent = number.extent();
            let new = || StripeRow { volume, extent, stripes: vec![] };
            let row = rows.entry((volume, extent)).or_insert_with(new);
            row.stripes.push((number.place(), root, data_len, manifest_len, epoch, shards));
        }
        rows.into_values().collect()
    }

    pub fn unfold(self) -> impl Iterator<Item = CertifiedStripe> {
        let StripeRow { volume, extent, stripes } = self;
        stripes.into_iter().map(move |(place, root, data_len, manifest_len, epoch, shards)| {
            let id = StripeId { volume, number: extent.stripe(place) };
            CertifiedStripe { stripe: Stripe { id, root, data_len, manifest_len }, epoch, shards }
        })
    }

    /// The extent's key, and the place of its first stripe.
    pub fn primary_key(&self) -> (i64, i64) {
        let place = self.stripes.first().map_or(0, |stripe| stripe.0);
        let first = StripeId { volume: self.volume, number: self.extent.stripe(place) };
        (extent_key(first), place.into())
    }
}

/// The names of a blob's stripes, in order, at two bytes each.
#[derive(Serialize, Deserialize)]
pub(crate) struct Order {
    extents: Vec<(Volume, Extent)>,
    /// An index into `extents`, and a place.
    stripes: Vec<(usize, u8)>,
}

pub fn encode_order(stripes: impl IntoIterator<Item = StripeId>) -> Vec<u8> {
    let (mut order, mut indexes) = (Order { extents: vec![], stripes: vec![] }, BTreeMap::new());
    for StripeId { volume, number } in stripes {
        let extent = (volume, number.extent());
        let index = *indexes.entry(extent).or_insert_with(|| {
            order.extents.push(extent);
            order.extents.len() - 1
        });
        order.stripes.push((index, number.place()));
    }
    encode(&order)
}

pub fn decode_order(bytes: &[u8]) -> Result<Vec<StripeId>> {
    let Order { extents, stripes } = decode(bytes)?;
    let named = |(index, place): (usize, u8)| {
        let &(volume, extent) = extents.get(index)?;
        Some(StripeId { volume, number: extent.stripe(place) })
    };
    let stripes: Option<_> = stripes.into_iter().map(named).collect();
    stripes.ok_or_else(|| Error::Unusable("a blob's stripe is in none of its extents".into()))
}
