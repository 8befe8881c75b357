//! The fleet, as [a switch's row](protocol::edits::Row::fleet) has it: encoded, and then deflated.
//!
//! No upload is confirmed after a switch until hundreds of nodes have stored that row, and a thousand
//! fetch it later. With 2,160 nodes this takes it from 359 KB to 82 (`journal/the-switch.md`).

use bytes::Bytes;
use miniz_oxide::{deflate, inflate};
use protocol::fleet::Fleet;

use crate::{Error, Result, decode, encode};

/// It runs under the ledger's lock. Higher levels take over twice as long, and gain under 1%.
const LEVEL: u8 = 4;

/// Far above any fleet that a view can carry.
const LONGEST: usize = 256 << 20;

pub(crate) fn deflate_fleet(fleet: &Fleet) -> Bytes {
    deflate::compress_to_vec(&encode(fleet), LEVEL).into()
}

pub fn inflate_fleet(deflated: &[u8]) -> Result<Fleet> {
    let encoded = inflate::decompress_to_vec_with_limit(deflated, LONGEST);
    decode(&encoded.map_err(|error| Error::Unusable(format!("a bad row of a switch: {error}")))?)
}

#[cfg(test)]
mod tests {
    use protocol::{
        ClusterId, Code,
        fleet::{Profile, Settings},
    };

    use super::*;

    #[test]
    fn a_fleet_comes_back_from_a_third_of_its_bytes_and_not_from_fewer() {
        let settings = Settings {
            repair_rate: None,
            dead_after: Default::default(),
            delete_after: Default::default(),
            auto_epoch: None,
            read_leases: Default::default(),
            rewrite_plain: false,
            page_size: Default::default(),
            least_grace: Default::default(),
            longest_lock: Settings::LONGEST_LOCK,
            read_back_turns: Default::default(),
            scale_model: false,
        };
        let mut fleet = Fleet::new(ClusterId([1; 16]), Code::red_stuff(4, 1).unwrap(), settings);
        for nth in 0..500u64 {
            let (name, address) = (format!("node-{nth}"), format!("10.0.{}.1:{nth}", nth / 5));
            let (node, _) =
                fleet.join(Profile { domain: name.clone(), name, address, capacity: 1 << 40 });
            fleet.members[node.index()].process = Some(nth.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        }
        let deflated = deflate_fleet(&fleet);
        assert!(3 * deflated.len() < encode(&fleet).len(), "{} bytes", deflated.len());
        assert_eq!(inflate_fleet(&deflated).unwrap(), fleet);
        assert!(inflate_fleet(&deflated[..deflated.len() / 2]).is_err());
    }
}
