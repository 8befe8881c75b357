//! A gateway that has more work than it can take, or thousands of slow connections.

use std::{
    collections::BTreeSet,
    fs,
    io::{BufRead, BufReader, Read, Write},
    net::TcpStream,
    process::Stdio,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    thread,
    time::{Duration, Instant},
};

use erasure::SliverIndex;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use parking_lot::Mutex;
use protocol::Bottleneck;
use reqwest::Method;

use crate::harness::{
    Blob, Cluster, FOREVER, Listing, Running, SMALL, assert_try_later, code_for, eventually,
    is_on_the_grid, nodes,
};

also_on_red_stuff!(a_small_read_goes_round_a_frozen_node_however_tight_memory_is);

/// Takes the place of the cluster's own.
struct SmallGateway {
    process: Running,
    metrics: String,
}

impl SmallGateway {
    fn start(cluster: &Cluster, megabytes: u64) -> SmallGateway {
        SmallGateway::with_cores(cluster, megabytes, 4)
    }

    fn with_cores(cluster: &Cluster, megabytes: u64, cores: usize) -> SmallGateway {
        cluster.kill(&["gateway-0".into()]);
        let flags = format!("--config cluster/config/gateway-0.toml --memory {megabytes}MB");
        let mut command = cluster.command(&format!("gateway --threads {cores} {flags}"));
        command.env("RAYON_NUM_THREADS", cores.to_string());
        let process = Running::of(command.stdout(Stdio::null()).stderr(Stdio::null()));
        let gateway = SmallGateway { process, metrics: cluster.process("gateway-0").metrics };
        let ready = || cluster.anonymous(Method::GET, "/readyz").send()?.error_for_status();
        eventually("the gateway is ready", || ready().is_ok());
        gateway
    }

    fn measure(&self, series: &str) -> u64 {
        let page = reqwest::blocking::get(&self.metrics).unwrap().text().unwrap();
        let value =
            page.lines().find_map(|line| line.strip_prefix(&format!("shardtide_{series} ")));
        value.unwrap().parse::<f64>().unwrap() as u64
    }

    fn peak_megabytes(&self) -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", self.process.0.id())).unwrap();
        let kilobytes = status.split_once("VmHWM:").unwrap().1.split_whitespace().next();
        kilobytes.unwrap().parse::<u64>().unwrap() / 1000
    }
}

#[test]
fn a_few_clients_flat_out_are_slowed_and_never_refused() {
    let cluster = Cluster::up("");
    // It has the memory to save one of these blobs at a time.
    let _gateway = SmallGateway::start(&cluster, 64);
    let work = || {
        for blob in [5_000_000; 3].map(Blob::random) {
            cluster.put(&blob);
            cluster.read_back(&[blob]);
        }
    };
    thread::scope(|scope| (0..16).for_each(|_| _ = scope.spawn(work)));
}

#[test]
fn the_excess_gets_503_and_the_rest_is_served() {
    let cluster = Cluster::up("");
    let gateway = SmallGateway::start(&cluster, 64);
    let old = Blob::random(2_000_000);
    cluster.put(&old);
    let (saved, refused) = (Mutex::new(vec![]), Mutex::new([false; 2]));
    let upload = || {
        let blob = Blob::random(200_000);
        let response = cluster.try_put(&blob).unwrap();
        if response.status().is_success() {
            saved.lock().push(blob);
        } else {
            assert_try_later(response);
            refused.lock()[0] = true;
        }
    };
    let read = || {
        let response = cluster.get(&old);
        if response.status().is_success() {
            assert!(response.bytes().unwrap() == old.bytes());
        } else {
            assert_try_later(response);
            refused.lock()[1] = true;
        }
    };
    // With the nodes frozen, any load is too much, however fast the machine.
    cluster.freeze(&nodes(0..20));
    let arrivals = thread::scope(|scope| {
        let mut arrivals = 0;
        while *refused.lock() != [true; 2] && arrivals < 300 {
            scope.spawn(upload);
            scope.spawn(read);
            arrivals += 1;
            thread::sleep(Duration::from_millis(10));
        }
        cluster.thaw(&nodes(0..20));
        arrivals
    });
    let saved = saved.into_inner();
    assert_eq!(refused.into_inner(), [true; 2]);
    assert!(saved.len() >= 32, "{} of {arrivals} were saved", saved.len());
    assert!(gateway.peak_megabytes() < 300, "{} MB", gateway.peak_megabytes());
    cluster.read_back(&saved);
}

