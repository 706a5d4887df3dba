//! An 837's claim has one patient, one payee and one place, wherever it names them.

use ledgerline_x12::{Claim, Interchange, read};

const PROVIDER: &str = "HL*1**20*1~NM1*85*2*H*****XX*1~REF*EI*99~";
const PARENT: &str = "HL*2*1*22*1~SBR*P*18~NM1*IL*1*A*B****MI*W1~NM1*PR*2*P*****PI*6~";
const CHILD: &str = "HL*3*2*23*0~PAT*19~NM1*QC*1*A*C~DMG*D8*20150301*F~";
const STRANGER: &str = "HL*4*1*22*0~SBR*P*18~NM1*IL*1*D*E****MI*W2~NM1*PR*2*P*****PI*6~";
const CLAIM: &str = "CLM*A*100***11:B:1~LX*1~SV1*HC:1*100*UN*1~";

fn without_hl(level: &str) -> &str {
    level.split_once('~').unwrap().1
}

/// The first name of each claim's patient, or `-` if it is not billed.
fn patients(parts: &[&str]) -> String {
    let body = parts.concat();
    let file = format!(
        "ISA*00**00**ZZ*A*ZZ*B*270106*0930*^*00501*1*0*P*:~GS*HC*A*B*20270106*0930*1*X*005010X222A1~\
         ST*837*1~{PROVIDER}{body}SE*{}*1~GE*1*1~IEA*1*1~",
        body.matches('~').count() + 5
    );
    let name =
        |claim: &Claim| claim.dependant.as_ref().unwrap_or(&claim.subscriber).first_name.clone();
    let interchanges = read(file.as_bytes()).unwrap();
    let all = interchanges.iter().flat_map(Interchange::sets).flat_map(|set| &set.claims);
    let billed =
        all.map(|it| it.claim.as_ref().ok().filter(|it| it.findings([]).refusal.is_none()));
    billed.map(|claim| claim.map_or("-".into(), name)).collect()
}

#[test]
fn a_missing_hl_rejects_each_claim_that_may_be_anothers_and_no_other() {
    let [child, stranger] = [CHILD, STRANGER].map(without_hl);
    let provider = "NM1*85*2*OTHER*****XX*2~";
    for (parts, expected) in [
        (&[PARENT, CLAIM, CHILD, CLAIM, STRANGER, CLAIM][..], "BCE"),
        (&[PARENT, child, CLAIM, STRANGER, CLAIM], "-E"),
        (&[PARENT, CLAIM, CLAIM, child, CLAIM, CLAIM, STRANGER, CLAIM], "B---E"),
        (&[PARENT, CHILD, CLAIM, child, CLAIM, CHILD, CLAIM], "--C"),
        (&[PARENT, CLAIM, stranger, CLAIM, CHILD, CLAIM, STRANGER, CLAIM], "---E"),
        (&[PARENT, CHILD, stranger, CLAIM], "-"),
        (&[PARENT, CLAIM, provider, STRANGER, CLAIM, PROVIDER, STRANGER, CLAIM], "--E"),
        (&[PARENT, provider, STRANGER, CLAIM], "-"),
    ] {
        assert_eq!(patients(parts), expected, "{parts:?}");
    }
}

#[test]
fn a_subscriber_is_not_billed_for_a_dependant_who_has_no_level() {
    let parent = |relationship| PARENT.replace("SBR*P*18", &format!("SBR*P*{relationship}"));
    assert_eq!(patients(&[&parent("19"), CLAIM, CHILD, CLAIM]), "-C");
    assert_eq!(patients(&[&parent(""), CLAIM]), "-");
    assert_eq!(patients(&[&parent(""), CLAIM, CHILD, CLAIM]), "BC");
    assert_eq!(patients(&[PARENT, "PAT*****D8*20270105~", CLAIM]), "B");
    assert_eq!(patients(&[PARENT, CHILD, "DMG*D8*20170301*F~", CLAIM]), "-");
}

#[test]
fn another_plan_names_its_own_parties_and_has_its_own_place() {
    let with = |plans: &str| patients(&[PARENT, &CLAIM.replace("LX", &format!("{plans}LX"))]);
    let parties = "NM1*IL*1*X*Y****MI*Z9~NM1*PR*2*Q*****PI*7~NM1*QC*1~NM1*85*2~";
    assert_eq!(with(&format!("NM1*82*1*PARK~SBR*S*19~{parties}")), "B");
    assert_eq!(["SBR*P~", "SBR*S~SBR*S~", "SBR*S~SBR*T~"].map(with), ["-", "-", "B"]);
}

#[test]
fn an_objection_is_only_a_doubt_in_a_claim_that_is_already_stored() {
    let text = [without_hl(PROVIDER), without_hl(PARENT), CLAIM].concat();
    for stored in [
        text.replace("SBR*P*18", "SBR*P*19"),
        text.replace("LX", "SBR*P~LX"),
        format!("{text}{}", without_hl(CHILD)),
    ] {
        let found = Claim::from_text(&stored).unwrap().findings([]);
        assert_eq!((found.flaw, found.doubts), (None, vec![found.refusal.unwrap()]), "{stored}");
    }
}

#[test]
fn test_data_is_known_in_either_case_and_so_is_mere_information() {
    let is_test = |usage| {
        let file =
            include_str!("../samples/professional.837").replacen("*P*:", &format!("*{usage}*:"), 1);
        read(file.as_bytes()).unwrap()[0].is_test()
    };
    assert_eq!(["P", "T", "t", "I"].map(is_test), [false, true, true, true]);
}
