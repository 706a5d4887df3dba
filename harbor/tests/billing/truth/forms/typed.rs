//! An entry as a person types it.

use super::super::bills::{Entry, Purpose};
use super::Draft;

pub fn write(draft: &Draft) -> String {
    let Draft { patient, number, key, .. } = draft;
    let (Entry { bill, purpose, services, is_terse, .. }, id) = (draft.entry, &patient.id);
    let mut words = match purpose {
        Purpose::Original => {
            let (insurer, name) = (bill.insurer, draft.name());
            format!("claim submit claim/r0/{id}/m7/m{insurer}/{number} --reference {name}")
        }
        Purpose::Correction => format!("claim correct {} {number}", key.unwrap()),
        Purpose::Void => format!("claim void {}", key.unwrap()),
    };
    for it in services.iter().filter(|_| *purpose != Purpose::Void) {
        words += &format!(" --line {}={}.00,{}", it.code, it.dollars, it.units);
        if !is_terse {
            words += &format!(",{}", it.day);
        }
        if patient.has_earlier_plan {
            words += &format!(" --left {}", it.left());
        }
    }
    if patient.has_earlier_plan && *purpose != Purpose::Void {
        words += " --after outside";
    }
    words + &format!(" --idempotency-key {id}-{number}")
}
