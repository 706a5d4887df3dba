//! Folders that are found among backups, and are not the series' own sound ones.

use std::fs;
use std::os::unix::fs::symlink;

use ledgerline_cluster::Plan;
use ledgerline_storage::{Backup, BackupError};

use super::{check, restore, rot_file, series, take, text};
use crate::common::{TestCluster, assert_fails_with, files_in, printed_by, replica};

#[test]
fn another_replicas_backup_is_never_taken_for_the_newest_of_a_series_or_for_a_data_folder() {
    let (mut cluster, owner) = (TestCluster::start(&Plan::default()), replica(0, 0));
    let (data, series) = (cluster.data_dir(owner), series(&cluster, owner));
    let [own, foreign] = [owner, replica(0, 1)].map(|it| {
        cluster.wait_until_sealed();
        take(&cluster, it).path
    });
    cluster.kill_all().unwrap();
    let stray = series.join("fetched");
    fs::rename(foreign, &stray).unwrap();
    assert_eq!(Backup::open(&series).unwrap().path(), own);

    fs::rename(own, series.join("monday")).unwrap();
    assert!(matches!(Backup::open(&series), Err(BackupError::Mixed(_))));
    Backup::take(&data, &series).unwrap();
    assert_eq!(Backup::open(&series).unwrap().owner().unwrap().replica, owner);

    // A child's folder has such a link, and a restored parent's has an inventory.
    symlink(stray, data.join("parent")).unwrap();
    assert_eq!(Backup::open(&data).unwrap().path(), data);
    fs::remove_dir_all(data.join("store")).unwrap();
    assert!(matches!(Backup::open(&data), Err(BackupError::Missing(_))));
}

#[test]
fn a_renamed_backup_that_is_damaged_is_named_and_fails_the_check_of_its_series() {
    let (cluster, owner) = (TestCluster::start(&Plan::default()), replica(0, 0));
    let series = series(&cluster, owner);
    let [older, mut newer] = [(); 2].map(|()| {
        cluster.wait_until_sealed();
        take(&cluster, owner).path
    });
    let mut files = files_in(&newer.join("store")).into_iter();
    rot_file(&files.find(|it| text(it).contains("/MANIFEST-")).unwrap());
    for name in ["monday", "0"] {
        fs::rename(&newer, series.join(name)).unwrap();
        newer = series.join(name);
        let complaint = format!("{} is damaged", newer.display());
        assert_fails_with(&check(&cluster, &series, &[]), &complaint);
        let restored = restore(&series, &cluster.dir().join(name));
        assert!(printed_by(&restored).contains(text(&older)));
        assert!(String::from_utf8_lossy(&restored.stderr).contains(&complaint));
    }
    printed_by(&check(&cluster, &older, &[]));
}
