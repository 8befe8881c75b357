//! A range of addresses, such as `10.2.0.0/16`.

use std::{fmt, net::IpAddr, str::FromStr};

use ipnet::IpNet;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct AddressRange {
    first: IpAddr,
    bits: u8,
}

impl AddressRange {
    pub fn contains(&self, address: IpAddr) -> bool {
        IpNet::new(self.first, self.bits).is_ok_and(|it| it.contains(&address.to_canonical()))
    }

    pub fn covers(&self, other: &AddressRange) -> bool {
        self.bits <= other.bits && self.contains(other.first)
    }
}

impl FromStr for AddressRange {
    type Err = String;

    fn from_str(text: &str) -> Result<AddressRange, String> {
        let range = text.parse().or_else(|_| text.parse::<IpAddr>().map(IpNet::from));
        let range = range.map_err(|_| "a network is an address, or one such as 10.2.0.0/16")?;
        if range.addr() != range.addr().to_canonical() {
            return Err("write a network of IPv4 as such".into());
        }
        // `10.2.0.17/8` may be a slip, and would let in far more than was meant.
        if range != range.trunc() {
            return Err(format!("that is an address within {}", range.trunc()));
        }
        Ok(AddressRange { first: range.addr(), bits: range.prefix_len() })
    }
}

impl fmt::Display for AddressRange {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}/{}", self.first, self.bits)
    }
}

impl Serialize for AddressRange {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match to.is_human_readable() {
            true => to.collect_str(self),
            false => AddressRange::serialize(self, to),
        }
    }
}

impl<'de> Deserialize<'de> for AddressRange {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<AddressRange, D::Error> {
        match from.is_human_readable() {
            true => String::deserialize(from)?.parse().map_err(serde::de::Error::custom),
            false => AddressRange::deserialize(from),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_has_just_its_addresses_and_a_slip_is_refused() {
        let has = |range: &str, address: &str| {
            range.parse::<AddressRange>().unwrap().contains(address.parse().unwrap())
        };
        assert!(has("10.2.0.0/16", "10.2.255.1") && has("10.2.0.0/16", "::ffff:10.2.0.1"));
        assert!(has("10.2.0.1", "10.2.0.1") && has("fd00::/8", "fd12::1"));
        assert!(!has("10.2.0.0/16", "10.3.0.1") && !has("10.2.0.1", "10.2.0.2"));
        assert!(!has("::/0", "10.2.0.1") && !has("0.0.0.0/0", "::1"));
        for wrong in ["", "studio", "10.2.0.17/8", "10.0.0.0/33", "10.2", "::ffff:10.2.0.1"] {
            assert!(wrong.parse::<AddressRange>().is_err(), "{wrong}");
        }
    }
}
