//! Recording the answers that change nothing, so that another copy of the ledger's edit of the same thing has a
//! confirmed one to give way to (rule 8).

use protocol::{
    ClusterVersion,
    catalog::{Attributes, Subject},
    edits::Outcome,
};

use crate::{Result, Txn};

impl Txn {
    /// How many outcomes this transaction has recorded so far.
    pub fn outcome_count(&self) -> usize {
        self.outcomes.as_ref().map_or(0, Vec::len)
    }

    /// Records those of an edit's subjects that it has left alone. Its outcomes follow the first `earlier`.
    pub async fn record_unchanged(&mut self, earlier: usize, subjects: &[Subject]) -> Result<()> {
        for subject in subjects {
            let own = self.outcomes.as_ref().map_or(&[][..], |all| &all[earlier..]);
            if own.iter().any(|it| it.is_about(subject)) {
                continue;
            }
            if self.fleet().version >= ClusterVersion::V13 {
                self.record(Outcome::Unchanged { subject: subject.clone() });
            } else if let Subject::Key { name } = subject
                && let Some((object, Attributes { tags, .. })) = self.object(name).await?
            {
                let (name, version) = (name.clone(), object.version());
                self.record(Outcome::Tagged { name, version, tags, provenance: None });
            }
        }
        Ok(())
    }
}
