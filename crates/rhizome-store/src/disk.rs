//! The few file operations that the store needs, so that a test can supply a disk that fails.

use std::collections::BTreeMap;
use std::fs::{self, File, OpenOptions, TryLockError};
use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::slice;
use std::time::Duration;

use parking_lot::Mutex;
use tracing::warn;

use super::lookup::{Lookup, unreadable};
use super::spare_names::{Kind, Names};
use super::{BLOCKS, EVIDENCE, OpenError};

pub const LOG: &str = "deliveries.log";

pub const MIRROR: &str = "deliveries.mirror";

/// Ends the name of a file that is to replace another.
pub const NEW: &str = ".new";
/// A direct write waits for the device, so the small last ones of a block are left to its sync.
const LEAST_DIRECT: usize = 512 << 10;

/// A data directory. Names are relative to it, and `""` is the directory itself.
///
/// After a power loss, only what was synced is sure to be there: a file's contents by
/// [`Writable::sync`], and its name by [`Disk::sync_dir`].
pub trait Disk: Send + Sync {
    /// Opens a file for writing and leaves its contents alone. It is created if it is missing.
    fn open(&self, name: &str) -> io::Result<Box<dyn Writable>>;
    /// These parts of a file, one after another, each cut short where the file ends.
    fn read_parts(&self, name: &str, parts: &[Range<usize>]) -> io::Result<Vec<u8>>;
    /// The names in a directory, each with the length of its file, or 0 if that cannot be read.
    fn list(&self, dir: &str) -> io::Result<Vec<(String, u64)>>;
    /// Gives a file another name in the same directory, replacing any file of that name at once.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Removes a file. One that is missing is no error.
    fn remove(&self, name: &str) -> io::Result<()>;
    /// Makes the names in a directory durable.
    fn sync_dir(&self, dir: &str) -> io::Result<()>;

    /// Whether the store may sync on threads of its own, so that the waits overlap. A disk that
    /// needs its operations in a repeatable order says no.
    fn allows_threads(&self) -> bool {
        true
    }

    /// Waits before a failed read is repeated.
    fn pause(&self, duration: Duration) {
        std::thread::sleep(duration);
    }

    /// Drops a synced file from the system's cache, so that the next read meets the device. This is only advice.
    fn uncache(&self, _name: &str) {}

    /// How many more bytes the disk can take, if it tells.
    fn free_bytes(&self) -> Option<u64> {
        None
    }

    /// How many more files it can take, if it tells.
    fn free_files(&self) -> Option<u64> {
        None
    }

    /// How long ago a file was last written, if the disk tells.
    fn age(&self, _name: &str) -> Option<Duration> {
        None
    }

    /// The first `most` bytes of a file, or all if it has fewer.
    fn read(&self, name: &str, most: usize) -> io::Result<Vec<u8>> {
        self.read_parts(name, slice::from_ref(&(0..most)))
    }

    /// Replaces a file with one that holds `bytes`, so that a power loss leaves one or the other.
    /// The new one is certain only once its directory is synced.
    fn replace(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let new = format!("{name}{NEW}");
        self.remove(&new)?;
        let file = self.open(&new)?;
        let replaced = file.write_at(0, bytes).and_then(|()| file.sync());
        // A part of the file would use up what space a full disk has left.
        replaced.and_then(|()| self.rename(&new, name)).inspect_err(|_| drop(self.remove(&new)))
    }
}

/// Repeats a start's lookup for a second and a half while it shows nothing, since the disk's trouble may pass.
pub fn patiently<T>(disk: &dyn Disk, look_up: impl Fn() -> Lookup<T>) -> Lookup<T> {
    for pause_ms in [100, 200, 400, 800] {
        match look_up() {
            Lookup::Unknown(_) => disk.pause(Duration::from_millis(pause_ms)),
            known => return known,
        }
    }
    look_up()
}

/// Whether a write failed for lack of space.
pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// The same error, for another caller.
pub fn copy_of(error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), error.to_string())
}

