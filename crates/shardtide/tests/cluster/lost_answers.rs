//! Commands that are carried out, and whose answer never arrives.

use std::{
    io::{self, Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::SeqCst},
    },
    thread,
};

use drill::{Access, Operator};
use reqwest::Method;
use serde_json::json;

use crate::harness::{Blob, Cluster, SMALL, wait_for};

/// Counts the requests that are no reads, and loses the answer to the first.
#[derive(Clone, Default)]
struct Commands(Arc<AtomicU32>);

impl Commands {
    /// The URL of a relay to the gateway.
    fn relay_to(&self, gateway: &str) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let (count, gateway) = (self.0.clone(), gateway["http://".len()..].to_owned());
        thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let Ok(far) = TcpStream::connect(&gateway) else { continue };
                let count = count.clone();
                thread::spawn(move || {
                    let is_lost = AtomicBool::new(false);
                    let note = |sent: &[u8]| {
                        let methods = ["POST /", "PUT /", "PATCH /", "DELETE /"];
                        if methods.iter().any(|it| sent.starts_with(it.as_bytes())) {
                            is_lost.store(count.fetch_add(1, SeqCst) == 0, SeqCst);
                        }
                        true
                    };
                    thread::scope(|scope| {
                        scope.spawn(|| relay(&near, &far, note));
                        relay(&far, &near, |_| !is_lost.load(SeqCst)).ok();
                    });
                });
            }
        });
        url
    }
}

fn relay(
    mut from: &TcpStream,
    mut to: &TcpStream,
    passes: impl Fn(&[u8]) -> bool,
) -> io::Result<()> {
    let mut buffer = vec![0; 64 << 10];
    while let Ok(len @ 1..) = from.read(&mut buffer)
        && passes(&buffer[..len])
        && to.write_all(&buffer[..len]).is_ok()
    {}
    to.shutdown(Shutdown::Both)
}

#[test]
fn a_command_whose_answer_is_lost_goes_to_no_second_gateway() {
    let (cluster, commands, blob) = (Cluster::up(SMALL), Commands::default(), Blob::random(10));
    cluster.put(&blob);
    let urls = [(); 2].map(|()| commands.relay_to(&cluster.listing().gateways[0])).join(",");
    for command in [
        "token create bob",
        "token revoke bob",
        &format!("rm {}", blob.id),
        &format!("restore {}", blob.id),
        "retention --grace 1h",
        "repair-rate auto",
        "maintenance node-0 --end",
        "retire node-0 --undo",
        "fsck --detach",
    ] {
        commands.0.store(0, SeqCst);
        // The reads that come first can be put off too.
        let ran = wait_for(command, || {
            let ran = cluster.run(&format!("{command} --endpoint {urls}"));
            (ran.code != 75 || commands.0.load(SeqCst) > 0).then_some(ran)
        });
        ran.fails(75, "may take effect");
        assert_eq!(commands.0.load(SeqCst), 1, "{command}");
    }
}

#[test]
fn a_drill_gets_its_token_though_the_first_answer_is_lost() {
    let (cluster, commands) = (Cluster::up(SMALL), Commands::default());
    let listing = cluster.listing();
    let gateways = vec![commands.relay_to(&listing.gateways[0])];
    let access = Access { gateways, token: listing.token, ca_file: None };
    let operator = Operator::new(env!("CARGO_BIN_EXE_shardtide").into(), access);
    let token = operator.create_token("bob", "read").unwrap();
    cluster.operate(&format!("ls --token {token}")).ok();
}

#[test]
fn an_upload_that_is_finished_again_is_not_denied_while_its_blob_is_held() {
    let (cluster, blob) = (Cluster::up(SMALL), Blob::random(1000));
    let upload = format!("/v1/uploads/{}", blob.id);
    let part = cluster.request(Method::PUT, &format!("{upload}/parts/1")).body(blob.bytes());
    assert_eq!(part.send().unwrap().status(), 204);
    let finish = || cluster.request(Method::POST, &upload).json(&json!({"parts": 1})).send();
    assert_eq!([(); 2].map(|()| finish().unwrap().status()), [201, 200]);
    cluster.operate(&format!("rm {}", blob.id)).ok();
    assert_eq!(finish().unwrap().status(), 404);
}
