//! The rules that promises 1 to 3 rest on. Each file opens with the invariant that it keeps.
//!
//! Everything here is pure, and uses nothing else in this crate. The other folders fetch what a rule
//! needs and act on what it says. They may refuse, delay or vote abort for reasons of their own, but
//! they cannot make a commit vote, an outcome or a signature that these rules have not allowed.
//!
//! | to see why | read |
//! |---|---|
//! | two conflicting transactions cannot both commit | [`vote_rules`] |
//! | keys with one digest are not taken for one another | [`descriptor`] |
//! | a reader that takes no lock misses no write | [`read_rules`] |
//! | a replica never takes back what it has said | [`txn_state`] |
//! | a shard reaches one verdict on a part | [`rounds`] |
//! | a replica learns only true outcomes | [`finality`] |
//! | a seal is exactly what committed | [`seal_rules`] |
//! | a replica that lost its disk contradicts nothing | [`start_rules`], [`sign_gate`], [`lease`], [`clock_rules`] |
//! | nor do three, if the other three are honest | [`revival`] |
//! | a store that lost a row misleads no one | [`watermark`] |
//! | nothing commits under the wrong charter | [`tenure`] |

pub(crate) mod clock_rules;
pub(crate) mod descriptor;
pub(crate) mod finality;
pub(crate) mod lease;
pub(crate) mod read_rules;
pub(crate) mod revival;
pub(crate) mod rounds;
pub(crate) mod seal_rules;
pub(crate) mod sign_gate;
pub(crate) mod start_rules;
pub(crate) mod tenure;
pub(crate) mod txn_state;
pub(crate) mod vote_rules;
pub(crate) mod watermark;
