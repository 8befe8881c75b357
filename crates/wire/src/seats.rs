//! Sharing a gateway's connections among tokens.
//!
//! One token may have every seat. But when all are taken, a token with few takes one from the token
//! with most, whose connection is closed.

use std::{collections::BTreeMap, time::Duration};

use protocol::TokenHash;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// A connection that was used more lately may have its next request on the way.
const IDLE_AFTER: Duration = Duration::from_secs(1);

/// No request is cut short unless its token has over this part of the seats, which is more than one
/// editor's tools use.
const LARGE_SHARE: usize = 100;

/// Of one token's seats, the least has been idle for longest, and the greatest has the newest request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Seat {
    pub token: TokenHash,
    pub is_busy: bool,
    pub since: Instant,
    pub connection: u64,
}

pub struct Seats {
    most: usize,
    taken: usize,
    /// Each with what closes its connection.
    tokens: BTreeMap<TokenHash, BTreeMap<Seat, CancellationToken>>,
}

impl Seats {
    pub fn new(most: usize) -> Seats {
        Seats { most, taken: 0, tokens: BTreeMap::new() }
    }

    /// Whether a token that has none would get one, and so would the one with most, which all of a
    /// site's editors may share.
    pub fn has_room(&self) -> bool {
        let largest = || self.tokens.iter().max_by_key(|(_, seats)| seats.len()).map(|it| *it.0);
        self.taken < self.most
            || [None, largest()].iter().all(|&it| self.to_vacate_for(it).is_some())
    }

    /// Says whether it has got it.
    pub fn take(&mut self, seat: Seat, close: CancellationToken) -> bool {
        if self.taken == self.most {
            let Some(other) = self.to_vacate_for(Some(seat.token)) else { return false };
            self.leave(other).expect("it is taken").cancel();
        }
        self.tokens.entry(seat.token).or_default().insert(seat, close);
        self.taken += 1;
        true
    }

    /// Gives `None` if another has taken it meanwhile.
    pub fn leave(&mut self, seat: Seat) -> Option<CancellationToken> {
        let seats = self.tokens.get_mut(&seat.token)?;
        let close = seats.remove(&seat)?;
        if seats.is_empty() {
            self.tokens.remove(&seat.token);
        }
        self.taken -= 1;
        Some(close)
    }

    /// Any idle connection makes room, but a token with over half of the seats gets only its own.
    fn to_vacate_for(&self, token: Option<TokenHash>) -> Option<Seat> {
        let own = token.and_then(|it| self.tokens.get(&it)).map_or(0, BTreeMap::len);
        let now = Instant::now();
        let offers = self.tokens.iter().filter_map(|(&other, seats)| {
            let (&least, &greatest) = (seats.keys().next()?, seats.keys().next_back()?);
            let has_more = seats.len() > own + 1;
            let offer = match !least.is_busy && now - least.since >= IDLE_AFTER {
                true => (own <= self.most / 2 || Some(other) == token).then_some(least),
                false => (has_more && seats.len() > self.most / LARGE_SHARE)
                    .then_some(if least.is_busy { greatest } else { least }),
            };
            Some((seats.len(), offer?))
        });
        offers.max().map(|(_, seat)| seat)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_token_with_few_seats_takes_one_from_the_token_with_most() {
        const BUSY: bool = true;
        // Runs of tokens: how many, the seats of each, and whether those are busy. Token 0 wants one more.
        for (why, runs, closed) in [
            ("there is room", &[(1, 999, BUSY)][..], Ok(None)),
            ("a leak", &[(1, 1, BUSY), (1, 999, !BUSY)], Ok(Some(1))),
            ("its own leak", &[(1, 1000, !BUSY)], Ok(Some(0))),
            ("the newest request", &[(1, 0, BUSY), (1, 995, BUSY), (1, 5, !BUSY)], Ok(Some(994))),
            ("but none of its own", &[(1, 1000, BUSY)], Err(())),
            ("nor a lesser token's", &[(1, 900, BUSY), (1, 100, !BUSY)], Err(())),
            ("unless it has few", &[(1, 20, BUSY), (1, 14, !BUSY), (69, 14, BUSY)], Ok(Some(20))),
            ("nor an equal's", &[(2, 500, BUSY)], Err(())),
            ("nor a usual editor's", &[(1, 0, BUSY), (100, 10, BUSY)], Err(())),
            ("unless it is idle", &[(1, 0, BUSY), (1, 10, !BUSY), (99, 10, BUSY)], Ok(Some(0))),
        ] {
            let (mut seats, mut closers) = (Seats::new(1000), vec![]);
            let mut take = |token: usize, is_busy| {
                let (token, connection) = (TokenHash::of(&token.to_string()), closers.len() as u64);
                closers.push(CancellationToken::new());
                let seat = Seat { token, is_busy, since: Instant::now(), connection };
                seats.take(seat, closers[connection as usize].clone())
            };
            let tokens = runs.iter().flat_map(|&(tokens, each, is)| vec![(each, is); tokens]);
            for (token, (each, is_busy)) in tokens.enumerate() {
                assert!((0..each).all(|_| take(token, is_busy)));
            }
            tokio::time::sleep(IDLE_AFTER).await;
            let is_seated = take(0, BUSY);
            let found = is_seated.then(|| closers.iter().position(|it| it.is_cancelled()));
            assert_eq!(found.ok_or(()), closed, "{why}");
        }
    }
}