/// An open file.
pub trait Writable: Send + Sync {
    /// Writes all of `bytes`, growing the file if needed.
    fn write_at(&self, offset: usize, bytes: &[u8]) -> io::Result<()>;
    /// Makes the contents durable. It fails if the file no longer has the name by which it was opened.
    /// After an error, what was written since the last sync may be gone.
    fn sync(&self) -> io::Result<()>;

    /// Writes these parts one after another.
    fn write_parts_at(&self, offset: usize, parts: &[&[u8]]) -> io::Result<Written> {
        write_each(self, offset, parts.iter().copied())
    }
}

/// How far a write has got. Either way it is not durable until it is synced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Written {
    /// The next sync will have to write it all.
    ToCache,
    /// That sync has little left to do.
    ToDevice,
}

/// A directory of the real file system.
pub struct Directory {
    names: Names,
    /// A lost folder has been made again, and its name may not be durable yet.
    has_unsynced_folder: Mutex<bool>,
    /// The log's files as this process found or wrote them. They stay open, so that no other file gets their inodes.
    logs: Mutex<BTreeMap<&'static str, File>>,
}

impl Directory {
    /// A directory that is only to be read, and that a node may be running on.
    pub fn unlocked(root: &Path) -> Self {
        let names = Names::new(root.into());
        // A directory that cannot be listed gives its error when a file is read.
        let _ = names.find_spares("");
        Self::with(names)
    }

    fn with(names: Names) -> Self {
        let (has_unsynced_folder, logs) = Default::default();
        Self { names, has_unsynced_folder, logs }
    }

    /// Creates the directory if it is missing, and locks it for as long as the returned file is open.
    pub fn lock(root: &Path) -> Result<(Self, File), OpenError> {
        let root = std::path::absolute(root)?;
        fs::create_dir_all(&root)?;
        let lock = File::open(&root)?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => OpenError::Locked,
            TryLockError::Error(error) => error.into(),
        })?;
        let names = Names::new(root.clone());
        names.find_spares("")?;
        for dir in [BLOCKS, EVIDENCE] {
            names.change(dir, Kind::Directory, |path| fs::create_dir_all(path))?;
            names.find_spares(dir).map_err(|error| unreadable(dir, &error))?;
            if let Err(error) = names.merge_earlier(dir) {
                warn!(dir, %error, "files may be left in an earlier folder; check the file system");
            }
        }
        // The log comes later, so without it an earlier start may have ended just here.
        if !names.path(LOG).exists() {
            root.ancestors().skip(1).try_for_each(sync_parent)?;
        }
        let logs = [LOG, MIRROR].into_iter();
        let logs = logs.filter_map(|name| Some((name, File::open(names.path(name)).ok()?)));
        let logs = Mutex::new(logs.collect());
        Ok((Self { logs, ..Self::with(names) }, lock))
    }

    /// Fails if neither of the log's files is in the directory any longer, as after `rm`, a lazy unmount or a swap
    /// for a copy. Whatever is there now is not this process's to write.
    fn check_log(&self, logs: &BTreeMap<&str, File>) -> io::Result<()> {
        let has_gone = |(name, file): (&&str, _)| !is_at(file, &self.names.path(name));
        if !logs.is_empty() && logs.iter().all(has_gone) {
            return Err(io::Error::other(
                "the log was removed or replaced under the running node; restart it",
            ));
        }
        Ok(())
    }

    /// Makes the folder of a file again if it is missing. The data directory itself is never made again,
    /// since the log has gone with it.
    fn restore_folder_of(&self, name: &str) {
        let Some((folder, _)) = name.split_once('/') else { return };
        let mut has_unsynced_folder = self.has_unsynced_folder.lock();
        if fs::create_dir(self.names.path(folder)).is_ok() {
            warn!(folder, "a folder of the data directory was lost, and has been made again");
            *has_unsynced_folder = true;
        }
    }
}

