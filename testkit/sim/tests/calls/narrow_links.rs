//! A member or a replica whose link carries 20 Mbit/s each way.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use ledgerline_commit::{Breadth, Done};
use ledgerline_protocol::{Address, Draft, MemberId, Query, Target, Timestamp, Write, encode};
use ledgerline_sim::{Fate, Setup, Ticket, World, client, ms, replica};

const MEMBER: MemberId = MemberId(6);
const KEY: &str = "rec/r0/g/large";
const VALUE_BYTES: usize = 1_000_000;
const BYTE_TAKES: Duration = Duration::from_nanos(400);

struct Office {
    world: World,
    now: Rc<Cell<Timestamp>>,
    carried_bytes: Rc<Cell<usize>>,
}

impl Office {
    fn new(mut world: World, at: Address) -> Office {
        let (now, carried_bytes) = (Rc::new(Cell::new(world.now())), Rc::new(Cell::new(0)));
        let (clock, carried, mut free_at) = (now.clone(), carried_bytes.clone(), [world.now(); 2]);
        world.rule(move |packet| {
            if !packet.involves(at) {
                return Fate::Pass;
            }
            let bytes = encode(&packet.message).len();
            carried.update(|sum| sum + bytes);
            let free_at = &mut free_at[usize::from(packet.is_to(at))];
            *free_at = clock.get().max(*free_at) + BYTE_TAKES * bytes as u32;
            Fate::Delay(free_at.since(clock.get()))
        });
        world.set_deadline(MEMBER, ms(30_000));
        Office { world, now, carried_bytes }
    }

    fn tick(&mut self) {
        self.world.run_for(ms(1));
        self.now.set(self.world.now());
    }

    fn wait(&mut self, ticket: Ticket) -> Done {
        while self.world.done(ticket).is_none() {
            self.tick();
        }
        self.world.wait(ticket)
    }
}

fn large_write() -> Draft {
    let writes = [(KEY.into(), Write::Put(vec![7; VALUE_BYTES].into()))].into();
    Draft { writes, ..Draft::default() }
}

#[test]
#[should_panic(expected = "bug 169:")]
fn a_megabyte_is_saved_in_ten_times_as_long_as_its_copies_take_to_send() {
    let mut office = Office::new(World::new(Setup::default()), client(MEMBER));
    let deadline = office.world.now() + ms(24_000);
    for attempt in 0.. {
        assert!(office.world.now() < deadline, "bug 169: {attempt} attempts were given up");
        let ts = office.world.aim(MEMBER, attempt);
        let submission = office.world.build_at(MEMBER, &large_write(), ts);
        let ticket = office.world.start_commit(&submission);
        if matches!(office.wait(ticket), Done::Committed { .. }) {
            break;
        }
    }
}

#[test]
fn a_megabyte_is_not_asked_for_again_while_it_is_arriving() {
    let mut world = World::new(Setup::default());
    let submission = world.build(MemberId(7), &large_write());
    assert!(matches!(world.commit(&submission), Done::Committed { .. }));
    world.run_for(ms(100));

    let mut office = Office::new(world, client(MEMBER));
    let query = Query { target: Target::Key(KEY.into()), at: None };
    let ticket = office.world.start_read(MEMBER, query, Breadth::Narrow);
    assert!(matches!(office.wait(ticket), Done::Read(Ok(_))));
    let copies = office.carried_bytes.get() / VALUE_BYTES;
    assert!(copies <= 2, "bug 170: {copies} copies fill the link");
}

#[test]
fn a_replica_whose_link_was_a_third_full_catches_up_after_a_stop_of_five_seconds() {
    let narrow = replica(0, 0);
    let mut office = Office::new(World::new(Setup::default()), narrow.into());
    for time in 0..35_000 {
        match time {
            5_000 => office.world.kill(narrow),
            10_000 => office.world.start(narrow),
            _ => {}
        }
        if time % 14 == 0 {
            let write = office.world.put(MEMBER, &format!("rec/r0/g/{time}"), &"x".repeat(10_000));
            office.world.start_commit(&write);
        }
        office.tick();
    }
    let [behind, peer] = [narrow, replica(0, 1)].map(|it| office.world.health(it).applied);
    assert!(behind + 4 >= peer, "it has applied {behind}, and its peers {peer}");
}
