//! Bills under the [trade tables](crate::trade_tables): debits that race for the last of a purse's credit.

use std::collections::BTreeMap;

use ledgerline_protocol::{CreditRound, Draft, Entry, Fields, Key, MemberId, Write};

use crate::CREDIT_LIMIT;
use crate::dice::Dice;

/// The seeds in every second stretch of this length have bills among their operations.
pub const FIRST_TRADING_SEED: u64 = 500_000_000_000;

pub fn trades(seed: u64) -> bool {
    (seed / FIRST_TRADING_SEED) % 2 == 1
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Cheat {
    /// It joins its round, however little of the budget is left.
    Join,
    /// It states more headroom than there is.
    Inflate,
    /// It says that the bill which it replaces had another serial.
    Misquote,
    /// It moves less than its bill says.
    Underpay,
}

pub struct Bill {
    key: Key,
    payer: String,
    amount: i128,
    cheat: Option<Cheat>,
    pub seen: BTreeMap<Key, Entry>,
}

impl Bill {
    pub fn draw(dice: &mut Dice, key: Key, payer: MemberId, is_hostile: bool) -> Bill {
        let cheats = [Cheat::Join, Cheat::Join, Cheat::Inflate, Cheat::Misquote, Cheat::Underpay];
        let cheat = (is_hostile && dice.chance(0.8)).then(|| dice.pick(&cheats));
        let (payer, amount) = (format!("m{}", payer.0), dice.pick(&[5, 20, 20, 39, 70]));
        Bill { key, payer, amount, cheat, seen: BTreeMap::new() }
    }

    /// The bill that it replaces, and its payer's purse, round and debits.
    pub fn keys(&self) -> [Key; 4] {
        let of_payer = |table| Key::from(format!("{table}/{}", self.payer));
        [self.key.clone(), of_payer("purse"), of_payer("purse.round"), of_payer("purse.debits")]
    }

    fn fields(&self, key: &Key) -> Option<Fields<'_>> {
        if let Entry::Record { value, .. } = &self.seen[key] { Fields::of(value) } else { None }
    }

    fn total(&self, key: &Key) -> i128 {
        if let Entry::Counter { total, .. } = self.seen[key] { total } else { 0 }
    }

    /// As a client does, it joins the round at first, and begins one if it has to try again.
    pub fn draft(&self, attempt: u32) -> Draft {
        let ([bill, purse, round, debits], mut draft) = (self.keys(), Draft::default());
        let text = |serial| format!("payer={} amount={} serial={serial}", self.payer, self.amount);
        let mut serial =
            self.fields(&bill).and_then(|old| old.number::<u64>("serial")).unwrap_or(0);
        draft.read(bill.clone(), &self.seen[&bill]);
        if self.cheat == Some(Cheat::Misquote) && serial > 0 {
            serial += 7;
            draft.held.insert(bill.clone(), text(serial).into());
        }
        draft.writes.insert(bill, Write::Put(text(serial + 1).into()));
        let moved = self.amount as i64 - i64::from(self.cheat == Some(Cheat::Underpay));
        draft
            .writes
            .extend([(purse.clone(), Write::Add(-moved)), ("purse/m7".into(), Write::Add(moved))]);

        let headroom =
            self.fields(&round).and_then(|it| it.number("headroom")).unwrap_or(CREDIT_LIMIT);
        let balance = match self.cheat {
            Some(Cheat::Inflate) => 0,
            _ if self.cheat == Some(Cheat::Join)
                || attempt == 0 && 5 * self.amount <= 2 * headroom =>
            {
                draft.read(round.clone(), &self.seen[&round]);
                return draft;
            }
            _ => self.total(&purse),
        };
        let (debited, headroom) =
            (self.total(&debits) + self.amount, balance + CREDIT_LIMIT - self.amount);
        draft.writes.insert(
            round,
            Write::Put(CreditRound { debited, headroom, limit: CREDIT_LIMIT }.to_value()),
        );
        draft.read(debits.clone(), &self.seen[&debits]);
        draft
    }
}
