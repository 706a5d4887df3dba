//! What a test signs with a replica's key.

use std::time::SystemTime;

use ledgerline_protocol::{
    Charter, Contradiction, ReplicaId, Said, SecretKey, Signer, Stamp, StartNumber, Statement,
    Step, Timestamp, Viewpoint,
};

/// That of a start, just now, of the key that has the seat of `liar` at `ts`.
pub fn viewpoint(chain: &Charter, liar: ReplicaId, ts: Timestamp) -> Viewpoint {
    let (seated, mut viewpoint) = (chain.at(ts).seated(liar).version, Viewpoint::default());
    viewpoint.chain = chain.version();
    viewpoint.starts[liar.seat.index()] = StartNumber::new(seated, SystemTime::now().into(), 0);
    viewpoint
}

/// `liar` acks a round of a transaction of the time `ts`, and gives that round up.
pub fn contradiction(
    chain: &Charter,
    (liar, key): (ReplicaId, &SecretKey),
    ts: Timestamp,
) -> Contradiction {
    let (signer, viewpoint) =
        (Signer::new(chain.consortium(), liar, key), viewpoint(chain, liar, ts));
    let stamp = Stamp { ts, ..Stamp::default() };
    let said = [Statement::Ack { stamp, round: 0 }, Statement::Vote { stamp, round: 1 }];
    let [first, second] = said.map(|statement| signer.sign_one(viewpoint, statement));
    Contradiction::between(liar.shard, &first, &second).unwrap()
}

/// For a batch.
pub fn ack_of_no(stamp: Stamp) -> Said {
    Said { stamp, round: 1, step: Step::Ack, reason: None, is_held: false, is_repeat: false }
}
