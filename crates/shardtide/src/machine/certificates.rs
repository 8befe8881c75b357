//! A private authority, and certificates from it. They are valid from 1975 to 4096, so that no
//! machine's clock matters.

use anyhow::Result;
use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DistinguishedName, DnType,
    ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth},
    IsCa, KeyPair, KeyUsagePurpose,
};

pub struct Authority(CertifiedIssuer<'static, KeyPair>);

/// In PEM.
pub struct Identity {
    pub certificate: String,
    pub key: String,
}

impl Authority {
    /// All who have the secret derive the same key, so there is nothing more to copy.
    pub fn derive(name: &str, secret: &str) -> Result<Authority> {
        let scalar = blake3::derive_key("shardtide certificate authority", secret.as_bytes());
        // An ECPrivateKey (RFC 5915) on P-256.
        let curve = b"\xa0\x0a\x06\x08\x2a\x86\x48\xce\x3d\x03\x01\x07";
        let key = [&b"\x30\x31\x02\x01\x01\x04\x20"[..], &scalar, curve].concat();
        let mut params = params(&format!("{name} authority"), vec![])?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        Ok(Authority(CertifiedIssuer::self_signed(params, KeyPair::try_from(key)?)?))
    }

    pub fn certificate(&self) -> String {
        self.0.pem()
    }

    pub fn certify(&self, host: &str) -> Result<Identity> {
        let (key, mut params) = (KeyPair::generate()?, params("server", vec![host.into()])?);
        params.extended_key_usages = vec![ServerAuth, ClientAuth];
        params.use_authority_key_identifier_extension = true;
        let certificate = params.signed_by(&key, &self.0)?.pem();
        Ok(Identity { certificate, key: key.serialize_pem() })
    }
}

fn params(subject: &str, hosts: Vec<String>) -> Result<CertificateParams> {
    let mut params = CertificateParams::new(hosts)?;
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::OrganizationName, format!("Shardtide {subject}"));
    Ok(params)
}
