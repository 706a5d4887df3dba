//! Files as billing systems write them, and as they spoil them.

use std::time::SystemTime;

use ledgerline_x12::{Claim, Frequency, Interchange, acknowledge, read};

const PROFESSIONAL: &str = include_str!("../samples/professional.837");
const INSTITUTIONAL: &str = include_str!("../samples/institutional.837");
const CORRECTIONS: &str = include_str!("../samples/corrections.837");

fn results(file: impl AsRef<[u8]>) -> Vec<Result<Claim, String>> {
    let interchanges = read(file.as_ref()).unwrap();
    let claims = interchanges.iter().flat_map(Interchange::sets).flat_map(|set| &set.claims);
    claims.map(|found| found.claim.clone().map_err(|fault| fault.to_string())).collect()
}

fn claims(file: impl AsRef<[u8]>) -> Vec<Claim> {
    results(file).into_iter().map(Result::unwrap).collect()
}

/// Its segments from `AK1` to `AK9`.
fn verdicts(file: &str) -> String {
    let text = acknowledge(&read(file.as_bytes()).unwrap(), SystemTime::UNIX_EPOCH);
    text.lines().filter(|line| ["AK", "IK", "CT"].contains(&&line[..2])).collect()
}

#[test]
fn it_finds_who_is_billed_for_whom_and_for_what() {
    let [visit, childs] = &claims(PROFESSIONAL)[..] else { panic!() };
    let ids =
        |claim: &Claim| [&claim.provider, &claim.payer, &claim.subscriber].map(|it| it.id.clone());
    assert_eq!(ids(visit), ["1234567893", "60054", "W1001"]);
    let lines = visit
        .services
        .iter()
        .map(|it| (&*it.procedure, it.modifiers.join(":"), it.cents, it.thousandths));
    let expected = [
        ("99213", "25", 13_557, 1_000),
        ("73721", "26:LT", 185_000, 1_000),
        ("J1100", "", 5_000, 2_500),
    ];
    assert_eq!(Vec::from_iter(lines), expected.map(|(a, b, c, d)| (a, b.to_owned(), c, d)));

    // The subscriber, the payer and the number of the child's other plan are not taken for ours.
    assert_eq!(
        (ids(childs), &childs.original),
        (["1234567893", "60054", "W1002"].map(String::from), &None)
    );
    let child = childs.dependant.as_ref().unwrap();
    assert_eq!((&*child.first_name, child.born.as_deref()), ("CLEO", Some("2015-03-01")));

    let stay = claims(INSTITUTIONAL).remove(0).services;
    let lines = stay.iter().map(|it| (&*it.procedure, it.thousandths, it.date.as_deref().unwrap()));
    assert_eq!(
        Vec::from_iter(lines),
        [("0120", 2_000, "2027-01-01"), ("73721", 1_000, "2027-01-02")]
    );
    let changes = claims(CORRECTIONS).into_iter().map(|it| (it.frequency, it.original.unwrap()));
    assert_eq!(
        Vec::from_iter(changes),
        [(Frequency::Replacement, "A-1001".into()), (Frequency::Void, "A-1002".into())]
    );
}

#[test]
fn a_claims_text_reads_as_the_same_claim() {
    for claim in claims([PROFESSIONAL, INSTITUTIONAL].concat()) {
        let again = Claim::from_text(&claim.text).unwrap();
        assert_eq!((again.services, again.text), (claim.services, claim.text));
        assert_eq!(
            again.dependant.map(|it| it.first_name),
            claim.dependant.map(|it| it.first_name)
        );
    }
}

#[test]
fn delimiters_line_breaks_and_padding_change_nothing() {
    let flat = PROFESSIONAL.replace('\n', "");
    let wrapped =
        |text: &str, width| text.as_bytes().chunks(width).collect::<Vec<_>>().join(&b"\r\n"[..]);
    let unpadded = flat.replace("          ", "").replace("      *", "*");
    let mut layouts: Vec<Vec<u8>> = [
        flat.replace('~', "\n"),
        flat.replace('~', "\r\n"),
        flat.replace('~', "\r"),
        flat.replace('~', "~ \r\n"),
        flat.replace('~', "***~").replacen(":***~", ":~", 1),
        flat.replace('*', "|").replace(':', ">").replace('^', "{").replace('~', "!"),
        flat.replace('*', "\x1d").replace(':', "\x1f").replace('~', "\x1c"),
        flat.replace('*', "\t"),
        flat.replace('~', "#").replace('*', "~").replace(':', "*"),
        format!("\u{feff}\n{flat}\x1a\0\0"),
        flat.trim_end_matches('~').into(),
        unpadded,
    ]
    .map(String::into_bytes)
    .into();
    layouts.extend((4..=120).map(|width| wrapped(&flat, width)));
    let expected = claims(PROFESSIONAL);
    for layout in &layouts {
        assert_eq!(claims(layout), expected, "{}", layout.escape_ascii());
        assert_eq!(read(layout).unwrap()[0].loose_faults().count(), 0);
    }
    // Each interchange has delimiters of its own.
    layouts.retain(|layout| !layout.ends_with(b"101"));
    let texts = Vec::from_iter(claims(layouts.concat()).into_iter().map(|claim| claim.text));
    assert_eq!(texts, [&*expected[0].text, &expected[1].text].repeat(layouts.len()));
}

#[test]
fn a_name_may_hold_our_delimiters_and_be_in_latin_1() {
    let file = PROFESSIONAL.replace('*', "|").replace('~', "").replace("LOVELL", "L*V~LL\x01");
    let file = Vec::from_iter(file.bytes().map(|byte| if byte == 1 { 0xc9 } else { byte }));
    assert_eq!(claims(file)[0].subscriber.name, "L V LLÉ");
}

