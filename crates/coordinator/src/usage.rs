//! Usage and quotas: the first count, the metrics, and the calls that ask.

use std::{cmp::Reverse, sync::Arc, time::Duration};

use futures::FutureExt;
use ledger::{Prefetch, Result, Txn};
use parking_lot::Mutex;
use protocol::{
    Access, ClusterVersion, MultipartId, Right, RpcError, TokenHash,
    catalog::{Name, Requester},
    rights::require_version_13,
    usage::{Account, AccountKind, Amount, CheckRoom, GetUsage, SetQuota, Usage, UsagePage},
};
use telemetry::Sink;
use tokio::time::{Instant, sleep};
use wire::Routes;

use crate::{Coordinator, catalog::Reply};

const LOOK_EVERY: Duration = Duration::from_secs(10);

/// Whoever asks has the count go on for this long first, which is all that a small cluster needs.
const COUNT_FOR: Duration = Duration::from_secs(1);

/// Of each kind, besides those with a quota. Each takes eight series.
const MOST_MEASURED: usize = 200;

pub fn routes(routes: Routes<Coordinator>) -> Routes<Coordinator> {
    routes
        .call(|me, call| me.obey(call, |txn, it| set_quota(txn, it).boxed()))
        .call(Coordinator::get_usage)
        .call(Coordinator::check_room)
}

async fn set_quota(txn: &mut Txn, edit: SetQuota) -> Result<()> {
    require_version_13(txn.fleet().version, "a quota")?;
    txn.access_mut().set_quota(edit)?;
    // A quota goes by what has been counted, and in a new cluster that may be nothing yet.
    txn.count_usage(Txn::COUNTED_AT_ONCE).await.map(drop)
}

async fn has_room(
    txn: &mut Txn,
    name: &Name,
    size: u64,
    upload: Option<MultipartId>,
) -> Result<()> {
    // A token that can't overwrite adds nothing by putting the value that a key has.
    let may_overwrite = txn.actor_is(|it| it.covers(Right::Write, &name.bucket, &name.key));
    match !may_overwrite && txn.object(name).await?.is_some() {
        true => Ok(()),
        false => txn.admit_put(name, size, upload, false).await,
    }
}

impl Coordinator {
    /// What the check of an upload's quotas reads.
    pub(crate) fn quota_prefetches(
        &self,
        token: Option<TokenHash>,
        name: Option<&Name>,
    ) -> Vec<Prefetch> {
        let access = self.ledger.cache().view().access.clone();
        let mut prefetches =
            Vec::from_iter(access.limited_accounts(token, name).iter().map(Prefetch::usage));
        if let Some(name) = name.filter(|_| !prefetches.is_empty()) {
            prefetches.extend(Prefetch::to_find(name, Some(protocol::catalog::VersionName::Null)));
        }
        prefetches
    }

    async fn check_room(self: Arc<Self>, call: CheckRoom) -> Reply<()> {
        let CheckRoom { token, name, size, upload } = call;
        let prefetches = self.quota_prefetches(token, Some(&name));
        let checked = self.consult(prefetches, move |txn| {
            Box::pin(async move {
                txn.act_for(Requester { token, ..Requester::default() });
                let admitted = has_room(txn, &name, size, upload).await;
                txn.act_for(Requester::default());
                admitted
            })
        });
        checked.await
    }

    async fn get_usage(self: Arc<Self>, call: GetUsage) -> Result<UsagePage, RpcError> {
        let began = Instant::now();
        while self.count_some().await? && began.elapsed() < COUNT_FOR {}
        require_version_13(self.fleet().version, "counting usage")?;
        Ok(self.ledger.reader().usage(call.after.as_ref()).await?)
    }

    /// Says whether more is left.
    async fn count_some(&self) -> Result<bool> {
        let began = Instant::now();
        let count = self
            .prove(vec![Prefetch::counted()], |txn| txn.count_usage(Txn::COUNTED_AT_ONCE).boxed());
        let has_more = count.await?;
        if has_more {
            // Uploads get the lock for most of the time.
            sleep(2 * began.elapsed()).await;
        }
        Ok(has_more)
    }

    pub(crate) async fn usage_loop(&self) {
        loop {
            // The reconcile loop logs what is wrong with the ledger.
            if self.fleet().version >= ClusterVersion::V13 && self.fleet().founded().is_some() {
                self.keep_usage().await.ok();
            }
            sleep(LOOK_EVERY).await;
        }
    }

    async fn keep_usage(&self) -> Result<()> {
        let (reader, now, began) =
            (self.ledger.reader(), self.ledger.cache().now(), Instant::now());
        let mut has_more = reader.has_dropped_holds_to_forget(now).await?;
        while has_more && began.elapsed() < LOOK_EVERY {
            let step = Instant::now();
            let prefetches = vec![Prefetch::retention(), Prefetch::counted()];
            has_more = self.prove(prefetches, |txn| txn.forget_dropped_holds().boxed()).await?;
            sleep(2 * step.elapsed()).await;
        }
        if reader.is_counting_usage().await? {
            *self.usage.0.lock() = Measured { is_counting: true, ..Measured::default() };
            while self.count_some().await? {}
        }
        let (mut all, mut has_more) = (Vec::<(Account, Usage)>::new(), true);
        while has_more {
            let page = reader.usage(all.last().map(|it| &it.0)).await?;
            all.extend(page.accounts);
            has_more = page.has_more;
        }
        let access = self.ledger.cache().view().access.clone();
        *self.usage.0.lock() = Measured::of(all, &access);
        Ok(())
    }
}

#[derive(Default)]
pub struct UsageMeters(Mutex<Measured>);

#[derive(Default)]
struct Measured {
    accounts: Vec<(Account, Usage)>,
    is_counting: bool,
}

impl Measured {
    fn of(mut accounts: Vec<(Account, Usage)>, access: &Access) -> Measured {
        accounts.sort_by_key(|(_, usage)| Reverse(usage.total().bytes));
        let mut seen = AccountKind::ALL.map(|_| 0);
        accounts.retain(|(account, _)| {
            seen[account.kind as usize] += 1;
            seen[account.kind as usize] <= MOST_MEASURED || access.quota_of(account).is_some()
        });
        Measured { accounts, is_counting: false }
    }
}

impl UsageMeters {
    pub fn measure(&self, access: &Access, sink: &mut Sink) {
        let Measured { accounts, is_counting } = &*self.0.lock();
        let help = "Whether the first count of usage is under way";
        sink.gauge("usage_counting", help, u8::from(*is_counting).into());
        let series = |value: fn(Amount) -> i64| {
            accounts.iter().flat_map(move |(Account { kind, name }, usage)| {
                Usage::STATES.into_iter().zip(usage.amounts()).map(move |(state, amount)| {
                    (
                        [("kind", kind.label()), ("name", &**name), ("state", state)],
                        value(amount) as f64,
                    )
                })
            })
        };
        let help = "Of the largest buckets, groups and tokens, and those with a quota";
        sink.gauges("usage_bytes", help, series(|it| it.bytes));
        sink.gauges("usage_objects", help, series(|it| it.objects));
        let series = access.quotas().map(|(Account { kind, name }, it)| {
            ([("kind", kind.label()), ("name", &**name)], it.bytes as f64)
        });
        sink.gauges("quota_bytes", "Of each that has one", series);
    }
}
