//! Dating an upload. A key's dates never go back, so one in the future would stay, and until it had
//! come a sync would skip every change to that file. So no single clock is believed.

use std::time::{Duration, SystemTime};

use axum::http::HeaderMap;
use client::RequestStart;
use s3s::dto::{Timestamp, TimestampFormat};
use time::{
    OffsetDateTime, PrimitiveDateTime,
    format_description::{BorrowedFormatItem, well_known::Rfc2822},
    macros::format_description,
};

use crate::{
    Archive,
    terms::{Result, header},
};

/// Bytes a second.
const SLOWEST_LINE: u64 = 50_000;

const IN_SIGNATURE: &[BorrowedFormatItem] =
    format_description!("[year][month][day]T[hour][minute][second]Z");

impl Archive {
    /// When this request, which has no body, began.
    pub async fn date_of(&self, headers: &HeaderMap) -> Result<SystemTime> {
        Ok(self.date_by(self.client.dates_of_request().await?, headers, 0))
    }

    /// When this request began. A proxy may have gathered its body before any server saw it, so its
    /// signature is believed for as far back as so many bytes can explain, or altogether after a pause.
    pub fn date_from(&self, start: &RequestStart, headers: &HeaderMap, bytes: u64) -> SystemTime {
        self.date_by(start.dates, headers, bytes)
    }

    fn date_by(&self, dates: [SystemTime; 3], headers: &HeaderMap, bytes: u64) -> SystemTime {
        let date = choose(dates, headers);
        let earliest = match self.client.may_have_waited() {
            true => SystemTime::UNIX_EPOCH,
            false => date - Duration::from_secs(bytes / SLOWEST_LINE),
        };
        signed_at(headers).map_or(date, |signed| signed.clamp(earliest, date))
    }
}

/// By the client's clock. A presigned URL has none, since it is used long after it was signed.
pub fn signed_at(headers: &HeaderMap) -> Option<SystemTime> {
    let is_signed = header(headers, "authorization").is_some_and(|it| it.starts_with("AWS4-"));
    let date = header(headers, "x-amz-date").or(header(headers, "date").filter(|_| is_signed))?;
    parse(date).filter(|&date| date >= SystemTime::UNIX_EPOCH)
}

/// Takes the three forms of RFC 9110, and those of e-mail and ISO 8601, which S3's clients send too.
pub fn parse(date: &str) -> Option<SystemTime> {
    let in_format = |format| Timestamp::parse(format, date).ok().map(OffsetDateTime::from);
    let found = (PrimitiveDateTime::parse(date, IN_SIGNATURE).ok().map(|it| it.assume_utc()))
        .or_else(|| in_format(TimestampFormat::HttpDate))
        .or_else(|| in_format(TimestampFormat::DateTime))
        .or_else(|| OffsetDateTime::parse(&date.replace(" UTC", " GMT"), &Rfc2822).ok());
    found.map(SystemTime::from).or_else(|| httpdate::parse_http_date(date).ok())
}

/// As a signature has it, if that has digits enough.
pub fn in_signature(date: SystemTime) -> Option<String> {
    let seconds = date.duration_since(SystemTime::UNIX_EPOCH).ok()?.as_secs().try_into().ok()?;
    OffsetDateTime::from_unix_timestamp(seconds).ok()?.format(IN_SIGNATURE).ok()
}

/// The middle one of the two servers' and the client's, or the third if the client gives none.
fn choose([one, other, third]: [SystemTime; 3], headers: &HeaderMap) -> SystemTime {
    signed_at(headers).map_or(third, |signed| signed.clamp(one.min(other), one.max(other)))
}

#[cfg(test)]
mod tests {
    use std::time::UNIX_EPOCH;

    use super::*;

    #[test]
    fn no_one_wrong_clock_sets_an_objects_date() {
        let at = |seconds| UNIX_EPOCH + Duration::from_secs(seconds);
        let signed = |date: &str| {
            HeaderMap::from_iter([("x-amz-date".parse().unwrap(), date.parse().unwrap())])
        };
        let (right, wrong) = (signed("19700101T000140Z"), signed("19700101T001000Z"));
        for other in [at(1), at(86_400)] {
            assert_eq!(choose([at(100), other, other], &right), at(100));
            assert_eq!(choose([other, at(100), other], &right), at(100));
        }
        assert_eq!(choose([at(100); 3], &wrong), at(100));
        assert_eq!(choose([at(86_400), at(100), at(100)], &HeaderMap::new()), at(100));
    }
}
