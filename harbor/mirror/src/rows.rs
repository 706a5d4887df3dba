//! What a claim or a link is as rows of `schema.sql`.
//!
//! Other members wrote these records. No value that passes Harbor's rules may be one that a database refuses, or
//! its author could stop this member's mirror for good.

use std::collections::{BTreeMap, HashSet};

use ledgerline_client::{Charter, Fields, Key, Snapshot};
use ledgerline_harbor::{
    Cents, ClaimId, Dated, Error, Line, LineRuling, Link, Record, Referral, Source, Version,
    is_date, lacks_gift, opened, origin, traces,
};
use ledgerline_sql::{Connection, IfTaken, Table};
use serde_json::{Value, json};

use crate::receipts::{RECEIPTS, UNKNOWN, pending_row};
use crate::stamps::Stamped;
use crate::{Obstacle, locked};

/// Where text that no rule checks is cut off. PostgreSQL cannot index much more.
const TEXT_CHARACTERS: usize = 256;

const CLAIMS: Table = Table { name: "claims", key: "claim" };
const LINES: Table = Table { name: "lines", key: "claim, line" };
const LATER_CLAIMS: Table = Table { name: "later_claims", key: "claim" };
const RULINGS: Table = Table { name: "rulings", key: "claim" };
const PAYMENTS: Table = Table { name: "payments", key: "record" };
const LINKS: Table = Table { name: "links", key: "record" };
const WRITES: Table = Table { name: "writes", key: "claim, record, transaction_id" };
const UNREADABLE: Table = Table { name: "unreadable", key: "record" };

/// Each row is an object, with the same columns as the others of its table.
#[derive(Default)]
pub(crate) struct Rows(BTreeMap<Table, Vec<Value>>);

/// The record by which a changed one is mirrored: a status or a refund by its claim, and a link by itself.
pub(crate) fn subject(changed: Key) -> Key {
    let changed = traces::link_of(&changed).unwrap_or(changed);
    ClaimId::from_key(&changed).map_or(changed, |id| id.claim_key())
}

/// Money on its way, for a claim.
struct Movement<'a> {
    record: Key,
    at: String,
    sender: &'a str,
    receiver: &'a str,
    cents: i64,
}

impl Rows {
    pub async fn read(snapshot: &Snapshot, subject: &Key) -> Result<Rows, crate::Error> {
        let mut rows = Rows::default();
        // This comes first, so that a gift which arrives meanwhile leaves no rows under the stored key for good.
        let vault = snapshot.vault();
        let is_hospital =
            vault.hides_names() && snapshot.client().role() == Some(ledgerline_harbor::HOSPITAL);
        if is_hospital && lacks_gift(vault, subject).await? {
            rows.add_unreadable(subject.as_str(), locked::NO_GIFT.into());
        }
        match rows.add_subject(snapshot, subject).await {
            Ok(()) => {}
            Err(Error::Ledger(error)) => return Err(error.into()),
            // It would never be read again, so the mirror waits for the key.
            Err(Error::Locked(why)) if why.is_ours_to_mend() => {
                return Err(Obstacle::Locked(why).into());
            }
            Err(flaw) => rows.add_unreadable(subject.as_str(), flaw.to_string()),
        }
        Ok(rows)
    }

    fn add_unreadable(&mut self, record: &str, why: String) {
        self.add(UNREADABLE, json!({ "record": record, "why": why }));
    }

    pub fn merge(mut self, other: Rows) -> Rows {
        for (table, rows) in other.0 {
            self.0.entry(table).or_default().extend(rows);
        }
        self
    }

    pub async fn store(self, connection: &mut Connection) -> Result<(), crate::Error> {
        for (table, mut rows) in self.0 {
            // One record's stored key can be what another's is revealed as, and PostgreSQL takes no key twice at once.
            let mut keys = HashSet::new();
            rows.retain(|row| {
                keys.insert(Vec::from_iter(table.key.split(", ").map(|it| row[it].clone())))
            });
            let if_taken =
                if matches!(table, WRITES | RECEIPTS) { IfTaken::Skip } else { IfTaken::Update };
            connection.insert(table, &rows, if_taken).await?;
        }
        Ok(())
    }

    /// Notes who wrote what was read. `shown` gives the key of the claim's record in a table, as members know it.
    fn add_writes(&mut self, source: Stamped, id: &ClaimId, shown: impl Fn(&str) -> String) {
        for (key, stamp) in source.into_stamps() {
            let record = shown(key.as_str().split('/').next().unwrap_or_default());
            let (claim, transaction) = (id.claim_key(), stamp.id.to_string());
            self.add(
                WRITES,
                json!({ "claim": claim.as_str(), "record": record, "transaction_id": transaction }),
            );
            self.add(RECEIPTS, pending_row(&key, stamp));
        }
    }

