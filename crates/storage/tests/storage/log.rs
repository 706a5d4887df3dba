//! The vote log, on disks that crash and rot.

use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::LazyLock;
use std::{fs, io};

use ledgerline_protocol::Epoch;
use ledgerline_replica::{Log, founding_record, is_hard_state};
use ledgerline_storage::Condition::{self, Damaged, Intact};
use ledgerline_storage::VoteLog;
use proptest::prelude::*;
use proptest::sample::Index;
use rand::SeedableRng;
use rand::rngs::StdRng;
use tempfile::TempDir;

use crate::common::{Image, eventually};

/// Record `number` is also of epoch `number`. It does not compress, so it takes its size on the disk.
fn record(number: u64, bytes: usize) -> Vec<u8> {
    let mut record = vec![0; bytes.max(8)];
    StdRng::seed_from_u64(number).fill_bytes(&mut record);
    record[..8].copy_from_slice(&number.to_le_bytes());
    record
}

/// An open log, and the numbers of the records that it was given.
struct Opened {
    log: VoteLog,
    condition: Condition,
    records: Range<u64>,
}

/// Fails unless what is replayed is unaltered, in order and without gaps.
fn open(directory: &Path) -> Opened {
    let mut records = None;
    let (log, condition) = VoteLog::open(directory, |bytes| {
        let number = u64::from_le_bytes(*bytes.first_chunk().unwrap());
        assert!(bytes == record(number, bytes.len()));
        let records = records.get_or_insert(number..number);
        assert_eq!(number, records.end);
        records.end += 1;
    })
    .unwrap();
    Opened { log, condition, records: records.unwrap_or_default() }
}

impl Opened {
    fn append(&mut self, bytes: usize) {
        self.log.append(Epoch(self.records.end), &record(self.records.end, bytes)).unwrap();
        self.records.end += 1;
    }

    fn write(&mut self, bytes: usize) {
        self.append(bytes);
        self.log.sync().unwrap();
    }

    fn write_into_segment(&mut self, directory: &Path, number: u64) {
        eventually(|| {
            self.write(30_000);
            synced(&fs::read(directory.join("synced")).unwrap()).0 == number
        });
    }
}

fn segment(number: u64) -> String {
    format!("{number:012}.segment")
}

/// The segment and the offset where the last sync ended.
fn synced(note: &[u8]) -> (u64, usize) {
    let numbers = note.as_chunks().0;
    (u64::from_le_bytes(numbers[0]), usize::from_le_bytes(numbers[1]))
}

/// What opening makes of an image. It must change nothing, so that a second look agrees.
fn judge(image: &Image) -> (Condition, Range<u64>) {
    let directory = image.restore();
    let Opened { condition, records, .. } = open(directory.path());
    let after = Image::take(directory.path());
    assert!(image.0.iter().all(|(name, bytes)| after.0[name] == *bytes));
    let again = open(directory.path());
    assert_eq!((again.condition, &again.records), (condition, &records));
    (condition, records)
}

/// A log that reaches into segment 2, with its records.
static SAMPLE: LazyLock<(Image, Range<u64>)> = LazyLock::new(|| {
    let directory = TempDir::new().unwrap();
    let mut opened = open(directory.path());
    opened.write_into_segment(directory.path(), 2);
    (0..5).for_each(|_| opened.write(5_000));
    drop(opened.log);
    (Image::take(directory.path()), opened.records)
});

/// Damage must be seen even if a power loss took the note of how far the log was synced.
#[track_caller]
fn check_damaged(harm: impl Fn(&mut Image)) {
    let mut image = SAMPLE.0.clone();
    harm(&mut image);
    assert_eq!(judge(&image).0, Damaged);
    image.0.remove("synced");
    assert_eq!(judge(&image).0, Damaged);
}

#[test]
fn what_was_synced_comes_back_across_segments() {
    assert_eq!(judge(&SAMPLE.0), (Intact, SAMPLE.1.clone()));
}

#[test]
fn what_the_records_of_one_sync_repeat_is_written_once() {
    let (directory, repeated) = (TempDir::new().unwrap(), record(0, 1_000));
    let mut log = open(directory.path()).log;
    (0..100).for_each(|_| log.append(Epoch(1), &repeated).unwrap());
    log.sync().unwrap();
    drop(log);
    assert_eq!(synced(&fs::read(directory.path().join("synced")).unwrap()).1, 4_096);
    let mut replayed = Vec::new();
    let _ = VoteLog::open(&directory, |record| replayed.push(record.to_vec())).unwrap();
    assert_eq!(replayed, vec![repeated; 100]);
}

