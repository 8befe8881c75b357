//! Who may use the HTTP API, and for what.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{
    ClusterId, Grant, Role, RpcError, Seal, SealKeys,
    edits::Outcome,
    fixity::Date,
    rights::Group,
    sign_on::Issuer,
    usage::{Account, Quota},
};

/// All tokens are in every view, even revoked ones, and a view has to fit in a frame of 16 MiB. This
/// is room for 100,000 with names of 40 bytes, or 200,000 that have been revoked.
const MOST_BYTES: usize = 8_000_000;

/// More room, which only edits that take a right away may use. It holds 100,000 revocations.
const RESERVE: usize = 4_000_000;

/// What one takes there, besides its name and its scopes.
const EACH: usize = 40;

pub fn new_token() -> String {
    hex::encode(rand::random::<[u8; 32]>())
}

/// All that the cluster keeps of a token. Tokens are random, so a fast hash is enough.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TokenHash(pub(crate) [u8; 32]);

impl TokenHash {
    pub fn of(token: &str) -> TokenHash {
        TokenHash(blake3::derive_key("shardtide 1 token", token.as_bytes()))
    }

    /// By this a rebuild keeps or drops a group, as it does a token.
    pub fn of_group(name: &str) -> TokenHash {
        TokenHash(blake3::derive_key("shardtide 1 group", name.as_bytes()))
    }

    /// The same for the issuer.
    pub fn of_issuer() -> TokenHash {
        TokenHash(blake3::derive_key("shardtide 1 issuer", &[]))
    }

    /// No token has this hash.
    pub fn of_person(issuer: &str, subject: &str) -> TokenHash {
        let both = [&(issuer.len() as u64).to_be_bytes(), issuer.as_bytes(), subject.as_bytes()];
        TokenHash(blake3::derive_key("shardtide 1 person", &both.concat()))
    }

    /// By this the ledger keeps the date of a person's newest proof, as if that were a token's last use.
    pub fn of_proofs(self) -> TokenHash {
        TokenHash(blake3::derive_key("shardtide 1 proofs", &self.0))
    }

    /// That of a token which has never lost a right.
    fn first_revision(self) -> Revision {
        TokenHash(blake3::derive_key("shardtide 1 first revision", &self.0))
    }

    /// For a statement, which the database may log.
    pub fn alias(self) -> [u8; 16] {
        *blake3::derive_key("shardtide 1 alias", &self.0).first_chunk().expect("32 bytes")
    }
}

/// Names the rights that a token or a group has had since it last lost one. To take one away revokes the
/// revision, just as if that were a token. So the news reaches a gateway that is cut off, and wins in a rebuild.
pub type Revision = TokenHash;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access {
    pub(crate) tokens: BTreeMap<TokenHash, Grant>,
    /// So that a late copy of the call that granted one can't bring it back.
    pub(crate) revoked: BTreeSet<TokenHash>,
    /// From version 13.
    #[serde(default)]
    pub(crate) groups: BTreeMap<String, Group>,
    #[serde(default)]
    pub(crate) quotas: BTreeMap<Account, Quota>,
    #[serde(default)]
    pub(crate) issuer: Option<Issuer>,
}

/// The tokens that have been revoked. Nodes keep a copy, for gateways that have no coordinator.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocations {
    tokens: Vec<TokenHash>,
    /// Tells one list from another, so that none is sent to whoever has it.
    digest: u64,
    /// A node knows the tokens' hashes, and could otherwise have a gateway refuse them all.
    seal: Option<Seal>,
}

impl Revocations {
    pub fn digest(&self) -> u64 {
        self.digest
    }

    pub fn sealed(self, keys: &SealKeys, cluster: ClusterId) -> Revocations {
        Revocations { seal: Some(keys.seal_bytes(cluster, &self.canonical())), ..self }
    }

    pub fn is_genuine(&self, keys: &SealKeys, cluster: ClusterId) -> bool {
        keys.made_of_bytes(self.seal, cluster, &self.canonical())
    }

    fn canonical(&self) -> Vec<u8> {
        b"revocations".iter().chain(self.tokens.iter().flat_map(|it| &it.0)).copied().collect()
    }

    pub fn unless_known(&self, digest: u64) -> Option<Revocations> {
        (self.digest != digest).then(|| self.clone())
    }
}

