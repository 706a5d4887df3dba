//! Whatever an 837's claim holds is priced, inert, a doubt or a refusal.

use ledgerline_x12::{Claim, Findings};

/// Two lines of $100. A secondary claim's first plan has paid $120, and left $80.
fn text(is_secondary: bool, [above, claim, plan, line, ruling]: [&str; 5]) -> String {
    let (place, plan, rulings) = match is_secondary {
        true => {
            let ruled = "SVD*7*60~CAS*PR*2*40~";
            ("S", format!("SBR*P~AMT*D*120~{plan}"), [format!("{ruled}{ruling}"), ruled.into()])
        }
        false => ("P", String::new(), Default::default()),
    };
    format!(
        "NM1*85*2*H*****XX*1~SBR*{place}~NM1*IL*1*A*B****MI*1~NM1*PR*2*P*****PI*1~{above}\
         CLM*A*200***11:A:1~{claim}{plan}LX*1~SV2*0120**100*DA*1~{line}{}LX*2~SV2*0250**100*UN*1~{}",
        rulings[0], rulings[1]
    )
}

fn verdict(text: &str) -> String {
    match Claim::from_text(text).map(|claim| claim.findings([])) {
        None => "refused".into(),
        Some(Findings { flaw: Some(why), .. }) => format!("refused: {why}"),
        Some(Findings { refusal: Some(why), .. }) => format!("objection: {why}"),
        Some(Findings { doubts, .. }) if doubts.is_empty() => "clean".into(),
        Some(Findings { doubts, .. }) => format!("doubt: {}", doubts.join("; ")),
    }
}

/// With `segments` in the loop that comes `at` that place in a claim.
fn with(is_secondary: bool, at: usize, segments: &str) -> String {
    let mut parts = [""; 5];
    parts[at] = segments;
    verdict(&text(is_secondary, parts))
}

#[test]
fn what_billing_systems_usually_add_changes_nothing() {
    let parts = [
        "N3*A~N4*B*ME*04001~REF*G2*1~CUR*85*USD~DMG*D8*19500101*F~PAT*****D8*20270105~",
        "DTP*434*RD8*20270101-20270102~\
         DTP*096*TM*1100~DTP*435*DT*202701010800~CL1*1*1*01~PWK*OZ*BM~AMT*F3*80~AMT*F5*25~REF*EA*1~K3*X~\
         NTE*ADD*X~CRC*ZZ*Y*AV~HI*ABK:J069:::::::Y~HI*DR:470~HI*BH:11:D8:20261230~HI*BG:C1*BG:39~\
         HI*BI:70:RD8:20261201-20261205~HI*BE:80:::1*BE:61::38900*BE:A2:::80*BE:12:::120*BE:44:::200~\
         HI*BE:81:::0~NM1*71*1*A~PRV*AT*PXC*2~",
        "AMT*B6*200~AMT*F2*80~OI***Y***Y~MIA*1***200*MA01~MOA***MA18~NM1*PR*2*Q*****PI*7~REF*F8*9~",
        "REF*6R*1~AMT*GT*5~LIN**N4*1~CTP****1*ML~",
        "DTP*573*D8*20270105~AMT*EAF*40~",
    ];
    assert_eq!(verdict(&text(true, parts)), "clean");
    let left = |parts| Claim::from_text(&text(true, parts)).unwrap().earlier.unwrap().remainder;
    assert_eq!(left(parts), left([""; 5]));
}

#[test]
fn a_segment_that_is_not_listed_for_its_loop_refuses_the_claim() {
    for at in 0..5 {
        for name in ["TOO", "AMT*ZZ", "DTP*150", "QTY*ZZ", "CUR*PR"] {
            let expected = format!("refused: {name} does not belong in its loop of an 837");
            assert_eq!(with(true, at, &format!("{name}*1~")), expected);
        }
    }
    let astray = [(0, "AMT*D*9~"), (0, "CAS*PR*1*9~"), (0, "SBR*T~"), (0, "NM1*PR*2*P*****PI*2~")];
    for (at, segment) in astray.into_iter().chain([(1, "CUR*85*MXN~"), (2, "DTP*472*D8*20150101~")])
    {
        assert!(with(true, at, segment).starts_with("refused"), "{segment}");
    }
}

