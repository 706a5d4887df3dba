//! Choosing the rates that `--find-rate` tries.

/// The search ends once the highest rate that held is within this factor of one that did not.
const RESOLUTION: f64 = 1.1;

const MOST_TRIALS: u32 = 10;

/// Doubles or halves until it has a rate on each side of the limit, then bisects.
#[derive(Debug, Default)]
pub(crate) struct Search {
    held: Option<f64>,
    failed: Option<f64>,
    trials: u32,
}

impl Search {
    /// Takes one trial's result, and gives the rate of the next.
    pub fn next(&mut self, rate: f64, held: bool) -> Option<f64> {
        *if held { &mut self.held } else { &mut self.failed } = Some(rate);
        self.trials += 1;
        let next = match (self.held, self.failed) {
            (Some(held), Some(failed)) if failed <= held * RESOLUTION => return None,
            (Some(held), Some(failed)) => (held * failed).sqrt(),
            _ if held => rate * 2.0,
            _ => rate / 2.0,
        };
        Some(next.round()).filter(|next| self.trials < MOST_TRIALS && *next != rate)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn tried(first: f64, limit: f64) -> Vec<f64> {
        let mut search = Search::default();
        std::iter::successors(Some(first), |rate| search.next(*rate, *rate <= limit)).collect()
    }

    #[test]
    fn it_comes_within_a_tenth_of_the_limit_in_few_trials() {
        for limit in [700.0, 4_999.0, 5_000.0, 23_456.0, 60_000.0] {
            let tried = tried(5_000.0, limit);
            let best = tried.iter().copied().filter(|rate| *rate <= limit).fold(0.0, f64::max);
            assert!(best * RESOLUTION >= limit && tried.len() <= 8, "{limit}: {tried:?}");
        }
    }

    #[test]
    fn it_gives_up_when_nothing_holds() {
        assert_eq!(tried(5_000.0, 0.0).len(), MOST_TRIALS as usize);
        assert_eq!(tried(4.0, 0.0), [4.0, 2.0, 1.0]);
    }
}