impl Access {
    pub fn check(&self, token: &str) -> Option<Grant> {
        self.grant_of(TokenHash::of(token))
    }

    /// With the permits of its groups. A revision that has been revoked gives nothing.
    pub fn grant_of(&self, token: TokenHash) -> Option<Grant> {
        let mut grant = self.standing_grant(token).filter(|it| !self.is_shut_out(it))?;
        for group in grant.groups.iter().filter_map(|it| self.groups.get(it)) {
            if !self.has_revoked(group.revision) {
                grant.permits.extend_from_slice(&group.permits);
                grant.widened_after = grant.widened_after.max(Some(group.widened_after));
            }
        }
        Some(grant)
    }

    /// As it is stored, but with nothing that a revoked revision gave.
    pub fn standing_grant(&self, token: TokenHash) -> Option<Grant> {
        let mut grant = self.tokens.get(&token)?.clone();
        if self.has_revoked(revision_of(token, &grant)) {
            (grant.role, grant.scopes, grant.groups) = (Role::None, vec![], vec![]);
        }
        Some(grant)
    }

    /// Its own, its groups', and for a person those that their sessions rest on.
    pub fn revisions_of(&self, token: TokenHash) -> impl Iterator<Item = Revision> {
        self.tokens.get(&token).into_iter().flat_map(move |grant| {
            let groups = grant.groups.iter().filter_map(|it| self.groups.get(it));
            let sign_on = grant.person.as_ref().zip(self.issuer.as_ref());
            let sign_on = sign_on.into_iter().flat_map(|it| [it.0.admission, it.1.revision]);
            groups.map(|it| it.revision).chain([revision_of(token, grant)]).chain(sign_on)
        })
    }

    pub fn expiry_of(&self, token: TokenHash) -> Option<Date> {
        self.tokens.get(&token)?.expires
    }

    pub fn named(&self, name: &str) -> Result<TokenHash, RpcError> {
        let found = self.tokens.iter().find(|(_, it)| it.name == name).map(|(&token, _)| token);
        found.ok_or_else(|| RpcError::Invalid(format!("no token is called {name}")))
    }

    pub fn has(&self, token: TokenHash) -> bool {
        self.tokens.get(&token).is_some_and(|it| !self.is_shut_out(it))
    }

    /// Also a person who is shut out.
    pub fn lists(&self, token: TokenHash) -> bool {
        self.tokens.contains_key(&token)
    }

    pub fn has_revoked(&self, token: TokenHash) -> bool {
        self.revoked.contains(&token)
    }

