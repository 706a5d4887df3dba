//! Mutual TLS against the charter, framing, coalescing and back-pressure.
