//! The format of an encrypted stripe. journal/encryption.md says why it is so.
//!
//! ```text
//! payload = ciphertext of the body ‖ trailer
//! trailer = salt ‖ a CRC-64 and a tag for each block ‖ ciphertext of (offset ‖ chaining values) ‖ tag
//! root    = hash of the lengths, the key's ID and the trailer ‖ the key's ID ‖ MARK
//! ```
//!
//! The stripe's own key comes from the salt and a data key. Each block is a message of AES-256-GCM. Its
//! CRC is of the ciphertext, for those who have no key. The chaining values are BLAKE3's for the blocks of
//! the data, as if that lay at the offset in its blob. If it does, they merge into the content ID.

use blake3::hazmat::ChainingValue;
use bytes::{Bytes, BytesMut};
use crc_fast::CrcAlgorithm::Crc64Nvme;
use erasure::{Fold, Miscoded, Payload, WorkerPool};

use super::{BLOCK, Damaged, Sealed, Tree, len_of};
use crate::{
    Root, Stretch, StripeId, StripeNumber, Volume,
    cipher::{Cipher, Tag},
    encoding,
    keys::{DataKey, KeyId, MissingKey},
    subtrees::stretch::value_of,
};

/// Ends the root. That of a plain stripe ends so once in 2^64.
const MARK: [u8; 8] = [0xae, 0x52, 0x56, 0x6c, 0x3b, 0x9d, 0xe1, 0x01];

const HASH_LEN: usize = size_of::<Root>() - size_of::<KeyId>() - MARK.len();
const SALT_LEN: usize = 32;
const CRC_LEN: usize = size_of::<u64>();
const ENTRY_LEN: usize = CRC_LEN + size_of::<Tag>();

/// The blocks have their indexes.
const NUMBER_OF_VALUES: u64 = u64::MAX;

/// The most that one job encrypts.
const JOB: usize = 16 * BLOCK;

const PURPOSE: &str = "shardtide 1 stripe key";

pub fn trailer_len(body_len: usize, data_len: usize) -> usize {
    let values = size_of::<u64>() + data_len.div_ceil(BLOCK) * size_of::<ChainingValue>();
    SALT_LEN + body_len.div_ceil(BLOCK) * ENTRY_LEN + values + size_of::<Tag>()
}

pub fn key_of(root: Root) -> Option<KeyId> {
    root.0.strip_suffix(&MARK)?.last_chunk().copied().map(KeyId)
}

pub fn root_of(data_len: u32, manifest_len: u32, trailer: &[u8], key: KeyId) -> Root {
    let mut hasher = blake3::Hasher::new_derive_key("shardtide 1 encrypted stripe root");
    hasher.update(&data_len.to_le_bytes()).update(&manifest_len.to_le_bytes());
    let hash = hasher.update(&key.0).update(trailer).finalize();
    Root([&hash.as_bytes()[..HASH_LEN], &key.0, &MARK].concat().try_into().expect("they add up"))
}

fn checksum(block: &[u8]) -> [u8; CRC_LEN] {
    crc_fast::checksum(Crc64Nvme, block).to_le_bytes()
}

/// A block's CRC, and then its tag.
fn entry(trailer: &[u8], index: usize) -> &[u8] {
    &trailer[SALT_LEN + index * ENTRY_LEN..][..ENTRY_LEN]
}

pub fn has_checksum(trailer: &[u8], index: usize, block: &[u8]) -> bool {
    entry(trailer, index).starts_with(&checksum(block))
}

/// Where a stripe's data is taken to lie in its blob.
#[derive(Clone, Copy)]
struct Place {
    offset: u64,
    data_len: usize,
}

impl Place {
    /// Of the data in one block of the body, unless that has only the manifest.
    fn value(self, index: usize, block: &[u8]) -> Option<ChainingValue> {
        let len = self.data_len.checked_sub(index * BLOCK).filter(|&len| len > 0)?;
        Some(value_of(self.offset + (index * BLOCK) as u64, &block[..len.min(block.len())]))
    }
}

/// Of some blocks that have been encrypted. Their folds are as of their place in the body.
#[derive(Default)]
struct Run {
    entries: Vec<u8>,
    fold: Fold,
    plain_fold: Fold,
    /// Where a block is decrypted again.
    scratch: Vec<u8>,
}

