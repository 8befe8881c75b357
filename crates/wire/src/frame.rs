//! The bytes of a frame: a fixed header, an [encoded](crate::head) head, and a body of raw bytes.
//!
//! ```text
//! id: u32 | kind: u16 | purpose: u8 | head length: u32 | body length: u32 | head | body
//! ```
//!
//! Numbers are little-endian. A reply repeats the id, kind and purpose of its call.

use std::io::{self, IoSlice};

use bytes::{Buf, BufMut, Bytes};
use protocol::{Purpose, RpcError};
use serde::Serialize;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::{
    head,
    meter::Meter,
    records::{BATCH, sealed_len},
};

/// The longest head that a call or a reply may have.
pub const MAX_HEAD: usize = 16 << 20;
/// The longest body that a call or a reply may have.
pub const MAX_BODY: usize = 128 << 20;

/// What a reply has in common with its call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label {
    pub id: u32,
    pub kind: u16,
    pub purpose: Purpose,
}

impl Label {
    /// A sign of life, which answers no call.
    pub const BEAT: Label = Label { id: 0, kind: 0, purpose: Purpose::Control };
}

/// The start of a frame. Its lengths are within the limits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub label: Label,
    head_len: usize,
    body_len: usize,
}

impl Header {
    const LEN: usize = 15;

    pub fn payload_len(&self) -> usize {
        self.head_len + self.body_len
    }

    fn encode(&self) -> [u8; Self::LEN] {
        let mut bytes = [0; Self::LEN];
        let mut to = &mut bytes[..];
        to.put_u32_le(self.label.id);
        to.put_u16_le(self.label.kind);
        to.put_u8(self.label.purpose as u8);
        to.put_u32_le(self.head_len as u32);
        to.put_u32_le(self.body_len as u32);
        bytes
    }

    fn decode(bytes: [u8; Self::LEN]) -> io::Result<Header> {
        let mut from = &bytes[..];
        let (id, kind, purpose) = (from.get_u32_le(), from.get_u16_le(), from.get_u8());
        let (head_len, body_len) = (from.get_u32_le() as usize, from.get_u32_le() as usize);
        let Some(&purpose) = Purpose::ALL.get(usize::from(purpose)) else {
            return Err(garbage(format!("a frame has the unknown purpose {purpose}")));
        };
        check_lengths(head_len, body_len).map_err(garbage)?;
        Ok(Header { label: Label { id, kind, purpose }, head_len, body_len })
    }

    pub async fn read(from: &mut (impl AsyncRead + Unpin)) -> io::Result<Header> {
        let mut bytes = [0; Self::LEN];
        from.read_exact(&mut bytes).await?;
        Header::decode(bytes)
    }

    /// A step of its own, so that a server can wait for memory between the two.
    pub async fn read_payload(
        &self,
        from: &mut (impl AsyncRead + Unpin),
        meter: &Meter,
    ) -> io::Result<Incoming> {
        let head = read_bytes(from, self.head_len).await?;
        let body = read_bytes(from, self.body_len).await?;
        meter.received.add(self.label.purpose, sealed_len(Self::LEN + self.payload_len()));
        Ok(Incoming { head, body })
    }

    /// Reads past the payload, and takes no memory for it.
    pub async fn skip_payload(&self, from: &mut (impl AsyncRead + Unpin)) -> io::Result<()> {
        let mut payload = from.take(self.payload_len() as u64);
        tokio::io::copy(&mut payload, &mut tokio::io::sink()).await.map(drop)
    }
}

fn check_lengths(head: usize, body: usize) -> Result<(), String> {
    if head > MAX_HEAD {
        Err(format!("a head of {head} bytes is over the limit of {MAX_HEAD}"))
    } else if body > MAX_BODY {
        Err(format!("a body of {body} bytes is over the limit of {MAX_BODY}"))
    } else {
        Ok(())
    }
}

pub fn garbage(why: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why.into())
}

