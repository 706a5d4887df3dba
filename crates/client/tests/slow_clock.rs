//! A client whose clock is set before the amendments in its chain of charters.

use std::net::TcpListener;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use ledgerline_client::{Charter, Client, FreezeOptions, Level, Revocation, Terms, freeze};
use ledgerline_samples::{amendment_at, key, proposal, terms};

const HOUR: Duration = Duration::from_secs(3_600);

fn listener() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

/// Each version moves one seat of shard 0, an hour after the last. By our clock none has even been proposed.
/// The seats' listeners come before and after their moves, and those that never move are last.
fn moved_in_the_future() -> (Arc<Charter>, [Vec<TcpListener>; 3]) {
    let (mut old, mut new) = (Vec::new(), Vec::new());
    let mut terms = Terms { founded: SystemTime::now().into(), level: Level::THIRD, ..terms() };
    for replica in terms.shards.iter_mut().flat_map(|shard| &mut shard.replicas) {
        let (listener, address) = listener();
        replica.address = address;
        old.push(listener);
    }
    let mut chain = Arc::new(Charter::new(terms).unwrap());
    for seat in 0..6 {
        let ts = chain.begins().max(chain.terms().founded) + HOUR;
        let (mut next, (listener, address)) =
            (chain.successor(chain.epoch_of(ts + HOUR)), listener());
        next.shards[0].replicas[seat].address = address;
        chain = Arc::new(chain.amended(amendment_at(proposal(next), ts)).unwrap());
        new.push(listener);
    }
    let rest = old.split_off(6);
    (chain, [old, new, rest])
}

/// Only the newest link may have yet to begin.
async fn assert_dials_the_present_seats([old, new, _]: &[Vec<TcpListener>; 3]) {
    let mut awaited = Vec::from_iter(new[..5].iter().chain(&old[5..]));
    while !awaited.is_empty() {
        assert!(old[..5].iter().all(|it| it.accept().is_err()), "it has dialled a retired seat");
        awaited.retain(|it| it.accept().is_err());
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn a_client_dials_no_seat_that_its_chain_proves_to_be_retired() {
    let (chain, listeners) = moved_in_the_future();
    let client = Client::connect(chain, &key("m0")).await.unwrap();
    tokio::spawn(async move { client.learn_charter(HOUR).await });
    assert_dials_the_present_seats(&listeners).await;
}

#[tokio::test]
async fn nor_does_a_freeze() {
    let (chain, listeners) = moved_in_the_future();
    let options = FreezeOptions { timeout: Duration::from_secs(1) };
    let shards = chain.shards().len();
    let freezing = std::thread::spawn(move || freeze(&chain, Revocation::of(&key("m0")), options));
    assert_dials_the_present_seats(&listeners).await;
    assert_eq!(freezing.join().unwrap().unwrap().lacking().count(), shards);
}
