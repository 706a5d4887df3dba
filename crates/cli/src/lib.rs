//! The ledgerline command.
