//! The codes' speed on one core. Encode and decode are counted in bytes of payload, `symbols` in
//! bytes of slivers read, and `rebuild` in bytes of slivers rebuilt.

use std::hint::black_box;
use std::time::Duration;

use criterion::{Criterion, Throughput, criterion_group, criterion_main};
use erasure::redstuff::{Rebuild, Source, rebuild, symbols};
use erasure::{Axis, Code, Layout, SliverIndex, WorkerPool};
use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};

/// n, f and the payload's length. At n = 1,000 the symbols are of 2, 2, 6, 32 and 94 bytes.
const SHAPES: [(usize, usize, usize); 7] = [
    (1000, 100, 100),
    (1000, 100, 1_440_000),
    (1000, 100, 4_320_000),
    (1000, 100, 23_040_000),
    (1000, 100, 67_680_000),
    (100, 10, 8_000_000),
    (4, 1, 8_000_000),
];

/// The slivers' worth of one batch of repair work.
const BATCH_BYTES: usize = 4 << 20;

struct Stripe {
    name: String,
    code: Code,
    layout: Layout,
    payload: Vec<u8>,
}

/// Each shape under Red Stuff, and then on the grid if it makes one.
fn stripes() -> impl Iterator<Item = Stripe> {
    SHAPES.into_iter().flat_map(|(n, f, len)| {
        let codes = [("redstuff", Code::red_stuff(n, f)), ("grid", Code::grid(n, f, 5))];
        codes.into_iter().filter_map(move |(name, code)| {
            let (name, code) = (format!("n={n}/{len}/{name}"), code.ok()?);
            Some(Stripe { name, code, layout: code.layout(len), payload: noise(len) })
        })
    })
}

fn noise(len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    bytes
}

/// One index in every n / f, which makes f of them, spread over data and parity.
fn is_lost(code: Code, index: SliverIndex) -> bool {
    usize::from(index.0) % (code.shards() / code.tolerance()) == 0
}

fn measure<T>(
    c: &mut Criterion,
    group: &str,
    name: &str,
    bytes: usize,
    mut run: impl FnMut() -> T,
) {
    let mut group = c.benchmark_group(group);
    group.throughput(Throughput::BytesDecimal(bytes as u64));
    group.bench_function(name, |bencher| bencher.iter(&mut run));
}

/// All that a gateway and the stores do to the bytes: a hash, the slivers, and a CRC of each.
fn encode(c: &mut Criterion) {
    for Stripe { name, code, layout, payload } in stripes() {
        let stored = |index| code.axes().iter().map(|&axis| (axis, index)).collect();
        let lists = Vec::from_iter(code.indices().map(stored));
        let encode = |key| layout.encode(&key, &payload, &lists, WorkerPool::ALONE);
        measure(c, "encode", &name, payload.len(), || encode([0; 32]));
        measure(c, "encode+blake3+crc", &name, payload.len(), || {
            for slivers in encode(blake3::hash(&payload).into()) {
                black_box(crc_fast::crc32_iscsi(&slivers));
            }
        });
    }
}

/// With f systematic primaries missing, or as many as the payload has.
fn decode(c: &mut Criterion) {
    for Stripe { name, code, layout, payload } in stripes() {
        let lists = Vec::from_iter(code.indices().map(|index| vec![(Axis::Primary, index)]));
        let encoded = layout.encode(&[0; 32], &payload, &lists, WorkerPool::ALONE);
        let encoded =
            Vec::from_iter(code.indices().zip(encoded).map(|(i, it)| layout.primary(i, &it)));
        let step = code.quorum().to_read() / code.tolerance();
        let primaries: Vec<_> = code
            .indices()
            .filter(|i| usize::from(i.0) >= code.quorum().to_read() || usize::from(i.0) % step != 0)
            .map(|index| (index, &encoded[usize::from(index.0)][..]))
            .collect();
        measure(c, "decode", &name, payload.len(), || {
            layout.decode(primaries.iter().copied()).unwrap()
        });
    }
}

/// Under Red Stuff a helper serves f lost shards, and a rebuilder makes one lost sliver of each of many stripes.
fn repair(c: &mut Criterion) {
    for Stripe { name, code, layout, .. } in stripes().filter(|it| it.code.bands() == 1) {
        let wanted: Vec<_> = code.indices().filter(|&index| is_lost(code, index)).collect();
        for axis in Axis::BOTH {
            let name = format!("{axis:?}/{name}");
            let len = layout.body_len(axis, SliverIndex(0));
            let count = (BATCH_BYTES / len).clamp(1, 4096);
            let slivers = noise(count * len);
            let sources: Vec<_> =
                slivers.chunks(len).map(|body| Source { layout, body, wanted: &wanted }).collect();
            measure(c, "symbols", &name, slivers.len(), || symbols(axis, &sources));

            let (mut one, symbol) = (Rebuild::new(layout, axis, 1), noise(layout.symbol_len()));
            for helper in code.indices().filter(|&index| !is_lost(code, index)) {
                one.add(helper, &symbol).unwrap();
            }
            let batch = vec![one; count];
            measure(c, "rebuild", &name, slivers.len(), || rebuild(&batch).unwrap());
            measure(c, "rebuild alone", &name, len, || rebuild(&batch[..1]).unwrap());
        }
    }
}

/// The yardstick: `reed-solomon-simd` by itself, in one dimension, with its buffers reused.
fn plain(c: &mut Criterion) {
    for len in [1_440_000, 23_040_000] {
        let (payload, shard) = (noise(len), len / 800);
        let mut encoder = ReedSolomonEncoder::new(800, 200, shard).unwrap();
        measure(c, "plain 800+200/encode", &len.to_string(), len, || {
            payload.chunks(shard).for_each(|row| encoder.add_original_shard(row).unwrap());
            black_box(encoder.encode().unwrap());
        });
        let mut decoder = ReedSolomonDecoder::new(800, 200, shard).unwrap();
        measure(c, "plain 800+200/decode", &len.to_string(), len, || {
            for (i, row) in payload.chunks(shard).enumerate() {
                match i % 8 {
                    0 => decoder.add_recovery_shard(i / 8, row).unwrap(),
                    _ => decoder.add_original_shard(i, row).unwrap(),
                }
            }
            black_box(decoder.decode().unwrap());
        });
    }
}

criterion_group! {
    name = benches;
    config = Criterion::default()
        .sample_size(10)
        .warm_up_time(Duration::from_millis(200))
        .measurement_time(Duration::from_millis(800));
    targets = encode, decode, repair, plain
}
criterion_main!(benches);