#[test]
fn a_code_is_held_against_what_the_earlier_plans_have_paid_and_left() {
    // The verdicts are for a primary claim, and for a secondary one.
    for (at, segment, expected) in [
        (1, "HI*BE:14:::120~", ["refused: value code 14 says that another payer", "clean"]),
        (1, "HI*BE:14:::120.01~", ["refused"; 2]),
        (1, "HI*BE:14:::0~", ["clean"; 2]),
        (1, "HI*BE:44:::199~", ["doubt", "refused: value code 44 leaves the patient less"]),
        (1, "CN1*09*199~", ["doubt", "refused"]),
        (1, "CN1*09*200~", ["doubt", "clean"]),
        (3, "CN1*09*99~", ["doubt", "refused"]),
        (3, "CN1*09*100~", ["doubt", "clean"]),
        (2, "AMT*F2*79~", ["clean", "refused"]),
        (1, "HI*BG:77~", ["clean", "refused"]),
        (1, "HI*BG:21~", ["refused: condition code 21", "doubt"]),
        (1, "HI*BE:81:::1~", ["refused", "doubt"]),
        (1, "HI*BE:66:::50~", ["doubt: value code 66 may change what is owed"; 2]),
        (1, "HI*BG:ZZ~", ["doubt"; 2]),
        (1, "HI*BI:77:RD8:20270101-20270102~", ["refused", "doubt"]),
        (1, "HI*XX:1~", ["doubt"; 2]),
        (1, "REF*F8*9~", ["doubt"; 2]),
        (3, "HCP*02*90~", ["doubt: HCP may"; 2]),
    ] {
        let found = [false, true].map(|is_secondary| with(is_secondary, at, segment));
        let is_right = found.iter().zip(expected).all(|(found, start)| found.starts_with(start));
        assert!(is_right, "{segment} {found:?}");
    }
}

#[test]
fn days_that_are_not_covered_pass_if_a_line_shows_them() {
    let stay = text(false, ["", "HI*BE:81:::1~", "", "", ""]);
    assert_eq!(verdict(&stay.replace("*DA*1~", "*DA*2**50~")), "clean");
    assert_eq!(verdict(&format!("{stay}LX*3~SV2*0180**0*DA*1~")), "clean");
}

#[test]
fn rooms_are_held_to_the_days_that_are_covered() {
    for (codes, room, uncovered, start) in [
        ("HI*BE:80:::3*BE:81:::1~", "4**25", 1, "clean"),
        ("QTY*CA*3~QTY*NA*1~", "4**25", 1, "clean"),
        ("HI*BE:80:::4~", "4**25", 0, "clean"),
        ("", "4**10", 0, "clean"),
        ("", "4**25", 1, "doubt: the fee for the units in line 1's SV207"),
        ("HI*BE:80:::3*BE:81:::1~", "3**25", 0, "clean"),
        ("HI*BE:81:::1~", "3", 0, "clean"),
        ("HI*BE:81:::1~", "4**10", 0, "refused: value code 81"),
        ("HI*BE:81:::2~", "4**25", 1, "refused: value code 81"),
        ("HI*BE:80:::3~", "4", 0, "refused: value code 80"),
        ("HI*BI:74:RD8:20270102-20270103~", "3", 0, "refused: occurrence span code 74"),
        ("HI*BI:74:RD8:20270102-20270103~", "2", 0, "doubt"),
        ("HI*BG:21~", "4**100", 0, "refused: condition code 21"),
        ("HI*BG:04~", "4", 0, "refused: condition code 04"),
        ("", "5", 0, "clean"),
        ("", "6", 0, "refused: the claim bills rooms for more days"),
    ] {
        let stay = text(false, ["", &format!("DTP*434*RD8*20270101-20270105~{codes}"), "", "", ""]);
        let stay = stay.replace("*DA*1~", &format!("*DA*{room}~"));
        assert!(verdict(&stay).starts_with(start), "{codes} {room}: {}", verdict(&stay));
        let services = Claim::from_text(&stay).unwrap().services;
        assert_eq!(services[0].uncovered_thousandths, 1_000 * uncovered, "{codes} {room}");
    }
    let birth = text(false, ["", "HI*BE:80:::1~", "", "", ""]).replace("0250", "0171");
    assert_eq!(verdict(&birth), "clean");
    let for_denial = text(false, ["", "HI*BG:21~", "", "", ""]);
    let for_denial = for_denial.replace("*DA*1~", "*DA*1**100~").replace("*UN*1~", "*UN*1**100~");
    assert_eq!(verdict(&for_denial), "clean");
}

