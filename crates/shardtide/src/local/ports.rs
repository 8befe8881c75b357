//! Addresses that clusters on one machine don't fight over.
//!
//! All ports lie below the kernel's ephemeral range, which a large cluster's connections can fill.

use std::{
    fs::{self, File},
    net::{Ipv4Addr, SocketAddr, TcpListener},
    os::unix::fs::symlink,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

const FIRST_GATEWAY_PORT: u16 = 7400;
const FIRST_BLOCK_PORT: u16 = 10_000;
const FIRST_EPHEMERAL_PORT: u16 = 32_768;

/// Not `$TMPDIR`: clusters that are given different ones still share the machine's ports.
const CLAIMS: &str = "/tmp";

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

/// Claims a port on 127.0.0.1 for a gateway, and the next one for S3; the one it had, if it can.
///
/// A free port may be that of another cluster's gateway, about to start or to start again. So a
/// claim is a link to a file of its owner's, and lasts until it is released or that file is gone.
pub fn claim(owner: &Path, had: Option<u16>, siblings: &[u16]) -> Result<u16> {
    let claims = File::open(CLAIMS)?;
    claims.lock()?;
    let take = |&port: &u16| {
        let link = link(port);
        let ours = fs::read_link(&link).is_ok_and(|to| to == owner);
        let free = |port| is_free((Ipv4Addr::LOCALHOST, port).into());
        if siblings.contains(&port) || link.exists() && !ours || !free(port) || !free(port + 1) {
            return false;
        }
        fs::remove_file(&link).ok();
        symlink(owner, link).is_ok()
    };
    let mut candidates = had.into_iter().chain((FIRST_GATEWAY_PORT..FIRST_BLOCK_PORT).step_by(2));
    candidates.find(take).context("no port is free for a gateway")
}

pub fn release(owner: &Path, port: u16) {
    if fs::read_link(link(port)).is_ok_and(|to| to == owner) {
        fs::remove_file(link(port)).ok();
    }
}

fn link(port: u16) -> PathBuf {
    Path::new(CLAIMS).join(format!(".shardtide-port-{port}"))
}

fn is_free(address: SocketAddr) -> bool {
    TcpListener::bind(address).is_ok()
}
