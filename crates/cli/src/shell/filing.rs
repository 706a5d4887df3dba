//! Saving the bills of an 837 or a FHIR file, while their results are told.

use std::pin::pin;
use std::sync::{Arc, mpsc};

use futures::StreamExt;
use ledgerline_harbor::{Billed, Bills, Delivery, Error, Filing, survey};
use tokio::runtime::Handle;

use super::member::Member;

pub type Outcomes = mpsc::IntoIter<Result<Vec<Billed>, Error>>;

/// What must be noted before any of a `delivery` is saved.
pub async fn prepare(member: &Member, delivery: &Delivery) -> Result<(), Error> {
    delivery.note(&member.client, member.options()).await?;
    survey(&member.client, member.options()).await
}

/// Whether it leaves open if its claim has been saved. No other error of a file may hide that.
pub fn is_unknown(error: &Error) -> bool {
    matches!(error, Error::Ledger(ledgerline_client::Error::Unknown { .. }))
}

/// `tell` is given the outcome of each of `all`, in their order, and stops the rest if it returns early. It has a
/// thread of its own, so that a slow reader of its output makes no transaction run out of time.
pub fn file<T: Send>(
    member: &Member,
    all: Vec<Bills>,
    tell: impl FnOnce(&[Bills], Outcomes) -> T + Send,
) -> T {
    let all = Arc::<[Bills]>::from(all);
    let (filing, (sender, outcomes)) =
        (Filing::new(&member.client, member.options(), all.clone()), mpsc::channel());
    let save = async move {
        let mut outcomes = pin!(filing.outcomes());
        while outcomes.next().await.is_some_and(|outcome| sender.send(outcome).is_ok()) {}
    };
    std::thread::scope(|scope| {
        let teller = scope.spawn(|| tell(&all, outcomes.into_iter()));
        tokio::task::block_in_place(|| Handle::current().block_on(save));
        teller.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}
