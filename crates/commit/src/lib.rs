//! The state machines that read from replicas and take a transaction to its outcome.
