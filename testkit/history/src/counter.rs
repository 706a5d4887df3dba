//! Which adds a value of a counter can be made of.

use std::collections::BTreeSet;

use crate::Dependency;
use crate::graph::{Graph, Node, Span};

/// Every subset of this many adds is tried. Of more, only the least and greatest sums are.
const SEARCHED_ADDS: usize = 12;

/// For each amount, whether all subsets with the wanted sum hold it (`Some(true)`), none does
/// (`Some(false)`), or that is not known. `None` if no subset has that sum.
pub(crate) fn explain(amounts: &[i64], wanted: i128) -> Option<Vec<Option<bool>>> {
    if amounts.len() > SEARCHED_ADDS {
        let range = amounts.iter().fold(Sums::default(), |sums, amount| sums.with(*amount));
        return (range.debits..=range.credits).contains(&wanted).then(|| vec![None; amounts.len()]);
    }
    // The index of each sum is its subset, as a bit mask.
    let mut sums = vec![0];
    for amount in amounts {
        let without = sums.len();
        sums.extend_from_within(..);
        sums[without..].iter_mut().for_each(|sum| *sum += i128::from(*amount));
    }
    let subsets = (0..sums.len()).filter(|subset| sums[*subset] == wanted);
    let (in_all, in_any) =
        subsets.map(|subset| (subset, subset)).reduce(|a, b| (a.0 & b.0, a.1 | b.1))?;
    let verdict = |bit: usize| (in_all & bit == in_any & bit).then_some(in_all & bit != 0);
    Some((0..amounts.len()).map(|index| verdict(1 << index)).collect())
}

#[derive(Clone, Copy, Default)]
struct Sums {
    debits: i128,
    credits: i128,
}

impl Sums {
    fn with(self, amount: i64) -> Sums {
        let amount = i128::from(amount);
        Sums { debits: self.debits + amount.min(0), credits: self.credits + amount.max(0) }
    }
}

/// An add that did, or may have, taken effect.
#[derive(Clone, Copy)]
pub(crate) struct Add {
    pub amount: i64,
    pub span: Span,
    /// Its transaction, if that certainly took effect.
    pub node: Option<Node>,
}

pub(crate) struct CounterRead {
    pub id: u64,
    pub seen: i128,
    /// It holds every add that ended before this span, and none that started after it.
    pub span: Span,
    /// Its transaction, if that certainly took effect.
    pub node: Option<Node>,
}

/// Orders each read among the adds where its value allows only one order, and returns the reads
/// whose value allows none.
pub(crate) fn place_reads<'a>(
    key: &'a str,
    mut adds: Vec<Add>,
    mut reads: Vec<CounterRead>,
    graph: &mut Graph<'a>,
) -> Vec<CounterRead> {
    adds.sort_by_key(|add| add.span.start_us);
    reads.sort_by_key(|read| read.span.start_us);
    let mut started_sums = vec![Sums::default()];
    for (index, add) in adds.iter().enumerate() {
        started_sums.push(started_sums[index].with(add.amount));
    }
    let mut by_end = Vec::from_iter(0..adds.len());
    by_end.sort_by_key(|index| adds[*index].span.end_us);
    let mut by_end = by_end.into_iter().peekable();
    let mut not_ended = BTreeSet::from_iter(0..adds.len());
    let mut ended = Sums::default();

    reads.retain(|read| {
        while let Some(index) = by_end.next_if(|add| adds[*add].span.end_us < read.span.start_us) {
            not_ended.remove(&index);
            ended = ended.with(adds[index].amount);
        }
        let started = adds.partition_point(|add| add.span.start_us <= read.span.end_us);
        let concurrent = not_ended.range(..started).take(SEARCHED_ADDS + 1);
        let concurrent: Vec<Add> = concurrent.map(|index| adds[*index]).collect();
        let possible = if concurrent.len() > SEARCHED_ADDS {
            let Sums { debits, credits } = started_sums[started];
            (debits + ended.credits..=credits + ended.debits).contains(&read.seen)
        } else {
            let rest = read.seen.saturating_sub(ended.debits + ended.credits);
            place_among(key, read.node, rest, &concurrent, graph)
        };
        !possible
    });
    reads
}

fn place_among<'a>(
    key: &'a str,
    reader: Option<Node>,
    wanted: i128,
    adds: &[Add],
    graph: &mut Graph<'a>,
) -> bool {
    let amounts: Vec<i64> = adds.iter().map(|add| add.amount).collect();
    let Some(verdicts) = explain(&amounts, wanted) else { return false };
    for (add, included) in adds.iter().zip(verdicts) {
        match (add.node, reader, included) {
            (Some(add), Some(reader), Some(true)) => {
                graph.order(add, reader, Dependency::Wrote(key));
            }
            (Some(add), Some(reader), Some(false)) => {
                graph.order(reader, add, Dependency::Missed(key));
            }
            _ => {}
        }
    }
    true
}
