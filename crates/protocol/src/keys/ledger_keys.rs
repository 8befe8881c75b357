//! The ledger's keys, and which of them the nodes are known to have.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{ChangeKeys, DataKey, DataKeys, KeyId, Keyring, Rank, Recipient, Unwrapper, Wrap};
use crate::{CommitNumber, RpcError};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LedgerKeys {
    /// The nodes have these, and anything may be encrypted with their keys.
    stored: Keyring,
    unstored: Keyring,
    /// The one for new data. There is none until a quorum of the mark replicas has stored one, or, if a
    /// rebuild has found more on the nodes, has stored those.
    current: Option<KeyId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "no secret in this process's file opens the data key {0}, as the nodes are known to have it. Put \
     the earlier join secret back as a second line, or a recovery key, until `shardtide key list` says \
     that the first is enough"
)]
pub struct NeededSecret(pub KeyId);

/// For an operator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyStatus {
    /// Those that the nodes have stored, the oldest first.
    pub keys: Vec<KeySummary>,
    pub current: Option<KeyId>,
    /// A ledger that has this commit has these keys. Release 0.3 doesn't say.
    #[serde(default)]
    pub as_of: Option<CommitNumber>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeySummary {
    pub id: KeyId,
    pub rank: Rank,
    /// The [fingerprints](Recipient::fingerprint) of those that open it.
    pub secrets: BTreeSet<[u8; 8]>,
    pub recovery_keys: BTreeSet<[u8; 8]>,
}

impl KeyStatus {
    pub fn highest_rank(&self) -> Rank {
        self.keys.last().map(|it| it.rank).unwrap_or_default()
    }

    pub fn are_all_opened_by(&self, secret: Recipient) -> bool {
        let it = secret.fingerprint();
        self.keys.iter().all(|key| key.secrets.contains(&it) || key.recovery_keys.contains(&it))
    }
}

impl LedgerKeys {
    /// Every view has a wrap of each for every secret, at about 130 bytes.
    pub const MOST_KEYS: usize = 100;
    pub const MOST_RECOVERY_KEYS: usize = 8;

    pub fn stored(&self) -> &Keyring {
        &self.stored
    }

    pub fn current(&self) -> Option<KeyId> {
        self.current
    }

    pub fn all(&self) -> Keyring {
        let mut all = self.stored.clone();
        all.merge(&self.unstored);
        all
    }

    /// Fails unless these secrets and the nodes would be enough to read everything.
    pub fn check_enough(&self, secrets: &Unwrapper) -> Result<(), NeededSecret> {
        self.check_opened(&DataKeys::of(&self.stored, secrets))
    }

    fn check_opened(&self, opened: &DataKeys) -> Result<(), NeededSecret> {
        self.stored
            .iter()
            .find(|it| !opened.has(it.key))
            .map_or(Ok(()), |it| Err(NeededSecret(it.key)))
    }

    /// One that has never been stored has encrypted nothing, and may be a stray coordinator's.
    fn open(&self, secrets: &Unwrapper) -> Result<DataKeys, NeededSecret> {
        let opened = DataKeys::of(&self.all(), secrets);
        self.check_opened(&opened).map(|()| opened)
    }

    /// Draws the first key, and wraps each for all these secrets and for the recovery keys. Gives what the
    /// nodes must now store, unless they have it.
    pub fn complete(&mut self, secrets: &Unwrapper) -> Result<Option<Keyring>, NeededSecret> {
        if self.open(secrets)?.iter().next().is_none() {
            self.draw(Rank { era: 0, number: 1 }, secrets);
        }
        let opened = self.open(secrets)?;
        let recovery_keys = self.recovery_keys(&opened);
        for key in opened.iter() {
            // A recovery key may be in a file, in the place of a join secret that was lost.
            let has_ended =
                |it: &Recipient| recovery_keys.get(it).is_some_and(|&era| era < key.rank.era);
            secrets
                .recipients()
                .filter(|it| !has_ended(it))
                .for_each(|to| self.wrap(key, to, false));
            let valid = recovery_keys.iter().filter(|&(_, &era)| key.rank.era <= era);
            valid.for_each(|(&to, _)| self.wrap(key, to, true));
        }
        let due = self.all().only(|it| opened.has(it.key));
        Ok(Some(due).filter(|due| !self.stored.includes(due) || self.current.is_none()))
    }

    /// Each with the last era that it opens.
    fn recovery_keys(&self, opened: &DataKeys) -> BTreeMap<Recipient, u32> {
        let mut eras = BTreeMap::<_, u32>::new();
        for wrap in self.all().iter() {
            if let Some(to) = opened.get(wrap.key).ok().and_then(|key| wrap.recovery_key(key)) {
                eras.entry(to)
                    .and_modify(|it| *it = wrap.rank.era.max(*it))
                    .or_insert(wrap.rank.era);
            }
        }
        eras
    }

    fn draw(&mut self, rank: Rank, secrets: &Unwrapper) {
        let key = DataKey::new(rand::random(), rank);
        secrets.recipients().for_each(|to| self.wrap(&key, to, false));
    }

