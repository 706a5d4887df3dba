//! What an auditor concludes from the tallies of one page.

use ledgerline_protocol::{Comparison, Digest, Mac, Tallies};
use ledgerline_samples::{TS, mac_keys, replica};

fn tallies(seat: usize, page: u8) -> Tallies {
    let keys = mac_keys(replica(0, seat as u64));
    Tallies { macs: keys.tallies(TS, Digest::default(), Digest([page; 32])), more: false }
}

/// Each letter of `pages` is what a seat holds, or `-` if it is silent. The result has `=` for a
/// seat that agrees, `!` for one that differs, and `?` for one that is unsettled.
fn compare(pages: &[u8; 6], lie: impl FnOnce(&mut Tallies)) -> String {
    let mut answers =
        std::array::from_fn(|seat| (pages[seat] != b'-').then(|| tallies(seat, pages[seat])));
    answers[0].as_mut().map(lie);
    let sign = |comparison| match comparison {
        Comparison::Agrees => '=',
        Comparison::Differs => '!',
        Comparison::Unsettled => '?',
    };
    Comparison::of(&answers).map(sign).iter().collect()
}

#[test]
fn a_replica_is_named_only_against_a_quorum() {
    for (pages, expected) in [
        (b"aaaaaa", "======"),
        (b"aabaaa", "==!==="),
        (b"aab-aa", "==!?=="),
        (b"babaaa", "!=!==="),
        (b"aab--a", "??????"),
        (b"aaabbb", "??????"),
    ] {
        assert_eq!(compare(pages, |_| {}), expected, "{}", pages.escape_ascii());
    }
    assert_eq!(compare(b"aaaaaa", |first| first.more = true), "!=====");
}

#[test]
fn a_liar_can_neither_frame_an_honest_replica_nor_cover_for_an_altered_one() {
    for spoiled in 0..64 {
        let lie = |first: &mut Tallies| {
            first.macs[5] = tallies(0, b'b').macs[5];
            let seats = (0..6).filter(|seat| spoiled >> seat & 1 == 1);
            seats.for_each(|seat| first.macs[seat] = Mac::default());
        };
        assert_eq!(&compare(b"aaaaab", lie)[1..], "====!", "{spoiled:06b}");
    }
}

/// An auditor that could compute a tally could test guesses at the data.
#[test]
fn a_tally_depends_on_the_secret_of_its_pair() {
    let mut macs: Vec<_> = (0..6).flat_map(|seat| tallies(seat, 1).macs.map(|mac| mac.0)).collect();
    macs.sort_unstable();
    macs.dedup();
    assert_eq!(macs.len(), 6 + 15);
}
