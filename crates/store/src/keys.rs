//! The wrapped [data keys](protocol::keys). Nothing is ever taken out of their files.

use protocol::{encoding, keys::Keyring};

use crate::{
    BLOCK, Error, Store,
    data_dir::Name,
    error::is_full,
    register::{self, Register},
    reserve::Reserve,
};

impl Store {
    /// All that either file gives now. Blocks.
    pub fn keys(&self) -> Keyring {
        let (data_dir, mut all) = (&self.0.shared.data_dir, Keyring::default());
        let _turn = self.0.keys.lock();
        for copy in (0..2).filter_map(|side| register::read(data_dir, Name::Keys(side)).ok()?) {
            all.merge(&encoding::decode(&copy).unwrap_or_default());
        }
        all
    }

    /// Reads both files from the disk, and writes them again unless each has all these. Gives what they
    /// then have. Blocks until it is durable.
    pub fn merge_keys(&self, ring: &Keyring) -> Result<Keyring, Error> {
        let (data_dir, _turn) = (&self.0.shared.data_dir, self.0.keys.lock());
        self.0.shared.check_place()?;
        let (mut register, found) = Register::open(data_dir.clone(), Name::Keys)?;
        let mut all: Keyring = found.and_then(|it| encoding::decode(&it).ok()).unwrap_or_default();
        let is_on_disk = |side| {
            let copy = register::read(data_dir, Name::Keys(side)).ok().flatten();
            copy.and_then(|it| encoding::decode(&it).ok())
                .is_some_and(|it: Keyring| it.includes(ring))
        };
        if (0..2).all(is_on_disk) {
            return Ok(all);
        }
        all.merge(ring);
        loop {
            // A full disk may get room only from the end of the change that waits for this.
            match register.save(&encoding::encode(&all)) {
                Err(full) if is_full(&full) && Reserve::default().spend(data_dir, BLOCK)? => {}
                saved => return Ok(saved.map(|()| all)?),
            }
        }
    }
}
