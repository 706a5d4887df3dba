//! What the ledger remembers of a keyring. Each change has a record in the member's own `request` table.

use ledgerline_protocol::{IDEMPOTENCY_TABLE, Key};
use ledgerline_secrecy::{History, Revision};

use super::Vault;
use crate::attempt::holding::{is_loading, was_loaded};
use crate::{Error, Transaction};

/// A lost shard leaves gaps, so the history ends only where so many numbers in a row have no record.
const PAGE: u64 = 32;

pub(super) fn revision_of(member: &str, number: u64) -> Key {
    format!("{IDEMPOTENCY_TABLE}/{member}/keyring-{number}").into()
}

fn piece_of(member: &str, revision: &Revision, number: usize) -> Key {
    format!("{IDEMPOTENCY_TABLE}/{member}/keyring-{}-{number}", revision.stem()).into()
}

impl Vault<'_> {
    /// Gives a loaded consortium the records that only the keyring still has.
    pub(super) async fn restore_history(self) -> Result<(), Error> {
        let (keys, charter) = (self.keys(), self.client.charter());
        let is_loaded = was_loaded(charter) && !is_loading(charter.at(self.client.now()));
        let lasting = keys.keyring().lasting.iter().filter(|_| is_loaded);
        for mut revision in lasting.flat_map(|it| &it.history).cloned().collect::<Vec<_>>() {
            self.save_pieces(&mut revision).await?;
            self.create_if_absent(&revision_of(self.member(), revision.number), &revision.encode())
                .await?;
        }
        Ok(())
    }

    /// Leaves `revision` with as much of its note as one record takes.
    pub(super) async fn save_pieces(self, revision: &mut Revision) -> Result<(), Error> {
        for (number, piece) in revision.split_note().iter().enumerate() {
            self.create_if_absent(&piece_of(self.member(), revision, number), piece).await?;
        }
        Ok(())
    }

    async fn create_if_absent(self, key: &Key, value: &[u8]) -> Result<(), Error> {
        let work = |transaction: Transaction| async move {
            if transaction.get(key).await?.is_none() {
                transaction.create(key, value);
            }
            Ok(())
        };
        self.client.transact(work).await.map(drop)
    }

    /// A note that has lost a piece does not open.
    pub(super) async fn complete_notes(self, history: &mut History) -> Result<(), Error> {
        for revision in history.revisions_mut() {
            for number in 0..revision.pieces {
                let Some(piece) =
                    self.client.get(piece_of(self.member(), revision, number)).await?
                else {
                    break;
                };
                revision.extend_note(&piece);
            }
        }
        Ok(())
    }

    /// With the number of the next record.
    pub(super) async fn history(self) -> Result<(History, u64), Error> {
        let (mut history, mut next) = (History::default(), 0);
        loop {
            let numbers = next..next + PAGE;
            let keys = Vec::from_iter(numbers.clone().map(|it| revision_of(self.member(), it)));
            for (number, record) in numbers.clone().zip(self.read_apart(&keys).await?) {
                if let Some(record) = record {
                    let mut revision = Revision::decode(&record);
                    revision.number = number;
                    if number > next {
                        revision.doubt_all_that_is_gone();
                    }
                    history.push(revision);
                    next = number + 1;
                }
            }
            if next == numbers.start {
                return Ok((history, next));
            }
        }
    }
}
