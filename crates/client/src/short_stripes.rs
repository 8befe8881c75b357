//! What becomes of a slow upload's bytes, when the gateway can't hold a whole stripe of them.
//!
//! They are saved as a short stripe. But a blob has only so many stripes, so one that may be large
//! keeps few of those. The others are [parked](Parked), and later make a full stripe together.

use std::sync::Arc;

use bytes::Bytes;
use erasure::Fold;
use futures::{StreamExt, TryStreamExt, stream};
use protocol::{Blob, CertifiedStripe};

use crate::{Client, Result, deliver::Delivery, saving::Saving, session::Claim};

/// How many stripes a blob of unknown size may spend on being cut short. With a last one for each of
/// 10,000 parts, that leaves 45,000 full ones, which is over 1 TB.
const SPARE: usize = 10_000;

/// Most uploads in parts have fewer than this, each of a stripe at most. Those parts share the spare ones.
const FIRST_PARTS: u32 = 1000;

/// Parked stripes that are read back at once.
const READ_AT_ONCE: usize = 8;

/// How often an upload in one request may be cut short for good. Fails if it is too large for any blob.
pub fn cuts_for_blob(len: Option<u64>, capacity: usize) -> Result<usize> {
    let Some(len) = len else { return Ok(SPARE) };
    // Its last may have only the manifest.
    let stripes = len.div_ceil(capacity as u64) as usize + 1;
    Blob::check_stripe_count(stripes)?;
    Ok(Blob::MOST_STRIPES - stripes)
}

pub fn cuts_for_part(number: u32, len: u64, capacity: usize) -> usize {
    if number <= FIRST_PARTS && len <= capacity as u64 { SPARE / FIRST_PARTS as usize } else { 0 }
}

/// The beginning of a stripe's data, which waits on the nodes. Dropping it makes garbage of that.
pub struct Parked {
    pub claim: Claim,
    pub saving: Saving,
    len: usize,
    /// Of the bytes as they arrived.
    fold: Fold,
}

impl Parked {
    pub fn new(client: &Arc<Client>) -> Parked {
        let (claim, saving) = (client.session.begin_upload(None), Saving::new(client));
        Parked { claim, saving, len: 0, fold: Fold::default() }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn push(
        &mut self,
        len: usize,
        fold: Fold,
        delivery: impl Future<Output = Result<Delivery>> + Send + 'static,
    ) {
        self.fold ^= fold.at(self.len);
        self.len += len;
        self.saving.begin(delivery, false);
    }

    /// Gives what has been `stored`, followed by the `rest`, and the fold of all.
    pub async fn join(
        self,
        client: &Arc<Client>,
        stored: Vec<CertifiedStripe>,
        (rest, fold): (Vec<Bytes>, Fold),
    ) -> Result<(Vec<Bytes>, Fold)> {
        let read = |it: CertifiedStripe| client.clone().read(it, 0..it.stripe.data_len as usize);
        let mut data = stream::iter(stored).map(read).buffered(READ_AT_ONCE).try_concat().await?;
        data.extend(rest);
        Ok((data, self.fold ^ fold.at(self.len)))
    }
}

#[cfg(test)]
mod tests {
    use protocol::{Code, Stripe, catalog::Multipart};

    use super::*;

    const TERABYTE: u64 = 1_000_000_000_000;

    #[test]
    fn a_terabyte_fits_however_it_is_sent_and_however_often_it_is_cut() {
        for code in [Code::grid(1000, 100, 5), Code::red_stuff(1000, 100), Code::grid(10, 2, 5)] {
            let capacity = Stripe::capacity(code.unwrap());
            let full = |len: u64| len.div_ceil(capacity as u64) as usize;
            for len in [None, Some(TERABYTE)] {
                assert!(
                    full(TERABYTE) + cuts_for_blob(len, capacity).unwrap() < Blob::MOST_STRIPES
                );
            }
            // Some small parts, and then the rest in equal ones that each waste most of a stripe.
            for (small, of_size) in [(0, 0), (1000, 5 << 20), (5000, 1), (9800, 8 << 20)] {
                let large =
                    (TERABYTE - small * of_size) / (u64::from(Multipart::MOST_PARTS) - small);
                let stripes = (1..=Multipart::MOST_PARTS).map(|number| {
                    let len = if u64::from(number) <= small { of_size } else { large };
                    len as usize / capacity + 1 + cuts_for_part(number, len, capacity)
                });
                assert!(stripes.sum::<usize>() < Blob::MOST_STRIPES);
            }
            assert!(cuts_for_blob(Some(2 * TERABYTE), capacity).is_err());
        }
    }
}
