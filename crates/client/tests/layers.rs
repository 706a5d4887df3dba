//! Each of the crate's modules uses only those below it, and no files of one use each other in a circle.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

/// From the top down, as in the crate's documentation. The vault is above them all.
const MODULES: [&str; 7] = ["api", "attempt", "index", "link", "control", "time.rs", "error.rs"];

fn files_of(module: &str) -> Vec<PathBuf> {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("src").join(module);
    let Ok(entries) = fs::read_dir(&path) else { return vec![path] };
    entries.map(|it| it.unwrap().path()).filter(|it| it.is_file()).collect()
}

/// The name that follows each `prefix` in a file, outside its comments and its tests.
fn named_after(prefix: &str, file: &Path) -> Vec<String> {
    let text = fs::read_to_string(file).unwrap();
    let lines = text.lines().take_while(|line| *line != "#[cfg(test)]");
    let code: String = lines.filter(|line| !line.trim_start().starts_with("//")).collect();
    code.split(prefix).skip(1).map(|path| path.split([':', ';']).next().unwrap().into()).collect()
}

#[test]
fn a_module_uses_only_those_below_it() {
    for (level, module) in MODULES.iter().enumerate() {
        for used in files_of(module).iter().flat_map(|file| named_after("crate::", file)) {
            let is_below = MODULES[level + 1..].iter().any(|it| it.trim_end_matches(".rs") == used);
            assert!(is_below, "{module} uses crate::{used}");
        }
    }
}

#[test]
fn the_files_of_a_module_form_no_circle() {
    for module in MODULES {
        let name = |file: &Path| file.file_stem().unwrap().to_str().unwrap().to_owned();
        let uses = |file: PathBuf| (name(&file), named_after("super::", &file));
        let mut left = BTreeMap::from_iter(files_of(module).into_iter().map(uses));
        while let Some(leaf) = left.keys().find(|it| left[*it].is_empty()).cloned() {
            left.remove(&leaf);
            left.values_mut().for_each(|used| used.retain(|it| *it != leaf));
        }
        assert!(left.is_empty(), "in {module}: {left:?}");
    }
}

#[test]
fn control_has_no_runtime_clock_or_chance_of_its_own() {
    for file in files_of("control") {
        for impure in ["tokio::", "rand::", "crate::time", "Instant", "SystemTime"] {
            assert!(named_after(impure, &file).is_empty(), "{file:?} uses {impure}");
        }
    }
}
