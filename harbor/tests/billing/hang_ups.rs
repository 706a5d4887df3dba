//! A hospital sends each request through two gateways at once, hangs up at random moments, and has a
//! gateway crash. It asks to send more money than it has.

use std::sync::RwLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use super::desk::{CLAIM, Desk, Gateway};
use crate::common::PATIENCE;
use crate::exchange::harbor_plan;

const REQUESTS: usize = 60;
const CALLERS: usize = 4;
const PAID: i64 = 120_000;

/// Half are refunds of one claim, and half are bare transfers to another insurer.
fn request(number: usize) -> (&'static str, Value, i64) {
    let cents = 1_000 + 67 * number as i64;
    if number.is_multiple_of(2) {
        return ("/harbor/refund", json!({ "claim": CLAIM, "cents": cents }), cents);
    }
    let add = |member, by| json!({ "op": "add", "key": format!("account/{member}"), "amount": by });
    ("/v1/commit", json!({ "writes": [add("m7", -cents), add("m1", cents)] }), cents)
}

/// Sends it until it is saved or denied, and says which. It waits twice as long each time.
fn is_saved(gateway: &RwLock<Gateway>, number: usize, dice: &mut StdRng) -> bool {
    let ((path, body, _), deadline) = (request(number), Instant::now() + PATIENCE);
    let mut seconds: f64 = dice.random_range(0.001..0.01);
    loop {
        let mut curl = gateway.read().unwrap().curl(path);
        curl.args(["-H", &format!("Idempotency-Key: {number}"), "--json", &body.to_string()]);
        let output = curl.args(["--max-time", &format!("{seconds:.3}")]).output().unwrap();
        let answer: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        match answer["status"].as_u64() {
            None if answer["repeated"].is_boolean() => return true,
            Some(403) => return false,
            None | Some(503 | 504) => {}
            _ => assert_eq!(answer["type"], "urn:ledgerline:conflict", "{answer}"),
        }
        assert!(Instant::now() < deadline, "request {number} was never settled: {answer}");
        seconds = (seconds * 2.0).min(10.0);
    }
}

fn try_seed(seed: u64) {
    let desk = Desk::open_under(&harbor_plan(2, 8).with_liars(|_| "equivocate".into()));
    desk.said(&format!("claim submit {CLAIM} --line 73721=1200 --as m7"));
    desk.settle(CLAIM);
    let gateways = [(); 2].map(|()| RwLock::new(desk.gateway("m7")));
    let (next, desk, gateways) = (AtomicUsize::new(0), &desk, &gateways);
    let through = |side: usize, number: usize| {
        let dice = &mut StdRng::seed_from_u64(seed << 32 | (2 * number + side) as u64);
        is_saved(&gateways[side], number, dice)
    };
    let call = || {
        let numbers = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        let settle = |number: usize| {
            if number % 10 == 9 {
                let fresh = desk.gateway("m7");
                *gateways[number / 10 % 2].write().unwrap() = fresh;
            }
            let answers = std::thread::scope(|scope| {
                [0, 1]
                    .map(|side| scope.spawn(move || through(side, number)))
                    .map(|it| it.join().unwrap())
            });
            assert_eq!(
                answers[0], answers[1],
                "seed {seed}: request {number} was saved and denied"
            );
            (number, answers[0])
        };
        Vec::from_iter(numbers.take_while(|number| *number < REQUESTS).map(settle))
    };
    let results = std::thread::scope(|scope| {
        [(); CALLERS].map(|()| scope.spawn(call)).map(|it| it.join().unwrap()).concat()
    });

    let (saved, denied): (Vec<_>, Vec<_>) = results.iter().partition(|(_, is_saved)| *is_saved);
    let cents = |it: &(usize, bool)| request(it.0).2;
    let left = PAID - saved.iter().map(cents).sum::<i64>();
    assert!(left >= 0 && desk.balance() == left, "seed {seed}: {left} should be left: {results:?}");
    let refunded: i64 = saved.iter().filter(|it| it.0 % 2 == 0).map(cents).sum();
    assert_eq!(desk.latest(CLAIM)["refund"]["cents"], refunded, "seed {seed}");
    assert!(denied.iter().all(|it| cents(it) > left), "seed {seed}: {left} is left: {denied:?}");
    for (number, is_saved) in results {
        assert_eq!(through(number % 2, number), is_saved, "seed {seed}: request {number}");
    }
}

/// `LEDGERLINE_DRAWS` asks for more than one seed.
#[test]
fn each_key_moves_its_money_once_or_is_denied_for_good_and_the_credit_limit_holds() {
    (0..std::env::var("LEDGERLINE_DRAWS").map_or(1, |it| it.parse().unwrap())).for_each(try_seed);
}
