//! Whose folder this is, and the newest ledger that it has seen.

use std::sync::Arc;

use parking_lot::Mutex;
use protocol::Witness;
use serde::{Deserialize, Serialize};

use crate::{
    Error,
    folder::{Folder, Name},
    register::Register,
};

/// Of the whole folder. Every version starts its identity with this number.
const VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct Saved {
    node: String,
    salt: u64,
    witness: Option<Witness>,
}

pub struct Identity {
    node: String,
    /// Drawn when the folder is made. See [`crate::log::Log`].
    pub salt: u64,
    register: Mutex<Register>,
    /// Apart from the register, so that looking at it never waits for a sync.
    witness: Mutex<Option<Witness>>,
}

impl Identity {
    pub fn open(folder: &Arc<Folder>, node: &str) -> Result<Identity, Error> {
        let (mut register, found) = Register::open(folder.clone(), Name::Identity)?;
        let saved = match found {
            Some(bytes) => Saved::decode(&bytes)?,
            None if folder.list()?.iter().all(|name| matches!(name, Name::Identity(_))) => {
                let saved = Saved { node: node.into(), salt: rand::random(), witness: None };
                // Into both files, so that a witness can be recorded on a full disk.
                register.save(&saved.encode())?;
                register.save(&saved.encode())?;
                saved
            }
            None => return Err(Error::NoIdentity),
        };
        if saved.node != node {
            return Err(Error::OtherNode(saved.node));
        }
        let Saved { node, salt, witness } = saved;
        Ok(Identity { node, salt, register: Mutex::new(register), witness: Mutex::new(witness) })
    }

    pub fn witness(&self) -> Option<Witness> {
        *self.witness.lock()
    }

    pub fn record_witness(&self, mut seen: Witness) -> Result<(), Error> {
        let mut register = self.register.lock();
        if let Some(ours) = self.witness() {
            if ours.cluster != seen.cluster {
                return Err(Error::OtherCluster(ours.cluster));
            }
            (seen.epoch, seen.tick) = (seen.epoch.max(ours.epoch), seen.tick.max(ours.tick));
            if seen == ours {
                return Ok(());
            }
        }
        let witness = Some(seen);
        register.save(&Saved { node: self.node.clone(), salt: self.salt, witness }.encode())?;
        *self.witness.lock() = witness;
        Ok(())
    }
}

impl Saved {
    fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(&(VERSION, self)).expect("plain data")
    }

    fn decode(bytes: &[u8]) -> Result<Saved, Error> {
        match postcard::take_from_bytes(bytes).map_err(|_| Error::NoIdentity)? {
            (VERSION, rest) => postcard::from_bytes(rest).map_err(|_| Error::NoIdentity),
            (other, _) => Err(Error::UnknownVersion(other)),
        }
    }
}
