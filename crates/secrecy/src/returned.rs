//! What one member hands back to another that has lost its secrets.

use zeroize::Zeroizing;

use crate::{CipherKey, Kept, Level, Pair, Pseudonyms, Reach};

pub struct Returned {
    /// See [`Keys::shared_with`](crate::Keys::shared_with).
    pub shared: Vec<Kept>,
    pub givers_pseudonyms: Option<Pseudonyms>,
    pub takers_pseudonyms: Option<Pseudonyms>,
}

/// The two pseudonym keys go in the list as keys of no pair, which a release that does not know them passes over.
fn places() -> [Reach; 2] {
    let pair = Pair { peer: String::new(), ours: CipherKey([0; 32]), theirs: CipherKey([0; 32]) };
    ["giver", "taker"].map(|of| Reach { pair: pair.clone(), level: Level::Subject, of: of.into() })
}

impl Returned {
    pub fn encode(mut self) -> Zeroizing<Vec<u8>> {
        let keys = places().into_iter().zip([self.givers_pseudonyms, self.takers_pseudonyms]);
        self.shared.extend(keys.filter_map(|(reach, key)| Some(Kept { reach, secret: key?.0 })));
        serde_json::to_vec(&self.shared).expect("it has no maps").into()
    }

    pub fn decode(bytes: &[u8]) -> Option<Returned> {
        let mut shared: Vec<Kept> = serde_json::from_slice(bytes).ok()?;
        let [givers_pseudonyms, takers_pseudonyms] = places().map(|reach| {
            let place = shared.iter().position(|it| it.reach == reach)?;
            Some(Pseudonyms(shared.remove(place).secret))
        });
        Some(Returned { shared, givers_pseudonyms, takers_pseudonyms })
    }
}
