//! Which days each line of a claim has, in whatever format. Its checks and its price both go by this answer.
//!
//! Rooms lie from the admission to the night before the discharge, and no two of one kind share a night.

use jiff::Span;
use jiff::civil::Date;

use crate::extent::{DAY, UNIT, day};
use crate::{Charge, Effect, Extent, Remark, Room};

/// A first day and a last.
pub(crate) type Days = [Date; 2];

/// The days on which a claim's rooms can lie.
pub(crate) struct Stay<'a> {
    extent: &'a Extent<'a>,
    /// What each line gives.
    given: Vec<[Option<Date>; 2]>,
    /// The admission and the discharge. They mean nothing in a claim with no room.
    admission: [Option<Date>; 2],
    first: Option<Date>,
    end: Option<Date>,
    /// The day before its `end` if that is the discharge, and otherwise the same.
    last: Option<Date>,
}

/// So many thousandths of days, with any part of a day as a whole one.
fn whole(thousandths: u64) -> i64 {
    thousandths.div_ceil(UNIT) as i64
}

fn moved(day: Date, days: i64) -> Date {
    let far = if days < 0 { Date::MIN } else { Date::MAX };
    Span::new().try_days(days).map_or(far, |span| day.saturating_add(span))
}

fn nights([first, last]: Days) -> i64 {
    (last - first).get_days().into()
}

