//! Whose mirror it is. Another's place would mean nothing, and its rows would mix with the owner's.

use ledgerline_client::Client;
use serde::{Deserialize, Serialize};

use crate::Error;

#[derive(Debug, Serialize, Deserialize)]
pub struct Owner {
    consortium: [u8; 16],
    pub member: String,
}

impl Owner {
    pub fn of(client: &Client) -> Owner {
        Owner { consortium: client.charter().consortium().0, member: client.name().into() }
    }

    pub fn require(&self, client: &Client) -> Result<(), Error> {
        match Owner::of(client) {
            ours if ours.consortium != self.consortium => Err(Error::OtherConsortium),
            ours if ours.member != self.member => Err(Error::OtherMember(self.member.clone())),
            _ => Ok(()),
        }
    }
}
