//! What a ledger of an earlier release needs when this program opens it.

use std::time::Duration;

use protocol::{
    ClusterVersion,
    catalog::{BucketSetting, DefaultRetention, LockPeriod, Rule, Versioning, may_be_cut_short},
    upgrade::Doubt,
};

use crate::{Result, Txn, decode, sql::sql};

impl Txn {
    /// From version 14 on there are none, since every setting has been read strictly or confirmed.
    pub async fn doubts(&mut self) -> Result<Vec<Doubt>> {
        if self.fleet().version >= ClusterVersion::V14 {
            return Ok(vec![]);
        }
        let select = sql!(
            "SELECT name,
                 (SELECT body FROM bucket_settings WHERE bucket = name AND setting = $1),
                 (SELECT body FROM bucket_settings WHERE bucket = name AND setting = $2)
             FROM buckets ORDER BY name",
            BucketSetting::LIFECYCLE,
            BucketSetting::VERSIONING,
        );
        type Row = (Vec<u8>, Option<Vec<u8>>, Option<Vec<u8>>);
        let mut doubts = vec![];
        for (bucket, rules, versioning) in self.db.query::<Row>(select).await? {
            let rules: Vec<Rule> = rules.map_or(Ok(vec![]), |it| decode(&it))?;
            let rules =
                Vec::from_iter(rules.into_iter().filter(Rule::may_be_misread).map(|it| it.id));
            let retention_days = match versioning.as_deref().map(decode).transpose()? {
                Some(Versioning::Locking(Some(DefaultRetention {
                    period: LockPeriod::Days(days),
                    ..
                }))) if may_be_cut_short(days.into()) => Some(days),
                _ => None,
            };
            if !rules.is_empty() || retention_days.is_some() {
                let bucket = String::from_utf8_lossy(&bucket).into();
                doubts.push(Doubt { bucket, rules, retention_days });
            }
        }
        Ok(doubts)
    }

    /// For `upgrade --finish`. To enable a rule again confirms it.
    pub async fn raise_version(&mut self, version: ClusterVersion) -> Result<()> {
        for Doubt { bucket, .. } in self.doubts().await?.iter().filter(|it| !it.rules.is_empty()) {
            let mut rules: Vec<Rule> =
                self.bucket_setting(bucket, BucketSetting::LIFECYCLE).await?;
            rules.iter_mut().for_each(|it| it.is_enabled &= !it.may_be_misread());
            self.configure_bucket(bucket, BucketSetting::Lifecycle(rules)).await?;
        }
        self.fleet_mut().version = version;
        Ok(())
    }

    /// For a cluster that was too old to roll, and so has been stopped as a whole.
    pub(crate) async fn raise_to_oldest_version(&mut self) -> Result<()> {
        if self.fleet().version < ClusterVersion::oldest() {
            self.fleet_mut().version = ClusterVersion::oldest();
            self.ask_for_least_grace().await?;
        }
        Ok(())
    }

    /// `last_used` is the ledger's time before this transaction. A cluster of version 12 needs this too,
    /// since `upgrade --finish` from 0.2.0 left both steps for later.
    pub(crate) async fn take_over_from_earlier_release(
        &mut self,
        last_used: Duration,
    ) -> Result<()> {
        let version = self.fleet().version;
        if version >= ClusterVersion::V13 {
            return Ok(());
        }
        // Release 0.2.0 didn't record which hidden versions it had let go.
        if version < ClusterVersion::oldest() || !self.has_noted_forgotten().await? {
            self.note_forgotten_unrecorded(last_used).await?;
        }
        self.fleet_mut().widen_narrow_sets();
        self.raise_to_oldest_version().await
    }
}