#[test]
fn attack_17_a_flipped_bit_in_the_middle_is_not_the_end() {
    for number in 0..=2 {
        for offset in [0, 12, 20, 32, 40, 43, 52, 53, 9_000] {
            check_damaged(|image| image.file(&segment(number))[offset] ^= 1);
        }
    }
}

#[test]
fn attack_17_a_zeroed_block_in_the_middle_is_not_the_end() {
    for number in 0..=2 {
        check_damaged(|image| image.file(&segment(number))[4096..8192].fill(0));
    }
    check_damaged(|image| image.file(&segment(1))[4096..].fill(0));
}

#[test]
fn attack_17_a_missing_short_or_misplaced_segment_is_damage() {
    for number in 0..=2 {
        check_damaged(|image| drop(image.0.remove(&segment(number))));
        check_damaged(|image| image.file(&segment(number)).truncate(10_000));
    }
    check_damaged(|image| *image.file(&segment(1)) = image.0[&segment(2)].clone());
}

#[test]
fn attack_17_damage_to_the_very_last_group_is_seen_if_its_sync_was_noted() {
    let mut image = SAMPLE.0.clone();
    let (number, end) = synced(&image.0["synced"]);
    image.file(&segment(number))[end - 4096..end].fill(0);
    assert_eq!(judge(&image).0, Damaged);
    image.0.remove("synced");
    assert_eq!(judge(&image), (Intact, 0..SAMPLE.1.end - 1));
}

#[test]
fn pruning_drops_only_old_records_and_the_start_stays_guarded() {
    // Segment 2 holds the sample's last 6 records.
    let last_of_segment_1 = SAMPLE.1.end - 7;
    for (through, first) in [(last_of_segment_1 - 1, 1), (last_of_segment_1, 2)] {
        let directory = SAMPLE.0.restore();
        open(directory.path()).log.prune(Epoch(through)).unwrap();
        let image = Image::take(directory.path());
        let (condition, records) = judge(&image);
        assert_eq!((condition, records.end), (Intact, SAMPLE.1.end));
        assert!((1..=through + 1).contains(&records.start));
        assert_eq!(image.0["first"][..8], u64::to_le_bytes(first));

        let mut headless = image.clone();
        headless.0.retain(|name, _| !(0..=first).any(|number| *name == segment(number)));
        assert_eq!(judge(&headless).0, Damaged);
        headless.0.remove("synced");
        assert_eq!(judge(&headless).0, Damaged);
        let mut unreadable = image;
        unreadable.file("first")[0] ^= 3;
        assert_eq!(judge(&unreadable).0, Damaged);
    }
}

#[test]
fn one_new_record_keeps_its_segment_and_all_after_it() {
    let directory = TempDir::new().unwrap();
    let mut opened = open(directory.path());
    opened.log.append(Epoch(u64::MAX), &record(0, 8)).unwrap();
    opened.records.end += 1;
    opened.write_into_segment(directory.path(), 2);
    let records = opened.records.clone();
    for _ in 0..2 {
        opened.log.prune(Epoch(records.end)).unwrap();
        drop(opened);
        opened = open(directory.path());
        assert_eq!(opened.records, records);
    }
}

#[test]
fn a_recycled_segment_never_gives_back_its_old_records() {
    let directory = SAMPLE.0.restore();
    let inode = |number| fs::metadata(directory.path().join(segment(number))).unwrap().ino();
    let old = [inode(0), inode(1)];
    let mut opened = open(directory.path());
    opened.log.prune(Epoch(opened.records.end)).unwrap();
    opened.write_into_segment(directory.path(), 3);
    assert!(old.contains(&inode(3)));
    drop(opened.log);
    let reopened = open(directory.path());
    assert_eq!((reopened.condition, reopened.records.end), (Intact, opened.records.end));
}

/// A log whose seals are held up, and all that it was given: hard states, and a vote after each hundredth.
struct Idle {
    directory: TempDir,
    log: VoteLog,
    written: Vec<Vec<u8>>,
}

impl Idle {
    fn open(directory: TempDir, written: Vec<Vec<u8>>) -> Idle {
        Idle { log: VoteLog::open(&directory, |_| {}).unwrap().0, directory, written }
    }

    fn end(&self) -> (u64, usize) {
        synced(&fs::read(self.directory.path().join("synced")).unwrap())
    }

