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
        Line::relaying(gateway, move |passed| {
            let (mut own, mut has_stalled) = (0, false);
            move |bytes: &mut [u8]| {
                has_stalled |= stalls(passed.load(Relaxed), own);
                own += bytes.len() as u64;
                if has_stalled { Step::Swallow } else { Step::Pass }
            }
        })
    }

    /// A connection is closed once one request on it has had so many bytes.
    pub fn cutting(gateway: &str, most: usize) -> Line {
        Line::relaying(gateway, move |_| {
            let mut len = 0;
            move |bytes: &mut [u8]| {
                let begins = ["GET /", "PUT /", "POST /", "HTTP/"]
                    .map(|it| bytes.starts_with(it.as_bytes()));
                len = bytes.len() + if begins.contains(&true) { 0 } else { len };
                if len > most { Step::Close } else { Step::Pass }
            }
        })
    }

    /// Changes some text in the heads of requests.
    pub fn replacing<const N: usize>(
        gateway: &str,
        from: &'static [u8; N],
        to: &'static [u8; N],
    ) -> Line {
        Line::relaying(gateway, move |_| {
            move |bytes: &mut [u8]| {
                if let Some(at) = memchr::memmem::find(bytes, from) {
                    bytes[at..at + N].copy_from_slice(to);
                }
                Step::Pass
            }
        })
    }

    /// Each direction of each connection gets its own judge, which may look at all that has passed.
    fn relaying<J: FnMut(&mut [u8]) -> Step + Send + 'static>(
        gateway: &str,
        judge: impl Fn(Arc<AtomicU64>) -> J + Send + 'static,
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
                    let (passed, judge) = (counter.clone(), judge(counter.clone()));
                    thread::spawn(move || {
                        relay(&from, &to, &passed, judge).ok();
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

/// What becomes of the bytes that have just come.
enum Step {
    Pass,
    Swallow,
    Close,
}

fn relay(
    mut from: &TcpStream,
    mut to: &TcpStream,
    passed: &AtomicU64,
    mut judge: impl FnMut(&mut [u8]) -> Step,
) -> io::Result<()> {
    let mut buffer = vec![0; 64 << 10];
    while let len @ 1.. = from.read(&mut buffer)? {
        match judge(&mut buffer[..len]) {
            Step::Pass => {
                passed.fetch_add(len as u64, Relaxed);
                to.write_all(&buffer[..len])?;
            }
            Step::Swallow => {}
            Step::Close => return from.shutdown(Shutdown::Both),
        }
    }
    Ok(())
}
