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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_domain_is_a_machine_only_on_loopback() {
        let is_one = |nodes: [(&str, &str); 2]| {
            let [one, other] = nodes.map(|(address, domain)| Profile {
                name: String::new(),
                address: address.into(),
                domain: domain.into(),
                capacity: 1,
            });
            machine_of(&one) == machine_of(&other)
        };
        assert!(is_one([("s1:7420", "a"), ("s1:7421", "b")]));
        assert!(!is_one([("s1:7420", "rack"), ("s2:7420", "rack")]));
        assert!(is_one([("127.0.0.1:7420", "a"), ("127.0.0.1:7421", "a")]));
        assert!(!is_one([("[::1]:7420", "a"), ("[::1]:7421", "b")]));
    }
}
