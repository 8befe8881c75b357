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
    /// The command came at the time `asked`.
    pub fn set_maintenance(
        &mut self,
        names: &[String],
        time: Duration,
        evidence: &Evidence,
        asked: Duration,
        now: Duration,
    ) -> Result<(), RpcError> {
        if time > LONGEST {
            return Err(RpcError::invalid("maintenance lasts a day at most; retire them instead"));
        }
        let nodes = self.find_all(names)?;
        if !time.is_zero() {
            self.check_maintenance(&nodes, evidence, Some(asked))?;
        }
        for node in nodes {
            self.members[node.index()].maintenance_until = (!time.is_zero()).then_some(now + time);
        }
        Ok(())
    }

    /// Fails if over f shards would be away with these nodes. A frozen node looks like any other for
    /// a while, and so does one that has just missed uploads. So only those count that have said, since
    /// they were `asked`, that they have all that was certified by then.
    pub fn check_maintenance(
        &self,
        nodes: &BTreeSet<NodeId>,
        evidence: &Evidence,
        asked: Option<Duration>,
    ) -> Result<(), RpcError> {
        let margin = self.margin_by(evidence, |node| {
            nodes.contains(&node)
                || self.member(node).is_in_maintenance()
                || evidence.caught_up_to(node) < asked
        });
        if margin >= 0 {
            return Ok(());
        }
        let f = self.code.tolerance() as i64;
        Err(RpcError::Invalid(format!(
            "with those that have failed, don't answer, are catching up or are in maintenance, \
             {} shards would be away where at most {f} may be; take fewer nodes at a time",
            f - margin
        )))
    }

    pub fn expire_maintenance(&mut self, now: Duration) {
        for member in &mut self.members {
            member.maintenance_until.take_if(|until| *until <= now);
        }
    }
}
