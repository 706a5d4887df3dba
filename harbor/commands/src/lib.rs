//! Harbor's commands, its routes in the gateway, and its answers to the database's commands.

mod application;
pub mod demo;
pub mod exchange;
pub mod gateway;
pub mod money;
pub mod receipts;
pub mod shell;
mod telling;

pub use application::Harbor;
