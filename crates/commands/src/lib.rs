//! The database's commands. Each has a file, with its `Arguments` and its `run`.
//!
//! They know of an application only through [`application::Application`].

pub mod application;
pub mod backup;
pub mod charter;
pub mod failure;
pub mod files;
pub mod freeze;
pub mod gateway;
pub mod keygen;
mod keyring;
pub mod levels;
pub mod loading;
pub mod output;
pub mod patience;
pub mod rehearsal;
pub mod shell;
pub mod verify;
