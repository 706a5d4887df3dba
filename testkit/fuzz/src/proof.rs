//! The files that `ledgerline verify` reads. Without the keys, no one can make one that shows
//! anything but what the seeds show.

use std::cell::RefCell;
use std::sync::LazyLock;

use ledgerline_protocol::{
    Contradiction, Disclosed, Disclosure, Header, Proof, Submission, Verifier, decode, encode,
};
use ledgerline_samples::{contradiction, excerpt, itemised_payment, payment, proofs, verifier};

pub fn seeds() -> Vec<Vec<u8>> {
    let proofs = proofs().into_iter().map(|(_, proof)| encode(&proof));
    let parts = [encode(&payment()), encode(&itemised_payment()), encode(&excerpt())];
    proofs.chain(parts).chain([encode(&contradiction())]).collect()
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
    assert!(encode(&parts) == input, "a second encoding of {parts:?}");
    static SENT: LazyLock<[Submission; 2]> = LazyLock::new(|| [payment(), itemised_payment()]);
    let Some(sent) = SENT.iter().find(|it| parts.is_of(&it.header)) else { return false };
    assert_eq!(parts.parts.len(), sent.parts.len(), "a part is left out");
    for ((_, shown), (_, part)) in parts.parts.iter().zip(&sent.parts) {
        let is_true = match shown {
            Disclosed::Whole(whole) => whole == part,
            Disclosed::Excerpt(_) => {
                part.is_itemised && shown.items.iter().all(|it| part.items.contains(it))
            }
        };
        assert!(is_true, "forged parts");
    }
    true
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
