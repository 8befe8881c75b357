//! Whose word a coordinator takes for it that a server is the ledger.

use std::fs;

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpListener,
    runtime::Runtime,
};
use tokio_rustls::{
    TlsAcceptor,
    rustls::{ServerConfig, crypto::aws_lc_rs, pki_types::PrivateKeyDer},
};

use crate::harness::{Cluster, Running, eventually};

/// Answers as PostgreSQL does, until a caller goes through with the handshake.
async fn be_trusted(listener: TcpListener, tls: TlsAcceptor) {
    let handshake = || async {
        let (mut caller, _) = listener.accept().await?;
        caller.read_exact(&mut [0; 8]).await?;
        caller.write_all(b"S").await?;
        tls.accept(caller).await
    };
    while handshake().await.is_err() {}
}

#[test]
fn the_machines_authorities_count_only_if_no_other_is_named() {
    let (cluster, runtime) = (Cluster::unstarted(), Runtime::new().unwrap());
    cluster.run("secret secret").ok();
    cluster.self_sign("127.0.0.1", "other.pem", "other.key");
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    fs::write(cluster.path("server.pem"), made.cert.pem()).unwrap();
    // One certificate is cut short, and one isn't base64.
    let malformed = ["MIIB", "?"]
        .map(|it| format!("-----BEGIN CERTIFICATE-----\n{it}\n-----END CERTIFICATE-----\n"))
        .concat();
    fs::write(cluster.path("malformed.pem"), &malformed).unwrap();
    fs::write(cluster.path("mixed.pem"), malformed + &made.cert.pem()).unwrap();
    fs::create_dir(cluster.path("folder")).unwrap();
    fs::write(cluster.path("folder/server.pem"), made.cert.pem()).unwrap();
    let key = PrivateKeyDer::Pkcs8(made.signing_key.serialize_der().into());
    let config = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![made.cert.der().clone()], key);
    let tls = TlsAcceptor::from(std::sync::Arc::new(config.unwrap()));
    for (query, variable, store, expected) in [
        ("verify-full&sslrootcert=server.pem", None, "other.pem", true),
        ("verify-full&sslrootcert=other.pem", None, "server.pem", false),
        ("verify-ca&ssl-ca=other.pem", None, "server.pem", false),
        ("verify-full", Some("server.pem"), "other.pem", true),
        ("verify-full", Some("other.pem"), "server.pem", false),
        ("verify-full", None, "server.pem", true),
        ("verify-full", None, "other.pem", false),
        ("verify-full", None, "mixed.pem", true),
        ("verify-ca", None, "mixed.pem", true),
        ("verify-full", None, "malformed.pem", false),
        ("verify-full", None, "folder", true),
        ("verify-full&sslrootcert=other.pem", None, "folder", false),
        // This checks nothing, and so is allowed only where no password leaves the machine.
        ("require&sslrootcert=other.pem", None, "other.pem", true),
        ("require", Some("missing.pem"), "other.pem", true),
    ] {
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let url = format!("postgres://me:pw@{}/l?sslmode={query}", listener.local_addr().unwrap());
        let mut start = cluster.command("coordinator --secret-file secret --listen 127.0.0.1:0");
        start.args(["--ledger", &url]).env_remove("SSL_CERT_FILE").env_remove("SSL_CERT_DIR");
        start.env(if store == "folder" { "SSL_CERT_DIR" } else { "SSL_CERT_FILE" }, store);
        let log = tempfile::NamedTempFile::new().unwrap();
        start.stderr(log.reopen().unwrap());
        let _coordinator = Running::of(start.envs(variable.map(|it| ("PGSSLROOTCERT", it))));
        let server = runtime.spawn(be_trusted(listener, tls.clone()));
        let refuses = || fs::read_to_string(&log).unwrap().contains("invalid peer certificate");
        eventually("it has judged the server", || server.is_finished() || refuses());
        assert_eq!(server.is_finished(), expected, "{query} {variable:?} {store}");
    }
}
