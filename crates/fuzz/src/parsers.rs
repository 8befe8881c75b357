//! Reading the same bytes as everything that comes off a socket or out of a file.

use std::any::type_name;

use protocol::{
    Access, Call, Certificate, CertifiedStripe, ContentId, Grant, Manifest, RpcError, Secrets,
    StripeId, StripeNumber, StripeSet, encoding, fleet::Fleet, to_coordinator,
};
use serde::{Serialize, de::DeserializeOwned};
use wire::head;

use crate::each_call;

/// Panics if any parser does, or accepts a value that doesn't survive being written and read.
pub fn parse(bytes: &[u8]) {
    macro_rules! both_ways {
        ($($role:ident: $($call:ty),*;)*) => {$($(
            message::<$call>(bytes);
            message::<Result<<$call as Call>::Reply, RpcError>>(bytes);
        )*)*};
    }
    each_call!(both_ways);
    binary::<Manifest>(bytes);

    // The ledger's rows.
    binary::<Fleet>(bytes);
    binary::<Access>(bytes);
    binary::<CertifiedStripe>(bytes);
    binary::<Vec<StripeId>>(bytes);
    if let Some(set) = binary::<StripeSet>(bytes) {
        let other: StripeSet = (0..100_000).step_by(3).take(100).map(StripeNumber).collect();
        assert_eq!((&set - &other).len() + (&set & &other).len(), set.len());
        assert!(set.iter().take(1000).is_sorted_by(|a, b| a < b));
    }

    // What people send.
    json::<Grant>(bytes);
    json::<to_coordinator::Advance>(bytes);
    json::<to_coordinator::Retire>(bytes);
    if let Some(certificate) = json::<Certificate>(bytes) {
        let verifies = certificate.verify(&[certificate.key]).is_ok();
        assert_eq!(verifies, certificate == crate::seeds::certificate());
    }
    if let Ok(text) = str::from_utf8(bytes) {
        assert!(text.parse::<ContentId>().is_err() || text.len() == 64);
        match text.parse::<Secrets>() {
            Ok(secrets) => assert!(text.to_lowercase().contains(&secrets.current().reveal())),
            Err(why) => assert!(text.len() < 64 || !why.to_string().contains(text)),
        }
    }
}

/// Parts of messages are stored too, so each is read in both encodings.
fn message<T: Serialize + DeserializeOwned>(bytes: &[u8]) {
    binary::<T>(bytes);
    match head::decode::<T>(bytes) {
        Ok(message) => {
            let written = head::encode(&message);
            assert_eq!(head::encode(&head::decode::<T>(&written).unwrap()), written);
        }
        // As when a part of it is flattened or untagged.
        Err(postcard::Error::WontImplement) => panic!("{} can't be sent", type_name::<T>()),
        Err(_) => {}
    }
}

fn binary<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let written = encoding::encode(&encoding::decode::<T>(bytes).ok()?);
    let again = encoding::decode(&written).unwrap();
    assert_eq!(encoding::encode(&again), written);
    Some(again)
}

fn json<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let written = serde_json::to_vec(&serde_json::from_slice::<T>(bytes).ok()?).unwrap();
    Some(serde_json::from_slice(&written).unwrap())
}
