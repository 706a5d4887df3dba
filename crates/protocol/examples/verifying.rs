//! What verifying costs, in microseconds of this thread's CPU time. `journal/verifying.md` and
//! `journal/curve.md` have the figures.
//! Run it with `cargo run --release --example verifying`.

use std::hint::black_box;
use std::sync::Arc;

use ed25519_zebra::{VerificationKey, VerificationKeyBytes, batch};
use ledgerline_protocol::merkle::Tree;
use ledgerline_protocol::{
    Charter, Ed25519, Hasher, Party, Position, ReplicaId, Scheme, SecretKey, ShardTerms, Signature,
    SignedMessage, Signer, Statement, Timestamp, Verifier,
};
use ledgerline_samples::{TS, charter, replica, terms};
use rand_chacha_03::rand_core::SeedableRng;
use rustix::time::{ClockId, clock_gettime};

const SHARDS: usize = 16;
const ROUNDS: usize = 201;

/// How many signatures there are, and how many of them are bad.
const BATCHES: [(usize, usize); 9] =
    [(1, 0), (2, 0), (6, 0), (12, 0), (48, 0), (200, 0), (1, 1), (12, 1), (12, 12)];

/// Several times a core's private caches. On a shared core, others run between two batches.
const EVICTION_BYTES: usize = 8 << 20;

type Check = Box<dyn FnMut(&[SignedMessage]) -> bool>;

fn cpu_us(work: impl FnOnce()) -> f64 {
    let start = clock_gettime(ClockId::ThreadCPUTime);
    work();
    let spent = clock_gettime(ClockId::ThreadCPUTime) - start;
    spent.tv_sec as f64 * 1e6 + spent.tv_nsec as f64 / 1e3
}

fn median(mut times: Vec<f64>) -> f64 {
    times.sort_by(f64::total_cmp);
    times[times.len() / 2]
}

fn secret_key(replica: ReplicaId) -> SecretKey {
    SecretKey::from_seed(Hasher::new("key").with(&replica).finish().0)
}

fn signer(replica: ReplicaId) -> Signer {
    Signer::new(charter().consortium(), replica, &secret_key(replica))
}

fn large_charter() -> Arc<Charter> {
    let mut terms = terms();
    let model = terms.shards[0].clone();
    let shard = |shard| {
        let mut terms: ShardTerms = model.clone();
        for (seat, place) in (0..).zip(&mut terms.replicas) {
            place.key = secret_key(replica(shard, seat)).public();
        }
        terms
    };
    terms.shards = (0..SHARDS as u16).map(shard).collect();
    Arc::new(Charter::new(terms).expect("the terms are valid"))
}

fn statement(sequence: usize) -> Statement {
    Statement::Position(Position { started: TS, sequence: sequence as u64 })
}

/// Every replica signs in turn, so a batch of up to 96 has distinct signers.
fn signatures(charter: &Charter, count: usize) -> Vec<(ReplicaId, Signature)> {
    let signers: Vec<_> = charter.replicas().map(|replica| (replica, signer(replica))).collect();
    let turns = signers.iter().cycle().take(count).enumerate();
    turns.map(|(turn, (id, signer))| (*id, signer.sign_one(statement(turn)).signature)).collect()
}

fn library() -> Check {
    let mut weights = rand_chacha_03::ChaCha20Rng::from_seed([1; 32]);
    Box::new(move |messages| {
        if let [only] = messages {
            return VerificationKey::try_from(only.key.0)
                .is_ok_and(|key| key.verify(&only.signature.into(), &only.message.0).is_ok());
        }
        let mut batch = batch::Verifier::new();
        for signed in messages {
            let key = VerificationKeyBytes::from(signed.key.0);
            batch.queue((key, signed.signature.into(), &signed.message.0));
        }
        batch.verify(&mut weights).is_ok()
    })
}

fn ours(mut scheme: Ed25519) -> Check {
    Box::new(move |messages| scheme.all_valid(messages))
}

