//! The client's address, behind proxies that are trusted to tell it.

use std::net::{IpAddr, SocketAddr};

use axum::http::HeaderMap;
use protocol::AddressRange;

/// Each proxy adds its own caller to `X-Forwarded-For`, and a client can send anything before that. So it is
/// the last address that is no trusted proxy's. `None` if a proxy has given something else, such as `unknown`,
/// or nothing. Its own address would let anybody use a token that is limited to the proxy's network.
pub fn client_address(
    trusted: &[AddressRange],
    peer: IpAddr,
    headers: &HeaderMap,
) -> Option<IpAddr> {
    let lists = headers.get_all("x-forwarded-for").iter();
    let mut hops = lists.flat_map(|it| it.as_bytes().split(|&it| it == b',')).rev().peekable();
    let is_trusted = |address| trusted.iter().any(|it| it.contains(address));
    if is_trusted(peer) && hops.peek().is_none() {
        return None;
    }
    let mut address = peer;
    while is_trusted(address)
        && let Some(hop) = hops.next()
    {
        let hop = str::from_utf8(hop).ok()?.trim();
        let with_port = || hop.parse().map(|it: SocketAddr| it.ip());
        address = hop.parse().or_else(|_| with_port()).ok()?.to_canonical();
    }
    Some(address)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_trusted_proxy_can_name_another_address() {
        let trusted = ["10.0.0.0/24".parse().unwrap()];
        for (peer, lists, expected) in [
            ("10.9.9.9", &["1.1.1.1"][..], Some("10.9.9.9")),
            ("10.0.0.1", &[], None),
            ("10.0.0.1", &["10.0.0.7"], Some("10.0.0.7")),
            ("10.0.0.1", &["1.1.1.1, 2.2.2.2"], Some("2.2.2.2")),
            ("10.0.0.1", &["10.0.0.7", "forged, 2.2.2.2:4711 , 10.0.0.2"], Some("2.2.2.2")),
            ("10.0.0.1", &["[fd00::1]:80"], Some("fd00::1")),
            ("10.0.0.1", &["1.1.1.1, unknown"], None),
        ] {
            let mut headers = HeaderMap::new();
            lists.iter().for_each(|it| _ = headers.append("x-forwarded-for", it.parse().unwrap()));
            let found = client_address(&trusted, peer.parse().unwrap(), &headers);
            assert_eq!(found.map(|it| it.to_string()).as_deref(), expected, "{lists:?}");
        }
    }
}