    fn pulse(&mut self) {
        let number = self.written.len();
        let state = [&founding_record().1[..], &number.to_le_bytes()].concat();
        let vote = number.is_multiple_of(100).then(|| format!("vote {number}").into_bytes());
        for record in [state].into_iter().chain(vote) {
            self.log.append(Epoch(5), &record).unwrap();
            self.written.push(record);
        }
        self.log.sync().unwrap();
        self.log.prune(Epoch(4)).unwrap();
    }

    /// Goes on until segment 1 has been rewritten, and returns the file that it was.
    fn pulse_until_rewritten(&mut self) -> Vec<u8> {
        let mut old = None;
        self.pulse();
        eventually(|| {
            let before = self.end();
            assert!(before.0 <= 1, "the log has grown");
            old = fs::File::open(self.directory.path().join(segment(1))).ok();
            self.pulse();
            self.end() < before
        });
        let mut bytes = Vec::new();
        io::copy(&mut old.unwrap(), &mut bytes).unwrap();
        bytes
    }
}

fn without_outdated_states(mut records: Vec<Vec<u8>>) -> Vec<Vec<u8>> {
    records.reverse();
    records.dedup_by(|earlier, later| is_hard_state(earlier) && is_hard_state(later));
    records
}

fn replayed(image: &Image) -> (Condition, Vec<Vec<u8>>) {
    let mut records = Vec::new();
    let condition = VoteLog::read(image.restore().path(), |it| records.push(it.to_vec())).unwrap();
    (condition, without_outdated_states(records))
}

#[test]
fn a_log_that_cannot_be_pruned_keeps_its_votes_and_does_not_grow_with_hard_states() {
    let (mut directory, mut written) = (TempDir::new().unwrap(), Vec::new());
    for _ in 0..3 {
        let mut idle = Idle::open(directory, written);
        (0..2).for_each(|_| drop(idle.pulse_until_rewritten()));
        drop(idle.log);
        (directory, written) = (idle.directory, idle.written);
        let mut image = Image::take(directory.path());
        assert_eq!(replayed(&image), (Intact, without_outdated_states(written.clone())));
        image.file(&segment(1))[100] ^= 1;
        assert_eq!(replayed(&image).0, Damaged);
    }
    assert!(is_hard_state(&founding_record().1));
}

#[test]
fn a_crash_at_any_step_of_rewriting_a_segment_loses_nothing() {
    let mut idle = Idle::open(TempDir::new().unwrap(), Vec::new());
    let old = idle.pulse_until_rewritten();
    drop(idle.log);
    let mut replaced = Image::take(idle.directory.path());
    replaced.file("synced").clear();
    let mut unfinished = replaced.clone();
    let new = std::mem::replace(unfinished.file(&segment(1)), old);
    unfinished.0.insert("unfinished".into(), new);

    for image in [unfinished, replaced] {
        let mut again = Idle::open(image.restore(), idle.written.clone());
        again.pulse_until_rewritten();
        drop(again.log);
        let expected = (Intact, without_outdated_states(again.written));
        assert_eq!(replayed(&Image::take(again.directory.path())), expected);
    }
}

#[test]
fn large_records_fit_and_unsynced_ones_do_not_pile_up_in_memory() {
    let directory = TempDir::new().unwrap();
    let mut opened = open(directory.path());
    opened.append(10 << 20);
    (0..9).for_each(|_| opened.append(1 << 20));
    let error = opened.log.append(Epoch(0), &vec![0; 17 << 20]).unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::InvalidInput);
    drop(opened);
    assert_eq!(open(directory.path()).records, 0..9);
}

#[test]
fn a_damaged_log_takes_nothing_until_it_is_cleared() {
    let mut image = SAMPLE.0.clone();
    image.0.remove(&segment(2));
    let directory = image.restore();
    let mut opened = open(directory.path());
    assert!(opened.log.append(Epoch(1), b"vote").is_err());
    opened.log.clear().unwrap();
    opened.records = 500..500;
    opened.write(100);
    drop(opened);
    let cleared = Image::take(directory.path());
    assert_eq!(judge(&cleared), (Intact, 500..501));

    let [new] = &cleared.names(".segment")[..] else { panic!("old segments remain") };
    image.0.insert(new.clone(), cleared.0[new].clone());
    assert_eq!(judge(&image).0, Damaged, "a crash before the new start is noted");
    image.0.insert("first".into(), cleared.0["first"].clone());
    assert_eq!(judge(&image), (Intact, 500..501), "a crash before the old files are removed");
}

