//! The ETags of objects that come through the HTTP API. A client may say which it expects, but each
//! is worked out from the bytes, so that none can pass for other bytes in a condition.

use std::{iter::repeat_n, sync::Arc, time::Duration};

use client::{Client, Error, ReadBack};
use md5::{Digest, Md5};
use protocol::{
    Cause, CertifiedStripe, ContentId,
    catalog::{Multipart, PartLayout},
    objects::NewObject,
};
use quick_cache::sync::Cache;
use tokio::{sync::Mutex, time::Instant};

/// How long one request reads, before it asks to be sent again. Proxies allow far longer.
const READ_FOR: Duration = Duration::from_secs(5);

/// Each takes up to 80 KB.
const READINGS_KEPT: usize = 128;

/// One that needs no reading. It has the form that S3's clients know not to be an MD5.
pub fn from_id(id: ContentId) -> String {
    format!("{}-1", &id.to_string()[..32])
}

/// Where each part ends but the last. `None` for bytes that are not in parts.
type Ends = Option<Arc<[u64]>>;

/// S3's ETag: the MD5 of the bytes, or that of their parts' MD5s with the number of those.
#[derive(Clone)]
pub struct EtagHasher {
    ends: Ends,
    count: u64,
    parts_done: usize,
    part: Md5,
    of_parts: Md5,
}

impl EtagHasher {
    /// For an object of this size, or `None` if its ETag is the one [from its ID](from_id).
    pub fn of(new: &NewObject, size: u64) -> client::Result<Option<EtagHasher>> {
        let ends = match new.etag.as_deref() {
            None if size > NewObject::MOST_FOR_MD5 => return Ok(None),
            Some(given) if given == from_id(new.id) => return Ok(None),
            given => given.and_then(|it| it.split_once('-')).map(|(_, parts)| ends_of(new, parts)),
        };
        let (count, parts_done, part, of_parts) = Default::default();
        Ok(Some(EtagHasher { ends: ends.transpose()?, count, parts_done, part, of_parts }))
    }

    pub fn is_of_parts(&self) -> bool {
        self.ends.is_some()
    }

    pub fn update(&mut self, mut bytes: &[u8]) {
        while let Some(&end) = self.ends.as_deref().and_then(|ends| ends.get(self.parts_done))
            && let Some(rest_of_part) = bytes.split_off(..(end - self.count) as usize)
        {
            self.of_parts
                .update(std::mem::take(&mut self.part).chain_update(rest_of_part).finalize());
            (self.count, self.parts_done) = (end, self.parts_done + 1);
        }
        self.part.update(bytes);
        self.count += bytes.len() as u64;
    }

    pub fn finish(self) -> String {
        let last = self.part.finalize();
        match self.ends {
            None => hex::encode(last),
            Some(_) => {
                let all = self.of_parts.chain_update(last).finalize();
                format!("{}-{}", hex::encode(all), self.parts_done + 1)
            }
        }
    }
}

fn sizes_of(new: &NewObject) -> impl Iterator<Item = u64> {
    let sizes = new.part_sizes.iter().flat_map(|run| repeat_n(run.size, run.count as usize));
    sizes.take(Multipart::MOST_PARTS as usize + 1)
}

fn ends_of(new: &NewObject, parts: &str) -> client::Result<Arc<[u64]>> {
    let mut ends = Vec::from_iter(sizes_of(new).scan(0, |end: &mut u64, size| {
        *end = end.saturating_add(size);
        Some(*end)
    }));
    ends.pop();
    if parts != (ends.len() + 1).to_string() || ends.len() >= Multipart::MOST_PARTS as usize {
        let why =
            "an ETag of several parts can be checked only with the size of each, in part_sizes";
        return Err(Error::Invalid(why.into()));
    }
    Ok(ends.into())
}

