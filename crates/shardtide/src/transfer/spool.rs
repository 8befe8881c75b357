//! Lists of files that may be too long for memory.

use std::{
    io::{self, BufReader, BufWriter, Read, Seek, Write},
    marker::PhantomData,
};

use anyhow::{Context, Result};
use itertools::Itertools;
use protocol::encoding::{decode, encode};
use serde::{Serialize, de::DeserializeOwned};
use tempfile::SpooledTempFile;

/// A list with more bytes moves to a temporary file.
const IN_MEMORY: usize = 256 << 10;

const SORTED_AT_ONCE: usize = 20_000;

const UNKEPT: &str = "can't keep the list of files in a temporary file";

pub struct Spool<T> {
    file: BufWriter<SpooledTempFile>,
    len: usize,
    item: PhantomData<T>,
}

impl<T: Serialize + DeserializeOwned> Spool<T> {
    pub fn new() -> Spool<T> {
        Spool { file: BufWriter::new(SpooledTempFile::new(IN_MEMORY)), len: 0, item: PhantomData }
    }

    pub fn sorted(items: impl Iterator<Item = T>) -> Result<Spool<T>>
    where
        T: Ord,
    {
        let runs = items.chunks(SORTED_AT_ONCE);
        let runs = runs.into_iter().map(|run| Spool::of(run.sorted().map(Ok)));
        let mut runs: Vec<_> = runs.try_collect()?;
        let runs: Vec<_> = runs.iter_mut().map(Spool::read).try_collect()?;
        Spool::of(runs.into_iter().kmerge_by(|a, b| a.as_ref().ok() < b.as_ref().ok()))
    }

    fn of(mut items: impl Iterator<Item = Result<T>>) -> Result<Spool<T>> {
        let mut spool = Spool::new();
        items.try_for_each(|item| spool.push(&item?)).map(|()| spool)
    }

    /// Only before it is first read.
    pub fn push(&mut self, item: &T) -> Result<()> {
        let bytes = encode(item);
        self.len += 1;
        self.file.write_all(&[&bytes.len().to_ne_bytes(), &bytes[..]].concat()).context(UNKEPT)
    }

    pub fn read(&mut self) -> Result<impl Iterator<Item = Result<T>>> {
        self.file.rewind().context(UNKEPT)?;
        let mut file = BufReader::new(self.file.get_mut());
        Ok((0..self.len).map(move |_| Ok(decode(&next_record(&mut file).context(UNKEPT)?)?)))
    }
}

fn next_record(file: &mut impl Read) -> io::Result<Vec<u8>> {
    let mut len = [0; size_of::<usize>()];
    file.read_exact(&mut len)?;
    let mut bytes = vec![0; usize::from_ne_bytes(len)];
    file.read_exact(&mut bytes).map(|()| bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_of_many_runs_comes_out_whole_and_in_order_each_time() {
        let items = Vec::from_iter((0..70_001).map(|_| rand::random::<u32>().to_string()));
        let mut spool = Spool::sorted(items.iter().cloned()).unwrap();
        assert!(spool.file.get_ref().is_rolled());
        for _ in 0..2 {
            assert!(spool.read().unwrap().map(Result::unwrap).eq(items.iter().cloned().sorted()));
        }
    }
}