/// Whether a path leads to an open file. It is taken to, unless the file system says otherwise.
fn is_at(file: &File, path: &Path) -> bool {
    match (file.metadata(), fs::metadata(path)) {
        (Ok(open), Ok(named)) => (open.dev(), open.ino()) == (named.dev(), named.ino()),
        (_, named) => !named.is_err_and(|error| error.kind() == io::ErrorKind::NotFound),
    }
}

/// Syncs a directory above the data directory. The node has made no name in one that it may not
/// open, or whose file system takes no syncs.
fn sync_parent(dir: &Path) -> io::Result<()> {
    use io::ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem, Unsupported};
    File::open(dir).and_then(|dir| dir.sync_all()).or_else(|error| match error.kind() {
        PermissionDenied | ReadOnlyFilesystem | InvalidInput | Unsupported => Ok(()),
        _ => Err(error),
    })
}

impl Disk for Directory {
    fn open(&self, name: &str) -> io::Result<Box<dyn Writable>> {
        let open = |path: &Path| {
            let file = OpenOptions::new().write(true).create(true).truncate(false).open(path)?;
            Ok(OpenFile { file, path: path.into() })
        };
        let open = || self.names.change(name, Kind::File, open);
        Ok(Box::new(match open() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                self.check_log(&self.logs.lock())?;
                self.restore_folder_of(name);
                open()?
            }
            result => result?,
        }))
    }

    fn read_parts(&self, name: &str, parts: &[Range<usize>]) -> io::Result<Vec<u8>> {
        let mut file = File::open(self.names.path(name))?;
        let end = usize::try_from(file.metadata()?.len()).unwrap_or(usize::MAX);
        let len = |part: &Range<usize>| part.end.min(end).saturating_sub(part.start);
        let mut bytes = Vec::with_capacity(parts.iter().map(len).sum());
        for part in parts {
            file.seek(SeekFrom::Start(part.start as u64))?;
            (&file).take(len(part) as u64).read_to_end(&mut bytes)?;
        }
        Ok(bytes)
    }

    fn free_bytes(&self) -> Option<u64> {
        let space = rustix::fs::statvfs(self.names.path("")).ok()?;
        // Some file systems report no size at all.
        (space.f_blocks > 0).then(|| space.f_bavail.saturating_mul(space.f_frsize))
    }

    fn free_files(&self) -> Option<u64> {
        let space = rustix::fs::statvfs(self.names.path("")).ok()?;
        // Some file systems make inodes as they need them.
        (space.f_files > 0).then_some(space.f_favail)
    }

    fn age(&self, name: &str) -> Option<Duration> {
        fs::metadata(self.names.path(name)).ok()?.modified().ok()?.elapsed().ok()
    }

    #[cfg(target_os = "linux")]
    fn uncache(&self, name: &str) {
        if let Ok(file) = File::open(self.names.path(name)) {
            let _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
        }
    }

    fn list(&self, dir: &str) -> io::Result<Vec<(String, u64)>> {
        let mut files = Vec::new();
        for entry in fs::read_dir(self.names.path(dir))? {
            let entry = entry?;
            if let Some(name) = self.names.name_of(dir, &entry.file_name().to_string_lossy()) {
                files.push((name.to_owned(), entry.metadata().map_or(0, |file| file.len())));
            }
        }
        Ok(files)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let from = self.names.path(from);
        let rename = || self.names.change(to, Kind::File, |to| fs::rename(&from, to));
        let Some(log) = [LOG, MIRROR].into_iter().find(|&log| log == to) else { return rename() };
        let (file, mut logs) = (File::open(&from)?, self.logs.lock());
        self.check_log(&logs)?;
        let renamed = rename();
        // A rename that fails may have taken place.
        if renamed.is_ok() || is_at(&file, &self.names.path(log)) {
            logs.insert(log, file);
        }
        renamed
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let kind = if [BLOCKS, EVIDENCE].contains(&name) { Kind::Directory } else { Kind::File };
        self.names.change(name, kind, |path| match fs::remove_file(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        })
    }

    fn sync_dir(&self, dir: &str) -> io::Result<()> {
        self.check_log(&self.logs.lock())?;
        let sync = |dir| File::open(self.names.path(dir))?.sync_all();
        let mut has_unsynced_folder = self.has_unsynced_folder.lock();
        if *has_unsynced_folder {
            sync("")?;
            *has_unsynced_folder = false;
        }
        drop(has_unsynced_folder);
        sync(dir)
    }
}

