//! Integers modulo `p = 2^255 - 19`, eight at a time.

use std::arch::x86_64::*;

use super::lanes::{self, LANES, Mask, splat};

pub const LIMBS: usize = 5;

/// The number `limbs[0] + limbs[1] 2^51 + ... + limbs[4] 2^204`.
pub type Limbs = [u64; LIMBS];

const LOW_51_BITS: u64 = (1 << 51) - 1;
const P: Limbs = [LOW_51_BITS - 18, LOW_51_BITS, LOW_51_BITS, LOW_51_BITS, LOW_51_BITS];

/// An element of the field in each lane, as [`Limbs`].
///
/// **Every limb is below 2^52**, since the multiplier ignores higher bits. That is the only
/// invariant: each operation accepts any such limbs, and ends with [`carried`] to restore it.
#[derive(Clone, Copy)]
pub struct Elements(pub [__m512i; LIMBS]);

/// Moves what each limb has beyond 51 bits into the next, and the last one's into the first, as
/// `2^255 = 19`. Any 64-bit limbs carry less than 2^13, and so end below `2^51 + 19 * 2^13`.
#[inline]
#[target_feature(enable = "avx512ifma")]
pub fn carried(wide: [__m512i; LIMBS]) -> Elements {
    let kept = |limb: usize| _mm512_and_si512(wide[limb], splat(LOW_51_BITS));
    let carry = |limb: usize| _mm512_srli_epi64::<51>(wide[limb]);
    Elements([
        _mm512_madd52lo_epu64(kept(0), carry(4), splat(19)),
        _mm512_add_epi64(kept(1), carry(0)),
        _mm512_add_epi64(kept(2), carry(1)),
        _mm512_add_epi64(kept(3), carry(2)),
        _mm512_add_epi64(kept(4), carry(3)),
    ])
}

/// The element that a product's ten columns stand for. Column `i` is worth `2^(51 i)`, and holds
/// `low[i] + 2 high[i]`: the multiplier splits a product at bit 52, one above a limb's width.
///
/// Each of those is at most five halves of products, each below 2^52. So a column is below
/// `15 * 2^52`, and one column with 19 times another is below `300 * 2^52 < 2^61`.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn reduced(low: [__m512i; 2 * LIMBS], high: [__m512i; 2 * LIMBS]) -> Elements {
    let column = |i: usize| _mm512_add_epi64(low[i], doubled(high[i]));
    let mut wide = [splat(0); LIMBS];
    for (i, limb) in wide.iter_mut().enumerate() {
        *limb = _mm512_add_epi64(column(i), times_19(column(LIMBS + i)));
    }
    carried(wide)
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn doubled(words: __m512i) -> __m512i {
    _mm512_add_epi64(words, words)
}

/// For words below 2^59. Rotating them is the same as shifting, but the compiler does not turn it
/// back into a 64-bit multiplication, which is slower.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn times_19(words: __m512i) -> __m512i {
    let thrice = _mm512_add_epi64(words, doubled(words));
    _mm512_add_epi64(_mm512_rol_epi64::<4>(words), thrice)
}

impl Elements {
    /// The same number in every lane.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn splat(limbs: Limbs) -> Elements {
        carried([
            splat(limbs[0]),
            splat(limbs[1]),
            splat(limbs[2]),
            splat(limbs[3]),
            splat(limbs[4]),
        ])
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn small(number: u64) -> Elements {
        Elements::splat([number, 0, 0, 0, 0])
    }

    /// A little-endian number in every lane. Its highest bit is ignored.
    #[target_feature(enable = "avx512ifma")]
    pub fn decode(bytes: &[u8; 32]) -> Elements {
        let bit = |place: usize| u64::from(bytes[place / 8] >> (place % 8) & 1);
        Elements::splat(std::array::from_fn(|limb| (0..51).map(|i| bit(51 * limb + i) << i).sum()))
    }

    /// Each lane's least residue, in little-endian order.
    #[target_feature(enable = "avx512ifma")]
    pub fn encode(&self) -> [[u8; 32]; LANES] {
        let limbs = carried(self.0).0.map(|limb| lanes::store(limb));
        std::array::from_fn(|lane| least_residue(limbs.map(|limb| limb[lane])))
    }

