//! Bounding the chunks of an `aws-chunked` body, each of which `s3s` gathers whole in memory.
//!
//! ```text
//! SIZE[;chunk-signature=…]\r\n DATA\r\n … 0[;chunk-signature=…]\r\n TRAILERS
//! ```
//!
//! A signed chunk can't be used until it has all arrived, so a large one waits for memory, and a
//! huge one is refused. An unsigned one is cut into smaller ones, since some SDKs send a whole
//! object as one.

use axum::http::HeaderMap;
use bytes::Bytes;
use client::MemoryPermit;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use tokio::time::timeout;

use crate::{
    body::SMALL,
    incoming::{SILENCE, SILENT},
    terms::header,
};

/// SDKs sign chunks of 64 KiB to 1 MiB.
const MOST_SIGNED: u64 = 8 << 20;

/// Of a chunk's first line, which has at most 99 bytes.
const MOST_LINE: usize = 128;

/// How many pieces are passed on at a time. A chunk of one byte makes three, of 100 bytes each.
const MOST_PIECES: usize = 64;

/// How [`crate::incoming`] knows these errors when `s3s` hands them back.
pub const TOO_LARGE: &str = "a signed chunk has at most 8 MiB";
pub const NO_MEMORY: &str = "the gateway has no memory for such large chunks";

type Error = Box<dyn std::error::Error + Send + Sync>;

/// Whether a request's body is made of them.
pub fn are_in(headers: &HeaderMap) -> bool {
    header(headers, "x-amz-content-sha256").is_some_and(|it| it.starts_with("STREAMING-"))
}

/// `reserve` waits for memory, which is held until that chunk has been taken. So uploads take turns.
pub fn bounded<E: Into<Error>, Reserving: Future<Output = Option<MemoryPermit>>>(
    body: impl Stream<Item = Result<Bytes, E>> + Unpin,
    reserve: impl Fn(usize) -> Reserving,
) -> impl Stream<Item = Result<Bytes, Error>> {
    let reader =
        Reader { body, unread: Bytes::new(), state: State::Line(vec![]), reserve, permit: None };
    let pieces = stream::try_unfold(reader, async |mut reader| {
        Ok::<_, Error>(reader.next().await?.map(|pieces| (pieces, reader)))
    });
    pieces.map_ok(|pieces| stream::iter(pieces).map(Ok)).try_flatten()
}

struct Reader<Body, Reserve> {
    body: Body,
    unread: Bytes,
    state: State,
    reserve: Reserve,
    permit: Option<MemoryPermit>,
}

impl<E, Body, Reserve, Reserving> Reader<Body, Reserve>
where
    E: Into<Error>,
    Body: Stream<Item = Result<Bytes, E>> + Unpin,
    Reserve: Fn(usize) -> Reserving,
    Reserving: Future<Output = Option<MemoryPermit>>,
{
    async fn next(&mut self) -> Result<Option<Vec<Bytes>>, Error> {
        self.permit = None;
        let permit = match self.state {
            State::Signed { size, .. } if size > SMALL => {
                Some((self.reserve)(size).await.ok_or(NO_MEMORY)?)
            }
            _ => None,
        };
        // For the whole of a signed chunk, or one that dribbles in would keep its memory for ever.
        let read = timeout(SILENCE, self.read());
        let read = MemoryPermit::unless_recalled(permit.as_ref(), read).await.or(Err(NO_MEMORY))?;
        self.permit = permit;
        read.map_err(|_| SILENT)?
    }

    /// Until there is something to pass on. A signed chunk's first line is that.
    async fn read(&mut self) -> Result<Option<Vec<Bytes>>, Error> {
        loop {
            if self.unread.is_empty() {
                let Some(bytes) = self.body.next().await else { break };
                self.unread = bytes.map_err(Into::into)?;
            }
            let passed = self.state.pass(&mut self.unread)?;
            if !passed.is_empty() {
                return Ok(Some(passed));
            }
        }
        match self.state {
            State::Trailers => Ok(None),
            // To `s3s`, a body that stops between two chunks looks whole.
            _ => Err("the last chunk is missing".into()),
        }
    }
}

enum State {
    Line(Vec<u8>),
    /// It is copied, because even a piece of one byte keeps its whole read buffer alive.
    Signed {
        size: usize,
        data: Vec<u8>,
    },
    /// With the bytes that are left, the closing `\r\n` among them.
    Unsigned(u64),
    /// `s3s` bounds these itself.
    Trailers,
}

