//! A bit flips in a gateway, in an upload that has arrived and been hashed but not yet encoded.

use std::{
    fs::{self, File},
    io::{BufRead, BufReader, Write},
    net::TcpStream,
    os::unix::fs::FileExt,
};

use crate::harness::{Blob, Cluster, eventually};

const GATEWAY: &str = "gateway-0";

/// A gateway's memory.
struct Memory {
    maps: String,
    bytes: File,
}

impl Memory {
    fn of(cluster: &Cluster) -> Memory {
        let folder = format!("/proc/{}", cluster.process(GATEWAY).pid);
        let bytes = File::options().read(true).write(true).open(format!("{folder}/mem")).unwrap();
        Memory { maps: format!("{folder}/maps"), bytes }
    }

    /// The addresses of every copy of these bytes.
    fn find(&self, wanted: &[u8]) -> Vec<u64> {
        const STEP: usize = 1 << 20;
        let (mut found, mut buffer) = (vec![], vec![0; STEP + wanted.len() - 1]);
        let maps = fs::read_to_string(&self.maps).unwrap();
        for (range, _) in maps.lines().filter_map(|line| line.split_once(" rw-p ")) {
            let (start, end) = range.split_once('-').unwrap();
            let [start, end] = [start, end].map(|it| u64::from_str_radix(it, 16).unwrap());
            for at in (start..end).step_by(STEP) {
                let len = buffer.len().min((end - at) as usize);
                let len = self.bytes.read_at(&mut buffer[..len], at).unwrap_or(0);
                let copies = memchr::memmem::find_iter(&buffer[..len], wanted);
                found.extend(copies.map(|offset| at + offset as u64));
            }
        }
        found
    }
}

/// Gives the status line of the answer.
fn put_with_a_flip(cluster: &Cluster, path: &str, bytes: &[u8]) -> String {
    let (listing, memory) = (cluster.listing(), Memory::of(cluster));
    let mut socket = TcpStream::connect(listing.address(0)).unwrap();
    let (token, len) = (&listing.token, bytes.len());
    let head = format!("host: x\r\nauthorization: Bearer {token}\r\ncontent-length: {len}");
    write!(socket, "PUT {path} HTTP/1.1\r\n{head}\r\n\r\n").unwrap();
    let (first, last) = bytes.split_at(len - 1000);
    socket.write_all(first).unwrap();
    // A connection buffers far less than lies between the two.
    eventually("it has arrived", || !memory.find(&first[first.len() - 5000..][..32]).is_empty());
    for address in memory.find(&first[1000..1032]) {
        memory.bytes.write_all_at(&[first[1000] ^ 1], address).unwrap();
    }
    socket.write_all(last).unwrap();
    BufReader::new(socket).lines().next().unwrap().unwrap()
}

#[test]
fn neither_a_blob_nor_a_part_is_saved_and_the_next_try_succeeds() {
    let cluster = Cluster::up("--nodes 5 --shards 10 --tolerate 2");
    for is_part in [false, true] {
        let blob = Blob::random(8_000_000);
        let path = if is_part { format!("/v1/uploads/{}/parts/1", blob.id) } else { blob.path() };
        let status = put_with_a_flip(&cluster, &path, &blob.bytes());
        assert_eq!(status, "HTTP/1.1 503 Service Unavailable", "{path}");
        cluster.put(&blob);
        cluster.read_back(&[blob]);
    }
    assert!(cluster.count(GATEWAY, "memory_faults", "") >= 2);
}
