//! A relay between a command and a gateway.

use std::{
    io::{self, Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
};

/// A way to a gateway that counts the bytes that pass, and stalls once they reach a limit.
pub struct Line {
    pub url: String,
    passed: Arc<AtomicU64>,
}

impl Line {
    pub fn to(gateway: &str, limit: u64) -> Line {
        Line::stalling(gateway, move |passed, _| passed >= limit)
    }

    /// A connection stalls for good once this says so of the bytes that have passed, in all and on
    /// that connection.
    pub fn stalling(
        gateway: &str,
        stalls: impl Fn(u64, u64) -> bool + Copy + Send + 'static,
    ) -> Line {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let (passed, gateway) =
            (Arc::new(AtomicU64::new(0)), gateway["http://".len()..].to_owned());
        let counter = passed.clone();
        thread::spawn(move || {
            for near in listener.incoming().flatten() {
                let Ok(far) = TcpStream::connect(&gateway) else { continue };
                for (from, to) in [(&near, &far), (&far, &near)] {
                    let (from, to) = (from.try_clone().unwrap(), to.try_clone().unwrap());
                    let passed = counter.clone();
                    thread::spawn(move || {
                        relay(&from, &to, &passed, stalls).ok();
                        to.shutdown(Shutdown::Both).ok();
                    });
                }
            }
        });
        Line { url, passed }
    }

    pub fn passed(&self) -> u64 {
        self.passed.load(Relaxed)
    }
}

fn relay(
    mut from: &TcpStream,
    mut to: &TcpStream,
    passed: &AtomicU64,
    stalls: impl Fn(u64, u64) -> bool,
) -> io::Result<()> {
    let (mut buffer, mut own, mut has_stalled) = (vec![0; 64 << 10], 0, false);
    while let len @ 1.. = from.read(&mut buffer)? {
        has_stalled |= stalls(passed.load(Relaxed), own);
        if !has_stalled {
            own += len as u64;
            passed.fetch_add(len as u64, Relaxed);
            to.write_all(&buffer[..len])?;
        }
    }
    Ok(())
}
