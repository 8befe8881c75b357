//! Prints what connections and calls cost. Both ends are in this process, and both are counted.
//!
//! It measures CPU time and not the clock's, so it says something on a busy machine too.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use nix::sys::{
    resource::{Resource, UsageWho, getrlimit, getrusage, setrlimit},
    time::TimeValLike,
};
use protocol::{Call, Purpose, Secret};
use serde::{Deserialize, Serialize};
use tokio::{net::TcpListener, time::sleep};
use wire::{Network, Router};

const CONNECTIONS: usize = 2000;
const PEERS: usize = 20;

#[derive(Serialize, Deserialize)]
struct Put;

impl Call for Put {
    const KIND: u16 = 0;
    const PURPOSE: Purpose = Purpose::Upload;
    type Reply = ();
}

fn cpu_seconds() -> f64 {
    let usage = getrusage(UsageWho::RUSAGE_SELF).unwrap();
    (usage.user_time() + usage.system_time()).num_microseconds() as f64 / 1e6
}

/// In Linux's unit. It only grows while the connections are opened, so the peak is the present.
fn peak_kib() -> f64 {
    getrusage(UsageWho::RUSAGE_SELF).unwrap().max_rss() as f64
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let (_, most_files) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    setrlimit(Resource::RLIMIT_NOFILE, most_files, most_files).unwrap();
    let secrets = Secret([1; 32]).into();
    let (caller, server) = (Network::new(&secrets), Network::new(&secrets));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let router = Router::new(Arc::new(())).call(|_, Put| async { Ok(()) }).build();
    tokio::spawn(async move { server.serve(listener, router).await });
    let traffic = |purpose| (caller.sent(purpose) + caller.received(purpose)) as f64;

    let peers: Vec<_> = (0..CONNECTIONS).map(|_| caller.separate().peer(&address)).collect();
    let (cpu, memory, count) = (cpu_seconds(), peak_kib(), CONNECTIONS as f64);
    for peer in &peers {
        peer.exchange(&Put, vec![vec![1; 40_000].into()]).await.unwrap();
    }
    let (micros, bytes) = ((cpu_seconds() - cpu) * 1e6 / count, traffic(Purpose::Control) / count);
    println!("a handshake and a first call: {micros:.0} µs; the handshake: {bytes:.0} bytes");
    sleep(Duration::from_secs(2)).await;
    let cpu = cpu_seconds();
    sleep(Duration::from_secs(3)).await;
    println!("an idle connection: {:.1} KiB", (peak_kib() - memory) / count);
    println!("{CONNECTIONS} idle for 3 s: {:.2} ms", (cpu_seconds() - cpu) * 1e3);

    for (len, rounds) in [(3_000, 5000), (64_000, 1000), (3_000_000, 30)] {
        let body = Bytes::from(vec![1; len]);
        let (cpu, bytes) = (cpu_seconds(), traffic(Purpose::Upload));
        for _ in 0..rounds {
            let calls = peers[..PEERS].iter().map(|peer| peer.exchange(&Put, vec![body.clone()]));
            assert!(join_all(calls).await.iter().all(Result::is_ok));
        }
        let (calls, len) = ((rounds * PEERS) as f64, len as f64);
        let each = (cpu_seconds() - cpu) / calls;
        println!(
            "calls of {len:7} bytes: {:7.1} µs, {:.2} s a GB, {:.0} bytes of overhead",
            each * 1e6,
            each * 1e9 / len,
            (traffic(Purpose::Upload) - bytes) / calls - len,
        );
    }
}
