//! Encrypts the spool's lines, which have names and content IDs.
//!
//! The keys come from the join secrets, since a gateway closes its last file before it has any data key.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use base64::{Engine, prelude::BASE64_STANDARD};
use protocol::Secrets;

type Salt = [u8; 24];

#[derive(Clone)]
pub struct LineKeys(Vec<[u8; 32]>);

/// Each line has a key of its own, so one nonce does for all.
fn cipher(key: &[u8; 32], salt: &Salt) -> (LessSafeKey, Nonce) {
    let key = UnboundKey::new(&AES_256_GCM, blake3::keyed_hash(key, salt).as_bytes());
    (LessSafeKey::new(key.expect("it has 32 bytes")), Nonce::assume_unique_for_key([0; 12]))
}

impl LineKeys {
    pub fn new(secrets: &Secrets) -> LineKeys {
        LineKeys(secrets.accepted().iter().map(|it| it.derive("shardtide 1 reads")).collect())
    }

    pub fn encrypt(&self, mut line: Vec<u8>) -> String {
        let salt: Salt = rand::random();
        let (key, nonce) = cipher(&self.0[0], &salt);
        key.seal_in_place_append_tag(nonce, Aad::empty(), &mut line).expect("far under 64 GB");
        BASE64_STANDARD.encode([&salt[..], &line].concat())
    }

    pub fn decrypt(&self, line: &[u8]) -> Option<Vec<u8>> {
        let line = BASE64_STANDARD.decode(line).ok()?;
        let (salt, sealed) = line.split_first_chunk()?;
        self.0.iter().find_map(|key| {
            let (key, nonce) = cipher(key, salt);
            Some(key.open_in_place(nonce, Aad::empty(), &mut sealed.to_vec()).ok()?.to_vec())
        })
    }

    #[cfg(test)]
    pub fn of(keys: &[u8]) -> LineKeys {
        LineKeys(keys.iter().map(|&it| [it; 32]).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_is_read_while_its_secret_is_accepted() {
        let line = LineKeys::of(&[1]).encrypt(b"reels/master".into());
        assert_eq!(LineKeys::of(&[2, 1]).decrypt(line.as_bytes()).unwrap(), b"reels/master");
        assert_eq!(LineKeys::of(&[2]).decrypt(line.as_bytes()), None);
    }
}
