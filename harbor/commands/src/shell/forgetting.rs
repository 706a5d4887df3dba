//! `keys forget`. It succeeds only if nothing that was named still opens.

use anyhow::{bail, ensure};
use ledgerline_commands::failure::Failure;
use ledgerline_commands::output::count;
use ledgerline_commands::shell::keys::steps::{require_member, save, tell};
use ledgerline_commands::shell::member::Member;
use ledgerline_harbor::{Consent, Day, Enrollee, Erase, Erasure, NotErased, Survivors};
use serde_json::json;

use crate::shell::operations::advised;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    what: Forgotten,
    /// Go ahead although a key has only just been retired. A claim that is still sent under it cannot be opened.
    #[arg(long)]
    without_waiting: bool,
    /// Destroy too whatever these tables have under the same keys, since their records cannot be listed. They are
    /// other applications' tables, or `coverage` for the details of enrolments that have no hold and no claim that is kept.
    #[arg(long, value_name = "TABLE,..", value_delimiter = ',')]
    including: Vec<String>,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct Forgotten {
    /// The claims that were closed before this day, under keys that were retired before it.
    #[arg(long, value_name = "YYYY-MM-DD")]
    before: Option<Day>,
    /// All the claims of one patient.
    #[arg(long, num_args = 2, value_names = ["INSURER", "PATIENT"], action = clap::ArgAction::Set)]
    patient: Option<Vec<String>>,
}

pub async fn run(member: &Member, arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { what, without_waiting: is_hasty, including: tables } = arguments;
    let erase = match (what.before, what.patient.as_deref()) {
        (Some(day), _) => Erase::Before(day),
        (_, Some([payer, patient])) => {
            require_member(member, payer)?;
            Erase::Patient(Enrollee { payer: payer.clone(), patient: patient.clone() })
        }
        _ => bail!("--patient takes an insurer and a patient"),
    };
    let sealed = member.sealed(&Vec::from_iter(member.charter().shards())).await?;
    let planned =
        erase.plan(member.client.snapshot_at(sealed), &Consent { is_hasty, tables }).await;
    let erasure = planned.map_err(|error| match error {
        NotErased::Harbor(error) => advised(error),
        refusal => Failure::other(format!("nothing is erased: {refusal}")).into(),
    })?;
    if erasure.keys > 0 || erasure.draft.is_ahead() {
        save(member, &erasure.draft).await?;
    }
    report(member, erasure, what.before.is_some())
}

fn report(member: &Member, erasure: Erasure, is_of_period: bool) -> anyhow::Result<()> {
    let Erasure { keys, kept, spares_enrolment, spares_other_role, is_in_old_key_file, .. } =
        erasure;
    let Survivors { in_the_clear, under_key_file, under_other_keys, has_met_clear } =
        erasure.survivors;
    let spares_clear = in_the_clear > 0 || (is_of_period && has_met_clear);
    let records =
        |number, what| (number > 0).then(|| format!("{}{what}", count(number as u64, "record")));
    let done = [
        Some(match keys {
            0 => "Nothing is erased: none of that is under a key of the keyring's that can be destroyed.".into(),
            _ => format!("Erased, under {}. Now replace every other copy of the keyring.", count(keys as u64, "key")),
        }),
        is_in_old_key_file
            .then(|| "Destroy every copy of your former key file too, which opens some of it.".into()),
        records(kept, ", of claims that are held, open, or changed since that day.").map(|it| format!("Kept {it}")),
        records(under_other_keys, ", of claims that were closed before that day, under keys not retired by then.")
            .filter(|_| is_of_period)
            .map(|it| format!("Kept {it}")),
        spares_clear.then(|| "What was stored in the clear is still there, and cannot be erased.".into()),
    ];
    let json = json!({
        "keys": keys, "kept": kept, "in_old_key_file": is_in_old_key_file, "under_other_keys": under_other_keys,
        "spares_clear": spares_clear, "spares_key_file": under_key_file > 0,
        "spares_enrolment": spares_enrolment, "spares_other_role": spares_other_role,
    });
    tell(member, Vec::from_iter(done.into_iter().flatten()).join("\n"), json)?;

    let left = [
        records(in_the_clear, " in the clear"),
        records(under_key_file, " under your key file, which must first be replaced"),
        records(under_other_keys, " under keys that it could not destroy")
            .filter(|_| !is_of_period),
        spares_enrolment.then(|| "the details of the patient's enrolment".into()),
        spares_other_role
            .then(|| "any claims from when you had another role, which you cannot list now".into()),
    ];
    let left = Vec::from_iter(left.into_iter().flatten()).join("; ");
    let failure = Failure::other(format!("some of it still opens: {left}"));
    ensure!(
        left.is_empty(),
        failure.advise("See \"What can be erased\" in harbor/docs/privacy.md.")
    );
    Ok(())
}
