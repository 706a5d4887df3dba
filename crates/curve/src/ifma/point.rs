//! Points of the curve `-x^2 + y^2 = 1 + d x^2 y^2`, eight at a time.
//!
//! The addition is that of RFC 8032, section 5.1.4. It is complete: it holds for any two points of
//! the curve, be they equal, opposite or of small order, and never makes `z` zero.

use curve25519_dalek::edwards::CompressedEdwardsY;

use super::field::{Elements, Limbs, invert_all};
use super::lanes::{LANES, Mask};

/// `-121665 / 121666`.
const D: Limbs =
    [0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff];

/// `2^((p - 1) / 4)`.
const ROOT_OF_MINUS_ONE: Limbs =
    [0x61b274a0ea0b0, 0x0d5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d];

/// The point `(x / z, y / z)` in each lane, with `t = xy / z`.
#[derive(Clone, Copy)]
pub struct Points {
    x: Elements,
    y: Elements,
    z: Elements,
    t: Elements,
}

/// Points in the form that is quickest to add.
pub struct Addends {
    pub y_plus_x: Elements,
    pub y_minus_x: Elements,
    pub xy_2d: Elements,
}

impl Addends {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn new(x: &Elements, y: &Elements, xy: &Elements) -> Addends {
        let xy_2d = xy.plus(xy).times(&Elements::splat(D));
        Addends { y_plus_x: y.plus(x), y_minus_x: y.minus(x), xy_2d }
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn all(points: &[Points]) -> Vec<Addends> {
        affine(points).iter().map(|(x, y)| Addends::new(x, y, &x.times(y))).collect()
    }

    /// The opposite of `(x, y)` is `(-x, y)`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn negated_in(&self, mask: Mask) -> Addends {
        Addends {
            y_plus_x: self.y_plus_x.blend(mask, &self.y_minus_x),
            y_minus_x: self.y_minus_x.blend(mask, &self.y_plus_x),
            xy_2d: self.xy_2d.blend(mask, &self.xy_2d.negated()),
        }
    }
}

impl Points {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn identity() -> Points {
        let (zero, one) = (Elements::small(0), Elements::small(1));
        Points { x: zero, y: one, z: one, t: zero }
    }

    /// The same point in every lane, as in RFC 8032, section 5.1.3. The encoding must be a point's.
    #[target_feature(enable = "avx512ifma")]
    pub fn decode(encoding: CompressedEdwardsY) -> Points {
        let (y, one) = (Elements::decode(&encoding.0), Elements::small(1));
        let (u, v) = (y.times(&y).minus(&one), y.times(&y).times(&Elements::splat(D)).plus(&one));
        let is_root = |x: &Elements| x.times(x).times(&v).encode() == u.encode();
        let mut x = u.times(&v).power_p58().times(&u);
        if !is_root(&x) {
            x = x.times(&Elements::splat(ROOT_OF_MINUS_ONE));
        }
        assert!(is_root(&x), "only points are decoded");
        if x.encode()[0][0] & 1 != encoding.0[31] >> 7 {
            x = x.negated();
        }
        Points { x, y, z: one, t: x.times(&y) }
    }

    #[target_feature(enable = "avx512ifma")]
    pub fn plus(&self, other: &Points) -> Points {
        self.plus_scaled(&Addends::new(&other.x, &other.y, &other.t), &self.z.times(&other.z))
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn plus_addends(&self, other: &Addends) -> Points {
        self.plus_scaled(other, &self.z)
    }

    /// `z` is the product of both sides' `z`. The letters are the RFC's.
    #[target_feature(enable = "avx512ifma")]
    fn plus_scaled(&self, other: &Addends, z: &Elements) -> Points {
        let a = self.y.minus(&self.x).times(&other.y_minus_x);
        let b = self.y.plus(&self.x).times(&other.y_plus_x);
        let c = self.t.times(&other.xy_2d);
        let d = z.plus(z);
        let (e, f, g, h) = (b.minus(&a), d.minus(&c), d.plus(&c), b.plus(&a));
        Points { x: e.times(&f), y: g.times(&h), z: f.times(&g), t: e.times(&h) }
    }

    /// Of the sixteen points of `self` and then `other`, the sum of each pair of neighbours.
    #[target_feature(enable = "avx512ifma")]
    pub fn neighbours_added(&self, other: &Points) -> Points {
        let (x, y) = (self.x.unzip(&other.x), self.y.unzip(&other.y));
        let (z, t) = (self.z.unzip(&other.z), self.t.unzip(&other.t));
        Points { x: x.0, y: y.0, z: z.0, t: t.0 }.plus(&Points { x: x.1, y: y.1, z: z.1, t: t.1 })
    }

    /// With the lanes in `mask` taken from `other`.
    #[target_feature(enable = "avx512ifma")]
    pub fn blend(&self, mask: Mask, other: &Points) -> Points {
        Points {
            x: self.x.blend(mask, &other.x),
            y: self.y.blend(mask, &other.y),
            z: self.z.blend(mask, &other.z),
            t: self.t.blend(mask, &other.t),
        }
    }
}

#[target_feature(enable = "avx512ifma")]
fn affine(all: &[Points]) -> Vec<(Elements, Elements)> {
    let mut inverses: Vec<Elements> = all.iter().map(|points| points.z).collect();
    invert_all(&mut inverses);
    let divided = all.iter().zip(&inverses);
    divided.map(|(points, inverse)| (points.x.times(inverse), points.y.times(inverse))).collect()
}

/// Every lane's `y`, with the lowest bit of its `x` on top: RFC 8032, section 5.1.2.
#[target_feature(enable = "avx512ifma")]
pub fn encode_all(all: &[Points]) -> Vec<CompressedEdwardsY> {
    let mut encodings = Vec::with_capacity(LANES * all.len());
    for (x, y) in &affine(all) {
        for (x, mut y) in x.encode().into_iter().zip(y.encode()) {
            y[31] |= x[0] << 7;
            encodings.push(CompressedEdwardsY(y));
        }
    }
    encodings
}
