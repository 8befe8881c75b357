//! Dating an upload. A key's dates never go back, so one in the future would stay, and until it had
//! come a sync would skip every change to that file. So no single clock can make one later.

use std::time::SystemTime;

use axum::http::HeaderMap;
use time::{PrimitiveDateTime, macros::format_description};

use crate::{
    Archive,
    terms::{Result, header},
};

impl Archive {
    /// When this request began.
    pub async fn date_of(&self, headers: &HeaderMap) -> Result<SystemTime> {
        Ok(choose(self.client.dates_of_request().await?, headers))
    }
}

/// By the client's clock. A presigned URL has none, since it is used long after it was signed.
pub fn signed_at(headers: &HeaderMap) -> Option<SystemTime> {
    parse(header(headers, "x-amz-date")?)
}

/// A signature's date.
pub fn parse(date: &str) -> Option<SystemTime> {
    let format = format_description!("[year][month][day]T[hour][minute][second]Z");
    let date = PrimitiveDateTime::parse(date, format).ok()?;
    Some(date.assume_utc().into()).filter(|&date| date >= SystemTime::UNIX_EPOCH)
}

/// The client's, which a sync compares with, is from before any proxy, and is at most 15 minutes out.
/// But never later than both servers', and the earlier of those if the client gives none.
pub fn choose(servers: [SystemTime; 2], headers: &HeaderMap) -> SystemTime {
    let (early, late) = (servers[0].min(servers[1]), servers[0].max(servers[1]));
    signed_at(headers).map_or(early, |signed| signed.min(late))
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, UNIX_EPOCH};

    use super::*;

    #[test]
    fn no_one_wrong_clock_sets_an_objects_date() {
        let at = |seconds| UNIX_EPOCH + Duration::from_secs(seconds);
        let signed = |date: &str| {
            HeaderMap::from_iter([("x-amz-date".parse().unwrap(), date.parse().unwrap())])
        };
        let (right, wrong) = (signed("19700101T000140Z"), signed("19700101T001000Z"));
        for other in [at(1), at(86_400)] {
            assert_eq!(choose([at(100), other], &right), at(100));
            assert_eq!(choose([other, at(100)], &right), at(100));
        }
        assert_eq!(choose([at(100); 2], &wrong), at(100));
        assert_eq!(choose([at(700); 2], &right), at(100), "one machine may have both servers");
        assert_eq!(choose([at(86_400), at(100)], &HeaderMap::new()), at(100));
    }
}
