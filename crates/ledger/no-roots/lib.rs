//! sqlx adds `sslrootcert` to a list of authorities, and can't be built without one. So the workspace
//! gives it this list. No other crate uses it.

pub const TLS_SERVER_ROOTS: &[rustls_pki_types::TrustAnchor<'static>] = &[];