#[test]
fn a_bad_claim_is_rejected_with_its_position_and_the_other_is_kept() {
    for (right, wrong, why) in [
        ("2035.57", "2035.58", "segment 22, CLM02: the total is not that of the lines, 2035.57"),
        ("*135.57", "*135.575", "segment 26, SV102: an amount is whole cents"),
        ("*135.57", "*-135.57", "segment 26, SV102: an amount is whole cents"),
        ("UN*2.5", "UN*0", "segment 34, SV104: units must be above 0"),
        ("HC:J1100", "HC", "segment 34, SV101: the procedure is missing"),
        ("20270104-20270105", "20270230", "segment 35, DTP03: there is no such date"),
        ("CLM*A-1001", "CLM*", "segment 22, CLM01: the patient control number is missing"),
        ("11:B:1", "11:B:0", "segment 22, CLM05: the frequency code must be"),
        ("LX*2", "NTE*2", "segment 30, SV1: each service needs an LX of its own"),
        ("SV1*HC:J", "SV2*HC:J", "segment 33, LX: the line has no SV1"),
        ("MI*W1001", "MI", "segment 15, NM109: the subscriber's id is missing"),
        ("NM1*PR", "NM1*XX", "segment 22, CLM: the claim is under no payer"),
        ("HL*2*1", "HL*2*9", "segment 22, CLM: the claim is under no billing provider"),
    ] {
        let [first, second] = &results(PROFESSIONAL.replacen(right, wrong, 1))[..] else {
            panic!()
        };
        assert!(first.as_ref().is_err_and(|it| it.starts_with(why)), "{wrong}: {first:?}");
        assert!(second.is_ok(), "{wrong}: {second:?}");
    }
    let adopted = results(PROFESSIONAL.replace("HL*4*3", "HL*4*2")).remove(1);
    assert!(adopted.is_err(), "a dependant must not go to whoever came before");
}

#[test]
fn no_cut_in_a_file_lets_part_of_a_set_through() {
    let file = [INSTITUTIONAL, PROFESSIONAL].concat();
    let whole = claims(&file);
    for length in INSTITUTIONAL.len()..file.rfind("0001~").unwrap() + 4 {
        let kept = Vec::from_iter(results(&file[..length]).into_iter().flatten());
        assert_eq!(kept, whole[..1], "{length}");
    }
}

#[test]
fn the_999_says_what_became_of_each_set() {
    const START: &str = "AK1*HC*101*005010X222A1~AK2*837*0001*005010X222A1~";
    for (right, wrong, rest) in [
        ("", "", "IK5*A~AK9*A*1*1*1~"),
        ("2035.57", "1", "IK3*CLM*20**8~CTX*CLM01:A-1001~IK4*2**7~IK5*E*5~AK9*E*1*1*1~"),
        ("HI*ABK:J069~\n", "", "IK5*R*4~AK9*R*1*1*0~"),
        ("*0001~\nGE", "*0002~\nGE", "IK5*R*3~AK9*R*1*1*0~"),
        ("0930*CH", "0930*RP", "IK5*R*5~AK9*R*1*1*0~"),
        ("GE*1*", "GE*2*", "IK5*A~AK9*E*2*1*1*5~"),
    ] {
        assert_eq!(verdicts(&PROFESSIONAL.replacen(right, wrong, 1)), format!("{START}{rest}"));
    }
    assert!(verdicts(&PROFESSIONAL.replace("005010X222A1", "004010X098A1")).contains("IK5*R*1~"));
}

#[test]
fn what_is_not_x12_is_refused() {
    for file in ["", "{}", "ISA", "ISA*00*~GS*HC~", &PROFESSIONAL.replacen(":~", "*~", 1)] {
        assert!(read(file.as_bytes()).is_err(), "{file}");
    }
}

/// A claim for $100 and $50, to the plan in this `place`, with these segments before and in its lines.
fn claim_with(place: &str, plans: &str, [first, second]: [&str; 2]) -> String {
    format!(
        "NM1*85*2*H*****XX*1~SBR*{place}~NM1*IL*1*A*B****MI*1~NM1*PR*2*P*****PI*1~CLM*A*150***11:B:1~\
         {plans}LX*1~SV1*HC:1*100*UN*1~{first}LX*2~SV1*HC:2*50*UN*1~{second}"
    )
}

/// The dollars that are left of that, and of each of its lines.
fn left(place: &str, plans: &str, lines: [&str; 2]) -> Option<(u32, Vec<u32>)> {
    let text = claim_with(place, plans, lines);
    let remainder = Claim::from_text(&text)?.earlier.expect("another plan has ruled").remainder;
    remainder.flaw.is_none().then_some(())?;
    let lines = Vec::from_iter(remainder.by_line(&[u32::MAX; 2]).iter().map(|it| it / 100));
    Some((lines.iter().sum(), lines))
}

