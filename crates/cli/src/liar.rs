//! `ledgerline liar`: a replica that attacks its own cluster, for tests and benchmarks.

use anyhow::bail;
use ledgerline_adversary::{Liar, LiarKind};
use ledgerline_protocol::{Address, Message, Party, Timestamp};
use ledgerline_server::Intercept;

#[derive(clap::Args)]
pub struct Arguments {
    /// How it lies.
    #[arg(long)]
    kind: LiarKind,

    #[command(flatten)]
    replica: ledgerline_server::Arguments,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let config = arguments.replica.speaking(ledgerline_commands::levels::spoken()).config()?;
    let Some(Party::Replica(me)) = config.charter.holder(&config.key.public()) else {
        bail!("the key is not that of any replica in the charter");
    };
    let liar = Liar::new(arguments.kind, config.charter.clone(), me, &config.key, rand::random());
    Ok(ledgerline_server::run(config, Lying(liar))?)
}

struct Lying(Liar);

impl Intercept for Lying {
    fn inbound(&mut self, now: Timestamp, from: Address, message: Message) -> Option<Message> {
        self.0.inbound(now, from, message)
    }

    fn outbound(
        &mut self,
        now: Timestamp,
        messages: Vec<(Address, Message)>,
    ) -> Vec<(Address, Message)> {
        self.0.outbound(now, messages)
    }

    fn next_wake(&self) -> Timestamp {
        self.0.next_wake()
    }
}
