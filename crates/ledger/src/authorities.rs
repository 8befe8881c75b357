//! Who can vouch for a server of the ledger.
//!
//! The driver is built to trust only the file in `sslrootcert`, and refuses all of that for one
//! certificate that it can't parse. So if no file is named, it gets one with the machine's sound ones.

use std::{
    env,
    fs::File,
    io::{self, Write},
    os::fd::AsRawFd,
};

use base64::{Engine, prelude::BASE64_STANDARD};
use rustix::fs::{MemfdFlags, memfd_create};
use rustls::RootCertStore;
use sqlx::{
    ConnectOptions,
    any::AnyConnectOptions,
    postgres::{PgConnectOptions, PgSslMode},
};

/// Names the machine's authorities, if the driver will need some and has none. They are in a file in
/// memory, which must stay open until it has connected.
pub async fn choose(options: &mut AnyConnectOptions) -> io::Result<Option<File>> {
    let url = &mut options.database_url;
    let is_named = env::var_os("PGSSLROOTCERT").is_some()
        || url.query_pairs().any(|it| matches!(&*it.0, "sslrootcert" | "ssl-root-cert" | "ssl-ca"));
    let verifies = |it: PgConnectOptions| {
        matches!(it.get_ssl_mode(), PgSslMode::VerifyCa | PgSslMode::VerifyFull)
    };
    if is_named
        || !url.scheme().starts_with("postgres")
        || !PgConnectOptions::from_url(url).is_ok_and(verifies)
    {
        return Ok(None);
    }
    let file = host::spawn_blocking(copy_the_machines).await??;
    let path = format!("/proc/self/fd/{}", file.as_raw_fd());
    url.query_pairs_mut().append_pair("sslrootcert", &path);
    Ok(Some(file))
}

fn copy_the_machines() -> io::Result<File> {
    let found = rustls_native_certs::load_native_certs();
    let (mut text, mut problems) =
        (String::new(), Vec::from_iter(found.errors.iter().map(ToString::to_string)));
    for certificate in found.certs {
        let encoded = BASE64_STANDARD.encode(&certificate);
        match RootCertStore::empty().add(certificate) {
            Ok(()) => {
                text +=
                    &format!("-----BEGIN CERTIFICATE-----\n{encoded}\n-----END CERTIFICATE-----\n")
            }
            // Its own words would blame the server's certificate.
            Err(_) => problems.push("one is malformed".into()),
        }
    }
    if let Some(why) = problems.first() {
        static WARNED: std::sync::Once = std::sync::Once::new();
        WARNED.call_once(|| tracing::warn!("some of this machine's certificate authorities can't be read, and are passed over: {why}"));
    }
    let mut file = File::from(memfd_create("authorities", MemfdFlags::CLOEXEC)?);
    file.write_all(text.as_bytes())?;
    Ok(file)
}
