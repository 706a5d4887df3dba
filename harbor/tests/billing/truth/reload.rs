//! Takes histories, half played, into a new consortium, as after the loss of a shard.

use std::fs;
use std::path::PathBuf;

use ledgerline_cluster::Plan;
use ledgerline_commands::loading::open_for_loading;
use ledgerline_harbor::origin::LOADER;
use ledgerline_harbor::{HOSPITAL, INSURER};
use ledgerline_protocol::MemberId;
use serde::{Deserialize, Serialize};

use super::clerk::Clerk;
use super::forms::directory;
use super::office::Office;
use crate::common::changes::amend;
use crate::exchange::harbor_plan;

/// All that outlives a consortium.
#[derive(Serialize, Deserialize)]
pub struct Remains {
    export: String,
    /// The hospital's.
    keyring: String,
    /// Those of `m0` and `m1`. The second release asked them for none.
    #[serde(default)]
    insurers_keyrings: Vec<String>,
    clerks: Vec<Clerk>,
}

fn keyring(office: &Office, member: u16) -> PathBuf {
    office.desk.cluster.keyring_path(MemberId(member))
}

impl Remains {
    pub fn of(office: Office, clerks: Vec<Clerk>) -> Remains {
        // A backup that has this has all that came before.
        office.said("claim contract m5 99213=1");
        office.desk.back_up_through("contract/m0/m5");
        let export = office.desk.said("backup export backups");
        let read = |member| fs::read_to_string(keyring(&office, member)).unwrap();
        Remains { export, keyring: read(7), insurers_keyrings: [0, 1].map(read).into(), clerks }
    }

    pub async fn load(self) -> (Office, Vec<Clerk>) {
        let roles = [INSURER, INSURER, LOADER, HOSPITAL, HOSPITAL, HOSPITAL, HOSPITAL, HOSPITAL];
        let (roles, mut tables) = (roles.map(String::from).to_vec(), ledgerline_harbor::tables());
        tables.iter_mut().for_each(|table| open_for_loading(table, &roles, &["m2"]));
        let office = Office::found(&Plan { tables, roles, loading: true, ..harbor_plan(1, 8) });
        for (member, text) in (0..).zip(self.insurers_keyrings).chain([(7, self.keyring)]) {
            fs::write(keyring(&office, member), text).unwrap();
        }
        let (own, others): (String, String) =
            self.export.split_inclusive('\n').partition(|it| it.contains("\"request/m7/"));
        for (member, lines) in [("m2", others), ("m7", own)] {
            fs::write(office.desk.folder.path().join(member), lines).unwrap();
            office.said(&format!("import {member} --against account/m2 --as {member}"));
        }
        amend(&office.desk.cluster, |terms| {
            (terms.tables, terms.loading) = (ledgerline_harbor::tables(), false)
        })
        .await;
        office.said("charter fetch --charter cluster/charter.toml --key cluster/keys/m7.key");
        for member in [0, 1, 7].into_iter().filter(|it| keyring(&office, *it).exists()) {
            office.said(&format!("keys publish --as m{member}"));
        }
        office.desk.upgrade();
        office.desk.list(directory(self.clerks.iter().map(|it| &it.history.patient)));
        (office, self.clerks)
    }
}
