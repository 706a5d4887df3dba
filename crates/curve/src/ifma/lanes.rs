//! Moving 64-bit words into, out of and between the eight lanes of a vector.

use std::arch::x86_64::*;

pub const LANES: usize = 8;

/// One bit for each lane, the first lane's lowest.
pub type Mask = __mmask8;

#[inline]
#[target_feature(enable = "avx512ifma")]
pub fn splat(word: u64) -> __m512i {
    _mm512_set1_epi64(word as i64)
}

#[inline]
#[target_feature(enable = "avx512ifma")]
pub fn load(words: &[u64; LANES]) -> __m512i {
    let word = |lane: usize| words[lane] as i64;
    _mm512_setr_epi64(word(0), word(1), word(2), word(3), word(4), word(5), word(6), word(7))
}

#[inline]
#[target_feature(enable = "avx512ifma")]
pub fn store(vector: __m512i) -> [u64; LANES] {
    let (low, high) = (_mm512_castsi512_si256(vector), _mm512_extracti64x4_epi64::<1>(vector));
    [
        _mm256_extract_epi64::<0>(low) as u64,
        _mm256_extract_epi64::<1>(low) as u64,
        _mm256_extract_epi64::<2>(low) as u64,
        _mm256_extract_epi64::<3>(low) as u64,
        _mm256_extract_epi64::<0>(high) as u64,
        _mm256_extract_epi64::<1>(high) as u64,
        _mm256_extract_epi64::<2>(high) as u64,
        _mm256_extract_epi64::<3>(high) as u64,
    ]
}

/// Of the sixteen words of `a` and then `b`, those in even places and those in odd ones.
#[inline]
#[target_feature(enable = "avx512ifma")]
pub fn unzip(a: __m512i, b: __m512i) -> (__m512i, __m512i) {
    (
        _mm512_permutex2var_epi64(a, load(&[0, 2, 4, 6, 8, 10, 12, 14]), b),
        _mm512_permutex2var_epi64(a, load(&[1, 3, 5, 7, 9, 11, 13, 15]), b),
    )
}

/// Unzipping all 64 words rotates the six bits of each one's place by one. Three times over, that
/// swaps its row and its column.
#[inline]
#[target_feature(enable = "avx512ifma")]
pub fn transpose(mut rows: [__m512i; LANES]) -> [__m512i; LANES] {
    for _ in 0..3 {
        let before = rows;
        for pair in 0..LANES / 2 {
            (rows[pair], rows[LANES / 2 + pair]) = unzip(before[2 * pair], before[2 * pair + 1]);
        }
    }
    rows
}
