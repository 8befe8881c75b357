//! The availability certificate: the cluster's signed statement that a blob is saved.

use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{ClusterId, ContentId, Epoch, PublicKey, Quorum, RpcError, Secret, Stripe};

/// A stripe, and the quorum that acknowledged it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CertifiedStripe {
    pub stripe: Stripe,
    pub epoch: Epoch,
    /// How many shards acknowledged it in that epoch.
    pub shards: u16,
}

impl CertifiedStripe {
    /// It has, unless ledger recovery found it on too few shards.
    pub fn has_quorum(&self, quorum: Quorum) -> bool {
        usize::from(self.shards) >= quorum.to_write()
    }
}

/// A blob, as the ledger records it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blob {
    pub id: ContentId,
    pub size: u64,
    pub stripes: Vec<CertifiedStripe>,
}

impl Blob {
    /// Why one that a rebuild has given up can't be had.
    pub const GIVEN_UP: &str = "the ledger was rebuilt without the blob's bytes; unless another \
                                rebuild finds them, upload it again";

    /// A blob is recorded in one transaction and looked up in one answer. In full stripes this is
    /// over a terabyte.
    pub const MOST_STRIPES: usize = 1 << 16;

    pub fn check_stripe_count(stripes: usize) -> Result<(), RpcError> {
        let refusal = || format!("a blob may have at most {} stripes", Blob::MOST_STRIPES);
        if stripes <= Blob::MOST_STRIPES { Ok(()) } else { Err(RpcError::Invalid(refusal())) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Certificate {
    pub id: ContentId,
    pub size: u64,
    pub cluster: ClusterId,
    /// n and f.
    #[schema(value_type = Vec<u16>)]
    pub code: Quorum,
    pub stripes: Vec<CertifiedStripe>,
    pub key: PublicKey,
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    signature: Vec<u8>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadCertificate {
    #[error("the certificate is signed by {0}, which is not this cluster's key")]
    Stranger(PublicKey),
    #[error("the certificate's signature doesn't match: it was altered or forged")]
    Signature,
    #[error("the certificate's stripes lack a quorum, or don't add up to its size")]
    Inconsistent,
}

impl Certificate {
    pub fn verify(&self, trusted: &[PublicKey]) -> Result<(), BadCertificate> {
        if !trusted.contains(&self.key) {
            return Err(BadCertificate::Stranger(self.key));
        }
        if !self.key.has_signed(&self.message(), &self.signature) {
            return Err(BadCertificate::Signature);
        }

        let size: u64 = self.stripes.iter().map(|s| u64::from(s.stripe.data_len)).sum();
        let quorate = self.stripes.iter().all(|s| s.has_quorum(self.code));
        if size != self.size || !quorate {
            return Err(BadCertificate::Inconsistent);
        }
        Ok(())
    }

    /// What is signed. Unlike a certificate's encoding, it is the same in every version.
    fn message(&self) -> Vec<u8> {
        let Certificate { id, size, cluster, code, stripes, key, signature: _ } = self;
        let mut message = [&b"shardtide 2 certificate"[..], &id.0, &cluster.0, &key.0].concat();
        let numbers = [*size, code.shards() as u64, code.tolerance() as u64];
        message.extend(numbers.into_iter().flat_map(u64::to_le_bytes));
        for CertifiedStripe { stripe, epoch, shards } in stripes {
            message.extend(stripe.canonical());
            message.extend(epoch.0.to_le_bytes());
            message.extend(shards.to_le_bytes());
        }
        message
    }
}

impl PublicKey {
    pub(crate) fn has_signed(self, message: &[u8], signature: &[u8]) -> bool {
        let check = || {
            let signature = Signature::from_slice(signature)?;
            VerifyingKey::from_bytes(&self.0)?.verify_strict(message, &signature)
        };
        check().is_ok()
    }
}

/// Signs certificates, and the record of edits.
pub struct Notary(SigningKey);

impl Notary {
    pub fn new(secret: &Secret) -> Notary {
        Notary(SigningKey::from_bytes(&secret.derive("shardtide 1 certificate key")))
    }

    pub fn public_key(&self) -> PublicKey {
        PublicKey(self.0.verifying_key().to_bytes())
    }

    pub fn sign(&self, cluster: ClusterId, code: Quorum, blob: Blob) -> Certificate {
        let Blob { id, size, stripes } = blob;
        let key = self.public_key();
        let unsigned = Certificate { id, size, cluster, code, stripes, key, signature: vec![] };
        Certificate { signature: self.signature(&unsigned.message()), ..unsigned }
    }

    pub(crate) fn signature(&self, message: &[u8]) -> Vec<u8> {
        self.0.sign(message).to_bytes().into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Sealed, StripeId, StripeNumber, Volume};

    fn signed(secret: u8, shards: u16) -> Certificate {
        let stripe = Sealed::new(vec![1; 5], None)
            .named(StripeId { volume: Volume(1), number: StripeNumber(3) });
        let stripes = vec![CertifiedStripe { stripe, epoch: Epoch(2), shards }];
        let blob = Blob { id: ContentId([7; 32]), size: 5, stripes };
        Notary::new(&Secret([secret; 32])).sign(
            ClusterId([9; 16]),
            Quorum::new(10, 2).unwrap(),
            blob,
        )
    }

    #[test]
    fn changing_any_digit_spoils_it() {
        let certificate = signed(1, 8);
        let text = serde_json::to_vec(&certificate).unwrap();
        let holds = |text: &[u8]| {
            serde_json::from_slice::<Certificate>(text)
                .is_ok_and(|read| read.verify(&[certificate.key]).is_ok())
        };
        assert!(holds(&text));
        for at in (0..text.len()).filter(|&at| text[at].is_ascii_digit()) {
            let mut altered = text.clone();
            altered[at] ^= 1;
            assert!(!holds(&altered), "{}", String::from_utf8_lossy(&altered));
        }
    }

    #[test]
    fn it_takes_the_right_key_and_a_quorum() {
        let (key, forged) = (signed(1, 8).key, signed(2, 8));
        assert_eq!(forged.verify(&[key]), Err(BadCertificate::Stranger(forged.key)));
        assert_eq!(Certificate { key, ..forged }.verify(&[key]), Err(BadCertificate::Signature));
        assert_eq!(signed(1, 7).verify(&[key]), Err(BadCertificate::Inconsistent));
    }
}
