//! Tables and headers of slice files that have been read or written lately, decoded. Those files
//! are never written over, so nothing here goes stale.

use std::{hash::RandomState, sync::Arc};

use parking_lot::Mutex;
use quick_cache::{Weighter, unsync};

use crate::data_dir::Name;

/// The entries of 5 GB of slivers, or the tables of 500 files.
const BYTES: u64 = 16 << 20;
/// About what the cache itself takes for each list.
const OVERHEAD: usize = 100;

/// A file, and an offset in it.
pub type Place = (Name, u64);

pub struct ListCache<T>(Mutex<unsync::Cache<Place, Arc<[T]>, BySize, RandomState>>);

#[derive(Clone)]
struct BySize;

impl<T> Weighter<Place, Arc<[T]>> for BySize {
    fn weight(&self, _: &Place, list: &Arc<[T]>) -> u64 {
        (OVERHEAD + size_of_val(&**list)) as u64
    }
}

impl<T> ListCache<T> {
    pub fn new() -> ListCache<T> {
        let (hasher, lifecycle) = Default::default();
        ListCache(Mutex::new(unsync::Cache::with(4096, BYTES, BySize, hasher, lifecycle)))
    }

    pub fn get(&self, place: Place) -> Option<Arc<[T]>> {
        self.0.lock().get(&place).cloned()
    }

    pub fn insert(&self, place: Place, list: Arc<[T]>) {
        self.0.lock().insert(place, list);
    }
}
