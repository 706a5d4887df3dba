//! A member's claims and payments, kept in SQLite or PostgreSQL.
