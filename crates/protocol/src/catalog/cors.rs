//! Which pages of other origins a browser lets use a bucket. Their requests still have to be signed.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CorsRule {
    pub id: Option<String>,
    /// These and the headers may have one `*` each.
    pub origins: Vec<String>,
    pub methods: Vec<String>,
    pub headers: Vec<String>,
    pub exposed_headers: Vec<String>,
    pub max_age_seconds: Option<i32>,
}

impl CorsRule {
    /// The headers' names are in lower case.
    pub fn allows(&self, origin: &str, method: &str, headers: &[String]) -> bool {
        let allowed = Vec::from_iter(self.headers.iter().map(|it| it.to_ascii_lowercase()));
        self.origins.iter().any(|pattern| matches(pattern, origin))
            && self.methods.iter().any(|it| it == method)
            && headers.iter().all(|name| allowed.iter().any(|pattern| matches(pattern, name)))
    }
}

fn matches(pattern: &str, text: &str) -> bool {
    match pattern.split_once('*') {
        Some((start, end)) => text.strip_prefix(start).is_some_and(|rest| rest.ends_with(end)),
        None => pattern == text,
    }
}

/// Anybody can have a gateway ask this, so it takes no transaction. A bucket that is missing has no rules.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetCorsRules {
    pub bucket: String,
}

crate::call::calls! {
    430: GetCorsRules => Vec<CorsRule>, Control;
}
