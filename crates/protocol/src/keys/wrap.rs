//! A data key, encrypted for one secret.
//!
//! It goes by X25519, so that a key can be wrapped for a recovery key that lies in a safe. It draws
//! nothing at random: any two coordinators make the same wrap, and whoever has the key can check it.

use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use serde::{Deserialize, Serialize};

use super::{DataKey, KeyId, Rank};
use crate::{
    Secret, Secrets,
    cipher::{Cipher, Tag},
};

/// The public key of a secret. No node is told one, so none can make a wrap that a secret opens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Recipient([u8; 32]);

pub type Fingerprint = [u8; 8];

fn private_key(seed: &[u8; 32]) -> PrivateKey {
    PrivateKey::from_private_key(&X25519, seed).expect("any 32 bytes will do")
}

fn public_key(private: &PrivateKey) -> [u8; 32] {
    let public = private.compute_public_key().expect("it is of X25519");
    public.as_ref().try_into().expect("it has 32 bytes")
}

fn private_key_of(secret: &Secret) -> PrivateKey {
    private_key(&secret.derive("shardtide 1 wrapping key"))
}

impl Recipient {
    pub fn of(secret: &Secret) -> Recipient {
        Recipient(public_key(&private_key_of(secret)))
    }

    pub fn fingerprint(self) -> Fingerprint {
        *blake3::derive_key("shardtide 1 recipient", &self.0).first_chunk().expect("32 bytes")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Wrap {
    pub key: KeyId,
    pub rank: Rank,
    pub to: Fingerprint,
    /// If that is a recovery key: its [`Recipient`], masked by the data key.
    recovery: Option<[u8; 32]>,
    ephemeral: [u8; 32],
    ciphertext: [u8; 32],
    tag: Tag,
    /// Of all the rest, by the data key.
    mac: Tag,
}

impl Wrap {
    /// There is none for the few public keys that are no secret's.
    pub fn new(key: &DataKey, to: Recipient, is_recovery: bool) -> Option<Wrap> {
        let seed =
            key.hash("shardtide 1 wrap's own key", &[&to.0[..], &[is_recovery.into()]].concat());
        let (own, fingerprint) = (private_key(&seed), to.fingerprint());
        let mut wrap = Wrap {
            key: key.id,
            rank: key.rank,
            to: fingerprint,
            recovery: is_recovery.then(|| masked(key, fingerprint, to.0)),
            ephemeral: public_key(&own),
            ciphertext: key.bytes,
            tag: Tag::default(),
            mac: Tag::default(),
        };
        wrap.tag = wrap.cipher(&own, to.0, to)?.encrypt(0, &mut wrap.ciphertext);
        Some(Wrap { mac: wrap.mac_by(key), ..wrap })
    }

    pub fn is_for_recovery(&self) -> bool {
        self.recovery.is_some()
    }

    /// Takes the key that it wraps.
    pub(super) fn recovery_key(&self, key: &DataKey) -> Option<Recipient> {
        Some(Recipient(masked(key, self.to, self.recovery?)))
    }

    pub(super) fn is_made_by(&self, key: &DataKey) -> bool {
        (self.key, self.rank, self.mac) == (key.id, key.rank, self.mac_by(key))
    }

    fn header(&self) -> Vec<u8> {
        let (era, number) = (self.rank.era.to_le_bytes(), self.rank.number.to_le_bytes());
        let recovery = self.recovery.as_ref().map_or(&[][..], |it| it);
        [&self.key.0[..], &era, &number, &self.to, &self.ephemeral, recovery].concat()
    }

    fn mac_by(&self, key: &DataKey) -> Tag {
        let all = [&self.ciphertext[..], &self.tag, &self.header()].concat();
        *key.hash("shardtide 1 wrap's MAC", &all).first_chunk().expect("32 bytes")
    }

    fn cipher(&self, own: &PrivateKey, other: [u8; 32], to: Recipient) -> Option<Cipher> {
        let derive = |shared: &[u8]| {
            Ok(blake3::derive_key("shardtide 1 wrap", &[shared, &to.0, &self.header()].concat()))
        };
        let key = agree(own, UnparsedPublicKey::new(&X25519, other), (), derive);
        Some(Cipher::new(&key.ok()?))
    }
}

/// Undoes itself.
fn masked(key: &DataKey, to: Fingerprint, bytes: [u8; 32]) -> [u8; 32] {
    let mask = key.hash("shardtide 1 recovery key's mask", &to);
    std::array::from_fn(|at| bytes[at] ^ mask[at])
}

/// Opens the wraps that are for any of a process's secrets.
pub struct Unwrapper(Vec<(Recipient, PrivateKey)>);

impl Unwrapper {
    pub fn new(secrets: &Secrets) -> Unwrapper {
        Unwrapper(
            secrets.accepted().iter().map(|it| (Recipient::of(it), private_key_of(it))).collect(),
        )
    }

    pub fn recipients(&self) -> impl Iterator<Item = Recipient> {
        self.0.iter().map(|it| it.0)
    }

    pub fn open(&self, wrap: &Wrap) -> Option<DataKey> {
        let (to, own) = self.0.iter().find(|(it, _)| it.fingerprint() == wrap.to)?;
        let mut bytes = wrap.ciphertext;
        wrap.cipher(own, wrap.ephemeral, *to)?.decrypt(0, &mut bytes, &wrap.tag).then_some(())?;
        Some(DataKey::new(bytes, wrap.rank)).filter(|key| wrap.is_made_by(key))
    }
}
