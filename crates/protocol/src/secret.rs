//! The join secret, from which every key in a cluster is derived.

use std::{fmt, str::FromStr};

/// Whoever knows it is a member of the cluster.
#[derive(Clone, PartialEq, Eq)]
pub struct Secret(pub [u8; 32]);

impl Secret {
    /// The key for one use, which tells nothing of the keys for others.
    pub fn derive(&self, purpose: &str) -> [u8; 32] {
        blake3::derive_key(purpose, &self.0)
    }

    /// The secret as its file holds it.
    pub fn reveal(&self) -> String {
        hex::encode(self.0)
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}

/// The secret that a process uses, then any others that it accepts during a rotation.
#[derive(Clone, Debug)]
pub struct Secrets(Vec<Secret>);

impl Secrets {
    pub fn current(&self) -> &Secret {
        &self.0[0]
    }

    pub fn accepted(&self) -> &[Secret] {
        &self.0
    }
}

impl From<Secret> for Secrets {
    fn from(secret: Secret) -> Secrets {
        Secrets(vec![secret])
    }
}

#[derive(Debug, thiserror::Error)]
#[error("a secret file holds one secret a line, each 64 hexadecimal digits")]
pub struct BadSecret;

impl FromStr for Secrets {
    type Err = BadSecret;

    fn from_str(text: &str) -> Result<Secrets, BadSecret> {
        let parse = |line| hex::FromHex::from_hex(line).map(Secret).map_err(|_| BadSecret);
        let secrets = text.split_whitespace().map(parse).collect::<Result<Vec<_>, _>>()?;
        if secrets.is_empty() { Err(BadSecret) } else { Ok(Secrets(secrets)) }
    }
}
