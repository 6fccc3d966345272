//! The flight recorder's way out: a copy on request, and a file after each late block.
//!
//! Invariant: there are at most [`FILES_KEPT`] files, each no larger than the recorder. No promise
//! rests on them, so they are never synced, and no other thread waits for them.

use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::{Duration, Instant, UNIX_EPOCH};
use std::{fs, io};

use rhizome_mesh::Height;
use rhizome_trace::{Recorder, Trace};
use tracing::{info, warn};

use super::clock::Clock;
use super::queue::{Closed, Queue};

const FILES_KEPT: usize = 8;
/// A file is written this long after the late block, so that it shows what followed too.
const AFTERMATH: Duration = Duration::from_secs(3);
/// The least time between two files that stay, each of which covers far longer. In between, each file replaces the one
/// before, so that a run of late blocks does not push out all earlier traces.
const SAVE_EVERY: Duration = Duration::from_secs(60);

pub struct Traces {
    recorder: Recorder,
    /// The time of day at which the mesh's clock showed zero, in microseconds.
    zero_us: OnceLock<i64>,
    directory: Option<PathBuf>,
    /// The heights of late blocks.
    late: Queue<Height>,
}

impl Traces {
    /// Without a `directory` nothing is saved.
    pub fn new(recorder: Recorder, directory: Option<PathBuf>) -> Self {
        Self { recorder, zero_us: OnceLock::new(), directory, late: Queue::default() }
    }

    /// Starts the mesh's clock, and notes the time of day by which several nodes' traces are lined up.
    pub(super) fn start_clock(&self) -> Clock {
        self.zero_us.get_or_init(|| UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64);
        Clock::start()
    }

    pub fn current(&self) -> Trace {
        self.recorder.snapshot(self.zero_us.get().copied().unwrap_or_default())
    }

    /// The recorder's contents if they cover the block at `height`, or else the newest file that
    /// does. This blocks.
    pub fn covering(&self, height: Height) -> Option<Trace> {
        let files = self.directory.iter().flat_map(|directory| files(directory).into_iter().rev());
        let saved = files.filter_map(|path| Trace::from_bytes(&fs::read(path).ok()?).ok());
        [self.current()].into_iter().chain(saved).find(|trace| trace.covers(height.0))
    }

    pub fn record_late(&self, height: Height) {
        if self.late.is_empty() {
            self.late.push(height);
        }
    }

    pub fn close(&self) {
        self.late.close(|_| true);
    }

    /// The thread that writes the files.
    pub fn run(&self) {
        let (mut lasting_from, mut interim) = (Instant::now(), None::<PathBuf>);
        while let Ok(Some(height)) = self.late.pop(None) {
            let due = Instant::now() + AFTERMATH;
            while let Some(left) = due.checked_duration_since(Instant::now())
                && !matches!(self.late.pop(Some(left)), Err(Closed))
            {}
            let Some(directory) = &self.directory else { continue };
            match save(directory, height, &self.current(), interim.as_deref()) {
                Ok(file) => {
                    info!(height = height.0, ?file, "saved the trace of a late block");
                    interim = (Instant::now() < lasting_from).then_some(file);
                    if interim.is_none() {
                        lasting_from = Instant::now() + SAVE_EVERY;
                    }
                }
                Err(error) => {
                    warn!(height = height.0, %error, "cannot save the trace of a late block")
                }
            }
        }
    }
}

/// Writes `MILLISECONDS-HEIGHT.trace`, whose name sorts by age, and removes `replaced` and the oldest files.
fn save(
    directory: &Path,
    height: Height,
    trace: &Trace,
    replaced: Option<&Path>,
) -> io::Result<PathBuf> {
    fs::create_dir_all(directory)?;
    let lasting = files(directory).into_iter().filter(|file| Some(&**file) != replaced);
    lasting.rev().skip(FILES_KEPT - 1).try_for_each(fs::remove_file)?;
    let now_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis();
    let file = directory.join(format!("{now_ms:013}-{height}.{}", Trace::EXTENSION));
    let draft = directory.join("draft");
    fs::write(&draft, trace.to_bytes())?;
    fs::rename(draft, &file)?;
    if let Some(replaced) = replaced.filter(|&replaced| replaced != file) {
        // An operator may have moved it away.
        let _ = fs::remove_file(replaced);
    }
    Ok(file)
}

/// The trace files in a directory, oldest first.
fn files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path());
    let mut files: Vec<_> = paths
        .filter(|path| path.extension().is_some_and(|extension| extension == Trace::EXTENSION))
        .collect();
    files.sort();
    files
}

#[cfg(test)]
mod tests {
    use rhizome_link::Time;
    use rhizome_trace::Stage;

    use super::*;

    #[test]
    fn each_life_saves_its_late_block_and_only_the_newest_files_stay() {
        let dir = tempfile::tempdir().unwrap();
        let start = |recorder| Traces::new(recorder, Some(dir.path().into()));
        for height in 10..22 {
            let traces = start(Recorder::new(1 << 20));
            traces.recorder.stage(Time::ZERO, height, Stage::Fetching);
            traces.record_late(Height(height));
            traces.close();
            traces.run();
        }
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), FILES_KEPT);
        let restarted = start(Recorder::default());
        let found: Vec<_> =
            (10..30).filter(|&it| restarted.covering(Height(it)).is_some()).collect();
        assert_eq!(found, Vec::from_iter(14..22));
    }

    #[test]
    fn later_late_blocks_are_saved_within_seconds_and_share_one_file() {
        let dir = tempfile::tempdir().unwrap();
        let traces = Traces::new(Recorder::new(1 << 20), Some(dir.path().into()));
        let restarted = Traces::new(Recorder::default(), Some(dir.path().into()));
        let tenths_until_saved = |height| {
            traces.recorder.stage(Time::ZERO, height, Stage::Fetching);
            traces.record_late(Height(height));
            (1..=200).find(|_| {
                std::thread::sleep(Duration::from_millis(100));
                restarted.covering(Height(height)).is_some()
            })
        };
        let tenths = std::thread::scope(|scope| {
            scope.spawn(|| traces.run());
            let tenths = Option::<Vec<_>>::from_iter((1..=3).map(tenths_until_saved));
            traces.close();
            tenths.expect("a kill would lose one")
        });
        // A busy machine may hold up one of them.
        assert!(tenths[1].min(tenths[2]) <= 40, "{tenths:?}");
        assert_eq!(files(dir.path()).len(), 2);
    }
}
