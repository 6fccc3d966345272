//! What a node records of itself, in the spirit of QUIC's qlog.
//!
//! The mesh writes [`Event`]s into a [`Recorder`], which keeps the newest in bounded memory. A
//! [`Trace`] is a copy of the recorder's contents, and what a trace file holds. The `rhizome-explain`
//! crate reads traces. No event carries a secret or any part of a block.
//!
//! ```
//! use rhizome_link::Time;
//! use rhizome_trace::{Event, Recorder, Stage, Trace};
//!
//! let recorder = Recorder::new(1 << 20);
//! recorder.stage(Time::from_nanos(5_000), 7, Stage::Stored);
//! let file = recorder.snapshot(0).to_bytes();
//! for record in Trace::from_bytes(&file)?.records() {
//!     assert_eq!(record?.event, Event::Block { height: 7, stage: Stage::Stored });
//! }
//! # Ok::<(), rhizome_trace::TraceError>(())
//! ```

mod event;
mod file;
mod recorder;

pub use self::event::{Decision, Event, Quantity, Stage, Text, Way};
pub use self::file::{Member, Record, Trace, TraceError};
pub use self::recorder::Recorder;
