//! The benchmark: workloads, trace replay and the audit.
