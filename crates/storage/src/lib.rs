//! The vote log and the store.
