//! Whatever an 837 holds, its claims read back from their text, and nothing in it can break the
//! envelope of the 999 or the 835 that we write.

use std::time::SystemTime;

use ledgerline_harbor::Directory;
use ledgerline_x12::{
    Address, Advice, Claim, Decision, Paid, Remittance, Service, acknowledge, read,
};

pub fn seeds() -> Vec<Vec<u8>> {
    let professional = include_str!("../../../harbor/x12/samples/professional.837");
    let institutional = include_str!("../../../harbor/x12/samples/institutional.837");
    let corrections = include_str!("../../../harbor/x12/samples/corrections.837");
    vec![
        professional.into(),
        institutional.replace('*', "|").replace('~', "").into(),
        corrections.into(),
    ]
}

pub fn run(input: &[u8]) -> bool {
    let Ok(interchanges) = read(input) else { return false };
    check_envelopes(&acknowledge(&interchanges, SystemTime::UNIX_EPOCH));
    let directory =
        Directory::from_json(include_str!("../../../harbor/x12/samples/directory.json"));
    let directory = directory.expect("the sample is valid");
    let (file, mut accepted) = (ledgerline_harbor::x12::File::new(&interchanges), false);
    for (found, bill) in file.bills(&directory) {
        let Ok(claim) = &found.claim else { continue };
        if let Some(again) = Claim::from_text(&claim.text) {
            assert_eq!(again.text, claim.text);
        }
        check_envelopes(&remit(claim.clone()));
        accepted |= bill.is_ok();
    }
    accepted
}

fn remit(claim: Claim) -> String {
    let Claim { account, facility, filing_indicator, subscriber, dependant, .. } = claim;
    let paid = |service: Service| Paid {
        submitted: Some(service.clone()),
        service,
        adjustments: Vec::new(),
    };
    let advice = Advice {
        decision: Decision::Reversal,
        control_number: account.clone(),
        member: subscriber.id.clone(),
        account,
        facility,
        place: 1,
        refunded: 0,
        filing_indicator,
        subscriber,
        dependant,
        received: SystemTime::UNIX_EPOCH,
        services: claim.services.into_iter().map(paid).collect(),
    };
    let address = Address::agreed(&claim.payer.name);
    let remittance = Remittance {
        payer: claim.payer,
        payee: claim.provider,
        trace: "1".into(),
        advices: vec![advice],
    };
    remittance.advised().write(&address, &address, SystemTime::UNIX_EPOCH, 1)
}

/// One segment to a line, and as many in each set as its trailer says.
fn check_envelopes(text: &str) {
    let mut count = 0;
    for line in text.lines() {
        assert!(line.is_ascii() && line.find('~') == Some(line.len() - 1), "{line}");
        assert!(!line.starts_with("ISA") || line.len() == 106, "{line}");
        count = if line.starts_with("ST*") { 1 } else { count + 1 };
        assert!(!line.starts_with("SE*") || line.starts_with(&format!("SE*{count}*")), "{text}");
    }
}
