//! Traces on disk.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use rhizome_trace::Trace;

use crate::delivery::Block;
use crate::traces::{ExplainError, Traces};

/// A run that has more bytes of traces saves only some.
const SAVED_BYTES: usize = 128 << 20;

impl Traces {
    /// Reads one trace file, or all in a directory and below it.
    pub fn load(path: &Path) -> Result<Traces, ExplainError> {
        let mut files = Vec::new();
        find_files(path, &mut files)?;
        files.sort();
        if files.is_empty() {
            return Err(ExplainError::NoTraces(path.into()));
        }
        let read = |file: PathBuf| match fs::read(&file) {
            Ok(bytes) => Trace::from_bytes(&bytes).map_err(|error| ExplainError::File(file, error)),
            Err(error) => Err(ExplainError::Io(file, error)),
        };
        Traces::new(files.into_iter().map(read).collect::<Result<Vec<_>, _>>()?)
    }

    /// Replaces the trace files in a directory. Of a large run it keeps the traces on each block's
    /// slowest path, and an even sample of the rest.
    pub fn save(&self, directory: &Path) -> io::Result<()> {
        fs::create_dir_all(directory)?;
        for entry in fs::read_dir(directory)? {
            Some(entry?.path()).filter(|path| is_trace(path)).map_or(Ok(()), fs::remove_file)?;
        }
        let bytes: usize = self.lives.iter().map(|life| life.trace.to_bytes().len()).sum();
        let step = bytes.div_ceil(SAVED_BYTES).max(1);
        let blocks = self.heights().into_iter().filter(|_| step > 1);
        let slowest = blocks.filter_map(|height| Block::find(self, height)?.slowest());
        let needed: BTreeSet<u32> = slowest.flat_map(|delivery| delivery.involved()).collect();
        for lives in self.lives.chunk_by(|a, b| a.node == b.node) {
            let node = lives[0].node;
            if (node as usize).is_multiple_of(step) || needed.contains(&node) {
                for (count, life) in (1..).zip(lives) {
                    let name = format!("node-{node}-{count}.{}", Trace::EXTENSION);
                    fs::write(directory.join(name), life.trace.to_bytes())?;
                }
            }
        }
        Ok(())
    }
}

fn is_trace(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == Trace::EXTENSION)
}

fn find_files(path: &Path, files: &mut Vec<PathBuf>) -> Result<(), ExplainError> {
    if path.is_file() {
        files.push(path.into());
        return Ok(());
    }
    let failed = |error| ExplainError::Io(path.into(), error);
    for entry in fs::read_dir(path).map_err(failed)? {
        let entry = entry.map_err(failed)?;
        if entry.file_type().map_err(failed)?.is_dir() || is_trace(&entry.path()) {
            find_files(&entry.path(), files)?;
        }
    }
    Ok(())
}
