//! The source is the stack that `README.md` describes, and no files use each other in a circle.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

/// Adds the code of each module in a `folder` of `src`, without its comments or its tests.
fn read(src: &Path, folder: &Path, modules: &mut BTreeMap<PathBuf, String>) {
    for entry in fs::read_dir(src.join(folder)).unwrap() {
        let file = folder.join(entry.unwrap().file_name());
        let module = if file.ends_with("mod.rs") { folder.into() } else { file.with_extension("") };
        if ["lib", "tests", "drawn"].iter().any(|name| module.ends_with(name)) {
            continue;
        }
        if src.join(&file).is_dir() {
            read(src, &file, modules);
        } else if file.extension() == Some("rs".as_ref()) {
            let text = fs::read_to_string(src.join(file)).unwrap();
            let lines = text.lines().take_while(|it| !it.starts_with("mod ") || it.ends_with(';'));
            let code = Vec::from_iter(lines.filter(|line| !line.trim_start().starts_with("//")));
            modules.insert(module, code.join(" "));
        }
    }
}

/// Each path that the `code` names after this `prefix`. One with braces stands for one of each name in them.
fn paths<'a>(code: &'a str, prefix: &'a str) -> impl Iterator<Item = PathBuf> {
    code.split(prefix).skip(1).flat_map(|rest| {
        let end = rest.find(|it: char| !it.is_alphanumeric() && !"_:".contains(it)).unwrap();
        let path = PathBuf::from_iter(rest[..end].split_terminator("::"));
        match rest[end..].strip_prefix('{').and_then(|it| it.split('}').next()) {
            Some(names) => Vec::from_iter(names.split(',').map(|it| path.join(it.trim()))),
            None => vec![path],
        }
    })
}

/// The modules that each one names. A name that the root exports stands for the module that has it.
fn uses() -> BTreeMap<PathBuf, BTreeSet<PathBuf>> {
    let (src, mut modules) = (Path::new(env!("CARGO_MANIFEST_DIR")).join("src"), BTreeMap::new());
    read(&src, Path::new(""), &mut modules);
    let exports = Vec::from_iter(paths(include_str!("lib.rs"), "pub use "));
    let from_root = |path: PathBuf| {
        let export = exports.iter().find(|it| it.file_name() == path.iter().next());
        export.cloned().unwrap_or(path)
    };
    let of_module = |(module, code): (&PathBuf, &String)| {
        let above = paths(code, "super::").map(|it| module.with_file_name(it));
        let below = paths(code, "self::").chain(paths(code, "use ")).map(|it| module.join(it));
        let named = paths(code, "crate::").map(from_root).chain(above).chain(below);
        let used = named.filter_map(|path| {
            path.ancestors().find(|it| modules.contains_key(*it)).map(Path::to_owned)
        });
        (module.clone(), used.filter(|it| it != module).collect())
    };
    modules.iter().map(of_module).collect()
}

#[test]
fn each_folder_uses_only_those_below_it_in_the_readme() {
    let rows = include_str!("../README.md").lines().filter_map(|it| it.strip_prefix("| [`"));
    let stack = Vec::from_iter(rows.filter_map(|it| Some(it.split_once("/`](src/")?.0)));
    let depth = |module: &Path| {
        let depth = stack.iter().position(|folder| module.starts_with(folder));
        depth.unwrap_or_else(|| panic!("{module:?} is in no folder of the stack"))
    };
    for (module, used) in uses() {
        let own = depth(&module);
        let above = Vec::from_iter(used.iter().filter(|it| depth(it) < own));
        assert!(above.is_empty(), "{module:?} uses {above:?}");
    }
}

#[test]
fn no_files_use_each_other_in_a_circle() {
    let mut left = uses();
    assert!(left.values().flatten().count() > 3 * left.len(), "it has found too few uses");
    while let Some(leaf) = left.keys().find(|it| left[*it].is_empty()).cloned() {
        left.remove(&leaf);
        left.values_mut().for_each(|used| used.retain(|it| *it != leaf));
    }
    assert!(left.is_empty(), "{left:#?}");
}
