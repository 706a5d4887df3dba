//! No files of the command or of the gateway use each other in a circle.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use crate::common::files_in;

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_alphanumeric() && it != '_').filter(|it| !it.is_empty())
}

/// The code of each module but the root, without comments or tests, by its path under `src`.
fn modules(src: &Path) -> BTreeMap<PathBuf, String> {
    let read = |file: PathBuf| {
        let text = fs::read_to_string(&file).unwrap();
        let lines = text.lines().take_while(|line| *line != "mod tests {");
        let code = Vec::from_iter(lines.filter(|line| !line.trim_start().starts_with("//")));
        (file.strip_prefix(src).unwrap().with_extension(""), code.join(" "))
    };
    let is_module = |file: &PathBuf| {
        file.extension() == Some("rs".as_ref())
            && !["lib.rs", "main.rs", "tests.rs"].iter().any(|name| file.ends_with(name))
    };
    files_in(src).into_iter().filter(is_module).map(read).collect()
}

/// What each module declares or names. A name that the root exports stands for the module that has it.
fn uses(src: &Path) -> BTreeMap<PathBuf, BTreeSet<PathBuf>> {
    let (modules, root) =
        (modules(src), fs::read_to_string(src.join("lib.rs")).unwrap_or_default());
    let exporter = |name: &str| {
        let mut exports = root.lines().filter_map(|line| line.strip_prefix("pub use "));
        exports.find(|it| words(it).any(|word| word == name)).and_then(|it| words(it).next())
    };
    let step = |from: PathBuf, name: &str| match from.join(name) {
        below if modules.contains_key(&below) => below,
        _ if from == Path::new("") => exporter(name).unwrap_or_default().into(),
        _ => from,
    };
    let of_module = |(module, code): (&PathBuf, &String)| {
        let mut used =
            BTreeSet::from_iter(modules.keys().filter(|it| it.parent() == Some(module)).cloned());
        for (prefix, start) in [("crate::", Path::new("")), ("super::", module.parent().unwrap())] {
            for rest in code.split(prefix).skip(1) {
                let end =
                    rest.find(|it: char| !it.is_alphanumeric() && !"_:".contains(it)).unwrap();
                let reached = words(&rest[..end]).fold(start.to_owned(), step);
                let group = rest[end..].strip_prefix('{').and_then(|it| it.split('}').next());
                used.extend(words(group.unwrap_or_default()).map(|it| step(reached.clone(), it)));
                used.insert(reached);
            }
        }
        used.retain(|it| it != module && modules.contains_key(it));
        (module.clone(), used)
    };
    modules.iter().map(of_module).collect()
}

#[test]
fn no_files_use_each_other_in_a_circle() {
    for name in ["commands", "gateway", "../harbor/commands"] {
        let mut left =
            uses(&Path::new(env!("CARGO_MANIFEST_DIR")).with_file_name(name).join("src"));
        assert!(
            left.values().flatten().count() > left.len(),
            "it has found too few uses in {name}"
        );
        while let Some(leaf) = left.keys().find(|it| left[*it].is_empty()).cloned() {
            left.remove(&leaf);
            left.values_mut().for_each(|used| used.retain(|it| *it != leaf));
        }
        assert!(left.is_empty(), "in {name}: {left:#?}");
    }
}