    fn wrap(&mut self, key: &DataKey, to: Recipient, is_recovery: bool) {
        let wanted = (key.id, to.fingerprint(), is_recovery);
        let is_it = |it: &Wrap| (it.key, it.to, it.is_for_recovery()) == wanted;
        if !self.stored.iter().chain(self.unstored.iter()).any(is_it) {
            self.unstored.wraps.extend(Wrap::new(key, to, is_recovery));
        }
    }

    /// A quorum of the mark replicas has `ring`. They have answered with what they `have`, which may be
    /// more, if this ledger has gone back.
    pub fn note_stored(&mut self, ring: &Keyring, have: &Keyring, secrets: &Unwrapper) {
        self.stored.merge(ring);
        self.unstored.merge(&genuine(have, &self.all(), secrets));
        self.unstored = self.unstored.only(|it| !self.stored.wraps.contains(it));
        // Another coordinator may have stored a later one meanwhile.
        let candidates = self.stored.iter().filter(|it| Some(it.key) == self.current);
        self.current =
            ring.iter().chain(candidates).map(|it| (it.rank, it.key)).max().map(|it| it.1);
    }

    /// False if it had been made already.
    pub fn change(&mut self, change: ChangeKeys, secrets: &Unwrapper) -> Result<bool, RpcError> {
        self.complete(secrets).map_err(RpcError::invalid)?;
        let before = self.all();
        let opened = self.open(secrets).map_err(RpcError::invalid)?;
        let last = opened.iter().map(|it| it.rank).max().unwrap_or_default();
        let too_many =
            |most, what| RpcError::Invalid(format!("a cluster has at most {most} {what}"));
        match change {
            ChangeKeys::Begin { after, ends_recovery_keys } => {
                let era = last.era + u32::from(ends_recovery_keys);
                if last > after && (last.era > after.era || !ends_recovery_keys) {
                    return Ok(false);
                } else if opened.iter().count() >= Self::MOST_KEYS {
                    return Err(too_many(Self::MOST_KEYS, "data keys"));
                }
                let recovery_keys = self.recovery_keys(&opened);
                if secrets
                    .recipients()
                    .any(|it| recovery_keys.get(&it).is_some_and(|&its| its < era))
                {
                    return Err(RpcError::invalid(
                        "the coordinator's file of secrets has a recovery key that must not open the new \
                         key. Take it out once `shardtide key list` says that the first secret is enough, \
                         and restart",
                    ));
                }
                self.draw(Rank { era, number: last.number + 1 }, secrets);
            }
            ChangeKeys::AddRecovery { era, .. } if era != last.era => {
                return Err(RpcError::invalid("the recovery keys have been ended meanwhile"));
            }
            ChangeKeys::AddRecovery { to, era } => {
                let others = self.recovery_keys(&opened).into_iter().filter(|it| it.0 != to);
                if others.filter(|it| it.1 == era).count() >= Self::MOST_RECOVERY_KEYS {
                    return Err(too_many(Self::MOST_RECOVERY_KEYS, "recovery keys"));
                } else if opened.iter().any(|key| Wrap::new(key, to, true).is_none()) {
                    return Err(RpcError::invalid("that is no public key"));
                }
                opened.iter().for_each(|key| self.wrap(key, to, true));
            }
        }
        self.complete(secrets).map_err(RpcError::invalid)?;
        Ok(self.all() != before)
    }

    /// For a rebuild: takes in those of another state of the ledger.
    pub fn merge(&mut self, other: &LedgerKeys) {
        self.note_found(&other.stored);
        self.unstored.merge(&other.unstored);
        self.unstored = self.unstored.only(|it| !self.stored.wraps.contains(it));
    }

    /// For a rebuild: takes in all that these secrets open of what the nodes have. It fails if they don't
    /// open a key that the ledger has used.
    pub fn recover(
        &mut self,
        found: &Keyring,
        secrets: &Unwrapper,
    ) -> Result<DataKeys, NeededSecret> {
        self.note_found(&genuine(found, &self.all(), secrets));
        self.open(secrets)
    }

    /// Any may have been used, and yet be on few nodes.
    fn note_found(&mut self, found: &Keyring) {
        if !self.stored.includes(found) {
            self.stored.merge(found);
            self.unstored = self.unstored.only(|it| !self.stored.wraps.contains(it));
            self.current = None;
        }
    }

    /// For a rebuild that may have other nodes than those which stored the keys.
    pub fn store_again(&mut self) {
        self.current = None;
    }

    pub fn status(&self) -> KeyStatus {
        let mut keys = BTreeMap::new();
        for wrap in self.stored.iter() {
            let (id, rank, (secrets, recovery_keys)) = (wrap.key, wrap.rank, Default::default());
            let key =
                keys.entry((rank, id)).or_insert(KeySummary { id, rank, secrets, recovery_keys });
            let openers =
                if wrap.is_for_recovery() { &mut key.recovery_keys } else { &mut key.secrets };
            openers.insert(wrap.to);
        }
        KeyStatus { keys: keys.into_values().collect(), current: self.current, as_of: None }
    }
}

/// Those of the wraps that nodes have shown which a data key is known to have made.
fn genuine(shown: &Keyring, own: &Keyring, secrets: &Unwrapper) -> Keyring {
    let mut opened = DataKeys::of(own, secrets);
    opened.open(shown, secrets);
    shown.only(|it| opened.have_made(it))
}
