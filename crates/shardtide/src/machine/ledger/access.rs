//! How a machine reaches the ledger's servers, and runs their programs.

use std::{
    env,
    ffi::OsStr,
    fs,
    os::unix::fs::{PermissionsExt, chown},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
use reqwest::{Certificate, Client, Identity};
use tokio::process::Command;

use crate::machine::{
    certificates::Authority,
    files,
    hosts::{Hosts, Role},
    up::Machine,
};

pub const PASSWORD: &str = "ledger-password";

/// Where the package has its Patroni. It comes first on the path.
const PACKAGED: &str = "/usr/lib/shardtide/bin";

/// PostgreSQL won't run as root.
const NOBODY: u32 = 65534;

const ANSWER_WITHIN: Duration = Duration::from_secs(5);

pub struct Access {
    pub password: String,
    pub authority: PathBuf,
    pub certificate: PathBuf,
    pub key: PathBuf,
    /// It shows this machine's certificate, and trusts only the ledger's authority.
    pub https: Client,
    /// Who runs the servers, if not this process's user.
    user: Option<u32>,
}

impl Access {
    /// Makes this machine's certificate, from the authority that the password gives.
    pub fn prepare(machine: &Machine) -> Result<Access> {
        let file = machine.config.join(PASSWORD);
        let password = fs::read_to_string(&file)
            .with_context(|| format!("can't read {}, which `fleet pack` makes", file.display()))?;
        let password = password.trim();
        ensure!(
            password.len() >= 32 && password.chars().all(|it| it.is_ascii_alphanumeric()),
            "{} must be one line of 32 or more letters and digits",
            file.display()
        );
        let authority = Authority::derive("ledger", password)?;
        let (root, own) = (authority.certificate(), authority.certify(&machine.host.name)?);
        let https = Client::builder()
            .tls_certs_only([Certificate::from_pem(root.as_bytes())?])
            .identity(Identity::from_pem(format!("{}{}", own.certificate, own.key).as_bytes())?)
            .no_proxy()
            .pool_max_idle_per_host(0)
            .timeout(ANSWER_WITHIN);
        let folder = machine.data.join("tls");
        let access = Access {
            password: password.into(),
            authority: folder.join("authority.pem"),
            certificate: folder.join("server.pem"),
            key: folder.join("server.key"),
            https: https.build()?,
            user: rustix::process::geteuid().is_root().then_some(NOBODY),
        };
        if access.user.is_some() {
            let mode = fs::metadata(&machine.data)?.permissions().mode();
            fs::set_permissions(&machine.data, fs::Permissions::from_mode(mode | 0o001))?;
        }
        access.make_folder(&folder)?;
        access.write(&access.authority, &root)?;
        access.write(&access.certificate, &own.certificate)?;
        access.write(&access.key, &own.key)?;
        Ok(access)
    }

    /// For a coordinator.
    pub fn url(&self, hosts: &Hosts) -> String {
        let root = percent_encode(self.authority.as_os_str().as_encoded_bytes(), NON_ALPHANUMERIC);
        let (password, servers) = (&self.password, hosts.addresses(Role::Ledger));
        format!(
            "postgres://shardtide:{password}@{servers}/postgres?sslmode=verify-full&sslrootcert={root}"
        )
    }

    pub(super) fn make_folder(&self, path: &Path) -> Result<()> {
        let made = fs::create_dir_all(path).and_then(|()| chown(path, self.user, self.user));
        made.with_context(|| format!("can't make {}", path.display()))
    }

    pub(super) fn write(&self, path: &Path, text: &str) -> Result<()> {
        files::replace(path, text)?;
        Ok(chown(path, self.user, self.user)?)
    }

    /// All these programs take settings and proxies from the environment, so they get none of ours.
    pub(super) fn command(&self, program: impl AsRef<OsStr>) -> Command {
        let mut command = command(program);
        if let Some(user) = self.user {
            command.uid(user).gid(user);
        }
        command
    }
}

/// With the environment of all the ledger's programs, and of those that Patroni runs.
pub(super) fn command(program: impl AsRef<OsStr>) -> Command {
    let mut command = Command::new(program);
    let path = [PACKAGED.into(), env::var_os("PATH").unwrap_or("/usr/bin:/bin".into())];
    command.env_clear().env("PATH", path.join(OsStr::new(":")));
    command.env("HOME", "/nonexistent").env("LANG", "C.UTF-8").current_dir("/");
    // A copy or a rewind may dial a lost machine. Patroni then tries again, with its successor.
    command.env("PGCONNECT_TIMEOUT", "10");
    command
}

/// Where Debian keeps PostgreSQL's programs: of the version that made this directory, or the newest.
pub fn postgres_programs(directory: &Path) -> Result<PathBuf> {
    let all = Path::new("/usr/lib/postgresql");
    let installed = fs::read_dir(all).into_iter().flatten().flatten();
    let installed = installed.filter(|it| it.path().join("bin/postgres").exists());
    let versions = installed.filter_map(|it| it.file_name().to_str()?.parse::<u32>().ok());
    let made_by = fs::read_to_string(directory.join("PG_VERSION")).ok();
    let made_by = made_by.and_then(|it| it.trim().parse::<u32>().ok());
    let version = versions.filter(|&it| made_by.is_none_or(|wanted| it == wanted)).max();
    let package = made_by.map_or("postgresql".into(), |it| format!("postgresql-{it}"));
    let missing = || format!("install shardtide-ledger and {package}");
    Ok(all.join(format!("{}/bin", version.with_context(missing)?)))
}
