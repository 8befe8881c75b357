//! The checksums that S3 clients send and expect. They guard the way between the client and the
//! gateway; from there on the stripes' own hashes do.

use std::hash::Hasher as _;

use axum::http::HeaderMap;
use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use crc_fast::CrcAlgorithm;
use protocol::catalog::{Algorithm, Checksum};
use s3s::dto::{ChecksumAlgorithm, ChecksumType};
use sha2::Digest;
use twox_hash::XxHash64;

use crate::terms::{Result, fail, header, set};

/// In the order of the fields that [`fields`] lists. The last has [none of its own](field_of).
pub const ALGORITHMS: [Algorithm; 6] = {
    use Algorithm::*;
    [Crc32, Crc32c, Crc64Nvme, Sha1, Sha256, Xxhash64]
};

/// The five fields that `s3s` has wherever a checksum may be.
macro_rules! fields {
    ($of:ident $($reference:tt)*) => {[
        $($reference)* $of.checksum_crc32,
        $($reference)* $of.checksum_crc32c,
        $($reference)* $of.checksum_crc64nvme,
        $($reference)* $of.checksum_sha1,
        $($reference)* $of.checksum_sha256,
    ]};
}
pub(crate) use fields;

/// `s3s` has no field for XXHASH64, so in XML it borrows SHA-256's. The [schema](crate::schema) renames
/// a request's element, and [`with_own_elements`] an answer's.
pub fn field_of(algorithm: Algorithm) -> Algorithm {
    if algorithm == Algorithm::Xxhash64 { Algorithm::Sha256 } else { algorithm }
}

/// Only a digest of 8 bytes has 11 characters before its padding.
pub fn with_own_elements(xml: Bytes) -> Bytes {
    const START: &str = "<ChecksumSHA256>";
    let Some((first, rest)) = str::from_utf8(&xml).ok().and_then(|it| it.split_once(START)) else {
        return xml;
    };
    let renamed = rest.split(START).map(|piece| match piece.find('=') {
        Some(11) => format!("<ChecksumXXHASH64>{}", piece.replacen("SHA256>", "XXHASH64>", 1)),
        _ => format!("{START}{piece}"),
    });
    renamed.fold(first.to_owned(), |all, piece| all + &piece).into()
}

/// Whether a request would have a checksum stored that programs of cluster version 12 can't read.
pub fn is_from_version_13(headers: &HeaderMap) -> bool {
    let names_it =
        |name| header(headers, name).is_some_and(|it| it.to_lowercase().ends_with("xxhash64"));
    headers.contains_key(header_of(Algorithm::Xxhash64))
        || names_it("x-amz-trailer")
        || names_it("x-amz-checksum-algorithm")
}

pub fn fill(fields: [&mut Option<String>; 5], checksum: Option<&Checksum>) {
    for (field, algorithm) in fields.into_iter().zip(ALGORITHMS) {
        *field = checksum.filter(|it| field_of(it.algorithm) == algorithm).map(text);
    }
}

pub fn name_of(algorithm: Algorithm) -> ChecksumAlgorithm {
    format!("{algorithm:?}").to_uppercase().into()
}

pub fn named(name: &str) -> Result<Algorithm> {
    match ALGORITHMS.into_iter().find(|&a| name_of(a).as_str().eq_ignore_ascii_case(name)) {
        Some(algorithm) => Ok(algorithm),
        None => fail!(NotImplemented, "the checksum {name} is not supported"),
    }
}

pub fn header_of(algorithm: Algorithm) -> String {
    format!("x-amz-checksum-{algorithm:?}").to_lowercase()
}

pub fn kind(composite: bool) -> ChecksumType {
    let kind = if composite { ChecksumType::COMPOSITE } else { ChecksumType::FULL_OBJECT };
    ChecksumType::from_static(kind)
}

pub fn text(checksum: &Checksum) -> String {
    let parts = checksum.parts.map(|parts| format!("-{parts}"));
    BASE64_STANDARD.encode(&checksum.digest) + &parts.unwrap_or_default()
}

/// Clients give a composite checksum with or without its count of parts.
pub fn is(checksum: &Checksum, given: &str) -> bool {
    given == text(checksum) || given == BASE64_STANDARD.encode(&checksum.digest)
}

pub fn show(headers: &mut HeaderMap, checksum: Option<&Checksum>) {
    if let Some(checksum) = checksum {
        set(headers, &header_of(checksum.algorithm), &text(checksum));
        set(headers, "x-amz-checksum-type", kind(checksum.parts.is_some()).as_str());
    }
}

