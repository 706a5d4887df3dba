//! The vocabulary that every party shares, and everything that can be checked offline.
//!
//! Nothing here touches a socket, a file, a thread or a clock. `docs/internals/protocol.md` explains the
//! rules; the names here are its names.

mod amendment;
mod audit;
mod batch;
mod charter;
mod check;
mod commits;
mod contradiction;
mod disclosure;
mod draft;
mod ed25519;
mod encoding;
mod evidence;
mod export;
mod feed;
mod folder_mark;
pub mod format6;
mod freeze;
mod good_roots;
mod hash;
mod identity;
mod key;
mod keypair;
pub mod limits;
pub mod lists;
mod load;
pub mod merkle;
mod message;
mod part;
mod peer;
mod priority;
mod proof;
mod proof_kind;
pub mod quorum;
mod read;
mod relay;
mod route;
mod rules;
mod seal;
mod shared;
mod signing;
mod starting;
mod starts;
mod statement;
mod table;
mod table_page;
mod tally;
mod time;
mod transaction;
mod verdict;
mod verifier;

pub use amendment::{Amendment, Endorsement, Proposal};
pub use audit::{AuditAnswer, AuditQuery, Comparison, Tallies, Walk};
pub use batch::{Batch, Said, SignedBatch, Step};
pub use charter::{
    Birth, Charter, CharterError, LOADER, Level, Levels, MemberTerms, Owned, ReplicaTerms, Seated,
    ShardTerms, Split, Succession, Terms, Timing, UnknownLevel,
};
pub use check::{Check, Finding, Pause};
pub use commits::{CommitsPage, CommitsQuery, SharedCommit};
pub use contradiction::Contradiction;
pub use disclosure::{Disclosed, Disclosure, Excerpt};
pub use draft::{Built, Culprit, Draft, Submission};
pub use ed25519::Ed25519;
pub use encoding::{DecodeError, WIRE_VERSION, decode, decode_counting, decode_stored, encode};
pub use evidence::{Approvals, Evidence, Final, Shown};
pub use export::{Export, SignedExport};
pub use feed::{Authorship, Change, FeedPage, FeedQuery, Op, Place, Readable, Scope};
pub use folder_mark::FolderMark;
pub use freeze::{Freezes, Revocation};
pub use hash::{Digest, Hasher};
pub use identity::{Address, ConsortiumId, MemberId, Party, ReplicaId, Seat, ShardId};
pub use key::{Key, KeyRange};
pub use keypair::{BackupKey, ExchangeKey, PartsKey, PublicKey, RowKey, SecretKey};
pub use load::Load;
pub use message::{
    Ack, Health, Message, PROBE, Phase, Quiet, Reason, Reasons, Refusal, Reply, Request, Stranded,
    Subject, Tag,
};
pub use part::{Contents, Part, Salt};
pub use peer::{Beacon, Page, PageQuery, Peer, Selection, Show, Watermark};
pub use priority::{Priority, Use};
pub use proof::{Proof, ShardProof};
pub use proof_kind::ProofKind;
pub use read::{Answer, Entry, Query, Row, Target, scan_version};
pub use relay::{Garbled, Mac, MacKeys, Macs, Relayed, RelayedAck};
pub use rules::Violation;
pub use seal::{Membership, Receipt, Receipts, ReceiptsQuery, Report, Seal, SealedIds, Sought};
pub use shared::{Net, Shared, Transfer};
pub use signing::{Signature, SignedRoot, SignedTree, Signer};
pub use starting::{
    Entries, Footing, HandOver, Handed, Heading, Holding, Lack, Listed, Reached, Rest, Welcome,
};
pub use starts::{Quorum, StartNumber, Viewpoint};
pub use statement::{Decision, Position, Round, Signed, Statement};
pub use table::{
    BadField, ColumnType, Cover, CreditLine, CreditRound, FieldType, Fields, IDEMPOTENCY_TABLE,
    Index, Kind, Layout, Location, Mistake, RuleId, Steps, TableId, TableTerms, TransferTerms,
};
pub use table_page::{Sight, TablePage, TableQuery, TableRow};
pub use tally::Tally;
pub use time::{ClockOffset, Epoch, Timestamp};
pub use transaction::{Access, Header, Item, Scan, Stamp, TransactionId, Value, Version, Write};
pub use verdict::{Certificate, Signatures, Verdict};
pub use verifier::{Invalid, Scheme, SignedMessage, Verified, Verifier};
