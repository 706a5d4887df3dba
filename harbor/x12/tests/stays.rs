//! Which days the lines of a stay have. All are of January 2027.

use ledgerline_x12::{Claim, Findings};

/// Each line is its revenue code, its count of days, and its own days, if it has any.
fn findings(facts: &str, lines: &[(&str, u32, &str)], procedures: &[&str]) -> Findings {
    let dated = |qualifier, days: &str| match days {
        "" => String::new(),
        _ => format!("DTP*{qualifier}*RD8*202701{}~", days.replace('-', "-202701")),
    };
    let fact = |fact: &str| match fact.split_once(' ').unwrap_or_default() {
        ("statement", days) => dated(434, days),
        ("admitted", day) => format!("DTP*435*DT*202701{day}0800~"),
        ("status", code) => format!("CL1*1*1*{code}~"),
        _ => String::new(),
    };
    let line = |(code, count, days): &(&str, u32, &str)| {
        format!("LX*1~SV2*{code}**100*UN*{count}~{}", dated(472, days))
    };
    let text = format!(
        "NM1*85*2*H*****XX*1~SBR*P~NM1*IL*1*A*B****MI*1~NM1*PR*2*P*****PI*1~CLM*A*{}00***11:A:1~{}{}",
        lines.len(),
        String::from_iter(facts.split(", ").map(fact)),
        String::from_iter(lines.iter().map(line)),
    );
    Claim::from_text(&text).unwrap().findings(procedures.iter().copied())
}

fn days_in(found: &Findings) -> String {
    let each =
        found.days.iter().flatten().map(|[first, last]| format!("{}-{}", &first[8..], &last[8..]));
    Vec::from_iter(each).join(" ")
}

#[test]
fn ordinary_stays_have_their_own_days_and_no_doubt() {
    let home = "statement 10-12, admitted 10, status 01";
    for (facts, lines, expected) in [
        (home, &[("0120", 2, ""), ("0300", 5, ""), ("0300", 1, "12")][..], "10-11 10-11 12-12"),
        ("statement 10-10, admitted 10, status 01", &[("0120", 1, "")], "10-10"),
        // A nursery is beside its mother's room, or before the child's own.
        ("statement 10-12", &[("0120", 2, ""), ("0171", 2, "")], "10-11 10-11"),
        ("statement 10-12", &[("0120", 2, "10"), ("0171", 2, "10")], "10-11 10-11"),
        ("statement 10-14", &[("0123", 2, "10"), ("0171", 2, "10")], "10-13 10-13"),
        // A test before the admission opens the statement.
        (
            "statement 07-12, admitted 10, status 01",
            &[("0120", 2, ""), ("0300", 1, "07")],
            "10-11 07-07",
        ),
        ("statement 07-12, admitted 10", &[("0120", 2, "")], "10-11"),
        ("statement 09-10, admitted 10, status 01", &[("0120", 1, "")], "10-10"),
        // The patient is still there.
        ("statement 10-12, admitted 02, status 30", &[("0120", 3, "")], "10-12"),
        ("statement 10-12, status 30", &[("0200", 1, ""), ("0120", 2, "")], "10-12 10-12"),
        // Nights are posted when they are over.
        (home, &[("0120", 2, "12")], "10-11"),
        (home, &[("0120", 1, "11"), ("0120", 1, "12")], "11-11 10-11"),
        ("statement 06-12", &[("0200", 3, "12"), ("0120", 1, "12")], "08-12 08-12"),
        // The day of a transfer is the next room's.
        ("", &[("0200", 2, "10-12"), ("0120", 2, "12-14")], "10-11 12-13"),
        ("", &[("0120", 2, "10"), ("0120", 2, "10"), ("0171", 1, "10")], "10-13 10-13 10-10"),
        ("", &[("0120", 1, "11"), ("0200", 2, "10"), ("0120", 1, "20")], "11-12 10-11 20-20"),
    ] {
        let found = findings(facts, lines, &[]);
        assert_eq!((days_in(&found), found.doubts), (expected.into(), vec![]), "{facts} {lines:?}");
    }
}

#[test]
fn more_nights_than_a_stay_has_are_not_billed_and_hold_a_stored_claim() {
    for (facts, lines) in [
        ("statement 10-12, admitted 10, status 01", &[("0120", 3, "")][..]),
        ("statement 10-12, status 20", &[("0120", 2, ""), ("0200", 1, "")]),
        ("statement 07-12, admitted 10, status 01", &[("0120", 5, "")]),
        ("statement 07-12, admitted 10, status 30", &[("0120", 4, "")]),
        ("statement 12-12, admitted 10, status 01", &[("0120", 1, "")]),
        ("", &[("0120", 2, "10-11"), ("0200", 2, "10-11")]),
    ] {
        let Findings { flaw, refusal, doubts, .. } = findings(facts, lines, &[]);
        assert!(
            flaw.is_none() && refusal.is_some() && refusal.as_ref() == doubts.first(),
            "{facts}"
        );
    }
    let early = findings("statement 07-12, admitted 10", &[("0120", 2, "07")], &[]);
    assert!(early.doubts[0].starts_with("the admission, which line 1's room is outside"));
}

#[test]
fn a_code_that_is_priced_as_a_room_is_one() {
    assert_eq!(days_in(&findings("", &[("0999", 10, "10")], &["0120"])), "10-19");
    let long = findings("statement 10-12", &[("0999", 10, "")], &["0120"]);
    assert!(long.flaw.is_none() && long.refusal.is_some(), "{long:?}");
    assert!(findings("statement 10-12", &[("0120", 10, "")], &["ROOM"]).flaw.is_some());
}

#[test]
fn no_count_of_days_overflows_a_date() {
    let found = findings("", &[("0120", 4_294_967, "10"); 3], &[]);
    assert_eq!(found.days[2], Some(["2027-01-10", "9999-12-31"].map(String::from)));
}
