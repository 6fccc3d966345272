//! Spare names, for files whose inodes are damaged.
//!
//! The kernel refuses every use of such a name, even removing it, until the file system is checked. So
//! the file goes on as `NAME.spare1`, and if that is damaged too as `NAME.spare2`. The highest counts.
//!
//! Invariant: a name moves on only when its file is written, replaced or removed. Until then a read
//! fails, so that a log which cannot be read is never taken for one that is missing.
//!
//! So a spare file is newer than the one that it hides. A spare folder begins empty, though. Once the
//! check has mended the earlier folder, the next start merges that into it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::{fs, io};

use parking_lot::Mutex;
use tracing::warn;

const SPARE: &str = ".spare";

/// Where the names of a data directory are.
pub struct Names {
    root: PathBuf,
    /// The number of each name that has moved on.
    spares: Mutex<BTreeMap<String, u32>>,
}

/// What a name should be.
#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    File,
    Directory,
}

impl Names {
    pub fn new(root: PathBuf) -> Self {
        Self { root, spares: Mutex::default() }
    }

    /// Notes the spare names that are in use in a directory.
    pub fn find_spares(&self, dir: &str) -> io::Result<()> {
        for entry in fs::read_dir(self.path(dir))? {
            if let (name, number @ 1..) = parse(&entry?.file_name().to_string_lossy()) {
                let mut spares = self.spares.lock();
                let highest = spares.entry(join(dir, name)).or_default();
                *highest = number.max(*highest);
            }
        }
        Ok(())
    }

    /// Takes over the files of the folders from which a folder has moved on, and removes those folders.
    /// The newest comes first, and an error stops it there, so that no stale file stands for a newer one.
    pub fn merge_earlier(&self, dir: &str) -> io::Result<()> {
        let folders = entries(&self.root)?.remove(dir).unwrap_or_default();
        let mut earlier = folders.iter().filter(|(number, _)| *number < self.number(dir));
        earlier.try_for_each(|(_, folder)| self.merge(folder, dir))
    }

    /// No file is removed until it, or a newer one, has a durable name in `dir`. So after a power loss
    /// this can begin again. A file that gives an error stays where it is.
    fn merge(&self, earlier: &Path, dir: &str) -> io::Result<()> {
        let (mut spent, mut result) = (Vec::new(), Ok(()));
        for (name, files) in entries(earlier)? {
            let to = self.path(&join(dir, &name));
            match fs::hard_link(&files[0].1, &to) {
                Err(error) if !to.is_file() => result = Err(error),
                _ => spent.extend(files),
            }
        }
        File::open(&self.root)?.sync_all()?;
        File::open(self.path(dir))?.sync_all()?;
        for (_, file) in spent {
            result = result.and(fs::remove_file(file));
        }
        result.and_then(|()| fs::remove_dir(earlier))
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.numbered(name, self.number(name))
    }

    /// The name for which an entry of a directory stands, unless that has moved on from it.
    pub fn name_of<'a>(&self, dir: &str, entry: &'a str) -> Option<&'a str> {
        let (name, number) = parse(entry);
        (self.number(&join(dir, name)) == number).then_some(name)
    }

    /// Does something that writes, replaces or removes a name. If the name is damaged, it moves on.
    pub fn change<T>(
        &self,
        name: &str,
        kind: Kind,
        change: impl Fn(&Path) -> io::Result<T>,
    ) -> io::Result<T> {
        let number = self.number(name);
        let path = self.numbered(name, number);
        change(&path).or_else(|error| {
            let Some(next) = number.checked_add(1).filter(|_| is_damaged(&path, kind)) else {
                return Err(error);
            };
            let done = change(&self.numbered(name, next))?;
            self.spares.lock().insert(name.to_owned(), next);
            warn!(path = %path.display(), %error, "a name cannot be used, so a spare one is; check the file system");
            Ok(done)
        })
    }

    fn number(&self, name: &str) -> u32 {
        self.spares.lock().get(name).copied().unwrap_or(0)
    }

    fn numbered(&self, name: &str, number: u32) -> PathBuf {
        let (dir, file) = match name.rsplit_once('/') {
            Some((dir, file)) => (self.path(dir), file),
            None => (self.root.clone(), name),
        };
        if number == 0 { dir.join(file) } else { dir.join(format!("{file}{SPARE}{number}")) }
    }
}

/// The entries of a directory by the names for which they stand, with the highest number first.
fn entries(dir: &Path) -> io::Result<BTreeMap<String, Vec<(u32, PathBuf)>>> {
    let mut names = BTreeMap::<_, Vec<_>>::new();
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        let file_name = entry.file_name().to_string_lossy().into_owned();
        let (name, number) = parse(&file_name);
        names.entry(name.to_owned()).or_default().push((number, entry.path()));
    }
    names.values_mut().for_each(|files| files.sort_by_key(|(number, _)| Reverse(*number)));
    Ok(names)
}

fn parse(entry: &str) -> (&str, u32) {
    let spare = entry.rsplit_once(SPARE);
    spare.and_then(|(name, number)| Some((name, number.parse().ok()?))).unwrap_or((entry, 0))
}

fn join(dir: &str, name: &str) -> String {
    if dir.is_empty() { name.to_owned() } else { format!("{dir}/{name}") }
}

/// Whether the inode is of the wrong kind, or the file system calls it corrupt. Any other error may
/// pass, and a file that was given up for it would come back.
fn is_damaged(path: &Path, kind: Kind) -> bool {
    match fs::metadata(path) {
        Ok(found) => found.is_dir() != (kind == Kind::Directory),
        Err(error) => is_corruption(&error),
    }
}

#[cfg(target_os = "linux")]
pub fn is_corruption(error: &io::Error) -> bool {
    use rustix::io::Errno;
    matches!(Errno::from_io_error(error), Some(Errno::UCLEAN | Errno::BADMSG))
}

#[cfg(not(target_os = "linux"))]
pub fn is_corruption(_: &io::Error) -> bool {
    false
}
