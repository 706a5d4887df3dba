//! All that has happened to a claim, and the forms in which that is shown.

pub(crate) mod figures;
pub(crate) mod form;
pub(crate) mod refunds;
pub(crate) mod response;
pub(crate) mod served;
pub(crate) mod story;
