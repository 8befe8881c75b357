//! Answering a read by name [without the ledger's lock](ledger::ByName), if the nodes' marks allow it.

use std::sync::atomic::Ordering::Relaxed;

use ledger::{ByName, NamedRead, Required};
use protocol::{
    RpcError,
    catalog::{Answer, Shown},
    to_coordinator::NodeMarks,
};

use crate::{Coordinator, idempotency::answer};

impl Coordinator {
    pub fn reads_without_lock(&self) -> u64 {
        self.reads_without_lock.load(Relaxed)
    }

    /// Gives the reply to a [`Vouched`](protocol::to_coordinator::Vouched) question, or `None` if that
    /// takes a transaction after all.
    pub(crate) async fn read_without_lock<Q: ByName>(
        &self,
        node_marks: &NodeMarks,
        question: &Q,
        shown: &Shown,
    ) -> Result<Option<Option<Answer<Q::Found>>>, RpcError> {
        let Some(required) = self.required_for(node_marks) else { return Ok(None) };
        Ok(match self.ledger.reader().read_by_name(required, question.reads(), shown).await {
            Ok(NamedRead::Found(rows)) => {
                self.reads_without_lock.fetch_add(1, Relaxed);
                Some(Some(answer(question.answer(&rows))?))
            }
            Ok(NamedRead::Unsaved) => Some(None),
            Ok(NamedRead::Unproven) | Err(_) => None,
        })
    }

    /// The cache's commit stands for the marks that it has. The server is asked for each of the others,
    /// since the highest alone might be of another history.
    fn required_for(&self, NodeMarks { cluster, epoch, marks }: &NodeMarks) -> Option<Required> {
        let rollback_check = self.reconciler.lock().rollback_check;
        let required = self.with_cache(|cache| {
            let (view, known) = (cache.view(), cache.commit_number());
            let later = marks.iter().filter(|&it| cache.lacks(it));
            let commits = Vec::from_iter(later.chain([known]));
            let is_usable = (view.fleet.cluster, view.fleet.epoch) == (*cluster, *epoch)
                && rollback_check.covers(cache.instance())
                && commits.iter().all(|&it| it >= known);
            is_usable.then_some(Required { commits, view: view.commit_number })
        });
        required.ok().flatten()
    }
}
