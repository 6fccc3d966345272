//! The protocol's shape: no cycles among the modules of its crates.
#![cfg(test)]

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

/// Each source file's path within `src`, and its code without comments or unit tests.
fn sources(package: &str) -> Vec<(PathBuf, String)> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).with_file_name(package).join("src");
    let (mut folders, mut files) = (vec![root.clone()], Vec::new());
    while let Some(folder) = folders.pop() {
        for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
            if ["tests", "fixtures", "lib"].iter().any(|name| path.file_stem().unwrap() == *name) {
                continue;
            } else if path.is_dir() {
                folders.push(path);
                continue;
            }
            let text = fs::read_to_string(&path).unwrap();
            let code = text.split("#[cfg(test)]\nmod tests {").next().unwrap().lines();
            let code: Vec<_> = code.filter(|line| !line.trim_start().starts_with("//")).collect();
            files.push((path.strip_prefix(&root).unwrap().to_owned(), code.join("\n")));
        }
    }
    files
}

fn first_word(text: &str) -> String {
    text.chars().take_while(|&c| c.is_alphanumeric() || c == '_').collect()
}

fn module_of(path: &Path) -> String {
    first_word(path.to_str().unwrap())
}

#[test]
fn no_modules_use_each_other_in_a_circle() {
    ["rhizome-wire", "rhizome-multicast", "rhizome-mesh"].into_iter().for_each(assert_no_cycle);
}

fn assert_no_cycle(package: &str) {
    let mut uses = BTreeMap::<String, BTreeSet<String>>::new();
    for (path, code) in sources(package) {
        let used = code.split("crate::").skip(1).map(first_word);
        uses.entry(module_of(&path)).or_default().extend(used.filter(|it| *it != module_of(&path)));
    }
    // The root lends its own names to the modules of the crates below.
    let lent =
        ["config", "congestion", "neighbourhood", "neighbours", "score", "slot", "time", "trees"];
    uses.values_mut().for_each(|used| used.retain(|name| !lent.contains(&name.as_str())));
    for (module, used) in &uses {
        let unknown: Vec<_> = used.iter().filter(|it| !uses.contains_key(*it)).collect();
        assert!(unknown.is_empty(), "{module} imports {unknown:?} by the crate's root");
    }
    while let Some(lowest) = uses.iter().find(|(_, used)| used.is_empty()).map(|it| it.0.clone()) {
        uses.remove(&lowest);
        uses.values_mut().for_each(|used| used.retain(|it| *it != lowest));
    }
    assert!(uses.is_empty(), "there is a cycle among {uses:#?}");
}