#[test]
fn what_other_plans_have_left_is_what_the_last_leaves_to_the_patient() {
    let of_the_claim = |place, plans| left(place, plans, ["", ""]).map(|(dollars, _)| dollars);
    for (place, plans, expected) in [
        ("S", "SBR*P~AMT*D*90~", None),
        ("S", "SBR*P~AMT*D*150~", Some(0)),
        ("S", "SBR*P~CAS*CO*94*-66~CAS*PR*1*16~AMT*D*200~", Some(16)),
        ("S", "SBR*P~CAS*CO*45*60~CAS*PR*1*100~AMT*D*-10~", Some(100)),
        ("S", "SBR*P~CAS*PR*45*40**2*20~AMT*D*90~", Some(60)),
        ("S", "SBR*P~AMT*A8*150~", Some(150)),
        ("S", "SBR*P~AMT*D*90~AMT*EAF*20~", Some(20)),
        ("S", "SBR*P~AMT*D*90~AMT*EAF*100~", None),
        ("S", "SBR*P~CAS*CO*45*40~CAS*PR*1*25**2*-5~AMT*D*90~", Some(20)),
        ("S", "SBR*P~CAS*CO*45*40~AMT*D*90~", None),
        ("S", "SBR*P~CAS*CO*45*40~CAS*PR*2*20~AMT*D*90~AMT*EAF*60~", Some(20)),
        ("S", "SBR*P~CAS*CO*45*40~CAS*PR*1*110~AMT*D*0~AMT*EAF*150~", Some(110)),
        ("S", "SBR*P~CAS*CO*22*150~AMT*D*0~AMT*EAF*150~", Some(150)),
        ("S", "SBR*P~CAS*CO*45*40~CAS*CO*45*40~AMT*D*90~AMT*EAF*20~", None),
        ("S", "SBR*P~CAS*CO*96*150~AMT*D*0~", Some(0)),
        ("T", "SBR*S~CAS*OA*23*130~CAS*PR*2*5~AMT*D*15~SBR*P~AMT*D*90~AMT*EAF*20~", Some(5)),
        ("T", "SBR*P~AMT*D*90~AMT*EAF*20~SBR*S~AMT*D*15~", None),
        ("T", "SBR*P~AMT*D*90~SBR*S~CAS*OA*23*130~CAS*PR*2*5~AMT*D*15~", None),
        ("T", "SBR*P~AMT*D*90~SBR*S~CAS*PR*1*150~AMT*D*0~", None),
        ("T", "SBR*P~AMT*D*90~SBR*S~CAS*PR*204*150~AMT*D*0~", None),
        ("T", "SBR*P~AMT*D*90~SBR*S~CAS*OA*23*90~CAS*CO*27*60~AMT*D*0~", None),
        ("T", "SBR*P~CAS*OA*100*90~CAS*CO*45*60~AMT*D*0~SBR*S~CAS*PR*27*150~AMT*D*0~", Some(0)),
        ("T", "SBR*P~AMT*D*90~AMT*EAF*20~SBR*S~CAS*OA*100*20~CAS*PR*2*20~AMT*D*0~", Some(0)),
        ("T", "SBR*P~CAS*CO*24*150~AMT*D*0~SBR*S~CAS*PR*204*150~AMT*D*0~", Some(0)),
        ("T", "SBR*P~CAS*CO*96*150~AMT*D*0~SBR*S~CAS*PR*1*150~AMT*D*0~", Some(150)),
        ("S", "SBR*P~CAS*CO*27*150~CAS*PR*1*0~AMT*D*0~", Some(150)),
        ("S", "SBR*P~CAS*PR*023*130**2*20~AMT*D*0~", Some(20)),
        ("T", "SBR*P~AMT*D*90~AMT*EAF*20~SBR*S~CAS*PR*204*150~AMT*D*0~", Some(20)),
        ("T", "SBR*P~CAS*CO*109*150~AMT*D*0~SBR*S~AMT*D*90~AMT*EAF*20~", Some(20)),
        ("S", "", None),
        ("S", "SBR*P~", None),
        ("T", "SBR*P~AMT*D*90~", None),
        ("P", "AMT*D*90~", None),
        ("S", "SBR*P~CAS*PR*2*100~AMT*D*90~", None),
    ] {
        assert_eq!(of_the_claim(place, plans), expected, "{plans}");
    }
    let lines = ["SVD*7*60~CAS*CO*45*25~CAS*PR*2*15~", "SVD*7*30~CAS*CO*45*15~AMT*EAF*5~"];
    assert_eq!(left("S", "SBR*P~NM1*PR*2*Q*****PI*7~", lines), Some((20, vec![15, 5])));
    assert_eq!(left("S", "SBR*P~AMT*D*90~SBR*T~", lines), None, "whose lines they are is not said");
}

/// In each, the first plan has paid $90 and left $20 of the first line, and nothing of the second.
#[test]
fn what_a_plan_has_moved_between_lines_or_groups_changes_nothing_of_what_is_left() {
    let (plan, settled) = ("SBR*P~AMT*D*90~", "SVD*7*30~CAS*CO*45*20~");
    let cases = [
        // The guide's way to bundle the second line into the first.
        (plan, ["SVD*7*90~CAS*OA*94*-50~CAS*CO*45*40~CAS*PR*2*20~", "SVD*7*0****1~CAS*CO*97*50~"]),
        // And to split the first.
        (plan, ["SVD*7*30~CAS*CO*45*50~CAS*PR*2*20~SVD*7*30~CAS*OA*94*-40~CAS*CO*45*10~", settled]),
        // Each `AMT*EAF` is all that is unpaid.
        (plan, ["SVD*7*60~CAS*CO*45*20~CAS*PR*2*20~AMT*EAF*40~", settled]),
        (
            plan,
            [
                "SVD*7*90~CAS*CO*94*-50**45*40~CAS*PR*2*20~AMT*EAF*20~",
                "SVD*7*0~CAS*OA*97*50~AMT*EAF*50~",
            ],
        ),
        ("SBR*P~CAS*PI*45*40~CAS*PR*2*20~AMT*D*90~", ["", ""]),
    ];
    let lines = cases.map(|(plans, lines)| left("S", plans, lines).map(|(_, lines)| lines));
    assert_eq!(lines, [(); 5].map(|()| Some(vec![20, 0])));
}

#[test]
fn a_claim_whose_other_plans_figures_conflict_or_are_astray_is_rejected() {
    let (plan, ruled) = ("SBR*P~AMT*D*60~", "SVD*7*60~CAS*CO*45*20~CAS*PR*2*20~");
    let cases = [
        ("S", "SBR*P~AMT*D*90~AMT*EAF*20~AMT*EAF*20~", ""),
        ("S", "SBR*P~AMT*D*40~AMT*D*40~", ""),
        ("S", "SBR*P~AMT*A8*40~", ""),
        ("S", "SBR*P~CAS*CO*45~AMT*D*90~", ""),
        ("S", "SBR*P~CAS*PR*1*15*2*5~AMT*D*90~", ""),
        ("S", "SBR*P~CAS*XX*45*40~AMT*D*90~AMT*EAF*60~", ""),
        ("S", "SBR*P~CAS*CO*45*-40~AMT*D*90~", ""),
        ("S", "SBR*P~CAS*CO*45*40~CAS*PR*2*-20~AMT*D*90~", ""),
        ("S", "SBR*P~CAS*CO*45*40~CAS*PR*2*20~CAS*OA*23*90~AMT*D*90~AMT*EAF*60~", ""),
        ("S", "CAS*CO*45*40~SBR*P~AMT*D*90~", ""),
        ("S", "SBR*P~AMT*D*0~SVD*7*60~", ""),
        ("S", plan, "CAS*CO*45*20~CAS*PR*2*20~"),
        ("S", plan, "AMT*EAF*20~"),
        ("S", plan, "SVD*7*60~CAS*CO*45*-20~"),
        ("S", "SBR*P~", "SVD*7*-60~"),
        ("S", "SBR*P~AMT*D*60~AMT*EAF*20~", &ruled.repeat(2)),
        ("S", "SBR*P~AMT*D*60~SBR*P~AMT*D*60~", ""),
        ("S", "SBR*T~AMT*D*0~", ""),
    ];
    let priced = cases.iter().filter_map(|(place, plans, first)| {
        Some(format!("{plans} {first}: {:?}", left(place, plans, [first, ""])?))
    });
    assert_eq!(Vec::from_iter(priced), [""; 0]);
}

