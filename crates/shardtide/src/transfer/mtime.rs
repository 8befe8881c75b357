//! A file's date in an object's metadata, as rclone has it: seconds since 1970, with a fraction.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use protocol::objects::ObjectAttributes;

const FIELD: &str = "mtime";

pub fn set(attributes: &mut ObjectAttributes, date: SystemTime) {
    let (sign, time) = match date.duration_since(UNIX_EPOCH) {
        Ok(after) => ("", after),
        Err(before) => ("-", before.duration()),
    };
    let text = format!("{sign}{}.{:09}", time.as_secs(), time.subsec_nanos());
    let text = text.trim_end_matches('0').trim_end_matches('.');
    attributes.metadata.insert(FIELD.into(), text.into());
}

pub fn get(attributes: &ObjectAttributes) -> Option<SystemTime> {
    let text = attributes.metadata.get(FIELD)?;
    let digits = text.strip_prefix('-').unwrap_or(text);
    let (seconds, fraction) = digits.split_once('.').unwrap_or((digits, ""));
    let time = Duration::new(seconds.parse().ok()?, format!("{fraction:0<9.9}").parse().ok()?);
    if digits == text { UNIX_EPOCH.checked_add(time) } else { UNIX_EPOCH.checked_sub(time) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_date_is_read_to_the_nanosecond_or_not_at_all() {
        for (given, written) in [
            ("1700000000.000000001", Some("1700000000.000000001")),
            ("1700000000.50", Some("1700000000.5")),
            ("1700000000", Some("1700000000")),
            ("1.1234567899", Some("1.123456789")),
            ("0", Some("0")),
            ("-0.25", Some("-0.25")),
            ("", None),
            ("yesterday", None),
            ("18446744073709551615", None),
        ] {
            let mut attributes = ObjectAttributes::default();
            attributes.metadata.insert(FIELD.into(), given.into());
            let found = get(&attributes).map(|date| set(&mut attributes, date));
            assert_eq!(found.map(|()| &*attributes.metadata[FIELD]), written);
        }
    }
}
