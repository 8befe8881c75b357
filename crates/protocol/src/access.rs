//! Who may use the HTTP API, and for what.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Refusal;

/// Each role may do all that the ones before it may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Read,
    Write,
    Admin,
}

/// All that the cluster keeps of a token. Tokens are random, so a fast hash is enough.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TokenHash([u8; 32]);

impl TokenHash {
    pub fn of(token: &str) -> TokenHash {
        TokenHash(blake3::derive_key("shardtide 1 token", token.as_bytes()))
    }
}

/// What a token stands for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub name: String,
    pub role: Role,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access {
    tokens: BTreeMap<TokenHash, Grant>,
}

impl Access {
    pub fn check(&self, token: &str) -> Option<&Grant> {
        self.tokens.get(&TokenHash::of(token))
    }

    pub fn grants(&self) -> impl Iterator<Item = &Grant> {
        self.tokens.values()
    }

    pub fn grant(&mut self, token: TokenHash, grant: Grant) -> Result<(), Refusal> {
        if self.tokens.iter().any(|(hash, other)| other.name == grant.name && *hash != token) {
            let why = format!("a token is already called {}; revoke it first", grant.name);
            return Err(Refusal::Invalid(why));
        }
        self.tokens.insert(token, grant);
        Ok(())
    }

    pub fn revoke(&mut self, name: &str) -> Result<(), Refusal> {
        let revoked = self.tokens.extract_if(.., |_, grant| grant.name == name).next();
        revoked.map(drop).ok_or_else(|| Refusal::Invalid(format!("no token is called {name}")))
    }
}