impl Run {
    /// Nobody would notice a bit that flipped inside the cipher, until the blob was read. So each block
    /// is decrypted again once its fold and its CRC have been taken.
    fn encrypt(&mut self, cipher: &Cipher, index: usize, block: &mut [u8]) -> Result<(), Miscoded> {
        let tag = cipher.encrypt(index as u64, block);
        self.fold ^= Fold::of(block).at(index * BLOCK);
        self.entries.extend(checksum(block).into_iter().chain(tag));
        let tag = self.entries.last_chunk().expect("it was just added");
        self.scratch.resize(block.len(), 0);
        let opens = cipher.decrypt_to(index as u64, block, tag, &mut self.scratch);
        self.plain_fold ^= Fold::of(&self.scratch).at(index * BLOCK);
        opens.then_some(()).ok_or(Miscoded)
    }

    fn append(&mut self, next: Run) {
        self.entries.extend(next.entries);
        self.fold ^= next.fold;
        self.plain_fold ^= next.plain_fold;
    }
}

/// The hashes of some blocks of the data.
struct Hashes {
    values: Vec<ChainingValue>,
    stretch: Stretch,
}

impl Hashes {
    fn at(offset: u64) -> Hashes {
        Hashes { values: vec![], stretch: Stretch::at(offset) }
    }

    fn push(&mut self, place: Place, index: usize, block: &[u8]) {
        if let Some(value) = place.value(index, block) {
            self.values.push(value);
            self.stretch.push_hashed(block, value);
        }
    }

    fn append(&mut self, next: Hashes) {
        self.values.extend(next.values);
        self.stretch.append(next.stretch);
    }
}

/// Buffers of whole blocks, and the rest. As a rule they are the same buffers, so nothing is copied.
fn in_blocks(data: Vec<Bytes>) -> (Vec<BytesMut>, BytesMut) {
    let mut buffers = match data.iter().rev().skip(1).all(|it| it.len().is_multiple_of(BLOCK)) {
        true => Vec::from_iter(data.into_iter().map(BytesMut::from)),
        false => data.runs(JOB).iter().map(|it| BytesMut::from(&it[..])).collect(),
    };
    let rest = buffers.last_mut().map(|last| last.split_off(last.len() / BLOCK * BLOCK));
    buffers.retain(|it| !it.is_empty());
    (buffers, rest.unwrap_or_default())
}

/// A stripe whose data is encrypted, but for the block that a manifest would share.
pub struct Sealing<'a> {
    key: &'a DataKey,
    salt: [u8; SALT_LEN],
    cipher: Cipher,
    place: Place,
    arrived: Fold,
    values: Vec<ChainingValue>,
    encrypted: Vec<BytesMut>,
    run: Run,
    rest: BytesMut,
}

impl<'a> Sealing<'a> {
    /// Each block comes from memory once. It is hashed and encrypted where it lies, while it is in the cache.
    pub fn begin(
        data: Vec<Bytes>,
        arrived: Fold,
        offset: u64,
        key: &'a DataKey,
    ) -> Result<(Sealing<'a>, Stretch), Miscoded> {
        let data_len = len_of(&data) as usize;
        // Elsewhere its blocks are no subtrees of the blob's hash, and so are hashed twice.
        let taken = if offset.is_multiple_of(BLOCK as u64) { offset } else { 0 };
        let salt = key.salt(&encoding::encode(&(arrived, data_len, taken)));
        let (cipher, place) = (key.cipher(PURPOSE, &salt), Place { offset: taken, data_len });
        let ((mut encrypted, rest), mut whole) = (in_blocks(data), 0);
        let jobs = encrypted.iter_mut().flat_map(|it| it.chunks_mut(JOB)).map(|job| {
            whole += job.len();
            (whole - job.len(), job)
        });
        let done = WorkerPool::hurrying(data_len).map(jobs, |(start, job)| {
            let (mut run, mut hashes) = (Run::default(), Hashes::at(offset + start as u64));
            for (index, block) in (start / BLOCK..).zip(job.chunks_mut(BLOCK)) {
                hashes.push(place, index, block);
                run.encrypt(&cipher, index, block)?;
            }
            Ok((Run { scratch: vec![], ..run }, hashes))
        });

        let (mut run, mut hashes) = (Run::default(), Hashes::at(offset));
        for job in done {
            let (next, its_hashes) = job?;
            run.append(next);
            hashes.append(its_hashes);
        }
        hashes.push(place, whole / BLOCK, &rest);
        if run.plain_fold ^ Fold::of(&rest).at(whole) != arrived {
            return Err(Miscoded);
        }
        let Hashes { values, stretch } = hashes;
        Ok((Sealing { key, salt, cipher, place, arrived, values, encrypted, run, rest }, stretch))
    }

