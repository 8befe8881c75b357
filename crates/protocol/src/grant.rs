//! What a token may do: its role in its scopes, what its groups add to that, and its expiry.
//!
//! Every question names a right, since one that a token has in one scope it may lack in another.

use std::net::IpAddr;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::ToSchema;

use crate::{
    AddressRange, EventCursor, Permit, Reach, Revision, Right, Role, RpcError, Scope, fixity::Date,
    role::TAKES_NO_SCOPE, sign_on::Person,
};

/// Of a token or a group. Each request compares its name with them all.
pub const MOST_SCOPES: usize = 100;

pub const MOST_GROUPS: usize = 100;

const MOST_NETWORKS: usize = 100;

/// What a token stands for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self")]
pub struct Grant {
    pub name: String,
    pub role: Role,
    /// Where it has that role. With none it has it for every bucket and every blob.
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
    #[serde(default)]
    pub groups: Vec<String>,
    /// What those allow it, besides its own role: `ROLE:SCOPE`, or `ROLE:*` for everything.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub permits: Vec<Permit>,
    /// `None` until it has lost a right.
    #[serde(skip)]
    pub revision: Option<Revision>,
    /// The last event before it last gained one.
    #[serde(skip)]
    pub widened_after: Option<EventCursor>,
    /// If it is no token's, but that of somebody's sessions.
    #[serde(skip)]
    pub person: Option<Person>,
    /// If there are any, it and its links work only from these, such as `10.2.0.0/16`.
    #[serde(default)]
    #[schema(value_type = Vec<String>)]
    pub networks: Vec<AddressRange>,
    /// The links and forms that its key signs are refused.
    #[serde(default)]
    pub no_links: bool,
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
            groups: vec![],
            permits: vec![],
            revision: None,
            widened_after: None,
            person: None,
            networks: vec![],
            no_links: false,
        }
    }

    /// `None` is an address that isn't known.
    pub fn works_from(&self, address: Option<IpAddr>) -> bool {
        self.networks.is_empty()
            || address.is_some_and(|address| self.networks.iter().any(|it| it.contains(address)))
    }

    /// Whether it works from wherever the other does, and with links if that does.
    pub(crate) fn works_wherever(&self, other: &Grant) -> bool {
        let is_covered = |theirs| self.networks.iter().any(|own| own.covers(theirs));
        let has_all = !other.networks.is_empty() && other.networks.iter().all(is_covered);
        (self.networks.is_empty() || has_all) && (other.no_links || !self.no_links)
    }

    /// Where it has this right. `None` is everywhere.
    pub fn scopes_with(&self, right: Right) -> impl Iterator<Item = Option<&Scope>> {
        let own = self.scopes.iter().map(Some).chain(self.scopes.is_empty().then_some(None));
        let by_groups = self.permits.iter().filter(move |it| it.role.has(right));
        own.filter(move |_| self.role.has(right)).chain(by_groups.map(|it| it.scope.as_ref()))
    }

    /// Whether it has this right anywhere. Even a token that reaches nothing may ask who it is.
    pub fn may(&self, right: Right) -> bool {
        right == Right::Observe || self.scopes_with(right).next().is_some()
    }

    pub fn may_everywhere(&self, right: Right) -> bool {
        self.scopes_with(right).any(|it| it.is_none())
    }

    /// An operator sees those of any blob whose ID it has, and of lost ones.
    pub fn sees_every_name(&self) -> bool {
        self.may_everywhere(Right::List) || self.may(Right::Operate)
    }

    /// Whether it has a right for this key, and so for all that begin with it. The empty one stands for the bucket.
    pub fn covers(&self, right: Right, bucket: &str, key: &str) -> bool {
        self.prefixes_in(right, bucket).any(|prefix| key.starts_with(prefix))
    }

    /// Whether it has it for any of this bucket.
    pub fn sees(&self, right: Right, bucket: &str) -> bool {
        self.prefixes_in(right, bucket).next().is_some()
    }

    fn prefixes_in(&self, right: Right, bucket: &str) -> impl Iterator<Item = &str> {
        let scopes = self.scopes_with(right).map(|it| it.map(Scope::bucket_and_prefix));
        scopes.filter_map(move |it| it.map_or(Some(""), |it| (it.0 == bucket).then_some(it.1)))
    }

    pub fn reaches(&self, right: Right, reach: &Reach) -> bool {
        match reach {
            Reach::Anywhere => self.may(right),
            Reach::Bucket(bucket) => self.sees(right, bucket),
            Reach::Keys(bucket, prefix) => self.covers(right, bucket, prefix),
            Reach::Everywhere => self.may_everywhere(right),
        }
    }

    /// Whether it has every right that the other has, and wherever that has it.
    pub(crate) fn reaches_all_of(&self, other: &Grant) -> bool {
        let has = |right| other.scopes_with(right).all(|it| self.reaches(right, &Reach::of(it)));
        Right::ALL.into_iter().all(has) && other.groups.iter().all(|it| self.groups.contains(it))
    }

    /// Whether it has scopes, or may get some from a group.
    pub fn is_limited_in_reach(&self) -> bool {
        !self.scopes.is_empty() || !self.groups.is_empty() || self.role == Role::None
    }

    /// The last event before it had all its scopes. An earlier one may be of another project's bucket.
    pub fn scoped_after(&self) -> Option<EventCursor> {
        self.made_after.max(self.widened_after)
    }

    /// Whether it may come to lock a version, but only as far as an admin has chosen.
    pub(crate) fn has_limited_locks(&self) -> bool {
        let may_add = self.role.has(Right::Add) || self.role == Role::None;
        self.role != Role::Admin && (may_add || !self.groups.is_empty())
    }

    /// For a token that is being made.
    pub fn limit_locks(&mut self) -> Result<(), RpcError> {
        if self.has_limited_locks() {
            self.longest_lock_seconds.get_or_insert(0);
        } else if self.longest_lock_seconds.is_some() {
            let why = "only the roles upload, add and write can have a longest lock";
            return Err(RpcError::invalid(why));
        }
        Ok(())
    }

    /// Whether version 12 would read it as it is.
    pub fn is_known_to_version_12(&self) -> bool {
        self.role.is_known_to_version_12() && !self.has_new_terms()
    }

    fn has_new_terms(&self) -> bool {
        !self.groups.is_empty()
            || self.revision.is_some()
            || self.widened_after.is_some()
            || self.person.is_some()
            || !self.networks.is_empty()
            || self.no_links
    }

    /// For a request that needs this right where it lacks it.
    pub fn refusal(&self, right: Right) -> String {
        let (name, mut all) = (&self.name, self.scopes_with(right).flatten());
        let scopes = Vec::from_iter(all.by_ref().take(3).map(|it| format!("s3://{it}")));
        let (more, scopes) =
            (if all.next().is_some() { " and more" } else { "" }, scopes.join(", "));
        match &*scopes {
            "" => format!("the token {name} lacks the role that this takes"),
            _ if !self.permits.is_empty() => {
                format!("the token {name} can't do that there, but only in {scopes}{more}")
            }
            _ => format!(
                "that is outside the scope of the token {name}, which covers only {scopes}{more}"
            ),
        }
    }

    pub fn has_expired(&self, now: Date) -> bool {
        self.expires.is_some_and(|expires| expires <= now)
    }

    /// The bytes that it takes in a view, besides its hash.
    pub(crate) fn stored_len(&self) -> usize {
        /// What an expiry or any scope adds.
        const LIMITED: usize = 40;
        /// And what a revision or any group does.
        const REVISED: usize = 100;
        let is_limited = !self.scopes.is_empty() || self.expires.is_some();
        let texts = self.scopes.iter().map(Scope::text_len);
        let texts = texts.chain(self.groups.iter().map(String::len)).map(|len| len + 2);
        let terms = LIMITED * usize::from(is_limited) + REVISED * usize::from(self.has_new_terms());
        let person = self.person.as_ref().map_or(0, |it| 50 + it.issuer.len() + it.subject.len());
        person + 24 * self.networks.len() + self.name.len() + texts.sum::<usize>() + terms
    }

    pub(crate) fn check(&self) -> Result<(), RpcError> {
        check_name("token", &self.name)?;
        self.groups.iter().try_for_each(|it| check_name("group", it))?;
        if !self.scopes.is_empty() && !self.role.takes_scopes() {
            Err(RpcError::invalid(TAKES_NO_SCOPE))
        } else if self.scopes.len() > MOST_SCOPES {
            Err(RpcError::Invalid(format!("a token has at most {MOST_SCOPES} scopes")))
        } else if self.groups.len() > MOST_GROUPS {
            Err(RpcError::Invalid(format!("a token has at most {MOST_GROUPS} groups")))
        } else if self.networks.len() > MOST_NETWORKS {
            Err(RpcError::Invalid(format!("a token has at most {MOST_NETWORKS} networks")))
        } else {
            Ok(())
        }
    }
}

