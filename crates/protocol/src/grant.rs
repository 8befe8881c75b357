//! What a token may do: its role, its scopes and its expiry.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::ToSchema;

use crate::{ClusterVersion, EventCursor, RpcError, fixity::Date};

/// Each request compares its name with them all.
const MOST_SCOPES: usize = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Read,
    Write,
    Admin,
    Add,
    Operator,
    /// From version 13.
    Monitor,
}

/// What a request needs of a role.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Right {
    /// To see the state of the cluster.
    Observe,
    /// To see the state of a blob.
    Inspect,
    Read,
    Add,
    /// To overwrite and to delete.
    Write,
    Operate,
    Administer,
}

impl Role {
    pub fn has(self, right: Right) -> bool {
        use Right::*;
        match self {
            Role::Read => matches!(right, Observe | Inspect | Read),
            Role::Add => matches!(right, Observe | Inspect | Read | Add),
            Role::Write => matches!(right, Observe | Inspect | Read | Add | Write),
            Role::Operator => matches!(right, Observe | Inspect | Operate),
            Role::Monitor => matches!(right, Observe),
            Role::Admin => true,
        }
    }

    /// A program that doesn't know a token's role can't read the list of tokens at all.
    pub fn check_known_at(self, version: ClusterVersion) -> Result<(), RpcError> {
        if self == Role::Monitor && version < ClusterVersion::V13 {
            return Err(RpcError::invalid(
                "the role monitor takes `shardtide upgrade --finish` first",
            ));
        }
        Ok(())
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&format!("{self:?}").to_lowercase())
    }
}

/// `BUCKET`, or `BUCKET/PREFIX` for the keys that begin so.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(try_from = "String")]
pub struct Scope(String);

impl Scope {
    pub fn bucket_and_prefix(&self) -> (&str, &str) {
        self.0.split_once('/').unwrap_or((&self.0, ""))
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

/// What a token stands for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self")]
pub struct Grant {
    pub name: String,
    pub role: Role,
    /// With none it covers every bucket and every blob.
    #[serde(default)]
    pub scopes: Vec<Scope>,
    #[serde(default)]
    pub expires: Option<Date>,
    /// The last event before a scoped token was made. The ledger fills it in.
    #[serde(skip)]
    pub made_after: Option<EventCursor>,
    /// How long it may lock a version for compliance, whatever the bucket's default. Null for a role that
    /// has no use for it, and for a token from before version 12, which only a bucket's default limits.
    #[serde(default)]
    pub longest_lock_seconds: Option<u64>,
}

impl Grant {
    /// With no scope and no expiry.
    pub fn new(name: impl Into<String>, role: Role) -> Grant {
        Grant {
            name: name.into(),
            role,
            scopes: vec![],
            expires: None,
            made_after: None,
            longest_lock_seconds: None,
        }
    }

    pub fn may(&self, right: Right) -> bool {
        self.role.has(right)
    }

    /// Whether it can lock a version, but only as far as an admin has chosen.
    fn has_limited_locks(&self) -> bool {
        self.may(Right::Add) && !self.may(Right::Administer)
    }

    /// For a token that is being made.
    pub fn limit_locks(&mut self) -> Result<(), RpcError> {
        if self.has_limited_locks() {
            self.longest_lock_seconds.get_or_insert(0);
        } else if self.longest_lock_seconds.is_some() {
            return Err(RpcError::invalid("only the roles add and write can have a longest lock"));
        }
        Ok(())
    }

    pub fn is_scoped(&self) -> bool {
        !self.scopes.is_empty()
    }

    /// Whether it covers this key, and so all that begin with it. The empty one stands for the bucket.
    pub fn covers(&self, bucket: &str, key: &str) -> bool {
        !self.is_scoped() || self.prefixes_in(bucket).any(|prefix| key.starts_with(prefix))
    }

    /// Whether it covers any of this bucket.
    pub fn sees(&self, bucket: &str) -> bool {
        !self.is_scoped() || self.prefixes_in(bucket).next().is_some()
    }

    fn prefixes_in(&self, bucket: &str) -> impl Iterator<Item = &str> {
        self.scopes
            .iter()
            .map(Scope::bucket_and_prefix)
            .filter(move |it| it.0 == bucket)
            .map(|it| it.1)
    }

    /// For a request that it doesn't cover.
    pub fn refusal(&self) -> String {
        let scopes = Vec::from_iter(self.scopes.iter().take(3).map(|it| format!("s3://{it}")));
        let more = if self.scopes.len() > scopes.len() { " and more" } else { "" };
        format!(
            "that is outside the scope of the token {}, which covers only {}{more}",
            self.name,
            scopes.join(", ")
        )
    }

    pub fn has_expired(&self, now: Date) -> bool {
        self.expires.is_some_and(|expires| expires <= now)
    }

    /// The bytes of its name and its scopes.
    pub(crate) fn text_len(&self) -> usize {
        self.name.len() + self.scopes.iter().map(|it| it.0.len() + 2).sum::<usize>()
    }

    pub(crate) fn check(&self) -> Result<(), RpcError> {
        // Revoking puts the name in a URL's path, and every upload puts it in a row of the ledger.
        let name = &self.name;
        if name.len() > 200 || name.chars().all(|c| c == '.') || name.contains(char::is_control) {
            Err(RpcError::invalid("a token's name must be a short line of text"))
        } else if self.is_scoped() && (self.may(Right::Operate) || !self.may(Right::Read)) {
            Err(RpcError::invalid("only the roles read, add and write can have a scope"))
        } else if self.scopes.len() > MOST_SCOPES {
            Err(RpcError::Invalid(format!("a token has at most {MOST_SCOPES} scopes")))
        } else {
            Ok(())
        }
    }
}

#[derive(Serialize, Deserialize)]
struct StoredGrant {
    name: String,
    terms: Terms,
}

/// Earlier versions have a role here. They would skip a new field, and so take a limited token for
/// an unlimited one, but they refuse a new variant. Any further limit needs a variant too.
#[derive(Serialize, Deserialize)]
enum Terms {
    Read,
    Write,
    Admin,
    Limited {
        role: Role,
        scopes: Vec<Scope>,
        expires: Option<Date>,
        #[serde(default)]
        made_after: Option<EventCursor>,
        /// No earlier version runs beside a token that has it.
        #[serde(default)]
        longest_lock_seconds: Option<u64>,
    },
}

impl Serialize for Grant {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            return Grant::serialize(self, to);
        }
        let Grant { name, role, scopes, expires, made_after, longest_lock_seconds } = self.clone();
        let terms = match (role, &scopes[..], expires, longest_lock_seconds) {
            (Role::Read, [], None, None) => Terms::Read,
            (Role::Write, [], None, None) => Terms::Write,
            (Role::Admin, [], None, None) => Terms::Admin,
            _ => Terms::Limited { role, scopes, expires, made_after, longest_lock_seconds },
        };
        StoredGrant { name, terms }.serialize(to)
    }
}

