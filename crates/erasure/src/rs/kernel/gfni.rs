//! The kernel for x86-64 with AVX-512 and GFNI (Ice Lake, Zen 4 and later).
//!
//! Multiplying by a constant is linear over GF(2), so it is a 16 × 16 matrix of bits: four 8 × 8
//! matrices, each of which GFNI applies to a byte in one step. A split block is one register, and its
//! product is two such instructions. The tables take 16 KiB, where the portable kernel's take 8 MiB.

#![allow(unsafe_code)]

use std::arch::x86_64::*;
use std::array::from_fn;
use std::mem::transmute;

use reed_solomon_simd::engine::tables::{self, ExpLog};

use super::{Kernel, Log};
use crate::rs::tile::{BLOCK, Block};

/// The 8 × 8 matrices that take: low byte to low, high to high, high to low, and low to high.
type Matrices = [u64; 4];

/// Exists only on a processor that has the instructions.
pub struct Gfni {
    /// For each value of a factor's low byte, and of its high byte. The factor's own are their sum.
    matrices: [[Matrices; 256]; 2],
}

impl Gfni {
    pub fn detect() -> Option<Gfni> {
        let able = is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512vbmi")
            && is_x86_feature_detected!("gfni");
        able.then(|| Gfni {
            matrices: [0, 8].map(|shift| from_fn(|b| matrices((b << shift) as u16))),
        })
    }
}

fn matrices(factor: u16) -> Matrices {
    let ExpLog { exp, log } = tables::get_exp_log();
    let images: [u16; 16] = from_fn(|bit| tables::mul(factor, log[1 << bit], exp, log));
    // Byte 7 − i of a matrix selects the input bits whose sum is output bit i.
    let matrix = |from: usize, to: usize| {
        let selects =
            |i: usize| (0..8).map(|j| (images[from + j] >> (to + i) & 1) << j).sum::<u16>();
        u64::from_be_bytes(from_fn(|i| selects(i) as u8))
    };
    [matrix(0, 0), matrix(8, 8), matrix(8, 0), matrix(0, 8)]
}

impl Kernel for Gfni {
    fn split(&self, blocks: &mut [Block]) {
        // SAFETY: `detect` found the instructions.
        unsafe { permute(blocks, from_fn(|i| (i % 32 * 2 + i / 32) as u8)) }
    }

    fn merge(&self, blocks: &mut [Block]) {
        // SAFETY: `detect` found the instructions.
        unsafe { permute(blocks, from_fn(|i| (i % 2 * 32 + i / 2) as u8)) }
    }

    fn add(&self, sum: &mut [Block], term: &[Block]) {
        // SAFETY: `detect` found the instructions.
        unsafe { add(sum, term) }
    }

    fn scale(&self, blocks: &mut [Block], factor: Log) {
        let factor = tables::get_exp_log().exp[usize::from(factor)];
        // SAFETY: `detect` found the instructions.
        unsafe { self.multiply(blocks, factor.into()) }
    }

    fn interpolate(&self, rows: &mut [Block], width: usize, first: usize, used: usize) {
        // SAFETY: `detect` found the instructions.
        unsafe { self.transform::<INTERPOLATE>(rows, width, first, first + used) }
    }

    fn evaluate(&self, rows: &mut [Block], width: usize, first: usize, wanted: usize) {
        // SAFETY: `detect` found the instructions.
        unsafe { self.transform::<EVALUATE>(rows, width, first, first + wanted) }
    }
}

const INTERPOLATE: bool = true;
const EVALUATE: bool = false;

impl Gfni {
    /// Goes depth first, so that all but the outermost steps find their rows in the first-level
    /// cache, and two levels at a time, which halves the loads and stores. Skips points from `end` on.
    ///
    /// The factor for the rows from point p on, at distance 2^j, is the value at p of the polynomial
    /// that vanishes on the first 2^j points. In the field's Cantor basis that is just p >> j.
    #[target_feature(enable = "avx512f,avx512vbmi,gfni")]
    fn transform<const WAY: bool>(
        &self,
        rows: &mut [Block],
        width: usize,
        first: usize,
        end: usize,
    ) {
        let count = 1usize << (rows.len().ilog2() - width.ilog2());
        debug_assert_eq!(rows.len(), count * width);
        let parts = match count.ilog2() {
            0 => return,
            levels if levels % 2 == 1 => 2,
            _ => 4,
        };
        let distance = count / parts;
        let inner = |rows: &mut [Block]| {
            let starts = (first..end).step_by(distance);
            for (part, first) in rows.chunks_exact_mut(distance * width).zip(starts) {
                self.transform::<WAY>(part, width, first, end);
            }
        };
        if WAY == INTERPOLATE && distance > 1 {
            inner(rows);
        }
        match parts {
            2 => self.one_level::<WAY>(rows, first >> distance.ilog2()),
            _ => self.two_levels::<WAY>(rows, first >> distance.ilog2()),
        }
        if WAY == EVALUATE && distance > 1 {
            inner(rows);
        }
    }

