//! Getting a few rows of a stripe without their holders.
//!
//! Every secondary sliver crosses every row in one symbol, and any n − f of those give the row. So
//! it costs the network and this process only its own size, where decoding costs the whole stripe.

use std::collections::BTreeMap;

use bytes::Bytes;
use erasure::{
    SliverIndex,
    redstuff::{self, Rebuild},
};
use futures::{StreamExt, stream::FuturesUnordered};
use protocol::{
    Axis, Code, NodeId, Shard, Stripe,
    to_node::{DegradedRead, Fetch},
};
use tokio::time::timeout;
use wire::Peer;

use crate::compute;

/// Whom to ask, and about which of their secondaries.
pub type Helpers = BTreeMap<NodeId, (Peer, Vec<Shard>)>;

/// The rows, in order, unless too few helpers answer. They are as unverified as any sliver.
pub async fn rows(
    code: Code,
    stripe: Stripe,
    rows: &[u16],
    helpers: Helpers,
) -> Option<Vec<Bytes>> {
    let layout = stripe.layout(code);
    let mut offered: usize = helpers.values().map(|(_, shards)| shards.len()).sum();
    let ask = |(peer, shards)| ask(peer, DegradedRead { stripe, shards, rows: rows.into() });
    let mut answers: FuturesUnordered<_> = helpers.into_values().map(ask).collect();

    let mut rebuild = Rebuild::new(layout, Axis::Primary, rows.len());
    while rebuild.missing() > 0 {
        if offered < rebuild.missing() {
            return None;
        }
        let (asked, given, symbols) = answers.next().await?;
        offered -= asked;
        for (&shard, symbols) in given.iter().zip(symbols.chunks(rows.len() * layout.symbol_len()))
        {
            rebuild.add(stripe.sliver_on(code, shard), symbols).ok()?;
        }
    }
    let rebuilt = compute(move || redstuff::rebuild(&[rebuild])).await.ok()?.ok()?.pop()?;
    let cut = |(&row, mut bytes): (&u16, Vec<u8>)| {
        bytes.truncate(layout.primary_len(SliverIndex(row)));
        bytes.into()
    };
    Some(rows.iter().zip(rebuilt).map(cut).collect())
}

/// How many shards a helper was asked about, those that it had, and their symbols.
async fn ask(peer: Peer, call: DegradedRead) -> (usize, Vec<Shard>, Bytes) {
    let answer = timeout(Fetch::WITHIN, peer.exchange(&call, vec![])).await;
    let (given, symbols) = answer.ok().and_then(Result::ok).unwrap_or_default();
    (call.shards.len(), given, symbols)
}