/// A command puts the name in a URL's path, and every upload puts a token's in a row of the ledger.
pub(crate) fn check_name(kind: &str, name: &str) -> Result<(), RpcError> {
    match name.len() > 200 || name.chars().all(|c| c == '.') || name.contains(char::is_control) {
        true => Err(RpcError::Invalid(format!("a {kind}'s name must be a short line of text"))),
        false => Ok(()),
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
    /// From version 13.
    Revised {
        role: Role,
        scopes: Vec<Scope>,
        expires: Option<Date>,
        made_after: Option<EventCursor>,
        longest_lock_seconds: Option<u64>,
        groups: Vec<String>,
        revision: Option<Revision>,
        widened_after: Option<EventCursor>,
        #[serde(default)]
        person: Option<Person>,
        #[serde(default)]
        networks: Vec<AddressRange>,
        #[serde(default)]
        no_links: bool,
    },
}

impl Serialize for Grant {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() {
            return Grant::serialize(self, to);
        }
        let Grant {
            name,
            role,
            scopes,
            expires,
            made_after,
            longest_lock_seconds,
            groups,
            permits: _,
            revision,
            widened_after,
            person,
            networks,
            no_links,
        } = self.clone();
        let terms = match (role, &scopes[..], expires, longest_lock_seconds) {
            _ if self.has_new_terms() => Terms::Revised {
                role,
                scopes,
                expires,
                made_after,
                longest_lock_seconds,
                groups,
                revision,
                widened_after,
                person,
                networks,
                no_links,
            },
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
            Terms::Limited { role, scopes, expires, made_after, longest_lock_seconds } => Grant {
                scopes,
                expires,
                made_after,
                longest_lock_seconds,
                ..Grant::new(name, role)
            },
            Terms::Revised {
                role,
                scopes,
                expires,
                made_after,
                longest_lock_seconds,
                groups,
                revision,
                widened_after,
                person,
                networks,
                no_links,
            } => Grant {
                scopes,
                expires,
                made_after,
                longest_lock_seconds,
                groups,
                revision,
                widened_after,
                person,
                networks,
                no_links,
                ..Grant::new(name, role)
            },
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
        let covers = |bucket, key| grant.covers(Right::Write, bucket, key);
        assert!(covers("reels", "day-1/a") && covers("trailers", ""));
        assert!(grant.sees(Right::Write, "reels"));
        for (bucket, key) in
            [("reels", "day-1"), ("reels", ""), ("reels-2", "day-1/a"), ("trailers2", "a")]
        {
            assert!(!covers(bucket, key), "{bucket}/{key}");
        }
        for wrong in ["", "/", "/day-1", "*", "reel*", "reels/*", "Reels", "reels/\0"] {
            assert!(wrong.parse::<Scope>().is_err(), "{wrong}");
        }
    }

    #[test]
    fn a_right_in_one_scope_is_no_right_in_another() {
        let permits = ["write:aaa", "read:bbb", "upload:ccc/in/"].map(|it| it.parse().unwrap());
        let grant = Grant { permits: permits.into(), ..Grant::new("ada", Role::None) };
        let rights = |bucket, key| {
            [Right::Read, Right::Add, Right::Write].map(|it| grant.covers(it, bucket, key))
        };
        assert_eq!(rights("aaa", "x"), [true, true, true]);
        assert_eq!(rights("bbb", "x"), [true, false, false]);
        assert_eq!(rights("ccc", "in/x"), [false, true, false]);
        assert_eq!([rights("ccc", "x"), rights("ddd", "")], [[false; 3]; 2]);
        assert!(!Right::ALL.into_iter().any(|it| grant.may_everywhere(it)));
    }

    #[test]
    fn a_token_with_no_role_and_no_group_reaches_nothing() {
        let grant = Grant::new("ada", Role::None);
        assert_eq!(
            Vec::from_iter(Right::ALL.into_iter().filter(|&it| grant.may(it))),
            [Right::Observe]
        );
        assert!(!Right::ALL.into_iter().any(|it| grant.sees(it, "reels")));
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
        let member = Grant { groups: vec!["show".into()], ..Grant::new("ada", Role::Read) };
        for grant in [limited, expiring, member, Grant::new("ada", Role::Add)] {
            assert!(decode::<Earlier>(&encode(&grant)).is_err());
            assert_eq!(decode(&encode(&grant)).ok(), Some(grant));
        }
    }
}
