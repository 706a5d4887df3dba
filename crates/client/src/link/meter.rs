//! Counting a client's reads, for tests of what an operation costs.

use tokio::sync::watch;

/// What a client has asked of the replicas.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Asked {
    pub round_trips: usize,
    pub reads: usize,
    pub scans: usize,
}

/// It holds each answer back until all that were asked for beside it have come. So the number of round trips does not
/// depend on the order in which answers arrive.
#[derive(Default)]
pub struct Meter(watch::Sender<State>);

#[derive(Default)]
struct State {
    asked: Asked,
    under_way: usize,
    rounds_ended: usize,
}

/// Ends a read, even one that is given up.
struct UnderWay<'a>(&'a Meter);

impl Drop for UnderWay<'_> {
    fn drop(&mut self) {
        self.0.0.send_modify(|it| {
            it.under_way -= 1;
            it.rounds_ended += usize::from(it.under_way == 0);
        });
    }
}

impl Meter {
    /// What has been asked since this was last called.
    pub fn take(&self) -> Asked {
        let mut asked = Asked::default();
        self.0.send_modify(|it| std::mem::swap(&mut it.asked, &mut asked));
        asked
    }

    pub(super) async fn count<T>(&self, is_scan: bool, read: impl Future<Output = T>) -> T {
        let mut round = 0;
        self.0.send_modify(|it| {
            it.asked.round_trips += usize::from(it.under_way == 0);
            *if is_scan { &mut it.asked.scans } else { &mut it.asked.reads } += 1;
            (it.under_way, round) = (it.under_way + 1, it.rounds_ended);
        });
        let under_way = UnderWay(self);
        // The reads beside it begin before it can end.
        tokio::task::yield_now().await;
        let answer = read.await;
        drop(under_way);
        _ = self.0.subscribe().wait_for(|it| it.rounds_ended > round).await;
        answer
    }
}
