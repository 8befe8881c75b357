//! Signed headers that a proxy consumes or rewrites, since they are about one connection only.
//!
//! Each has so few values that the signature can tell which was sent.

use std::collections::BTreeSet;

use axum::http::{HeaderMap, HeaderValue};

const VALUES: [(&str, &[&str]); 5] = [
    // Version 1 of AWS's SDK for Go signs it in retries.
    ("expect", &["100-continue", "100-Continue"]),
    ("content-length", &["0"]),
    ("transfer-encoding", &["chunked"]),
    ("accept-encoding", &["identity", "gzip"]),
    ("connection", &["keep-alive", "Keep-Alive", "close"]),
];

/// Each guess hashes the whole head, before it is known who is asking.
const MOST_GUESSES: usize = 24;

/// How else the headers may have been sent than as they have arrived.
pub struct Guess(Vec<(&'static str, &'static str)>);

impl Guess {
    /// The first is that nothing has changed.
    pub fn all(arrived: &HeaderMap, signed: &BTreeSet<&str>, has_body: bool) -> Vec<Guess> {
        let mut guesses = vec![vec![]];
        for (name, values) in VALUES.into_iter().filter(|(name, _)| signed.contains(name)) {
            // What says how the body has in fact arrived is never replaced.
            let is_framing = ["content-length", "transfer-encoding"].contains(&name);
            if is_framing && arrived.contains_key(name) || name == "content-length" && has_body {
                continue;
            }
            let others = values.iter().filter(|&&it| arrived.get(name).is_none_or(|has| has != it));
            let more = others.flat_map(|&it| {
                guesses.iter().map(move |so_far| [so_far, &[(name, it)][..]].concat())
            });
            guesses.extend(Vec::from_iter(more));
        }
        guesses.into_iter().take(MOST_GUESSES).map(Guess).collect()
    }

    pub fn value_of(&self, name: &str) -> Option<&'static str> {
        self.0.iter().find(|(it, _)| *it == name).map(|&(_, value)| value)
    }

    pub fn put_back(&self, headers: &mut HeaderMap) {
        for &(name, value) in &self.0 {
            headers.insert(name, HeaderValue::from_static(value));
        }
    }
}
