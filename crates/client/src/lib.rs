//! The library that members use.
