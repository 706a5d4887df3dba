//! A chain of charters after some years, at the size of the exchange.

use std::sync::Arc;
use std::time::{Duration, Instant};

use ledgerline_protocol::{Charter, MemberTerms, Proposal, ReplicaTerms, ShardTerms, Terms};
use ledgerline_samples::{amendment_at, key, replica, terms};

/// One change a week, for four years.
const LINKS: u32 = 200;

/// `safety::lease::LEASE`.
const LEASE: Duration = Duration::from_secs(1);

fn founding() -> Terms {
    let member = |number| {
        let name = format!("m{number}");
        MemberTerms { key: key(&name).public(), name, role: "insurer".into() }
    };
    let shard = |shard| ShardTerms {
        region: format!("r{}", shard % 4),
        replicas: std::array::from_fn(|seat| {
            let secret = key(&replica(shard, seat as u64).to_string());
            ReplicaTerms {
                operator: format!("m{seat}"),
                key: secret.public(),
                exchange_key: secret.exchange_key(),
                address: format!("127.0.0.1:{}", 7_000 + 6 * usize::from(shard) + seat),
            }
        }),
    };
    let (shards, members) = ((0..16).map(shard).collect(), (0..340).map(member).collect());
    Terms { threshold: 171, shards, members, ..terms() }
}

fn amended(chain: &Arc<Charter>) -> Arc<Charter> {
    let ts = chain.begins().max(chain.terms().founded) + Duration::from_secs(7 * 86_400);
    let mut proposal = Proposal::new(chain.successor(chain.epoch_of(ts) + chain.notice_epochs()));
    (0..chain.terms().threshold).for_each(|number| proposal.sign(&key(&format!("m{number}"))));
    Arc::new(chain.amended(amendment_at(proposal, ts)).unwrap())
}

#[test]
#[ignore = "it times the writing"]
fn writing_out_a_long_chain_takes_less_than_a_lease() {
    let (mut chain, mut took) = (Arc::new(Charter::new(founding()).unwrap()), Duration::ZERO);
    for links in 1..=LINKS {
        chain = amended(&chain);
        if [1, 25, 50, 100, LINKS].contains(&links) {
            let began = Instant::now();
            let text = chain.to_toml();
            took = began.elapsed();
            Charter::from_toml(&text).unwrap();
            let (megabytes, read) = (text.len() as f64 / 1e6, began.elapsed() - took);
            println!("{links} links: {megabytes:.1} MB, written in {took:.2?}, read in {read:.2?}");
        }
    }
    assert!(took < LEASE, "{took:?}");
}
