//! How much of a volume a holder has asked for and not yet stored.

use std::time::Duration;

use tokio::sync::watch;

/// A node's windows add up to this long of its repair rate. A decode waits for the slowest of 800
/// disks, so less would leave the rate unused. More would add to the time that a change takes.
const SPAN: Duration = Duration::from_secs(2);

/// And to no more than this.
pub const MOST_BYTES: usize = 96 << 20;

/// A decode waits for its helpers' rate, and only then for its holders'. So however large it is, one
/// must be read while another is delivered, or each rate would go unused for half of the time.
pub const FEWEST_DECODES: usize = 2;

/// Each slice of a node gets an equal part, whether or not the others lack anything. So all the
/// holders of a volume have about as many stripes in flight, and one with little to rebuild can't
/// have stripes decoded faster than the rest can store them.
pub struct Window {
    /// The part of the node's slices that are in this volume.
    share: f64,
    in_flight: watch::Sender<InFlight>,
}

#[derive(Default)]
struct InFlight {
    bytes: usize,
    requests: usize,
}

/// Bytes that count as in flight until this is dropped.
#[must_use]
pub struct Slot<'a>(&'a Window, usize);

impl Window {
    pub fn new(share: f64) -> Window {
        Window { share, in_flight: watch::Sender::default() }
    }

    pub fn bytes(&self, rate: u64) -> usize {
        ((rate as f64 * SPAN.as_secs_f64()).min(MOST_BYTES as f64) * self.share) as usize
    }

    /// A sum waits for only a few disks, so it needs less. This is how far a volume's sums can get
    /// ahead of the rate, with one request more.
    pub fn bytes_for_sums(&self, rate: u64) -> usize {
        self.bytes(rate).min((rate as usize / 4).max(256 << 10))
    }

    /// Waits until no more than `limit` is in flight, or under the `fewest` requests, however many the
    /// bytes are. The limit may change meanwhile.
    pub async fn admit(&self, bytes: usize, fewest: usize, limit: impl Fn() -> usize) -> Slot<'_> {
        let has_room = |it: &InFlight| it.requests < fewest || it.bytes <= limit();
        self.in_flight.subscribe().wait_for(has_room).await.expect("the sender is here");
        self.in_flight.send_modify(|it| {
            it.bytes += bytes;
            it.requests += 1;
        });
        Slot(self, bytes)
    }
}

impl Drop for Slot<'_> {
    fn drop(&mut self) {
        self.0.in_flight.send_modify(|it| {
            it.bytes -= self.1;
            it.requests -= 1;
        });
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_decode_that_fills_the_window_leaves_room_for_one_more() {
        let window = Window::new(1.0);
        let admit = || window.admit(400_000, FEWEST_DECODES, || 320_000).now_or_never();
        let mut slots = Vec::from_iter(std::iter::from_fn(admit));
        assert_eq!(slots.len(), 2);
        slots.pop();
        assert!(admit().is_some());
    }

    #[test]
    fn a_slice_has_its_part_of_two_seconds_and_a_large_request_is_never_stuck() {
        let (window, sliver) = (Window::new(1.0 / 16.0), 37_500);
        let admit = |bytes, rate| {
            let limit = window.bytes(rate);
            window.admit(bytes, 1, move || limit).now_or_never()
        };
        let mut slots = Vec::from_iter(std::iter::from_fn(|| admit(sliver, 50_000_000)));
        assert_eq!(slots.len(), 167);
        slots.pop();
        assert!(admit(sliver, 50_000_000).is_some());
        assert!(admit(sliver, 1000).is_none(), "the rate was lowered");
        slots.clear();
        assert!(admit(MOST_BYTES, 1).is_some());
    }
}
