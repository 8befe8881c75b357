//! Numbers, booleans and dates, in XML or in a header. Each is read whole, or refused.

use std::result::Result;

use s3s::dto::{Timestamp, TimestampFormat};

use crate::terms::{self, fail};

/// What a text should have been.
type Kind = &'static str;

pub fn number(text: &str) -> Result<i64, Kind> {
    text.parse().map_err(|_| "a whole number, in digits alone")
}

pub fn boolean(text: &str) -> Result<bool, Kind> {
    text.to_ascii_lowercase().parse().map_err(|_| "true or false")
}

pub fn date(text: &str) -> Result<Timestamp, Kind> {
    Timestamp::parse(TimestampFormat::DateTime, text)
        .map_err(|_| "a date and time, such as 2030-12-31T00:00:00Z")
}

/// `s3s` would read a number as far as it has digits, and take an empty header for none.
pub fn check_header(name: &str, value: &[u8]) -> terms::Result<()> {
    let text = String::from_utf8_lossy(value);
    let refusal = match name {
        "x-amz-decoded-content-length"
        | "x-amz-max-parts"
        | "x-amz-mp-object-size"
        | "x-amz-part-number-marker" => number(&text).err(),
        "x-amz-bucket-object-lock-enabled" => boolean(&text).err(),
        _ => None,
    };
    match refusal {
        Some(kind) => fail!(InvalidArgument, "{name} must be {kind}, not \"{text:.60}\""),
        None => Ok(()),
    }
}
