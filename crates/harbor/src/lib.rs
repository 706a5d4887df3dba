//! The claims exchange, as an application of the public client.

mod tables;

pub use tables::{HOSPITAL, INSURER, tables};