/// The checksum among these headers or trailers.
pub fn given(headers: &HeaderMap) -> Result<Option<(Algorithm, String)>> {
    let given = ALGORITHMS.map(|a| Some((a, header(headers, header_of(a))?.to_owned())));
    let mut given = given.into_iter().flatten();
    match (given.next(), given.next()) {
        (one, None) => Ok(one),
        _ => fail!(InvalidRequest, "a request has at most one checksum"),
    }
}

pub fn crc_of(algorithm: Algorithm) -> Option<(CrcAlgorithm, usize)> {
    match algorithm {
        Algorithm::Crc32 => Some((CrcAlgorithm::Crc32IsoHdlc, 4)),
        Algorithm::Crc32c => Some((CrcAlgorithm::Crc32Iscsi, 4)),
        Algorithm::Crc64Nvme => Some((CrcAlgorithm::Crc64Nvme, 8)),
        Algorithm::Sha1 | Algorithm::Sha256 | Algorithm::Xxhash64 => None,
    }
}

pub struct Hasher(Algorithm, State);

enum State {
    Crc(Box<crc_fast::Digest>, usize),
    Sha1(sha1::Sha1),
    Sha256(sha2::Sha256),
    Xxhash64(XxHash64),
}

impl Hasher {
    pub fn new(algorithm: Algorithm) -> Hasher {
        let state = match crc_of(algorithm) {
            Some((crc, width)) => State::Crc(crc_fast::Digest::new(crc).into(), width),
            None if algorithm == Algorithm::Sha1 => State::Sha1(Digest::new()),
            None if algorithm == Algorithm::Xxhash64 => State::Xxhash64(XxHash64::with_seed(0)),
            None => State::Sha256(Digest::new()),
        };
        Hasher(algorithm, state)
    }

    pub fn update(&mut self, bytes: &[u8]) {
        match &mut self.1 {
            State::Crc(crc, _) => crc.update(bytes),
            State::Sha1(sha) => sha.update(bytes),
            State::Sha256(sha) => sha.update(bytes),
            State::Xxhash64(hash) => hash.write(bytes),
        }
    }

    pub fn finish(self) -> Checksum {
        let digest = match self.1 {
            State::Crc(crc, width) => (*crc).finalize().to_be_bytes()[8 - width..].into(),
            State::Sha1(sha) => sha.finalize().to_vec(),
            State::Sha256(sha) => sha.finalize().to_vec(),
            State::Xxhash64(hash) => hash.finish().to_be_bytes().into(),
        };
        Checksum { algorithm: self.0, digest, parts: None }
    }
}

/// The checksum of the parts' checksums.
pub fn composite(algorithm: Algorithm, parts: &[(&Checksum, u64)]) -> Checksum {
    let mut hasher = Hasher::new(algorithm);
    parts.iter().for_each(|(checksum, _)| hasher.update(&checksum.digest));
    Checksum { parts: Some(parts.len() as u32), ..hasher.finish() }
}

/// The CRC of all the bytes, from each part's CRC and size. A hash can't be had so.
pub fn whole(algorithm: Algorithm, parts: &[(&Checksum, u64)]) -> Option<Checksum> {
    let (crc, width) = crc_of(algorithm)?;
    let number = |digest: &[u8]| digest.iter().fold(0, |high, &byte| high << 8 | u64::from(byte));
    let sum = parts.iter().filter(|(_, size)| *size > 0).fold(0, |sum, (checksum, size)| {
        crc_fast::checksum_combine(crc, sum, number(&checksum.digest), *size)
    });
    Some(Checksum { algorithm, digest: sum.to_be_bytes()[8 - width..].into(), parts: None })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(algorithm: Algorithm, bytes: &str) -> Checksum {
        let mut hasher = Hasher::new(algorithm);
        hasher.update(bytes.as_bytes());
        hasher.finish()
    }

    #[test]
    fn each_has_its_published_check_value() {
        let published = ["cbf43926", "e3069283", "ae8b14860a799888", "f7c3bc1d80", "15e2b0d3c3"];
        for (algorithm, value) in ALGORITHMS.into_iter().zip(published) {
            assert!(hex::encode(of(algorithm, "123456789").digest).starts_with(value));
        }
        assert_eq!(hex::encode(of(Algorithm::Xxhash64, "abc").digest), "44bc2cf5ad770999");
    }

    #[test]
    fn parts_crcs_give_the_whole_one() {
        for algorithm in ALGORITHMS.into_iter().take(3) {
            let [a, b, c] = ["1234", "56789", ""].map(|part| of(algorithm, part));
            let combined = whole(algorithm, &[(&a, 4), (&b, 5), (&c, 0)]);
            assert_eq!(combined, Some(of(algorithm, "123456789")));
        }
    }
}
