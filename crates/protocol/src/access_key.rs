//! S3's access keys. Every token has one, with the token's role, which dies with the token.
//!
//! Signature V4 needs the secret key itself at the gateway, and a hash won't do. So it is derived
//! from the join secret and the token's hash, and the ledger holds nothing from which to sign.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Access, Grant, Secret, Secrets, TokenHash};

/// How much of the token's hash an access key shows, to find the token by.
pub(crate) const SHOWN: usize = 8;

#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct AccessKey {
    pub access_key: String,
    pub secret_key: String,
}

impl AccessKey {
    /// Each join secret gives another, so during a rotation both work and can be told apart.
    pub fn of(token: TokenHash, secret: &Secret) -> AccessKey {
        let derive = |purpose| *blake3::keyed_hash(&secret.derive(purpose), &token.0).as_bytes();
        let name = [&token.0[..SHOWN], &derive("shardtide 1 access key")[..4]].concat();
        AccessKey {
            access_key: hex::encode_upper(name),
            secret_key: hex::encode(&derive("shardtide 1 secret key")[..20]),
        }
    }
}

impl Access {
    pub fn check_key(
        &self,
        access_key: &str,
        secrets: &Secrets,
    ) -> Option<(AccessKey, TokenHash, Grant)> {
        let token = self.token_like(access_key)?;
        let grant = match self.claimed_session(access_key) {
            Some(session) => self.grant_for(&session)?.1,
            None => self.grant_of(token)?,
        };
        let mut keys = secrets.accepted().iter().filter_map(|it| self.key_of(token, &grant, it));
        let key = keys.find(|key| key.access_key == access_key)?;
        Some((key, token, grant))
    }

    pub(crate) fn token_like(&self, access_key: &str) -> Option<TokenHash> {
        self.tokens.range(hashes_like(access_key)?).next().map(|(&token, _)| token)
    }

    pub fn has_revoked_key(&self, access_key: &str) -> bool {
        hashes_like(access_key).is_some_and(|like| self.revoked.range(like).next().is_some())
    }
}

/// Those that begin as the key does.
fn hashes_like(access_key: &str) -> Option<RangeInclusive<TokenHash>> {
    let [mut least, mut most] = [0, u8::MAX].map(|byte| TokenHash([byte; 32]));
    hex::decode_to_slice(access_key.get(..2 * SHOWN)?, &mut least.0[..SHOWN]).ok()?;
    most.0[..SHOWN].copy_from_slice(&least.0[..SHOWN]);
    Some(least..=most)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Role;

    #[test]
    fn a_key_lasts_while_its_token_and_its_secret_do() {
        let (old, new, token) = (Secret([1; 32]), Secret([2; 32]), TokenHash::of("a token"));
        let rotating: Secrets = format!("{} {}", new.reveal(), old.reveal()).parse().unwrap();
        let mut access = Access::default();
        access.grant(token, Grant::new("ada", Role::Read)).unwrap();

        let (old_key, new_key) = (AccessKey::of(token, &old), AccessKey::of(token, &new));
        assert_ne!(old_key.secret_key, new_key.secret_key);
        for key in [&old_key, &new_key] {
            let (found, _, grant) = access.check_key(&key.access_key, &rotating).unwrap();
            assert_eq!((&found.secret_key, grant.role), (&key.secret_key, Role::Read));
        }
        assert!(access.check_key(&old_key.access_key, &new.into()).is_none());
        assert!(!access.has_revoked_key(&new_key.access_key));
        access.revoke("ada").unwrap();
        assert!(access.has_revoked_key(&new_key.access_key));
        assert!(access.check_key(&new_key.access_key, &rotating).is_none());
    }
}
