//! Dating an upload. A key's dates never go back, so one in the future would stay, and until it had
//! come a sync would skip every change to that file. So no single clock is believed.

use std::time::{Duration, SystemTime};

use axum::http::{HeaderMap, Uri};
use client::RequestStart;
use s3s::dto::{Timestamp, TimestampFormat};
use time::{
    OffsetDateTime, PrimitiveDateTime,
    format_description::{BorrowedFormatItem, well_known::Rfc2822},
    macros::format_description,
};

use crate::{
    Archive,
    terms::{Result, header, parameters},
};

/// Bytes a second.
const SLOWEST_LINE: u64 = 50_000;

const IN_SIGNATURE: &[BorrowedFormatItem] =
    format_description!("[year][month][day]T[hour][minute][second]Z");

impl Archive {
    /// When this request, which has no body, began.
    pub async fn date_of(&self, headers: &HeaderMap) -> Result<SystemTime> {
        Ok(self.date_by(self.client.date_of_request().await?, headers, 0))
    }

    /// When this request began. A proxy may have gathered its body before any server saw it, so its
    /// signature is believed for as far back as so many bytes can explain, or altogether after a pause.
    pub fn date_from(&self, start: &RequestStart, headers: &HeaderMap, bytes: u64) -> SystemTime {
        self.date_by(start.date, headers, bytes)
    }

    fn date_by(&self, date: SystemTime, headers: &HeaderMap, bytes: u64) -> SystemTime {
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

/// Whatever a request shows of its client's clock.
pub fn clients_date(headers: &HeaderMap) -> Option<SystemTime> {
    header(headers, protocol::clocks::DATE_HEADER).and_then(parse).or_else(|| signed_at(headers))
}

pub fn link_date(uri: &Uri) -> Option<SystemTime> {
    parse(&parameters(uri).find(|(name, _)| name == "X-Amz-Date")?.1)
}
