//! A block that becomes readable as a client would build it.

use std::collections::VecDeque;
use std::io::{self, Read};
use std::thread;
use std::time::{Duration, Instant};

use crate::plan::BlockPlan;

/// The unread parts, each with the time at which it is ready.
pub(super) struct Paced<'a>(VecDeque<(Instant, &'a [u8])>);

impl<'a> Paced<'a> {
    /// Begins the build now.
    pub(super) fn new(block: &BlockPlan, bytes: &'a [u8], build: Duration) -> Self {
        let began = Instant::now();
        Self(block.parts(build).map(|(after, part)| (began + after, &bytes[part])).collect())
    }
}

impl Read for Paced<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.pop_front_if(|(_, part)| part.is_empty());
        let Some((ready, part)) = self.0.front_mut() else { return Ok(0) };
        thread::sleep(ready.saturating_duration_since(Instant::now()));
        part.read(buffer)
    }
}
