//! One file's share of a command's progress bar.

use std::sync::Arc;

use indicatif::ProgressBar;
use parking_lot::Mutex;

/// Whatever is sent twice or not at all, it has moved the bar by the file's size once it is dropped.
#[derive(Clone)]
pub struct Meter(Arc<Share>);

struct Share {
    bar: ProgressBar,
    /// The bytes counted so far, and the file's size.
    counts: Mutex<(u64, u64)>,
}

impl Meter {
    /// The bar's length already includes this size.
    pub fn new(bar: &ProgressBar, size: u64) -> Meter {
        Meter(Arc::new(Share { bar: bar.clone(), counts: Mutex::new((0, size)) }))
    }

    pub fn hidden() -> Meter {
        Meter::new(&ProgressBar::hidden(), 0)
    }

    /// For a file whose size was not known in advance.
    pub fn grow_to(&self, size: u64) {
        let (_, known) = &mut *self.0.counts.lock();
        self.0.bar.inc_length(size.saturating_sub(*known));
        *known = size.max(*known);
    }

    pub fn add(&self, bytes: u64) {
        let (done, size) = &mut *self.0.counts.lock();
        let bytes = bytes.min(*size - *done);
        *done += bytes;
        self.0.bar.inc(bytes);
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        let (done, size) = *self.counts.get_mut();
        self.bar.inc(size - done);
    }
}
