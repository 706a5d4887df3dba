//! What makes terms a charter, and the indexes that are built while checking it.

use std::collections::HashSet;

use super::{
    Charter, Level, MemberTerms, ReplicaTerms, Seated, ShardTerms, Terms, Timing, UnknownLevel,
};
use crate::quorum::REPLICAS;
use crate::{MemberId, Mistake, Party, PublicKey, ReplicaId, ShardId, TableId, limits, table};

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum CharterError {
    #[error("the charter is not well-formed: {0}")]
    Syntax(String),
    #[error("the charter has no {0}, or too many")]
    Count(&'static str),
    #[error("\"{0}\" is not a name: use letters, digits, '-', '_' and '.'")]
    Name(String),
    #[error("the name \"{0}\" is too long: a member's may have {most} bytes", most = limits::NAME_BYTES)]
    LongName(String),
    #[error("the charter uses the name \"{0}\" twice")]
    RepeatedName(String),
    #[error("the key of {0} is also someone else's")]
    RepeatedKey(String),
    #[error("{0} was expelled, and its key is retired with it. Give the member a new one")]
    ExpelledKey(String),
    #[error("the key of {0} is one that anyone can sign for")]
    WeakKey(String),
    #[error("the exchange key of {0} is one that gives anyone its shared secrets")]
    WeakExchangeKey(ReplicaId),
    #[error("replica {0} is run by \"{1}\", who is not a member")]
    UnknownOperator(ReplicaId, String),
    #[error("{1} has two seats in shard {0}, so one dishonest member would be two faults")]
    TwoSeats(u16, String),
    #[error("table {0}: {1}")]
    Table(String, Mistake),
    #[error("the charter's timing needs every entry above 0, and the grace below close_after_ms")]
    Timing,
    #[error("levels begin at 1")]
    LevelZero,
    #[error("`loading` needs level 2")]
    Loading,
    #[error(transparent)]
    Level(#[from] UnknownLevel),
    #[error("the threshold must be at least 1, and no more than the members that are not expelled")]
    Threshold,
    #[error("`voters` needs level 3")]
    VotersTooSoon,
    #[error("\"{0}\" is among the voters, but is not listed as a member, or has been expelled")]
    UnknownVoter(String),
    #[error("there must be 3 voters or more, or one alone could make a change or block it")]
    FewVoters,
    #[error(
        "a threshold of {threshold} lets half of the {voters} voters, or fewer, rewrite every right. Make it {least} to \
         {most}"
    )]
    LowThreshold { threshold: usize, voters: usize, least: usize, most: usize },
    #[error(
        "a threshold of {threshold} lets a tenth of the {voters} voters, or any one, block every change. Make it {least} \
         to {most}"
    )]
    HighThreshold { threshold: usize, voters: usize, least: usize, most: usize },
    #[error("{0} is not one of the charter's voters, so its signature cannot be on a change")]
    NotAVoter(String),
    #[error("\"{0}\" is expelled, but is not listed as a member")]
    UnknownExpelled(String),
    #[error("\"{0}\" is running off, but is not listed as a member, or has been expelled")]
    UnknownRunningOff(String),
    #[error(
        "`running_off` has no effect, since no table's rule asks whether a member `is running off`"
    )]
    IdleRunningOff,
    #[error("these terms succeed another charter, and count only as a link of its chain")]
    NotFounding,
    #[error("it does not name the charter in force as its predecessor")]
    Superseded,
    #[error("a new charter must {0}")]
    Succession(&'static str),
    #[error("the signature under key {0} is bad, is repeated, or is not a member's")]
    Endorsement(String),
    #[error("{signed} members have signed, and it takes {needed}")]
    TooFewSignatures { signed: usize, needed: usize },
    #[error("its first epoch is past, too near, or too far off")]
    Notice,
    #[error("nothing proves that the change was committed")]
    Uncommitted,
}