/// The options take turns, so that a change in the machine's load falls on all alike.
fn batches(charter: &Charter, signatures: &[(ReplicaId, Signature)]) {
    let message = |(signer, Signature { batch, .. }): &(ReplicaId, Signature)| SignedMessage {
        key: charter.replica(*signer).key,
        message: batch.message(charter.consortium(), *signer),
        signature: batch.ed25519,
    };
    let messages: Vec<SignedMessage> = signatures.iter().map(message).collect();
    let mut options = [
        ("library", library()),
        ("keys not kept", ours(Ed25519::new([1; 32]))),
        ("keys kept", ours(Ed25519::for_charter(charter, [1; 32]))),
    ];
    // By the end of this every key has its table, if the processor can make one.
    assert!(options.iter_mut().all(|(_, check)| check(&messages)));
    let mut junk = vec![0u8; EVICTION_BYTES];
    for (size, bad) in BATCHES {
        for (caches, evicted) in [("hot", 0), ("cold", EVICTION_BYTES)] {
            let mut times = vec![Vec::new(); options.len()];
            for batch in messages.chunks_exact(size).take(ROUNDS) {
                let mut batch = batch.to_vec();
                batch[..bad].iter_mut().for_each(|signed| signed.message.0[0] ^= 1);
                for ((_, check), times) in options.iter_mut().zip(&mut times) {
                    black_box(&mut junk)[..evicted].iter_mut().step_by(64).for_each(|b| *b ^= 1);
                    times.push(cpu_us(|| assert_eq!(check(&batch), bad == 0)));
                }
            }
            print!("batch of {size:3} with {bad:2} bad, {caches:4}");
            for ((name, _), times) in options.iter().zip(times) {
                print!(" | {name} {:6.1}", median(times));
            }
            println!();
        }
    }
}

struct Credulous;

impl Scheme for Credulous {
    fn all_valid(&mut self, _: &[SignedMessage]) -> bool {
        true
    }
}

/// All that a verifier does besides the arithmetic, for as many members as one process may hold.
fn bookkeeping(charter: &Arc<Charter>, signatures: &[(ReplicaId, Signature)]) {
    let verifier = |_| Verifier::with_scheme(charter.clone(), Box::new(Credulous));
    let mut verifiers: Vec<Verifier> = (0..85).map(verifier).collect();
    let spent = cpu_us(|| {
        for batch in signatures.chunks(12) {
            for verifier in &mut verifiers {
                for (signer, signature) in batch {
                    verifier.expect(Party::Replica(*signer), signer.shard, Timestamp(0), signature);
                }
                verifier.verify_expected();
                for (signer, signature) in batch {
                    assert_eq!(
                        verifier.check(signer.shard, Timestamp(0), signature.batch.root, signature),
                        Ok(())
                    );
                }
            }
        }
    });
    println!("bookkeeping for a signature {:.2}", spent / (85 * signatures.len()) as f64);
}

fn repeated(name: &str, mut work: impl FnMut()) {
    let rounds = (0..21).map(|_| cpu_us(|| (0..100).for_each(|_| work())) / 100.0);
    println!("{name} {:.3}", median(rounds.collect()));
}

fn main() {
    let charter = large_charter();
    let signatures = signatures(&charter, 20_000);
    batches(&charter, &signatures);
    bookkeeping(&charter, &signatures);

    let tree = Tree::new((0..32u8).map(|leaf| Hasher::new("leaf").with(&leaf).finish()).collect());
    let (path, leaf) = (tree.path(9), tree.leaves()[9]);
    repeated("a path of 5", || assert!(path.leads(black_box(leaf), tree.root(), 32)));
    let signer = signer(replica(0, 0));
    repeated("signing 1", || drop(black_box(signer.sign_one(statement(0)))));
    repeated("signing 32", || drop(black_box(signer.sign((0..32).map(statement).collect()))));
}
