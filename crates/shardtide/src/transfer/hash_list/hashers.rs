//! The hashes that lists use.

use std::{
    hash::Hasher as _,
    io::{self, Write},
};

use md5::Digest;
use twox_hash::{XxHash3_64, XxHash3_128, XxHash64};

#[derive(Clone)]
pub enum Hasher {
    Xxh64(XxHash64),
    /// Version 1's `xxhash64` has its lowest byte first.
    Xxh64Reversed(XxHash64),
    Xxh3(XxHash3_64),
    Xxh128(XxHash3_128),
    Md5(md5::Md5),
    Sha1(sha1::Sha1),
}

impl Hasher {
    pub fn named(element: &str) -> Option<Hasher> {
        Some(match element {
            "xxhash64be" | "xxh64" => Hasher::Xxh64(XxHash64::with_seed(0)),
            "xxhash64" => Hasher::Xxh64Reversed(XxHash64::with_seed(0)),
            "xxh3" => Hasher::Xxh3(XxHash3_64::new()),
            "xxh128" => Hasher::Xxh128(XxHash3_128::new()),
            "md5" => Hasher::Md5(Digest::new()),
            "sha1" => Hasher::Sha1(Digest::new()),
            _ => return None,
        })
    }

    pub fn finish(self) -> String {
        match self {
            Hasher::Xxh64(it) => hex::encode(it.finish().to_be_bytes()),
            Hasher::Xxh64Reversed(it) => hex::encode(it.finish().to_le_bytes()),
            Hasher::Xxh3(it) => hex::encode(it.finish().to_be_bytes()),
            Hasher::Xxh128(it) => hex::encode(it.finish_128().to_be_bytes()),
            Hasher::Md5(it) => hex::encode(it.finalize()),
            Hasher::Sha1(it) => hex::encode(it.finalize()),
        }
    }
}

pub struct Hashers(pub Vec<Hasher>);

impl Write for Hashers {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        for hasher in &mut self.0 {
            match hasher {
                Hasher::Xxh64(it) | Hasher::Xxh64Reversed(it) => it.write(bytes),
                Hasher::Xxh3(it) => it.write(bytes),
                Hasher::Xxh128(it) => it.write(bytes),
                Hasher::Md5(it) => it.update(bytes),
                Hasher::Sha1(it) => it.update(bytes),
            }
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_hash_has_its_published_value_for_no_bytes() {
        for (name, value) in [
            ("xxhash64be", "ef46db3751d8e999"),
            ("xxhash64", "99e9d85137db46ef"),
            ("xxh3", "2d06800538d394c2"),
            ("xxh128", "99aa06d3014798d86001c324468d497f"),
            ("md5", "d41d8cd98f00b204e9800998ecf8427e"),
            ("sha1", "da39a3ee5e6b4b0d3255bfef95601890afd80709"),
        ] {
            assert_eq!(Hasher::named(name).unwrap().finish(), value);
        }
    }
}