#[test]
fn a_plan_whose_own_place_is_unknown_still_comes_after_the_first() {
    let claim = |plans: &str| {
        Claim::from_text(&format!(
            "NM1*85*2*H*****XX*1~SBR*U~NM1*IL*1*A*B****MI*1~NM1*PR*2*P*****PI*1~CLM*A*1***11:B:1~\
             {plans}LX*1~SV1*HC:1*1*UN*1~"
        ))
    };
    let all = ["", "SBR*S~", "SBR*P~AMT*D*0~", "SBR*P~"];
    assert_eq!(all.map(|plans| claim(plans).is_some()), [true, true, true, false]);
}

#[test]
fn a_later_plans_ruling_changes_nothing() {
    for later in
        ["CAS*CO*22*150~AMT*D*0~", "CAS*OA*23*130~AMT*D*20~", "AMT*D*20~AMT*EAF*0~", "CAS*XX*1~"]
    {
        let first = Claim::from_text(&claim_with("P", &format!("SBR*S~{later}"), ["", ""]));
        assert_eq!(first.unwrap().earlier, None, "{later}");
        let plans = format!("SBR*P~AMT*D*90~AMT*EAF*20~SBR*T~{later}");
        assert_eq!(left("S", &plans, ["", ""]).unwrap().0, 20, "{later}");
    }
}

#[test]
fn what_no_contract_writes_off_is_left_only_if_the_patient_is_said_to_owe_it() {
    for (group, asked) in
        [("PI*45", 60), ("OA*45", 60), ("PI*242", 60), ("CO*45", 20), ("PI*97", 20)]
    {
        let (cut, settled) = (format!("CAS*{group}*40~CAS*PR*2*20~"), "SVD*7*50~");
        let line = format!("SVD*7*40~{cut}");
        let found = [
            left("S", &format!("SBR*P~{cut}AMT*D*90~"), ["", ""]),
            left("S", &format!("SBR*P~{cut}AMT*D*90~AMT*EAF*60~"), ["", ""]),
            left("S", "SBR*P~AMT*D*90~AMT*EAF*60~", [&line, settled]),
            left("S", "SBR*P~AMT*D*90~", [&format!("{line}AMT*EAF*60~"), settled]),
        ];
        assert_eq!(found.map(|it| it.unwrap().0), [20, asked, asked, asked], "{group}");
    }
}

/// Each `AMT*EAF` is what the hospital has yet to collect, which is more than the plan has left to the patient.
#[test]
fn a_write_off_is_not_paid_because_the_plan_has_paid_the_hospital_nothing() {
    let settled = "SVD*7*0~CAS*CO*45*50~";
    let cases = [
        // All that it allows has gone to the deductible.
        ("CAS*CO*45*40~CAS*PR*1*110~AMT*D*0~AMT*EAF*150~", ["", ""], 110),
        ("AMT*D*0~", ["SVD*7*0~CAS*CO*45*40~CAS*PR*1*60~AMT*EAF*100~", settled], 60),
        ("CAS*CO*45*40~AMT*D*0~AMT*EAF*100~", ["SVD*7*0~CAS*PR*1*60~", settled], 60),
        // No contract makes the hospital write these off.
        ("CAS*PI*45*40~CAS*PR*1*110~AMT*D*0~AMT*EAF*150~", ["", ""], 150),
        ("AMT*D*0~", ["SVD*7*0~CAS*PI*45*40~CAS*PR*1*60~AMT*EAF*100~", settled], 100),
        ("CAS*PI*45*40~AMT*D*0~AMT*EAF*100~", ["SVD*7*0~CAS*PR*1*60~", settled], 100),
        ("CAS*PI*45*40~AMT*D*0~AMT*EAF*150~", ["", ""], 150),
        // It has paid the patient.
        ("AMT*D*0~", ["SVD*7*0~CAS*OA*100*80~CAS*PR*2*20~AMT*EAF*100~", settled], 20),
    ];
    let found = cases.map(|(plan, lines, _)| left("S", &format!("SBR*P~{plan}"), lines).unwrap().0);
    assert_eq!(found, cases.map(|(.., dollars)| dollars));
}

#[test]
fn a_share_of_the_claim_is_beside_those_of_its_lines_only_if_the_figures_need_it() {
    let (ruled, settled) = ("SVD*7*60~CAS*CO*45*20~CAS*PR*2*20~", "SVD*7*0~CAS*CO*45*50~");
    // $10 have come off the line's payment, and are asked for.
    assert_eq!(left("S", "SBR*P~AMT*D*50~AMT*EAF*30~", [ruled, ""]), Some((30, vec![30, 0])));
    let repeated = left("S", "SBR*P~CAS*PR*2*5~AMT*D*60~", ["SVD*7*60~CAS*PR*2*5~", settled]);
    assert_eq!(repeated, Some((5, vec![5, 0])));
}

