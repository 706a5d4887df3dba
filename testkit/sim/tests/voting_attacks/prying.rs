//! Members that ask about transactions which are none of theirs.

use ledgerline_protocol::{
    MemberId, Membership, ReceiptsQuery, Refusal, Reply, Request, Stamp, Timestamp,
};
use ledgerline_sim::{Setup, World, raw, replica};

#[test]
fn an_id_from_a_receipt_of_absence_does_not_fetch_anothers_header() {
    let (mut world, spy, asked) = (World::new(Setup::default()), MemberId(7), replica(0, 0));
    let theirs = world.put(MemberId(6), "rec/r0/g/k", "value");
    let unsent = world.put(spy, "rec/r0/g/other", "value").header;
    world.commit(&theirs);
    world.settle();

    let replies = world.ask(raw(spy), asked, Request::Inquire { header: unsent });
    let [Reply::Sealed { receipt, .. }] = &replies[..] else { panic!("{replies:?}") };
    let Membership::Out { below, above } = &receipt.membership else { panic!("it committed") };
    let (id, epoch) = (below.as_ref().or(above.as_ref()).unwrap().0, receipt.seal.report.epoch);
    assert_eq!(id, theirs.header.id());

    let guess = world.charter().end_of(epoch - 1);
    let mut ask = |ts: Timestamp| {
        let query = ReceiptsQuery { epoch, stamps: vec![Stamp { ts, id }] };
        world.ask(raw(spy), asked, Request::Receipts { tag: 1, query })
    };
    let replies = ask(guess);
    assert!(
        matches!(replies[..], [Reply::Refused { refusal: Refusal::NotKept, .. }]),
        "{replies:?}"
    );
    // Whoever may read the record has its whole stamp.
    assert!(matches!(ask(theirs.header.ts())[..], [Reply::Receipts { .. }]));
}

#[test]
#[should_panic = "it was told"]
fn nor_does_the_right_guess_at_its_timestamp() {
    use ledgerline_protocol::{Kind, TableTerms};
    let table = TableTerms::new("own/{member}/{id}", Kind::Record, &["member"]);
    let tables = vec![table.read_by(&["{member}"]).written_by(&["anyone"])];
    let mut world = World::new(Setup { tables, ..Setup::default() });
    let theirs = world.put(MemberId(6), "own/m5/1", "value");
    world.commit(&theirs);
    world.settle();
    let (stamp, epoch) = (theirs.header.stamp(), world.charter().epoch_of(theirs.header.ts()));
    let query = ReceiptsQuery { epoch, stamps: vec![stamp] };
    let told = [Request::FindHeader { tag: 1, stamp }, Request::Receipts { tag: 1, query }]
        .map(|request| world.ask(raw(MemberId(7)), replica(0, 0), request))
        .map(|replies| !matches!(replies[..], [Reply::Refused { .. }]));
    assert_eq!(told, [false; 2], "it was told");
}
