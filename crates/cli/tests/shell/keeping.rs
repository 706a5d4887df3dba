//! The files that a member keeps: proofs, exports, keys and a feed's cursor.

use std::fs;
use std::process::Command;

use ledgerline_cluster::Plan;

use crate::Desk;
use crate::common::assert_fails_with;
use crate::common::tools::succeed;

#[test]
fn a_receipt_is_not_replaced_by_a_weaker_proof() {
    let desk = Desk::new(&Plan::default());
    let put = "put rec/r0/g/1 x --idempotency-key once --keep it";
    desk.said(put);
    desk.said("receipt --proof it.proof --keep it");
    let receipt = fs::read(desk.file("it.proof")).unwrap();
    for words in [put, "outcome --proof it.proof --keep it"] {
        desk.said(words);
        assert!(fs::read(desk.file("it.proof")).unwrap() == receipt, "{words}");
    }

    let mut damaged = receipt;
    let in_a_signature = damaged.len() / 2;
    damaged[in_a_signature] ^= 1;
    desk.write("it.proof", damaged);
    desk.said("receipt --record rec/r0/g/1 --keep it");
    desk.said("verify it.proof --parts it.parts --receipt");
}

#[test]
fn a_kept_file_is_replaced_only_by_one_that_is_on_disk() {
    let desk = Desk::new(&Plan::default());
    compile_disk(&desk, include_str!("unsynced.c"));
    for (words, file) in [
        ("put rec/r0/g/1 x --keep it", "it.proof"),
        ("watch rec --from oldest --once --cursor place", "place"),
    ] {
        desk.said(words);
        let before = fs::read(desk.file(file)).unwrap();
        let output = desk.command(words).env("LD_PRELOAD", desk.file("unsynced.so")).output();
        assert_fails_with(&output.unwrap(), &format!("cannot write {file}"));
        assert!(fs::read(desk.file(file)).unwrap() == before, "{words}");
    }
}

#[test]
fn no_file_is_said_to_be_written_until_its_name_is_on_disk() {
    let desk = Desk::new(&Plan::default());
    compile_disk(&desk, include_str!("unsynced_names.c"));
    desk.said("put rec/r0/g/1 x");
    for (words, failure) in [
        ("export rec/r0/g --out copy", "cannot write copy"),
        ("x12 remit paid.835", "cannot write paid.835"),
        ("keygen new.key", "cannot make new.key"),
    ] {
        let output = desk.command(words).env("LD_PRELOAD", desk.file("unsynced.so")).output();
        assert_fails_with(&output.unwrap(), failure);
    }
    desk.said("x12 remit /dev/null");
    desk.said("x12 remit /dev/stdout");
}

fn compile_disk(desk: &Desk, source: &str) {
    desk.write("unsynced.c", source);
    let flags = ["-shared", "-fPIC", "-o", "unsynced.so", "unsynced.c"];
    succeed(Command::new("cc").args(flags).current_dir(&desk.folder));
}