    #[target_feature(enable = "avx512f,avx512vbmi,gfni")]
    fn one_level<const WAY: bool>(&self, rows: &mut [Block], factor: usize) {
        let factor = self.factor(factor);
        let (left, right) = rows.split_at_mut(rows.len() / 2);
        for (a, b) in left.iter_mut().zip(right) {
            let (x, y) = factor.butterfly::<WAY>(load(a), load(b));
            (*a, *b) = (block(x), block(y));
        }
    }

    #[target_feature(enable = "avx512f,avx512vbmi,gfni")]
    fn two_levels<const WAY: bool>(&self, rows: &mut [Block], factor: usize) {
        let (left, right) = (self.factor(factor), self.factor(factor + 2));
        let across = self.factor(factor / 2);
        let quarter = rows.len() / 4;
        let (a, rest) = rows.split_at_mut(quarter);
        let (b, rest) = rest.split_at_mut(quarter);
        let (c, d) = rest.split_at_mut(quarter);
        for (((a, b), c), d) in a.iter_mut().zip(b).zip(c).zip(d) {
            let (mut w, mut x, mut y, mut z) = (load(a), load(b), load(c), load(d));
            if WAY == INTERPOLATE {
                ((w, x), (y, z)) = (left.butterfly::<WAY>(w, x), right.butterfly::<WAY>(y, z));
            }
            ((w, y), (x, z)) = (across.butterfly::<WAY>(w, y), across.butterfly::<WAY>(x, z));
            if WAY == EVALUATE {
                ((w, x), (y, z)) = (left.butterfly::<WAY>(w, x), right.butterfly::<WAY>(y, z));
            }
            (*a, *b, *c, *d) = (block(w), block(x), block(y), block(z));
        }
    }

    #[target_feature(enable = "avx512f,avx512vbmi,gfni")]
    fn multiply(&self, blocks: &mut [Block], factor: usize) {
        let factor = self.factor(factor);
        for each in blocks {
            *each = block(factor.times(load(each)));
        }
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512vbmi,gfni")]
    fn factor(&self, factor: usize) -> Factor {
        let ([low, high], [low_byte, high_byte]) = (&self.matrices, (factor as u16).to_le_bytes());
        let vector = |m: &Matrices| _mm256_set_epi64x(m[3] as _, m[2] as _, m[1] as _, m[0] as _);
        let (low, high) = (&low[usize::from(low_byte)], &high[usize::from(high_byte)]);
        let all = _mm512_castsi256_si512(_mm256_xor_si256(vector(low), vector(high)));
        let halves =
            |a, b| _mm512_permutexvar_epi64(_mm512_setr_epi64(a, a, a, a, b, b, b, b), all);
        Factor { straight: halves(0, 1), crossed: halves(2, 3) }
    }
}

/// A constant's matrices, laid over the halves of a split block as it is, and with its halves swapped.
#[derive(Clone, Copy)]
struct Factor {
    straight: __m512i,
    crossed: __m512i,
}

impl Factor {
    #[inline]
    #[target_feature(enable = "avx512f,avx512vbmi,gfni")]
    fn times(self, x: __m512i) -> __m512i {
        let swapped = _mm512_shuffle_i64x2::<0b01_00_11_10>(x, x);
        _mm512_xor_si512(
            _mm512_gf2p8affine_epi64_epi8::<0>(x, self.straight),
            _mm512_gf2p8affine_epi64_epi8::<0>(swapped, self.crossed),
        )
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512vbmi,gfni")]
    fn butterfly<const WAY: bool>(self, x: __m512i, y: __m512i) -> (__m512i, __m512i) {
        if WAY == INTERPOLATE {
            let y = _mm512_xor_si512(x, y);
            (_mm512_xor_si512(x, self.times(y)), y)
        } else {
            let x = _mm512_xor_si512(x, self.times(y));
            (x, _mm512_xor_si512(x, y))
        }
    }
}

#[target_feature(enable = "avx512f,avx512vbmi")]
fn permute(blocks: &mut [Block], sources: [u8; BLOCK]) {
    for each in blocks {
        *each = block(_mm512_permutexvar_epi8(load(&sources), load(each)));
    }
}

#[target_feature(enable = "avx512f")]
fn add(sum: &mut [Block], term: &[Block]) {
    for (sum, term) in sum.iter_mut().zip(term) {
        *sum = block(_mm512_xor_si512(load(sum), load(term)));
    }
}

#[inline(always)]
fn load(block: &Block) -> __m512i {
    // SAFETY: both are 64 bytes, and any bits are valid in either.
    unsafe { transmute(*block) }
}

#[inline(always)]
fn block(vector: __m512i) -> Block {
    // SAFETY: both are 64 bytes, and any bits are valid in either.
    unsafe { transmute(vector) }
}