async fn read_bytes(from: &mut (impl AsyncRead + Unpin), len: usize) -> io::Result<Bytes> {
    let mut bytes = Vec::with_capacity(len).limit(len);
    while bytes.has_remaining_mut() {
        if from.read_buf(&mut bytes).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(bytes.into_inner().into())
}

pub struct Incoming {
    pub head: Bytes,
    pub body: Bytes,
}

/// A head and a body that fit in a frame.
#[derive(Default)]
pub struct Outgoing {
    head: Vec<u8>,
    body: Vec<Bytes>,
    body_len: usize,
}

impl Outgoing {
    pub fn new(head: &impl Serialize, body: Vec<Bytes>) -> Result<Outgoing, RpcError> {
        Outgoing::encoded(head::encode(head), body)
    }

    /// The same call for a program of another version. If it can't be that, it is empty, and is refused.
    pub fn extensible(&self, recode: head::MakeExtensible) -> Outgoing {
        let with_body = |head| Outgoing::encoded(head, self.body.clone()).ok();
        recode(&self.head).and_then(with_body).unwrap_or_default()
    }

    pub fn encoded(head: Vec<u8>, body: Vec<Bytes>) -> Result<Outgoing, RpcError> {
        let body_len = body.iter().map(Bytes::len).sum();
        check_lengths(head.len(), body_len).map_err(RpcError::Invalid)?;
        Ok(Outgoing { head, body, body_len })
    }

    /// The caller flushes the end of it, once it has no more frames to write.
    pub async fn write(
        &self,
        label: Label,
        to: &mut (impl AsyncWrite + Unpin),
        meter: &Meter,
    ) -> io::Result<()> {
        let header = Header { label, head_len: self.head.len(), body_len: self.body_len }.encode();
        let pieces =
            [&header[..], &self.head].into_iter().chain(self.body.iter().map(Bytes::as_ref));

        let (mut batch, mut room) = (Vec::new(), BATCH);
        for mut piece in pieces {
            while !piece.is_empty() {
                let (now, later) = piece.split_at(piece.len().min(room));
                batch.push(IoSlice::new(now));
                (piece, room) = (later, room - now.len());
                if room == 0 {
                    write_batch(&mut batch, label, to, meter).await?;
                    to.flush().await?;
                    room = BATCH;
                }
            }
        }
        write_batch(&mut batch, label, to, meter).await
    }
}

async fn write_batch(
    batch: &mut Vec<IoSlice<'_>>,
    label: Label,
    to: &mut (impl AsyncWrite + Unpin),
    meter: &Meter,
) -> io::Result<()> {
    meter.sent.add(label.purpose, sealed_len(batch.iter().map(|slice| slice.len()).sum()));
    let mut left = &mut batch[..];
    while !left.is_empty() {
        match to.write_vectored(left).await? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            written => IoSlice::advance_slices(&mut left, written),
        }
    }
    batch.clear();
    Ok(())
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;
    use proptest::{collection::vec, prelude::*};

    use super::*;

    fn parse(mut bytes: &[u8]) -> io::Result<(Header, Incoming, usize)> {
        block_on(async {
            let header = Header::read(&mut bytes).await?;
            let payload = header.read_payload(&mut bytes, &Meter::default()).await?;
            Ok((header, payload, bytes.len()))
        })
    }

    proptest! {
        #[test]
        fn a_frame_comes_back_whole_or_not_at_all(
            (id, kind, purpose) in (any::<u32>(), any::<u16>(), 0..Purpose::ALL.len()),
            head in any::<String>(),
            lengths in vec(prop_oneof![0..40usize, 0..2 * BATCH, Just(BATCH)], 0..5),
            cut in any::<prop::sample::Index>(),
        ) {
            let label = Label { id, kind, purpose: Purpose::ALL[purpose] };
            let piece = |&len: &usize| (0..len).map(|i| (i * 31 + i / 251) as u8).collect();
            let body: Vec<Bytes> = lengths.iter().map(piece).collect();
            let (mut bytes, meter) = (Vec::new(), Meter::default());
            let frame = Outgoing::new(&head, body.clone()).unwrap();
            block_on(frame.write(label, &mut bytes, &meter)).unwrap();
            prop_assert_eq!(meter.sent.get(label.purpose), sealed_len(bytes.len()));

            let (header, payload, left) = parse(&bytes).unwrap();
            prop_assert_eq!((header.label, left), (label, 0));
            prop_assert_eq!(head::decode::<String>(&payload.head).unwrap(), head);
            prop_assert_eq!(payload.body, body.concat());
            prop_assert!(parse(&bytes[..cut.index(bytes.len())]).is_err());
        }

        #[test]
        fn a_header_is_accepted_only_within_the_limits(
            start in any::<[u8; 6]>(),
            purpose in 0..12u8,
            head in prop_oneof![any::<u32>(), 0..99u32, MAX_HEAD as u32 - 1..MAX_HEAD as u32 + 2],
            body in prop_oneof![any::<u32>(), 0..99u32, MAX_BODY as u32 - 1..MAX_BODY as u32 + 2],
        ) {
            let bytes = [&start[..], &[purpose], &head.to_le_bytes(), &body.to_le_bytes()].concat();
            let sound = usize::from(purpose) < Purpose::ALL.len()
                && head as usize <= MAX_HEAD
                && body as usize <= MAX_BODY;
            let header = Header::decode(bytes[..].try_into().unwrap());
            prop_assert_eq!(header.ok().map(|header| header.encode().to_vec()), sound.then_some(bytes));
        }
    }
}