#[test]
fn what_is_in_doubt_adds_nothing_and_is_told() {
    let ruled = "SVD*7*60~CAS*CO*45*25~CAS*PR*2*15~";
    for (own, second, told) in [
        (
            "",
            "SVD*7*0~CAS*OA*18*50~",
            "$50.00 is adjusted for a reason that does not say who owes it",
        ),
        ("", "SVD*7*0~CAS*CO*109*50~", "$50.00 is said to be for another plan to cover"),
        ("", "SVD*7*0~", "$50.00 is neither paid, adjusted nor left to the patient"),
        ("AMT*EAF*90~", "SVD*7*0~CAS*CO*45*50~", "$75.00 is asked for beyond what it has left"),
    ] {
        let claim = Claim::from_text(&claim_with("S", &format!("SBR*P~{own}"), [ruled, second]));
        let remainder = claim.unwrap().earlier.unwrap().remainder;
        assert_eq!(remainder.by_line(&[10_000, 5_000]), [1_500, 0], "{second}");
        assert_eq!((remainder.doubts, remainder.flaw), (vec![format!("plan 1: {told}")], None));
    }
}

#[test]
fn what_is_left_of_the_whole_claim_goes_first_to_the_lines_that_can_be_paid() {
    let claim = claim_with("S", "SBR*P~CAS*CO*45*20~CAS*PR*1*70~AMT*D*60~", ["", ""]);
    let remainder = Claim::from_text(&claim).unwrap().earlier.unwrap().remainder;
    assert_eq!(remainder.by_line(&[3_000, 5_000]), [2_000, 5_000]);
    assert_eq!(remainder.by_line(&[0, 5_000]), [2_000, 5_000]);
    let covered = [[7_000, 0], [7_000, 1], [0, 7_000]].map(|left| remainder.covers(&left, None));
    assert_eq!(covered, [true, false, false]);
    let shared = [([7_000, 5_000], 7_000), ([7_000, 5_000], 7_001), ([7_000, 5_001], 7_000)];
    assert_eq!(shared.map(|(left, in_all)| remainder.covers(&left, Some(in_all))), covered);
}

#[test]
fn what_a_plan_says_is_for_another_to_cover_is_not_written_off() {
    let cases = [
        ("CAS*CO*45*20~CAS*OA*109*50~CAS*PR*2*20~AMT*D*60~AMT*EAF*70~", ["", ""], 70),
        ("CAS*CO*22*150~CAS*PR*1*0~AMT*D*0~AMT*EAF*150~", ["", ""], 150),
        ("AMT*D*0~AMT*EAF*150~", ["SVD*7*0~CAS*CO*27*100~", "SVD*7*0~CAS*CO*27*50~"], 150),
    ];
    let found = cases.map(|(plan, lines, _)| left("S", &format!("SBR*P~{plan}"), lines).unwrap().0);
    assert_eq!(found, cases.map(|(.., dollars)| dollars));
}

/// They are modelled on the implementation guide's examples, and the amounts were worked out by hand.
#[test]
fn a_deductible_that_has_come_off_the_lines_payments_is_left_beside_their_shares() {
    let cents = |plan: &str, lines: &[(&str, &str)]| {
        let mut text =
            format!("NM1*85*2*H*****XX*1~SBR*S~NM1*IL*1*A*B****MI*1~NM1*PR*2*P*****PI*1~{plan}");
        for ((charge, ruling), number) in lines.iter().zip(1..) {
            text += &format!("LX*{number}~SV1*HC:1*{charge}*UN*1~{ruling}");
        }
        let mut remainder = Claim::from_text(&text).unwrap().earlier.unwrap().remainder;
        (0..lines.len()).map(|place| remainder.take(place, u32::MAX)).sum::<u32>()
    };
    let of_claim = "CLM*A*79.04***11:B:1~SBR*P~CAS*PR*1*21.89**2*15~AMT*D*39.15~AMT*EAF*36.89~";
    let lines = [("43", "SVD*7*40~CAS*CO*42*3~"), ("15", "SVD*7*15~"), ("21.04", "SVD*7*21.04~")];
    assert_eq!(cents(of_claim, &lines), 3_689);
    let bundled = [
        ("100", "SVD*7*100~CAS*OA*94*-100~CAS*CO*45*80~CAS*PR*2*20~"),
        ("100", "SVD*7*0****1~CAS*CO*97*100~"),
    ];
    assert_eq!(cents("CLM*A*200***11:B:1~SBR*P~CAS*PR*1*50~AMT*D*50~", &bundled), 7_000);
}

/// The first line is for $100, and the second, for $50, has the figures of both.
#[test]
fn a_bundle_without_svd06_is_paid_in_full() {
    let ruling = |raised: u32, adjusted: u32| {
        format!("SVD*7*60~CAS*OA*94*-{raised}~CAS*CO*45*{adjusted}~CAS*PR*1*70~")
    };
    let cases = [
        ("SVD*7*0~CAS*CO*97*100~", ruling(100, 20), Some(70)),
        ("SVD*7*0~CAS*CO*97*100~", ruling(90, 10), Some(70)),
        ("SVD*7*0~CAS*CO*59*100~", ruling(100, 20), Some(70)),
        // No line has been raised, so the first is only not paid.
        ("SVD*7*0~CAS*CO*97*100~", "SVD*7*30~CAS*PR*1*20~".into(), Some(20)),
    ];
    let found = cases.each_ref().map(|(first, second, _)| left("S", "SBR*P~", [first, second]));
    let paid = found.map(|it| it.map(|(_, lines)| lines[0].min(100) + lines[1].min(50)));
    assert_eq!(paid, cases.map(|(.., dollars)| dollars));
}

