//! The shape of a node's answers, and the bounds that keep a small request from costing much.

use bytes::Bytes;
use protocol::{Call, Code, Many, RpcError, Shard, ShardSet, encoding};

/// In one [`Many`]. A rebuilder has only a few under way for each of its volumes.
const MOST_CALLS: usize = 2048;

pub type Answer<T> = Result<(T, Vec<Bytes>), RpcError>;
pub type AnswerMany<C> = Answer<<Many<C> as Call>::Reply>;

pub async fn each<C: Call, F: Future<Output = Answer<C::Reply>>>(
    Many(calls): Many<C>,
    answer: impl Fn(C) -> F,
) -> AnswerMany<C> {
    if calls.len() > MOST_CALLS {
        return Err(RpcError::invalid("that is too many calls in one"));
    }
    let (mut answers, mut bodies) = (vec![], vec![]);
    let (mut head_bytes, mut body_bytes) = (0, 0);
    for call in calls {
        answers.push(answer(call).await.map(|(reply, body)| {
            let len: usize = body.iter().map(Bytes::len).sum();
            head_bytes += encoding::encode(&reply).len();
            body_bytes += len;
            bodies.extend(body);
            (reply, len as u32)
        }));
        if head_bytes > wire::MAX_HEAD {
            return Err(too_much());
        }
        fits_a_reply(body_bytes)?;
    }
    Ok((answers, bodies))
}

/// Each mention of a shard costs memory, so a list that repeats one could cost any amount.
pub fn distinct(shards: &[Shard]) -> Result<(), RpcError> {
    match shards.iter().copied().collect::<ShardSet>().len() == shards.len() {
        true => Ok(()),
        false => Err(RpcError::invalid("a shard is named twice")),
    }
}

pub fn check_shards(code: Code, shards: &[Shard]) -> Result<(), RpcError> {
    match shards.iter().all(|shard| shard.index() < code.shards()) {
        true => distinct(shards),
        false => Err(RpcError::invalid("there is no such shard")),
    }
}

pub fn fits_a_reply(bytes: usize) -> Result<(), RpcError> {
    if bytes <= wire::MAX_BODY { Ok(()) } else { Err(too_much()) }
}

fn too_much() -> RpcError {
    RpcError::invalid("that is too much to ask for in one call")
}