#[test]
fn a_line_does_not_pass_in_silence_for_another_day_than_its_claim_shows() {
    let dated = "DTP*472*D8*20261205~";
    for (stay, start) in
        [("01-20261204", "doubt"), ("06-20261207", "doubt"), ("04-20261205", "clean")]
    {
        let claim = text(false, ["", &format!("DTP*434*RD8*202612{stay}~"), "", dated, ""]);
        assert!(verdict(&claim).starts_with(start), "{stay}");
    }
}

#[test]
fn an_element_that_is_not_listed_is_a_doubt_and_an_estimate_is_not_billed() {
    let claim = text(false, [""; 5]);
    assert!(verdict(&claim.replace("*DA*1~", "*DA*1***9~")).starts_with("doubt: SV208"));
    let estimate = claim.replace("11:A:1~", "11:A:1**************08~");
    assert!(verdict(&estimate).starts_with("refused: CLM19"));
}

/// The dollars that are left of one line of $200, and the verdict.
fn after(place: &str, plans: &str, rulings: &str) -> (Option<u32>, String) {
    let text = format!(
        "NM1*85*2*H*****XX*1~SBR*{place}~NM1*IL*1*A*B****MI*1~NM1*PR*2*P*****PI*1~\
         CLM*A*200***11:A:1~{plans}LX*1~SV2*0250**200*UN*1~{rulings}"
    );
    let earlier = Claim::from_text(&text).unwrap().earlier;
    (earlier.map(|it| it.remainder.cents() / 100), verdict(&text))
}

#[test]
fn a_plan_that_has_paid_is_not_passed_over_for_want_of_a_place() {
    for (plan, ruling) in [("SBR*U~AMT*D*120~", ""), ("SBR*U~", "SVD*7*120~")] {
        assert!(after("P", plan, ruling).1.starts_with("refused: a plan whose place is unknown"));
    }
    assert_eq!(after("P", "SBR*U~AMT*D*0~", ""), (None, "clean".into()));
    assert_eq!(after("S", "SBR*U~CAS*PR*2*80~AMT*D*120~", ""), (Some(80), "clean".into()));
}

#[test]
fn a_share_that_is_given_twice_counts_twice_only_if_the_figures_show_it() {
    let (plan, half) = ("SBR*P~AMT*D*100~", "SVD*7*50~CAS*PR*3*20~");
    for half in [half, "SVD*7*50~AMT*EAF*20~"] {
        let verdict = after("S", plan, &half.repeat(2)).1;
        assert!(verdict.starts_with("refused: an earlier plan's ruling is given twice"));
    }
    let respelt = after("S", plan, &format!("{half}SVD*7*50.00~CAS*PR*3*20.00~")).1;
    assert!(respelt.starts_with("refused: an earlier plan's ruling is given twice"));
    let halves = format!("{half}CAS*CO*45*30~").repeat(2);
    assert_eq!(after("S", plan, &halves), (Some(40), "clean".into()));

    let left = |ruling| after("S", "SBR*P~CAS*PR*1*10~AMT*D*100~", ruling).0;
    assert_eq!(left("SVD*7*100~CAS*PR*1*10**2*25~"), Some(35));
    assert_eq!(left("SVD*7*100~CAS*PR*1*10**2*25~CAS*CO*45*55~"), Some(45));
    assert_eq!(left("SVD*7*110~CAS*PR*1*10**2*25~"), Some(45));
}

#[test]
fn a_share_that_a_second_plan_puts_down_to_the_first_is_told() {
    let third = |second: &str| {
        let plans = "SBR*P~NM1*PR*2*Q*****PI*7~SBR*S~NM1*PR*2*R*****PI*8~";
        after("T", plans, &format!("SVD*7*120~CAS*CO*45*50~CAS*PR*2*30~SVD*8*{second}"))
    };
    let told =
        "doubt: plan 2: $30.00 is put down to earlier plans, which had left it to the patient";
    for second in ["0~CAS*OA*23*200~", "0~CAS*CO*45*50~CAS*OA*23*150~"] {
        assert_eq!(third(second), (Some(0), told.into()));
    }
    for second in
        ["30~CAS*OA*23*170~", "0~CAS*OA*23*170~CAS*CO*45*30~", "0~CAS*OA*23*120~CAS*CO*45*80~"]
    {
        assert_eq!(third(second), (Some(0), "clean".into()));
    }
}

