//! Tables of multiples, and sums of their entries.
//!
//! A scalar is written in signed digits of radix `r`, and row `i` of the table of `P` holds
//! `r^i P` times 1 to `r / 2`. So a multiple of `P` is one entry from each row, with no doubling.
//! The entries of a sum are dealt out to all eight lanes, which are added together at the end:
//! no lane is idle, however few sums there are.

use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
use std::array::from_fn;

use curve25519_dalek::Scalar;
use curve25519_dalek::edwards::CompressedEdwardsY;

use super::field::{Elements, LIMBS};
use super::lanes::{self, LANES, Mask};
use super::point::{Addends, Points, encode_all};
use crate::{Sum, Width};

/// Tables are seldom in any cache, so entries are asked for this many additions ahead.
const PREFETCH_STEPS: usize = 4;

/// One lane of [`Addends`]: its fifteen limbs in order, on two cache lines.
#[derive(Clone, Copy)]
#[repr(align(128))]
struct Entry([[u64; LANES]; 2]);

static IDENTITY: Entry = Entry([[1, 0, 0, 0, 0, 1, 0, 0], [0; LANES]]);

/// What to add in one step: eight rows of a table, and a digit for each.
struct Step<'a> {
    rows: &'a [Entry],
    digits: [i8; LANES],
}

pub struct Rows {
    width: Width,
    entries: Vec<Entry>,
}

impl Width {
    fn bits(self) -> usize {
        self as usize
    }

    fn steps(self) -> usize {
        256 / self.bits() / LANES
    }

    fn columns(self) -> usize {
        1 << (self.bits() - 1)
    }
}

impl Rows {
    /// Eight rows are made at a time, one in each lane.
    #[target_feature(enable = "avx512ifma")]
    pub fn new(point: CompressedEdwardsY, width: Width) -> Rows {
        let mut entries = Vec::with_capacity(width.steps() * LANES * width.columns());
        let mut power = Points::decode(point);
        for _ in 0..width.steps() {
            let mut first = power;
            for lane in 0..LANES {
                first = first.blend(1 << lane, &power);
                (0..width.bits()).for_each(|_| power = power.plus(&power));
            }
            let multiples = std::iter::successors(Some(first), |last| Some(last.plus(&first)));
            let multiples: Vec<Points> = multiples.take(width.columns()).collect();
            let columns: Vec<_> = Addends::all(&multiples).iter().map(|it| scatter(it)).collect();
            for lane in 0..LANES {
                entries.extend(columns.iter().map(|column| column[lane]));
            }
        }
        Rows { width, entries }
    }

    /// The steps that add up to `scalar` times the point.
    fn steps(&self, scalar: &Scalar) -> impl Iterator<Item = Step<'_>> {
        let digits = signed_digits(scalar, self.width);
        let groups = self.entries.chunks_exact(LANES * self.width.columns()).enumerate();
        groups.map(move |(step, rows)| Step { rows, digits: digits.as_chunks().0[step] })
    }
}

/// Lowest first, each at least `-r / 2` and below `r / 2`. A higher one has `r` taken from it, and
/// carries one into the next. A scalar is below 2^253, so its last digit never carries.
fn signed_digits(scalar: &Scalar, width: Width) -> [i8; 64] {
    let (mut digits, bytes) = ([0; 64], scalar.as_bytes());
    let mut carry = 0;
    let mut recode = |unsigned: u8| {
        let digit = i32::from(unsigned) + carry;
        carry = (digit + width.columns() as i32) >> width.bits();
        (digit - (carry << width.bits())) as i8
    };
    for (i, byte) in bytes.iter().enumerate() {
        match width {
            Width::Narrow => {
                (digits[2 * i], digits[2 * i + 1]) = (recode(byte & 15), recode(byte >> 4))
            }
            Width::Wide => digits[i] = recode(*byte),
        }
    }
    digits
}

#[target_feature(enable = "avx512ifma")]
fn scatter(addends: &Addends) -> [Entry; LANES] {
    let limbs = [addends.y_plus_x.0, addends.y_minus_x.0, addends.xy_2d.0];
    let limb = |place: usize| limbs.as_flattened().get(place).copied().unwrap_or(lanes::splat(0));
    let lines = [0, LANES].map(|first| lanes::transpose(from_fn(|word| limb(first + word))));
    from_fn(|lane| Entry([lanes::store(lines[0][lane]), lanes::store(lines[1][lane])]))
}

impl Step<'_> {
    /// For the digit's magnitude.
    #[inline]
    fn entry(&self, lane: usize) -> &Entry {
        match usize::from(self.digits[lane].unsigned_abs()) {
            0 => &IDENTITY,
            magnitude => &self.rows[lane * (self.rows.len() / LANES) + magnitude - 1],
        }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn prefetch(&self) {
        for lane in 0..LANES {
            let Entry([first, second]) = self.entry(lane);
            _mm_prefetch::<_MM_HINT_T1>(first.as_ptr().cast());
            _mm_prefetch::<_MM_HINT_T1>(second.as_ptr().cast());
        }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn gather(&self) -> Addends {
        let mut lines = [[lanes::splat(0); LANES]; 2];
        let mut negative = 0;
        for (lane, digit) in self.digits.iter().enumerate() {
            let Entry([first, second]) = self.entry(lane);
            (lines[0][lane], lines[1][lane]) = (lanes::load(first), lanes::load(second));
            negative |= Mask::from(*digit < 0) << lane;
        }
        let limbs = [lanes::transpose(lines[0]), lanes::transpose(lines[1])];
        let part = |number: usize| Elements(limbs.as_flattened().as_chunks::<LIMBS>().0[number]);
        Addends { y_plus_x: part(0), y_minus_x: part(1), xy_2d: part(2) }.negated_in(negative)
    }
}

#[target_feature(enable = "avx512ifma")]
pub fn sums(sums: &[Sum]) -> Vec<CompressedEdwardsY> {
    let length = |sum: &Sum| sum.iter().map(|(_, table)| table.0.width.steps()).sum();
    let mut steps = Vec::with_capacity(sums.iter().map(length).sum());
    sums.as_flattened().iter().for_each(|(scalar, table)| steps.extend(table.0.steps(scalar)));

    steps.iter().take(PREFETCH_STEPS).for_each(|step| step.prefetch());
    let (mut due, mut ahead) = (steps.iter(), steps.iter().skip(PREFETCH_STEPS));
    let mut totals = Vec::with_capacity(sums.len());
    for sum in sums {
        let mut total = Points::identity();
        for step in due.by_ref().take(length(sum)) {
            if let Some(later) = ahead.next() {
                later.prefetch();
            }
            total = total.plus_addends(&step.gather());
        }
        totals.push(total);
    }

    // Each sum goes from eight lanes to four, two and one, and they stay in order.
    for _ in 0..LANES.ilog2() {
        let halved = |pair: &[Points]| pair[0].neighbours_added(&pair[pair.len() - 1]);
        totals = totals.chunks(2).map(halved).collect();
    }
    let mut encodings = encode_all(&totals);
    encodings.truncate(sums.len());
    encodings
}
