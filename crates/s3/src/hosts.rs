//! Whether a request names its bucket in its host or in its path.
//!
//! `PUT /masters/ep1.mov` at `proxies.example.com` is a key in the bucket `proxies`, or a key in
//! the bucket `masters` on a server called `proxies`. Nothing in the request says which, and the
//! signature is valid for both. So a host that could be read both ways is refused unless the
//! gateway has been told its domain.

use std::{
    net::{Ipv4Addr, Ipv6Addr},
    sync::Arc,
};

use axum::http::{HeaderMap, Uri, header::HOST};
use s3s::{
    S3Result,
    host::{S3Host, VirtualHost},
    s3_error,
};

/// The DNS names of the S3 service. Each takes path-style requests, and has the buckets below it.
#[derive(Clone, Debug)]
pub struct Domains(Arc<[String]>);

#[derive(Debug, PartialEq)]
enum Style {
    Path,
    VirtualHosted { bucket: String },
}

impl Domains {
    /// Ports, case and a final dot are ignored, here and in requests.
    pub fn new(names: &[String]) -> Result<Domains, String> {
        let parse = |name: &String| match Host::parse(name) {
            Some(Host::Name(name)) => Ok(name),
            Some(Host::Address) => Err(format!("{name} is an IP address, which works without it")),
            None => Err(format!("{name} is not a DNS name, such as s3.example.com")),
        };
        let domains: Arc<[String]> = names.iter().map(parse).collect::<Result<_, _>>()?;
        for inner in domains.iter() {
            if let Some(outer) = domains.iter().find(|outer| below(inner, outer).is_some()) {
                return Err(format!("{inner} can't be told from a bucket under {outer}"));
            }
        }
        Ok(Domains(domains))
    }

    /// Whether a request is about an object, and not about a bucket or the service.
    pub fn names_object(&self, uri: &Uri, headers: &HeaderMap) -> bool {
        let path = uri.path().trim_matches('/');
        match self.style_of_request(uri, headers) {
            Ok(Style::Path) => path.contains('/'),
            Ok(Style::VirtualHosted { .. }) => !path.is_empty(),
            Err(_) => false,
        }
    }

    /// For a request that `s3s` doesn't route.
    pub(crate) fn bucket_of(&self, uri: &Uri, headers: &HeaderMap) -> Option<String> {
        let bucket = match self.style_of_request(uri, headers).ok()? {
            Style::Path => uri.path().split('/').nth(1)?.into(),
            Style::VirtualHosted { bucket } => bucket,
        };
        s3s::path::check_bucket_name(&bucket).then_some(bucket)
    }

    /// Refuses a request whose bucket is in doubt. `s3s` looks only at the first `Host` header.
    pub(crate) fn check(&self, uri: &Uri, headers: &HeaderMap) -> S3Result<()> {
        self.style_of_request(uri, headers).map(drop)
    }

    fn style_of_request(&self, uri: &Uri, headers: &HeaderMap) -> S3Result<Style> {
        let mut hosts = headers.get_all(HOST).iter().map(|host| host.to_str());
        let (Some(Ok(host)), None) = (hosts.next(), hosts.next()) else {
            return Err(s3_error!(InvalidRequest, "a request needs exactly one Host header"));
        };
        let style = self.style_of(host)?;
        // HTTP lets an absolute target overrule the header, but only the header is signed.
        if let Some(target) = uri.authority()
            && self.style_of(target.as_str())? != style
        {
            return Err(s3_error!(InvalidRequest, "the request is for {target}, not for {host}"));
        }
        Ok(style)
    }

    fn style_of(&self, host: &str) -> S3Result<Style> {
        let name = match Host::parse(host) {
            Some(Host::Address) => return Ok(Style::Path),
            Some(Host::Name(name)) => name,
            None => return Err(s3_error!(InvalidRequest, "{host:?} is not a host")),
        };
        // A name with no dot has no room for a bucket.
        if !name.contains('.') || self.0.contains(&name) {
            return Ok(Style::Path);
        }
        match self.0.iter().find_map(|domain| below(&name, domain)) {
            Some(bucket) => Ok(Style::VirtualHosted { bucket: bucket.into() }),
            None => Err(s3_error!(
                InvalidRequest,
                "the gateway can't tell whether the host {name} names a bucket; start it with \
                 --s3-domain and the host of the client's endpoint, or use its IP address"
            )),
        }
    }
}

impl S3Host for Domains {
    fn parse_host_header<'a>(&'a self, host: &'a str) -> S3Result<VirtualHost<'a>> {
        Ok(match self.style_of(host)? {
            Style::Path => VirtualHost::new(host),
            Style::VirtualHosted { bucket } => VirtualHost::new(host).with_bucket(bucket),
        })
    }
}

