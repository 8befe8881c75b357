//! The nodes' maintenance, as commands have set it.
//!
//! The fleet has it by the ledger's clock, and a rebuild has only an older fleet. So it is also kept by
//! the date, where a replay brings it up to date.

use std::{
    collections::BTreeMap,
    time::{Duration, SystemTime},
};

use protocol::{ClusterVersion, edits::Outcome, fixity::Date};

use crate::{Result, Txn};

const DOCUMENT: &str = "maintenance";

/// By name, the end that the last command gave each node.
type Ends = BTreeMap<String, Option<Date>>;

impl Txn {
    /// For a command that the fleet has just taken. With no time it has ended their maintenance.
    pub async fn record_maintenance(&mut self, nodes: Vec<String>, time: Duration) -> Result<()> {
        if self.fleet().version < ClusterVersion::V14 {
            return Ok(());
        }
        let until = (!time.is_zero()).then(|| (self.effect_date() + time).into());
        self.apply(Outcome::Maintenance { nodes, until }).await
    }

    pub(crate) async fn store_maintenance(
        &mut self,
        nodes: &[String],
        until: Option<Date>,
    ) -> Result<()> {
        let mut ends: Ends = self.document(DOCUMENT).await?.unwrap_or_default();
        ends.extend(nodes.iter().map(|name| (name.clone(), until)));
        self.set_document(DOCUMENT, &ends).await
    }

    /// For a rebuild's last transaction. It also forgets the nodes that the fleet no longer has.
    pub(crate) async fn restore_maintenance(&mut self) -> Result<()> {
        let Some(mut ends) = self.document::<Ends>(DOCUMENT).await? else { return Ok(()) };
        let (date, now) = (self.reported_date.now(), self.now());
        for member in &mut self.fleet_mut().members {
            if let Some(&until) = ends.get(&member.profile.name) {
                let left = until.and_then(|it| SystemTime::from(it).duration_since(date).ok());
                member.maintenance_until = left.map(|it| now + it);
            }
        }
        ends.retain(|name, _| self.fleet().find(name).is_some());
        self.set_document(DOCUMENT, &ends).await
    }
}
