//! Reed-Solomon by one call to the library.

use reed_solomon_simd::engine::DefaultEngine;
use reed_solomon_simd::rate::{HighRateEncoder, RateEncoder};

pub type Symbol = Vec<u8>;

/// Extends `data` to `n` symbols.
pub fn extend(data: &[Symbol], n: usize) -> Vec<Symbol> {
    // The library wants each 64 bytes, and what is left over, as low bytes and then high bytes.
    let split = |block: &[u8]| -> Vec<u8> {
        block.iter().step_by(2).chain(block[1..].iter().step_by(2)).copied().collect()
    };
    let merge = |block: &[u8]| -> Vec<u8> {
        let (low, high) = block.split_at(block.len() / 2);
        low.iter().zip(high).flat_map(|(&low, &high)| [low, high]).collect()
    };
    let (parity, len) = (n - data.len(), data[0].len());
    let mut encoder =
        HighRateEncoder::new(data.len(), parity, len, DefaultEngine::new(), None).unwrap();
    for symbol in data {
        encoder.add_original_shard(symbol.chunks(64).flat_map(split).collect::<Symbol>()).unwrap();
    }
    let encoded = encoder.encode().unwrap();
    let parity = encoded.recovery_iter().map(|symbol| symbol.chunks(64).flat_map(merge).collect());
    data.iter().cloned().chain(parity).collect()
}
