//! Gives each machine what its roles need, and no more.

use std::{collections::BTreeSet, fs, path::Path};

use anyhow::{Context, Result, ensure};
use toml::Table;

use super::{
    certificates::Authority,
    files,
    hosts::{Host, Hosts, Role, loopback},
    ledger::PASSWORD,
    settings,
};
use crate::roles::secret;

pub const GATEWAY_AUTHORITY: &str = "gateway-authority.pem";
/// A gateway's certificate and its key.
pub const GATEWAY_IDENTITY: &str = "gateway-identity.pem";
const GATEWAY_AUTHORITY_SECRET: &str = "gateway-authority.secret";

/// Whether this gateway's certificate is up to `pack`.
pub fn certifies(settings: &Table, host: &str) -> bool {
    let is_plain = settings.get("allow-plain-http").is_some_and(|it| it.as_bool() != Some(false));
    loopback(host).is_none() && !is_plain && !settings.contains_key("tls-certificate")
}

pub fn pack(config: &Path, machines: &Path) -> Result<()> {
    let hosts = Hosts::read(config)?;
    settings::check_thoroughly(config)?;
    fs::create_dir_all(machines).with_context(|| format!("can't make {}", machines.display()))?;
    ensure!(
        config.canonicalize()?.parent() != Some(&machines.canonicalize()?),
        "{} is one of the folders that would be made anew",
        config.display()
    );
    let packed = fs::read_dir(machines)?.flatten().map(|entry| entry.path());
    let mut packed = BTreeSet::from_iter(packed.filter(|it| it.join("hosts").exists()));
    let servers = hosts.with(Role::Ledger).count();
    for file in ["secret"].into_iter().chain((servers > 0).then_some(PASSWORD)) {
        if !config.join(file).try_exists()? {
            // A new one would lock the running machines out.
            if let Some(copy) = packed.iter().map(|it| it.join(file)).find(|it| it.exists()) {
                anyhow::bail!("{} has no {file}; copy {} back", config.display(), copy.display());
            }
            secret::create(&config.join(file))?;
            eprintln!("Made {}. Keep a copy somewhere safe.", config.join(file).display());
        }
    }
    for host in &hosts.0 {
        let to = machines.join(&host.name);
        pack_one(config, host, &to).with_context(|| format!("can't pack {}", to.display()))?;
        packed.remove(&to);
    }
    // The next machine of that name must not get the secrets that left with the last.
    for folder in packed {
        eprintln!("Warning: remove {}, whose host is no longer listed.", folder.display());
    }
    for (role, enough) in [(Role::Ledger, 3), (Role::Coordinator, 2), (Role::Gateway, 2)] {
        if (1..enough).contains(&hosts.with(role).count()) {
            eprintln!("Warning: it takes {enough} {} machines to survive losing one.", role.name());
        }
    }
    Ok(())
}

fn pack_one(config: &Path, host: &Host, to: &Path) -> Result<()> {
    use Role::{Coordinator, Gateway, Ledger, Node};
    fs::create_dir_all(to)?;
    let put = |file: &str, content: Option<Vec<u8>>| match content {
        Some(content) => files::replace(&to.join(file), content),
        None if to.join(file).exists() => Ok(fs::remove_file(to.join(file))?),
        None => Ok(()),
    };
    let needs_certificate = host.roles.contains(&Gateway)
        && certifies(&settings::of_role(config, Gateway)?, &host.name);
    put(GATEWAY_IDENTITY, needs_certificate.then(|| certify(config, host)).transpose()?)?;
    for (file, readers) in [
        ("hosts", &[Ledger, Coordinator, Gateway, Node][..]),
        ("secret", &[Coordinator, Gateway]),
        (PASSWORD, &[Ledger, Coordinator]),
        (GATEWAY_AUTHORITY, &[Gateway]),
        ("ledger.toml", &[Ledger]),
        ("coordinator.toml", &[Coordinator]),
        ("gateway.toml", &[Gateway]),
        ("node.toml", &[Node]),
    ] {
        let from = config.join(file);
        let is_wanted = readers.iter().any(|it| host.roles.contains(it)) && from.try_exists()?;
        put(file, is_wanted.then(|| fs::read(from)).transpose()?)?;
    }
    let join = secret::read(&config.join("secret"))?;
    for name in host.node_names() {
        let file = to.join(format!("{name}.secret"));
        match file.try_exists()? {
            true => secret::renew_for_node(&join, &name, &file)?,
            false => secret::create_for_node(&join, &name, &file)?,
        }
    }
    Ok(())
}

fn certify(config: &Path, gateway: &Host) -> Result<Vec<u8>> {
    let secret = config.join(GATEWAY_AUTHORITY_SECRET);
    if !secret.try_exists()? {
        ensure!(
            !config.join(GATEWAY_AUTHORITY).try_exists()?,
            "{} is missing; copy it back, or remove {GATEWAY_AUTHORITY} too, and give every editor \
             the new one",
            secret.display()
        );
        secret::create(&secret)?;
    }
    let authority = Authority::derive("gateway", fs::read_to_string(secret)?.trim())?;
    files::replace(&config.join(GATEWAY_AUTHORITY), authority.certificate())?;
    let identity = authority.certify(&gateway.name)?;
    Ok((identity.certificate + &identity.key).into())
}
