//! AES-256-GCM, under a key that has one use and so can count its nonces.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

pub type Tag = [u8; 16];

pub struct Cipher(LessSafeKey);

fn nonce(number: u64) -> Nonce {
    let mut bytes = [0; 12];
    bytes[..8].copy_from_slice(&number.to_le_bytes());
    Nonce::assume_unique_for_key(bytes)
}

impl Cipher {
    pub fn new(key: &[u8; 32]) -> Cipher {
        Cipher(LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key).expect("it has 32 bytes")))
    }

    /// No two messages under one key may have the same number.
    pub fn encrypt(&self, number: u64, bytes: &mut [u8]) -> Tag {
        let tag = self.0.seal_in_place_separate_tag(nonce(number), Aad::empty(), bytes);
        tag.expect("far under 64 GB").as_ref().try_into().expect("GCM's tag has 16 bytes")
    }

    /// If the tag is wrong, so are the bytes that it leaves.
    #[must_use]
    pub fn decrypt(&self, number: u64, bytes: &mut [u8], tag: &Tag) -> bool {
        self.0.open_in_place_separate_tag(nonce(number), Aad::empty(), tag, bytes).is_ok()
    }

    /// The same, into a buffer of the same length.
    #[must_use]
    pub fn decrypt_to(&self, number: u64, bytes: &[u8], tag: &Tag, to: &mut [u8]) -> bool {
        self.0.open_separate_gather(nonce(number), Aad::empty(), bytes, tag, to).is_ok()
    }
}
