//! Pseudonyms and roles follow the charter in force.

use ledgerline_harbor::{self as harbor, ContractId, FeeSchedule, Offer, links, stored_key};
use ledgerline_protocol::{MemberId, MemberTerms, SecretKey};

use super::*;
use crate::common::changes::{amend, commit_ahead};
use crate::common::patiently;
use crate::exchange::save;

fn offer(payer: &str, provider: &str) -> Offer {
    let contract = ContractId { payer: payer.into(), provider: provider.into() };
    Offer {
        contract,
        schedule: FeeSchedule { fees: [("7".into(), 1)].into() },
        days: Default::default(),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_goes_by_the_charter_in_force_and_not_by_an_older_or_a_later_one() {
    let (cluster, key) = (start(1), SecretKey::from_seed([1; 32]));
    let chain = amend(&cluster, |terms| {
        let (name, role) = ("newcomer".into(), "insurer".into());
        terms.members.push(MemberTerms { name, role, key: key.public() });
    })
    .await;
    let newcomer = Client::connect(chain, &key).await.unwrap();
    let keyring = cluster.dir().join("newcomer.keyring");
    ledgerline_client::secrecy::Keyring::hand_out(&keyring, "newcomer").unwrap();
    newcomer.vault().use_keyring(keyring).unwrap();
    save(&newcomer, offer("newcomer", "m2")).await.unwrap();
    let (with_old_file, claim) = (cluster.client(2).await, "claim/r0/ada/m2/newcomer/1");
    let stored =
        until("it is known", async || match stored_key(with_old_file.vault(), claim).await {
            Err(harbor::Error::Ledger(Error::Unavailable(_))) => None,
            stored => Some(stored.unwrap()),
        });
    assert_eq!(stored.await, stored_key(newcomer.vault(), claim).await.unwrap());

    let chain = commit_ahead(&cluster, 10_000, |it| it.members[0].role = "hospital".into()).await;
    let [leaving, rival] =
        [0, 1].map(|it| Client::connect(chain.clone(), cluster.member_key(MemberId(it))));
    let (leaving, rival) = (leaving.await.unwrap(), rival.await.unwrap());
    assert_eq!(patiently(|| leaving.governing_charter()).await.unwrap().version(), 2);
    assert_eq!((leaving.role(), links(&leaving).len()), (Some("insurer"), 2));
    let gives_pseudonyms = save(&rival, offer("m1", "m0")).await;
    assert!(matches!(gives_pseudonyms, Err(harbor::Error::Missing("hospital"))));
}
