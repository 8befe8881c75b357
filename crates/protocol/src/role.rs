//! Roles, the rights that each has, and the scopes in which it may have them.

use std::{fmt, str::FromStr};

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{Error, IntoDeserializer},
};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Read,
    Write,
    Admin,
    Add,
    Operator,
    /// From version 13, as are those after it.
    Monitor,
    Upload,
    Audit,
    /// That of a token which has only what its groups give it.
    None,
}

/// What a request needs of a role.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Right {
    /// To see the state of the cluster.
    Observe,
    /// To see the state of a blob.
    Inspect,
    /// To see that a bucket exists.
    Locate,
    /// To see names, in events and in reports of fixity.
    List,
    Read,
    Add,
    /// To overwrite and to delete.
    Write,
    Operate,
    /// To see who may do what, and where each request came from.
    Audit,
    Administer,
}

impl Right {
    pub const ALL: [Right; 10] = {
        use Right::*;
        [Observe, Inspect, Locate, List, Read, Add, Write, Operate, Audit, Administer]
    };
}

impl Role {
    pub const NAMES: [&str; 9] =
        ["read", "upload", "add", "write", "audit", "monitor", "operator", "admin", "none"];

    pub fn has(self, right: Right) -> bool {
        use Right::*;
        match self {
            Role::Read => matches!(right, Observe | Inspect | Locate | List | Read),
            Role::Upload => matches!(right, Observe | Inspect | Locate | Add),
            Role::Add => right == Add || Role::Read.has(right),
            Role::Write => right == Write || Role::Add.has(right),
            Role::Audit => matches!(right, Observe | Inspect | Locate | List | Audit),
            Role::Operator => matches!(right, Observe | Inspect | Operate),
            Role::Monitor => matches!(right, Observe),
            Role::Admin => true,
            Role::None => false,
        }
    }

    pub fn takes_scopes(self) -> bool {
        self.has(Right::Locate) && self != Role::Admin
    }

    /// A program that doesn't know a token's role can't read the list of tokens at all.
    pub fn is_known_to_version_12(self) -> bool {
        matches!(self, Role::Read | Role::Write | Role::Admin | Role::Add | Role::Operator)
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&format!("{self:?}").to_lowercase())
    }
}

impl FromStr for Role {
    type Err = serde::de::value::Error;

    fn from_str(text: &str) -> Result<Role, Self::Err> {
        Role::deserialize(text.into_deserializer())
    }
}

pub(crate) const TAKES_NO_SCOPE: &str =
    "only the roles read, upload, add, write and audit can have a scope";

/// `BUCKET`, or `BUCKET/PREFIX` for the keys that begin so.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(try_from = "String")]
pub struct Scope(String);

impl Scope {
    pub fn bucket_and_prefix(&self) -> (&str, &str) {
        self.0.split_once('/').unwrap_or((&self.0, ""))
    }

    pub(crate) fn text_len(&self) -> usize {
        self.0.len()
    }
}

impl TryFrom<String> for Scope {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Scope, &'static str> {
        let scope = Scope(text.strip_prefix("s3://").map(String::from).unwrap_or(text));
        let (bucket, prefix) = scope.bucket_and_prefix();
        let is_legal = |it| matches!(it, b'a'..=b'z' | b'0'..=b'9' | b'.' | b'-');
        if !(3..=63).contains(&bucket.len()) || !bucket.bytes().all(is_legal) {
            Err("a scope is BUCKET or BUCKET/PREFIX, with a bucket's whole name")
        } else if prefix.len() > 1024 || prefix.contains('\0') {
            Err("a scope's prefix has at most 1,024 bytes, and no NUL")
        } else if prefix.ends_with('*') {
            Err("a scope takes no `*`: it covers every key that begins with its prefix")
        } else {
            Ok(scope)
        }
    }
}

impl FromStr for Scope {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Scope, &'static str> {
        text.to_owned().try_into()
    }
}

impl fmt::Display for Scope {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// `ROLE:SCOPE`, or `ROLE:*` for everything.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Permit {
    pub role: Role,
    /// With none it covers every bucket and every blob.
    pub scope: Option<Scope>,
}

impl FromStr for Permit {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Permit, &'static str> {
        let (role, scope) =
            text.split_once(':').ok_or("write ROLE:BUCKET, ROLE:BUCKET/PREFIX or ROLE:*")?;
        let role = role.parse().ok().filter(|&it| it != Role::None);
        let role: Role = role
            .ok_or("the roles are read, upload, add, write, audit, monitor, operator and admin")?;
        match scope {
            "*" => Ok(Permit { role, scope: None }),
            _ if !role.takes_scopes() => Err(TAKES_NO_SCOPE),
            _ => Ok(Permit { role, scope: Some(scope.parse()?) }),
        }
    }
}

impl fmt::Display for Permit {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}:{}", self.role, self.scope.as_ref().map_or("*", |it| &it.0))
    }
}

impl Serialize for Permit {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { to.collect_str(self) } else { Permit::serialize(self, to) }
    }
}

impl<'de> Deserialize<'de> for Permit {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Permit, D::Error> {
        match from.is_human_readable() {
            true => String::deserialize(from)?.parse().map_err(D::Error::custom),
            false => Permit::deserialize(from),
        }
    }
}

/// Where a request needs its right.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reach {
    Anywhere,
    /// In any part of this bucket.
    Bucket(String),
    /// For a bucket's keys that begin so.
    Keys(String, String),
    Everywhere,
}

impl Reach {
    pub fn keys(bucket: &str, prefix: &str) -> Reach {
        Reach::Keys(bucket.into(), prefix.into())
    }

    /// All that a scope covers.
    pub fn of(scope: Option<&Scope>) -> Reach {
        scope.map(Scope::bucket_and_prefix).map_or(Reach::Everywhere, |it| Reach::keys(it.0, it.1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_permit_says_where_it_holds_and_never_means_everything_by_omission() {
        for text in ["write:reels/day:1/", "audit:*", "admin:*", "upload:inbox"] {
            assert_eq!(text.parse::<Permit>().unwrap().to_string(), text);
        }
        for wrong in ["write", "write:", ":reels", "none:*", "admin:reels", "Write:*", "read:r*"] {
            assert!(wrong.parse::<Permit>().is_err(), "{wrong}");
        }
        assert!(Role::NAMES.iter().all(|it| it.parse::<Role>().unwrap().to_string() == *it));
    }
}
