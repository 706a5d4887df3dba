//! One host's part in a run that several hosts offer together.
//!
//! They never talk to each other. Each draws the same job from the seed, keeps its own share of it,
//! and goes by the wall clock.

use std::fmt::{self, Display, Formatter};
use std::str::FromStr;

/// Written `I/N`, with `I` from 1 to `N`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Slice {
    pub(crate) number: u16,
    pub(crate) of: u16,
}

impl Slice {
    pub(crate) const WHOLE: Slice = Slice { number: 1, of: 1 };

    /// Every `N`th of `all`.
    pub(crate) fn take<T>(self, all: Vec<T>) -> Vec<T> {
        all.into_iter().skip(usize::from(self.number - 1)).step_by(self.of.into()).collect()
    }
}

impl FromStr for Slice {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Slice, &'static str> {
        let numbers = text.split_once('/').and_then(|(i, n)| i.parse().ok().zip(n.parse().ok()));
        let slice = numbers.map(|(number, of)| Slice { number, of });
        slice
            .filter(|slice| (1..=slice.of).contains(&slice.number))
            .ok_or("it must be from 1/N to N/N")
    }
}

impl Display for Slice {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.number, self.of)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_slices_take_everything_once() {
        let take = |text: &str| text.parse::<Slice>().unwrap().take((0..5).collect());
        assert_eq!([take("1/3"), take("2/3"), take("3/3")], [vec![0, 3], vec![1, 4], vec![2]]);
        assert!(
            ["0/3", "4/3", "1/0", "1", "a/b"].iter().all(|text| text.parse::<Slice>().is_err())
        );
    }
}