    /// The revocations that a later view lacks, as it does if the ledger has gone back.
    pub fn revocations_lost_in<'a>(
        &'a self,
        later: &'a Access,
    ) -> impl Iterator<Item = &'a TokenHash> {
        self.revoked.difference(&later.revoked)
    }

    pub fn revocations(&self) -> Revocations {
        let word = |it: &TokenHash| u64::from_le_bytes(*it.0.first_chunk().expect("32 bytes"));
        let digest = self.revoked.iter().map(word).fold(0, u64::wrapping_add);
        Revocations { tokens: self.revoked.iter().copied().collect(), digest, seal: None }
    }

    /// This without those tokens, if any of them is news.
    pub fn after(&self, revocations: &Revocations) -> Option<Access> {
        revocations.tokens.iter().any(|&token| !self.has_revoked(token)).then(|| {
            let Access { mut tokens, mut revoked, groups, quotas, issuer } = self.clone();
            revoked.extend(&revocations.tokens);
            tokens.retain(|token, _| !revoked.contains(token));
            Access { tokens, revoked, groups, quotas, issuer }
        })
    }

    /// As they are stored, without what their groups give them.
    pub fn grants(&self) -> impl Iterator<Item = &Grant> {
        self.tokens.values()
    }

    pub fn grant(&mut self, token: TokenHash, grant: Grant) -> Result<(), RpcError> {
        grant.check()?;
        if self.revoked.contains(&token) {
            return Err(RpcError::invalid("that token has been revoked"));
        }
        if self.tokens.iter().any(|(hash, other)| other.name == grant.name && *hash != token) {
            let why = format!("a token is already called {}; revoke it first", grant.name);
            return Err(RpcError::Invalid(why));
        }
        if !self.lists(token) {
            self.check_room()?;
            self.check_groups_exist(&grant.groups)?;
            self.tokens.insert(token, grant);
        }
        Ok(())
    }

    pub fn check_room(&self) -> Result<(), RpcError> {
        self.check_room_within(MOST_BYTES)
    }

    /// For an edit that may take a right away, which a full list must not prevent.
    pub fn check_room_for(&self, takes_away: bool) -> Result<(), RpcError> {
        self.check_room_within(if takes_away { MOST_BYTES + RESERVE } else { MOST_BYTES })
    }

    fn check_room_within(&self, most_bytes: usize) -> Result<(), RpcError> {
        let groups = self.groups.iter().map(|(name, it)| name.len() + it.stored_len());
        let quotas = self.quotas.keys().map(|it| it.name.len());
        let bytes =
            self.grants().map(Grant::stored_len).chain(groups).chain(quotas).map(|it| it + EACH);
        match bytes.sum::<usize>() + EACH * self.revoked.len() > most_bytes {
            true => Err(RpcError::invalid("the cluster has had as many tokens as it can list")),
            false => Ok(()),
        }
    }

    /// They need no place among the revoked, since whatever brings one back brings its expiry too.
    pub fn forget_expired(&mut self, now: Date) {
        self.tokens.retain(|_, grant| !grant.has_expired(now));
    }

    pub fn revoke(&mut self, name: &str) -> Result<(), RpcError> {
        let token = self.named(name)?;
        // A person keeps their name and their holds, and can be let in again.
        self.replay_revocation(
            self.tokens[&token].person.as_ref().map_or(token, |it| it.admission),
        );
        Ok(())
    }
}

pub(crate) fn revision_of(token: TokenHash, grant: &Grant) -> Revision {
    grant.revision.unwrap_or_else(|| token.first_revision())
}

/// For the [record of edits](crate::edits).
impl Access {
    pub fn changes_since(&self, old: &Access) -> Vec<Outcome> {
        let revoked =
            self.revoked.difference(&old.revoked).map(|&token| Outcome::Revoked { token });
        let granted = self.tokens.iter().filter(|&(token, it)| old.tokens.get(token) != Some(it));
        let granted = granted.map(|(&token, it)| Outcome::Granted { token, grant: it.clone() });
        let names = BTreeSet::from_iter(self.groups.keys().chain(old.groups.keys()));
        let names = names.into_iter().filter(|&it| self.groups.get(it) != old.groups.get(it));
        let set = |it: &String| Outcome::GroupSet {
            name: it.clone(),
            group: self.groups.get(it).cloned(),
        };
        let accounts = BTreeSet::from_iter(self.quotas.keys().chain(old.quotas.keys()));
        let accounts = accounts.into_iter().filter(|it| self.quota_of(it) != old.quota_of(it));
        let limit =
            |it: &Account| Outcome::QuotaSet { account: it.clone(), quota: self.quota_of(it) };
        let issuer =
            (self.issuer != old.issuer).then(|| Outcome::IssuerSet { issuer: self.issuer.clone() });
        revoked
            .chain(issuer)
            .chain(names.map(set))
            .chain(granted)
            .chain(accounts.map(limit))
            .collect()
    }

    /// A revocation always wins. Of two histories' tokens with one name, the earlier goes, even if
    /// the later has been revoked.
    pub fn replay_grant(&mut self, token: TokenHash, grant: Grant) {
        let known = self.tokens.get(&token).map(|it| revision_of(token, it));
        if !self.would_go_back(known, revision_of(token, &grant)) {
            self.tokens.retain(|_, other| other.name != grant.name);
            if !self.revoked.contains(&token) {
                self.tokens.insert(token, grant);
            }
        }
    }

    pub fn replay_group(&mut self, name: String, group: Option<Group>) {
        let known = self.groups.get(&name).map(|it| it.revision);
        match group {
            Some(group) if self.would_go_back(known, group.revision) => {}
            Some(group) => _ = self.groups.insert(name, group),
            None => _ = self.groups.remove(&name),
        }
    }

