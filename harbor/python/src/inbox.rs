//! An insurer's inbox, as a feed.

use futures::FutureExt;
use futures::future::BoxFuture;
use ledgerline_client::Cursor;
use ledgerline_harbor::Inbox;
use pyo3::prelude::*;

use super::operations::Arrival;
use crate::call::Reply;
use crate::client::Client;
use crate::error::Failure;
use crate::feed::{Feed, Source, Start};

#[pyfunction]
pub fn inbox(client: &Client, start: Start) -> Result<Feed, Failure> {
    let (runtime, client) = (client.runtime, client.client.clone());
    let start = start.parse(runtime, &client)?;
    Feed::new(runtime, move || {
        let (client, start) = (client.clone(), start.clone());
        async move { Ok(Inbox::open(&client, start).await?) }
    })
}

impl Source for Inbox {
    fn cursor(&self) -> Cursor {
        Inbox::cursor(self)
    }

    fn next(&mut self) -> BoxFuture<'_, Result<Reply, Failure>> {
        async { Ok(Reply::of(Arrival::from(Inbox::next(self).await?))) }.boxed()
    }
}
