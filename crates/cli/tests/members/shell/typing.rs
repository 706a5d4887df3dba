//! What people type and save gets the clean input's result, or a message that names the cause.

use std::fs;

use ledgerline_cluster::Plan;
use ledgerline_protocol::{Charter, MemberId, Timing};

use super::Desk;

#[test]
fn a_byte_order_mark_and_a_partial_timing_are_read() {
    let desk = Desk::new(&Plan::new(1, 8));
    let files = [desk.cluster.charter_path(), desk.cluster.member_key_path(MemberId(0))];
    for (name, path) in ["charter", "key"].into_iter().zip(files) {
        desk.write(
            name,
            format!("\u{feff}{}", fs::read_to_string(path).unwrap().replace('\n', "\r\n")),
        );
    }
    desk.said("put rec/r0/g/a b --charter charter --key key");

    let replicas = Vec::from_iter((1..=6).map(|port| format!("127.0.0.1:{port}")));
    let shard = format!("[[shards]]\nregion = 'r0'\nreplicas = {replicas:?}");
    desk.write("hosts", format!("\u{feff}members = 8\n[timing]\nskew_ms = 99\n{shard}"));
    desk.said("dev --topology hosts --dir fleet");
    let charter = Charter::from_toml(&fs::read_to_string(desk.file("fleet/charter.toml")).unwrap());
    assert_eq!(*charter.unwrap().timing(), Timing { skew_ms: 99, ..Timing::default() });
}
