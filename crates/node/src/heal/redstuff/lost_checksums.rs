//! Getting back the checksums of a column that is lost whole, so that its slivers can be rebuilt
//! from symbols like any others.
//!
//! That takes a decode of each stripe, which is hundreds of times what one shard keeps of it. So
//! the survivors share the stripes, and each decodes its own once for all who ask.

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
};

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use protocol::{
    Axis, Party, RpcError, Shard, ShardSet, Stripe, StripeSet,
    to_node::Gave,
    to_survivor::{DecodeChecksums, DecodedChecksums},
};
use tokio::sync::OnceCell;

use super::gather::{Batch, Job, column, has_helpers};
use crate::{
    Node,
    answer::{Answer, check_shards},
    heal::{availability::AvailabilityMap, grid::DECODERS_TRIED, speeds::Delay},
};

/// Checksums of so many columns are kept, in about 10 MB. In the archive that is twice a survivor's
/// share of a volume, so it doesn't matter how far apart the column's holders are.
const KEPT: usize = 32 << 10;

/// What a survivor has decoded, or is decoding, and how many columns that is for.
#[derive(Default)]
pub struct KeptChecksums(Mutex<(HashMap<Question, Entry>, usize)>);

type Question = (Stripe, Vec<Shard>);
type Entry = Arc<OnceCell<Bytes>>;

impl KeptChecksums {
    fn entry(&self, stripe: Stripe, shards: &[Shard]) -> Entry {
        let (entries, columns) = &mut *self.0.lock();
        if *columns >= KEPT {
            (*entries, *columns) = Default::default();
        }
        let add = || {
            *columns += shards.len().max(1);
            Entry::default()
        };
        entries.entry((stripe, shards.into())).or_insert_with(add).clone()
    }
}

impl Batch<'_> {
    /// For the jobs that lack nothing else. One that gets no answer is left as it was.
    pub async fn ask_for_lost_checksums(&mut self) {
        let code = self.pass.code;
        let answers = join_all(self.jobs.iter().map(|job| self.lost_checksums(job))).await;
        for (job, answer) in self.jobs.iter_mut().zip(answers) {
            let Some((shards, body)) = answer else { continue };
            for (shard, checksums) in shards.into_iter().zip(body.chunks(code.checksums_len())) {
                job.take_checksums(column(code, &job.stripe, shard), checksums);
            }
        }
    }

    /// It asks for every lost column, as their other holders will, so that one decode serves all.
    async fn lost_checksums(&self, job: &Job) -> Option<(Vec<Shard>, Bytes)> {
        let Batch { pass, availability, axis, .. } = *self;
        let (code, stripe) = (pass.code, job.stripe);
        if job.is_done() || pass.is_over() || !has_helpers(code, availability, axis, &stripe) {
            return None;
        }
        let column = |&shard: &Shard| column(code, &stripe, shard);
        let sources = availability.having(axis.other(), stripe.id.number, true);
        let carried = BTreeSet::from_iter(sources.flat_map(|it| &it.1.holding.shards).map(column));
        if job.targets.iter().all(|it| carried.contains(&column(it))) {
            return None;
        }
        let all = (0..code.shards() as u16).map(Shard);
        let columns = BTreeSet::from_iter(all.clone().map(|it| column(&it)));
        let mut slow = availability.slow();
        pass.node
            .healing
            .speeds
            .add_slowest(Delay::Helper, &mut slow, |it| pass.can_do_without(availability, it));
        let call = DecodeChecksums {
            epoch: pass.epoch(),
            stripe,
            caller: pass.me,
            shards: columns.difference(&carried).map(|&it| stripe.shard_of(code, it)).collect(),
            lost: ShardSet::from_iter(self.lost.iter().map(|it| Shard(it as u16))),
            silent: &availability.silent() | &slow,
        };
        let first = Gave::tally(0, &stripe) as usize % code.shards();
        let in_turn = all.cycle().skip(first).take(code.shards());
        let mut refusals = 0;
        for survivor in availability.staying_first(in_turn, |it| !call.silent.contains(it)) {
            let address = availability.address(survivor);
            let peer = pass.node.known.peer(&pass.node.survivors, survivor, address);
            match peer.exchange(&call, vec![]).await {
                Ok((_, body)) => return Some((call.shards.clone(), body)),
                // Neighbours often fail together, and to decode it here would cost far more.
                Err(wire::Error::Unreachable(_)) => {}
                Err(_) => refusals += 1,
            }
            if refusals == DECODERS_TRIED || pass.is_over() {
                break;
            }
        }
        None
    }
}

impl Node {
    pub(crate) async fn decode_checksums(
        self: Arc<Self>,
        call: DecodeChecksums,
        _: Bytes,
        from: Party,
    ) -> Answer<DecodedChecksums> {
        let DecodeChecksums { epoch, stripe, caller, shards, lost, silent } = call;
        if !from.may_act_as(self.known.serial_of(caller)) {
            return Err(RpcError::invalid("the call is in another node's name"));
        }
        let (code, volume) = (self.joined()?.code, stripe.id.volume);
        check_shards(code, &shards)?;
        let decode = async || {
            self.check_root_to_decode(stripe).await?;
            let _memory = self.healing.survivor.memory(stripe.tree_range().end).await?;
            let roster = self.roster_for(volume, epoch, caller).await?;
            let mut availability =
                AvailabilityMap::new(volume, StripeSet::from([stripe.id.number]), roster);
            availability.query_unsettled(&self, &lost, &silent).await;
            let slivers =
                self.decode_whole(&availability, stripe, Axis::Primary, shards.clone()).await?;
            self.counts.decoded_for_holders();
            let checksums = slivers.iter().flat_map(|it| stripe.layout(code).split(&it.bytes).1);
            Ok::<Bytes, RpcError>(checksums.copied().collect())
        };
        let kept = self.healing.checksums.entry(stripe, &shards);
        let checksums = kept.get_or_try_init(decode).await;
        if checksums.is_err() {
            self.healing.survivor.forget_roster(volume).await;
        }
        Ok((DecodedChecksums {}, vec![checksums?.clone()]))
    }
}
