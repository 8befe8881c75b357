//! Maintenance. A resting node may go away without being replaced: plans leave it its share, and
//! its silence starts no change. While it is away it counts against f like any other.

use std::time::Duration;

use super::{Fleet, Member};
use crate::Refusal;

/// So that a rest which everybody has forgotten doesn't hide a dead node for long.
const LONGEST: Duration = Duration::from_secs(24 * 3600);

impl Member {
    pub fn is_resting(&self) -> bool {
        self.rests_until.is_some()
    }
}

impl Fleet {
    /// Lets nodes rest for this long from now, or ends their rest if that is zero. All of them or
    /// none, and none if their absence would take the fleet beyond f.
    pub fn rest(&mut self, names: &[String], time: Duration, now: Duration) -> Result<(), Refusal> {
        if time > LONGEST {
            return Err(Refusal::invalid("maintenance lasts a day at most; retire them instead"));
        }
        let nodes = self.find_all(names)?;
        let away = self
            .most_failed_without(|node| nodes.contains(&node) || self.member(node).is_resting());
        let f = self.code.tolerance();
        if away > f && !time.is_zero() {
            return Err(Refusal::Invalid(format!(
                "with the dead and those in maintenance, {away} shards would be away where at \
                 most {f} may be; take fewer nodes at a time"
            )));
        }
        for node in nodes {
            self.members[node.index()].rests_until = (!time.is_zero()).then_some(now + time);
        }
        Ok(())
    }

    pub fn end_rests(&mut self, now: Duration) {
        for member in &mut self.members {
            member.rests_until.take_if(|until| *until <= now);
        }
    }
}