impl State {
    fn pass(&mut self, bytes: &mut Bytes) -> Result<Vec<Bytes>, Error> {
        let mut passed = vec![];
        while !bytes.is_empty() && passed.len() < MOST_PIECES {
            let mut take = |most: u64| bytes.split_to(most.min(bytes.len() as u64) as usize);
            match self {
                State::Unsigned(0) => *self = State::Line(vec![]),
                State::Line(line) if line.len() >= MOST_LINE => Err("a chunk has no size")?,
                State::Line(line) => {
                    line.push(take(1)[0]);
                    if line.ends_with(b"\n") {
                        let line = Bytes::from(std::mem::take(line));
                        *self = State::after(&line)?;
                        passed.extend((!matches!(self, State::Unsigned(_))).then_some(line));
                    }
                }
                State::Signed { size, data } => {
                    let whole = *size + b"\r\n".len();
                    data.reserve_exact(whole - data.len());
                    data.extend_from_slice(&take((whole - data.len()) as u64));
                    if data.len() == whole {
                        passed.push(std::mem::take(data).into());
                        *self = State::Line(vec![]);
                    }
                }
                State::Unsigned(left @ ..=2) => {
                    if take(1)[0] != b"\r\n"[2 - *left as usize] {
                        Err("a chunk is longer than it says")?;
                    }
                    *left -= 1;
                }
                State::Unsigned(left) => {
                    let piece = take(*left - 2);
                    *left -= piece.len() as u64;
                    passed.extend([format!("{:x}\r\n", piece.len()).into(), piece, "\r\n".into()]);
                }
                State::Trailers => passed.push(take(u64::MAX)),
            }
        }
        if bytes.is_empty() {
            *bytes = Bytes::new(); // Or it would keep its read buffer alive.
        }
        Ok(passed)
    }

