//! A relay between coordinators and PostgreSQL that can hold a statement while a fault is injected.

use std::{
    collections::HashMap,
    io::{self, Read, Write},
    net::Shutdown,
    os::unix::net::{UnixListener, UnixStream},
    sync::{Arc, mpsc},
    thread,
};

use ledger::testing::Postgres;
use nix::{
    sys::socket::{getsockopt, sockopt::PeerCredentials},
    unistd::Pid,
};
use parking_lot::Mutex;
use tempfile::TempDir;

use super::FOREVER;

const SOCKET: &str = ".s.PGSQL.5432";
const ASKS_FOR_TLS: [u8; 4] = 80_877_103_u32.to_be_bytes();

pub struct SqlProxy {
    dir: TempDir,
    trap: Arc<Mutex<Option<Trap>>>,
}

struct Trap {
    pid: Pid,
    is_wanted: Box<dyn Fn(&str) -> bool + Send>,
    inject: Box<dyn FnOnce() + Send>,
    answer: Answer,
}

/// Takes whether the server is in a sound transaction once it has run a statement.
type Answer = mpsc::Sender<bool>;

impl SqlProxy {
    pub fn to(server: &Postgres) -> SqlProxy {
        let proxy = SqlProxy { dir: TempDir::with_prefix("sql-").unwrap(), trap: Arc::default() };
        let listener = UnixListener::bind(proxy.dir.path().join(SOCKET)).unwrap();
        let (server, trap) = (server.dir().join(SOCKET), proxy.trap.clone());
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let Ok(server) = UnixStream::connect(&server) else { continue };
                let trap = trap.clone();
                thread::spawn(move || relay(&client, &server, &trap));
            }
        });
        proxy
    }

    pub fn url(&self) -> String {
        Postgres::url_of(&[self.dir.path()])
    }

    /// Holds the next such statement of that process, runs `inject`, and lets the statement go.
    /// Says whether the server then has the process's transaction open.
    pub fn inject_before(
        &self,
        pid: Pid,
        is_wanted: impl Fn(&str) -> bool + Send + 'static,
        inject: impl FnOnce() + Send + 'static,
    ) -> bool {
        let (answer, answered) = mpsc::channel();
        let (is_wanted, inject) = (Box::new(is_wanted), Box::new(inject));
        *self.trap.lock() = Some(Trap { pid, is_wanted, inject, answer });
        answered.recv_timeout(FOREVER).expect("the statement is sent, and answered")
    }
}

fn relay(client: &UnixStream, server: &UnixStream, trap: &Mutex<Option<Trap>>) {
    // The server ends its reply to each batch with one `ReadyForQuery`, and they come in order.
    let (sent, awaited) = mpsc::channel();
    let hang_up = || [client, server].map(|it| it.shutdown(Shutdown::Both).ok());
    thread::scope(|scope| {
        scope.spawn(|| (relay_replies(server, client, awaited).ok(), hang_up()));
        relay_requests(client, server, trap, sent).ok();
        hang_up();
    });
}

fn relay_requests(
    mut client: &UnixStream,
    mut server: &UnixStream,
    trap: &Mutex<Option<Trap>>,
    sent: mpsc::Sender<Option<Answer>>,
) -> io::Result<()> {
    let pid = Pid::from_raw(getsockopt(client, PeerCredentials)?.pid());
    let mut startup = read_message(client, 0)?;
    if startup[4..] == ASKS_FOR_TLS {
        client.write_all(b"N")?;
        startup = read_message(client, 0)?;
    }
    sent.send(None).ok();
    server.write_all(&startup)?;
    let (mut prepared, mut batch, mut statements) = (HashMap::new(), vec![], String::new());
    loop {
        let message = read_message(client, 1)?;
        let mut texts = message[5..].split(|&it| it == 0).map(String::from_utf8_lossy);
        let mut text = || texts.next().unwrap_or_default().into_owned();
        match message[0] {
            b'Q' => statements += &text(),
            b'P' => _ = prepared.insert(text(), text()),
            b'B' => statements += prepared.get(&(text(), text()).1).map_or("", |it| it),
            _ => {}
        }
        batch.extend(&message);
        // A batch ends with a simple query or a `Sync`.
        if matches!(message[0], b'Q' | b'S') {
            let sprung = trap.lock().take_if(|it| it.pid == pid && (it.is_wanted)(&statements));
            let answer = sprung.map(|trap| ((trap.inject)(), trap.answer).1);
            sent.send(answer).ok();
            server.write_all(&batch)?;
            (batch, statements) = Default::default();
        }
    }
}

fn relay_replies(
    server: &UnixStream,
    mut client: &UnixStream,
    awaited: mpsc::Receiver<Option<Answer>>,
) -> io::Result<()> {
    loop {
        let message = read_message(server, 1)?;
        if message[0] == b'Z'
            && let Ok(Some(answer)) = awaited.try_recv()
        {
            answer.send(message[5] == b'T').ok();
        }
        client.write_all(&message)?;
    }
}

/// A message has so many bytes of type, and then its length.
fn read_message(mut from: &UnixStream, type_len: usize) -> io::Result<Vec<u8>> {
    let mut message = vec![0; type_len + 4];
    from.read_exact(&mut message)?;
    let len = u32::from_be_bytes(message[type_len..].try_into().unwrap());
    message.resize(type_len + len as usize, 0);
    from.read_exact(&mut message[type_len + 4..])?;
    Ok(message)
}