impl CharterError {
    /// It names the setting, and quotes no line: a file of secrets is easily given in place of another.
    pub fn in_toml(text: &str, error: &toml::de::Error) -> CharterError {
        let before = error.span().and_then(|span| text.get(..span.start));
        let line = before.map(|before| {
            let start = before.rsplit('\n').next().unwrap_or_default();
            let setting = start.trim_start().split_once(" = ").filter(|(name, _)| is_name(name));
            let setting = setting.map(|(name, _)| format!(", `{name}`")).unwrap_or_default();
            let (line, column) = (before.matches('\n').count() + 1, start.chars().count() + 1);
            format!("line {line}, column {column}{setting}: ")
        });
        CharterError::Syntax(line.unwrap_or_default() + &without_value(error.message()))
    }
}

/// Serde quotes a value that it did not expect, and that may be a password.
pub(super) fn without_value(message: &str) -> String {
    let complaints = ["invalid type", "invalid value", "unknown variant"];
    match complaints.iter().find(|it| message.starts_with(**it)) {
        Some(complaint) => {
            let expected = message.rfind(", expected ").map_or("", |at| &message[at..]);
            format!("{complaint}{expected}")
        }
        None => message.into(),
    }
}

pub(crate) fn is_name(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|b| b.is_ascii_alphanumeric() || b"-_.".contains(&b))
}

/// This is slow, so it leaves out the keys that an `earlier` charter has passed.
fn refuse_weak_keys(terms: &Terms, earlier: Option<&Charter>) -> Result<(), CharterError> {
    let is_weak = |key: &PublicKey| earlier.and_then(|it| it.party(key)).is_none() && key.is_weak();
    if let Some(member) = terms.members.iter().find(|it| is_weak(&it.key)) {
        return Err(CharterError::WeakKey(member.name.clone()));
    }
    let shards = (0..=u16::MAX).map(ShardId).zip(&terms.shards);
    let mut seats = shards.flat_map(|(id, shard)| id.replicas().zip(&shard.replicas));
    let weak = seats.find(|(_, it)| is_weak(&it.key));
    weak.map_or(Ok(()), |(replica, _)| Err(CharterError::WeakKey(replica.to_string())))
}

impl Charter {
    /// A founding charter. Later ones come only from [`amended`](Self::amended).
    pub fn new(terms: Terms) -> Result<Charter, CharterError> {
        if terms.succeeds.is_some() || !terms.births.is_empty() || !terms.splits.is_empty() {
            Err(CharterError::NotFounding)
        } else {
            Charter::index(terms)
        }
    }

    pub(crate) fn index(terms: Terms) -> Result<Charter, CharterError> {
        Charter::index_after(None, terms)
    }

    pub(super) fn index_after(
        earlier: Option<&Charter>,
        terms: Terms,
    ) -> Result<Charter, CharterError> {
        for (what, count, most) in [
            ("members", terms.members.len(), u16::MAX.into()),
            ("shards", terms.shards.len(), limits::SHARDS),
            (
                "founding shards",
                terms.shards.len().saturating_sub(terms.births.len()),
                limits::SHARDS,
            ),
        ] {
            if !(1..=most).contains(&count) {
                return Err(CharterError::Count(what));
            }
        }
        let Timing { epoch_ms, close_after_ms, grace_ms, skew_ms, retention_epochs } = terms.timing;
        if [epoch_ms, grace_ms, skew_ms, retention_epochs].contains(&0)
            || grace_ms >= close_after_ms
        {
            return Err(CharterError::Timing);
        }
        if terms.level < Level::FIRST {
            return Err(CharterError::LevelZero);
        }
        if terms.loading && terms.level < Level::SECOND {
            return Err(CharterError::Loading);
        }
        refuse_weak_keys(&terms, earlier)?;
        let (tables, table_ids, shards, regions, members, parties) = Default::default();
        let seated = Seated { version: terms.version, begins: terms.begins() };
        let mut charter = Charter {
            terms: terms.clone(),
            begins: terms.begins(),
            rekeyed_at: terms.begins(),
            seated: vec![seated; terms.shards.len() * REPLICAS],
            origin: None,
            expelled: vec![false; terms.members.len()],
            running_off: vec![false; terms.members.len()],
            tables,
            table_ids,
            shards,
            regions,
            members,
            parties,
        };
        for (number, member) in terms.members.iter().enumerate() {
            charter.add_member(MemberId(number as u16), member)?;
        }
        terms.expelled.iter().try_for_each(|name| charter.expel(name))?;
        terms.running_off.iter().try_for_each(|name| charter.run_off(name))?;
        charter.check_voters()?;
        if !(1..=charter.parties.len()).contains(&terms.threshold.into()) {
            return Err(CharterError::Threshold);
        }
        for (number, shard) in terms.shards.iter().enumerate() {
            charter.add_shard(ShardId(number as u16), shard)?;
        }
        charter.check_exchange_keys()?;
        charter.tables = table::compile(&terms)?;
        let names = charter.tables.iter().map(|table| table.name.clone());
        charter.table_ids = names.zip((0..=u16::MAX).map(TableId)).collect();
        Ok(charter)
    }