    pub fn finish(self, manifest: &[u8]) -> Result<Sealed, Miscoded> {
        let Sealing { key, salt, cipher, place, arrived, values, encrypted, mut run, mut rest } =
            self;
        let arrived = arrived ^ Fold::of(manifest).at(place.data_len);
        rest.extend_from_slice(manifest);
        for (index, block) in (place.data_len / BLOCK..).zip(rest.chunks_mut(BLOCK)) {
            run.encrypt(&cipher, index, block)?;
        }
        let rest = Some(rest).filter(|it| !it.is_empty());
        let mut payload = Vec::from_iter(encrypted.into_iter().chain(rest).map(BytesMut::freeze));

        let mut values = [&place.offset.to_le_bytes(), values.as_flattened()].concat();
        let tag = cipher.encrypt(NUMBER_OF_VALUES, &mut values);
        let trailer = Bytes::from([&salt[..], &run.entries, &values, &tag].concat());
        let (body_len, data_len) = (len_of(&payload), place.data_len as u32);
        let fold = run.fold ^ Fold::of(&trailer).at(body_len as usize);
        let manifest_len = body_len - data_len;
        let root = root_of(data_len, manifest_len, &trailer, key.id());
        payload.push(trailer.clone());
        let sealed = Sealed { payload, fold, root, data_len, manifest_len };

        // A reader makes the stripe's key anew, from the salt as it is stored.
        let stripe = sealed.named(StripeId { volume: Volume(0), number: StripeNumber(0) });
        let opens =
            Tree::verified(&stripe, &trailer).is_ok_and(|it| Decryptor::new(&it, key).is_ok());
        if opens && run.plain_fold == arrived { Ok(sealed) } else { Err(Miscoded) }
    }
}

/// Gives the plain bytes of an encrypted stripe.
pub struct Decryptor {
    /// Up to the chaining values.
    trailer: Vec<u8>,
    body_len: usize,
    cipher: Cipher,
    place: Place,
    values: Vec<ChainingValue>,
}

impl Decryptor {
    /// The trailer has matched the root. So if it doesn't open, the key is wrong, and nothing has rotted.
    pub fn new(tree: &Tree, key: &DataKey) -> Result<Decryptor, MissingKey> {
        let (stripe, trailer) = (tree.stripe, &tree.bytes[..]);
        let wrong = MissingKey(stripe.key().expect("the stripe is encrypted"));
        let (body_len, data_len) = (stripe.body_len(), stripe.data_len as usize);
        let cipher = key.cipher(PURPOSE, trailer.first_chunk().expect("its length was checked"));
        let (trailer, rest) = trailer.split_at(SALT_LEN + body_len.div_ceil(BLOCK) * ENTRY_LEN);
        let (values, tag) = rest.split_last_chunk().expect("its length was checked");
        let mut values = values.to_vec();
        if !cipher.decrypt(NUMBER_OF_VALUES, &mut values, tag) {
            return Err(wrong);
        }
        let (offset, values) = values.split_first_chunk().expect("its length was checked");
        let place = Place { offset: u64::from_le_bytes(*offset), data_len };
        Ok(Decryptor {
            trailer: trailer.into(),
            body_len,
            cipher,
            place,
            values: values.as_chunks().0.to_vec(),
        })
    }

    /// Takes data that [`Decryptor::decrypt`] has given, from `start` on. It hashes next to none of that
    /// again, if the stripe was made for the `offset` at which it lies.
    pub fn stretch(&self, offset: u64, start: usize, data: &[u8]) -> Stretch {
        if offset != self.place.offset || !start.is_multiple_of(BLOCK) {
            return Stretch::of(offset + start as u64, data);
        }
        let mut stretch = Stretch::at(offset + start as u64);
        let blocks = data.chunks(BLOCK).zip(&self.values[start / BLOCK..]);
        blocks.for_each(|(block, &value)| stretch.push_hashed(block, value));
        stretch
    }

    /// Decrypts and verifies whole blocks of the body, the first of which lies at `start`.
    pub fn decrypt(&self, start: usize, blocks: &mut [u8]) -> Result<(), Damaged> {
        for (block, at) in blocks.chunks_mut(BLOCK).zip((start..).step_by(BLOCK)) {
            let index = at / BLOCK;
            let tag = || entry(&self.trailer, index).last_chunk().expect("a tag ends it");
            let is_sound = at < self.body_len
                && self.cipher.decrypt(index as u64, block, tag())
                && self.place.value(index, block).as_ref() == self.values.get(index);
            if !is_sound {
                return Err(Damaged(at..at + block.len()));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