/// The parts to record for an object of this size, whose ETag has been checked.
pub fn layout(new: &NewObject, size: u64) -> client::Result<PartLayout> {
    let sizes = Vec::from_iter(sizes_of(new));
    let is_of_parts =
        new.etag.as_ref().is_some_and(|it| it.ends_with(&format!("-{}", sizes.len())));
    let total = sizes.iter().try_fold(0, |sum: u64, &size| sum.checked_add(size));
    if !(sizes.is_empty() || is_of_parts && total == Some(size)) {
        return Err(Error::Invalid("part_sizes don't fit the object and its ETag".into()));
    }
    Ok(PartLayout::new(&sizes, None))
}

/// How far large blobs have been read for their ETags, so that no request has to outlast that.
pub struct Readings(Cache<(ContentId, Ends), Arc<Mutex<EtagHasher>>>);

impl Default for Readings {
    fn default() -> Readings {
        Readings(Cache::new(READINGS_KEPT))
    }
}

impl Readings {
    /// The ETag that `new` is to have, whose bytes these stripes are known to hold.
    pub async fn etag_of(
        &self,
        client: &Arc<Client>,
        new: &NewObject,
        stripes: &[CertifiedStripe],
    ) -> client::Result<String> {
        let size = stripes.iter().map(|it| u64::from(it.stripe.data_len)).sum();
        layout(new, size)?;
        let Some(hasher) = EtagHasher::of(new, size)? else { return Ok(from_id(new.id)) };
        let (key, began) = ((new.id, hasher.ends.clone()), Instant::now());
        let reading = self.0.get(&key).unwrap_or_else(|| Arc::new(Mutex::new(hasher)));
        let mut hasher = reading.lock().await;
        let mut read = ReadBack::new(client, stripes, Some(hasher.count..size));
        while hasher.count < size {
            *hasher = read.hash_next(hasher.clone(), EtagHasher::update).await?;
            // Many small objects must not push it out.
            if size > NewObject::MOST_FOR_MD5 {
                self.0.insert(key.clone(), reading.clone());
                if hasher.count < size && began.elapsed() > READ_FOR {
                    return Err(Error::unavailable(Cause::Other, NewObject::STILL_READING));
                }
            }
        }
        Ok(hasher.clone().finish())
    }
}

#[cfg(test)]
mod tests {
    use protocol::objects::PartRun;

    use super::*;

    fn claim(parts: usize, part_sizes: &[(u32, u64)]) -> NewObject {
        let (key, attributes, modified) = Default::default();
        let (id, etag) = (ContentId([0; 32]), Some(format!("{}-{parts}", "7".repeat(32))));
        let part_sizes = part_sizes.iter().map(|&(count, size)| PartRun { count, size }).collect();
        NewObject { key, id, attributes, etag, part_sizes, modified }
    }

    #[test]
    fn it_is_s3s_however_the_bytes_arrive() {
        let bytes = Vec::from_iter((0..2500).map(|it| (it % 251) as u8));
        for (parts, sizes) in [
            (vec![&bytes[..]], &[][..]),
            (bytes.chunks(1000).collect(), &[(2, 1000), (1, 500)]),
            (vec![&bytes[..], &[]], &[(1, 2500), (1, 0)]),
        ] {
            let md5s = Vec::from_iter(parts.iter().flat_map(Md5::digest));
            let expected = format!("{}-{}", hex::encode(Md5::digest(md5s)), parts.len());
            for step in [1, 500, 999, 2500] {
                let mut hasher = EtagHasher::of(&claim(parts.len(), sizes), 2500).unwrap().unwrap();
                bytes.chunks(step).for_each(|piece| hasher.update(piece));
                assert_eq!(hasher.finish(), expected);
            }
        }
    }

    #[test]
    fn sizes_that_are_missing_too_many_or_too_large_are_refused() {
        assert!(EtagHasher::of(&claim(2, &[]), 9).is_err());
        assert!(EtagHasher::of(&claim(10_001, &[(u32::MAX, 1)]), 9).is_err());
        assert!(layout(&claim(2, &[(2, u64::MAX)]), 9).is_err());
        assert!(layout(&claim(2, &[(2, 4)]), 9).is_err());
        assert_eq!(
            layout(&claim(2, &[(2, 4)]), 8).unwrap().runs(),
            [PartRun { count: 2, size: 4 }]
        );
    }
}
