//! TCP, as far as a program can tell: bytes arrive in order, late, or not until a cut has healed.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker, ready},
    time::Duration,
};

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncBufRead, AsyncRead, AsyncWrite, ReadBuf},
    sync::mpsc,
    time::{Instant, Sleep, sleep, sleep_until},
};

use super::{Latency, Machine, trace};

/// How often a dial's first packet is sent again.
const REDIAL: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Network {
    latency: Latency,
    state: Arc<Mutex<State>>,
}

type Blocks = Box<dyn Fn(&Route) -> bool + Send>;

#[derive(Default)]
struct State {
    listeners: BTreeMap<String, Listener>,
    /// By the machine at one end. A year of crashes leaves thousands.
    cuts: BTreeMap<String, BTreeMap<u64, Blocks>>,
    cuts_made: u64,
    /// Readers whose next packet is held up by a cut.
    held_up: Vec<Waker>,
    shared: Option<SharedMachine>,
}

/// A processor or a link that takes one packet at a time, for all of these processes.
struct SharedMachine {
    names: BTreeSet<String>,
    each_packet: Duration,
    free_at: Instant,
}

#[derive(Clone)]
struct Listener {
    machine: Arc<Machine>,
    callers: mpsc::UnboundedSender<Box<dyn host::Stream>>,
}

/// One direction of one connection, by the names of the machines.
pub struct Route<'a> {
    pub from: &'a str,
    pub to: &'a str,
    /// The one of the two that accepted the connection.
    pub server: &'a str,
    /// Of the packet that is next on it.
    pub bytes: usize,
}

/// It heals when this is dropped.
#[must_use]
pub struct Cut {
    network: Network,
    machine: String,
    number: u64,
}

impl Network {
    pub fn new(latency: Latency) -> Network {
        Network { latency, state: Arc::default() }
    }

    /// Holds up the packets on these of a machine's routes.
    pub fn cut(&self, machine: &str, blocks: impl Fn(&Route) -> bool + Send + 'static) -> Cut {
        let state = &mut *self.state.lock();
        state.cuts_made += 1;
        state.cuts.entry(machine.into()).or_default().insert(state.cuts_made, Box::new(blocks));
        Cut { network: self.clone(), machine: machine.into(), number: state.cuts_made }
    }

    /// From now on every packet to or from these waits its turn in one queue.
    pub fn share_machine(&self, names: BTreeSet<String>, each_packet: Duration) {
        self.state.lock().shared =
            Some(SharedMachine { names, each_packet, free_at: Instant::now() });
    }

    pub fn listen(&self, machine: &Arc<Machine>, address: &str) -> wire::Listener {
        let (callers, accepted) = mpsc::unbounded_channel();
        let listener = Listener { machine: machine.clone(), callers };
        self.state.lock().listeners.insert(address.into(), listener);
        wire::Listener::Simulated(accepted)
    }

    /// For a machine that is carried away. Dials to it are refused from now on.
    pub fn forget(&self, address: &str) {
        self.state.lock().listeners.remove(address);
    }

    pub async fn dial(
        self,
        caller: Arc<Machine>,
        address: String,
    ) -> io::Result<Box<dyn host::Stream>> {
        let refused = io::ErrorKind::ConnectionRefused;
        sleep(self.latency.draw() + self.latency.draw()).await;
        let Listener { machine, callers } = loop {
            let listener = self.state.lock().listeners.get(&address).cloned().ok_or(refused)?;
            let (caller, server) = (&*caller.name, &*listener.machine.name);
            let is_cut = |from, to| self.state.lock().is_cut(&Route { from, to, server, bytes: 0 });
            if !is_cut(caller, server) && !is_cut(server, caller) {
                break listener;
            }
            sleep(REDIAL).await;
        };
        let names = [caller.name.clone(), machine.name.clone()];
        let connection = Arc::new(Connection { network: self, names, pipes: Default::default() });
        let end = |side| {
            let (connection, unread) = (connection.clone(), Bytes::new());
            Box::new(End { connection, side, unread, timer: None }) as Box<dyn host::Stream>
        };
        callers.send(end(SERVER)).map_err(|_| refused)?;
        Ok(end(1 - SERVER))
    }
}

