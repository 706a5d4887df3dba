//! Each line of a new claim has a day of service, and that day has come.

use std::time::SystemTime;

use super::shown::Shown;
use crate::{Claim, Dated, Day, Error};

impl Shown {
    /// The last day of the line at this `place`, if that had not begun when the claim was `sent`.
    pub(crate) fn day_to_come(&self, place: usize, sent: SystemTime) -> Option<Day> {
        self.days[place].map(|(_, last)| last).filter(|last| *last > Day::latest_at(sent))
    }

    /// Checks the days of a `claim` that is filed `now`, in place of its `earlier` versions.
    pub(crate) fn check_days(
        &self,
        claim: &Claim,
        earlier: &[Dated<Claim>],
        now: SystemTime,
    ) -> Result<(), Error> {
        // Like the stored claim that it corrects, such a line is of the day of the first submission.
        let may_be_undated = || {
            self.place.is_none()
                && earlier.first().is_some_and(|it| Shown::or_bare(&it.record).days.contains(&None))
        };
        (0..self.days.len()).try_for_each(|place| match self.day_to_come(place, now) {
            _ if claim.is_reopened => Ok(()),
            Some(day) => Err(Error::InTheFuture { line: place + 1, day }),
            None if self.days[place].is_some() || may_be_undated() => Ok(()),
            None => Err(Error::BadLine { line: place + 1, needs: "its day of service" }),
        })
    }
}

impl Claim {
    /// Whether it was typed with no day at all, and so is of the day on which it was first submitted.
    pub(crate) fn is_of_its_submission(&self) -> bool {
        self.unopened.is_none()
            && self.lines.iter().all(|line| line.date.is_none())
            && !Shown::is_form(&self.document)
    }
}
