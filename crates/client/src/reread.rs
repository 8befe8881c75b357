//! Reading back the whole payload of a stripe that has been freed, and has to be sent again.

use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use erasure::SliverIndex;
use protocol::{Cause, CertifiedStripe, Damaged, Sealed, Stripe, fleet::Fleet};
use tokio::time::{Instant, sleep};

use crate::{
    Client, Error, PAUSE, Result, compute,
    gather::{Gather, Rows},
    read_plan::ReadPlan,
};

/// A failure costs the editor the whole request, so this outlasts the restart of a few nodes.
const TRY_FOR: Duration = Duration::from_secs(5);

impl Client {
    /// Only its holders in the fleet that acknowledged it have it. They are looked for by that fleet too,
    /// since a later one forgets them before they delete anything.
    pub(crate) async fn reread(
        self: &Arc<Self>,
        stripe: Stripe,
        then: Arc<Fleet>,
    ) -> Result<Sealed> {
        self.certifier.read_back.fetch_add(1, Relaxed);
        let (began, layout) = (Instant::now(), stripe.layout(then.code));
        let stored = CertifiedStripe { stripe, epoch: then.epoch, shards: 0 };
        let rows_of = |bytes| layout.rows_of(bytes).map(SliverIndex);
        let (mut fleet, mut distrusted) = (then.clone(), vec![]);
        loop {
            let wanted = BTreeSet::from_iter(rows_of(0..stripe.tree_range().end));
            let mut plan = ReadPlan::new(layout, wanted, self.hedging.after(), Instant::now());
            plan.allow_decode();
            plan.distrust(&distrusted);
            let asks_its_holders = Arc::ptr_eq(&fleet, &then);
            let why = match Gather::new(self, &fleet, &stored, false)
                .run(&mut plan, Default::default())
                .await
            {
                Ok(rows) => match compute(move || payload(&stripe, layout, rows)).await? {
                    Ok(sealed) => return Ok(sealed),
                    Err(damaged) => {
                        distrusted.extend(rows_of(damaged.0.clone()));
                        Error::unavailable(Cause::Nodes, damaged)
                    }
                },
                Err(why) => {
                    distrusted.clear();
                    // A node that has started again may have another address.
                    fleet = if asks_its_holders { self.view()?.fleet } else { then.clone() };
                    sleep(PAUSE).await;
                    why
                }
            };
            // No restart brings back what its holders say that they lack.
            let left = then.code.shards() - plan.denied.len();
            if began.elapsed() > TRY_FOR || asks_its_holders && left < layout.primaries_needed() {
                let why = format!("some of the upload was lost before it was certified: {why}");
                return Err(Error::unavailable(Cause::Nodes, why));
            }
        }
    }
}

fn payload(stripe: &Stripe, layout: erasure::Layout, rows: Rows) -> Result<Sealed, Damaged> {
    let slivers = (0..).map(SliverIndex).zip(&rows.slivers);
    let present = slivers.filter_map(|(index, sliver)| Some((index, sliver.as_deref()?)));
    let payload = layout.decode(present).map_err(|_| Damaged(0..stripe.tree_range().end))?;
    Sealed::from_payload(stripe, payload)
}
