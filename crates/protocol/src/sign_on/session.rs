//! A [person's](crate::sign_on) token of some hours. It says whose it is and when it ends, under a MAC by the
//! join secret, so any gateway can check it with no issuer and no ledger.

use crate::{
    Access, AccessKey, Grant, Secret, Secrets, TokenHash, access_key::SHOWN, fixity::Date,
};

/// No other token begins so.
const MARK: &str = "s-";

pub struct Session {
    person: TokenHash,
    ends: Date,
    /// Of both of those, and of the revisions whose revocation ends it.
    digest: TokenHash,
}

impl Session {
    pub fn is_its_token(token: &str) -> bool {
        token.starts_with(MARK)
    }

    fn name(&self) -> String {
        hex::encode_upper([&self.person.0[..SHOWN], &self.ends.0.to_be_bytes()].concat())
    }

    fn mac(&self, secret: &Secret) -> blake3::Hash {
        blake3::keyed_hash(&secret.derive("shardtide 1 session"), &self.digest.0)
    }

    pub fn token(&self, secret: &Secret) -> String {
        format!("{MARK}{}-{}", self.name(), self.mac(secret))
    }

    pub fn key(&self, secret: &Secret) -> AccessKey {
        let key = AccessKey::of(self.digest, secret);
        AccessKey { access_key: self.name() + &key.access_key[2 * SHOWN..], ..key }
    }
}

impl Access {
    /// Unless that person is shut out.
    pub fn session(&self, person: TokenHash, ends: Date) -> Option<Session> {
        self.unchecked_session(person, ends).filter(|_| self.has(person))
    }

    fn unchecked_session(&self, person: TokenHash, ends: Date) -> Option<Session> {
        let admission = self.tokens.get(&person)?.person.as_ref()?.admission;
        let parts =
            [&person.0[..], &admission.0, &self.issuer.as_ref()?.revision.0, &ends.0.to_be_bytes()];
        let digest = TokenHash(blake3::derive_key("shardtide 1 session", &parts.concat()));
        Some(Session { person, ends, digest })
    }

    /// The one that a token or a key with this beginning claims to be.
    pub(crate) fn claimed_session(&self, name: &str) -> Option<Session> {
        let ends = u64::from_str_radix(name.get(2 * SHOWN..2 * SHOWN + 16)?, 16).ok()?;
        self.unchecked_session(self.token_like(name)?, Date(ends))
    }

    fn genuine_session(&self, token: &str, secrets: &Secrets) -> Option<Session> {
        let (name, mac) = token.strip_prefix(MARK)?.split_once('-')?;
        let (session, mac) = (self.claimed_session(name)?, blake3::Hash::from_hex(mac).ok()?);
        // Hashes are compared in constant time.
        let is_genuine = secrets.accepted().iter().any(|it| session.mac(it) == mac);
        (is_genuine && session.name() == name).then_some(session)
    }

    /// Gives its person, and their grant with its own expiry.
    pub fn check_session(&self, token: &str, secrets: &Secrets) -> Option<(TokenHash, Grant)> {
        self.grant_for(&self.genuine_session(token, secrets)?)
    }

    pub(crate) fn grant_for(&self, session: &Session) -> Option<(TokenHash, Grant)> {
        let grant = Grant { expires: Some(session.ends), ..self.grant_of(session.person)? };
        Some((session.person, grant))
    }

    pub fn has_ended_session(&self, token: &str, secrets: &Secrets) -> bool {
        self.genuine_session(token, secrets).is_some_and(|it| !self.has(it.person))
    }

    /// For a request's own token and grant.
    pub fn key_of(&self, token: TokenHash, grant: &Grant, secret: &Secret) -> Option<AccessKey> {
        match grant.person {
            Some(_) => Some(self.session(token, grant.expires?)?.key(secret)),
            None => Some(AccessKey::of(token, secret)),
        }
    }
}
