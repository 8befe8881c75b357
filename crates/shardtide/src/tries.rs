//! Making one thing that a user has asked for take effect once, whichever requests it takes.
//!
//! All its tries have one ID, so the ledger gives a later one the outcome of an earlier. Once the ledger
//! may have forgotten that, they get no newer stamp, and so can undo nothing.

use std::{sync::OnceLock, time::Duration};

use parking_lot::Mutex;
use protocol::{IdempotencyKey, catalog::Since, objects::NewObject};
use reqwest::RequestBuilder;

/// The ledger remembers for an hour what has come of a try, and the next may be long on its way.
const RENEWED_FOR: Duration = Duration::from_secs(1800);

/// Forked processes of an SDK draw the same IDs. So after a second request with the number 1, such as a
/// proxy's copy, the ledger refuses the ID for good. Ours are never drawn twice.
const FIRST_NUMBER: u32 = 2;

pub const TOO_LATE: &str = "an earlier try may have taken effect, long ago or before the ledger was \
    rebuilt, so another might undo a later edit; see what is there, and run this again if it is still wanted";

pub struct Tries {
    id: u128,
    state: Mutex<State>,
    /// The first try's stamp. A retry is no newer upload than that try.
    pub began: OnceLock<Since>,
}

#[derive(Default)]
struct State {
    made: u32,
    /// The first try that may have taken effect, and a time of the ledger's before it was sent.
    in_doubt: Option<(Try, IdempotencyKey)>,
}

#[derive(Clone, Copy)]
pub struct Try {
    id: u128,
    number: u32,
    pub since: IdempotencyKey,
}

impl Tries {
    pub fn new() -> Tries {
        Tries { id: rand::random(), state: Mutex::default(), began: OnceLock::new() }
    }

    /// It has the `wanted` stamp if that is safe. It is in doubt from `now` on, since its answer may never be read.
    pub fn next(&self, wanted: IdempotencyKey, now: IdempotencyKey) -> Try {
        let mut state = self.state.lock();
        let is_remembered = |sent: IdempotencyKey| {
            wanted.has_history_of(sent) && wanted.issued() < sent.issued() + RENEWED_FOR
        };
        let since = match state.in_doubt {
            Some((first, sent)) if !is_remembered(sent) => first.since,
            _ => wanted,
        };
        let next = Try { id: self.id, number: FIRST_NUMBER + state.made, since };
        state.made += 1;
        state.in_doubt.get_or_insert((next, now));
        next
    }

    /// That says nothing of the tries before it.
    pub fn note_refusal(&self, refused: Try) {
        self.state.lock().in_doubt.take_if(|(first, _)| first.number == refused.number);
    }
}

/// Says when the upload began that this request ends. Bytes that come with a date, as a mirror's do, may be
/// of any age. With no exact time, no other upload is saved under them.
pub fn begun(request: RequestBuilder, object: &NewObject, began: Option<Since>) -> RequestBuilder {
    let Some(began) = began else { return request };
    let request = request.header(Since::BEGAN_HEADER, began.began);
    match object.modified {
        Some(_) => request,
        None => request.header(Since::BEGAN_AT_HEADER, began.since.to_string()),
    }
}

impl Try {
    /// Numbers it as AWS's SDKs do.
    pub fn mark(self, request: RequestBuilder) -> RequestBuilder {
        request
            .header(Since::HEADER, self.since.to_string())
            .header("amz-sdk-invocation-id", format!("{:x}", self.id))
            .header("amz-sdk-request", format!("attempt={}", self.number))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(minutes: u64) -> IdempotencyKey {
        IdempotencyKey([0; 16]).reissue(Duration::from_secs(60 * minutes))
    }

    #[test]
    fn a_try_that_comes_an_hour_after_the_first_has_its_stamp() {
        let (stamps, tries) = ([5, 6, 65].map(at), Tries::new());
        assert_eq!(stamps.map(|it| tries.next(it, it).since), [stamps[0], stamps[1], stamps[0]]);
    }

    #[test]
    fn a_refusal_ends_the_doubt_only_about_its_own_try() {
        let ([refused, lost, retry, late], tries) = ([0, 100, 101, 200].map(at), Tries::new());
        tries.note_refusal(tries.next(refused, refused));
        assert_eq!(tries.next(lost, lost).since, lost);
        tries.note_refusal(tries.next(retry, retry));
        assert_eq!(tries.next(late, late).since, lost);
    }

    #[test]
    fn a_try_is_remembered_from_when_it_was_sent_however_old_its_stamp() {
        let ([read, sent, read_again, late], tries) = ([0, 100, 101, 200].map(at), Tries::new());
        tries.next(read, sent);
        assert_eq!([read_again, late].map(|it| tries.next(it, it).since), [read_again, read]);
    }
}
