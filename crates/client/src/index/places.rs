//! Where the rows of an index are stored, beside where they belong in a listing.
//!
//! A listing compares places column by column, so `E11/ada` comes before `E11.9/ada`. A store compares them as whole
//! texts, in which `.` comes before `/`. The two orders differ only where a column goes on with such an *early*
//! character in one place, and ends in the other.

use std::cmp::Ordering;

use ledgerline_protocol::Index;

pub(super) fn by_value(one: &str, other: &str) -> Ordering {
    one.split('/').cmp(other.split('/'))
}

/// Places that are stored together, all of which come later in a listing than `after` does.
#[derive(Debug)]
pub(super) struct Stretch {
    pub after: Option<String>,
    pub through: Option<String>,
}

impl Stretch {
    pub fn may_precede(&self, place: &str) -> bool {
        self.after.as_deref().is_none_or(|after| by_value(after, place).is_lt())
    }
}

/// For each column of a place in which the two orders can differ, the length of its shortest value. They cannot differ
/// in the last.
pub(super) struct Columns(Vec<Option<usize>>);

impl Columns {
    /// Those after so many `leading` ones.
    pub fn of(index: &Index, leading: usize) -> Columns {
        let all = index.shortest_texts();
        let before_last = all.len() - 1;
        Columns(all.take(before_last).skip(leading).collect())
    }

    /// Each beginning of `place` that could end a column, and whose next character is `wanted`. The longest come first.
    fn beginnings<'a>(&self, place: &'a str, wanted: fn(u8) -> bool) -> Vec<&'a str> {
        let (mut found, mut column, mut start) = (Vec::new(), 0, 0);
        for (at, byte) in place.bytes().enumerate() {
            if wanted(byte)
                && self.0.get(column).copied().flatten().is_some_and(|it| at - start >= it)
            {
                found.push(&place[..at]);
            }
            if byte == b'/' {
                (column, start) = (column + 1, at + 1);
            }
        }
        found.reverse();
        found
    }

    /// The beginnings of `place` at which other places may end a column. Those are stored after it, and listed before.
    fn stems<'a>(&self, place: &'a str) -> Vec<&'a str> {
        self.beginnings(place, |byte| byte < b'/')
    }

    /// Stretches that hold all places between two bounds, and a few that lie beyond the upper one.
    pub fn between(&self, after: Option<String>, through: Option<String>) -> Vec<Stretch> {
        // A `0` is stored just after a `/`.
        let through =
            through.map(|it| self.stems(&it).last().map_or(it.clone(), |it| format!("{it}0")));
        let Some(after) = after else { return vec![Stretch { after: None, through }] };
        let ended = self.beginnings(&after, |byte| byte == b'/').into_iter();
        let stored_earlier = ended.map(|it| Stretch {
            after: Some(format!("{it} ")),
            through: through.iter().cloned().chain([format!("{it}/")]).min(),
        });
        let stored_earlier = Vec::from_iter(stored_earlier.filter(|it| it.after < it.through));
        self.cut(&after, through, '0').into_iter().chain(stored_earlier).collect()
    }

    /// What is left of a `stretch` that has been read as far as the `last` place.
    pub fn rest_of(&self, stretch: Stretch, last: &str) -> Vec<Stretch> {
        self.cut(last, stretch.through, '/')
    }

    /// Cuts what is stored from `after` on at each of its stems, and goes on from that stem and this `mark`.
    fn cut(&self, after: &str, through: Option<String>, mark: char) -> Vec<Stretch> {
        let is_within = |place: &String| through.as_ref().is_none_or(|through| place < through);
        let (mut stretches, mut start) = (Vec::new(), after.to_owned());
        for stem in self.stems(after) {
            let end = format!("{stem}/");
            if is_within(&end) {
                let after = std::mem::replace(&mut start, format!("{stem}{mark}"));
                stretches.push(Stretch { after: Some(after), through: Some(end) });
            }
        }
        if is_within(&start) {
            stretches.push(Stretch { after: Some(start), through });
        }
        stretches
    }
}
