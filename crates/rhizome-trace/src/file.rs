//! A trace, and its file: [`MAGIC`], the trace and its members' names in the postcard format, and BLAKE3 of all that.
//! Files of 0.3.0 have no names.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::event::{Event, Stage};

/// The last byte is the format's version.
const MAGIC: &[u8] = b"rhizome trace\n\x01";

/// What one node's recorder held at one moment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trace {
    /// The time of day at which the node's clock showed zero, in microseconds since 1970. In a
    /// simulation it counts from the start of the run.
    pub zero_us: i64,
    /// The node itself, and then each neighbour that it has had.
    pub members: Vec<Member>,
    /// Decisions that still stand, from before the first chunk.
    pub(crate) older: Vec<Record>,
    pub(crate) chunks: Vec<Chunk>,
}

/// A member of the network, by its public names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Its position in the roster, by which events name it.
    pub id: u32,
    /// Its public key.
    pub key: [u8; 32],
    /// Its address in the roster.
    pub address: String,
    /// Its name in the roster.
    #[serde(skip)]
    pub name: Option<String>,
}

/// An event and its time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// Microseconds on the node's own clock.
    pub at_us: u64,
    /// What happened.
    pub event: Event,
}

/// Encoded events, each after the microseconds since the one before.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Chunk {
    pub from_us: u64,
    pub bytes: Bytes,
}

/// Why bytes are not a trace that this version can read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TraceError {
    /// They do not begin as a trace does.
    #[error("it is not a Rhizome trace")]
    NotATrace,
    /// They are whole, but hold what this version does not know.
    #[error("it was written by another version of Rhizome")]
    OtherVersion,
    /// Their checksum fails.
    #[error("it is damaged or cut short")]
    Damaged,
}

impl Trace {
    /// The extension of a trace file's name.
    pub const EXTENSION: &str = "trace";

    /// The contents of its file.
    pub fn to_bytes(&self) -> Vec<u8> {
        // With room to spare, so that a full recorder is not copied once more as the buffer grows.
        let events: usize = self.chunks.iter().map(|chunk| chunk.bytes.len()).sum();
        let mut bytes = Vec::with_capacity(2 * events);
        bytes.extend(MAGIC);
        let names = Vec::from_iter(self.members.iter().map(|member| &member.name));
        let mut bytes = postcard::to_extend(&(self, names), bytes).expect("a trace is plain data");
        bytes.extend(blake3::hash(&bytes).as_bytes());
        bytes
    }

    /// Reads the contents of a file.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, TraceError> {
        if !bytes.starts_with(&MAGIC[..MAGIC.len() - 1]) {
            return Err(TraceError::NotATrace);
        }
        let whole = bytes.split_last_chunk().filter(|(body, sum)| blake3::hash(body) == **sum);
        let body = whole.ok_or(TraceError::Damaged)?.0.strip_prefix(MAGIC);
        let parts = body.and_then(|body| postcard::take_from_bytes::<Self>(body).ok());
        let (mut trace, rest) = parts.ok_or(TraceError::OtherVersion)?;
        let names: Vec<Option<String>> = postcard::from_bytes(rest).unwrap_or_default();
        for (member, name) in trace.members.iter_mut().zip(names) {
            // No roster has such a name, but the file may be a stranger's.
            member.name = name.filter(|name| !name.contains(char::is_control));
        }
        Ok(trace)
    }

    /// Decodes the events, oldest first. Those before [`from_us`](Self::from_us) are only the
    /// decisions that still stood then.
    pub fn records(&self) -> impl Iterator<Item = Result<Record, TraceError>> {
        self.older.iter().cloned().map(Ok).chain(self.chunks.iter().flat_map(Chunk::records))
    }

    /// The time on the node's clock from which no event is missing.
    pub fn from_us(&self) -> u64 {
        self.chunks.first().map_or(0, |chunk| chunk.from_us)
    }

    /// Whether it shows the node beginning to gather or send the block at `height`.
    pub fn covers(&self, height: u64) -> bool {
        self.records().flatten().any(|record| match record.event {
            Event::Block { height: at, stage: Stage::Live { .. } | Stage::Fetching } => {
                at == height
            }
            _ => false,
        })
    }
}

impl Chunk {
    fn records(&self) -> impl Iterator<Item = Result<Record, TraceError>> {
        let (mut at_us, mut rest) = (self.from_us, &self.bytes[..]);
        std::iter::from_fn(move || {
            let bytes = Some(std::mem::take(&mut rest)).filter(|bytes| !bytes.is_empty())?;
            let Ok(((after_us, event), tail)) = postcard::take_from_bytes::<(u64, Event)>(bytes)
            else {
                return Some(Err(TraceError::OtherVersion));
            };
            (at_us, rest) = (at_us.saturating_add(after_us), tail);
            Some(Ok(Record { at_us, event }))
        })
    }
}

#[cfg(test)]
mod tests {
    use rhizome_link::Time;

    use super::*;
    use crate::Recorder;

    #[test]
    fn every_changed_byte_and_every_shortening_is_an_error() {
        let recorder = Recorder::default();
        recorder.stage(Time::ZERO, 1, Stage::Stored);
        let file = recorder.snapshot(5).to_bytes();
        assert_eq!(Trace::from_bytes(&file).unwrap().zero_us, 5);
        for place in 0..file.len() {
            let mut changed = file.clone();
            changed[place] ^= 1;
            let expected =
                if place < MAGIC.len() - 1 { TraceError::NotATrace } else { TraceError::Damaged };
            assert_eq!(Trace::from_bytes(&changed).err(), Some(expected));
            assert_eq!(Trace::from_bytes(&file[..place]).err(), Some(expected));
        }
    }
}
