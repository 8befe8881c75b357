//! TLS 1.3's records (RFC 8446, section 5), with the keys that rustls's handshake has agreed.
//!
//! rustls would copy each byte once on its way out and three times on its way in, and allocate for
//! each record. So this does what the kernel does under kTLS, through rustls's API for that:
//! `journal/bytes.md` has the gain. The key schedule is still rustls's, and the cipher AWS-LC's.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
};

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use bytes::Buf;
use parking_lot::Mutex;
use rustls::{
    ConnectionTrafficSecrets, ExtractedSecrets,
    crypto::cipher::{self, Iv},
    kernel::KernelConnection,
};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::{frame::garbage, socket::Socket};

/// The most plain bytes in one record.
pub const RECORD: usize = 16 << 10;

/// How much is encrypted for one system call: few enough bytes to stay in the cache.
pub const BATCH: usize = 16 * RECORD;

const HEADER: usize = 5;
const TAG: usize = 16;
/// The content type and the tag.
const TRAILER: usize = 1 + TAG;

const HANDSHAKE: u8 = 22;
const APPLICATION_DATA: u8 = 23;

/// The handshake message, but for its last byte, which says whether the peer is to update too.
const KEY_UPDATE: [u8; 4] = [24, 0, 0, 1];

/// Half of what RFC 8446 allows AES-GCM in section 5.5, rounded down. It is 137 GB, which no test reaches.
const RECORDS_PER_KEY: u64 = if cfg!(test) { 100 } else { 1 << 23 };

/// The bytes that cross the socket for `len` bytes that are written in whole batches.
pub fn sealed_len(len: usize) -> u64 {
    (len + len.div_ceil(RECORD) * (HEADER + TRAILER)) as u64
}

/// Waits until what the socket has received begins with a whole record, and gives its length.
pub fn poll_record(socket: &mut Socket, cx: &mut Context) -> Poll<io::Result<usize>> {
    loop {
        if let Some(&[kind, _, _, high, low]) = socket.received.first_chunk() {
            let len = HEADER + usize::from(u16::from_be_bytes([high, low]));
            if !(20..=APPLICATION_DATA).contains(&kind) || len > HEADER + RECORD + TRAILER {
                return Poll::Ready(Err(garbage("it doesn't speak TLS")));
            } else if socket.received.len() >= len {
                return Poll::Ready(Ok(len));
            }
        }
        ready!(socket.poll_receive(cx))?;
    }
}

/// A sequence number, and the key that it counts for.
type Secrets = (u64, ConnectionTrafficSecrets);

/// For one direction.
struct Key {
    key: LessSafeKey,
    iv: Iv,
    sequence: u64,
}

impl Key {
    fn new((sequence, secrets): Secrets) -> Key {
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else {
            unreachable!("no other cipher is offered")
        };
        let key = UnboundKey::new(&AES_128_GCM, key.as_ref()).expect("it is a key of that cipher");
        Key { key: LessSafeKey::new(key), iv, sequence }
    }

    fn next_nonce(&mut self) -> Nonce {
        let nonce = cipher::Nonce::new(&self.iv, self.sequence).0;
        self.sequence += 1;
        Nonce::assume_unique_for_key(nonce)
    }

    fn seal(&mut self, content_type: u8, content: &[u8], to: &mut Vec<u8>) {
        let header = cipher::make_tls13_aad(content.len() + TRAILER);
        to.extend_from_slice(&header);
        let nonce = self.next_nonce();
        self.key
            .seal_out_of_place_append(nonce, Aad::from(header), content, &[content_type], to)
            .expect("a record is far shorter than the cipher's limit");
    }

    /// Gives the content type and the content, which follows the header.
    fn open<'a>(&mut self, record: &'a mut [u8]) -> Option<(u8, &'a [u8])> {
        let ((header, sealed), nonce) = (record.split_at_mut(HEADER), self.next_nonce());
        let padded = self.key.open_in_place(nonce, Aad::from(header), sealed).ok()?;
        let end = padded.iter().rposition(|&byte| byte != 0)?;
        Some((padded[end], &padded[..end]))
    }
}

/// Either end's [`KernelConnection`].
trait KeySchedule: Send {
    fn next_for_sending(&mut self) -> Result<Secrets, rustls::Error>;
    fn next_for_receiving(&mut self) -> Result<Secrets, rustls::Error>;
}

impl<End: Send> KeySchedule for KernelConnection<End> {
    fn next_for_sending(&mut self) -> Result<Secrets, rustls::Error> {
        self.update_tx_secret()
    }

    fn next_for_receiving(&mut self) -> Result<Secrets, rustls::Error> {
        self.update_rx_secret()
    }
}