#[test]
fn an_amt_eaf_does_not_settle_figures_that_contradict_it_or_each_other() {
    let (ruled, settled) = ("SVD*7*60~CAS*CO*45*20~CAS*PR*2*20~", "SVD*7*30~CAS*CO*45*20~");
    let cases = [
        ("S", "CAS*CO*45*80~AMT*D*90~AMT*EAF*59~", ["", ""], None),
        ("S", "CAS*CO*45*40~CAS*PR*2*50~AMT*D*90~AMT*EAF*50~", ["", ""], None),
        ("S", "CAS*CO*45*30~AMT*D*90~AMT*EAF*20~", [ruled, settled], None),
        ("S", "CAS*PR*2*20~AMT*D*90~AMT*EAF*60~", ["", ""], Some(20)),
        ("S", "AMT*D*90~", ["SVD*7*60~CAS*PR*2*20~AMT*EAF*40~", settled], Some(20)),
        (
            "T",
            "AMT*D*90~SBR*S~CAS*OA*23*90~CAS*CO*45*40~CAS*PR*2*5~AMT*D*15~AMT*EAF*45~",
            ["", ""],
            None,
        ),
        (
            "T",
            "AMT*D*90~AMT*EAF*60~SBR*S~CAS*OA*23*90~CAS*CO*45*40~CAS*PR*2*5~AMT*D*15~AMT*EAF*45~",
            ["", ""],
            Some(5),
        ),
        ("T", "AMT*D*90~SBR*S~CAS*OA*23*90~CAS*CO*45*40~AMT*D*15~AMT*EAF*45~", ["", ""], None),
        // The claim only repeats its lines.
        ("S", "CAS*CO*45*40~CAS*PR*2*20~AMT*D*90~AMT*EAF*20~", [ruled, settled], Some(20)),
    ];
    let found = cases.map(|(place, plan, lines, _)| left(place, &format!("SBR*P~{plan}"), lines));
    assert_eq!(found.map(|it| Some(it?.0)), cases.map(|(.., dollars)| dollars));
}

#[test]
fn a_claim_that_has_only_amounts_in_doubt_is_rejected() {
    let cases = [
        ("CAS*CO*45*30**253*2**59*5**97*3~CAS*PR*1*5**2*10**3*5~AMT*D*90~", Some(20)),
        ("CAS*PR*204*150~AMT*D*0~", Some(150)),
        // What is asked for does not fit, and nothing else says what is owed.
        ("CAS*CO*45*40~AMT*D*0~AMT*EAF*150~", None),
        ("CAS*CO*45*40~CAS*OA*23*90~AMT*D*90~AMT*EAF*50~", None),
        ("CAS*CO*45*40~AMT*D*0~AMT*EAF*110~", Some(110)),
        // It has paid the patient.
        ("CAS*CO*45*50~CAS*PR*100*80**2*20~AMT*D*0~", Some(20)),
        // It has had the claim before, or has yet to rule.
        ("CAS*OA*18*150~AMT*D*0~AMT*EAF*150~", None),
        ("CAS*OA*133*150~AMT*D*0~", None),
        // All that is asked for has been written off, or paid to the patient.
        ("CAS*CO*45*50~CAS*OA*100*100~AMT*D*0~AMT*EAF*100~", None),
        ("CAS*CO*29*150~AMT*D*0~AMT*EAF*150~", None),
        ("CAS*CR*45*150~AMT*D*0~AMT*EAF*150~", None),
        ("CAS*PR*23*60~AMT*D*90~", None),
        ("CAS*PR**60~AMT*D*90~", None),
    ];
    let found = cases.map(|(plan, _)| left("S", &format!("SBR*P~{plan}"), ["", ""]));
    assert_eq!(found.map(|it| Some(it?.0)), cases.map(|(_, dollars)| dollars));
}

/// The first plan allows $160 of $150, and leaves a deductible of $16.
#[test]
fn a_share_is_not_cut_down_because_its_plans_rate_is_above_the_charges() {
    let plan = "SBR*P~CAS*CO*94*-10~CAS*PR*1*16~AMT*D*144~";
    assert_eq!(left("S", plan, ["", ""]).unwrap().0, 16);
    let lines = ["SVD*7*60~CAS*CO*45*30~CAS*PR*2*10~", "SVD*7*320~CAS*OA*94*-350~CAS*PR*2*80~"];
    assert_eq!(left("S", "SBR*P~", lines), Some((90, vec![40, 50])));
    for place in ["s", "2"] {
        assert!(
            Claim::from_text(&claim_with(place, "", ["", ""])).unwrap().findings([]).flaw.is_some()
        );
    }
}

/// As Medicare rules: the first line is packaged, and the second has a negative adjustment that is not its charge.
#[test]
fn a_packaged_line_needs_no_svd06_if_every_share_fits_its_own_line() {
    let cases = [
        // An outpatient rate of $120, less sequestration.
        ("SVD*7*94~CAS*CO*94*-70**253*2~CAS*PR*2*24~", 24),
        ("SVD*7*94~CAS*CO*45*-70**253*2~CAS*PR*2*24~", 24),
        // An incentive.
        ("SVD*7*33~CAS*CO*45*10**144*-1~CAS*PR*2*8~", 8),
    ];
    let found = cases.map(|(second, _)| left("S", "SBR*P~", ["SVD*7*0~CAS*CO*97*100~", second]));
    assert_eq!(found, cases.map(|(_, dollars)| Some((dollars, vec![0, dollars]))));
}

#[test]
fn a_plan_that_says_that_none_of_the_claim_is_its_own_leaves_what_was_owed_before_it() {
    let lines = ["SVD*7*0~CAS*OA*109*100~", "SVD*7*0~CAS*OA*109*50~"];
    let cases = [
        ("S", "CAS*CO*22*150~AMT*D*0~", ["", ""], 150),
        ("S", "AMT*D*0~", lines, 150),
        ("T", "CAS*CO*45*40~CAS*PR*2*20~AMT*D*90~SBR*S~CAS*CO*27*150~AMT*D*0~", ["", ""], 20),
        ("T", "CAS*CO*29*150~AMT*D*0~SBR*S~CAS*CO*27*150~AMT*D*0~", ["", ""], 0),
        ("S", "CAS*CO*22*150~AMT*D*0~AMT*EAF*20~", ["", ""], 20),
        ("S", "CAS*CO*22*150~AMT*D*0~AMT*EAF*0~", ["", ""], 0),
    ];
    let found = cases.map(|(place, plan, lines, _)| left(place, &format!("SBR*P~{plan}"), lines));
    assert_eq!(found.map(|it| it.unwrap().0), cases.map(|(.., dollars)| dollars));
}

