//! What others can make an endpoint hold or do, and for how long.
//!
//! A bound on all parties together holds for the sum of an endpoint's [lanes](crate::Endpoint::divide). Only a lane
//! that is beyond its equal part gives way.

use std::time::Duration;

use ledgerline_protocol::limits::FRAME_BYTES;

/// Open connections from one member. Further ones are rejected, so that its clients cannot push
/// each other out.
pub const MEMBER_CONNECTIONS: usize = 64;

/// Open connections with one replica. A further one replaces the oldest, which is most likely left
/// over from before that replica restarted.
pub const REPLICA_CONNECTIONS: usize = 4;

/// Connections whose other end has not yet proved who it is.
pub const HANDSHAKES: usize = 1_024;

/// The most that either end may send in a handshake. An honest one takes under 2 KB.
pub const HANDSHAKE_BYTES: usize = 8 << 10;

pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);

/// Bytes waiting to be written to one connection, beyond which messages are dropped.
pub const CONNECTION_OUTPUT_BYTES: usize = 2 * FRAME_BYTES;

/// The same, over all of one party's connections.
pub const PARTY_OUTPUT_BYTES: usize = 3 * FRAME_BYTES;

/// Bytes of unfinished frames over all of one party's connections. The connection that takes it
/// beyond this is closed.
pub const PARTY_INPUT_BYTES: usize = 3 * FRAME_BYTES;

/// The parts that may have gone ahead of their headers on one connection. They count as unfinished frames,
/// but are dropped before a connection is closed for its party's.
pub const TAILS: usize = 64;

/// Unfinished frames and unwritten messages together, over all the parties of an endpoint that
/// listens. Beyond it, overdue frames lose their connections, and then whoever holds the most does.
pub const ENDPOINT_BYTES: usize = 256 << 20;

/// A party that holds no more than this loses no connection for what others hold. Nor does a peer: a
/// replica of the endpoint's own shard.
pub const OWN_BYTES: usize = 4 << 20;

/// A frame is overdue once it has been unfinished for this long, which is twice a call's usual timeout.
pub const FRAME_OVERDUE_AFTER: Duration = Duration::from_secs(10);

/// How much one poll reads from one party. The rest waits for the next poll.
pub const SHARE_BYTES: usize = 1 << 20;

/// Everyone but the endpoint's peers is of **the crowd**: members and other shards' replicas at a
/// replica, and all the replicas at a client. Their shares begin at this, and double for as long as the
/// poll has read less than [`POLL_BYTES`]. So a crowd that floods cannot make a poll long, and whoever
/// asks for little still gets all of it.
pub const LEAST_SHARE_BYTES: usize = 64 << 10;
pub const POLL_BYTES: usize = 2 << 20;

/// What a message costs of a share besides its length, because tiny ones are work too. A TLS
/// record costs the same, since one of 27 bytes can make us derive a key.
pub const MESSAGE_CHARGE_BYTES: usize = 512;

/// What each field of a frame costs its sender, beyond the free ones, whether or not the frame decodes.
/// A long list of empty ones is far more work than its bytes. That shows only afterwards, so later shares
/// pay for it.
pub const FIELD_CHARGE_BYTES: usize = 64;

/// A frame has a few fields free, and one more for every so many of its bytes, which is enough for an
/// ordinary one. Only a peer's may have more than [`MOST_FREE_FIELDS`], so that pages are not slowed.
pub const LEAST_FREE_FIELDS: usize = 16;
pub const BYTES_PER_FREE_FIELD: usize = 8;
pub const MOST_FREE_FIELDS: usize = 512;

/// Once the crowd has been charged this much in one poll, its large frames wait for the next. It
/// could otherwise have all of its long lists end in the same one.
pub const LONG_POLL_BYTES: usize = 64 << 20;

/// What a step of a handshake costs of the one share that all handshakes have between them. At
/// a client the last step costs the whole share.
pub const HANDSHAKE_CHARGE_BYTES: usize = SHARE_BYTES / 64;

/// How many of the addresses that a host name stands for are dialled before it is looked up again. Each
/// can take a whole [`HANDSHAKE_TIMEOUT`].
pub const ADDRESSES_TRIED: usize = 8;

/// The first pause before dialling again. It doubles with each failure.
pub const FIRST_BACK_OFF: Duration = Duration::from_millis(20);

pub const LONGEST_BACK_OFF: Duration = Duration::from_secs(1);

/// The least time between an endpoint's redials of links that no message is waiting for.
pub const IDLE_DIALS_APART: Duration = Duration::from_millis(200);

/// A connection is dead once the other end has taken none of what was sent for this long.
pub const DEAD_AFTER: Duration = Duration::from_secs(5);

/// How long a connection may be silent before it is probed. That leaves time for three probes, so an idle
/// one is found dead after [`DEAD_AFTER`] too.
pub const PROBE_AFTER: Duration = Duration::from_secs(2);

/// The same for a replica's probes of a member. Its client probes for itself, so ours only free the places of dead ones.
pub const MEMBER_PROBE_AFTER: Duration = Duration::from_secs(600);

/// Once a member has more connections than this, its places are scarce, and all are probed after [`PROBE_AFTER`].
pub const SELDOM_PROBED_CONNECTIONS: usize = MEMBER_CONNECTIONS / 2;
