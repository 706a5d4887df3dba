//! Writing a record that a stream of transactions read, on a network that reorders them.

use std::time::Duration;

use ledgerline_adversary::{LiarKind, Misbehaviour};
use ledgerline_commit::Done;
use ledgerline_protocol::Version::Absent;
use ledgerline_protocol::{MemberId, Peer, Reason, Write};
use ledgerline_replica::Event;
use ledgerline_sim::{Fate, Setup, Weather, World, ms};

use crate::script::*;

const WRITES: u32 = 12;

/// A transaction that reads [`X`] begins every 2 ms. With `stalls`, one in 16 is a hostile member's.
struct Stream {
    world: World,
    stalls: bool,
    begun: usize,
}

impl Stream {
    fn beside(liar: LiarKind, stalls: bool) -> Stream {
        let mut world = World::new(Setup { members: 100, ..Setup::default() });
        world.lie(seats(0)[5], liar);
        world.set_weather(Weather { jitter: ms(20), ..Weather::default() });
        Stream { world, stalls, begun: 0 }
    }

    fn tick(&mut self) {
        self.begun += 1;
        let (world, number) = (&mut self.world, self.begun);
        let reads = draft([(X, Absent)], [(&format!("rec/r0/g/{number}"), put(""))]);
        let is_hostile = self.stalls && number % 16 == 0;
        let member =
            MemberId(if is_hostile { 90 + number / 16 % 10 } else { 10 + number % 80 } as u16);
        let ts = world.aim(member, 0);
        let reader = world.build_at(member, &reads, ts);
        match is_hostile {
            true => {
                world.misbehave(&reader, Misbehaviour::ALL[number / 160 % Misbehaviour::ALL.len()])
            }
            false => drop(world.start_commit(&reader)),
        }
        world.run_for(ms(2));
    }

    /// Deletes the key, so that what the stream reads stays current. Returns the time and attempts.
    fn write(&mut self) -> (Duration, u32) {
        (0..150).for_each(|_| self.tick());
        let began = self.world.now();
        for failures in 0.. {
            let ts = self.world.aim(HONEST, failures);
            let write = self.world.build_at(HONEST, &draft([], [(X, Write::Delete)]), ts);
            let ticket = self.world.start_commit(&write);
            while self.world.done(ticket).is_none() {
                self.tick();
            }
            let took = self.world.now().since(began);
            assert!(took < ms(5_000), "the write is starved");
            if let Some(Done::Committed { .. }) = self.world.done(ticket) {
                return (took, failures + 1);
            }
        }
        unreachable!()
    }
}

#[test]
fn a_write_outwaits_the_appeals_of_the_readers_whose_votes_it_splits() {
    for stalls in [false, true] {
        let mut stream = Stream::beside(LiarKind::Silent, stalls);
        let (times, attempts): (Vec<_>, Vec<u32>) = (0..WRITES).map(|_| stream.write()).unzip();
        println!("{times:?} in {attempts:?} attempts");
        assert!(stream.world.count(seats(0)[0], Event::Appealed) > 0);
        assert!(times.iter().all(|took| *took < ms(2_000)), "{times:?}");
        // If every appeal turns it away, it takes five or six.
        assert!(attempts.iter().sum::<u32>() < 4 * WRITES, "{attempts:?}");
    }
}

#[test]
fn a_key_that_was_reserved_on_a_slow_network_is_free_soon_after_that_has_mended() {
    let (mut world, all) = one_shard();
    let slow_witnesses = world.rule(|packet| match packet.peer() {
        Some(Peer::Witnessed(_)) => Fate::Delay(ms(600)),
        _ => Fate::Pass,
    });
    world.run_for(ms(1_500));
    let held_finishers = hold_finishers(&mut world);
    let reads = draft([(X, Absent)], []);
    let stalled = world.build(ATTACKER, &reads);
    world.prepare(&stalled, all);
    let never_retried = world.put(RIVAL, X, "its author gives up");
    assert_eq!(world.abort_reason(&never_retried), Reason::Overtaken);
    let kept_out = world.build(HONEST, &reads);
    assert_eq!(world.abort_reason(&kept_out), Reason::Overtaken);

    world.lift(slow_witnesses);
    world.lift(held_finishers);
    world.run_for(ms(1_200));
    world.run(HONEST, reads);
    world.settle();
}
