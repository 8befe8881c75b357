//! The join secret, from which every key in a cluster is derived, and the nodes' own secrets.

use std::{fmt, str::FromStr};

use ed25519_dalek::SigningKey;

use crate::{NodeIdentity, Pass, PublicKey};

/// The join secret, or one node's own.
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

    /// The seed of the Ed25519 key that its holder shows in TLS.
    pub fn link_seed(&self) -> [u8; 32] {
        self.derive("shardtide wire membership key")
    }

    pub(crate) fn link_key(&self) -> SigningKey {
        SigningKey::from_bytes(&self.link_seed())
    }

    fn public_key(&self) -> PublicKey {
        PublicKey(self.link_key().verifying_key().to_bytes())
    }

    /// A node's own secret, which tells nothing of this one or of another node's.
    pub(crate) fn of_node(&self, node: &NodeIdentity) -> Secret {
        let key = self.derive("shardtide 1 node secret");
        Secret(blake3::keyed_hash(&key, &node.canonical()).into())
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}

/// The secret that a process uses, then any others that it accepts during a rotation.
#[derive(Clone, Debug)]
pub struct Secrets {
    /// Of a node's own there is only the current one.
    accepted: Vec<Secret>,
    /// The public keys of the join secrets that it accepts.
    cluster_keys: Vec<PublicKey>,
    /// Whose they are, unless they are join secrets.
    pass: Option<Pass>,
}

impl Secrets {
    fn of_cluster(accepted: Vec<Secret>) -> Secrets {
        let cluster_keys = accepted.iter().map(Secret::public_key).collect();
        Secrets { accepted, cluster_keys, pass: None }
    }

    pub fn current(&self) -> &Secret {
        &self.accepted[0]
    }

    pub fn accepted(&self) -> &[Secret] {
        &self.accepted
    }

    pub fn cluster_keys(&self) -> &[PublicKey] {
        &self.cluster_keys
    }

    pub fn pass(&self) -> Option<&Pass> {
        self.pass.as_ref()
    }

    /// What a node gets instead of these join secrets.
    pub fn for_node(&self, node: NodeIdentity) -> Secrets {
        let own = self.current().of_node(&node);
        let pass = Some(Pass::sign(node, own.public_key(), self.current()));
        Secrets { accepted: vec![own], cluster_keys: self.cluster_keys.clone(), pass }
    }

    /// As their file holds them.
    pub fn reveal(&self) -> String {
        let secrets = String::from_iter(self.accepted.iter().map(|it| it.reveal() + "\n"));
        let Some(Pass { node: NodeIdentity { name, serial }, signature }) = &self.pass else {
            return secrets;
        };
        let signature = hex::encode(signature);
        let keys = String::from_iter(self.cluster_keys.iter().map(|it| format!("cluster {it}\n")));
        format!("node {name}\nserial {serial}\nsecret {secrets}pass {signature}\n{keys}")
    }

    fn parse_nodes(text: &str) -> Option<Secrets> {
        let mut lines = text.lines().filter(|line| !line.trim().is_empty());
        let mut field = |label| lines.next()?.strip_prefix(label);
        let (name, serial) = (field("node ")?.into(), field("serial ")?.parse().ok()?);
        let own = Secret(hex::FromHex::from_hex(field("secret ")?).ok()?);
        let signature = hex::decode(field("pass ")?).ok()?;
        let pass = Pass { node: NodeIdentity { name, serial }, signature };
        let keys = lines.map(|line| line.strip_prefix("cluster ")?.parse().ok());
        let cluster_keys = keys.collect::<Option<Vec<_>>>()?;
        let is_sound = pass.is_for(own.public_key(), &cluster_keys);
        is_sound.then(|| Secrets { accepted: vec![own], cluster_keys, pass: Some(pass) })
    }
}

impl From<Secret> for Secrets {
    fn from(secret: Secret) -> Secrets {
        Secrets::of_cluster(vec![secret])
    }
}

#[derive(Debug, thiserror::Error)]
pub enum BadSecret {
    #[error("a secret file holds one secret a line, each 64 hexadecimal digits")]
    Join,
    #[error("it is not as `shardtide secret node` made it")]
    Nodes,
}

impl FromStr for Secrets {
    type Err = BadSecret;

    fn from_str(text: &str) -> Result<Secrets, BadSecret> {
        if text.starts_with("node ") {
            return Secrets::parse_nodes(text).ok_or(BadSecret::Nodes);
        }
        let parse = |line| hex::FromHex::from_hex(line).map(Secret).map_err(|_| BadSecret::Join);
        let secrets = text.split_whitespace().map(parse).collect::<Result<Vec<_>, _>>()?;
        if secrets.is_empty() { Err(BadSecret::Join) } else { Ok(Secrets::of_cluster(secrets)) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Serial;

    #[test]
    fn a_nodes_file_has_no_join_secret_and_cannot_be_edited_into_anothers() {
        let (old, new) = (Secret([1; 32]), Secret([2; 32]));
        let join = Secrets::of_cluster(vec![old.clone(), new.clone()]);
        let serial = Serial { date: 5, random: 0xabc };
        let own = join.for_node(NodeIdentity { name: "disk 1".into(), serial });
        let file = own.reveal();
        assert!(!file.contains(&old.reveal()) && !file.contains(&new.reveal()));
        let read: Secrets = file.parse().unwrap();
        assert_eq!((read.current(), read.pass()), (own.current(), own.pass()));
        assert_eq!(read.cluster_keys(), join.cluster_keys());

        for (from, to) in [("disk 1", "disk 2"), ("serial 5", "serial 6")] {
            assert!(file.replace(from, to).parse::<Secrets>().is_err());
        }
        let minted = own.for_node(NodeIdentity { name: "disk 2".into(), serial });
        assert!(minted.reveal().parse::<Secrets>().is_err());
    }
}
