//! Knowing a Claim again by its other names, once it has lost or changed its first.

use std::collections::BTreeSet;

use futures::future::try_join_all;
use ledgerline_client::Transaction;

use crate::delivery::Arrival;
use crate::notes::{Name, Note, Pointer, alias};
use crate::{Bill, Error, Story, fhir};

impl Bill {
    /// Where a Claim's names are to be noted. It fails if another claim is this one, under one of them.
    ///
    /// The first Claim with a name is noted under it, and each later one under the name and its lines. So two copies that
    /// are sent at once conflict.
    pub(super) async fn free_aliases(
        &self,
        transaction: &Transaction,
    ) -> Result<BTreeSet<Name>, Error> {
        let mut free = BTreeSet::new();
        let others = self.aliases.iter().map(|alias| self.is_first_name(transaction, *alias));
        if try_join_all(others).await?.contains(&true) {
            return Err(Error::IdentifierReused);
        }
        if matches!(self.entry.arrival, Arrival::InSet(_)) {
            return Ok(free);
        }
        let names = BTreeSet::from_iter(self.aliases.iter().copied().chain([self.name]));
        let mut namesakes = Vec::new();
        for name in names {
            let mut alias = alias(name, self.id());
            while let Some(noted) = Note::Alias(alias).read::<Pointer>(transaction).await? {
                namesakes.push((name, self.id().numbered(noted.id)));
                alias = Name::of_all(&(alias, &self.submit.lines));
            }
            free.insert(alias);
        }
        for (name, id) in namesakes {
            if Story::find(transaction, id).await?.is_some_and(|story| self.is(&story, name)) {
                return Err(Error::IdentifierReused);
            }
        }
        Ok(free)
    }

    /// Whether one of the patient's claims goes by this `name`.
    async fn is_first_name(&self, transaction: &Transaction, name: Name) -> Result<bool, Error> {
        super::exists(transaction, &self.id().numbered(name.id())).await
    }

    /// Whether it is a claim that stands, and has one of its names as a second `name`.
    ///
    /// Several of a patient's Claims may have one second name, such as their visit's, so that takes equal lines too,
    /// and no other `id`.
    fn is(&self, story: &Story, name: Name) -> bool {
        let has_its_lines = story.claims().any(|it| it.lines == self.submit.lines);
        let has_an_id = story.claims().any(|it| fhir::id_of(&it.document).is_some());
        let is_another = has_an_id && self.has_new_id(story);
        story.latest().void.is_none() && (name == self.name || (has_its_lines && !is_another))
    }
}