/// A connection after its handshake. Small writes wait for a flush. Its end is always an error,
/// since frames say for themselves whether they are whole, and it must be dropped after any error.
pub struct TlsStream {
    socket: Socket,
    schedule: Box<dyn KeySchedule>,
    sending: Key,
    receiving: Key,
    is_update_requested: bool,
    /// What the socket has received begins with so many plain bytes, and the rest of their record.
    plain: usize,
    trailer: usize,
}

impl TlsStream {
    pub fn new(
        socket: Socket,
        (secrets, schedule): (ExtractedSecrets, KernelConnection<impl Send + 'static>),
    ) -> TlsStream {
        TlsStream {
            socket,
            schedule: Box::new(schedule),
            sending: Key::new(secrets.tx),
            receiving: Key::new(secrets.rx),
            is_update_requested: false,
            plain: 0,
            trailer: 0,
        }
    }

    /// See [`Socket::lift_limit`].
    pub fn lift_limit(&mut self) {
        self.socket.lift_limit();
    }

    /// See [`host::wake_for`].
    pub fn make_urgent(&self) {
        self.socket.make_urgent();
    }

    fn write_record(&mut self, content: &[u8]) -> io::Result<()> {
        if self.is_update_requested || self.sending.sequence >= RECORDS_PER_KEY {
            let next = Key::new(self.schedule.next_for_sending().map_err(io::Error::other)?);
            let message = [&KEY_UPDATE[..], &[0]].concat();
            self.sending.seal(HANDSHAKE, &message, &mut self.socket.unsent);
            (self.sending, self.is_update_requested) = (next, false);
        }
        self.sending.seal(APPLICATION_DATA, content, &mut self.socket.unsent);
        Ok(())
    }

    fn open_record(&mut self, len: usize) -> io::Result<()> {
        self.plain = match self.receiving.open(&mut self.socket.received[..len]) {
            Some((APPLICATION_DATA, content)) => content.len(),
            Some((HANDSHAKE, [message @ .., request @ (0 | 1)])) if message == KEY_UPDATE => {
                self.is_update_requested |= *request == 1;
                self.receiving =
                    Key::new(self.schedule.next_for_receiving().map_err(io::Error::other)?);
                0
            }
            Some(_) => return Err(garbage("it sent a TLS alert, or an unexpected message")),
            None => return Err(garbage("a TLS record can't be decrypted")),
        };
        self.trailer = len - HEADER - self.plain;
        self.socket.received.advance(HEADER);
        Ok(())
    }
}

impl AsyncRead for TlsStream {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, to: &mut ReadBuf) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        while this.plain == 0 {
            this.socket.received.advance(std::mem::take(&mut this.trailer));
            let len = ready!(poll_record(&mut this.socket, cx))?;
            this.open_record(len)?;
        }
        let len = this.plain.min(to.remaining());
        to.put_slice(&this.socket.received[..len]);
        this.socket.received.advance(len);
        this.plain -= len;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for TlsStream {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    /// Takes a batch, in which every record but the last is full.
    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let len = BATCH.min(slices.iter().map(|slice| slice.len()).sum());
        // Small frames that are sent together share a system call.
        if self.socket.unsent.len() + len > RECORD {
            ready!(self.socket.poll_send(cx))?;
        }
        self.socket.unsent.reserve(sealed_len(len) as usize);
        let (mut left, mut gathered) = (len, vec![]);
        for mut slice in slices.iter().map(|slice| &slice[..]) {
            while !slice.is_empty() && left > 0 {
                let record = left.min(RECORD);
                let mut content;
                (content, slice) = slice.split_at(slice.len().min(record - gathered.len()));
                if content.len() < record {
                    gathered.reserve_exact(record - gathered.len());
                    gathered.extend_from_slice(content);
                    content = &gathered;
                }
                if content.len() == record {
                    self.write_record(content)?;
                    gathered.clear();
                    left -= record;
                }
            }
        }
        Poll::Ready(Ok(len))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.socket.poll_send(cx)
    }

    /// It is closed by being dropped.
    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.poll_flush(cx)
    }
}

/// For a task that both reads and writes a stream. Unlike [`tokio::io::split`], it leaves the stream in
/// the task's own memory, which is one cold page fewer for each call.
#[derive(Clone, Copy)]
pub struct Half<'a>(pub &'a Mutex<TlsStream>);

impl AsyncRead for Half<'_> {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, to: &mut ReadBuf) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_read(cx, to)
    }
}

impl AsyncWrite for Half<'_> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0.lock()).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.poll_flush(cx)
    }
}

#[cfg(test)]
mod tests;