/// The second line has the figures of both, and an incentive of $1 as well.
#[test]
fn a_bundle_has_room_for_a_share_that_its_priced_line_has_not() {
    let ruling = |reason: &str, named: &str, plan: &str| {
        let second = "SVD*7*100~CAS*OA*94*-100~CAS*CO*45*31**144*-1~CAS*PR*2*20~";
        left("S", plan, [&format!("SVD*7*0{named}~CAS*CO*{reason}*100~"), second]).map(|it| it.1)
    };
    let deductible = "SBR*P~CAS*PR*1*50~AMT*D*50~";
    let found = [
        ruling("97", "", "SBR*P~"),
        ruling("97", "", deductible),
        // With the deductible, $70 is left of a line for $50.
        ruling("59", "", deductible),
        ruling("97", "****2", deductible),
    ];
    assert_eq!(found, [vec![0, 20], vec![20, 50], vec![20, 50], vec![20, 50]].map(Some));
}

#[test]
fn a_plan_that_says_that_part_of_the_claim_is_not_its_own_leaves_that_only_if_it_is_asked_for() {
    let (ruled, away) = ("SVD*7*60~CAS*CO*45*25~CAS*PR*2*15~", "SVD*7*0~CAS*OA*109*50~");
    let in_part = "SVD*7*30~CAS*OA*109*20~";
    let cases = [
        ("S", "", [ruled, away], Some(vec![15, 0])),
        ("S", "CAS*CO*45*40~CAS*OA*109*50~AMT*D*60~", ["", ""], None),
        (
            "T",
            "AMT*D*90~AMT*EAF*20~SBR*S~CAS*OA*23*130~CAS*CO*27*20~AMT*D*0~",
            ["", ""],
            Some(vec![20, 0]),
        ),
        ("S", "AMT*EAF*65~", [ruled, away], Some(vec![15, 50])),
        ("S", "AMT*EAF*15~", [ruled, away], Some(vec![15, 0])),
        ("S", "", [ruled, "SVD*7*0~CAS*OA*109*50~AMT*EAF*50~"], Some(vec![15, 50])),
        ("S", "AMT*EAF*35~", [ruled, in_part], Some(vec![15, 20])),
        // It comes later, and counts for nothing.
        (
            "S",
            "AMT*D*90~AMT*EAF*20~SBR*T~CAS*OA*23*130**22*20~AMT*D*0~",
            ["", ""],
            Some(vec![20, 0]),
        ),
    ];
    let found = cases
        .each_ref()
        .map(|(place, plan, lines, _)| left(place, &format!("SBR*P~{plan}"), *lines));
    assert_eq!(found.map(|it| Some(it?.1)), cases.map(|(.., dollars)| dollars));
}

/// Each would be paid in full, though it shows that another plan has paid or written off a part.
#[test]
fn no_figure_of_another_plan_is_passed_over() {
    let cases = [
        ("S", "SBR*P~CAS*CO*45*40~CAS*PR*2*20~", ""),
        ("U", "SBR*U~AMT*EAF*20~", ""),
        ("P", "SBR*p~AMT*D*90~AMT*EAF*20~", ""),
        ("P", "CAS*CO*45*40~AMT*EAF*20~", ""),
        ("S", "SBR*P~CAS*CO*22*150~AMT*D*0~", "SVD*7*60~"),
        // It says that an earlier plan has paid $90, and there is none.
        ("S", "SBR*P~CAS*OA*23*90~AMT*D*0~AMT*EAF*150~", ""),
        ("S", "SBR*P~AMT*D*0~", "SVD*7*0~CAS*OA*23*90~AMT*EAF*100~"),
    ];
    let priced =
        cases.iter().filter(|(place, plans, first)| left(place, plans, [first, ""]).is_some());
    assert_eq!(Vec::from_iter(priced), [&("", "", ""); 0]);
}

/// As on a replacement that reports the insurer's own payment, which goes back when it is saved.
#[test]
fn a_plan_in_the_place_of_the_one_that_is_billed_is_not_taken_for_an_earlier_one() {
    let own = "SBR*P~CAS*CO*45*40~CAS*PR*2*20~AMT*D*90~NM1*PR*2*P*****PI*1~";
    assert_eq!(left("P", own, ["", ""]), None);
}

#[test]
fn what_a_later_plan_takes_off_its_lines_payments_does_not_count_as_paid() {
    let plans =
        "SBR*P~AMT*D*90~NM1*PR*2*Q*****PI*7~SBR*S~CAS*OA*23*90~AMT*D*10~NM1*PR*2*R*****PI*8~";
    let first = "SVD*7*60~CAS*CO*45*20~CAS*PR*2*20~SVD*8*70~CAS*CO*45*20~CAS*PR*2*10~";
    let second = "SVD*7*30~CAS*CO*45*20~SVD*8*30~CAS*CO*45*20~";
    assert_eq!(left("T", plans, [first, second]), Some((10, vec![10, 0])));
}

#[test]
fn no_day_of_service_is_passed_over() {
    let days = |own, first| {
        let service = Claim::from_text(&claim_with("P", own, [first, ""]))?.services.remove(0);
        Some(format!("{} {}", service.date?, service.last_date?))
    };
    let found = [
        days("DTP*472*RD8*20261231-20270101~", ""),
        days("", "DTP*472*D8*20270101~DTP*472*D8*20261231~"),
        days("SBR*S~", "SVD*7*0~DTP*573*D8*20270105~DTP*472*RD8*20261231-20270101~"),
    ];
    assert_eq!(found.map(Option::unwrap), ["2026-12-31 2027-01-01"; 3]);
}

#[test]
fn a_deductible_that_makes_the_payment_negative_is_left_whole_even_on_one_line() {
    let by_line = ["SVD*7*60~CAS*CO*45*40~", "SVD*7*0~CAS*CO*45*50~"];
    for (own, lines) in [("CAS*CO*45*90~", ["", ""]), ("", by_line)] {
        let plan = format!("SBR*P~{own}CAS*PR*1*70~AMT*D*-10~");
        assert_eq!(left("S", &plan, lines), Some((70, vec![70, 0])));
    }
}

