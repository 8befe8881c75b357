//! How stored records become bytes, so that those which an earlier version stored can gain fields.
//!
//! The format is [postbag]'s `Slim`: a struct is its number of fields, its length, and the fields
//! in order. So a reader skips fields at the end that it doesn't know, and gives those that it
//! didn't get their `#[serde(default)]`. CONTRIBUTING.md has the rules for changing a type.
//!
//! A value's bytes may differ between versions, so nothing here may be signed or used as a key.

use postbag::cfg::{Slim, Version};
use serde::{Serialize, de::DeserializeOwned};

/// The handshake, the ledger's schema and the data directory each have a version of their own, so
/// a value needs no header.
const FORMAT: Slim = Slim::new().with_version(Version::Postbag1).with_header(false);

/// A list of bytes is written as a string of them is, unless it has this length.
pub(crate) const ESCAPED_LEN: usize = 125;

#[derive(Debug, thiserror::Error)]
#[error("{0} (is it from a newer version?)")]
pub struct Undecodable(postbag::Error);

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::new();
    append(value, &mut bytes);
    bytes
}

pub fn append<T: Serialize + ?Sized>(value: &T, to: &mut Vec<u8>) {
    postbag::serialize(FORMAT, to, value).expect("plain data, written to memory");
}

/// Reads the value that `bytes` begin with.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Undecodable> {
    postbag::from_slice(FORMAT, bytes).map_err(Undecodable)
}

/// Reads values that follow each other, up to the end or one that is cut short.
pub fn decode_each<T: DeserializeOwned>(mut bytes: &[u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || postbag::deserialize(FORMAT, &mut bytes).ok())
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Message<Step> {
        steps: Vec<Step>,
        after: u16,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum OldStep {
        Copy { item: OldItem },
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct OldItem {
        number: u32,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum NewStep {
        Copy {
            item: NewItem,
            #[serde(default)]
            urgent: bool,
        },
        Rebuild,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct NewItem {
        number: u32,
        #[serde(default)]
        note: String,
    }

    fn old() -> Message<OldStep> {
        let step = |number| OldStep::Copy { item: OldItem { number } };
        Message { steps: vec![step(1), step(300)], after: 7 }
    }

    fn new(note: &str, urgent: bool) -> Message<NewStep> {
        let step = |number| NewStep::Copy { item: NewItem { number, note: note.into() }, urgent };
        Message { steps: vec![step(1), step(300)], after: 7 }
    }

    #[test]
    fn an_old_reader_skips_new_fields_of_any_length() {
        for len in [0, 5, 200_000] {
            let bytes = encode(&new(&"x".repeat(len), true));
            assert_eq!(decode::<Message<OldStep>>(&bytes).unwrap(), old());
        }
    }

    #[test]
    fn a_new_reader_defaults_missing_fields() {
        assert_eq!(decode::<Message<NewStep>>(&encode(&old())).unwrap(), new("", false));
    }

    #[test]
    fn an_unknown_variant_or_a_missing_field_without_a_default_is_an_error() {
        let rebuild = Message { steps: vec![NewStep::Rebuild], after: 7 };
        assert!(decode::<Message<OldStep>>(&encode(&rebuild)).is_err());
        assert!(decode::<Message<OldStep>>(&encode(&OldItem { number: 0 })).is_err());
    }

    #[test]
    fn a_value_that_is_cut_short_is_not_taken_for_an_older_one() {
        let bytes = encode(&new("note", true));
        for len in 0..bytes.len() {
            assert!(decode::<Message<NewStep>>(&bytes[..len]).is_err(), "{len}");
        }
    }

    /// What is stored outlives any version of the library.
    #[test]
    fn the_format_is_pinned() {
        assert_eq!(
            hex::encode(encode(&old())),
            "020f02000103010101000104 0102ac0207".replace(' ', "")
        );
    }
}
