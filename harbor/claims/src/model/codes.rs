//! Codes that look as if they were for a line, and are not. A fee goes by a line's bare code, which is compared as text.

use std::collections::BTreeMap;

use crate::{FeeSchedule, Line};

/// What people put between a code and its modifier.
const JOINERS: [char; 4] = ['-', '.', '_', ':'];

/// Whether it has the form of a CPT, HCPCS or CDT code, in either case.
fn is_standard(code: &str) -> bool {
    let is_digit = |it: &u8| it.is_ascii_digit();
    code.len() == 5
        && code.bytes().all(|it| it.is_ascii_alphanumeric())
        && code.as_bytes().windows(4).any(|it| it.iter().all(is_digit))
}

/// Whether it is a standard code and its modifiers, such as `73721-26`.
pub(crate) fn has_modifier(text: &str) -> bool {
    text.split_once(JOINERS).is_some_and(|(code, rest)| {
        is_standard(code) && rest.split(JOINERS).all(|it| it.len() == 2)
    })
}

impl FeeSchedule {
    /// Why one of its fees would not price the lines that it seems to be for.
    pub(crate) fn flaw(&self) -> Option<String> {
        let mut seen = BTreeMap::new();
        self.fees.keys().find_map(|code| {
            let upper = code.to_ascii_uppercase();
            if has_modifier(code) {
                Some(format!("{code} has a modifier, and a line's fee goes by its bare code"))
            } else if is_standard(code) && *code != upper {
                Some(format!(
                    "the fee of {code} would not apply to {upper}, so write it in capitals"
                ))
            } else {
                seen.insert(upper, code)
                    .map(|other| format!("{other} and {code} differ only by case"))
            }
        })
    }

    /// The code of a fee that seems to be for this `line`, and does not price it.
    pub(crate) fn passed_over(&self, line: &Line) -> Option<&str> {
        let Line { procedure, modifiers, .. } = line;
        if modifiers.is_empty() && self.fees.contains_key(procedure) {
            return None;
        }
        let is_own = |it: &str| modifiers.iter().any(|own| own.eq_ignore_ascii_case(it));
        let is_meant = |code: &&str| {
            let Some((start, rest)) = code.split_at_checked(procedure.len()) else { return false };
            start.eq_ignore_ascii_case(procedure)
                && match rest.strip_prefix(JOINERS) {
                    Some(rest) => rest.split(JOINERS).all(is_own),
                    None => rest.is_empty() && !self.fees.contains_key(procedure),
                }
        };
        self.fees.keys().map(String::as_str).find(is_meant)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn schedule(codes: &str) -> FeeSchedule {
        FeeSchedule { fees: codes.split(' ').map(|it| (it.into(), 100)).collect() }
    }

    #[test]
    fn only_fees_that_would_miss_their_lines_are_flawed() {
        for codes in
            ["73721-26", "73721.TC", "J1885_JW", "73721-26-LT", "j1885", "0001u", "MRI mri"]
        {
            assert!(schedule(codes).flaw().is_some(), "{codes}");
        }
        assert_eq!(
            schedule("73721 J1885 0001U 0450 450 mri DRG-47 81.54 73721-LOCAL").flaw(),
            None
        );
    }

    #[test]
    fn a_fee_is_passed_over_only_by_the_lines_that_it_seems_to_be_for() {
        let schedule = schedule("73721 73721-26 737210 j1885 J1100 MRI mri");
        let passed_over = |service: &str| {
            let mut parts = service.split(':').map(String::from);
            let line = Line::new(parts.next().unwrap(), 100);
            schedule.passed_over(&Line { modifiers: parts.collect(), ..line })
        };
        let codes = ["73721:26", "73721:LT:26", "J1885", "j1100:JW"].map(passed_over);
        assert_eq!(codes, ["73721-26", "73721-26", "j1885", "J1100"].map(Some));
        let codes = ["73721", "73721:LT", "73721-26", "j1885", "mri:LT", "99213"].map(passed_over);
        assert_eq!(codes, [None; 6]);
    }
}