#[test]
fn a_second_plans_payment_comes_off_what_is_left_even_if_its_rate_is_above_the_charges() {
    let plans = "SBR*P~CAS*CO*45*20~CAS*PR*1*40~AMT*D*90~\
        SBR*S~CAS*OA*23*110**94*-25~CAS*PR*3*35~AMT*D*30~";
    assert_eq!(left("T", plans, ["", ""]).unwrap().0, 10);
}

#[test]
fn a_share_of_the_claim_leaves_the_lines_that_were_paid_only_if_their_charges_cannot_hold_it() {
    let case_rate = ["SVD*7*0~CAS*CO*45*100~", "SVD*7*120~CAS*CO*45*-70~"];
    assert_eq!(left("S", "SBR*P~CAS*PR*1*80~AMT*D*40~", case_rate), Some((80, vec![30, 50])));
    let denied = ["SVD*7*0~CAS*CO*50*100~", "SVD*7*30~CAS*CO*45*20~"];
    assert_eq!(left("S", "SBR*P~CAS*PR*1*40~AMT*D*-10~", denied), Some((40, vec![0, 40])));
}

#[test]
fn what_a_spending_account_has_paid_is_not_left() {
    for group in ["PR", "OA", "CO"] {
        let plan = format!("SBR*P~CAS*CO*45*40~CAS*PR*2*20~CAS*{group}*187*-15~AMT*D*105~");
        assert_eq!(left("S", &plan, ["", ""]).unwrap().0, 5, "{group}");
    }
}

#[test]
fn a_ruling_that_has_been_reversed_says_nothing() {
    let after = |reason, plan, ruling| {
        let first = format!("SVD*7*0~CAS*{reason}*100~{ruling}SVD*7*0~CAS*{reason}*-100~");
        left("S", plan, [&first, "SVD*7*0~CAS*CO*45*50~"]).map(|it| it.0)
    };
    let ruling = "SVD*7*40~CAS*CO*45*50~CAS*PR*2*10~";
    assert_eq!(after("PI*16", "SBR*P~AMT*D*40~AMT*EAF*60~", ruling), Some(10));
    assert_eq!(after("OA*133", "SBR*P~AMT*D*50~", "SVD*7*50~CAS*CO*45*50~"), Some(0));
}

#[test]
fn a_ruling_is_not_of_a_later_policy_with_the_same_payer() {
    let plans = "SBR*P~AMT*D*80~NM1*PR*2*A*****PI*7~SBR*T~NM1*PR*2*A*****PI*7~";
    assert_eq!(left("S", plans, ["SVD*7*80~CAS*PR*2*20~", ""]), Some((20, vec![20, 0])));
}

#[test]
fn lines_share_a_panels_deductible_though_the_panel_has_not_been_raised() {
    let by_line = |reason| {
        let second = format!("SVD*7*0*HC:3**1*1~CAS*CO*{reason}~");
        let lines = ["SVD*7*0*HC:3**1~CAS*CO*45*60~CAS*PR*1*40~", &second];
        let claim = Claim::from_text(&claim_with("S", "SBR*P~AMT*D*0~", lines)).unwrap();
        claim.earlier.unwrap().remainder.by_line(&[3_000, 1_500])
    };
    let found = ["97*50", "50*50", "59*48~CAS*PR*1*2"].map(by_line);
    assert_eq!(found, [[3_000, 1_000], [4_000, 0], [4_000, 200]]);
}

#[test]
fn only_a_line_without_a_charge_may_have_no_units() {
    let free = claim_with("P", "", ["", "LX*3~SV1*HC:3*0*UN*0~"]);
    assert_eq!(Claim::from_text(&free).unwrap().services[2].thousandths, 1_000);
    assert!(Claim::from_text(&free.replace("*50*UN*1", "*50*UN*0")).is_none());
}

#[test]
fn a_negative_adjustment_cancels_only_one_with_its_own_reason() {
    let outlier = "SBR*P~CAS*OA*70*-60**133*50~AMT*D*160~";
    assert_eq!(left("S", outlier, ["", ""]), None);
    let shared = claim_with("S", &outlier.replace("AMT*D*160", "CAS*PR*1*10~AMT*D*150"), ["", ""]);
    let doubts = Claim::from_text(&shared).unwrap().earlier.unwrap().remainder.doubts;
    assert_eq!(doubts, ["plan 1: $50.00 is adjusted for a reason that does not say who owes it"]);

    let reversed = "SVD*7*100~CAS*PR*1*20~CAS*OA*187*-20~SVD*7*-20~CAS*OA*187*20~";
    assert_eq!(left("S", "SBR*P~AMT*D*130~", [reversed, "SVD*7*50~"]), Some((20, vec![20, 0])));
}

#[test]
fn nothing_asked_for_a_bundled_line_leaves_the_share_of_the_other() {
    let lines = ["SVD*7*80~CAS*PR*2*20~", "SVD*7*0*HC:3**1*1~CAS*CO*97*50~AMT*EAF*0~"];
    assert_eq!(left("S", "SBR*P~AMT*D*80~", lines), Some((20, vec![20, 0])));
}

#[test]
fn a_line_may_be_priced_above_its_charge_if_the_claims_own_adjustments_make_it_balance() {
    let after = |own| left("S", own, ["SVD*7*0~", "SVD*7*80~CAS*PR*2*20~"]);
    assert_eq!(after("SBR*P~CAS*CO*45*50~AMT*D*80~"), Some((20, vec![0, 20])));
    assert_eq!(after("SBR*P~CAS*CO*45*49~AMT*D*80~"), None);
}

#[test]
fn a_replacement_whose_time_cannot_be_read_is_refused() {
    let flaw = |file: &str, time| {
        claims(file.replace("20270106*0930*CH", time)).remove(0).findings([]).flaw
    };
    for time in ["01062027*0930*CH", "270106*0930*CH", "20270106*930*CH"] {
        assert!(flaw(CORRECTIONS, time).unwrap().starts_with("BHT04 and BHT05"));
        assert_eq!(flaw(PROFESSIONAL, time), None);
    }
    assert_eq!(flaw(CORRECTIONS, "20270106*09301500*CH"), None);
}
