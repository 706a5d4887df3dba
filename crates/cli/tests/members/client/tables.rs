//! Listing a whole table, and going on from it with the feed.

use std::collections::BTreeSet;

use ledgerline_client::{Expiry, Key, TableScan};

use super::*;
use crate::common::changes::amend;
use crate::common::splits::{self, fill};
use crate::common::{feeds, patiently};

async fn page(scan: &mut TableScan, limit: usize) -> Result<Vec<Key>, Error> {
    let began = Instant::now();
    loop {
        match scan.next_page(limit).await {
            Err(Error::Unavailable(_)) if began.elapsed() < PATIENCE => {}
            page => return Ok(page?.into_iter().flatten().map(|row| row.key).collect()),
        }
    }
}

#[tokio::test]
async fn a_listing_resumes_across_a_split_and_its_feed_has_just_what_came_after() {
    let mut cluster = splits::start(Plan::new(2, 8).with_liars(|_| "forge".into()));
    let (client, mut all) = (cluster.client(0).await, Vec::new());
    for group in 0..20 {
        all.extend(fill(&client, &format!("rec/r{}/g{group}/", group % 2), 9).await);
    }
    let mut scan = patiently(|| client.table("rec")).await.unwrap();
    let mut listed = page(&mut scan, 25).await.unwrap();
    let later = [all[179].clone(), "rec/r0/new/1".into()];
    let change = |it: &Transaction| {
        it.delete(&later[0]);
        it.put(&later[1], "new");
    };
    write(&client, patient(), change).await.unwrap();
    splits::split(&mut cluster).await;

    let (other, stranger) = (cluster.client(0).await, cluster.client(1).await);
    assert_eq!(stranger.resume_table("rec", scan.cursor()).await.err(), Some(Error::BadCursor));
    assert_eq!(other.resume_table("once", scan.cursor()).await.err(), Some(Error::BadCursor));
    // Pages that were read ahead with one limit are handed out with another.
    for (round, limit) in [7, 30, 1, 12].into_iter().cycle().enumerate() {
        if round % 3 == 0 {
            let cursor = scan.cursor().to_string();
            scan = patiently(|| other.resume_table("rec/", cursor.parse().unwrap())).await.unwrap();
        }
        let keys = page(&mut scan, limit).await.unwrap();
        assert!(keys.len() <= limit);
        listed.extend(keys);
        if scan.is_finished() {
            break;
        }
    }
    assert_eq!((scan.progress().rows, scan.progress().shards_done), (180, 2));
    listed.sort();
    all.sort();
    assert_eq!(listed, all);

    let mut feed = scan.feed().await.unwrap();
    let changed = feeds::drain(&mut feed).await.into_iter().map(|it| it.key);
    assert_eq!(BTreeSet::from_iter(changed), later.into());
}

#[tokio::test]
async fn a_listing_fails_when_its_member_may_read_less() {
    let cluster = start(1);
    let client = cluster.client(0).await;
    fill(&client, "rec/r0/g/", 9).await;
    let mut scan = patiently(|| client.table("rec")).await.unwrap();
    page(&mut scan, 3).await.unwrap();
    amend(&cluster, |terms| {
        let table = terms.tables.iter_mut().find(|it| it.name() == "rec").unwrap();
        table.read = vec!["{group}".into()];
        table.write = table.read.clone();
    })
    .await;
    assert_eq!(page(&mut scan, 3).await, Err(Error::Expired(Expiry::Grants)));
}