impl<'de> Deserialize<'de> for Grant {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Grant, D::Error> {
        if from.is_human_readable() {
            return Grant::deserialize(from);
        }
        let StoredGrant { name, terms } = Deserialize::deserialize(from)?;
        Ok(match terms {
            Terms::Read => Grant::new(name, Role::Read),
            Terms::Write => Grant::new(name, Role::Write),
            Terms::Admin => Grant::new(name, Role::Admin),
            Terms::Limited { role, scopes, expires, made_after, longest_lock_seconds } => {
                Grant { name, role, scopes, expires, made_after, longest_lock_seconds }
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::{decode, encode};

    fn scoped(scopes: &[&str]) -> Grant {
        let scopes = scopes.iter().map(|it| it.parse().unwrap()).collect();
        Grant { scopes, ..Grant::new("ada", Role::Write) }
    }

    #[test]
    fn a_scope_has_a_buckets_whole_name_and_the_beginning_of_a_key() {
        let grant = scoped(&["reels/day-1/", "s3://trailers"]);
        assert!(
            grant.covers("reels", "day-1/a") && grant.covers("trailers", "") && grant.sees("reels")
        );
        for (bucket, key) in
            [("reels", "day-1"), ("reels", ""), ("reels-2", "day-1/a"), ("trailers2", "a")]
        {
            assert!(!grant.covers(bucket, key), "{bucket}/{key}");
        }
        for wrong in ["", "/", "/day-1", "*", "reel*", "reels/*", "Reels", "reels/\0"] {
            assert!(wrong.parse::<Scope>().is_err(), "{wrong}");
        }
    }

    #[test]
    fn an_earlier_version_reads_a_grant_exactly_or_not_at_all() {
        #[derive(Serialize, Deserialize)]
        enum EarlierRole {
            Read,
            Write,
            Admin,
        }
        #[derive(Serialize, Deserialize)]
        struct Earlier {
            name: String,
            role: EarlierRole,
        }
        for (role, now) in [
            (EarlierRole::Read, Role::Read),
            (EarlierRole::Write, Role::Write),
            (EarlierRole::Admin, Role::Admin),
        ] {
            let (stored, grant) =
                (encode(&Earlier { name: "ada".into(), role }), Grant::new("ada", now));
            assert_eq!((encode(&grant), decode(&stored).ok()), (stored, Some(grant)));
        }
        let expiring = Grant { expires: Some(Date(7)), ..scoped(&[]) };
        let limited = Grant { made_after: Some(EventCursor([7; 20])), ..scoped(&["reels"]) };
        for grant in [limited, expiring, Grant::new("ada", Role::Add)] {
            assert!(decode::<Earlier>(&encode(&grant)).is_err());
            assert_eq!(decode(&encode(&grant)).ok(), Some(grant));
        }
    }
}
