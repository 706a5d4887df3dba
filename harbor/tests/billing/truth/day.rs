//! A date that can be counted from and saved. No account runs into another year.

use std::fmt;
use std::ops::Add;

use jiff::ToSpan;
use jiff::civil::date;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Day {
    pub year: i16,
    after_new_year: i64,
}

impl Day {
    pub fn new(year: i16, month: i8, day: i8) -> Day {
        Day { year, after_new_year: i64::from(date(year, month, day).day_of_year()) - 1 }
    }
}

impl Add<i64> for Day {
    type Output = Day;

    fn add(self, days: i64) -> Day {
        Day { after_new_year: self.after_new_year + days, ..self }
    }
}

impl fmt::Display for Day {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}", date(self.year, 1, 1) + self.after_new_year.days())
    }
}

impl fmt::Debug for Day {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{self}")
    }
}