/// The labels that `name` has in front of `domain`.
fn below<'a>(name: &'a str, domain: &str) -> Option<&'a str> {
    name.strip_suffix(domain)?.strip_suffix('.')
}

enum Host {
    Address,
    /// In lower case, with no port and no final dot.
    Name(String),
}

impl Host {
    fn parse(text: &str) -> Option<Host> {
        let host = match text.rsplit_once(':') {
            Some((host, port)) if port.bytes().all(|byte| byte.is_ascii_digit()) => host,
            _ => text,
        };
        if let Some(literal) = host.strip_prefix('[') {
            let without_zone = literal.strip_suffix(']')?.split('%').next()?;
            return without_zone.parse::<Ipv6Addr>().ok().map(|_| Host::Address);
        }
        let name = host.strip_suffix('.').unwrap_or(host);
        if name.parse::<Ipv4Addr>().is_ok() {
            return Some(Host::Address);
        }
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
        let is_label = |label: &str| !label.is_empty() && label.bytes().all(is_plain);
        name.split('.').all(is_label).then(|| Host::Name(name.to_ascii_lowercase()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn domains(names: &str) -> Result<Domains, String> {
        Domains::new(&names.split(',').map(String::from).collect::<Vec<_>>())
    }

    fn hosts(hosts: &[&str]) -> HeaderMap {
        hosts.iter().map(|host| (HOST, host.parse().unwrap())).collect()
    }

    /// The bucket in the host, "path", or "refused".
    fn route(target: &str, headers: &[&str]) -> String {
        let domains = domains("S3.Example.com.:443,localhost").unwrap();
        match domains.style_of_request(&target.parse().unwrap(), &hosts(headers)) {
            Ok(Style::Path) => "path".into(),
            Ok(Style::VirtualHosted { bucket }) => bucket,
            Err(_) => "refused".into(),
        }
    }

    #[test]
    fn a_host_gives_a_bucket_or_leaves_it_to_the_path_or_is_refused() {
        let table = [
            ("10.1.2.3", "path"),
            ("10.1.2.3:7401", "path"),
            ("[::1]", "path"),
            ("[2001:db8::1]:7401", "path"),
            ("[fe80::1%25eth0]:7401", "path"),
            ("localhost:7401", "path"),
            ("gateway_1.", "path"),
            ("s3.example.com", "path"),
            ("s3.EXAMPLE.com.:7401", "path"),
            ("proxies.localhost:7401", "proxies"),
            ("Proxies.S3.example.com.:", "proxies"),
            ("day.1.s3.example.com", "day.1"),
            ("s3.example.com.s3.example.com", "s3.example.com"),
            ("example.com", "refused"),
            ("balancer.example.com", "refused"),
            ("proxies.gateway_1", "refused"),
            ("proxies.10.1.2.3:7401", "refused"),
            ("proxies.[::1]", "refused"),
            ("proxies.nots3.example.com", "refused"),
            ("proxies.s3.example.com.evil.org", "refused"),
            (".s3.example.com", "refused"),
            ("proxies@localhost", "refused"),
            ("localhost:port", "refused"),
            ("", "refused"),
        ];
        for (host, expected) in table {
            assert_eq!(route("/masters/ep1.mov", &[host]), expected, "{host}");
        }
    }

    #[test]
    fn a_request_that_names_two_hosts_or_none_is_refused() {
        let table: [(_, &[&str], _); 6] = [
            ("http://PROXIES.localhost:80/a", &["proxies.localhost"], "proxies"),
            ("http://proxies.localhost/a", &["masters.localhost"], "refused"),
            ("http://proxies.localhost/a", &["127.0.0.1"], "refused"),
            ("http://proxies.localhost/a", &[], "refused"),
            ("/a", &["localhost", "proxies.localhost"], "refused"),
            ("/a", &[], "refused"),
        ];
        for (target, headers, expected) in table {
            assert_eq!(route(target, headers), expected, "{target} at {headers:?}");
        }
    }

    #[test]
    fn domains_are_names_and_none_lies_under_another() {
        assert!(domains("s3.example.com,nots3.example.com,s3.example.com").is_ok());
        for names in ["eu.s3.org,s3.org", "10.1.2.3", "https://s3.org", "*.s3.org", ""] {
            assert!(domains(names).is_err(), "{names}");
        }
    }

    #[test]
    fn an_object_is_recognised_in_either_style() {
        let domains = domains("localhost").unwrap();
        let is_object = |host, path| domains.names_object(&Uri::from_static(path), &hosts(&[host]));
        assert!(is_object("localhost", "/reels/a") && is_object("reels.localhost", "/a"));
        assert!(!is_object("localhost", "/reels/") && !is_object("reels.localhost", "/"));
    }
}
