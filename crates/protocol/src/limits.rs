//! The published limits. Replicas enforce them; `docs/reference/limits.md` lists them for users.

/// The longest key.
pub const KEY_BYTES: usize = 256;

/// The most `/`-separated segments in a key, the table's name included.
pub const KEY_SEGMENTS: usize = 12;

/// The largest value.
pub const VALUE_BYTES: usize = 1 << 20;

/// The most keys that a transaction touches in one shard.
pub const PART_KEYS: usize = 1_000;

/// The most items in a part: those keys, and the rows of indexes that follow from them. The last place is only for an
/// idempotency key, from level 2.
pub const PART_ITEMS: usize = 3 * PART_KEYS + 1;

/// The longest line of fields at the start of a record.
pub const FIELD_BYTES: usize = 16 << 10;

/// The most that one table may declare of each kind.
pub const TABLE_FIELDS: usize = 32;
pub const TABLE_CONSULTS: usize = 16;
pub const TABLE_RULES: usize = 32;
pub const TABLE_INDEXES: usize = 4;

/// The most words and signs in one rule.
pub const RULE_TOKENS: usize = 192;

/// The most ranges that a transaction scans in one shard.
pub const PART_SCANS: usize = 16;

/// The most nets in a transaction: one for each zero-sum table in each shard. A shard checks only its
/// own, and without this could vote for a part that has too many fields to be read back from its log.
pub const PART_NETS: usize = 16_000;

/// The most [`Steps`](crate::Steps) that the tables' rules may take over a transaction in one shard.
pub const PART_STEPS: usize = 4_000_000;

/// The most bytes that a transaction sends to one shard: its keys and values, as encoded.
pub const PART_BYTES: usize = 8 << 20;

/// The most rows in one scanned range.
pub const SCAN_ROWS: usize = 1_000;

/// The most rows in a page of a whole table.
pub const TABLE_ROWS: usize = 10_000;

/// A scan stops after the row that takes it past this many bytes.
pub const SCAN_BYTES: usize = 2 << 20;

/// The largest amount of one add, either way. Counters are 128 bits wide, so no number of
/// transactions that could ever run can overflow one.
pub const AMOUNT: i64 = 1_000_000_000_000_000;

/// The largest message on the wire.
pub const FRAME_BYTES: usize = PART_BYTES + (2 << 20);

/// The most fields (numbers, hashes, texts and lengths of lists) in one message.
pub const FRAME_FIELDS: usize = 1 << 19;

/// The longest name that the tools give a new member. It is a segment of many keys, such as its idempotency keys'.
pub const NAME_BYTES: usize = 64;

/// The most shards. Headers and proofs grow with them, and messages hold hundreds of headers.
pub const SHARDS: usize = 256;

/// The longest that a committed charter may wait to take effect. No other can commit meanwhile, so
/// a mistyped epoch must not be able to freeze the charter for good.
pub const CHARTER_NOTICE_DAYS: u64 = 7;
