//! Keeps `docs/reference/limits.md` in step with the code.

use ledgerline_protocol::limits::*;

const DOCUMENT: &str = include_str!("../../../../docs/reference/limits.md");
const SOURCE: &str = include_str!("../../src/limits.rs");

/// Reads "1,000", "256 bytes" or "8 MiB".
fn number(text: &str) -> usize {
    let digits: String = text.chars().filter(char::is_ascii_digit).collect();
    digits.parse::<usize>().unwrap() << if text.contains("MiB") { 20 } else { 0 }
}

#[test]
fn the_published_limits_are_the_enforced_ones() {
    let enforced = [
        ("KEY_BYTES", KEY_BYTES),
        ("KEY_SEGMENTS", KEY_SEGMENTS),
        ("VALUE_BYTES", VALUE_BYTES),
        ("AMOUNT", AMOUNT as usize),
        ("PART_KEYS", PART_KEYS),
        ("PART_ITEMS", PART_ITEMS),
        ("PART_SCANS", PART_SCANS),
        ("PART_NETS", PART_NETS),
        ("PART_STEPS", PART_STEPS),
        ("PART_BYTES", PART_BYTES),
        ("FIELD_BYTES", FIELD_BYTES),
        ("TABLE_FIELDS", TABLE_FIELDS),
        ("TABLE_CONSULTS", TABLE_CONSULTS),
        ("TABLE_RULES", TABLE_RULES),
        ("TABLE_INDEXES", TABLE_INDEXES),
        ("RULE_TOKENS", RULE_TOKENS),
        ("SCAN_ROWS", SCAN_ROWS),
        ("TABLE_ROWS", TABLE_ROWS),
        ("SCAN_BYTES", SCAN_BYTES),
        ("FRAME_BYTES", FRAME_BYTES),
        ("FRAME_FIELDS", FRAME_FIELDS),
        ("SHARDS", SHARDS),
        ("NAME_BYTES", NAME_BYTES),
        ("CHARTER_NOTICE_DAYS", CHARTER_NOTICE_DAYS as usize),
    ];
    let published = DOCUMENT.lines().filter_map(|line| {
        let [_, _, limit, name, _] = line.split('|').collect::<Vec<_>>()[..] else { return None };
        Some((name.trim().strip_prefix('`')?.strip_suffix('`')?, number(limit)))
    });
    assert_eq!(Vec::from_iter(published), enforced);
    assert_eq!(SOURCE.matches("pub const").count(), enforced.len(), "a limit is not published");
}
