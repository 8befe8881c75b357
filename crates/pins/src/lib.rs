//! Pins types' layouts and bytes in a file, so that no change to them goes unnoticed.
//!
//! The file has a line for each field and variant that the types can reach, and then the bytes of
//! made-up values that have all those between them. `scripts/pin` writes the files again.

mod sampler;

use std::{collections::BTreeMap, env, fs};

use protocol::encoding;
use serde::{Serialize, de::DeserializeOwned};

pub use crate::sampler::name_of;
use crate::sampler::{Layout, Sampler};

/// Of the lines that a failure quotes.
const QUOTED: usize = 20;

#[derive(Default)]
pub struct Pins {
    layout: Layout,
    /// `NAME = BYTES DIGEST`, with the bytes as they are stored, and a digest of those in postcard.
    samples: Vec<String>,
    can_decode: BTreeMap<String, fn(&[u8]) -> bool>,
}

/// Checks these types against `pins/NAME.txt` in the caller's crate.
#[macro_export]
macro_rules! check {
    ($name:literal: $($type:ty),+ $(,)?) => {{
        let mut pins = $crate::Pins::default();
        $(pins.add::<$type>(&$crate::name_of::<$type>());)+
        pins.check($name);
    }};
}

impl Pins {
    pub fn add<T: Serialize + DeserializeOwned>(&mut self, name: &str) {
        let mut sampler = Sampler::new(&mut self.layout);
        loop {
            let known = sampler.layout.len();
            let value: T = sampler.sample(name);
            if sampler.layout.len() > known {
                let digest = blake3::hash(&postcard::to_stdvec(&value).unwrap()).to_hex();
                let stored = hex::encode(encoding::encode(&value));
                self.samples.push(format!("{name} = {stored} {}", &digest[..8]));
            }
            if sampler.has_made_every_variant() {
                break;
            }
        }
        self.can_decode.insert(name.into(), |bytes| encoding::decode::<T>(bytes).is_ok());
    }

    fn text(&self) -> String {
        self.layout.iter().chain(&self.samples).flat_map(|line| [line, "\n"]).collect()
    }

    /// The changes since those pins that a program of their time could not take.
    fn breaks(&self, pinned: &str) -> Vec<String> {
        let broken = pinned.lines().filter_map(|line| match line.split_once(" = ") {
            None => (!self.layout.contains(line)).then(|| format!("gone or changed: {line}")),
            Some((name, sample)) => {
                let bytes = hex::decode(sample.split(' ').next()?).ok()?;
                let is_read = self.can_decode.get(name)?(&bytes);
                (!is_read).then(|| format!("an earlier {name} can't be read"))
            }
        });
        broken.take(QUOTED).collect()
    }

    #[track_caller]
    pub fn check(&self, name: &str) {
        let (path, text) = (format!("pins/{name}.txt"), self.text());
        assert_eq!(self.breaks(&text), [""; 0], "it can't read what it writes");
        let pinned = fs::read_to_string(&path).unwrap_or_default();
        if pinned == text {
            return;
        }
        let verdict = match &self.breaks(&pinned)[..] {
            [] => "no field or variant has moved".into(),
            breaks => format!("IT BREAKS WHAT WAS PINNED:\n  {}", breaks.join("\n  ")),
        };
        assert!(
            env::var_os("SHARDTIDE_WRITE_PINS").is_some(),
            "{path} is out of date. See CONTRIBUTING.md, and then run scripts/pin. In this change, {verdict}"
        );
        fs::create_dir_all("pins").and_then(|()| fs::write(&path, text)).unwrap();
        println!("wrote {path}: {verdict}");
    }
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    /// The pins of a record with these fields, and with these variants two enums deep.
    macro_rules! pins_of {
        ({$($fields:tt)*}, {$($variants:tt)*}) => {{
            #[derive(Serialize, Deserialize)]
            struct Record { steps: Vec<Result<u8, Step>>, $($fields)* }
            #[derive(Serialize, Deserialize)]
            enum Step { $($variants)* }
            let mut pins = Pins::default();
            pins.add::<Record>("record");
            pins
        }};
    }

    #[test]
    fn every_change_shows_and_only_growth_at_the_end_breaks_nothing() {
        let pinned = pins_of!({ a: u8, b: u8 }, { Copy(u8), Drop }).text();
        let changes = [
            (pins_of!({ a: u8, b: u8, #[serde(default)] c: u8 }, { Copy(u8), Drop }), false),
            (pins_of!({ a: u8, b: u8 }, { Copy(u8), Drop, Keep }), false),
            (pins_of!({ a: u8, b: u8, c: u8 }, { Copy(u8), Drop }), true),
            (pins_of!({ b: u8, a: u8 }, { Copy(u8), Drop }), true),
            (pins_of!({ a: u8, b: u16 }, { Copy(u8), Drop }), true),
            (pins_of!({ a: u8 }, { Copy(u8), Drop }), true),
            (pins_of!({ a: u8, b: u8 }, { Copy(u8), Keep, Drop }), true),
            (pins_of!({ a: u8, b: u8 }, { Copy(u8, u8), Drop }), true),
        ];
        for (nth, (pins, breaks)) in changes.into_iter().enumerate() {
            assert_ne!(pins.text(), pinned, "{nth}");
            assert_eq!(!pins.breaks(&pinned).is_empty(), breaks, "{nth}");
        }
    }
}
