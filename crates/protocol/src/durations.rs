//! Reading a duration that a person has typed.

use std::time::Duration;

/// As `humantime` does, but that takes `30M` for thirty months.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    if text.split(|it: char| !it.is_alphabetic()).any(|unit| unit == "M") {
        return Err("M could mean minutes or months; write m, or months".into());
    }
    humantime::parse_duration(text).map_err(|why| why.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_ambiguous_unit_is_refused() {
        for text in ["30M", "30 M", "1h30M", "1M2d", "1.5M"] {
            assert!(parse_duration(text).unwrap_err().contains("minutes or months"), "{text}");
        }
        assert_eq!(parse_duration("1h 30m"), Ok(Duration::from_secs(5400)));
        assert_eq!(parse_duration("2months"), Ok(Duration::from_secs(2 * 2_630_016)));
    }
}
