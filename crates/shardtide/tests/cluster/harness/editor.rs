//! An editor, who speaks plain HTTP and never retries.

use std::{
    io::{Read, Write},
    net::{Shutdown, TcpStream},
    sync::atomic::{AtomicBool, AtomicU8, AtomicUsize, Ordering::Relaxed},
    thread,
    time::Duration,
};

use protocol::{Stripe, report::Saved};
use reqwest::{
    Method,
    blocking::{RequestBuilder, Response},
};

use super::{Cluster, FOREVER, Listing, draw, eventually};

/// Bytes that are made again whenever they are needed.
#[derive(Clone, Debug)]
pub struct Blob {
    seed: [u8; 32],
    pub len: usize,
    pub id: String,
}

impl Blob {
    pub fn random(len: usize) -> Blob {
        let blob = Blob { seed: draw::any(), len, id: String::new() };
        Blob { id: blake3::hash(&blob.bytes()).to_string(), ..blob }
    }

    /// There are only 256, so they take turns: two drawn at random would now and then be one blob.
    fn one_byte() -> Blob {
        static NEXT: AtomicU8 = AtomicU8::new(0);
        let byte = NEXT.fetch_add(1, Relaxed);
        std::iter::repeat_with(|| Blob::random(1)).find(|blob| blob.bytes() == [byte]).unwrap()
    }

    /// The most that one stripe takes.
    pub fn stripe() -> usize {
        Stripe::capacity(super::code_for(1000, 100))
    }

    /// The size of `put`'s parts.
    pub fn part() -> usize {
        Blob::stripe() / 1024 * 1024
    }

    pub fn bytes(&self) -> Vec<u8> {
        let mut bytes = vec![0; self.len];
        blake3::Hasher::new_keyed(&self.seed).finalize_xof().fill(&mut bytes);
        bytes
    }

    pub fn path(&self) -> String {
        format!("/v1/blobs/{}", self.id)
    }
}

/// Editors at work beside a test.
#[derive(Default)]
pub struct Traffic {
    rounds: AtomicUsize,
    over: AtomicBool,
}

impl Traffic {
    /// Waits until at least one whole upload and read has come after this call.
    #[track_caller]
    pub fn go_on(&self) {
        let before = self.rounds.load(Relaxed);
        eventually("editors go on", || {
            assert!(!self.over.load(Relaxed), "an editor's request failed");
            self.rounds.load(Relaxed) >= before + 2
        });
    }
}

/// Tells a test's threads to stop when it is dropped, even by a panic.
pub struct Over<'a>(pub &'a AtomicBool);

impl Drop for Over<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

impl Cluster {
    pub fn anonymous(&self, method: Method, path: &str) -> RequestBuilder {
        let gateway = &self.listing().gateways[self.gateway.load(Relaxed)];
        self.http.request(method, format!("{gateway}{path}"))
    }

    /// Sends new requests to another gateway once that is ready, as a load balancer would.
    pub fn use_gateway(&self, number: usize) {
        let ready = format!("{}/readyz", self.listing().gateways[number]);
        eventually(&ready, || self.http.get(&ready).send().is_ok_and(|r| r.status() == 200));
        self.gateway.store(number, Relaxed);
    }

    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        let Listing { token, .. } = self.listing();
        self.anonymous(method, path).bearer_auth(token)
    }

    pub fn try_put(&self, blob: &Blob) -> reqwest::Result<Response> {
        self.request(Method::PUT, "/v1/blobs").body(blob.bytes()).send()
    }

    #[track_caller]
    pub fn put(&self, blob: &Blob) -> Saved {
        let response = self.try_put(blob).unwrap();
        assert!(response.status().is_success(), "{}", response.text().unwrap());
        let saved: Saved = response.json().unwrap();
        assert_eq!((saved.id.to_string(), saved.size), (blob.id.clone(), blob.len as u64));
        saved
    }

    /// Saves about 30 MB, in blobs from tiny to several megabytes.
    #[track_caller]
    pub fn fill(&self) -> Vec<Blob> {
        let lens = [70_000].into_iter().chain((1..=8).map(|i| i * 800_000 + 17));
        let blobs = Vec::from_iter([Blob::one_byte()].into_iter().chain(lens.map(Blob::random)));
        for blob in &blobs {
            self.put(blob);
        }
        blobs
    }

    pub fn get(&self, blob: &Blob) -> Response {
        self.request(Method::GET, &blob.path()).send().unwrap()
    }

    #[track_caller]
    pub fn read_back(&self, blobs: &[Blob]) {
        for blob in blobs {
            let response = self.get(blob);
            assert_eq!(response.status(), 200, "{} bytes: {}", blob.len, response.text().unwrap());
            assert!(response.bytes().unwrap() == blob.bytes(), "{} came back wrong", blob.id);
        }
    }

    /// Uploads more blobs and reads old and new ones while `work` runs. No request may fail.
    pub fn under_load<T>(&self, blobs: &mut Vec<Blob>, work: impl FnOnce(&Traffic) -> T) -> T {
        let traffic = Traffic::default();
        let edit = || {
            let _end = Over(&traffic.over);
            while !traffic.over.load(Relaxed) {
                let blob = Blob::random(draw::among(100_000..1_000_000));
                self.put(&blob);
                blobs.push(blob.clone());
                self.read_back(&[blob, blobs[draw::among(..blobs.len())].clone()]);
                traffic.rounds.fetch_add(1, Relaxed);
                thread::sleep(Duration::from_millis(100));
            }
        };
        thread::scope(|scope| {
            let _end = Over(&traffic.over);
            scope.spawn(edit);
            work(&traffic)
        })
    }
}

#[track_caller]
pub fn assert_try_later(response: Response) {
    assert_eq!(response.status(), 503);
    assert!(response.headers().contains_key("retry-after"));
    assert_eq!(response.headers()["content-type"], "application/problem+json");
}

/// Sends the beginning of an upload and hangs up. Gives whatever the gateway answers.
pub fn cut_upload(cluster: &Cluster, framing: &str, part: &[u8]) -> String {
    let listing = cluster.listing();
    let mut socket = TcpStream::connect(listing.address(0)).unwrap();
    let head =
        format!("PUT /v1/blobs HTTP/1.1\r\nhost: x\r\nauthorization: Bearer {}", listing.token);
    write!(socket, "{head}\r\n{framing}").unwrap();
    socket.write_all(part).unwrap();
    socket.shutdown(Shutdown::Write).unwrap();
    let mut answer = String::new();
    socket.set_read_timeout(Some(FOREVER)).unwrap();
    socket.read_to_string(&mut answer).unwrap();
    answer
}
