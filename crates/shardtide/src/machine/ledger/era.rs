//! What makes a backup due at once: the older ones may be unable to catch up across it.

use anyhow::Result;
use protocol::{CommitNumber, encoding, fleet::Fleet, upgrade::ClusterVersion};
use serde::{Deserialize, Serialize};

pub const QUERY: &str = "SELECT encode(body, 'hex') FROM documents WHERE name = 'fleet'";

/// Of a ledger that has had a committee.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Era {
    version: ClusterVersion,
    rebuilt: CommitNumber,
}

impl Era {
    /// Takes the answer to [`QUERY`].
    pub fn parse(answer: &str) -> Result<Option<Era>> {
        let fleet: Fleet = encoding::decode(&hex::decode(answer)?)?;
        let era = Era { version: fleet.version, rebuilt: fleet.history.last_rebuild() };
        Ok(fleet.founded().map(|_| era))
    }

    /// A restored ledger is of an earlier era until it has caught up, and its backup would be no gain.
    pub fn outdates(self, backed_up: Option<Era>) -> bool {
        backed_up.is_none_or(|old| self.version > old.version || self.rebuilt > old.rebuilt)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_founding_a_finish_and_a_rebuild_outdate_a_backup_but_a_restore_does_not() {
        let era = |version, rebuilt| Era {
            version: ClusterVersion(version),
            rebuilt: CommitNumber(rebuilt),
        };
        assert!(era(13, 0).outdates(None));
        assert!(era(14, 7).outdates(Some(era(13, 7))));
        assert!(era(14, 9).outdates(Some(era(14, 7))));
        assert!(!era(14, 7).outdates(Some(era(14, 7))));
        assert!(!era(13, 0).outdates(Some(era(14, 7))));
    }
}
