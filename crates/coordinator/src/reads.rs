//! Saving and searching the [record of reads](protocol::reads).

use std::sync::Arc;

use futures::FutureExt;
use protocol::{
    RpcError,
    reads::{FindReads, HasReads, ReadBatch, SaveReads},
    rights::require_version_13,
};
use wire::Routes;

use crate::Coordinator;

pub fn routes(routes: Routes<Coordinator>) -> Routes<Coordinator> {
    routes
        .call(Coordinator::save_reads)
        .call(async |me, HasReads { id }| Ok(me.ledger.reader().has_reads(id).await?))
        .call(async |me, search: FindReads| Ok(me.ledger.reader().reads(search).await?))
}

impl Coordinator {
    async fn save_reads(self: Arc<Self>, call: SaveReads) -> Result<bool, RpcError> {
        let SaveReads { id, mut batch, after } = call;
        if batch.reads.len() > ReadBatch::MOST {
            return Err(RpcError::invalid("those are too many reads for one transaction"));
        }
        let body = self.ledger.reader().name_reads(&mut batch).await?;
        let terms = batch.terms();
        let saved = self.ledger.transact(vec![], move |txn| {
            async move {
                require_version_13(txn.fleet().version, "the record of reads")?;
                txn.save_reads(id, after, body, terms).await
            }
            .boxed()
        });
        Ok(saved.await?)
    }
}