    fn add(&mut self, table: Table, row: Value) {
        self.0.entry(table).or_default().push(row);
    }

    async fn add_subject(&mut self, snapshot: &Snapshot, subject: &Key) -> Result<(), Error> {
        let (member, vault) = (snapshot.client().name(), snapshot.vault());
        let source = Stamped::new(snapshot);
        if let Some((id, secondary)) = ClaimId::from_link_key(subject) {
            let link = source.dated(subject.clone()).await?.ok_or(Error::Missing(Link::NAME))?;
            // The hospital is no party to it, and keeps only the receipt.
            if id.provider == member {
                let id = id.shown(vault).await?;
                self.add_writes(source, &id, |_| id.link_key(secondary).to_string());
                return Ok(());
            }
            let (record, unopened) = opened(vault, subject, link.record).await?;
            let referral =
                match Fields::split(&record).and_then(|(_, body)| Referral::split(body).0) {
                    Some(referral) => Some(referral.revealed(vault, &id).await?),
                    None => None,
                };
            let id = id.shown(vault).await?;
            if let Some(why) = unopened {
                self.add_unreadable(id.link_key(secondary).as_str(), locked::why(vault, why));
            }
            self.add_writes(source, &id, |_| id.link_key(secondary).to_string());
            return self
                .add_link(member, &id, secondary, &Dated { at: link.at, record }, referral)
                .ok_or(Error::Malformed(Link::NAME));
        }
        let id = ClaimId::listed(vault, subject).await?.ok_or(Error::Malformed("key"))?;
        let mut version = Version::read(&source, id).await?;
        let claim = version.id.claim_key();
        if let Some(refund) = &version.refund {
            let found = traces::read_refunds(snapshot, &version.id.stored(vault).await?).await?;
            if !traces::tell_of_all(&found, &refund.record) {
                let record = version.id.refund_key();
                self.add(
                    WRITES,
                    json!({ "claim": claim.as_str(), "record": record.as_str(), "transaction_id": UNKNOWN }),
                );
            }
            source.note(found);
        }
        let shown = |table: &str| {
            claim.as_str().replacen("claim", if table == "refunded" { "refund" } else { table }, 1)
        };
        self.add_writes(source, &version.id, shown);
        date_loaded_records(&mut version, snapshot.client().charter());
        let of_claim = version.claim.record.unopened.map(|why| ("claim", why));
        for (table, why) in version.unopened.clone().into_iter().chain(of_claim) {
            self.add_unreadable(&shown(table), locked::why(vault, why));
        }
        self.add_claim(&version);
        movements(&version).for_each(|movement| self.add_movement(member, &version.id, movement));
        Ok(())
    }

    fn add_claim(&mut self, version: &Version) {
        let (id, claim) = (&version.id, &version.claim.record);
        let key_of = |id: ClaimId| id.claim_key().to_string();
        let key = key_of(id.clone());
        let row = json!({
            "claim": key,
            "region": id.region,
            "patient": id.patient,
            "hospital": id.provider,
            "insurer": id.payer,
            "number": id.id.to_string(),
            "reference": claim.reference.as_deref().map(tame),
            "billed_cents": claim.billed(),
            "offer": claim.offer,
            "submitted_at": version.claim.time(),
            "stage": version.stage().word(),
            "stage_at": version.status.time(),
            "revision": claim.revision,
            "replaces": version.replaces().map(key_of),
            "replaced_by": version.replaced_by().map(key_of),
        });
        self.add(CLAIMS, row);
        let mut left = claim.left.iter().flatten().copied();
        let owed = version.owed().filter(|it| it.knows_patients_share);
        let mut shares = version.patients_shares().into_iter();
        for ((line, ruling), number) in version.lines().zip(1..) {
            self.add(
                LINES,
                line_row(&key, number, line, [left.next(), shares.next().flatten()], ruling),
            );
        }
        if let place @ 2.. = claim.place_in_order() {
            let doubts =
                version.doubts().iter().map(|it| tame(it)).reduce(|all, it| all + "\n" + &it);
            let row = json!({ "claim": key, "plan_place": place, "left_in_all_cents": claim.left_in_all, "doubts": doubts });
            self.add(LATER_CLAIMS, row);
        }
        if let Some((response, owed)) = version.response.as_ref().zip(owed) {
            let row = json!({
                "claim": key,
                "ruled_at": response.time(),
                "approved": owed.is_approved,
                "insurer_owes_cents": owed.insurer,
                "patient_owes_cents": owed.patient(),
                "adjustment_cents": owed.adjustment,
            });
            self.add(RULINGS, row);
        }
    }

