//! Lying replicas and hostile clients.
