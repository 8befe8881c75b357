//! Work that many requests need, and that is done once for all of them.
//!
//! Those who wait are woken together. Behind an async mutex each would have to be scheduled before
//! the next could see the result, and on a busy machine that queue grows without bound.

use parking_lot::Mutex;
use tokio::sync::Notify;

pub struct SingleFlight<T> {
    state: Mutex<State<T>>,
    landed: Notify,
}

struct State<T> {
    is_running: bool,
    last: Option<T>,
}

impl<T> Default for SingleFlight<T> {
    fn default() -> Self {
        let state = Mutex::new(State { is_running: false, last: None });
        SingleFlight { state, landed: Notify::new() }
    }
}

/// Lets somebody else run when it is dropped, also if its own run was cancelled.
struct Flight<'a, T>(&'a SingleFlight<T>);

impl<T> Drop for Flight<'_, T> {
    fn drop(&mut self) {
        self.0.state.lock().is_running = false;
        self.0.landed.notify_waiters();
    }
}

impl<T: Clone> SingleFlight<T> {
    pub fn last(&self) -> Option<T> {
        self.state.lock().last.clone()
    }

    /// Gives the last result as soon as there is one that `will_do`, or else the result of `work`.
    /// Only one caller's work runs at a time.
    pub async fn get_or_run(
        &self,
        will_do: impl Fn(&T) -> bool,
        work: impl Future<Output = T>,
    ) -> T {
        let _flight = loop {
            let landed = self.landed.notified();
            {
                let mut state = self.state.lock();
                if let Some(last) = state.last.as_ref().filter(|last| will_do(last)) {
                    return last.clone();
                }
                if !std::mem::replace(&mut state.is_running, true) {
                    break Flight(self);
                }
            }
            landed.await;
        };
        let result = work.await;
        self.state.lock().last = Some(result.clone());
        result
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures::FutureExt;
    use tokio::sync::oneshot;

    use super::*;

    #[test]
    fn a_waiter_that_is_not_scheduled_holds_up_nobody() {
        let (flight, (finish, finished)) = (SingleFlight::default(), oneshot::channel());
        let mut runner = flight.get_or_run(|_| true, finished.map(Result::unwrap)).boxed();
        let [mut slow, mut quick] =
            [(); 2].map(|()| flight.get_or_run(|_| true, pending()).boxed());
        assert!(
            [&mut runner, &mut slow, &mut quick].iter_mut().all(|it| it.now_or_never().is_none())
        );
        finish.send(7).unwrap();
        assert_eq!([runner.now_or_never(), quick.now_or_never()], [Some(7); 2]);
        assert_eq!(flight.get_or_run(|&last| last > 7, ready(8)).now_or_never(), Some(8));
    }

    #[test]
    fn a_waiter_takes_over_from_a_run_that_is_cancelled() {
        let flight = SingleFlight::default();
        let mut runner = flight.get_or_run(|_| true, pending()).boxed();
        let mut waiter = flight.get_or_run(|_| true, ready(1)).boxed();
        assert_eq!([(&mut runner).now_or_never(), (&mut waiter).now_or_never()], [None; 2]);
        drop(runner);
        assert_eq!(waiter.now_or_never(), Some(1));
    }
}