    /// Those of the tokens, the groups and the issuer.
    pub fn current_revisions(&self) -> BTreeSet<Revision> {
        let tokens = self.tokens.iter().map(|(&token, grant)| revision_of(token, grant));
        let groups = self.groups.values().map(|it| it.revision);
        tokens.chain(groups).chain(self.issuer.as_ref().map(|it| it.revision)).collect()
    }

    /// Takes what a dead history has revoked, and gives those that stand. An edit replaces the revision
    /// that it revokes, so one that is still current has lost its edit.
    pub fn take_in_dead_revocations(&mut self, revoked: &BTreeSet<TokenHash>) -> Vec<TokenHash> {
        let current = self.current_revisions();
        let (void, standing): (Vec<_>, Vec<_>) =
            revoked.iter().partition(|it| current.contains(it));
        void.iter().for_each(|revision| _ = self.revoked.remove(revision));
        standing.iter().for_each(|&token| self.replay_revocation(token));
        standing
    }

    /// No revision that has been revoked takes the place of one that stands.
    pub(crate) fn would_go_back(&self, known: Option<Revision>, new: Revision) -> bool {
        self.has_revoked(new) && known.is_some_and(|it| !self.has_revoked(it))
    }

    pub fn replay_revocation(&mut self, token: TokenHash) {
        self.tokens.remove(&token);
        self.revoked.insert(token);
    }

    /// Those that are known to be revoked stay so.
    pub fn keep_only(&mut self, tokens: &BTreeSet<TokenHash>) {
        // A person stays, or one who was shut out could sign in as new. Their next sign-in gives them groups.
        self.tokens.retain(|token, grant| {
            let is_kept = tokens.contains(token);
            if !is_kept {
                (grant.role, grant.scopes, grant.groups) = (Role::None, vec![], vec![]);
            }
            is_kept || grant.person.is_some()
        });
        self.issuer.take_if(|_| !tokens.contains(&TokenHash::of_issuer()));
        self.groups.retain(|name, _| tokens.contains(&TokenHash::of_group(name)));
    }

    /// With the groups, which may have lost a right in a gap just as a token may have been revoked.
    pub fn working(&self) -> BTreeSet<TokenHash> {
        self.hashes()
            .chain(self.groups.keys().map(|it| TokenHash::of_group(it)))
            .chain(self.issuer.as_ref().map(|_| TokenHash::of_issuer()))
            .collect()
    }

    pub fn hashes(&self) -> impl Iterator<Item = TokenHash> {
        self.tokens.keys().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn grant(access: &mut Access, name: &str) -> Result<(), RpcError> {
        access.grant(TokenHash::of("token"), Grant::new(name, Role::Admin))
    }

    #[test]
    fn a_repeated_grant_does_not_undo_a_revocation() {
        let mut access = Access::default();
        grant(&mut access, "ada").unwrap();
        access.revoke("ada").unwrap();
        assert!(grant(&mut access, "ada").is_err() && access.check("token").is_none());
    }

    #[test]
    fn a_node_can_add_no_token_to_the_revocations() {
        let (keys, cluster) = (SealKeys::new(&crate::Secret([1; 32]).into()), ClusterId([2; 16]));
        let mut revocations = Access::default().revocations();
        assert!(!revocations.is_genuine(&keys, cluster));
        revocations = revocations.sealed(&keys, cluster);
        assert!(revocations.is_genuine(&keys, cluster));
        revocations.tokens.push(TokenHash::of("token"));
        assert!(!revocations.is_genuine(&keys, cluster));
    }

    #[test]
    fn no_token_gets_a_name_that_it_could_not_be_revoked_by() {
        for name in ["", ".", "..", "a\0b", &"a".repeat(1 << 20)] {
            assert!(grant(&mut Access::default(), name).is_err());
        }
    }

    #[test]
    fn tokens_never_outgrow_a_view_and_the_last_can_be_revoked() {
        let mut access = Access::default();
        access.revoked.extend((0..200_000).map(|nth| TokenHash::of(&nth.to_string())));
        grant(&mut access, "ada").unwrap();
        let next = Grant::new("bob", Role::Read);
        assert!(access.grant(TokenHash::of("next"), next).is_err());
        access.revoke("ada").unwrap();
        assert!(crate::encoding::encode(&access).len() < MOST_BYTES);
    }
}
