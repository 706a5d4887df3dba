use crate::calling::Calls;
use ledgerline_adversary::LiarKind;
use ledgerline_replica::Event;
use ledgerline_sim::{Hardware, Setup, Weather, World, ms, replica};
use rand::{RngExt, SeedableRng};
use std::collections::BTreeMap;
use std::time::Duration;

fn env(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

#[test]
fn lab() {
    let (seed, members, keys, rate) =
        (env("SEED", 0), env("MEMBERS", 12) as u16, env("KEYS", 200), env("RATE", 300) as u32);
    let hardware = Hardware {
        job: Duration::from_micros(env("JOB", 400)),
        sync: ms(env("SYNC", 10)),
        charges_for_work: true,
        ..Hardware::default()
    };
    let mut world =
        World::new(Setup { seed, shards: 16, members: members + 3, hardware, ..Setup::default() });
    world.set_weather(Weather {
        latency: ms(1),
        jitter: ms(env("JITTER", 1)),
        ..Weather::default()
    });
    (0..2).for_each(|shard| world.lie(replica(shard, 5), LiarKind::Silent));
    for shard in 2..16 {
        (0..6).for_each(|seat| world.crash(replica(shard, seat)));
    }
    let mut calls = Calls::new(world);
    calls.random = SeedableRng::seed_from_u64(seed);
    let began = calls.world.now();
    for time in 0..9_000 {
        let per_s = if (1_000..5_000).contains(&time) { 3 * rate } else { rate };
        for n in 0..4 {
            if calls.random.random_ratio(per_s, 4_000) {
                let member = calls.random.random_range(0..members);
                calls.start(
                    member,
                    (0..=keys).map(|it| format!("rec/r{}/{time}-{n}/{it}", u8::from(it == 0))),
                );
            }
        }
        if env("FLOOD", 0) > 0 && time % env("FLOOD", 0) == 0 && time > 1000 {
            for member in (members..members + 3).map(ledgerline_protocol::MemberId) {
                use ledgerline_protocol::*;
                let read =
                    |it| (format!("rec/r{}/junk/{it}", u8::from(it == 0)).into(), Version::Absent);
                let Submission { header, parts } = calls.world.build(
                    member,
                    &Draft { reads: (0..=keys).map(read).collect(), ..Draft::default() },
                );
                for (shard, part) in parts {
                    let prepare = Request::Prepare { header: header.clone(), part };
                    shard.replicas().for_each(|to| {
                        calls.world.send(ledgerline_sim::raw(member), to, prepare.clone())
                    });
                }
            }
        }
        calls.tick();
    }
    let events = [
        Event::PartQueued,
        Event::PartRefused,
        Event::PartFetched,
        Event::Abandoned,
        Event::FinisherStarted,
        Event::Withdrawn,
    ]
    .map(|it| (it.name(), calls.world.count(replica(0, 0), it)));
    let ended = calls.finish();
    let mut by = [0; 13];
    let mut errors = BTreeMap::<String, usize>::new();
    for it in &ended {
        match &it.result {
            Ok(()) => by[(it.called_at + it.took).since(began).as_secs() as usize] += 1,
            Err(e) => {
                *errors
                    .entry(
                        format!("{e:?}")
                            .chars()
                            .take(24)
                            .collect::<String>()
                            .split('{')
                            .next()
                            .unwrap()
                            .into(),
                    )
                    .or_default() += 1
            }
        }
    }
    let last = ended.iter().filter(|it| it.called_at > began + ms(7_000));
    println!(
        "OUT {by:?} {errors:?} {events:?} after: failed {} slowest {:?}",
        last.clone().filter(|it| it.result.is_err()).count(),
        last.map(|it| it.took).max()
    );
}