    fn after(line: &[u8]) -> Result<State, Error> {
        let digits = line.iter().take_while(|byte| byte.is_ascii_hexdigit()).count();
        let size = u64::from_str_radix(str::from_utf8(&line[..digits])?, 16)?;
        match &line[digits..] {
            _ if size == 0 => Ok(State::Trailers),
            b"\r\n" => Ok(State::Unsigned(size.saturating_add(2))),
            // `s3s` reads only eight digits, and the two of us must agree where a chunk ends.
            _ if size > MOST_SIGNED || digits > 8 => Err(TOO_LARGE.into()),
            _ => Ok(State::Signed { size: size as usize, data: vec![] }),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use client::Pool;
    use futures::FutureExt;
    use proptest::prelude::*;
    use tokio::{
        runtime::Builder,
        time::{Instant, sleep},
    };

    use super::*;

    fn block_on<T>(work: impl Future<Output = T>) -> T {
        Builder::new_current_thread()
            .enable_time()
            .start_paused(true)
            .build()
            .unwrap()
            .block_on(work)
    }

    fn permit() -> Option<MemoryPermit> {
        Pool::new(1).try_take(1)
    }

    /// With memory for a chunk of twice `SMALL`.
    fn pass(body: &str, step: usize) -> Result<String, String> {
        let reserve = async |bytes| permit().filter(|_| bytes <= 2 * SMALL);
        let pieces = body.as_bytes().chunks(step).map(Bytes::copy_from_slice).map(Ok::<_, Error>);
        let passed = block_on(bounded(stream::iter(pieces), reserve).try_collect::<Vec<_>>());
        passed.map(|pieces| String::from_utf8(pieces.concat()).unwrap()).map_err(|e| e.to_string())
    }

    proptest! {
        #[test]
        fn signed_chunks_pass_unchanged(data in "[0a\r\n]{1,40}", step in 1..60usize) {
            let body = format!("{:x};s=1\r\n{data}\r\n0;s=2\r\nt:1\r\n\r\n", data.len());
            prop_assert_eq!(pass(&body, step), Ok(body));
        }

        #[test]
        fn unsigned_ones_are_no_larger_than_what_has_arrived(data in "[g-z]{1,99}", step in 1..16usize) {
            let passed = pass(&format!("{:x}\r\n{data}\r\n0\r\n", data.len()), step).unwrap();
            let lines: Vec<_> = passed.strip_suffix("0\r\n").unwrap().lines().collect();
            for chunk in lines.chunks(2) {
                prop_assert_eq!(usize::from_str_radix(chunk[0], 16), Ok(chunk[1].len()));
                prop_assert!(chunk[1].len() <= step);
            }
            prop_assert_eq!(lines.chunks(2).map(|chunk| chunk[1]).collect::<String>(), data);
        }
    }

    #[test]
    fn a_large_signed_chunk_needs_memory() {
        let body = |len: usize| format!("{len:x};s=1\r\n{}\r\n0;s=2\r\n\r\n", "a".repeat(len));
        assert!(pass(&body(2 * SMALL), 9000) == Ok(body(2 * SMALL)));
        assert_eq!(pass(&body(2 * SMALL + 1), 9000).err(), Some(NO_MEMORY.into()));
    }

    #[test]
    fn a_signed_chunk_that_dribbles_in_is_passed_on_in_one_piece() {
        let bytes = b"3;s=1\r\nabc\r\n0\r\n".chunks(1).map(Bytes::from_static).map(Ok::<_, Error>);
        let passed = bounded(stream::iter(bytes), async |_| permit()).try_collect::<Vec<_>>();
        assert_eq!(block_on(passed).unwrap(), ["3;s=1\r\n", "abc\r\n", "0\r\n"]);
    }

    #[test]
    fn a_chunk_has_two_minutes_to_arrive_once_it_has_its_memory() {
        // It waits an hour for that, and then comes in four pieces.
        let outcome = |seconds_apart| {
            let reserve = async |_| sleep(Duration::from_secs(3600)).map(|()| permit()).await;
            let line = format!("{:x};s=1\r\n", 4 * SMALL - 2);
            let late = |piece| sleep(Duration::from_secs(seconds_apart)).map(|()| piece);
            let data = stream::repeat("a".repeat(SMALL)).take(4).then(late);
            let body = stream::iter([line]).chain(data).chain(stream::iter(["0\r\n".into()]));
            let body = Box::pin(body.map(Bytes::from).map(Ok::<_, Error>));
            block_on(bounded(body, reserve).try_collect::<Vec<_>>()).err().map(|it| it.to_string())
        };
        assert_eq!([29, 31].map(outcome), [None, Some(SILENT.into())]);
    }

    #[test]
    fn bad_bodies_are_refused() {
        assert_eq!(pass("800001;s=1\r\n", 5), Err(TOO_LARGE.into()));
        assert_eq!(pass("0000000001;s=1\r\n", 5), Err(TOO_LARGE.into()));
        for body in ["1\r\na\r\n", "1\r\nab\r\n0\r\n", "x\r\n", &"1".repeat(200), ""] {
            assert!(pass(body, 3).is_err(), "{body}");
        }
    }

    #[test]
    fn tiny_chunks_are_taken_apart_a_few_at_a_time() {
        for chunk in ["1\r\na\r\n", "1;\r\na\r\n"] {
            let body = chunk.repeat(9999) + "0\r\n";
            let passed = State::Line(vec![]).pass(&mut body.clone().into()).unwrap();
            assert!(passed.len() < 99, "{}", passed.len());
            assert!(pass(&body, body.len()) == Ok(body));
        }
    }

    #[test]
    fn uploads_with_large_signed_chunks_take_turns_for_memory() {
        let memory = Pool::new(1);
        let longest_wait = std::cell::Cell::new(Duration::ZERO);
        let reserve = async |_| {
            let (began, permit) = (Instant::now(), memory.take_in_turn(1).await.ok());
            longest_wait.set(longest_wait.get().max(began.elapsed()));
            permit
        };
        let upload = async || {
            let chunk = [format!("{:x};s=1\r\n", 2 * SMALL), "a".repeat(2 * SMALL) + "\r\n"];
            let late = |piece| sleep(Duration::from_secs(1)).map(|()| piece);
            let body = stream::iter(chunk).cycle().take(100).then(late);
            let body = body.chain(stream::iter(["0\r\n".into()])).map(Bytes::from);
            bounded(Box::pin(body.map(Ok::<_, Error>)), reserve).all(async |it| it.is_ok()).await
        };
        assert_eq!(block_on(async { tokio::join!(upload(), upload()) }), (true, true));
        assert!(longest_wait.get() <= Duration::from_secs(2), "{longest_wait:?}");
    }
}
