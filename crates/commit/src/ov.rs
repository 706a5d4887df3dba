//! For one trial: counts that are written to `$OV_DIR` each second, and switches in `$OV`.
#![allow(missing_docs)]
use std::collections::BTreeMap;
use std::io::Write;
use std::sync::{LazyLock, Mutex};
use std::time::{Instant, SystemTime};

static DIR: LazyLock<Option<String>> = LazyLock::new(|| std::env::var("OV_DIR").ok());
static ON: LazyLock<String> = LazyLock::new(|| std::env::var("OV").unwrap_or_default());
static COUNTS: Mutex<(u64, BTreeMap<&'static str, u64>)> = Mutex::new((0, BTreeMap::new()));

pub fn on(switch: char) -> bool {
    ON.contains(switch)
}
pub fn add(name: &'static str, by: u64) {
    if DIR.is_some() {
        *COUNTS.lock().unwrap().1.entry(name).or_default() += by;
    }
}
pub fn max(name: &'static str, to: u64) {
    if DIR.is_some() {
        let mut counts = COUNTS.lock().unwrap();
        let it = counts.1.entry(name).or_default();
        *it = to.max(*it);
    }
}
pub fn lap(name: &'static str, since: &mut Instant) {
    let now = Instant::now();
    add(name, (now - std::mem::replace(since, now)).as_micros() as u64);
}
fn second() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs()
}
pub fn line(text: String) {
    let Some(dir) = &*DIR else { return };
    let file = std::fs::File::options().append(true).create(true).open(format!("{dir}/trace"));
    file.unwrap().write_all(format!("{} {text}\n", second()).as_bytes()).unwrap();
}
pub fn dump(who: impl FnOnce() -> String) {
    if DIR.is_none() {
        return;
    }
    let mut counts = COUNTS.lock().unwrap();
    if std::mem::replace(&mut counts.0, second()) != counts.0 {
        let all = std::mem::take(&mut counts.1);
        line(who() + &String::from_iter(all.iter().map(|(k, v)| format!(" {k}={v}"))));
    }
}