#[test]
fn clearing_does_not_believe_the_notes_of_a_damaged_log() {
    for (name, bytes) in [("first", 8), ("synced", 16)] {
        let mut note = vec![0xff; bytes];
        note.extend(crc32fast::hash(&note).to_le_bytes());
        let directory = Image([(name.into(), note)].into()).restore();
        let mut opened = open(directory.path());
        assert_eq!(opened.condition, Damaged);
        opened.log.clear().unwrap();
        drop(opened);
        assert_eq!(open(directory.path()).condition, Intact);
    }
}

#[test]
fn a_crash_while_the_log_is_first_made_leaves_an_empty_log() {
    let image = Image([("unfinished".into(), vec![7; 5_000])].into());
    let directory = image.restore();
    open(directory.path()).write(100);
    assert_eq!(judge(&Image::take(directory.path())), (Intact, 0..1));
}

#[test]
fn a_newer_format_is_refused_rather_than_called_damaged() {
    let mut image = SAMPLE.0.clone();
    let header = image.file(&segment(0));
    header[8] += 1;
    let checksum = crc32fast::hash(&header[..28]);
    header[28..32].copy_from_slice(&checksum.to_le_bytes());
    let error = VoteLog::open(image.restore(), |_| {}).err().unwrap();
    assert_eq!(error.kind(), io::ErrorKind::Unsupported);
}

#[test]
fn only_one_process_has_the_log_at_a_time() {
    let directory = TempDir::new().unwrap();
    let _first = open(directory.path());
    assert!(VoteLog::open(directory.path(), |_| {}).is_err());
}

/// The disk after a power loss during the last sync, when only the `landed` sectors were written.
fn tear(before: &Image, mut after: Image, landed: &[bool]) -> Image {
    let (number, _) = synced(&after.0["synced"]);
    after.0.remove(&segment(number + 2));
    *after.file("synced") = before.0["synced"].clone();
    let file = after.file(&segment(number));
    let mut old = before.0[&segment(number)].clone();
    old.resize(file.len(), 0);
    for ((new, old), landed) in file.chunks_mut(512).zip(old.chunks(512)).zip(landed.iter().cycle())
    {
        if !landed {
            new.copy_from_slice(old);
        }
    }
    after
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(96))]

    #[test]
    fn a_power_loss_costs_at_most_the_group_being_synced(
        earlier in prop::collection::vec((0..150_000usize, any::<bool>()), 0..16),
        last in prop::collection::vec(0..90_000usize, 1..4),
        landed in prop::collection::vec(prop::bool::weighted(0.7), 1..9),
    ) {
        let directory = TempDir::new().unwrap();
        let mut opened = open(directory.path());
        for (bytes, prune) in earlier {
            if prune {
                opened.log.prune(Epoch(opened.records.end.saturating_sub(2))).unwrap();
            }
            opened.write(bytes);
        }
        let (before, promised) = (Image::take(directory.path()), opened.records.end);
        last.into_iter().for_each(|bytes| opened.append(bytes));
        opened.log.sync().unwrap();
        drop(opened.log);

        let directory = tear(&before, Image::take(directory.path()), &landed).restore();
        let mut recovered = open(directory.path());
        prop_assert_eq!(recovered.condition, Intact);
        prop_assert!([promised, opened.records.end].contains(&recovered.records.end));

        recovered.write(100);
        drop(recovered.log);
        let again = open(directory.path());
        prop_assert_eq!((again.condition, again.records), (Intact, recovered.records));
    }

    #[test]
    fn no_harm_anywhere_passes_for_a_shorter_log(
        file in any::<Index>(),
        place in any::<Index>(),
        reach in prop::sample::select(vec![64, 100_000, usize::MAX]),
        harm in 0..4,
    ) {
        let mut image = SAMPLE.0.clone();
        let names = image.names("");
        let bytes = image.file(&names[file.index(names.len())]);
        let place = place.index(bytes.len().min(reach));
        match harm {
            0 => bytes[place] ^= 1 << (place % 8),
            1 => bytes[place..].iter_mut().take(4096).for_each(|byte| *byte = 0),
            2 => bytes[place..].fill(0xff),
            _ => bytes.truncate(place),
        }
        let (condition, records) = judge(&image);
        prop_assert!(condition == Damaged || records == SAMPLE.1);
    }
}
