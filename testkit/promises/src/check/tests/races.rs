use super::*;
use crate::check::RACES;
use crate::check::money::*;

const FIRST: usize = 0;
const SECOND: usize = 1;
const ONLOOKER: usize = 2;
const DEBIT: usize = 3;
const OVERDRAFT: usize = 4;
const UNBACKED: usize = 5;

fn payment(index: usize, how: (Purpose, Answer), stated: i64, moved: i64) -> Call {
    let receipt = format!("receipt/m2/m3/0/{index}");
    let writes = [
        (receipt.as_str(), Write::Create(format!("amount={stated}"))),
        ("purse/m2/0", Write::Add(-moved)),
        ("purse/m3/0", Write::Add(moved)),
    ];
    call(index, how, &[], &writes)
}

fn honest() -> Record {
    use {Answer::*, Purpose::*};
    let queued = |turn: usize, read, write| Call {
        id: turn as u64,
        batch: Some(Batch { turn: turn as u64, calls: Some(2) }),
        ..call(0, (Contended, Saved), &[("x", read)], &[("x", put(write))])
    };
    let calls = vec![
        queued(FIRST, Held::Nothing, "one"),
        queued(SECOND, text("one"), "two"),
        call(ONLOOKER, (LoneRead, Read), &[("x", text("two"))], &[]),
        payment(DEBIT, (Debit, Saved), 600, 600),
        payment(OVERDRAFT, (Debit, Denied), 401, 401),
        payment(UNBACKED, (Unbacked, Denied), 10, 9),
    ];
    Record { calls, ..Record::default() }
}

#[test]
fn the_honest_record_keeps_every_promise() {
    keeps_what_an_empty_record_does_not(&honest(), &RACES);
    for check in [serializable, respects_real_time, reads_are_committed] {
        assert!(check(&honest()).kept());
    }
}

#[test]
fn a_batch_that_loses_an_update_or_miscounts_its_calls() {
    let catches = |doctor: fn(&mut Record)| catches_in(honest(), batches_run_in_turn, doctor);
    catches(|record| record.calls[SECOND].attempts[0].reads[0].1 = Held::Nothing);
    catches(|record| record.calls[SECOND].batch = Some(Batch { turn: 1, calls: Some(1) }));
    catches(|record| record.calls[SECOND].batch = Some(Batch { turn: 1, calls: Some(3) }));
    catches(|record| record.calls[FIRST].answer = Answer::Conflict);
    catches(|record| record.calls[FIRST].batch = Some(Batch { turn: 2, calls: Some(2) }));
}

#[test]
fn a_value_from_inside_a_batch_that_is_seen_outside_it() {
    let catches = |doctor: fn(&mut Record)| catches_in(honest(), reads_are_committed, doctor);
    catches(|record| record.calls[ONLOOKER].attempts[0].reads[0].1 = text("one"));
    catches(|record| record.calls[SECOND].member = 1);
}

#[test]
fn an_overdraft_even_if_it_is_made_good_or_a_denial_with_credit_to_spare() {
    let catches = |doctor: fn(&mut Record)| catches_in(honest(), credit_limits_hold, doctor);
    catches(|record| {
        record.calls[OVERDRAFT] = payment(OVERDRAFT, (Purpose::Debit, Answer::Saved), 401, 401);
        record.calls.push(payment(6, (Purpose::Debit, Answer::Saved), -500, -500));
    });
    catches(|record| {
        record.calls[OVERDRAFT] = payment(OVERDRAFT, (Purpose::Debit, Answer::Denied), 400, 400);
    });
}

#[test]
fn a_receipt_without_its_money() {
    let catches = |doctor: fn(&mut Record)| catches_in(honest(), receipts_match_transfers, doctor);
    catches(|record| record.calls[UNBACKED].answer = Answer::Saved);
    catches(|record| record.calls[DEBIT].attempts[0].writes.truncate(1));
    catches(|record| record.calls[DEBIT].attempts[0].writes[2].0 = "purse/m5/0".into());
}