#[test]
fn an_overload_is_named_spreads_its_retries_and_lets_an_upload_in_parts_finish() {
    let cluster = Cluster::up("");
    // It saves one stripe at a time.
    let gateway = SmallGateway::start(&cluster, 2);
    let blob = Blob::random(20 * 1024);
    let send_part = |number: usize| {
        let path = format!("/v1/uploads/{}/parts/{number}", blob.id);
        let part = blob.bytes()[(number - 1) * 1024..][..1024].to_vec();
        assert_eq!(cluster.request(Method::PUT, &path).body(part).send().unwrap().status(), 204);
    };
    send_part(1);
    let (waits, is_over) = (Mutex::new(BTreeSet::new()), AtomicBool::new(false));
    let flood = || {
        while !is_over.load(SeqCst) {
            let response = cluster.try_put(&Blob::random(100)).unwrap();
            if let Some(wait) = response.headers().get("retry-after") {
                waits.lock().insert(wait.clone());
                thread::sleep(Duration::from_millis(200));
            }
        }
    };
    thread::scope(|scope| {
        (0..200).for_each(|_| _ = scope.spawn(flood));
        let checks = scope.spawn(|| {
            eventually("retries are spread", || waits.lock().len() > 1);
            eventually("status names the bottleneck", || {
                cluster.status().warnings.iter().any(|it| it.contains("are shedding load"))
            });
            eventually("so do the metrics", || {
                let series = |at| format!("shedding{{transfer=\"upload\",bottleneck=\"{at}\"}}");
                Bottleneck::ALL.iter().any(|at| gateway.measure(&series(at.label())) == 1)
            });
            thread::scope(|parts| (2..=20).for_each(|it| _ = parts.spawn(move || send_part(it))));
        });
        let outcome = checks.join();
        is_over.store(true, SeqCst);
        outcome.unwrap();
    });
}

#[test]
fn a_gateway_keeps_to_its_memory_however_many_cores_it_has() {
    let cluster = Cluster::up("");
    let gateway = SmallGateway::with_cores(&cluster, 64, 128);
    let blob = Blob::random(6_000_000);
    cluster.put(&blob);
    let (bytes, began) = (bytes::Bytes::from(blob.bytes()), Instant::now());
    let work = |uploads| {
        while began.elapsed() < Duration::from_secs(8) {
            let request = match uploads {
                true => cluster.request(Method::PUT, "/v1/blobs").body(bytes.clone()),
                false => cluster.request(Method::GET, &blob.path()),
            };
            request.send().and_then(|mut answer| answer.copy_to(&mut std::io::sink())).ok();
        }
    };
    let clients = 200;
    thread::scope(|scope| (0..clients).for_each(|nth| _ = scope.spawn(move || work(nth % 3 == 0))));
    // The program itself has 60 MB.
    let (peak, most) = (gateway.peak_megabytes(), 64 + clients * 768 / 1000 + 60);
    assert!(peak < most, "{peak} MB, where it may take {most}");
}

#[test]
fn json_that_comes_a_byte_at_a_time_takes_little_memory() {
    let cluster = Cluster::up(SMALL);
    let (gateway, listing) = (SmallGateway::start(&cluster, 64), cluster.listing());
    let (mut socket, before) = (connect(&listing), gateway.peak_megabytes());
    let json = format!("{}{{\"parts\": 1}}", " ".repeat(30_000));
    let (id, token, len) = (Blob::random(1).id, listing.token, json.len());
    let head = format!(
        "POST /v1/uploads/{id} HTTP/1.1\r\nHost: reel\r\nAuthorization: Bearer {token}\r\n\
         Content-Type: application/json\r\nContent-Length: {len}\r\n\r\n"
    );
    socket.set_nodelay(true).unwrap();
    socket.write_all(head.as_bytes()).unwrap();
    let began = Instant::now();
    let mut rest = json.as_bytes();
    while rest.len() > 1 && began.elapsed() < Duration::from_secs(10) {
        socket.write_all(rest.split_off(..1).unwrap()).unwrap();
        thread::sleep(Duration::from_micros(50));
    }
    socket.write_all(rest).unwrap();
    assert_eq!(status(&mut BufReader::new(socket)), "404");
    let grown = gateway.peak_megabytes() - before;
    assert!(grown < 30, "it has grown by {grown} MB");
}

#[test]
fn three_thousand_slow_connections_keep_nobody_out() {
    let most_files = getrlimit(Resource::RLIMIT_NOFILE).unwrap().1;
    setrlimit(Resource::RLIMIT_NOFILE, most_files, most_files).unwrap();
    let cluster = Cluster::up("");
    let gateway = SmallGateway::start(&cluster, 1000);
    let (long, unsent) = (Blob::random(2 * Blob::stripe()), Blob::random(1_000_000));
    cluster.put(&long);
    let (listing, bytes) = (cluster.listing(), unsent.bytes());
    let (mut idle, mut uploaders, mut readers) = (vec![], vec![], vec![]);
    for _ in 0..1000 {
        idle.push(connect(&listing));
        let mut uploader = ask(&listing, "PUT", &unsent, unsent.len);
        uploader.get_mut().write_all(&bytes[..50_000]).unwrap();
        uploaders.push(uploader);
        let mut reader = ask(&listing, "GET", &long, 0);
        assert_eq!(status(&mut reader), "200");
        readers.push(reader);
    }

    cluster.read_back(&cluster.fill());
    // A stripe for each reader would be 23 GB.
    let fetched = cluster.count("node", "disk_read_bytes", "download");
    assert!(fetched < 5_000_000_000, "{fetched} bytes were fetched");
    // Besides its memory, each connection may hold three frames.
    assert!(gateway.peak_megabytes() < 2000, "{} MB", gateway.peak_megabytes());

    // The slow ones lose nothing by it.
    for at in [0, 999] {
        uploaders[at].get_mut().write_all(&bytes[50_000..]).unwrap();
        assert!(status(&mut uploaders[at]).starts_with("20"));
        let mut body = vec![0; long.len];
        readers[at].read_exact(&mut body).unwrap();
        assert!(body == long.bytes());
    }
    cluster.read_back(&[unsent]);
}

