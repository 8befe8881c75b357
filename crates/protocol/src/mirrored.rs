//! What a second site takes over from the first, besides objects. From version 13.
//!
//! Tokens and groups keep their revisions, and the first site's revocations come too. So they merge as two
//! histories do in a rebuild: a right that either site has taken away stays away, in whatever order they come.

mod provenance;
mod settings;

use std::fmt;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use self::{
    provenance::{Displaced, EditSource, Lineage, MirrorEdit, Provenance, tags_digest},
    settings::{Following, SettingSource},
};
use crate::{
    Access, Grant, Permit, Revision, Right, Role, TokenHash,
    access::revision_of,
    encoding::encode,
    fixity::Date,
    rights::{Group, new_revision, takes_anything_away},
    sign_on::Issuer,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Mirrored {
    Revoked {
        token: TokenHash,
    },
    Group {
        name: String,
        group: Group,
    },
    Issuer {
        issuer: Issuer,
    },
    /// With its groups' revisions, which tell them from others of their names.
    Token {
        token: TokenHash,
        grant: Box<Grant>,
        groups: Vec<Revision>,
    },
}

impl fmt::Display for Mirrored {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Mirrored::Revoked { token } => {
                write!(f, "revoked:{}", hex::encode(&token.alias()[..4]))
            }
            Mirrored::Group { name, .. } => write!(f, "group:{name}"),
            Mirrored::Issuer { issuer } => write!(f, "issuer:{}", issuer.settings.url),
            Mirrored::Token { grant, .. } => write!(f, "token:{}", grant.name),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MirrorAccess {
    pub entries: Vec<Mirrored>,
}

impl MirrorAccess {
    /// Uploads wait for the transaction, in which each new name takes a round trip.
    pub const MOST: usize = 100;

    /// With one more entry, and in Base64, it fits in a request.
    const BYTES: usize = 32 << 10;
}

/// A [`MirrorAccess`] or a [`BucketSettings`](crate::catalog::BucketSettings), for another cluster.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Parcel {
    /// In Base64. Only a cluster reads it.
    pub contents: String,
}

#[derive(Default, Serialize, Deserialize, ToSchema)]
pub struct Taken {
    pub changes: u64,
    /// What was not taken, and why.
    pub left_out: Vec<String>,
    /// Differences that a site is meant to choose for itself.
    #[serde(default)]
    pub notes: Vec<String>,
}

/// Whoever has broken into the first site must not come to run the second.
fn runs_the_cluster(permits: &[Permit]) -> bool {
    permits.iter().any(|it| it.role.has(Right::Operate))
}

impl Access {
    /// The revocations come first, and groups before their members.
    pub fn for_mirror(&self, now: Date) -> Vec<MirrorAccess> {
        let revoked = self.revoked.iter().map(|&token| Mirrored::Revoked { token });
        let groups = self.groups.iter().filter(|it| !runs_the_cluster(&it.1.permits));
        let open = Some(groups.clone().map(|it| it.1.revision).collect());
        let groups =
            groups.map(|(name, it)| Mirrored::Group { name: name.clone(), group: it.clone() });
        let issuer = self
            .issuer()
            .cloned()
            .map(|it| Mirrored::Issuer { issuer: Issuer { groups: open, ..it } });
        let tokens =
            self.tokens.iter().filter(|it| !self.is_run_by(it.1) && !it.1.has_expired(now));
        let tokens = tokens.map(|(&token, grant)| {
            let standing = |name: &String| {
                let revision = self.groups.get(name)?.revision;
                (!self.has_revoked(revision)).then(|| (name.clone(), revision))
            };
            let (names, groups) = grant.groups.iter().filter_map(standing).unzip();
            Mirrored::Token {
                token,
                grant: Grant { groups: names, ..grant.clone() }.into(),
                groups,
            }
        });
        let (mut parts, mut bytes) = (Vec::<MirrorAccess>::new(), 0);
        for entry in revoked.chain(groups).chain(issuer).chain(tokens) {
            let has_room = |it: &MirrorAccess| {
                it.entries.len() < MirrorAccess::MOST && bytes < MirrorAccess::BYTES
            };
            if !parts.last().is_some_and(has_room) {
                parts.push(MirrorAccess { entries: vec![] });
                bytes = 0;
            }
            bytes += encode(&entry).len();
            parts.last_mut().expect("it has room").entries.push(entry);
        }
        parts
    }

    /// Whether it would change anything. What is this cluster's own is refused, with the reason.
    pub fn is_news_from_mirror(&self, entry: &Mirrored) -> Result<bool, String> {
        let is_other = |known, new| known != new && !self.has_revoked(known);
        match entry {
            Mirrored::Revoked { token } => Ok(!self.has_revoked(*token)),
            Mirrored::Group { name, group } => match self.groups.get(name) {
                _ if self.has_revoked(group.revision) => Ok(false),
                _ if runs_the_cluster(&group.permits) => {
                    Err(format!("the group {name} would run the copy"))
                }
                Some(own) if is_other(own.revision, group.revision) => {
                    Err(format!("the copy has a group {name} of its own"))
                }
                known => Ok(known != Some(group)),
            },
            Mirrored::Issuer { issuer } => match &self.issuer {
                known
                    if self.has_revoked(issuer.revision)
                        || *known == Some(self.arriving(issuer.clone())) =>
                {
                    Ok(false)
                }
                Some(own) if is_other(own.revision, issuer.revision) => {
                    Err("the copy has an issuer of its own".into())
                }
                _ if self.groups.values().any(|it| runs_the_cluster(&it.permits)) => {
                    Err("the issuer could name a group that runs the copy".into())
                }
                _ => Ok(true),
            },
            Mirrored::Token { token, grant, groups } => self.is_new_grant(*token, grant, groups),
        }
    }

    /// The way back must not limit the first site's issuer to the second's groups.
    fn arriving(&self, issuer: Issuer) -> Issuer {
        match self.issuer.as_ref().filter(|it| it.revision == issuer.revision) {
            Some(own) if own.groups.is_none() || issuer.groups.is_none() => {
                Issuer { groups: own.groups.clone(), ..issuer }
            }
            _ => issuer,
        }
    }

    fn is_run_by(&self, grant: &Grant) -> bool {
        let mut groups = grant.groups.iter().filter_map(|it| self.groups.get(it));
        grant.role.has(Right::Operate) || groups.any(|it| runs_the_cluster(&it.permits))
    }

    /// This cluster's grant, if each site has taken something from the token.
    fn rival_of(&self, token: TokenHash, grant: &Grant) -> Option<&Grant> {
        self.tokens.get(&token).filter(|own| {
            let own = revision_of(token, own);
            own != revision_of(token, grant) && !self.has_revoked(own)
        })
    }

    fn is_new_grant(
        &self,
        token: TokenHash,
        grant: &Grant,
        groups: &[Revision],
    ) -> Result<bool, String> {
        let (name, known) = (&grant.name, self.tokens.get(&token));
        let revision = revision_of(token, grant);
        if self.has_revoked(token) || self.has_revoked(revision) || known == Some(grant) {
            return Ok(false);
        }
        grant.check().map_err(|why| why.to_string())?;
        if let Some(own) = self.rival_of(token, grant) {
            let people = own.person.as_ref().zip(grant.person.as_ref());
            let may_stay = (own.role == Role::None && own.groups.is_empty())
                || !takes_anything_away(own, grant)
                || people.is_some_and(|(here, there)| here.proved_at >= there.proved_at);
            return match may_stay {
                true => Err(format!(
                    "both sites have edited the token {name}; check its rights at the copy"
                )),
                false => Ok(true),
            };
        }
        let is_first_sites = |group: &String| {
            self.groups.get(group).is_some_and(|it| groups.contains(&it.revision))
                || known.is_some_and(|it| it.groups.contains(group))
        };
        let admission = |it: &Grant| it.person.as_ref().map(|it| it.admission);
        let is_shut_out_here = known.and_then(admission).is_some_and(|own| {
            self.has_revoked(own) && admission(grant).is_none_or(|it| !self.has_revoked(it))
        });
        if self.is_run_by(grant) {
            Err(format!("the token {name} would run the copy"))
        } else if let Some(group) = grant.groups.iter().find(|it| !is_first_sites(it)) {
            Err(format!(
                "the token {name} is in the group {group}, which is not the same at the copy"
            ))
        } else if self.named(name).is_ok_and(|it| it != token) {
            Err(format!("the copy has a token {name} of its own"))
        } else if is_shut_out_here {
            Err(format!("{name} is shut out at the copy, until `token edit --let-in` there"))
        } else {
            Ok(true)
        }
    }

    /// Takes it if it is news.
    pub fn take_from_mirror(&mut self, entry: Mirrored) {
        match entry {
            _ if self.is_news_from_mirror(&entry) != Ok(true) => {}
            Mirrored::Revoked { token } => self.replay_revocation(token),
            Mirrored::Group { name, group } => self.replay_group(name, Some(group)),
            Mirrored::Issuer { issuer } => self.replay_issuer(Some(self.arriving(issuer))),
            Mirrored::Token { token, grant, .. } => match self.rival_of(token, &grant).cloned() {
                Some(own) => self.take_all_from(token, own, &grant),
                None => self.replay_grant(token, *grant),
            },
        }
    }

    /// Each of the two grants may have a right that the other site has taken away.
    fn take_all_from(&mut self, token: TokenHash, mut own: Grant, theirs: &Grant) {
        self.revoked.insert(revision_of(token, &own));
        (own.role, own.scopes, own.groups) = (Role::None, vec![], vec![]);
        own.revision = Some(new_revision());
        if let Some((here, there)) = own.person.as_mut().zip(theirs.person.as_ref()) {
            here.proved_at = there.proved_at;
        }
        self.tokens.insert(token, own);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        EventCursor,
        rights::{EditToken, SetGroup, TokenChange},
        sign_on::{IssuerSettings, SetIssuer, SignIn},
    };

    fn grant(site: &mut Access, secret: &str, name: &str, role: Role, groups: &[&str]) {
        let groups = groups.iter().map(|&it| it.into()).collect();
        site.grant(TokenHash::of(secret), Grant { groups, ..Grant::new(name, role) }).unwrap();
    }

    fn allow(site: &mut Access, name: &str, permit: &str) {
        let set = SetGroup { name: name.into(), permits: Some(vec![permit.parse().unwrap()]) };
        site.set_group(&set, EventCursor([0; 20])).unwrap();
    }

    fn mirror(from: &Access, to: &mut Access) {
        let entries = from.for_mirror(Date(0)).into_iter().flat_map(|it| it.entries);
        entries.for_each(|it| to.take_from_mirror(it));
    }

    #[test]
    fn what_either_site_has_taken_away_stays_away_however_late_a_copy_comes() {
        for is_at_copy in [false, true] {
            let (mut first, mut second) = (Access::default(), Access::default());
            allow(&mut first, "show", "write:reels");
            grant(&mut first, "a", "ada", Role::None, &["show"]);
            grant(&mut first, "b", "bo", Role::Read, &[]);
            mirror(&first, &mut second);
            assert_eq!(second, first);
            let earlier = first.clone();
            let site = if is_at_copy { &mut second } else { &mut first };
            allow(site, "show", "read:reels");
            site.revoke("bo").unwrap();
            mirror(&first, &mut second);
            mirror(&earlier, &mut second);
            let ada = second.check("a").unwrap();
            assert!(ada.may(Right::Read) && !ada.may(Right::Write) && second.check("b").is_none());
        }
    }

    #[test]
    fn nothing_of_the_first_sites_runs_the_second_or_displaces_its_own() {
        let (mut first, mut second) = (Access::default(), Access::default());
        allow(&mut first, "staff", "read:reels");
        grant(&mut first, "a", "ada", Role::None, &["staff"]);
        grant(&mut first, "b", "bo", Role::Read, &[]);
        allow(&mut second, "staff", "admin:*");
        grant(&mut second, "own", "bo", Role::Write, &[]);
        let before = second.clone();
        mirror(&first, &mut second);
        let grant = Grant::new("eve", Role::Operator).into();
        second.take_from_mirror(Mirrored::Token {
            token: TokenHash::of("e"),
            grant,
            groups: vec![],
        });
        assert_eq!(second, before);
    }

    #[test]
    fn a_token_that_both_sites_have_edited_keeps_nothing_that_either_took() {
        let leave = |site: &mut Access, groups: &[&str]| {
            let remove_groups = groups.iter().map(|&it| it.into()).collect();
            let change = TokenChange { remove_groups, ..TokenChange::default() };
            let edit = EditToken { name: "ada".into(), change, now: Date(0) };
            site.edit_token(&edit, EventCursor([0; 20])).unwrap();
        };
        for (at_copy, left) in [(&["a", "b"][..], &["c"][..]), (&["a"], &[])] {
            let (mut first, mut second) = (Access::default(), Access::default());
            ["a", "b", "c"].iter().for_each(|it| allow(&mut first, it, "read:reels"));
            grant(&mut first, "a", "ada", Role::None, &["a", "b", "c"]);
            mirror(&first, &mut second);
            leave(&mut second, at_copy);
            leave(&mut first, &["b"]);
            mirror(&first, &mut second);
            assert_eq!(second.check("a").unwrap().groups, left);
            let settled = second.clone();
            mirror(&first, &mut second);
            assert_eq!(second, settled);
        }
    }

    #[test]
    fn the_first_sites_issuer_names_only_the_first_sites_groups() {
        let (mut first, mut second) = (Access::default(), Access::default());
        let settings = IssuerSettings {
            url: "https://id.example.com".into(),
            client_id: "archive".into(),
            groups_claim: "groups".into(),
            name_claim: "name".into(),
            scopes: vec![],
            session_seconds: 60,
            authorities: None,
        };
        first.set_issuer(SetIssuer { settings: Some(settings) }).unwrap();
        allow(&mut first, "show", "read:reels");
        allow(&mut second, "vault", "write:vault");
        let named = |site: &Access| {
            let (issuer, groups) = (
                site.issuer().unwrap().revision,
                ["late", "show", "vault"].map(String::from).into(),
            );
            let proof = SignIn {
                issuer,
                subject: "eve".into(),
                name: "eve".into(),
                groups,
                proved_at: Date(0),
            };
            Vec::from_iter(site.groups_in(&proof))
        };
        mirror(&first, &mut second);
        assert_eq!(named(&second), ["show"]);
        let own = first.issuer.clone();
        mirror(&Access { groups: first.groups.clone(), ..second.clone() }, &mut first);
        assert_eq!(first.issuer, own);
        allow(&mut first, "late", "read:reels");
        mirror(&first, &mut second);
        assert_eq!(named(&second), ["late", "show"]);
    }

    #[test]
    fn no_token_joins_a_group_that_the_second_site_has_or_may_make() {
        let (mut first, mut second) = (Access::default(), Access::default());
        allow(&mut first, "staff", "read:reels");
        grant(&mut first, "a", "ada", Role::None, &["staff"]);
        allow(&mut second, "staff", "write:reels");
        let before = second.clone();
        mirror(&first, &mut second);
        let grant = Grant { groups: vec!["admins".into()], ..Grant::new("eve", Role::None) }.into();
        second.take_from_mirror(Mirrored::Token {
            token: TokenHash::of("e"),
            grant,
            groups: vec![],
        });
        assert_eq!(second, before);
    }
}
