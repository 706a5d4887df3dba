//! Processors other than x86-64, on which there are no tables.

use std::convert::Infallible;

use curve25519_dalek::EdwardsPoint;
use curve25519_dalek::edwards::CompressedEdwardsY;

use crate::{Sum, Width};

pub fn is_supported() -> bool {
    false
}

pub struct Table(Infallible);

impl Table {
    pub fn new(_: &EdwardsPoint, _: Width) -> Option<Table> {
        None
    }
}

pub fn sums(sums: &[Sum]) -> Vec<CompressedEdwardsY> {
    sums.iter().map(|[(_, table), _]| match table.0 {}).collect()
}
