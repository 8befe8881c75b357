//! Keeping the ledger's password from whoever is on the path to it.
//!
//! A server can decline TLS, and then ask for the password as it is. Whoever has that can add an
//! admin's token, or delete any blob.

use std::net::IpAddr;

use sqlx::{
    ConnectOptions,
    any::AnyConnectOptions,
    postgres::{PgConnectOptions, PgSslMode},
};

use crate::{Error, Result};

/// For the error of a connection that [`protect`] has made stricter.
pub const ADVICE: &str = "a password goes to another machine only over verified TLS; add \
    `sslmode=verify-full&sslrootcert=FILE` to the URL, or `sslmode=disable` to send it in the clear";

pub const IGNORED: &str = "a parameter of the ledger's URL is unknown, and is ignored; it isn't \
    shown, since it may be the end of a password that isn't percent-encoded";

/// The driver's own error quotes the value.
const UNREADABLE: &str = "its URL has a wrong `sslmode`, `port`, `hostaddr` or \
    `statement-cache-capacity`, or is not UTF-8; the value isn't shown, since it may be the end of a \
    password that isn't percent-encoded";

/// All that the driver knows, besides `options[NAME]`.
const PARAMETERS: &str = "sslmode ssl-mode sslrootcert ssl-root-cert ssl-ca sslcert ssl-cert sslkey \
    ssl-key statement-cache-capacity host hostaddr port dbname user password application_name options";

/// The driver would log them, with their values. Says whether there were any.
pub fn drop_unknown_parameters(options: &mut AnyConnectOptions) -> bool {
    let url = &mut options.database_url;
    let is_known = |(name, _): &(String, String)| {
        PARAMETERS.split(' ').any(|it| it == name) || name.starts_with("options[")
    };
    let (known, unknown): (Vec<_>, Vec<_>) = url.query_pairs().into_owned().partition(is_known);
    let has_unknown = url.scheme().starts_with("postgres") && !unknown.is_empty();
    if has_unknown {
        url.query_pairs_mut().clear().extend_pairs(known);
    }
    has_unknown
}

/// Insists on verified TLS if a password would leave this machine without it, unless the URL itself
/// has `sslmode=disable`. Says whether it had to.
pub fn protect(options: &mut AnyConnectOptions) -> Result<bool> {
    let url = &mut options.database_url;
    if !url.scheme().starts_with("postgres") {
        return Ok(false);
    }
    // As the driver reads it, with what the environment and `.pgpass` add.
    let read = PgConnectOptions::from_url(url).map_err(|_| Error::Unusable(UNREADABLE.into()))?;
    let is_protected_or_waived = match read.get_ssl_mode() {
        PgSslMode::VerifyFull => true,
        PgSslMode::Disable => url.query_pairs().any(|(it, _)| it == "sslmode" || it == "ssl-mode"),
        _ => false,
    };
    if is_protected_or_waived || !sends_password_away(read) {
        return Ok(false);
    }
    url.query_pairs_mut().append_pair("sslmode", "verify-full");
    Ok(true)
}

fn sends_password_away(options: PgConnectOptions) -> bool {
    if options.get_socket().is_some() || options.get_host().starts_with('/') {
        return false;
    }
    let host = options.get_host().to_owned();
    // Only a URL shows the password and `hostaddr`, and making one panics on an odd host or user.
    let url = options.host("host").username("user").to_url_lossy();
    let address = url.query_pairs().find(|(name, _)| name == "hostaddr");
    let host = address.map_or(host, |(_, address)| address.into());
    let is_loopback = |ip: IpAddr| ip.is_loopback();
    let is_here =
        host == "localhost" || host.trim_matches(['[', ']']).parse().is_ok_and(is_loopback);
    url.password().is_some() && !is_here
}

