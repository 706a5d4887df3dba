//! A value for each member. The charter numbers members densely, so no search is needed.

use ledgerline_protocol::MemberId;

#[derive(Clone, Default)]
pub(super) struct ByMember<T>(Vec<T>);

impl<T: Copy + Default> ByMember<T> {
    pub fn get(&self, member: MemberId) -> T {
        self.0.get(usize::from(member.0)).copied().unwrap_or_default()
    }

    pub fn values(&self) -> impl Iterator<Item = T> {
        self.0.iter().copied()
    }

    pub fn get_mut(&mut self, member: MemberId) -> &mut T {
        let place = usize::from(member.0);
        if self.0.len() <= place {
            self.0.resize(place + 1, T::default());
        }
        &mut self.0[place]
    }
}
