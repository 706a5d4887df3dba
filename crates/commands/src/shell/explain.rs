//! `--explain`: a command's attempts, the time of each phase, and the slowest replica.

use std::io::{self, Write};
use std::time::Duration;

use ledgerline_client::{Attempt, Explanation, ReplyTime};
use serde_json::json;

use super::member::Member;
use crate::output::{ascii_json, printable};

/// It goes to standard error, so that what a script reads stays the same.
pub fn report(member: &Member, explanation: &Explanation, took: Duration) {
    let (attempts, omitted) = (explanation.attempts(), explanation.attempts_omitted());
    let slowest = member.client.slowest_replica();
    let operator = |it: &ReplyTime| &member.charter().replica(it.replica).operator;
    let text = if member.json {
        let slowest = slowest.map(|it| {
            json!({"name": it.replica.to_string(), "operator": operator(&it), "ms": ms(it.took),
                "answered": it.has_answered})
        });
        let attempts = Vec::from_iter(attempts.iter().map(attempt_in_json));
        ascii_json(&json!({"explain": {"ms": ms(took), "attempts": attempts,
            "attempts_omitted": omitted, "slowest_replica": slowest}}))
    } else {
        let mut lines = Vec::from_iter(attempts.iter().map(attempt_in_words));
        lines.extend((omitted > 0).then(|| format!("{omitted} more attempts are not shown.")));
        lines.extend(slowest.map(|it| {
            let verb = if it.has_answered { "answered in" } else { "had not answered after" };
            let (replica, operator) = (it.replica, operator(&it));
            format!("The slowest replica, {replica}, run by {operator}, {verb} {} ms.", ms(it.took))
        }));
        lines.push(format!("The command took {} ms, with connecting.", ms(took)));
        Vec::from_iter(lines.iter().map(printable)).join("\n")
    };
    let _ = writeln!(io::stderr(), "{text}");
}

/// To a tenth.
fn ms(time: Duration) -> f64 {
    (time.as_secs_f64() * 1e4).round() / 10.0
}

fn attempt_in_words(Attempt { number, reading, saving, setback, waiting }: &Attempt) -> String {
    let lost = setback.as_ref().map(|why| format!(", waiting {} ms ({why})", ms(*waiting)));
    let (reading, saving, lost) = (ms(*reading), ms(*saving), lost.unwrap_or_default());
    format!("Attempt {number}: reading {reading} ms, saving {saving} ms{lost}.")
}

fn attempt_in_json(it: &Attempt) -> serde_json::Value {
    json!({"number": it.number, "reading_ms": ms(it.reading), "saving_ms": ms(it.saving),
        "waiting_ms": ms(it.waiting), "setback": it.setback})
}