impl State {
    /// When a packet that is sent now between these two gets on its way.
    fn departure(&mut self, ends: &[String; 2]) -> Instant {
        match &mut self.shared {
            Some(shared) if ends.iter().any(|end| shared.names.contains(end)) => {
                shared.free_at = shared.free_at.max(Instant::now()) + shared.each_packet;
                shared.free_at
            }
            _ => Instant::now(),
        }
    }

    fn is_cut(&self, route: &Route) -> bool {
        let ends = [route.from, route.to].into_iter().filter_map(|end| self.cuts.get(end));
        ends.flat_map(BTreeMap::values).any(|blocks| blocks(route))
    }
}

impl Drop for Cut {
    fn drop(&mut self) {
        let mut state = self.network.state.lock();
        state.cuts.entry(self.machine.clone()).or_default().remove(&self.number);
        state.held_up.drain(..).for_each(Waker::wake);
    }
}

const SERVER: usize = 1;

/// Its arrays are by side. Each side reads its own pipe.
struct Connection {
    network: Network,
    names: [String; 2],
    pipes: [Mutex<Pipe>; 2],
}

#[derive(Default)]
struct Pipe {
    /// With the time at which each arrives. An empty one is the end of the stream.
    packets: VecDeque<(Instant, Bytes)>,
    reader: Option<Waker>,
}

struct End {
    connection: Arc<Connection>,
    side: usize,
    /// The rest of the packet that arrived last.
    unread: Bytes,
    timer: Option<Pin<Box<Sleep>>>,
}

impl End {
    fn send(&self, bytes: Bytes) {
        let Connection { network, names, .. } = &*self.connection;
        let arrives = network.state.lock().departure(names) + network.latency.draw();
        trace::note(bytes.len() as u64);
        let mut pipe = self.connection.pipes[1 - self.side].lock();
        pipe.packets.push_back((arrives, bytes));
        pipe.reader.take().into_iter().for_each(Waker::wake);
    }

    fn poll_packet(&mut self, cx: &mut Context) -> Poll<Bytes> {
        let Connection { network, names, pipes } = &*self.connection;
        let mut pipe = pipes[self.side].lock();
        let Some((arrives, bytes)) = pipe.packets.front().cloned() else {
            pipe.reader = Some(cx.waker().clone());
            return Poll::Pending;
        };
        if arrives > Instant::now() {
            let timer = self.timer.get_or_insert_with(|| Box::pin(sleep_until(arrives)));
            ready!(timer.as_mut().poll(cx));
        }
        self.timer = None;
        let (from, to, server) = (&names[1 - self.side], &names[self.side], &names[SERVER]);
        let mut network = network.state.lock();
        if network.is_cut(&Route { from, to, server, bytes: bytes.len() }) {
            network.held_up.push(cx.waker().clone());
            return Poll::Pending;
        }
        if !bytes.is_empty() {
            pipe.packets.pop_front();
        }
        Poll::Ready(bytes)
    }
}

impl Drop for End {
    fn drop(&mut self) {
        self.send(Bytes::new());
    }
}

impl host::Stream for End {}

impl AsyncBufRead for End {
    fn poll_fill_buf(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<&[u8]>> {
        let this = self.get_mut();
        if this.unread.is_empty() {
            this.unread = ready!(this.poll_packet(cx));
        }
        Poll::Ready(Ok(&this.unread))
    }

    fn consume(mut self: Pin<&mut Self>, len: usize) {
        self.unread.advance(len);
        if self.unread.is_empty() {
            // Or an idle connection would keep its last packet's memory.
            self.unread = Bytes::new();
        }
    }
}

impl AsyncRead for End {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        to: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let bytes = ready!(self.as_mut().poll_fill_buf(cx))?;
        let len = bytes.len().min(to.remaining());
        to.put_slice(&bytes[..len]);
        self.consume(len);
        Poll::Ready(Ok(()))
    }
}

/// A write never waits: the buffers have no bound.
impl AsyncWrite for End {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        if !bytes.is_empty() {
            self.send(Bytes::copy_from_slice(bytes));
        }
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