    /// The sums are below 2^53.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn plus(&self, other: &Elements) -> Elements {
        let mut wide = self.0;
        for (limb, other) in wide.iter_mut().zip(&other.0) {
            *limb = _mm512_add_epi64(*limb, *other);
        }
        carried(wide)
    }

    /// Adds `4p`, whose limbs are between 2^52 and 2^53, so that none goes below zero.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn minus(&self, other: &Elements) -> Elements {
        let mut wide = self.0;
        for (i, limb) in wide.iter_mut().enumerate() {
            *limb = _mm512_sub_epi64(_mm512_add_epi64(*limb, splat(4 * P[i])), other.0[i]);
        }
        carried(wide)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn negated(&self) -> Elements {
        Elements::small(0).minus(self)
    }

    #[inline(never)]
    #[target_feature(enable = "avx512ifma")]
    pub fn times(&self, other: &Elements) -> Elements {
        let (mut low, mut high) = ([splat(0); 2 * LIMBS], [splat(0); 2 * LIMBS]);
        for i in 0..LIMBS {
            for j in 0..LIMBS {
                low[i + j] = _mm512_madd52lo_epu64(low[i + j], self.0[i], other.0[j]);
                high[i + j + 1] = _mm512_madd52hi_epu64(high[i + j + 1], self.0[i], other.0[j]);
            }
        }
        reduced(low, high)
    }

    /// The columns of `self.times(self)`, from 15 products instead of 25: those of two different
    /// limbs are made once and doubled.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn square(&self) -> Elements {
        let (mut low, mut high) = ([splat(0); 2 * LIMBS], [splat(0); 2 * LIMBS]);
        for i in 0..LIMBS {
            for j in 0..i {
                low[i + j] = _mm512_madd52lo_epu64(low[i + j], self.0[i], self.0[j]);
                high[i + j + 1] = _mm512_madd52hi_epu64(high[i + j + 1], self.0[i], self.0[j]);
            }
        }
        for i in 0..2 * LIMBS {
            (low[i], high[i]) = (doubled(low[i]), doubled(high[i]));
        }
        for (i, limb) in self.0.iter().enumerate() {
            low[2 * i] = _mm512_madd52lo_epu64(low[2 * i], *limb, *limb);
            high[2 * i + 1] = _mm512_madd52hi_epu64(high[2 * i + 1], *limb, *limb);
        }
        reduced(low, high)
    }

    /// Raised to the power `2^count`. One copy, since the code is as cold as the tables.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma")]
    pub fn squared(&self, count: u32) -> Elements {
        let mut power = *self;
        for _ in 0..count {
            power = power.square();
        }
        power
    }

    /// Raised to the power `(p - 5) / 8 = 2^252 - 3`, from which inverses and roots are made.
    #[target_feature(enable = "avx512ifma")]
    pub fn power_p58(&self) -> Elements {
        // The exponent of `ones_n` is `2^n - 1`.
        let ones_2 = self.squared(1).times(self);
        let ones_4 = ones_2.squared(2).times(&ones_2);
        let ones_5 = ones_4.squared(1).times(self);
        let ones_10 = ones_5.squared(5).times(&ones_5);
        let ones_20 = ones_10.squared(10).times(&ones_10);
        let ones_40 = ones_20.squared(20).times(&ones_20);
        let ones_50 = ones_40.squared(10).times(&ones_10);
        let ones_100 = ones_50.squared(50).times(&ones_50);
        let ones_200 = ones_100.squared(100).times(&ones_100);
        let ones_250 = ones_200.squared(50).times(&ones_50);
        ones_250.squared(2).times(self)
    }

    /// Raised to the power `p - 2 = 8 (p - 5) / 8 + 3`.
    #[target_feature(enable = "avx512ifma")]
    pub fn inverse(&self) -> Elements {
        self.power_p58().squared(3).times(&self.squared(1).times(self))
    }

    /// With the lanes in `mask` taken from `other`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn blend(&self, mask: Mask, other: &Elements) -> Elements {
        let mut limbs = self.0;
        for (limb, other) in limbs.iter_mut().zip(&other.0) {
            *limb = _mm512_mask_blend_epi64(mask, *limb, *other);
        }
        Elements(limbs)
    }

    /// See [`lanes::unzip`].
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn unzip(&self, other: &Elements) -> (Elements, Elements) {
        let (mut even, mut odd) = (*self, *self);
        for i in 0..LIMBS {
            (even.0[i], odd.0[i]) = lanes::unzip(self.0[i], other.0[i]);
        }
        (even, odd)
    }
}

/// Inverts them all for the price of one inversion, by Montgomery's trick. None may be zero.
#[target_feature(enable = "avx512ifma")]
pub fn invert_all(all: &mut [Elements]) {
    let mut products_before = Vec::with_capacity(all.len());
    let mut product = Elements::small(1);
    for elements in all.iter() {
        products_before.push(product);
        product = product.times(elements);
    }
    let mut inverse = product.inverse();
    for (elements, before) in all.iter_mut().zip(&products_before).rev() {
        (*elements, inverse) = (inverse.times(before), inverse.times(elements));
    }
}

/// Limbs that were just [`carried`] make a number below `2p`, so `p` is taken away once or not at
/// all: once if adding 19 reaches 2^255, and then by adding 19 and dropping that bit.
fn least_residue(mut limbs: Limbs) -> [u8; 32] {
    let mut carry = 19 * limbs.iter().fold(19, |carry, limb| (limb + carry) >> 51);
    for limb in &mut limbs {
        (*limb, carry) = ((*limb + carry) & LOW_51_BITS, (*limb + carry) >> 51);
    }
    let mut bytes = [0; 32];
    for (i, word) in bytes.as_chunks_mut().0.iter_mut().enumerate() {
        *word = (limbs[i] >> (13 * i) | limbs[i + 1] << (51 - 13 * i)).to_le_bytes();
    }
    bytes
}
