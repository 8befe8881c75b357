//! People who sign in through an issuer of OpenID Connect. All of it is from version 13.
//!
//! A person is an issuer and a subject, and has one entry among the tokens, with a name and groups. Their
//! [sessions](Session) are stored nowhere, so none has to be revoked or forgotten.

mod session;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use self::session::Session;
use crate::{
    Access, EventCursor, Grant, Revision, Role, RpcError, TokenHash,
    access::revision_of,
    fixity::Date,
    grant::{MOST_GROUPS, check_name},
    rights::new_revision,
};

/// An issuer that has shut somebody out is not asked again within a session.
const LONGEST_SESSION_SECONDS: u64 = 7 * 24 * 3600;

/// They are in every view.
const MOST_SETTINGS_BYTES: usize = 64 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct IssuerSettings {
    /// Exactly as its ID tokens give it.
    pub url: String,
    /// That of a public client, which has no secret.
    pub client_id: String,
    pub groups_claim: String,
    pub name_claim: String,
    /// To ask for, besides `openid`.
    pub scopes: Vec<String>,
    pub session_seconds: u64,
    /// The authorities that sign its HTTPS certificate, as PEM, if they aren't public ones.
    pub authorities: Option<String>,
}

impl IssuerSettings {
    pub fn check(&self) -> Result<(), RpcError> {
        if !(1..=LONGEST_SESSION_SECONDS).contains(&self.session_seconds) {
            Err(RpcError::invalid("a session lasts from a second to a week"))
        } else if crate::encoding::encode(self).len() > MOST_SETTINGS_BYTES {
            Err(RpcError::invalid("an issuer's settings have at most 64 KiB"))
        } else {
            Ok(())
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Issuer {
    pub settings: IssuerSettings,
    /// To revoke it ends every session.
    pub revision: Revision,
    /// If a mirror brought it: the first site's groups, which are all that it may name. From version 14.
    #[serde(default)]
    pub groups: Option<BTreeSet<Revision>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Person {
    pub issuer: String,
    pub subject: String,
    /// To revoke it shuts the person out. It is apart from the grant's revision, which a sign-in replaces.
    pub admission: Revision,
    /// No earlier proof changes their groups. It is the date of the one that they are from, or of an admin's edit.
    pub proved_at: Date,
}

/// With none it turns sign-on off.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetIssuer {
    pub settings: Option<IssuerSettings>,
}

/// What an issuer's proof says. Only a gateway that has verified that sends it, and only if it is news.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignIn {
    /// That of the settings by which it was verified.
    pub issuer: Revision,
    pub subject: String,
    /// It counts only the first time.
    pub name: String,
    pub groups: BTreeSet<String>,
    pub proved_at: Date,
}

/// Asks to be sent to the issuer.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BeginSignIn {
    /// Where the issuer is to send the browser back to. It must know that address.
    pub redirect_uri: String,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct BegunSignIn {
    /// For the browser.
    pub url: String,
    /// The browser must bring this back, or its code is not the answer to this request.
    pub state: String,
    pub pending: PendingSignIn,
}

/// The client keeps it, so that any gateway can finish.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct PendingSignIn {
    pub redirect_uri: String,
    pub verifier: String,
    pub nonce: String,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Proof {
    Code { code: String, pending: PendingSignIn },
    IdToken(String),
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct SignedIn {
    pub token: String,
    pub grant: Grant,
}

pub const IN_NO_GROUP: &str =
    "the issuer names none of this cluster's groups for you; ask an admin";

impl Access {
    /// Unless sign-on is off.
    pub fn issuer(&self) -> Option<&Issuer> {
        self.issuer.as_ref().filter(|it| !self.has_revoked(it.revision))
    }

    pub fn set_issuer(&mut self, SetIssuer { settings }: SetIssuer) -> Result<(), RpcError> {
        settings.iter().try_for_each(IssuerSettings::check)?;
        let is_same = |old: &&Issuer| {
            let old = &old.settings;
            settings.as_ref().is_some_and(|new| {
                (&new.url, &new.client_id, &new.groups_claim)
                    == (&old.url, &old.client_id, &old.groups_claim)
            })
        };
        let revision = self.issuer().filter(is_same).map(|it| it.revision);
        if revision.is_none() {
            self.revoked.extend(self.issuer.as_ref().map(|it| it.revision));
        }
        let revision = revision.unwrap_or_else(new_revision);
        self.issuer = settings.map(|settings| Issuer { settings, revision, groups: None });
        Ok(())
    }

    pub fn replay_issuer(&mut self, new: Option<Issuer>) {
        let known = self.issuer.as_ref().map(|it| it.revision);
        if !new.as_ref().is_some_and(|it| self.would_go_back(known, it.revision)) {
            self.issuer = new;
        }
    }

    /// Whether it is a person's, who has been shut out or is of another issuer.
    pub fn is_shut_out(&self, grant: &Grant) -> bool {
        grant.person.as_ref().is_some_and(|person| {
            self.has_revoked(person.admission)
                || self.issuer().is_none_or(|it| it.settings.url != person.issuer)
        })
    }

    pub fn person_of(&self, proof: &SignIn) -> Result<TokenHash, RpcError> {
        let issuer = self.issuer().filter(|it| it.revision == proof.issuer);
        let issuer =
            issuer.ok_or_else(|| RpcError::invalid("the issuer has changed; sign in again"))?;
        Ok(TokenHash::of_person(&issuer.settings.url, &proof.subject))
    }

    /// Those that it names, as far as the cluster has them. Another site's issuer puts nobody in this one's own.
    pub fn groups_in(&self, proof: &SignIn) -> BTreeSet<String> {
        let open = self.issuer.as_ref().and_then(|it| it.groups.as_ref());
        let known = self.person_of(proof).ok().and_then(|it| self.tokens.get(&it));
        let may_name = |name: &&String| {
            self.groups.get(*name).is_some_and(|group| {
                open.is_none_or(|it| it.contains(&group.revision))
                    || known.is_some_and(|it| it.groups.contains(name))
            })
        };
        proof.groups.iter().filter(may_name).cloned().collect()
    }

    /// Whether it would change its person's entry. An older proof doesn't, which may still be valid for an hour.
    pub fn is_news(&self, person: TokenHash, proof: &SignIn) -> bool {
        let Some((grant, known)) =
            self.tokens.get(&person).and_then(|it| Some((it, it.person.as_ref()?)))
        else {
            return !self.groups_in(proof).is_empty();
        };
        let is_stale = self.has_revoked(revision_of(person, grant))
            || !grant.groups.iter().eq(&self.groups_in(proof));
        is_stale && proof.proved_at >= known.proved_at && !self.is_shut_out(grant)
    }

    /// For an admin's edit that takes a group away. No proof gives that back which has been traded before, the
    /// newest of which is of this date, or which is from an earlier second.
    pub fn outdate_proofs(&mut self, person: TokenHash, newest: Option<Date>, Date(now): Date) {
        if let Some(known) = self.tokens.get_mut(&person).and_then(|it| it.person.as_mut()) {
            let Date(traded) = known.proved_at.max(newest.unwrap_or_default());
            known.proved_at = Date(traded.saturating_add(1).max(now - now % 1000));
        }
    }

    /// The revisions whose revocation ends a person's session, which has just been checked.
    pub fn grounds_of_session(&self, grant: &Grant) -> Option<[Revision; 2]> {
        Some([grant.person.as_ref()?.admission, self.issuer.as_ref()?.revision])
    }

    /// A new person takes the first of these that nobody has, or has left anything under. The last one is
    /// their own. Many issuers let people choose what they are called.
    pub fn names_for(&self, person: TokenHash, wanted: &str) -> Vec<String> {
        let (id, wanted) =
            (hex::encode(person.alias()), &wanted[..wanted.floor_char_boundary(150)]);
        let names = [wanted.into(), format!("{wanted}#{}", &id[..6]), format!("person#{id}")];
        let is_free = |name: &String| {
            check_name("person", name).is_ok()
                && !name.starts_with('(')
                && self.named(name).is_err()
        };
        names.into_iter().filter(is_free).collect()
    }

    /// For a proof that [is news](Access::is_news), and whose name is free if its person is new.
    pub fn sign_in(&mut self, proof: SignIn, last: EventCursor) -> Result<(), RpcError> {
        let (token, groups) = (self.person_of(&proof)?, Vec::from_iter(self.groups_in(&proof)));
        let SignIn { subject, name, proved_at, .. } = proof;
        if groups.len() > MOST_GROUPS || subject.len() > 255 {
            let why =
                format!("a person has at most {MOST_GROUPS} groups, and a subject of 255 bytes");
            return Err(RpcError::Invalid(why));
        }
        let Some(old) = self.standing_grant(token) else {
            let issuer = self.issuer().expect("it has a person").settings.url.clone();
            let person = Some(Person { issuer, subject, admission: new_revision(), proved_at });
            let mut grant =
                Grant { groups, person, made_after: Some(last), ..Grant::new(name, Role::None) };
            return grant.limit_locks().and_then(|()| self.grant(token, grant));
        };
        let person = old.person.clone().map(|it| Person { proved_at, ..it });
        let mut new = Grant { groups, person, ..old.clone() };
        if new.has_limited_locks() {
            new.limit_locks()?;
        }
        self.revise(token, &old, new, last)
    }
}

#[cfg(test)]
mod tests;
