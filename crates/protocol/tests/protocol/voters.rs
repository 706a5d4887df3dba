//! A charter that names its voting members, checked offline.

use std::sync::Arc;

use ledgerline_protocol::{
    Charter, CharterError, Epoch, Level, MemberId, MemberTerms, Proposal, Terms, Violation, decode,
    encode,
};
use ledgerline_samples::{TS, amendment, key, terms};

fn voted_by(voters: &[&str], threshold: u16) -> Terms {
    let voters = voters.iter().map(|name| name.to_string()).collect();
    Terms { level: Level::THIRD, voters, threshold, ..terms() }
}

#[test]
fn no_half_of_the_voters_can_amend_and_no_tenth_can_block() {
    for count in 1..=45_usize {
        let mut terms = voted_by(&[], 1);
        terms.voters = (0..count).map(|it| format!("v{it}")).collect();
        let member = |name: &String| MemberTerms {
            name: name.clone(),
            role: "insurer".into(),
            key: key(name).public(),
        };
        terms.members.extend(terms.voters.iter().map(member));
        for threshold in 0..=count + 1 {
            let mut few = (1..=count).filter(|few| *few == 1 || 10 * few <= count);
            let is_safe =
                2 * threshold > count && few.all(|few| few < threshold && count - few >= threshold);
            let made = Charter::new(Terms { threshold: threshold as u16, ..terms.clone() });
            assert_eq!(made.is_ok(), is_safe, "{threshold} of {count}");
        }
    }
}

#[test]
fn voters_are_distinct_members_in_good_standing_at_level_3() {
    let refusal = |terms| Charter::new(terms).unwrap_err();
    let three = || voted_by(&["m1", "m2", "m3"], 2);
    assert_eq!(refusal(Terms { level: Level::SECOND, ..three() }), CharterError::VotersTooSoon);
    assert_eq!(refusal(voted_by(&["m1", "m1", "m2"], 2)), CharterError::RepeatedName("m1".into()));
    assert_eq!(refusal(voted_by(&["m1", "m2", "x"], 2)), CharterError::UnknownVoter("x".into()));
    let expelled = Terms { expelled: vec!["m3".into()], ..three() };
    assert_eq!(refusal(expelled), CharterError::UnknownVoter("m3".into()));
}

#[test]
fn a_link_counts_the_voters_before_it_and_no_one_else() {
    let charter = Arc::new(Charter::new(voted_by(&["m1", "m2", "m3"], 2)).unwrap());
    let voters = ["m0", "m4", "m5"].map(String::from).into();
    let next = Terms { voters, ..charter.successor(Epoch(7)) };
    for (signers, verdict) in [
        (&["m1", "m3"][..], Ok(())),
        (&["m1"], Err(CharterError::TooFewSignatures { signed: 1, needed: 2 })),
        (&["m4", "m5"], Err(CharterError::NotAVoter("m4".into()))),
        (&["m1", "m2", "m0"], Err(CharterError::NotAVoter("m0".into()))),
    ] {
        let mut proposal = Proposal::new(next.clone());
        signers.iter().for_each(|name| proposal.sign(&key(name)));
        let by_rule_1 = proposal.submission(MemberId(5), TS).check(&charter);
        assert_eq!(by_rule_1.err(), verdict.is_err().then_some(Violation::TooFewSignatures));
        assert_eq!(charter.amended(amendment(proposal)).map(drop), verdict);
    }
}

#[test]
fn the_list_is_signed_for_and_has_one_encoding() {
    let (plain, terms) = (voted_by(&[], 2), voted_by(&["m1", "m2", "m3"], 2));
    assert_ne!(terms.digest(), plain.digest());
    let (bytes, list) = (encode(&terms), encode(&terms.voters));
    assert_eq!(bytes.len(), encode(&plain).len() + list.len());
    assert_eq!(decode::<Terms>(&bytes).unwrap(), terms);
    let at = bytes.windows(list.len()).position(|it| it == list).unwrap();
    assert!(decode::<Terms>(&[&bytes[..at], &[0; 4], &bytes[at + list.len()..]].concat()).is_err());
}