    /// No rule holds a link's fee to what [`Link`] has room for, so this reads the fields themselves.
    fn add_link(
        &mut self,
        member: &str,
        id: &ClaimId,
        secondary: &str,
        link: &Dated<ledgerline_client::Value>,
        referral: Option<Referral>,
    ) -> Option<()> {
        let (record, fields) = (id.link_key(secondary), Fields::of(&link.record)?);
        let (balance, cents): (i64, _) = (fields.number("balance")?, fields.number("fee")?);
        let denied = referral.as_ref().and_then(|it| it.denied_cents).unwrap_or(0);
        let row = json!({
            "record": record.as_str(),
            "claim": id.claim_key().as_str(),
            "insurer": id.payer,
            "secondary": secondary,
            "balance_cents": balance + i64::from(denied),
            "plan": referral.as_ref().map(|it| tame(&it.plan)),
            "first_claim": referral.map(|it| id.numbered(it.first).claim_key().to_string()),
        });
        self.add(LINKS, row);
        let fee =
            Movement { record, at: link.time(), sender: &id.payer, receiver: secondary, cents };
        self.add_movement(member, id, fee);
        Some(())
    }

    fn add_movement(&mut self, member: &str, id: &ClaimId, movement: Movement) {
        let Movement { record, at, sender, receiver, cents } = movement;
        let row = json!({
            "record": record.as_str(),
            "claim": id.claim_key().as_str(),
            "kind": record.as_str().split('/').next(),
            "moved_at": at,
            "sender": sender,
            "receiver": receiver,
            "cents": cents,
            "change_cents": if sender == member { -cents } else { cents },
        });
        self.add(PAYMENTS, row);
    }
}

/// They were loaded in the order of their keys. All that is known is that they are older than the consortium.
fn date_loaded_records(version: &mut Version, charter: &Charter) {
    let Version { claim, status, response, payment, refund, void, .. } = version;
    let times = [
        Some(&mut claim.at),
        Some(&mut status.at),
        response.as_mut().map(|it| &mut it.at),
        payment.as_mut().map(|it| &mut it.at),
        refund.as_mut().map(|it| &mut it.at),
        void.as_mut().map(|it| &mut it.at),
    ];
    let (loaded_before, founded) = (origin::loaded_before(charter), charter.terms().founded.date());
    times.into_iter().flatten().filter(|at| **at < loaded_before).for_each(|at| *at = founded);
}

fn movements(version: &Version) -> impl Iterator<Item = Movement<'_>> {
    let Version { id, payment, refund, void, .. } = version;
    let (out, back) = ((&*id.payer, &*id.provider), (&*id.provider, &*id.payer));
    let void = void.as_ref().filter(|void| void.record.returned > 0);
    let all = [
        payment.as_ref().map(|it| (id.payment_key(), it.time(), out, it.record.amount)),
        refund.as_ref().map(|it| (id.refund_key(), it.time(), back, it.record.total)),
        void.map(|it| (id.void_key(), it.time(), back, it.record.returned)),
    ];
    all.into_iter().flatten().map(|(record, at, (sender, receiver), cents)| Movement {
        record,
        at,
        sender,
        receiver,
        cents: cents.into(),
    })
}

fn line_row(
    claim: &str,
    number: u32,
    line: &Line,
    [left, patient]: [Option<Cents>; 2],
    ruling: Option<&LineRuling>,
) -> Value {
    let denial = ruling.and_then(|it| it.denial.as_ref());
    json!({
        "claim": claim,
        "line": number,
        "procedure": line.procedure,
        "modifiers": (!line.modifiers.is_empty()).then(|| tame(&line.modifiers.join(":"))),
        "units": line.units.to_string(),
        "service_date": line.date.as_deref().filter(|date| is_date(date)),
        "billed_cents": line.billed,
        "left_cents": left,
        "patient_cents": patient,
        "benefit_cents": ruling.map(|it| it.benefit),
        "deductible_cents": ruling.map(|it| it.deductible),
        "coinsurance_cents": ruling.map(|it| it.coinsurance),
        "adjustment_cents": ruling.map(|it| it.adjustment),
        "denial": denial.map(|reason| reason.to_string()),
    })
}

/// PostgreSQL refuses a NUL, and other controls would reach the terminal of whoever runs a query.
fn tame(text: &str) -> String {
    let visible = |it: char| if it.is_control() { char::REPLACEMENT_CHARACTER } else { it };
    text.chars().take(TEXT_CHARACTERS).map(visible).collect()
}
