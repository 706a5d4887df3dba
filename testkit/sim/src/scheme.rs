//! Real signatures, verified once for the whole world instead of once by each party.

use std::sync::{Arc, Mutex};

use foldhash::HashMap;
use ledgerline_protocol::{Charter, Ed25519, MacKeys, Scheme, SignedMessage, SignedRoot, Verifier};

/// Remembers the verdict on every signature. What an honest replica's signer has just made is
/// known to be good; anything else goes through Ed25519.
#[derive(Clone, Default)]
pub struct SharedVerdicts(Arc<Mutex<HashMap<SignedMessage, bool>>>);

impl SharedVerdicts {
    pub fn verifier(&self, charter: &Arc<Charter>) -> Verifier {
        Verifier::with_scheme(charter.clone(), Box::new(self.clone()))
    }

    pub fn made_by(&self, signer: &MacKeys, batch: &SignedRoot, charter: &Charter) {
        let signed = SignedMessage {
            key: signer.public(),
            message: batch.message(charter.consortium(), signer.owner()),
            signature: batch.ed25519,
        };
        self.0.lock().expect("a world has one thread").insert(signed, true);
    }
}

impl Scheme for SharedVerdicts {
    fn all_valid(&mut self, messages: &[SignedMessage]) -> bool {
        let mut verdicts = self.0.lock().expect("a world has one thread");
        messages.iter().all(|signed| {
            *verdicts.entry(*signed).or_insert_with(|| Ed25519::new([0; 32]).all_valid(&[*signed]))
        })
    }

    fn fork(&self) -> Box<dyn Scheme> {
        Box::new(self.clone())
    }
}
