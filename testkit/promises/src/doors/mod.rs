//! The ways in: each is a caller that carries out plans and follows feeds, and dies when dropped.

mod http;
mod python;
mod rust;

use std::ops::ControlFlow;

use anyhow::Result;
use ledgerline_client::Charter;
use serde::Deserialize;
use tokio::time::timeout;

use crate::calls::{Made, PATIENCE};
use crate::fleet::Home;
use crate::record::{Answer, Change, Door, now};
use crate::workload::Plan;

/// A change or only a new position, with the cursor that is just after it.
#[derive(Deserialize)]
pub struct Event {
    pub change: Option<Change>,
    pub cursor: String,
}

/// Takes each event of a feed, and says whether to go on.
pub type Handler<'a> = &'a mut (dyn FnMut(Event) -> ControlFlow<()> + Send);

/// Each is given only the founding charter.
pub enum Caller {
    Rust(rust::Library),
    Python(python::Script),
    Http(http::Gateway),
}

impl Caller {
    pub async fn start(home: &Home, door: Door, member: u16) -> Result<Caller> {
        Ok(match door {
            Door::Rust => Caller::Rust(rust::Library::start(home, member).await?),
            Door::Python => Caller::Python(python::Script::start(home, member).await?),
            Door::Http => Caller::Http(http::Gateway::start(home, member).await?),
        })
    }

    pub fn door(&self) -> Door {
        match self {
            Caller::Rust(_) => Door::Rust,
            Caller::Python(_) => Door::Python,
            Caller::Http(_) => Door::Http,
        }
    }

    pub async fn make(&mut self, charter: &Charter, plan: &Plan) -> Made {
        let mut made = Made::begin(charter, plan);
        let ask = async {
            match self {
                Caller::Rust(library) => library.make(plan, &mut made).await,
                Caller::Python(script) => script.make(plan, &mut made).await,
                Caller::Http(gateway) => gateway.make(charter, plan, &mut made).await,
            }
        };
        if let Ok(Err(error)) = timeout(2 * PATIENCE, ask).await {
            made.call.answer = Answer::Garbled(format!("{error:#}"));
        }
        made.call.door = Some(self.door());
        made.call.span.end = now();
        made
    }

    /// Follows from the cursor, or else from the oldest change, until the handler has had enough or
    /// there is an outage that ends the feed. Nothing else may go wrong.
    pub async fn follow(
        self,
        prefix: &str,
        cursor: Option<&str>,
        handle: Handler<'_>,
    ) -> Result<()> {
        match self {
            Caller::Rust(library) => library.follow(prefix, cursor, handle).await,
            Caller::Python(mut script) => script.follow(prefix, cursor, handle).await,
            Caller::Http(gateway) => gateway.follow(prefix, cursor, handle).await,
        }
    }
}
