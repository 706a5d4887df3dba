//! Saving the bills of an 837 or a FHIR file, while their results are told.

use std::pin::pin;
use std::sync::{Arc, mpsc};

use futures::StreamExt;
use ledgerline_commands::failure::Failure;
use ledgerline_commands::shell::member::Member;
use ledgerline_harbor::{Billed, Bills, Delivery, Error, Filing};
use tokio::runtime::Handle;

pub type Outcomes = mpsc::IntoIter<Result<Vec<Billed>, Error>>;

/// What must hold, and be noted, before any of a `delivery` is saved.
pub async fn prepare(member: &Member, delivery: &Delivery) -> Result<(), Error> {
    Filing::require_upgraded(&member.client, member.options()).await?;
    delivery.note(&member.client, member.options()).await
}

/// Keeps the error with which a file is to end, and returns any other. That is its last, unless that would hide
/// that a claim may have been saved.
pub fn keep_gravest(
    kept: &mut Option<anyhow::Error>,
    next: anyhow::Error,
) -> Option<anyhow::Error> {
    let is_unknown = |error: &anyhow::Error| Failure::of(error).is_unknown();
    if kept.as_ref().is_some_and(is_unknown) { Some(next) } else { kept.replace(next) }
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

#[cfg(test)]
mod tests {
    use super::*;
    use ledgerline_commands::failure::Exit;

    #[test]
    fn no_error_before_or_after_an_unknown_outcome_hides_it() {
        let mut kept = None;
        let all = [Exit::Unavailable, Exit::Unknown, Exit::Denied];
        let others = all.map(|it| keep_gravest(&mut kept, Failure::new(it, "").into()));
        assert!(Failure::of(&kept.unwrap()).is_unknown());
        assert_eq!(others.iter().flatten().count(), 2);
    }
}
