//! The files that a member keeps: proofs, exports, keys and a feed's cursor.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown, symlink};
use std::process::{Command, Output};

use ledgerline_cluster::Plan;

use super::Desk;
use crate::common::shell::{GATEWAY, compile_disk};
use crate::common::tools::succeed;
use crate::common::{BINARY, assert_fails_with};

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
    for (words, file, code) in [
        ("put rec/r0/g/1 x --keep it", "it.proof", 7),
        ("watch rec --from oldest --once --cursor place", "place", 1),
    ] {
        desk.said(words);
        let before = fs::read(desk.file(file)).unwrap();
        let output = desk.command(words).env("LD_PRELOAD", desk.file("unsynced.so")).output();
        let Output { status, stderr, .. } = output.unwrap();
        let said = String::from_utf8_lossy(&stderr);
        assert_eq!(status.code(), Some(code), "{said}");
        assert!(said.contains(&format!("cannot write {file}")), "{said}");
        assert!(fs::read(desk.file(file)).unwrap() == before, "{words}");
    }

    // Nor does a gateway take such a disk for its log.
    desk.write("access.log", "{}\n");
    let mut gateway = desk.command(&format!("{GATEWAY} access.log"));
    let output = gateway.env("LD_PRELOAD", desk.file("unsynced.so")).output();
    assert_fails_with(&output.unwrap(), "cannot write the access log");
}

#[test]
fn the_changes_of_a_page_share_the_syncs_of_their_cursor() {
    let desk = Desk::new(&Plan::default());
    compile_disk(&desk, include_str!("syncs.c"));
    let puts = Vec::from_iter((0..900).map(|it| format!("put rec/r0/g/{it} x")));
    desk.said(&format!("txn {}", puts.join(" ")));
    let words = "watch rec --from oldest --once --cursor place";
    let output = desk.command(words).env("LD_PRELOAD", desk.file("unsynced.so")).output().unwrap();
    assert_eq!(String::from_utf8(output.stdout).unwrap().lines().count(), 900);
    // Two for the name of the file, and one each for its first place, the page, and its last place.
    assert_eq!(fs::read(desk.file("syncs")).unwrap().len(), 5);
    assert_eq!(desk.said(words), "");
}

/// A service reads the charter as a user of its own, and root may have any umask.
#[test]
fn a_file_that_is_replaced_can_be_read_by_just_those_who_could_before() {
    let desk = Desk::new(&Plan::default());
    fs::copy(desk.cluster.charter_path(), desk.file("charter.toml")).unwrap();
    desk.write("it.parts", "");
    desk.write("copy", "");
    for (umask, words, file, mode) in [
        ("077", "charter fetch", "charter.toml", 0o644),
        ("022", "put rec/r0/g/1 x --keep it", "it.parts", 0o600),
        ("022", "export rec/r0/g --out copy", "copy", 0o640),
    ] {
        fs::set_permissions(desk.file(file), Permissions::from_mode(mode)).unwrap();
        let flags = "--charter charter.toml --key cluster/keys/m0.key --timeout 120s";
        let script = format!("umask {umask}; {BINARY} {words} {flags}");
        succeed(Command::new("sh").args(["-c", &script]).current_dir(&desk.folder));
        assert_eq!(fs::metadata(desk.file(file)).unwrap().permissions().mode() & 0o777, mode);
    }
}

/// A service may read the charter through its group. Only root can give a file away.
#[test]
fn it_keeps_its_owners_too_and_owes_nothing_to_a_draft_that_was_left() {
    let desk = Desk::new(&Plan::default());
    let file = desk.file("charter.toml");
    fs::copy(desk.cluster.charter_path(), &file).unwrap();
    let _ = chown(&file, Some(4_321), Some(4_322));
    let owners = || fs::metadata(&file).map(|it| (it.uid(), it.gid())).unwrap();
    let before = owners();
    desk.write("draft", "left");
    fs::set_permissions(desk.file("draft"), Permissions::from_mode(0o444)).unwrap();
    fs::hard_link(desk.file("draft"), desk.file("charter.toml.new")).unwrap();
    desk.said("charter fetch --charter charter.toml --key cluster/keys/m0.key");
    assert_eq!((owners(), fs::read(desk.file("draft")).unwrap() == b"left"), (before, true));
}

/// As root, `--out /dev/stdout` would put a plain file in the place of that link, for every program.
#[test]
fn a_link_is_not_replaced_by_a_file() {
    let desk = Desk::new(&Plan::default());
    fs::copy(desk.cluster.charter_path(), desk.file("charter.toml")).unwrap();
    symlink("charter.toml", desk.file("link")).unwrap();
    for words in ["export rec/r0/g --out link", "charter fetch --charter link"] {
        desk.fails(&format!("{words} --key cluster/keys/m0.key"), 1, "name a plain file");
        assert!(desk.file("link").is_symlink(), "{words}");
    }
}

/// With one name for all drafts, a command could remove another's, or put it in place while it was empty.
#[test]
fn commands_that_replace_one_file_at_once_leave_each_others_drafts_alone() {
    let desk = Desk::new(&Plan::default());
    fs::copy(desk.cluster.charter_path(), desk.file("charter.toml")).unwrap();
    desk.write("charter.toml.new", "another's");
    let fetch = || desk.said("charter fetch --charter charter.toml --key cluster/keys/m0.key");
    std::thread::scope(|scope| (0..8).for_each(|_| drop(scope.spawn(fetch))));
    assert_eq!(fs::read_to_string(desk.file("charter.toml.new")).unwrap(), "another's");
}
