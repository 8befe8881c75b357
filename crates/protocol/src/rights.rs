//! Rights that change: edits of a token, and groups. All of it is from version 13.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    Access, AddressRange, ClusterVersion, EventCursor, Grant, Permit, Revision, Role, RpcError,
    Scope, TokenHash,
    access::revision_of,
    call::calls,
    fixity::Date,
    grant::{MOST_SCOPES, check_name},
};

calls! {
    232: NoteUses => (), Control;
    233: GetUses => Vec<Use>, Control;
}

/// For all that a program of version 12 would drop, or couldn't read.
pub fn require_version_13(version: ClusterVersion, what: &str) -> Result<(), RpcError> {
    match version < ClusterVersion::V13 {
        true => Err(RpcError::Invalid(format!("{what} takes `shardtide upgrade --finish` first"))),
        false => Ok(()),
    }
}

impl Grant {
    pub fn check_known_at(&self, version: ClusterVersion) -> Result<(), RpcError> {
        match (self.is_known_to_version_12(), self.groups.is_empty()) {
            (true, _) => Ok(()),
            _ if self.no_links || !self.networks.is_empty() => {
                require_version_13(version, "a limit on a token's networks or links")
            }
            (false, true) => require_version_13(version, &format!("the role {}", self.role)),
            (false, false) => require_version_13(version, "a group"),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    pub permits: Vec<Permit>,
    pub revision: Revision,
    /// See [`Grant::widened_after`].
    pub widened_after: EventCursor,
}

impl Group {
    pub(crate) fn stored_len(&self) -> usize {
        self.permits
            .iter()
            .map(|it| 12 + it.scope.as_ref().map_or(0, Scope::text_len))
            .sum::<usize>()
            + size_of::<EventCursor>()
    }
}

/// Makes a group, or replaces all that it allows. With no list it deletes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetGroup {
    pub name: String,
    pub permits: Option<Vec<Permit>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EditToken {
    pub name: String,
    pub change: TokenChange,
    /// Its gateway's date.
    pub now: Date,
}

/// What is left out stays as it is.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct TokenChange {
    pub role: Option<Role>,
    /// They replace its scopes, and there must be at least one.
    pub scopes: Option<Vec<Scope>>,
    /// Gives it its role for every bucket and every blob, which no other change does.
    pub everything: bool,
    pub add_groups: Vec<String>,
    pub remove_groups: Vec<String>,
    pub expires_in_seconds: Option<u64>,
    pub never_expires: bool,
    pub longest_lock_seconds: Option<u64>,
    /// Lets a person who was revoked sign in again. Their earlier sessions stay ended.
    pub let_in: bool,
    /// They replace its networks. With none it works from anywhere.
    #[schema(value_type = Option<Vec<String>>)]
    pub networks: Option<Vec<AddressRange>>,
    pub no_links: Option<bool>,
}

/// Tells of the tokens that have been used lately.
#[derive(Debug, Serialize, Deserialize)]
pub struct NoteUses {
    pub uses: Vec<Use>,
}

impl NoteUses {
    /// Editors wait for the transaction that stores them.
    pub const MOST: usize = 1000;
}

#[derive(Debug, Serialize, Deserialize)]
pub struct GetUses {}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Use {
    /// The token's [alias](TokenHash::alias).
    pub alias: [u8; 16],
    pub at: Date,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct ListedToken {
    #[serde(flatten)]
    pub grant: Grant,
    /// To within a minute. Null if it has had none since the cluster has kept that.
    #[serde(default)]
    pub last_used: Option<Date>,
    /// The issuer's name for it, if it is a person's.
    #[serde(default)]
    pub subject: Option<String>,
    /// It is a person's, who has been revoked or whose issuer is no longer trusted.
    #[serde(default)]
    pub is_shut_out: bool,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewGroup {
    /// `ROLE:SCOPE`, or `ROLE:*` for everything.
    #[schema(value_type = Vec<String>)]
    pub permits: Vec<Permit>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct ListedGroup {
    pub name: String,
    #[schema(value_type = Vec<String>)]
    pub permits: Vec<Permit>,
    /// The names of the tokens that have it.
    pub members: Vec<String>,
}

pub(crate) fn after(now: Date, seconds: u64) -> Date {
    Date(now.0.saturating_add(seconds.saturating_mul(1000)))
}

pub(crate) fn new_revision() -> Revision {
    TokenHash(rand::random())
}

impl TokenChange {
    fn applied_to(&self, old: &Grant, now: Date) -> Result<Grant, RpcError> {
        let refuse = |why: String| Err(RpcError::Invalid(why));
        let mut new = Grant { role: self.role.unwrap_or(old.role), ..old.clone() };
        match (&self.scopes, self.everything) {
            (Some(_), true) => return refuse("give scopes or everything, but not both".into()),
            (Some(scopes), false) if scopes.is_empty() => {
                return refuse("for no scope at all, give it the role none".into());
            }
            (Some(scopes), false) => new.scopes = scopes.clone(),
            (None, true) => new.scopes.clear(),
            (None, false) if new.role == Role::None => new.scopes.clear(),
            (None, false) => {}
        }
        let had_everything = old.scopes.is_empty() && old.role.has(crate::Right::Locate);
        if new.scopes.is_empty() && new.role.takes_scopes() && !had_everything && !self.everything {
            return refuse(format!("say where it may {}, with --scope or --everything", new.role));
        }
        // A slip would leave it with the rights that were to go.
        if let Some(group) = self.remove_groups.iter().find(|it| !old.groups.contains(it)) {
            return refuse(format!("the token {} is not in the group {group}", old.name));
        }
        if let Some(group) = self.remove_groups.iter().find(|it| self.add_groups.contains(it)) {
            return refuse(format!("the group {group} can't be both added and removed"));
        }
        new.groups.retain(|it| !self.remove_groups.contains(it));
        let groups = BTreeSet::from_iter(new.groups.iter().chain(&self.add_groups).cloned());
        new.groups = groups.into_iter().collect();
        new.expires = match (self.expires_in_seconds, self.never_expires) {
            (Some(_), true) => return refuse("give an expiry or none, but not both".into()),
            (Some(seconds), false) => Some(after(now, seconds)),
            (None, never) => old.expires.filter(|_| !never),
        };
        new.networks = self.networks.clone().unwrap_or(new.networks);
        new.no_links = self.no_links.unwrap_or(new.no_links);
        let kept = old.longest_lock_seconds.filter(|_| new.has_limited_locks());
        new.longest_lock_seconds = self.longest_lock_seconds.or(kept);
        // A token from before there was a limit keeps having none.
        if new.longest_lock_seconds.is_some() || !old.has_limited_locks() {
            new.limit_locks()?;
        }
        match &mut new.person {
            None if self.let_in => return refuse("only a person can be let in".into()),
            Some(_) if !self.add_groups.is_empty() || self.expires_in_seconds.is_some() => {
                return refuse(
                    "a person's groups come from the issuer, and only their sessions expire".into(),
                );
            }
            Some(person) if self.let_in => person.admission = new_revision(),
            _ => {}
        }
        new.check().map(|()| new)
    }
}

pub(crate) fn takes_anything_away(old: &Grant, new: &Grant) -> bool {
    let is_lower =
        |old: Option<u64>, new: Option<u64>| new.unwrap_or(u64::MAX) < old.unwrap_or(u64::MAX);
    !new.reaches_all_of(old)
        || !new.works_wherever(old)
        || is_lower(old.expires.map(|it| it.0), new.expires.map(|it| it.0))
        || old.has_limited_locks() && is_lower(old.longest_lock_seconds, new.longest_lock_seconds)
}

/// Each takes the cursor of the last event, and changes nothing if it fails.
impl Access {
    pub fn edit_token(&mut self, edit: &EditToken, last: EventCursor) -> Result<(), RpcError> {
        let token = self.named(&edit.name)?;
        // What a rebuild has left of its revoked rights is not given back unasked.
        let old = &self.standing_grant(token).expect("it has a name");
        if old.has_expired(edit.now) {
            return Err(RpcError::Invalid(format!("the token {} has expired", edit.name)));
        }
        if edit.change.let_in
            && old.person.as_ref().is_some_and(|it| !self.has_revoked(it.admission))
        {
            return Err(RpcError::Invalid(format!("{} has not been revoked", edit.name)));
        }
        let new = edit.change.applied_to(old, edit.now)?;
        self.check_groups_exist(&edit.change.add_groups)?;
        self.revise(token, old, new, last)
    }

    pub(crate) fn revise(
        &mut self,
        token: TokenHash,
        old: &Grant,
        mut new: Grant,
        last: EventCursor,
    ) -> Result<(), RpcError> {
        let takes_away = takes_anything_away(old, &new);
        self.check_room_for(takes_away)?;
        let revision = revision_of(token, old);
        let is_void = self.has_revoked(revision);
        if new.is_limited_in_reach() {
            new.made_after.get_or_insert(last);
            if !old.reaches_all_of(&new) {
                new.widened_after = Some(last);
            }
        } else {
            (new.made_after, new.widened_after) = (None, None);
        }
        if is_void || takes_away {
            self.revoked.insert(revision);
            new.revision = Some(new_revision());
        }
        self.tokens.insert(token, new);
        Ok(())
    }

    pub fn set_group(&mut self, edit: &SetGroup, last: EventCursor) -> Result<(), RpcError> {
        let SetGroup { name, permits } = edit;
        check_name("group", name)?;
        let Some(permits) = permits else { return self.delete_group(name) };
        if permits.len() > MOST_SCOPES {
            return Err(RpcError::Invalid(format!("a group has at most {MOST_SCOPES} scopes")));
        }
        if permits.iter().any(|it| it.scope.is_some() && !it.role.takes_scopes()) {
            return Err(RpcError::invalid(crate::role::TAKES_NO_SCOPE));
        }
        let member =
            |permits: &[Permit]| Grant { permits: permits.into(), ..Grant::new("", Role::None) };
        let old = self.groups.get(name).filter(|it| !self.revoked.contains(&it.revision));
        let takes_away =
            old.is_some_and(|it| !member(permits).reaches_all_of(&member(&it.permits)));
        self.check_room_for(takes_away)?;
        let mut new =
            Group { permits: permits.clone(), revision: new_revision(), widened_after: last };
        if let Some(old) = old {
            if member(&old.permits).reaches_all_of(&member(permits)) {
                new.widened_after = old.widened_after;
            }
            match takes_away {
                true => _ = self.revoked.insert(old.revision),
                false => new.revision = old.revision,
            }
        }
        self.groups.insert(name.clone(), new);
        Ok(())
    }

    /// Its members would otherwise get whatever a later group of that name allows.
    fn delete_group(&mut self, name: &str) -> Result<(), RpcError> {
        self.check_groups_exist(&[name.into()])?;
        if let Some(member) = self.tokens_in(name).next() {
            return Err(RpcError::Invalid(format!(
                "the token {} is still in that group; to take its rights away at once, set it with --nothing",
                member.name
            )));
        }
        self.revoked.extend(self.groups.remove(name).map(|it| it.revision));
        Ok(())
    }

    fn tokens_in(&self, group: &str) -> impl Iterator<Item = &Grant> {
        self.grants()
            .filter(move |it| it.person.is_none() && it.groups.iter().any(|it| it == group))
    }

    pub(crate) fn check_groups_exist(&self, names: &[String]) -> Result<(), RpcError> {
        match names.iter().find(|&it| !self.groups.contains_key(it)) {
            Some(name) => Err(RpcError::Invalid(format!("no group is called {name}"))),
            None => Ok(()),
        }
    }

    pub fn list_groups(&self, now: Date) -> Vec<ListedGroup> {
        let listed = |(name, group): (&String, &Group)| {
            let permits = group.permits.iter().filter(|_| !self.has_revoked(group.revision));
            ListedGroup { name: name.clone(), permits: permits.cloned().collect(), members: vec![] }
        };
        let mut groups = Vec::from_iter(self.groups.iter().map(listed));
        for grant in self.grants().filter(|it| !it.has_expired(now) && !self.is_shut_out(it)) {
            for name in &grant.groups {
                if let Ok(at) = groups.binary_search_by_key(&name, |it| &it.name) {
                    groups[at].members.push(grant.name.clone());
                }
            }
        }
        groups.iter_mut().for_each(|it| it.members.sort());
        groups
    }
}

#[cfg(test)]
mod tests;
