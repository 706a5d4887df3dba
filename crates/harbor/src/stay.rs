//! Which days a document's services are of, in whatever format.

use crate::{Day, Line, Units};

/// What a document says of when a service was given.
pub(crate) struct Timing {
    /// The first and the last, as far as they are given and are days.
    pub days: [Option<Day>; 2],
    pub is_in_days: bool,
    pub is_room: bool,
}

impl Timing {
    /// Of a line that has no document.
    pub fn of(line: &Line) -> Timing {
        let day = line.date.as_ref().and_then(|day| day.parse().ok());
        Timing { days: [day; 2], is_in_days: false, is_room: names_a_room(&line.procedure) }
    }
}

/// Whether a code from no stated list is a room's. Only revenue codes have four digits.
pub(crate) fn names_a_room(code: &str) -> bool {
    code.len() == 4 && ledgerline_x12::is_room(code)
}

/// The days that a whole bill is for.
pub(crate) struct Stay<'a> {
    services: &'a [(Timing, Units)],
    first: Option<Day>,
    end: Option<Day>,
    /// The day before its `end` if that is the discharge, and otherwise the same.
    last: Option<Day>,
}

impl<'a> Stay<'a> {
    /// It ends with the discharge if its rooms count just the days before. With no room, the longest count of days tells.
    pub fn new([first, end]: [Option<Day>; 2], services: &'a [(Timing, Units)]) -> Stay<'a> {
        let counts = |is_wanted: fn(&Timing) -> bool| {
            services.iter().filter(move |it| is_wanted(&it.0)).map(|it| it.1.thousandths())
        };
        let nights = counts(|it| it.is_room).reduce(u32::saturating_add);
        let nights = nights.or(counts(|it| it.is_in_days).max());
        let last = first.zip(nights).map(|(first, nights)| first.lasting(nights));
        Stay { services, first, end, last: last.filter(|day| Some(day.next()) == end).or(end) }
    }

    /// Days of a service, with its first and its last among them. One that began before the discharge is not of that day.
    ///
    /// One that is given one day, and a count of days, lasts for those. If they would run past the end of the stay,
    /// and its day is a later one of the stay, it has the days of the stay.
    pub fn days_of(&self, (timing, units): &(Timing, Units)) -> impl Iterator<Item = Day> {
        let [first, last] = timing.days;
        let is_counted = (timing.is_in_days || timing.is_room) && (last.is_none() || last == first);
        let counted = first.filter(|_| is_counted).map(|it| it.lasting(units.thousandths()));
        // Rooms that are given the same day may have come in any order.
        let beside = self.services.iter().filter(|it| it.0.is_room && it.0.days == timing.days);
        let nights = || beside.map(|it| it.1.thousandths()).fold(0, u32::saturating_add);
        let together =
            first.filter(|_| is_counted && timing.is_room).map(|it| it.lasting(nights()));
        let counted = counted.max(together.min(self.last));
        let is_of_stay =
            self.first.is_some() && self.first < first && first <= self.end && self.end < counted;
        let is_until_end = first.is_some() && first < last && last == self.end;
        let days = match (is_of_stay, is_until_end) {
            (true, _) => [self.first, self.last],
            (_, true) => [first, self.last],
            _ => [first, counted.or(last)],
        };
        days.into_iter().flatten()
    }
}
