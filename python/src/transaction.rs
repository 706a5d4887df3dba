//! Lending the attempts of the Rust client's own retry loop to Python.

use std::task::Poll;

use futures::channel::{mpsc, oneshot};
use futures::{FutureExt, SinkExt, StreamExt, stream};
use ledgerline_client::{self as rust, Admission, Options};

use crate::attempt::{Ending, Handle, Transaction};
use crate::call::{Call, Reply};
use crate::error::{Cause, Failure};
use crate::proof::Proof;
use crate::runtime::Runtime;

enum Stop {
    /// Python's function raised, and Python has kept the exception.
    Raised,
    Failed(Cause),
}

impl From<Cause> for Stop {
    fn from(cause: Cause) -> Stop {
        Stop::Failed(cause)
    }
}

impl From<rust::Error> for Stop {
    fn from(error: rust::Error) -> Stop {
        Stop::Failed(error.into())
    }
}

fn ledger_error<T>(result: &Result<T, Stop>) -> Option<&rust::Error> {
    if let Err(Stop::Failed(Cause::Ledger(error))) = result { Some(error) } else { None }
}

/// Yields a [`Transaction`] for each attempt, and then the [`Proof`] with the number of calls that
/// share it, or `None` if the last attempt's exception stands. Python never decides whether to try again.
pub fn transact(
    runtime: Runtime,
    client: rust::Client,
    options: Options,
    admission: Option<Admission>,
) -> Call {
    let (lender, mut attempts) = mpsc::channel(1);
    let lend = move |transaction| {
        let mut lender = lender.clone();
        async move {
            let (verdict, returned) = oneshot::channel();
            let handle = Handle::new(transaction);
            let lent = Transaction::new(runtime, handle.clone(), Ending::Verdict(verdict));
            lender.send(lent).await.map_err(|_| Stop::Raised)?;
            if returned.await == Ok(true) { Ok(handle.settle().await?) } else { Err(Stop::Raised) }
        }
    };
    let run = async move {
        let call = || client.transact_with(options.clone(), lend.clone());
        let saved = match admission {
            Some(admission) => admission.run(call, ledger_error).await?,
            None => Box::pin(call()).await,
        };
        match saved {
            Ok(saved) => {
                let calls = saved.commit.as_ref().map_or(1, |commit| commit.calls);
                let proof = saved.commit.map(|it| Proof::with_parts(it.proof, it.submission));
                Ok(Reply::of((proof, calls)))
            }
            Err(Stop::Raised) => Ok(Reply::of(None::<Proof>)),
            Err(Stop::Failed(cause)) => Err(Failure::from(cause)),
        }
    };
    let mut end = run.boxed().into_stream();
    let results = stream::poll_fn(move |context| match end.poll_next_unpin(context) {
        Poll::Pending => attempts.poll_next_unpin(context).map(|it| it.map(Reply::of).map(Ok)),
        ready => ready,
    });
    Call::many(runtime, results)
}
