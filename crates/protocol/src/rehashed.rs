//! What a completion has had to hash again, kept with the parts for its next try.

use serde::{Deserialize, Serialize};

use crate::{MultipartId, Subtrees, call::calls, catalog::Part};

calls! {
    362: KeepSubtrees => (), Control;
}

/// It is no edit: it changes only how soon the upload can be completed. From cluster version 13.
#[derive(Debug, Serialize, Deserialize)]
pub struct KeepSubtrees {
    pub multipart: MultipartId,
    pub parts: Vec<Rehashed>,
}

impl KeepSubtrees {
    /// Editors wait for its transaction.
    pub const MOST_PARTS: usize = 64;
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Rehashed {
    pub number: u32,
    /// The part may have been replaced since it was read.
    roots: [u8; 32],
    pub subtrees: Subtrees,
}

impl Rehashed {
    pub fn new(part: &Part, subtrees: Subtrees) -> Rehashed {
        Rehashed { number: part.number, roots: hash_of_roots(part), subtrees }
    }

    pub fn is_of(&self, part: &Part) -> bool {
        self.roots == hash_of_roots(part)
    }
}

/// Stands for its bytes.
pub fn hash_of_roots(part: &Part) -> [u8; 32] {
    blake3::hash(Vec::from_iter(part.stripes.iter().map(|it| it.stripe.root.0)).as_flattened())
        .into()
}
