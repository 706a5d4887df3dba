//! The consortium in which histories are played: the hospital `m7`, and the insurers `m0` and `m1`.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use ledgerline_cluster::Plan;
use ledgerline_protocol::SecretKey;
use serde_json::Value;
use tempfile::NamedTempFile;

use super::super::desk::Desk;
use super::bills::Form;
use super::care::{INSURERS, Patient, YEARS, codes, fee};
use super::forms::STRANGER;
use crate::common::tools::succeed;
use crate::common::{BINARY, TestCluster};

pub struct Office {
    pub desk: Desk,
    /// The `ledgerline` that the members run.
    pub program: PathBuf,
}

impl Office {
    /// Its members always have the same keys, so it can be loaded with another's records.
    pub fn found(plan: &Plan) -> Office {
        let keys = (1..=plan.members).map(|it| SecretKey::from_seed([it as u8; 32]));
        let desk = Desk::beside(TestCluster::founded_by(keys.collect(), plan));
        Office { desk, program: BINARY.into() }
    }

    fn command(&self, words: &str) -> Command {
        self.desk.command_of(&self.program, words)
    }

    #[track_caller]
    pub fn said(&self, words: &str) -> String {
        succeed(&mut self.command(words))
    }

    /// Its results and its errors, of which it has at least one.
    pub fn answers(&self, words: &str) -> Vec<Value> {
        let output = self.command(words).arg("--json").output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        // The rest is its log.
        let answers = Vec::from_iter(text.lines().filter_map(|it| it.parse().ok()));
        assert!(!answers.is_empty(), "{words}: {text}");
        answers
    }

    pub fn send(&self, form: Form, text: &str) -> Vec<Value> {
        let format = match form {
            Form::X12 => "x12",
            Form::Fhir => "fhir",
            Form::Typed => return self.answers(&format!("{text} --as m7")),
        };
        let file = NamedTempFile::new_in(&self.desk.folder).unwrap();
        fs::write(&file, text).unwrap();
        let name = file.path().file_name().unwrap().display();
        self.answers(&format!("{format} submit {name} --directory directory --as m7"))
    }

    pub fn agree_on_fees(&self) {
        // The second release would bill under the key file, which cannot be erased.
        self.said("keys rotate --as m7");
        for insurer in INSURERS {
            for year in YEARS {
                let fees = codes().map(|code| format!("{code}={}", fee(insurer, year, code)));
                let fees = Vec::from_iter(fees).join(" ");
                self.said(&format!("claim contract m7 {fees} --from {year}-01-01 --as m{insurer}"));
                self.said(&format!("claim accept m{insurer} --as m7"));
            }
            self.said(&format!("claim enrol r0 {STRANGER} --as m{insurer}"));
        }
    }

    pub fn enrol(&self, patient: &Patient) {
        let Patient { id, deductible_dollars, coinsurance_percent, .. } = patient;
        for insurer in INSURERS {
            for (first, last) in YEARS.map(|year| patient.cover(year)) {
                self.said(&format!(
                    "claim enrol r0 {id} --from {first} --until {last} --as m{insurer} \
                     --deductible {deductible_dollars} --coinsurance {coinsurance_percent}"
                ));
            }
        }
    }

    /// The hospital erases every claim that is closed.
    pub fn erase(&self) {
        self.said("keys rotate --as m7");
        let said = self.said("keys forget --before 2999-01-01 --without-waiting --as m7");
        assert!(said.contains("Erased"), "{said}");
    }
}
