//! Addresses that clusters on one machine don't fight over.
//!
//! All ports lie below the kernel's ephemeral range, which a large cluster's connections can fill.

use std::{
    fs::{self, File},
    net::{Ipv4Addr, SocketAddr, TcpListener},
    os::unix::fs::{MetadataExt, symlink},
    path::Path,
    time::Duration,
};

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

const FIRST_GATEWAY_PORT: u16 = 7400;
const FIRST_BLOCK_PORT: u16 = 10_000;
const FIRST_EPHEMERAL_PORT: u16 = 32_768;

/// Not `$TMPDIR`: clusters that are given different ones still share the machine's ports.
const CLAIMS: &str = "/tmp";

/// How long a gateway waits for another program to let go of its port.
const BRIEFLY: Duration = Duration::from_secs(3);

/// The addresses 127.A.x.y, one for each process, all with the same pair of ports. Two clusters
/// draw the same of these once in three million times.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Block {
    a: u8,
    port: u16,
}

impl Block {
    pub const SIZE: usize = 256 * 254;

    pub fn draw() -> Result<Block> {
        let draw = |_| Block {
            a: rand::random_range(1..=254),
            port: 2 * rand::random_range(FIRST_BLOCK_PORT / 2..FIRST_EPHEMERAL_PORT / 2),
        };
        let free = |block: &Block| is_free(block.service(0)) && is_free(block.metrics(0));
        (0..100).map(draw).find(free).context("can't listen on any loopback address")
    }

    pub fn service(self, index: usize) -> SocketAddr {
        ([127, self.a, (index / 254) as u8, (index % 254) as u8 + 1], self.port).into()
    }

    pub fn metrics(self, index: usize) -> SocketAddr {
        (self.service(index).ip(), self.port + 1).into()
    }
}

/// Claims a port on 127.0.0.1 for a gateway, and the next one for S3.
pub fn claim(owner: &Path, not: &[u16]) -> Result<u16> {
    for port in (FIRST_GATEWAY_PORT..FIRST_BLOCK_PORT).step_by(2) {
        if !not.contains(&port) && take(owner, port)? {
            return Ok(port);
        }
    }
    bail!("no port is free for a gateway")
}

/// Claims the port that a gateway had. Says whether it could.
pub async fn reclaim(owner: &Path, port: u16) -> Result<bool> {
    let give_up = Instant::now() + BRIEFLY;
    while !take(owner, port)? {
        if Instant::now() >= give_up {
            return Ok(false);
        }
        sleep(BRIEFLY / 50).await;
    }
    Ok(true)
}

/// A free port may be that of another cluster's gateway, about to start or to start again. So a
/// claim is a link to a file of its owner's, and lasts until that file is gone.
fn take(owner: &Path, port: u16) -> Result<bool> {
    let claims = File::open(CLAIMS)?;
    claims.lock()?;
    // Another network has other ports, and its clusters may not see our files, as a drill's don't.
    let network = fs::metadata("/proc/self/ns/net").map_or(0, |namespace| namespace.ino());
    let link = Path::new(CLAIMS).join(format!(".shardtide-port-{network}-{port}"));
    let ours = fs::read_link(&link).is_ok_and(|to| to == owner);
    let free = |port| is_free((Ipv4Addr::LOCALHOST, port).into());
    if link.exists() && !ours || !free(port) || !free(port + 1) {
        return Ok(false);
    }
    fs::remove_file(&link).ok();
    Ok(symlink(owner, link).is_ok())
}

fn is_free(address: SocketAddr) -> bool {
    TcpListener::bind(address).is_ok()
}
