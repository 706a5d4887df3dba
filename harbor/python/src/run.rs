//! A run of rulings or payments.

use std::task::Poll;
use std::time::SystemTime;

use futures::channel::mpsc;
use futures::{FutureExt, StreamExt, stream};
use ledgerline_client::Options;
use ledgerline_harbor::run::Run;
use pyo3::prelude::*;
use serde_json::json;

use crate::call::{Call, Reply};
use crate::client::Client;
use crate::error::{Failure, invalid};

/// Yields each step, and then the total.
#[pyfunction]
pub fn run(client: &Client, task: String, since: Option<SystemTime>) -> PyResult<Call> {
    let run = Run { since, ..Run::new(task.try_into().map_err(invalid)?) };
    let (runtime, client) = (client.runtime, client.client.clone());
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
    Ok(Call::many(runtime, results))
}
