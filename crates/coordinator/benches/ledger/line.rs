//! A way to a server that takes time, and can fall silent.

use std::{
    io::{self, Read, Write},
    net::Shutdown,
    os::unix::net::{UnixListener, UnixStream},
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

use ledger::testing::Postgres;

const SOCKET: &str = ".s.PGSQL.5432";

#[derive(Clone)]
pub struct Line {
    /// Has the socket at this end.
    pub dir: PathBuf,
    round_trip: Duration,
    silent: Arc<AtomicBool>,
}

impl Line {
    pub fn to(server: &Postgres, round_trip: Duration) -> io::Result<Line> {
        let line = Line { dir: server.dir().join("far"), round_trip, silent: Arc::default() };
        std::fs::create_dir(&line.dir)?;
        let listener = UnixListener::bind(line.dir.join(SOCKET))?;
        let (server, carrier) = (server.dir().join(SOCKET), line.clone());
        thread::spawn(move || -> io::Result<()> {
            loop {
                let (client, server) = (listener.accept()?.0, UnixStream::connect(&server)?);
                carrier.carry(client.try_clone()?, server.try_clone()?);
                carrier.carry(server, client);
            }
        });
        Ok(line)
    }

    /// Loses all that is sent from now on, and closes nothing.
    pub fn cut(&self) {
        self.silent.store(true, Relaxed);
    }

    /// With threads, since tokio's timers count whole milliseconds.
    fn carry(&self, mut from: UnixStream, mut to: UnixStream) {
        let ((line, arrivals), Line { round_trip, silent, .. }) = (mpsc::channel(), self.clone());
        thread::spawn(move || {
            let mut buffer = vec![0; 1 << 16];
            while let Ok(len @ 1..) = from.read(&mut buffer) {
                line.send((Instant::now() + round_trip / 2, buffer[..len].to_vec())).ok();
            }
        });
        thread::spawn(move || {
            for (due, bytes) in arrivals.iter().filter(|_| !silent.load(Relaxed)) {
                thread::sleep(due.saturating_duration_since(Instant::now()));
                to.write_all(&bytes)?;
            }
            if silent.load(Relaxed) {
                std::mem::forget(to);
                return Ok(());
            }
            to.shutdown(Shutdown::Both)
        });
    }
}