impl<'a> Stay<'a> {
    pub fn of(extent: &'a Extent<'a>) -> Stay<'a> {
        let has_rooms = extent.lines.iter().any(|it| it.room.is_some());
        let admission = extent.admission.map(|it| day(it).filter(|_| has_rooms));
        let ([from, through], [admitted, discharged]) = (extent.period.map(day), admission);
        let first = from.max(admitted.filter(|it| through.is_none_or(|through| *it <= through)));
        let end = through.into_iter().chain(discharged.filter(|it| first <= Some(*it))).min();
        let given = extent.lines.iter().map(|it| it.days.map(day)).collect();
        let mut stay = Stay { extent, given, admission, first, end, last: end };
        if let Some((first, end)) = first.zip(end).filter(|(first, end)| first < end)
            && (discharged == Some(end) || stay.counts().contains(&nights([first, end])))
        {
            stay.last = Some(moved(end, -1));
        }
        stay
    }

    /// The days that the rooms among these lines count together.
    fn rooms(&self, is_wanted: impl Fn(Room, [Option<Date>; 2]) -> bool) -> i64 {
        let lines = self.extent.lines.iter().zip(&self.given);
        let rooms =
            lines.filter(|(it, given)| it.room.is_some_and(|room| is_wanted(room, **given)));
        whole(rooms.map(|(it, _)| u64::from(it.units)).sum())
    }

    /// How many days it bills: with a nursery beside the mother's room, and before or after the child's own.
    /// With no room, the longest count of days tells.
    fn counts(&self) -> [i64; 2] {
        let [own, nursery] = Room::ALL.map(|kind| self.rooms(|room, _| room == kind));
        let counts = self.extent.lines.iter().filter(|it| it.is_in_days).map(|it| it.units);
        match own + nursery {
            0 => [whole(counts.max().unwrap_or(0).into()); 2],
            all => [own.max(nursery), all],
        }
    }

    /// Of each line. `None` for one that has no date, in a claim that has none.
    pub fn days(&self) -> Vec<Option<Days>> {
        let lines = self.extent.lines.iter().zip(&self.given);
        lines.map(|(line, given)| self.days_of(line, *given)).collect()
    }

    fn days_of(&self, line: &Charge, given: [Option<Date>; 2]) -> Option<Days> {
        // Rooms that are given the same days may have come in any order.
        let count = match line.room {
            Some(kind) => self.rooms(|room, its| room == kind && its == given),
            None if line.is_in_days => whole(line.units.into()),
            None => 1,
        };
        let is_undated_room = line.room.is_some() && line.days == self.extent.period;
        Some(match given {
            [None, None] => return None,
            [_, Some(_)] if is_undated_room && self.first.is_some() && given[0] != given[1] => {
                [self.first?, self.last?.max(self.first?)]
            }
            [Some(_), _] if is_undated_room => [self.first?, moved(self.first?, count - 1)],
            [None, Some(last)] => [moved(last, 1 - count), last],
            [Some(first), Some(last)] if first > last => [last, first],
            [Some(first), Some(last)] if first < last => {
                let is_left_then = (Some(last) == self.end && self.last < self.end)
                    || (line.room.is_some() && count == nights([first, last]));
                [first, moved(last, -i64::from(is_left_then))]
            }
            [Some(day), _] if line.room.is_none() && !line.is_in_days => [day; 2],
            [Some(first), _] => self.counted_from(first, line),
        })
    }

    /// A count of days that would run past the end of the stay, from a later day of it, has the days of the stay.
    /// Rooms end with the stay, so they reach back only as far as they all count.
    fn counted_from(&self, first: Date, line: &Charge) -> Days {
        let alone = moved(first, whole(line.units.into()) - 1);
        let in_turn = line.room.map_or(alone, |kind| self.last_in_turn(kind, first));
        let (Some(start), Some(end), Some(last)) = (self.first, self.end, self.last) else {
            return [first, in_turn];
        };
        // Unless the admission is known, the patient may have come and gone on the last day.
        let limit = if line.room.and(self.admission[0]).is_some() { last } else { end };
        if start < first && first <= end && limit < in_turn {
            let all = line.room.map(|kind| self.rooms(|room, _| room == kind));
            [all.map_or(start, |all| start.max(moved(end, -all)).min(first)), last]
        } else if start < end && first <= end {
            [first, alone.max(in_turn.min(last))]
        } else {
            [first, in_turn]
        }
    }

    /// The last night of the rooms of a `kind` that are given one day, no later than this one, if each waits its turn.
    fn last_in_turn(&self, kind: Room, day: Date) -> Date {
        let [_, all] = self.counts();
        let is_one_patient = self.first.zip(self.end).is_some_and(|it| nights(it.into()) == all);
        let start = |(line, [first, last]): (&Charge, &[Option<Date>; 2])| {
            line.room.filter(|room| is_one_patient || *room == kind)?;
            let first = first.filter(|it| *it <= day && last.is_none_or(|last| last == *it))?;
            Some((nights([day, first]) * UNIT as i64, i64::from(line.units)))
        };
        let mut rooms = Vec::from_iter(self.extent.lines.iter().zip(&self.given).filter_map(start));
        rooms.sort_unstable();
        let free = rooms.into_iter().fold(i64::MIN, |free, (first, units)| free.max(first) + units);
        moved(day, whole(free.max(1) as u64) - 1)
    }

    /// Where the lines, which have these `days`, do not fit the stay.
    pub fn remarks(&self, days: &[Option<Days>]) -> Vec<Remark> {
        let (mut remarks, [admitted, discharged]) = (Vec::new(), self.admission);
        if let Some((first, end)) = self.first.zip(self.end) {
            let (nights, is_over) = (nights([first, end]), discharged == Some(end));
            // A stay that ends on the day of its admission counts as one night.
            let is_same_day = nights == 0 && admitted.is_none_or(|it| it >= first);
            let most = nights + i64::from(!is_over || is_same_day);
            let is_shorter = is_over || day(self.extent.period[0]) < self.first;
            if is_shorter && self.extent.payable_days() > most * DAY {
                let why = "bills rooms for more nights than lie between admission and discharge";
                remarks.push(Remark::new("the claim", Effect::Objection(why)));
            }
        }
        let dated = || {
            let lines = self.extent.lines.iter().zip(days).zip(1..);
            lines.filter_map(|((line, days), number)| Some((line, (*days)?, number)))
        };
        for (line, [first, last], number) in dated() {
            let is_outside = Some(first) < admitted || discharged.is_some_and(|it| it < first);
            if line.days[0].is_none() && first < last && Some(first) != self.first {
                let why = "counts days, so it needs its first day as well as its last";
                remarks.push(Remark::new(&format!("line {number}"), Effect::Objection(why)));
            } else if line.room.is_some() && line.payable_units > 0 && is_outside {
                let name = format!("the admission, which line {number}'s room is outside,");
                remarks.push(Remark::new(&name, Effect::Doubt));
            }
        }
        for kind in Room::ALL {
            let rooms = dated().filter(|(line, ..)| line.room == Some(kind));
            if are_crowded(rooms.map(|(line, days, _)| (days, line.payable_units)).collect()) {
                let why = "bills more rooms for some days than there are nights";
                remarks.push(Remark::new("the claim", Effect::Objection(why)));
            }
        }
        remarks
    }
}

/// Whether `rooms` cannot each have nights of their own. Each has a first and a last day, and thousandths of a night.
pub fn share_a_night(rooms: impl Iterator<Item = ([String; 2], u32)>) -> bool {
    let read = |([first, last], units): ([String; 2], u32)| {
        Some(([day(Some(&first))?, day(Some(&last))?], units))
    };
    are_crowded(rooms.filter_map(read).collect())
}

/// Whether some span of days holds `rooms` that count more days than it has.
fn are_crowded(mut rooms: Vec<(Days, u32)>) -> bool {
    rooms.sort_unstable_by_key(|([_, last], _)| *last);
    rooms.iter().any(|([start, _], _)| {
        let mut sum = 0;
        rooms.iter().filter(|([first, _], _)| start <= first).any(|([_, last], units)| {
            sum += u64::from(*units);
            whole(sum) > nights([*start, *last]) + 1
        })
    })
}
