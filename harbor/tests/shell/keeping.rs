//! A remittance, like any file that a command writes, is on disk before it is said to be.

use std::os::unix::fs::MetadataExt;

use super::Desk;
use crate::common::assert_fails_with;
use crate::common::shell::{GATEWAY, compile_disk};
use crate::exchange::harbor_plan;

#[test]
fn no_file_is_said_to_be_written_until_its_name_is_on_disk() {
    let desk = Desk::new(&harbor_plan(1, 8));
    compile_disk(&desk, include_str!("unsynced_names.c"));
    desk.said("put rec/r0/g/1 x");
    for (words, failure) in [
        ("export rec/r0/g --out copy", "cannot write copy"),
        ("x12 remit paid.835", "cannot write paid.835"),
        (&format!("{GATEWAY} new.log"), "cannot write the access log"),
        ("keygen new.key", "cannot make new.key"),
        ("watch rec --once --cursor place", "cannot write place"),
    ] {
        let output = desk.command(words).env("LD_PRELOAD", desk.file("unsynced.so")).output();
        assert_fails_with(&output.unwrap(), failure);
    }
    desk.said("x12 remit /dev/null");
    desk.said("x12 remit /dev/stdout");
}

#[test]
fn a_new_remittance_is_private_since_it_names_patients() {
    let desk = Desk::new(&harbor_plan(1, 8));
    desk.said("x12 remit paid.835");
    assert_eq!(desk.file("paid.835").metadata().unwrap().mode() & 0o777, 0o600);
}
