//! Endpoints that talk over loopback.

mod common;
mod couriers;
mod dialling;
mod gathering;
mod lanes;
mod long_lists;
mod loopback;
mod records;
mod silence;
mod squatting;
mod tails;
