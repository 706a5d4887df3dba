//! Which lines may share a transaction. Replicas judge only its net effect, so a line must not be saved
//! beside one that would hide its fault, or make up for it.

use std::collections::{BTreeMap, HashMap, HashSet};

use ledgerline_client::{Charter, Client, Key, Kind, ShardId, limits};
use ledgerline_protocol::MemberTerms;

use super::lines::{Line, table_of};

/// How many of the first `lines` can be saved together only if each could be in its turn. It is from 1
/// to `most`. While a consortium `is_loading`, a record replaces none.
pub fn unrelated<'a>(
    lines: &'a [Line],
    most: usize,
    client: &'a Client,
    is_loading: bool,
) -> usize {
    // A version that is about to govern may be the one that judges them.
    let (chain, governing) = (client.charter(), client.charter().at(client.now()).version());
    let under = |charter: &'a Charter| {
        let Some(author) = charter.in_good_standing(client.member()) else { return 1 };
        let (writes, written, needed, keys) = Default::default();
        let mut batch = Batch { charter, author, writes, written, needed, keys };
        let is_one_add = |line: &&Line| line.counter().is_none_or(|it| it.instalments() == 0);
        let is_admitted = |line: &&'a Line| {
            net(line.writes()).is_some_and(|it| batch.admit(&it, line.only_puts() && !is_loading))
        };
        lines.iter().take(most).take_while(is_one_add).take_while(is_admitted).count()
    };
    chain.chain().take_while(|it| it.version() >= governing).map(under).min().unwrap_or(1).max(1)
}

/// One write for each key, as replicas would see a line by itself. `None` if they would deny its amounts.
fn net(writes: Vec<(&str, Option<i64>)>) -> Option<Vec<(&str, Option<i64>)>> {
    let mut net = BTreeMap::new();
    for (key, amount) in writes {
        let sum = match (net.get(key), amount) {
            (Some(Some(sum)), Some(amount)) => Some(amount.checked_add(*sum)?),
            (None, _) | (Some(None), None) => amount,
            _ => return None,
        };
        net.insert(key, sum);
    }
    let fits = net.values().flatten().all(|it| (-limits::AMOUNT..=limits::AMOUNT).contains(it));
    fits.then(|| net.into_iter().collect())
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Way {
    /// With the sign of its amount.
    Add(i64),
    /// By a line that [only puts](Line::only_puts).
    Put,
    Other,
}

struct Batch<'a> {
    charter: &'a Charter,
    author: &'a MemberTerms,
    /// How each key was last written.
    writes: HashMap<&'a str, Way>,
    /// The tables of those keys, and the tables that their rules look at.
    written: HashSet<&'a str>,
    needed: HashSet<&'a str>,
    /// How many of those keys each shard has.
    keys: HashMap<ShardId, usize>,
}

impl<'a> Batch<'a> {
    fn admit(&mut self, writes: &[(&'a str, Option<i64>)], only_puts: bool) -> bool {
        let way = |amount: &Option<i64>| match amount {
            Some(amount) => Way::Add(amount.signum()),
            None if only_puts => Way::Put,
            None => Way::Other,
        };
        let written = HashSet::from_iter(writes.iter().map(|(key, _)| table_of(key)));
        let needed = HashSet::from_iter(written.iter().flat_map(|table| self.needs(table)));
        let is_apart = self.fits(writes)
            && self.balances(writes)
            && !writes.iter().any(|(key, amount)| self.is_hidden(key, way(amount)))
            && written.is_disjoint(&self.needed)
            && needed.is_disjoint(&self.written);
        self.writes.extend(writes.iter().map(|(key, amount)| (*key, way(amount))));
        self.written.extend(written);
        self.needed.extend(needed);
        is_apart
    }

    /// Counts their keys, and says whether each shard still has room for the batch's mark.
    fn fits(&mut self, writes: &[(&str, Option<i64>)]) -> bool {
        let new = writes.iter().filter(|(key, _)| !self.writes.contains_key(key));
        let mut shards =
            new.filter_map(|(key, _)| Some(self.charter.locate(&Key::from(*key)).ok()?.shard));
        shards.all(|shard| {
            let keys = self.keys.entry(shard).or_default();
            *keys += 1;
            *keys < limits::PART_KEYS
        })
    }

    /// The tables that a write to `table` consults, or must move money in.
    fn needs(&self, table: &str) -> impl Iterator<Item = &'a str> {
        let terms = self.charter.terms().tables.iter().find(|terms| terms.name() == table);
        let keys = terms
            .into_iter()
            .flat_map(|it| it.consults.values().chain(it.transfer.iter().map(|it| &it.from)));
        keys.map(|key| table_of(key))
    }

    fn balances(&self, writes: &[(&str, Option<i64>)]) -> bool {
        let mut sums = HashMap::<&str, i128>::new();
        for (key, amount) in writes {
            if let Some(amount) = amount
                && self.charter.locate(&Key::from(*key)).is_ok_and(|it| it.kind() == Kind::ZeroSum)
            {
                *sums.entry(table_of(key)).or_default() += i128::from(*amount);
            }
        }
        sums.values().all(|sum| *sum == 0)
    }

    /// Whether it would replace, or be set against, an earlier write that might not be allowed.
    fn is_hidden(&self, key: &str, way: Way) -> bool {
        let is_free = || {
            self.charter.locate(&Key::from(key)).is_ok_and(|it| {
                it.may_write(self.author) && !it.has_rules() && it.kind() != Kind::WriteOnce
            })
        };
        match (self.writes.get(key), way) {
            (None, _) => false,
            (Some(Way::Add(earlier)), Way::Add(sign)) if *earlier == sign => false,
            (Some(Way::Add(_)), Way::Add(_)) | (Some(Way::Put), Way::Put) => !is_free(),
            _ => true,
        }
    }
}
