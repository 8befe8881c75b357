//! What gateways report of wrong clocks: this coordinator's, and their own.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, SystemTime},
};

use parking_lot::Mutex;
use protocol::{
    RpcError,
    clocks::{ReportClocks, WrongClock, ms_ahead, shifted},
};
use tokio::time::Instant;

use crate::{Coordinator, processes::table::MOST_PROCESSES};

/// A gateway repeats its report each second, or every three if another coordinator is silent.
const HOLDS_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct GatewayClocks(Mutex<BTreeMap<String, (Instant, WrongClock)>>);

impl GatewayClocks {
    fn note(&self, clock: WrongClock) {
        let mut wrong = self.0.lock();
        wrong.retain(|_, (at, _)| at.elapsed() < HOLDS_FOR);
        if wrong.len() < MOST_PROCESSES {
            wrong.insert(clock.of.clone(), (Instant::now(), clock));
        }
    }

    pub fn warning(&self) -> Option<String> {
        let wrong = self.0.lock();
        let recent = wrong.values().filter(|(at, _)| at.elapsed() < HOLDS_FOR);
        WrongClock::warning(&Vec::from_iter(recent.map(|(_, clock)| clock.clone())))
    }
}

/// When a gateway last checked this machine's clock, and what that showed.
#[derive(Default)]
pub struct ClockCheck(Mutex<Option<(Instant, SystemTime)>>);

impl ClockCheck {
    /// False too if the clock has been set since.
    pub fn holds(&self) -> bool {
        self.0.lock().is_some_and(|(at, shown)| {
            let age = at.elapsed();
            age < HOLDS_FOR && ms_ahead(host::now(), shown + age).abs() < 1000
        })
    }
}

impl Coordinator {
    pub(crate) async fn report_clocks(self: Arc<Self>, call: ReportClocks) -> Result<(), RpcError> {
        let now = host::now();
        // Or else the clock may have been set since.
        if now.duration_since(call.shown).is_ok_and(|it| it < HOLDS_FOR) {
            if call.ahead_ms != 0 || call.gateway.is_some() {
                self.ledger.note_date(shifted(now, call.ahead_ms.saturating_neg()));
            }
            self.ledger.note_clock_checked();
            *self.clock_check.0.lock() = Some((Instant::now(), now));
        }
        call.gateway.into_iter().for_each(|it| self.gateway_clocks.note(it));
        Ok(())
    }
}
