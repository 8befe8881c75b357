//! Which edits an answer tells of. Nobody is told of one that only the ledger has (rule 6).

use serde::{Deserialize, Serialize};

use super::{Name, Walk};
use crate::edits::Outcome;

/// The part of the catalog that a question's answer shows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Shown {
    Buckets,
    /// That it exists, and its settings.
    Bucket {
        name: String,
    },
    Key {
        name: Name,
    },
    Keys {
        bucket: String,
        prefix: String,
    },
    /// Any blob's holds and names, and that it has been deleted.
    Blobs,
}

impl Shown {
    pub fn keys(walk: &Walk) -> Shown {
        Shown::Keys { bucket: walk.bucket.clone(), prefix: walk.prefix.clone() }
    }

    pub fn includes(&self, outcome: &Outcome) -> bool {
        match (self, outcome.bucket(), outcome.name()) {
            (Shown::Buckets, bucket, name) => bucket.is_some() && name.is_none(),
            (Shown::Blobs, _, name) => {
                name.is_some()
                    || matches!(
                        outcome,
                        Outcome::Held { .. } | Outcome::Dropped { .. } | Outcome::Purged { .. }
                    )
            }
            (Shown::Bucket { name: ours }, bucket, name) => bucket == Some(ours) && name.is_none(),
            (Shown::Key { name: ours }, bucket, name) => {
                bucket == Some(&ours.bucket) && name.is_none_or(|it| it == ours)
            }
            (Shown::Keys { bucket: ours, prefix }, bucket, name) => {
                bucket == Some(ours) && name.is_none_or(|it| it.key.starts_with(prefix))
            }
        }
    }
}