    fn add_member(&mut self, id: MemberId, member: &MemberTerms) -> Result<(), CharterError> {
        if let Some(bad) = [&member.name, &member.role].into_iter().find(|name| !is_name(name)) {
            return Err(CharterError::Name(bad.clone()));
        }
        if self.members.insert(member.name.clone(), id).is_some() {
            return Err(CharterError::RepeatedName(member.name.clone()));
        }
        self.add_key(member.key, Party::Member(id), &member.name)
    }

    fn expel(&mut self, name: &str) -> Result<(), CharterError> {
        let member = self.member_named(name).ok_or(CharterError::UnknownExpelled(name.into()))?;
        self.expelled[usize::from(member.0)] = true;
        self.parties.remove(&self.terms.members[usize::from(member.0)].key);
        Ok(())
    }

    fn run_off(&mut self, name: &str) -> Result<(), CharterError> {
        let member = self.member_named(name).filter(|it| self.in_good_standing(*it).is_some());
        let member = member.ok_or(CharterError::UnknownRunningOff(name.into()))?;
        self.running_off[usize::from(member.0)] = true;
        Ok(())
    }

    fn add_key(&mut self, key: PublicKey, party: Party, name: &str) -> Result<(), CharterError> {
        match self.parties.insert(key, party) {
            Some(_) => Err(CharterError::RepeatedKey(name.to_owned())),
            None => Ok(()),
        }
    }

    fn add_shard(&mut self, id: ShardId, shard: &ShardTerms) -> Result<(), CharterError> {
        if !is_name(&shard.region) {
            return Err(CharterError::Name(shard.region.clone()));
        }
        let mut operators = HashSet::new();
        for (replica, ReplicaTerms { operator, key, .. }) in id.replicas().zip(&shard.replicas) {
            if self
                .member_named(operator)
                .and_then(|member| self.in_good_standing(member))
                .is_none()
            {
                return Err(CharterError::UnknownOperator(replica, operator.clone()));
            }
            if !operators.insert(operator) {
                return Err(CharterError::TwoSeats(id.0, operator.clone()));
            }
            self.add_key(*key, Party::Replica(replica), &replica.to_string())?;
        }
        self.shards.push(id);
        match self.regions.iter_mut().find(|(name, _)| *name == shard.region) {
            Some(_) if self.terms.parent_of(id).is_some() => {}
            Some((_, shards)) => shards.push(id),
            None => self.regions.push((shard.region.clone(), vec![id])),
        }
        Ok(())
    }

    fn check_exchange_keys(&self) -> Result<(), CharterError> {
        let mut seen = HashSet::new();
        for replica in self.replicas() {
            let key = self.replica(replica).exchange_key;
            if key.is_weak() {
                return Err(CharterError::WeakExchangeKey(replica));
            }
            if !seen.insert(key) {
                return Err(CharterError::RepeatedKey(replica.to_string()));
            }
        }
        Ok(())
    }
}
