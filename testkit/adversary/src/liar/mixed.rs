//! The liar that cannot be learned: it keeps to one tactic for a spell, then to another, and in
//! some spells draws a new one for every message.

use std::time::Duration;

use ledgerline_protocol::{Address, Message, Timestamp};
use rand::RngExt;

use super::out_of_step::OutOfStep;
use super::wire::Wire;
use super::{LiarKind, Tactic};

const SPELL_MS: std::ops::Range<u64> = 50..1_000;

pub struct Mixed {
    tactics: Vec<Box<dyn Tactic>>,
    /// The tactic for this spell, if it has just one.
    chosen: Option<usize>,
    spell_ends: Timestamp,
}

impl Mixed {
    pub fn new(out_of_step: OutOfStep) -> Mixed {
        let tactic = |kind| match kind {
            LiarKind::Restless => None,
            LiarKind::OutOfStep => Some(Box::new(out_of_step) as Box<dyn Tactic>),
            _ => Some(kind.tactic()),
        };
        let tactics = LiarKind::ALL.into_iter().filter_map(tactic).collect();
        Mixed { tactics, chosen: None, spell_ends: Timestamp::default() }
    }

    fn tactic(&mut self, wire: &mut Wire) -> &mut dyn Tactic {
        let drawn = wire.dice.random_range(0..self.tactics.len());
        if wire.now >= self.spell_ends {
            self.spell_ends = wire.now + Duration::from_millis(wire.dice.random_range(SPELL_MS));
            self.chosen = (!wire.one_in(3)).then_some(drawn);
        }
        &mut *self.tactics[self.chosen.unwrap_or(drawn)]
    }
}

impl Tactic for Mixed {
    fn hear(&mut self, wire: &mut Wire, from: Address, message: &mut Message) {
        self.tactic(wire).hear(wire, from, message);
    }

    fn tell(&mut self, wire: &mut Wire, to: Address, message: Message) {
        self.tactic(wire).tell(wire, to, message);
    }
}
