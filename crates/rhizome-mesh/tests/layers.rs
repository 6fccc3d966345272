//! The code's shape: no cycles among the modules of the protocol, or among the files of a crate.
//!
//! A file uses another if it names something that the other defines, by whichever re-export. Comments and unit tests
//! do not count.
#![cfg(test)]

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

/// The crates whose files still form a cycle.
const TANGLED: &[&str] = &["rhizome", "rhizome-codec", "rhizome-lab", "rhizome-multicast"];

/// A path from the crate's root, such as `["trees", "size"]`.
type Name = Vec<String>;
/// What each module uses.
type Uses = BTreeMap<Name, BTreeSet<Name>>;

#[test]
fn no_modules_use_each_other_in_a_circle() {
    for package in ["wire", "congestion", "neighbours", "multicast", "mesh"] {
        let mut of_folders = Uses::new();
        for (file, used) in Sources::of(&format!("rhizome-{package}")).uses() {
            let top = |name: &Name| name.first().into_iter().cloned().collect::<Name>();
            let others = used.iter().map(top).filter(|other| *other != top(&file));
            of_folders.entry(top(&file)).or_default().extend(others);
        }
        assert_eq!(cycles(&of_folders), "", "in {package}");
    }
}

#[test]
fn no_files_use_each_other_in_a_circle() {
    let mut faults = String::new();
    for entry in fs::read_dir(crates()).unwrap() {
        let package = entry.unwrap().file_name().into_string().unwrap();
        let cycles = cycles(&Sources::of(&package).uses());
        match (TANGLED.contains(&&*package), cycles.is_empty()) {
            (false, false) => faults += &format!("{package} has a cycle:\n{cycles}"),
            (true, true) => {
                faults += &format!("{package} has no cycle left: take it out of TANGLED\n")
            }
            _ => {}
        }
    }
    assert!(faults.is_empty(), "{faults}");
}

fn crates() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("..")
}

/// A line for each module on a cycle, with those of its uses that lead back to it.
fn cycles(uses: &Uses) -> String {
    let reaches = |from: &Name, to: &Name| {
        let (mut seen, mut next) = (BTreeSet::new(), vec![from]);
        while let Some(module) = next.pop() {
            next.extend(uses[module].iter().filter(|&used| seen.insert(used)));
        }
        seen.contains(to)
    };
    let lines = uses.iter().filter_map(|(module, used)| {
        let back = used.iter().filter(|used| reaches(used, module)).map(|used| used.join("::"));
        let back = Vec::from_iter(back).join(", ");
        (!back.is_empty()).then(|| format!("  {} uses {back}\n", module.join("::")))
    });
    lines.collect()
}

/// The code of each file of a crate, by its module's name.
struct Sources(BTreeMap<Name, String>);

impl Sources {
    fn of(package: &str) -> Sources {
        let mut folders = vec![(crates().join(package).join("src"), Name::new())];
        let mut files = BTreeMap::<Name, String>::new();
        while let Some((folder, parent)) = folders.pop() {
            for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
                let name = match path.file_stem().unwrap().to_str().unwrap() {
                    "tests" | "fixtures" => continue,
                    "lib" | "main" | "mod" => parent.clone(),
                    stem => [&parent[..], &[stem.to_owned()]].concat(),
                };
                if path.is_dir() {
                    folders.push((path, name));
                } else if path.extension().is_some_and(|extension| extension == "rs") {
                    let text = fs::read_to_string(&path).unwrap();
                    let lines = text.lines().take_while(|&line| line != "mod tests {");
                    let code = lines.filter(|line| !line.trim_start().starts_with("//"));
                    files.entry(name).or_default().extend(code.flat_map(|line| [line, " "]));
                }
            }
        }
        Sources(files)
    }

    /// A file is a part of the modules around it, so it may use what those define themselves.
    fn uses(&self) -> Uses {
        let uses = self.0.iter().map(|(file, code)| {
            let used = paths(code).into_iter().filter_map(|path| self.home(file, &path));
            (file.clone(), used.filter(|home| !file.starts_with(home)).collect())
        });
        uses.collect()
    }

    /// The file that defines what a path in the file `from` names, if that is in this crate.
    fn home(&self, from: &Name, path: &[String]) -> Option<Name> {
        let child = |module: &Name, word: &String| {
            let child = [&module[..], std::slice::from_ref(word)].concat();
            self.0.contains_key(&child).then_some(child)
        };
        let mut module = from.clone();
        for (index, word) in path.iter().enumerate() {
            match (word.as_str(), child(&module, word)) {
                ("crate", _) => module.clear(),
                ("super", _) => _ = module.pop(),
                ("self", _) => {}
                (_, Some(child)) => module = child,
                _ if index == 0 => return None,
                _ => {
                    let statements = self.0[&module].split("use ").skip(1);
                    let mut imports =
                        statements.flat_map(|rest| paths(rest.split(';').next().unwrap()));
                    return match imports.find(|import| import.last() == Some(word)) {
                        Some(import) => self.home(&module, &import),
                        None => Some(module),
                    };
                }
            }
        }
        Some(module)
    }
}

/// Every path of two or more words in some code. `a::{b, c::d}` gives `a::b` and `a::c::d`.
fn paths(code: &str) -> Vec<Name> {
    let is_sign = |c: char| !c.is_alphanumeric() && c != '_' && c != ':';
    let (mut paths, mut prefixes) = (Vec::new(), Vec::<Name>::new());
    for token in code.split_inclusive(is_sign) {
        let text = token.trim_end_matches(is_sign);
        let mut path = prefixes.last().cloned().unwrap_or_default();
        path.extend(text.split_terminator("::").map(str::to_owned));
        if token.ends_with("::{") {
            prefixes.push(path);
        } else if !text.is_empty() && path.len() > 1 {
            paths.push(path);
        }
        if token.ends_with('}') {
            prefixes.pop();
        }
    }
    paths
}