#[test]
fn a_silent_upload_gives_up_its_memory_and_loses_nothing() {
    let cluster = Cluster::up("");
    // Uploads may fill 14 MB, so this one takes most of that with less than a stripe.
    let _gateway = SmallGateway::start(&cluster, 64);
    let blob = Blob::random(10_000_001);
    let mut uploader = ask(&cluster.listing(), "PUT", &blob, blob.len);
    uploader.get_mut().write_all(&blob.bytes()[..10_000_000]).unwrap();
    let saved = || cluster.count("node", "sliver_written_bytes", "upload");
    eventually("what it has sent is on the nodes", || saved() > 10_000_000);

    uploader.get_mut().write_all(&blob.bytes()[10_000_000..]).unwrap();
    assert_eq!(status(&mut uploader), "201");
    cluster.read_back(&[blob]);
}

#[test]
fn a_small_read_goes_round_a_frozen_node_however_tight_memory_is() {
    let cluster = Cluster::up("");
    let blob = Blob::random(Blob::stripe());
    let stripe = cluster.put(&blob).certificate.stripes[0].stripe;
    cluster.await_healed(std::slice::from_ref(&blob));
    // On the grid a node keeps to one band, so most have none of the range's rows. A new cluster deals its
    // shards in the order of the domains' names.
    let first_row = stripe.shard_of(code_for(1000, 100), SliverIndex(0));
    let mut names = nodes(0..20);
    names.sort();
    let frozen = names.swap_remove(if is_on_the_grid() { first_row.index() / 50 } else { 0 });
    // The smallest piece of a download takes all the memory that there is for reading.
    let gateway = SmallGateway::start(&cluster, 2);
    let links = || gateway.measure("connections");
    eventually("it has three links to each node, and one to the coordinator", || links() == 61);
    cluster.freeze(&[frozen]);

    let request = cluster.request(Method::GET, &blob.path()).header("range", "bytes=0-1499999");
    assert!(request.send().unwrap().bytes().unwrap() == blob.bytes()[..1_500_000]);
    assert_eq!(links(), 61, "the read waited until the link had failed");
    let fetched = gateway.measure("network_received_bytes_total{purpose=\"download\"}");
    assert!(fetched < 5_000_000, "{fetched} bytes were fetched");
    let read = cluster.count("node", "disk_read_bytes", "download");
    // Red Stuff goes round a row with symbols, which are small, and the grid with the rest of its column.
    let went_round = if is_on_the_grid() { fetched > 2_000_000 } else { read > 2 * fetched };
    assert!(went_round, "the range had no rows on the frozen node");
}

#[test]
fn a_refusal_reaches_a_client_that_sends_everything_before_it_looks() {
    let cluster = Cluster::up("");
    let listing = Listing { token: "wrong".into(), ..cluster.listing() };
    // Far more than the sockets' buffers hold.
    let blob = Blob::random(20_000_000);
    let bytes = blob.bytes();
    let mut uploader = ask(&listing, "PUT", &blob, blob.len);
    uploader.get_mut().write_all(&bytes).unwrap();
    let mut answer = String::new();
    uploader.read_to_string(&mut answer).unwrap();
    assert!(answer.starts_with("HTTP/1.1 401") && answer.contains("connection: close"), "{answer}");
}

fn connect(listing: &Listing) -> TcpStream {
    TcpStream::connect(listing.address(0)).unwrap()
}

/// Sends a request's head.
fn ask(listing: &Listing, method: &str, blob: &Blob, len: usize) -> BufReader<TcpStream> {
    let (mut socket, path, token) = (connect(listing), blob.path(), &listing.token);
    let head = format!(
        "{method} {path} HTTP/1.1\r\nHost: reel\r\nAuthorization: Bearer {token}\r\n\
         Content-Length: {len}\r\n\r\n"
    );
    socket.set_read_timeout(Some(FOREVER)).unwrap();
    socket.write_all(head.as_bytes()).unwrap();
    BufReader::new(socket)
}

/// Reads an answer's head.
fn status(answer: &mut impl BufRead) -> String {
    let lines = answer.lines().map(Result::unwrap);
    let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
    head[0].split(' ').nth(1).unwrap().into()
}

mod known_bugs {
    use testkit::known_bug::expect_failure;

    /// With `--memory 256MB`, these are the pool for saving and a full stripe's needs.
    #[test]
    fn a_pool_lets_nothing_in_that_it_cannot_cover() {
        let (pool, stripe) = (client::Pool::new(72_000_000), 94_000_000);
        let permit = pool.try_take(stripe);
        expect_failure("stress-8b", "is not covered", || {
            assert!(permit.as_ref().is_none_or(|it| it.bytes() >= stripe), "it is not covered");
        });
    }
}
