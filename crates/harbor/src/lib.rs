//! The claims exchange, as an application of the public client.
