//! A node in maintenance may go away without being replaced: plans leave it what it has, give it
//! nothing more, and its silence starts no change. While it is away it counts against f like any
//! other.

use std::{collections::BTreeSet, time::Duration};

use super::{Evidence, Fleet, Member};
use crate::{NodeId, RpcError};

/// So that maintenance which everybody has forgotten doesn't hide a dead node for long.
const LONGEST: Duration = Duration::from_secs(24 * 3600);

impl Member {
    pub fn is_in_maintenance(&self) -> bool {
        self.maintenance_until.is_some()
    }
}

impl Fleet {
    /// Puts nodes in maintenance for this long from now, or ends it if that is zero. It applies to
    /// all of them or none, and to none if their absence would take the fleet beyond f.
    pub fn set_maintenance(
        &mut self,
        names: &[String],
        time: Duration,
        evidence: &Evidence,
        stopped: &BTreeSet<NodeId>,
        now: Duration,
    ) -> Result<(), RpcError> {
        if time > LONGEST {
            return Err(RpcError::invalid("maintenance lasts a day at most; retire them instead"));
        }
        let nodes = self.find_all(names)?;
        let margin = self.margin_by(evidence, |node| {
            nodes.contains(&node)
                || stopped.contains(&node)
                || self.member(node).is_in_maintenance()
        });
        if margin < 0 && !time.is_zero() {
            let f = self.code.tolerance() as i64;
            return Err(RpcError::Invalid(format!(
                "with those that have failed, are catching up or are in maintenance, {} shards \
                 would be away where at most {f} may be; take fewer nodes at a time",
                f - margin
            )));
        }
        for node in nodes {
            self.members[node.index()].maintenance_until = (!time.is_zero()).then_some(now + time);
        }
        Ok(())
    }

    pub fn expire_maintenance(&mut self, now: Duration) {
        for member in &mut self.members {
            member.maintenance_until.take_if(|until| *until <= now);
        }
    }
}
