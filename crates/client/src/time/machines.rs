//! Which processes share a clock, as far as their addresses show.

use std::net::IpAddr;

use protocol::fleet::Profile;

/// `None` on loopback.
pub fn host_of(address: &str) -> Option<&str> {
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
    let ip = host.trim_matches(['[', ']']).parse::<IpAddr>();
    (host != "localhost" && !ip.is_ok_and(|it| it.is_loopback())).then_some(host)
}

/// The same for nodes that share a clock. That goes by their host, since a domain may be a whole
/// rack. On loopback, domains stand for machines.
pub fn machine_of(Profile { address, domain, .. }: &Profile) -> (&str, &str) {
    let host = address.rsplit_once(':').map_or(&address[..], |(host, _)| host);
    (host, if host_of(address).is_none() { domain } else { "" })
}