#[cfg(test)]
mod tests {
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::TcpListener,
    };

    use super::*;
    use crate::database::Database;

    #[test]
    fn only_a_password_that_would_leave_the_machine_unprotected_is_held_back() {
        for (rest, expected) in [
            ("me:pw@db/l", true),
            ("me@db/l?password=pw", true),
            ("me:pw@db/l?sslmode=prefer", true),
            ("me:pw@db/l?sslmode=require", true),
            ("me:pw@db/l?sslmode=verify-ca", true),
            ("me:pw@db/l?sslmode=verify-full&ssl-mode=allow", true),
            ("me:pw@localhost/l?host=db", true),
            ("me:pw@localhost/l?host=2001:db8::1", true),
            ("me:pw@localhost/l?hostaddr=10.0.0.1", true),
            ("me:pw@127.0.0.1.example.com/l", true),
            ("me:pw@db/l?sslmode=verify-full", false),
            ("me:pw@db/l?sslmode=disable", false),
            ("me@db/l", false),
            ("me:pw@localhost/l", false),
            ("me:pw@127.1.2.3/l", false),
            ("me:pw@[::1]/l", false),
            ("me:pw@db/l?host=/run/postgresql", false),
        ] {
            let mut options = format!("postgres://{rest}").parse().unwrap();
            assert_eq!(protect(&mut options).unwrap(), expected, "{rest}");
            assert!(!protect(&mut options).unwrap(), "{rest}");
        }
    }

    #[test]
    fn the_driver_is_shown_no_parameter_that_it_would_log() {
        for (rest, left) in [
            ("me:k@9?Hunter2@db/l", ""),
            ("me@db/l?password=k&Hunter2", "password=k"),
            ("me@db/l?sslpassword=Hunter2&sslmode=disable", "sslmode=disable"),
            ("me@db/l?options%5Ba%5D=b&host=/run", "options%5Ba%5D=b&host=/run"),
        ] {
            let mut options = format!("postgres://{rest}").parse().unwrap();
            assert_eq!(drop_unknown_parameters(&mut options), rest.contains("Hunter2"));
            assert_eq!(options.database_url.query(), Some(left));
        }
    }

    #[tokio::test]
    async fn no_error_quotes_the_end_of_a_password() {
        for rest in ["me@db/l?password=k&sslmode=Hunter2", "me:k@9?ssl-mode=Hunter2@db/l"] {
            let database = Database::new(&format!("postgres://{rest}")).unwrap();
            let error = format!("{:?}", database.connect().await.unwrap_err());
            assert!(error.contains("percent-encoded") && !error.contains("Hunter2"), "{error}");
        }
    }

    #[tokio::test]
    async fn a_standby_after_a_blank_is_tried_and_a_misspelt_one_is_refused() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url =
            format!("postgres://me:hunter2@127.0.0.1:0, {}/l", listener.local_addr().unwrap());
        let heard = tokio::spawn(async move { impostor(&listener).await.unwrap() });
        Database::new(&url).unwrap().connect().await.unwrap_err();
        assert!(heard.is_finished() && heard.await.unwrap().contains("hunter2"));
        assert!(Database::new("postgres://me@db1:5432,db2:5432 db3:5432/l").is_err());
    }

    /// Declines TLS, asks for the password as it is, and gives the reply.
    async fn impostor(listener: &TcpListener) -> std::io::Result<String> {
        let ((mut caller, _), mut heard) = (listener.accept().await?, [0; 1024]);
        let asks_for_tls = caller.read(&mut heard).await? == 8;
        if asks_for_tls {
            caller.write_all(b"N").await?;
            _ = caller.read(&mut heard).await?;
        }
        caller.write_all(b"R\0\0\0\x08\0\0\0\x03").await?;
        let length = caller.read(&mut heard).await?;
        Ok(String::from_utf8_lossy(&heard[..length]).into())
    }

    #[tokio::test]
    async fn an_impostor_gets_the_password_only_if_the_url_says_so() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let port = listener.local_addr().unwrap().port();
        for (query, is_sent) in [("", false), ("?sslmode=disable", true)] {
            // This address reaches the loopback interface, and doesn't say so.
            let url = format!("postgres://me:hunter2@0.0.0.0:{port}/ledger{query}");
            let database = Database::new(&url).unwrap();
            let (connected, heard) = tokio::join!(database.connect(), impostor(&listener));
            assert_eq!(heard.unwrap_or_default().contains("hunter2"), is_sent);
            assert_eq!(connected.unwrap_err().to_string().contains("verify-full"), !is_sent);
        }
    }
}
