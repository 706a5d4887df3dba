//! A run of rulings or payments.

use std::task::Poll;

use futures::channel::mpsc;
use futures::{FutureExt, StreamExt, stream};
use ledgerline_client::{Client, Options};
use ledgerline_harbor::run::Run;
use serde_json::json;

use crate::call::{Call, Reply};
use crate::error::Failure;
use crate::runtime::Runtime;

/// Yields each step, and then the total.
pub fn run(runtime: Runtime, client: Client, run: Run) -> Call {
    let (sender, mut told) = mpsc::unbounded();
    let work = async move {
        let send = |it: Result<serde_json::Value, _>| {
            let reply = it.map(|it| Reply::json(it.to_string())).map_err(Failure::from);
            sender.unbounded_send(reply).is_ok()
        };
        let total = run.save(&client, Options::default(), |step| send(Ok(json!(step)))).await;
        send(total.map(|total| json!(total)));
    };
    let mut work = work.boxed().fuse();
    // The run moves on only once Python has taken all that it has told.
    let results = stream::poll_fn(move |context| match told.poll_next_unpin(context) {
        Poll::Pending => {
            let _ = work.poll_unpin(context);
            told.poll_next_unpin(context)
        }
        ready => ready,
    });
    Call::many(runtime, results)
}