#[test]
fn a_part_of_a_line_that_no_plan_covers_is_not_left() {
    let left = |plan: &str, ruling: &str| {
        let text = text(false, ["", &format!("SBR*P~{plan}"), "", ruling, ""]);
        let text = text.replacen("SBR*P", "SBR*S", 1).replace("*DA*1~", "*DA*1**30~");
        let remainder = Claim::from_text(&text).unwrap().earlier.unwrap().remainder;
        (remainder.cents() / 100, remainder.doubts.concat().contains("line 1's SV207"))
    };
    assert_eq!(left("CAS*PR*1*20**96*30~AMT*D*150~", ""), (20, true));
    assert_eq!(left("AMT*D*150~", "SVD*7*50~CAS*PR*1*20**96*30~"), (20, true));
    assert_eq!(left("CAS*PR*1*50~AMT*D*150~", ""), (50, false));
    assert_eq!(left("CAS*PR*204*200~AMT*D*0~", ""), (200, false));
}

#[test]
fn a_lines_own_days_are_held_against_its_units_and_its_claim() {
    let room = |claim: &str, units: u8| {
        let text = text(false, ["", claim, "", "DTP*472*RD8*20261230-20270102~", ""]);
        verdict(&text.replace("*DA*1~", &format!("*DA*{units}~")))
    };
    let month = "DTP*434*RD8*20261215-20270115~";
    assert_eq!(room(month, 4), "clean");
    assert!(room(month, 5).starts_with("refused: line 1 bills rooms for more days"));
    assert!(room("DTP*434*RD8*20270101-20270115~", 3).starts_with("doubt: the claim's period"));
    assert!(room(&format!("{month}HI*BE:80:::0~"), 3).starts_with("doubt: value code 80"));

    let over = |days: &str| text(false, ["", &format!("DTP*434*RD8*20270101-{days}~"), "", "", ""]);
    let one_day = over("20270101").replace("*DA*1~", "*DA*2~");
    assert!(verdict(&one_day).starts_with("doubt: the claim's period, which has fewer days"));
    let no_room = over("20270103").replace("*UN*1~", "*DA*30~");
    assert!(verdict(&no_room).starts_with("doubt: line 2's period"));
}

#[test]
fn a_procedures_date_or_a_discharge_changes_nothing() {
    for segment in ["HI*BBR:0SRC0J9:D8:20261201~", "DTP*096*D8*20261201~"] {
        assert_eq!(with(false, 1, &format!("DTP*434*D8*20261201~{segment}")), "clean");
    }
    assert_eq!(with(false, 1, "HI*BP:33414~"), "clean");
}

/// This plan covers only the first of the two lines.
#[test]
fn a_share_for_an_uncovered_service_stays_that_through_later_plans() {
    let left = |first: &str, second: &str| {
        let text = text(false, ["", &format!("SBR*P~{first}~SBR*S~{second}~"), "", "", ""]);
        let claim = Claim::from_text(&text.replacen("SBR*P", "SBR*T", 1)).unwrap();
        claim.earlier.unwrap().remainder.surely_by_line(&[10_000, 0])[0] / 100
    };
    let first = "CAS*PR*2*50**96*30~AMT*D*120";
    assert_eq!(left(first, "CAS*OA*23*120~CAS*PR*2*10**96*30~AMT*D*40"), 10);
    assert_eq!(left(first, "CAS*OA*23*120~CAS*PR*1*80~AMT*D*0"), 50);
    assert_eq!(left(first, "AMT*D*0~AMT*EAF*80"), 50);
    assert_eq!(left(first, "CAS*PR*204*200~AMT*D*0"), 50);
    assert_eq!(left("CAS*PR*204*200~AMT*D*0", first), 50);
    assert_eq!(left("CAS*PR*1*80~AMT*D*120", "CAS*OA*23*120~CAS*PR*204*80~AMT*D*0"), 80);
}
