//! Long files, whose claims are saved side by side and many at a time.

use serde_json::Value;

use super::desk::{Desk, file, scan};

/// Claim `n` is of a kind by `n % 10`, and each kind has one result however the claims are grouped.
fn entry(n: u32) -> (String, &'static str) {
    let (own, earlier) = (n.to_string(), (n - n % 10).to_string());
    match n % 10 {
        3 => (scan(&own, 1, "", 100).replace("73721", "00000"), "rejected"),
        4 => (scan(&earlier, 1, "", 999), "rejected"),
        5 => (scan(&earlier, 1, "", 100), "repeated"),
        6 if n % 100 == 6 => (scan(&earlier, 7, "", 200), "corrected"),
        7 if n % 100 == 7 => (scan(&(n - 6).to_string(), 8, "", 100), "voided"),
        _ => (scan(&own, 1, "", 100), "submitted"),
    }
}

#[test]
fn a_long_file_has_the_results_that_its_claims_would_have_one_by_one() {
    let desk = Desk::open();
    let results = |batch, numbers: std::ops::Range<u32>| {
        let claims = Vec::from_iter(numbers.map(|n| entry(n).0));
        let all =
            desk.submit("x12", file(batch, &Vec::from_iter(claims.iter().map(String::as_str))));
        Vec::from_iter(all.iter().map(|it: &Value| it["result"].as_str().unwrap().to_owned()))
    };
    let again = |n| if entry(n).1 == "rejected" { "rejected" } else { "repeated" };
    assert_eq!(results("B1", 200..450), Vec::from_iter((200..450).map(|n| entry(n).1)));
    // It seems to be new, and then turns out to have been saved in part.
    let expected = (0..600).map(|n| if (200..450).contains(&n) { again(n) } else { entry(n).1 });
    assert_eq!(results("B1", 0..600), Vec::from_iter(expected));
    assert_eq!(results("B1", 0..600), Vec::from_iter((0..600).map(again)));
}
