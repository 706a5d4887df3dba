//! `claim show` and `claim history`.

use ledgerline_commands::output::{abridged, printable, say_json, say_table};
use ledgerline_commands::shell::member::Member;
use ledgerline_harbor::{ClaimId, Inquire, Story, StoryForm};

use crate::money::dollars;
use crate::shell::operations::{advised, save};
use crate::telling::{self, Step};

async fn read(member: &Member, id: &ClaimId) -> anyhow::Result<Story> {
    let story = save(member, &Inquire { claim: id.clone() }).await;
    story.map_err(|error| member.explain(advised(error), ["claim"]))
}

/// The one version that is named.
pub async fn show(member: &Member, id: &ClaimId) -> anyhow::Result<()> {
    let mut story = read(member, id).await?;
    let id = &id.clone().revealed(member.client.vault()).await.map_err(advised)?;
    story.versions.retain(|version| version.id == *id);
    if member.json {
        return Ok(say_json(&serde_json::json!(StoryForm::from(&story))["versions"][0])?);
    }
    let (version, mut rows) = (story.latest(), Vec::new());
    let (claim, mut add) = (&version.claim.record, |name: &str, text: Option<String>| {
        rows.extend(text.map(|text| [name.to_owned(), text]));
    });
    let billed = format!("{} for {}", dollars(claim.billed()), telling::services(version));
    add("billed", Some(printable(billed)));
    add("reference", claim.reference.as_ref().map(printable));
    add("document", (!claim.document.is_empty()).then(|| abridged(&claim.document)));
    add("not shown", claim.unopened.map(|why| format!("its reference and document, since {why}")));
    add("contract", Some(printable(id.contract().offer_key(claim.offer).as_str())));
    add("replaces", version.replaces().map(|id| printable(id.claim_key().as_str())));
    add("place", Some(claim.place_in_order()).filter(|it| *it > 1).map(|it| it.to_string()));
    let left = claim.left.as_ref().map(|left| Vec::from_iter(left.iter().map(|it| dollars(*it))));
    add("left", left.map(|left| left.join(", ")));
    add("left in all", claim.left_in_all.map(dollars));
    version.doubts().iter().for_each(|doubt| add("in doubt", Some(printable(doubt))));
    for (((line, ruling), reductions), number) in version.lines().zip(version.reductions()).zip(1..)
    {
        if claim.lines.len() > 1 || ruling.is_some_and(|ruling| ruling.denial.is_some()) {
            add(
                &format!("line {number}"),
                Some(printable(telling::line(line, ruling, &reductions))),
            );
        }
    }
    let ruling = version.owed().as_ref().map(telling::ruling);
    add("ruling", ruling.or(Some("not yet".into())));
    add("paid", version.payment.as_ref().map(|it| dollars(it.record.amount)).or(Some("no".into())));
    add("refunded", version.refund.as_ref().map(|it| dollars(it.record.total)));
    add(
        "voided",
        version.void.as_ref().map(|it| format!("{} returned", dollars(it.record.returned))),
    );
    add("replaced by", version.replaced_by().map(|id| printable(id.claim_key().as_str())));
    Ok(say_table(&rows)?)
}

pub async fn history(member: &Member, id: &ClaimId) -> anyhow::Result<()> {
    let story = read(member, id).await?;
    if member.json {
        return Ok(say_json(&StoryForm::from(&story))?);
    }
    let row = |Step { at, title, detail, key }| {
        let number = key.rsplit('/').next().unwrap_or_default();
        [
            at.unwrap_or("before the reload".into()),
            format!("claim {number}"),
            title.to_lowercase(),
            printable(detail),
        ]
    };
    Ok(say_table(&Vec::from_iter(telling::steps(&story).into_iter().map(row)))?)
}
