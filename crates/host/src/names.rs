//! Turning a host's name into addresses, and choosing among those.
//!
//! The system's resolver waits 5 s for each name server that is dead, and can't be cancelled. So a
//! lookup runs on a thread that nothing else needs, a name has only one at a time, and its result
//! is kept for the next caller.

use std::{
    collections::BTreeMap,
    io,
    net::{IpAddr, ToSocketAddrs},
    sync::LazyLock,
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::{
    runtime::{Builder, Runtime},
    sync::watch,
    time::{Instant, timeout, timeout_at},
};

/// With a dead name server, these get through a fleet of as many machines in one wait.
const THREADS: usize = 256;

/// For a name that has no address yet. It outlasts the wait for one dead name server.
const FIRST_WITHIN: Duration = Duration::from_secs(7);

/// After this long the last known addresses will do, and so will a name's next address.
const SLOW_AFTER: Duration = Duration::from_millis(250);

/// A result is not asked for again for this long.
const FRESH_FOR: Duration = Duration::from_secs(1);

/// A name that nobody has asked about for this long may be forgotten, if there are this many.
const FORGET_AFTER: Duration = Duration::from_secs(600);
const MANY: usize = 16_384;

/// Never gives none. An address stands for itself.
pub async fn resolve(host: &str) -> io::Result<Vec<IpAddr>> {
    static NAMES: LazyLock<Names> = LazyLock::new(|| Names::new(ask_the_system));
    match host.trim_matches(['[', ']']).parse() {
        Ok(address) => Ok(vec![address]),
        Err(_) => NAMES.resolve(host).await,
    }
}

/// Tries each address once the one before it has failed or is slow, and takes the first success.
pub async fn first_to_answer<T, F: Future<Output = io::Result<T>>>(
    addresses: Vec<IpAddr>,
    connect: impl Fn(IpAddr) -> F,
) -> io::Result<T> {
    let (mut untried, mut tries) = (addresses.into_iter(), FuturesUnordered::new());
    let mut failure = io::Error::other("the name has no address");
    loop {
        tries.extend(untried.next().map(&connect));
        let wait = if untried.len() > 0 { SLOW_AFTER } else { Duration::MAX };
        match timeout(wait, tries.next()).await {
            Ok(Some(Ok(connection))) => return Ok(connection),
            Ok(Some(Err(why))) => failure = why,
            Ok(None) => return Err(failure),
            Err(_) => {}
        }
    }
}

fn ask_the_system(host: &str) -> io::Result<Vec<IpAddr>> {
    Ok((host, 0).to_socket_addrs()?.map(|it| it.ip()).collect())
}

struct Names {
    look_up: fn(&str) -> io::Result<Vec<IpAddr>>,
    threads: Runtime,
    known: Mutex<BTreeMap<String, watch::Sender<Name>>>,
}

struct Name {
    /// The last that a name server gave, or why there are none.
    addresses: Result<Vec<IpAddr>, String>,
    /// Of the last lookup.
    began: Instant,
    ended: Option<std::time::Instant>,
}

impl Names {
    fn new(look_up: fn(&str) -> io::Result<Vec<IpAddr>>) -> Names {
        let mut threads = Builder::new_current_thread();
        let threads = threads.max_blocking_threads(THREADS).thread_name("names").build();
        Names { look_up, threads: threads.expect("it has no driver"), known: Mutex::default() }
    }

    async fn resolve(&self, host: &str) -> io::Result<Vec<IpAddr>> {
        let mut name = self.begin(host);
        let until = {
            let name = name.borrow();
            name.began + if name.addresses.is_ok() { SLOW_AFTER } else { FIRST_WITHIN }
        };
        timeout_at(until, name.wait_for(|it| it.ended.is_some())).await.ok();
        let addresses = name.borrow().addresses.clone();
        addresses.map_err(|why| io::Error::other(format!("its name doesn't resolve: {why}")))
    }

    /// Begins a lookup, unless one is running or has just ended.
    fn begin(&self, host: &str) -> watch::Receiver<Name> {
        let (mut known, began) = (self.known.lock(), Instant::now());
        let age = |name: &watch::Sender<Name>| name.borrow().ended.map(|at| at.elapsed());
        if let Some(name) = known.get(host).filter(|it| age(it) < Some(FRESH_FOR)) {
            return name.subscribe();
        }
        if known.len() > MANY {
            known.retain(|other, name| other == host || age(name) < Some(FORGET_AFTER));
        }
        let addresses = Err("no name server has answered".into());
        let new = || watch::Sender::new(Name { addresses, began, ended: None });
        let name = known.entry(host.into()).or_insert_with(new).clone();
        name.send_modify(|it| (it.began, it.ended) = (began, None));
        let (news, look_up, host) = (name.subscribe(), self.look_up, host.to_owned());
        self.threads.spawn_blocking(move || {
            let found = look_up(&host);
            name.send_modify(|name| {
                name.ended = Some(std::time::Instant::now());
                // An outage can pass for a denial, if the resolver asks another source after DNS.
                if name.addresses.is_err() || found.is_ok() {
                    name.addresses = found.map_err(|why| why.to_string());
                }
            });
        });
        news
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{
        atomic::{AtomicUsize, Ordering::SeqCst},
        mpsc,
    };

    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    type Answer = io::Result<Vec<IpAddr>>;

    static ANSWERS: Mutex<Option<mpsc::Receiver<Answer>>> = Mutex::new(None);
    static LOOKUPS: AtomicUsize = AtomicUsize::new(0);

    fn address(last: u8) -> IpAddr {
        [10, 0, 0, last].into()
    }

    #[test]
    fn lookups_that_hang_take_one_thread_of_their_own_and_stop_no_dial() {
        let names = Names::new(|_| {
            LOOKUPS.fetch_add(1, SeqCst);
            ANSWERS.lock().as_ref().unwrap().recv().unwrap_or(Ok(vec![]))
        });
        let (answer, answers) = mpsc::channel();
        *ANSWERS.lock() = Some(answers);
        // Ends the running lookup, long ago.
        let give = |found: Answer| {
            answer.send(found).unwrap();
            let name = names.known.lock()["db"].clone();
            while name.borrow().ended.is_none() {
                std::thread::yield_now();
            }
            name.send_modify(|it| it.ended = it.ended.map(|at| at - FRESH_FOR));
        };
        let mut runtime = Builder::new_current_thread();
        let runtime = runtime.enable_time().start_paused(true).max_blocking_threads(1).build();
        runtime.unwrap().block_on(async {
            let timed = async || {
                let began = Instant::now();
                (names.resolve("db").await.ok(), began.elapsed())
            };
            assert!(join_all((0..99).map(|_| timed())).await == vec![(None, FIRST_WITHIN); 99]);
            crate::spawn_blocking(|| ()).await.unwrap();
            give(Ok(vec![address(1)]));
            assert_eq!(LOOKUPS.load(SeqCst), 1);

            assert_eq!(timed().await, (Some(vec![address(1)]), SLOW_AFTER));
            assert_eq!(timed().await, (Some(vec![address(1)]), Duration::ZERO));
            give(Err(io::Error::other("Temporary failure in name resolution")));
            assert_eq!(timed().await.0, Some(vec![address(1)]));
            give(Ok(vec![address(2)]));
            assert_eq!(timed().await.0, Some(vec![address(2)]));
            give(Err(io::Error::other("Name or service not known")));
            assert_eq!(timed().await.0, Some(vec![address(2)]));
            give(Ok(vec![]));
        });
    }

    #[tokio::test(start_paused = true)]
    async fn an_address_that_is_silent_or_refuses_hides_no_other() {
        let connect = async |to| match to {
            _ if to == address(1) => std::future::pending().await,
            _ if to == address(2) => Err(io::ErrorKind::ConnectionRefused.into()),
            _ => {
                sleep(SLOW_AFTER).await;
                Ok(to)
            }
        };
        let began = Instant::now();
        let found = first_to_answer([1, 2, 3].map(address).into(), connect).await.unwrap();
        assert_eq!((found, began.elapsed()), (address(3), 2 * SLOW_AFTER));
        let refusal = first_to_answer(vec![address(2)], connect).await.unwrap_err();
        assert_eq!(refusal.kind(), io::ErrorKind::ConnectionRefused);
    }
}
