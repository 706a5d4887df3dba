//! A value that takes no memory while it is the default.

use std::io;
use std::ops::{Deref, DerefMut};
use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_protocol::Tally;

use super::{Heard, Pending};

#[derive(Default)]
pub(crate) struct Lazy<T>(pub Option<Box<T>>);

pub(crate) trait Blank: Default + 'static {
    fn blank() -> &'static Self;
}

impl Blank for Pending {
    fn blank() -> &'static Self {
        static BLANK: LazyLock<Pending> = LazyLock::new(Pending::default);
        &BLANK
    }
}

impl Blank for Tally<Heard> {
    fn blank() -> &'static Self {
        static BLANK: LazyLock<Tally<Heard>> = LazyLock::new(Tally::default);
        &BLANK
    }
}

impl<T: Blank> Deref for Lazy<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.0.as_deref().unwrap_or_else(|| T::blank())
    }
}

impl<T: Blank> DerefMut for Lazy<T> {
    fn deref_mut(&mut self) -> &mut T {
        self.0.get_or_insert_default()
    }
}

impl<T: Blank + BorshSerialize> BorshSerialize for Lazy<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (**self).serialize(writer)
    }
}

impl<T: BorshDeserialize> BorshDeserialize for Lazy<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        T::deserialize_reader(reader).map(|it| Lazy(Some(Box::new(it))))
    }
}
