//! The files that `ledgerline verify` reads. Without the keys, no one can make one that shows
//! anything but what the seeds show.

use std::cell::RefCell;
use std::sync::LazyLock;

use ledgerline_protocol::{Contradiction, Disclosure, Header, Proof, Verifier, decode, encode};
use ledgerline_samples::{contradiction, payment, proofs, verifier};

pub fn seeds() -> Vec<Vec<u8>> {
    let proofs = proofs().into_iter().map(|(_, proof)| encode(&proof));
    proofs.chain([encode(&payment()), encode(&contradiction())]).collect()
}

pub fn run(input: &[u8]) -> bool {
    as_proof(input) | as_parts(input) | as_contradiction(input)
}

fn as_proof(input: &[u8]) -> bool {
    let Ok(proof) = decode::<Proof>(input) else { return false };
    assert!(encode(&proof) == input, "a second encoding of {proof:?}");
    let Ok(proof) = with_verifier(|verifier| proof.verify(verifier)) else { return false };
    assert_eq!(proof.header, *payment_header(), "a forged proof");
    assert!(
        proof.into_inner().verify(&mut verifier()).is_ok(),
        "it passed only thanks to the cache"
    );
    true
}

fn as_parts(input: &[u8]) -> bool {
    let Ok(parts) = decode::<Disclosure>(input) else { return false };
    let matches = parts.is_of(payment_header());
    assert!(!matches || parts == Disclosure::least_of(&payment()), "forged parts");
    matches
}

fn as_contradiction(input: &[u8]) -> bool {
    let Ok(accusation) = decode::<Contradiction>(input) else { return false };
    let Ok(liar) = with_verifier(|verifier| accusation.verify(verifier)) else { return false };
    assert_eq!(liar, contradiction().accused(), "an honest replica was framed");
    true
}

pub(crate) fn payment_header() -> &'static Header {
    static HEADER: LazyLock<Header> = LazyLock::new(|| payment().header);
    &HEADER
}

/// One verifier serves all inputs. That is faster, and it puts the cache to the test.
pub(crate) fn with_verifier<T>(action: impl FnOnce(&mut Verifier) -> T) -> T {
    thread_local!(static VERIFIER: RefCell<Verifier> = RefCell::new(verifier()));
    VERIFIER.with_borrow_mut(action)
}
