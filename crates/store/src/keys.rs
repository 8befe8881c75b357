//! The wrapped [data keys](protocol::keys). Nothing is ever taken out of their files.
//!
//! A file that makes no sense may have a key that the ledger lacks, and the fault may pass (rule 7). So
//! unless its twin is sound, it is set aside under a higher number, and read with the others from then on.

use std::io;

use protocol::{encoding, keys::Keyring};

use crate::{
    BLOCK, Error, Store,
    data_dir::{DataDir, Name},
    error::is_full,
    register::{self, Register},
};

/// The register has those below.
const FIRST_ASIDE: u8 = 2;

impl Store {
    /// All that any file gives now. Blocks.
    pub fn keys(&self) -> Keyring {
        let _turn = self.0.keys.lock();
        read_all(&self.0.shared.data_dir)
    }

    /// Reads both files from the disk, and writes them again unless each has all these. Gives what they
    /// then have. Blocks until it is durable.
    pub fn merge_keys(&self, ring: &Keyring) -> Result<Keyring, Error> {
        let (data_dir, _turn) = (&self.0.shared.data_dir, self.0.keys.lock());
        self.0.shared.check_place()?;
        let sides = [read(data_dir, 0), read(data_dir, 1)];
        let (mut register, found) = Register::open(data_dir.clone(), Name::Keys)?;
        let found: Option<Keyring> = found.and_then(|it| encoding::decode(&it).ok());
        if found.is_none() {
            set_aside(data_dir)?;
        }
        let mut all = read_all(data_dir);
        sides.iter().chain([&found]).flatten().for_each(|it| all.merge(it));
        all.merge(ring);
        if (0..FIRST_ASIDE).any(|side| read(data_dir, side).as_ref() != Some(&all)) {
            self.save_keys(&mut register, &encoding::encode(&all))?;
        }
        Ok(all)
    }

    /// A full disk may get room only from the end of the change that waits for this. But it may be out of
    /// inodes, so it gets no more of the reserve than both files can need.
    fn save_keys(&self, register: &mut Register, value: &[u8]) -> io::Result<()> {
        let (shared, reserve) = (&self.0.shared, &self.0.reserve);
        let mut most_blocks = 2 * ((2 * value.len() as u64).div_ceil(BLOCK) + 1);
        loop {
            match register.save(value) {
                Err(full)
                    if is_full(&full)
                        && most_blocks > 0
                        && reserve.spend(&shared.data_dir, BLOCK)? =>
                {
                    most_blocks -= 1
                }
                saved => {
                    reserve.refill(&shared.data_dir, shared.stored_bytes());
                    return saved;
                }
            }
        }
    }
}

fn read(data_dir: &DataDir, number: u8) -> Option<Keyring> {
    encoding::decode(&register::read(data_dir, Name::Keys(number)).ok()??).ok()
}

fn read_all(data_dir: &DataDir) -> Keyring {
    let is_there = |&number: &u8| matches!(data_dir.open(Name::Keys(number)), Ok(Some(_)));
    let numbers = (0..FIRST_ASIDE).chain((FIRST_ASIDE..=u8::MAX).take_while(is_there));
    let mut all = Keyring::default();
    numbers.filter_map(|it| read(data_dir, it)).for_each(|it| all.merge(&it));
    all
}

/// Rather than have the register's files written over, it fails.
fn set_aside(data_dir: &DataDir) -> io::Result<()> {
    let mut numbers = FIRST_ASIDE..=u8::MAX;
    for name in (0..FIRST_ASIDE).map(Name::Keys) {
        if data_dir.open(name)?.map(|file| file.size()).transpose()? > Some(0) {
            let unused = loop {
                let next =
                    numbers.next().ok_or(io::Error::other("too many files of keys are damaged"))?;
                if data_dir.open(Name::Keys(next))?.is_none() {
                    break Name::Keys(next);
                }
            };
            data_dir.rename(name, unused)?;
            data_dir.disk.sync_names()?;
        }
    }
    Ok(())
}