struct OpenFile {
    file: File,
    path: PathBuf,
}

impl Writable for OpenFile {
    fn write_at(&self, offset: usize, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, offset as u64)
    }

    /// Large writes go past the system's cache, because filling its pages and writing them back
    /// costs several times the CPU. Only whole pages can, so the two ends go the usual way.
    fn write_parts_at(&self, offset: usize, parts: &[&[u8]]) -> io::Result<Written> {
        let len = parts.iter().map(|part| part.len()).sum::<usize>();
        // A cached end that shared a page with the direct write would force a write-back.
        let page = rustix::param::page_size();
        let head = offset.next_multiple_of(page) - offset;
        let pages = head..head + len.saturating_sub(head) / page * page;
        // If the direct write is refused, the ordinary one either works or gives the error to report.
        if len < LEAST_DIRECT || write_direct(&self.path, offset, parts, pages.clone()).is_err() {
            return write_each(self, offset, within(parts, 0..len));
        }
        write_each(self, offset, within(parts, 0..head))?;
        write_each(self, offset + pages.end, within(parts, pages.end..len))?;
        Ok(Written::ToDevice)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data()?;
        if !is_at(&self.file, &self.path) {
            let path = self.path.display();
            return Err(io::Error::other(format!(
                "{path} was removed or replaced while it was open"
            )));
        }
        Ok(())
    }
}

fn write_each<'a>(
    file: &(impl Writable + ?Sized),
    mut offset: usize,
    parts: impl Iterator<Item = &'a [u8]>,
) -> io::Result<Written> {
    for part in parts {
        file.write_at(offset, part)?;
        offset += part.len();
    }
    Ok(Written::ToCache)
}

/// A range of the bytes that `parts` make one after another.
fn within<'a>(parts: &[&'a [u8]], range: Range<usize>) -> impl Iterator<Item = &'a [u8]> {
    let mut end = 0;
    let cut = parts.iter().map(move |part| {
        let start = end;
        end += part.len();
        &part[range.start.clamp(start, end) - start..range.end.clamp(start, end) - start]
    });
    cut.filter(|part| !part.is_empty())
}

/// Writes the `pages` of what `parts` would put at `offset`, through memory that is aligned too.
#[cfg(target_os = "linux")]
fn write_direct(
    path: &Path,
    offset: usize,
    parts: &[&[u8]],
    pages: Range<usize>,
) -> io::Result<()> {
    use rustix::fs::{Mode, OFlags};
    /// A batch of chunks in one request, and a whole block in a few.
    const STEP: usize = 5 << 18;
    /// No device needs memory to be aligned to more.
    const PAGE: usize = 4096;

    let flags = OFlags::WRONLY | OFlags::DIRECT | OFlags::CLOEXEC;
    let file = File::from(rustix::fs::open(path, flags, Mode::empty())?);
    let mut buffer = Vec::<u8>::with_capacity(STEP + PAGE);
    let padding = buffer.as_ptr().addr().wrapping_neg() % PAGE;
    for start in pages.clone().step_by(STEP) {
        buffer.resize(padding, 0);
        within(parts, start..pages.end.min(start + STEP))
            .for_each(|part| buffer.extend_from_slice(part));
        file.write_all_at(&buffer[padding..], (offset + start) as u64)?;
    }
    Ok(())
}

#[cfg(not(target_os = "linux"))]
fn write_direct(_: &Path, _: usize, _: &[&[u8]], _: Range<usize>) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}
