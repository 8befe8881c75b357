//! MD5's compression (RFC 1321) of sixteen streams at once, one in each lane of AVX-512's vectors.

#![allow(unsafe_code)]

use std::{
    arch::{asm, x86_64::*},
    array::from_fn,
    mem::transmute,
};

use super::{Block, LANES, Words};

/// Exists only on a processor that has the instructions.
pub struct Kernel {
    sines: [u32; 64],
}

impl Kernel {
    pub fn detect() -> Option<Kernel> {
        let sine = |step: usize| ((step as f64 + 1.0).sin().abs() * 2f64.powi(32)) as u32;
        is_x86_feature_detected!("avx512f").then(|| Kernel { sines: from_fn(sine) })
    }

    /// # Panics
    /// If any input is shorter than the first.
    pub fn compress(&self, states: &mut [Words; LANES], inputs: [&[Block]; LANES]) {
        // SAFETY: `detect` found the instructions.
        unsafe { compress(&self.sines, states, inputs) }
    }
}

#[target_feature(enable = "avx512f")]
fn compress(sines: &[u32; 64], states: &mut [Words; LANES], inputs: [&[Block]; LANES]) {
    let state: [[u32; LANES]; 4] = from_fn(|word| from_fn(|lane| states[lane][word]));
    // SAFETY: any bits are a vector.
    let mut state: [__m512i; 4] = unsafe { transmute(state) };
    for at in 0..inputs[0].len() {
        let mut words = [_mm512_setzero_si512(); LANES];
        for (row, input) in words.iter_mut().zip(&inputs) {
            _mm_prefetch::<_MM_HINT_T0>(input.as_ptr().wrapping_add(at + 4).cast());
            // SAFETY: the same.
            *row = unsafe { transmute::<Block, __m512i>(input[at]) };
        }
        transpose(&mut words);
        let [mut a, mut b, mut c, mut d] = state;
        macro_rules! step {
            ($a:ident $b:ident $c:ident $d:ident, $mix:literal, $word:ident, $i:expr, $shift:literal) => {
                let known = _mm512_add_epi32(words[$word($i) % 16], _mm512_set1_epi32(sines[$i] as i32));
                let mut early = _mm512_add_epi32($a, known);
                // SAFETY: it does nothing. Without it the compiler moves those sums onto the critical path.
                unsafe { asm!("/* {0} */", inout(zmm_reg) early, options(pure, nomem, nostack)) };
                let sum = _mm512_add_epi32(early, _mm512_ternarylogic_epi32::<$mix>($d, $b, $c));
                $a = _mm512_add_epi32($b, _mm512_rol_epi32::<$shift>(sum));
            };
        }
        // `$mix` is the round's function, as a truth table of d, b and c.
        macro_rules! round {
            ($mix:literal, $word:expr, [$s0:literal $s1:literal $s2:literal $s3:literal], $($i:literal)*) => {
                let word = $word;
                $(
                    step!(a b c d, $mix, word, $i, $s0);
                    step!(d a b c, $mix, word, $i + 1, $s1);
                    step!(c d a b, $mix, word, $i + 2, $s2);
                    step!(b c d a, $mix, word, $i + 3, $s3);
                )*
            };
        }
        round!(0xb8, |i: usize| i, [7 12 17 22], 0 4 8 12);
        round!(0xca, |i: usize| 5 * i + 1, [5 9 14 20], 16 20 24 28);
        round!(0x96, |i: usize| 3 * i + 5, [4 11 16 23], 32 36 40 44);
        round!(0x65, |i: usize| 7 * i, [6 10 15 21], 48 52 56 60);
        for (word, more) in state.iter_mut().zip([a, b, c, d]) {
            *word = _mm512_add_epi32(*word, more);
        }
    }
    // SAFETY: any bits are numbers.
    let state: [[u32; LANES]; 4] = unsafe { transmute(state) };
    *states = from_fn(|lane| from_fn(|word| state[word][lane]));
}

/// From a vector for each block, to one for each of the blocks' words.
#[inline]
#[target_feature(enable = "avx512f")]
fn transpose(rows: &mut [__m512i; LANES]) {
    let mut next = *rows;
    for i in [0, 2, 4, 6, 8, 10, 12, 14] {
        next[i] = _mm512_unpacklo_epi32(rows[i], rows[i + 1]);
        next[i + 1] = _mm512_unpackhi_epi32(rows[i], rows[i + 1]);
    }
    for i in [0, 4, 8, 12] {
        for j in 0..2 {
            rows[i + 2 * j] = _mm512_unpacklo_epi64(next[i + j], next[i + j + 2]);
            rows[i + 2 * j + 1] = _mm512_unpackhi_epi64(next[i + j], next[i + j + 2]);
        }
    }
    for i in [0, 1, 2, 3, 8, 9, 10, 11] {
        next[i] = _mm512_shuffle_i32x4::<0x88>(rows[i], rows[i + 4]);
        next[i + 4] = _mm512_shuffle_i32x4::<0xdd>(rows[i], rows[i + 4]);
    }
    for i in 0..8 {
        rows[i] = _mm512_shuffle_i32x4::<0x88>(next[i], next[i + 8]);
        rows[i + 8] = _mm512_shuffle_i32x4::<0xdd>(next[i], next[i + 8]);
    }
}
