//! A small service, and a relay that can lose what passes through it.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use bytes::Bytes;
use protocol::{Call, Purpose, RpcError, Secret};
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream, tcp},
    sync::Semaphore,
    task::JoinHandle,
    time::{sleep, timeout},
};
use wire::{Network, Router};

macro_rules! calls {
    ($($(#[$doc:meta])* $name:ident($field:ty) = $kind:literal, $purpose:ident -> $reply:ty;)*) => {$(
        $(#[$doc])*
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub $field);

        impl Call for $name {
            const KIND: u16 = $kind;
            const PURPOSE: Purpose = Purpose::$purpose;
            type Reply = $reply;
        }
    )*};
}

calls! {
    /// Returns its number and its body.
    Echo(u32) = 1, Upload -> u32;
    /// Waits at the gate.
    Hold(()) = 2, Copy -> ();
    /// Refuses with this reason, and panics without one.
    Fail(Option<String>) = 3, Control -> ();
    /// Returns this many bytes.
    Fetch(usize) = 4, Download -> ();
    /// Waits at the gate, as if for another server.
    Forward(()) = 6, Copy -> ();
    /// The first is refused, after a second.
    RefuseOnce(()) = 7, Control -> ();
    Unserved(()) = 5, Control -> ();
    /// Has the kind of `Echo`, but not its shape.
    Misshapen(()) = 1, Control -> ();
}

pub struct Service {
    pub gate: Semaphore,
    pub entered: AtomicUsize,
    pub finished: AtomicUsize,
}

impl Service {
    async fn hold(self: Arc<Self>, _: Hold, _body: Bytes) -> Result<((), Vec<Bytes>), RpcError> {
        self.entered.fetch_add(1, SeqCst);
        drop(self.gate.acquire().await);
        self.finished.fetch_add(1, SeqCst);
        Ok(((), vec![]))
    }

    async fn refuse_once(self: Arc<Self>, _: RefuseOnce) -> Result<(), RpcError> {
        if self.entered.fetch_add(1, SeqCst) > 0 {
            return Ok(());
        }
        sleep(Duration::from_secs(1)).await;
        Err(RpcError::unavailable("the ledger is slow"))
    }

    async fn fail(self: Arc<Self>, call: Fail) -> Result<(), RpcError> {
        Err(RpcError::Unavailable(call.0.expect("a panic was asked for")))
    }
}

pub struct Server {
    pub address: String,
    pub network: Network,
    pub service: Arc<Service>,
    task: JoinHandle<()>,
}

pub fn member() -> Network {
    Network::new(&Secret([1; 32]).into())
}

impl Server {
    pub async fn start() -> Server {
        Server::at("127.0.0.1:0", member()).await
    }

    pub async fn at(address: &str, network: Network) -> Server {
        let listener = TcpListener::bind(address).await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let service =
            Arc::new(Service { gate: Semaphore::new(0), entered: 0.into(), finished: 0.into() });
        let router = Router::new(service.clone())
            .exchange(|_, Echo(number), body| async move { Ok((number, vec![body])) })
            .exchange(|_, Fetch(len), _| async move { Ok(((), vec![zeros(len)])) })
            .exchange(Service::hold)
            .exchange(|service, Forward(()), body| service.hold(Hold(()), body))
            .call(Service::fail)
            .call(Service::refuse_once)
            .build()
            .relayed(&[Forward::KIND]);
        let serving = network.clone();
        let task = tokio::spawn(async move { serving.serve(listener, router).await });
        Server { address, network, service, task }
    }

    pub fn entered(&self) -> usize {
        self.service.entered.load(SeqCst)
    }

    pub fn open_gate(&self) {
        self.service.gate.close();
    }

    pub async fn stop(self) -> String {
        self.task.abort();
        self.task.await.unwrap_err();
        until(|| self.network.connections() == 0).await;
        self.address
    }
}

pub fn zeros(len: usize) -> Bytes {
    vec![0; len].into()
}

pub async fn until(mut condition: impl FnMut() -> bool) {
    soon(async {
        while !condition() {
            sleep(Duration::from_millis(5)).await;
        }
    })
    .await;
}

/// Turns a hang into a failure.
pub async fn soon<T>(future: impl Future<Output = T>) -> T {
    timeout(Duration::from_secs(40), future).await.expect("it never happened")
}

/// One direction of a relay.
#[derive(Default)]
pub struct Lane {
    pub bytes: AtomicU64,
    /// Nothing passes, for now.
    pub blocked: AtomicBool,
    /// At most 64 KiB pass in 10 ms.
    pub slow: AtomicBool,
    /// The next bytes end their connection, as if the machine beyond had rebooted.
    pub reset: AtomicBool,
}

pub struct Relay {
    pub address: String,
    pub up: Arc<Lane>,
    pub down: Arc<Lane>,
}

impl Relay {
    pub async fn to(server: &Server) -> Relay {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let relay = Relay { address, up: Arc::default(), down: Arc::default() };
        let (target, up, down) = (server.address.clone(), relay.up.clone(), relay.down.clone());
        tokio::spawn(async move {
            loop {
                let (mut near, _) = listener.accept().await.unwrap();
                let mut far = TcpStream::connect(&target).await.unwrap();
                let (up, down) = (up.clone(), down.clone());
                tokio::spawn(async move {
                    let (near, far) = (near.split(), far.split());
                    tokio::select! {
                        () = up.pass(near.0, far.1) => {}
                        () = down.pass(far.0, near.1) => {}
                    }
                });
            }
        });
        relay
    }
}

impl Lane {
    async fn pass(&self, mut from: tcp::ReadHalf<'_>, mut to: tcp::WriteHalf<'_>) {
        let mut bytes = vec![0; 1 << 16];
        while let Ok(len @ 1..) = from.read(&mut bytes).await {
            while self.blocked.load(SeqCst) {
                sleep(Duration::from_millis(5)).await;
            }
            if self.slow.load(SeqCst) {
                sleep(Duration::from_millis(10)).await;
            }
            self.bytes.fetch_add(len as u64, SeqCst);
            if self.reset.swap(false, SeqCst) || to.write_all(&bytes[..len]).await.is_err() {
                return;
            }
        }
    }
}
