//! What Harbor adds to `ledgerline keys`: holds, and erasure. `harbor/docs/privacy.md` is the guide.

use anyhow::ensure;
use ledgerline_commands::shell::keys::steps::{require_member, save};
use ledgerline_commands::shell::member::Member;
use ledgerline_harbor::{Enrollee, Hold};

use super::forgetting;
use super::operations::advised;

#[derive(clap::Subcommand)]
pub enum Action {
    /// Keep from erasure all dealings with a member, or the claims of one of an insurer's patients.
    Hold(Held),
    /// End a hold.
    Release {
        #[arg(value_name = "MEMBER", required_unless_present = "unnamed")]
        peer: Option<String>,
        patient: Option<String>,
        /// End the holds from a lost or stolen keyring that cover no member and no claim. `keys show` then names the rest.
        #[arg(long, conflicts_with = "peer")]
        unnamed: bool,
        /// Even if one may cover a link to you. It is asked for if the ledger cannot tell.
        #[arg(long, requires = "unnamed", conflicts_with = "peer")]
        and_links: bool,
    },
    /// Erase claims for good, by destroying their keys. The other party must do so too.
    Forget(forgetting::Arguments),
}

#[derive(clap::Args)]
pub struct Held {
    #[arg(value_name = "MEMBER")]
    peer: String,
    patient: Option<String>,
}

pub async fn run(member: &Member, action: Action) -> anyhow::Result<()> {
    let vault = member.client.vault();
    match action {
        Action::Hold(held) => {
            save(member, &held.hold(member)?.placed(vault).await.map_err(advised)?).await
        }
        Action::Release { peer: Some(peer), patient, .. } => {
            let hold = Held { peer, patient }.hold(member)?;
            save(member, &hold.released(vault).await.map_err(advised)?).await
        }
        Action::Release { and_links, .. } => {
            let (draft, may_cover_links) = Hold::nameless_released(vault).await.map_err(advised)?;
            ensure!(
                and_links || !may_cover_links,
                "nothing is changed: one of those holds may cover a link to you, which only its name would show. \
                 Place again any that is to stay, and then add --and-links"
            );
            save(member, &draft).await
        }
        Action::Forget(arguments) => forgetting::run(member, arguments).await,
    }
}

impl Held {
    fn hold(self, member: &Member) -> anyhow::Result<Hold> {
        require_member(member, &self.peer)?;
        Ok(match self.patient {
            Some(patient) => Hold::Patient(Enrollee { payer: self.peer, patient }),
            None => Hold::Member(self.peer),
        })
    }
}
