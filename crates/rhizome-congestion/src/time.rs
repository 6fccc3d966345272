//! The delays that a host makes itself, which are no sign of congestion.

use std::time::Duration;

/// A neighbour that has been silent for this long has most likely failed.
pub const SILENT_AFTER: Duration = Duration::from_millis(700);

/// Allowed for scheduling, on top of the time that the rest of a run takes to arrive.
pub const RUN_SLACK: Duration = Duration::from_micros(300);

/// A longer stall is a pause of this node alone, through which the mesh has moved on.
pub const LONGEST_STALL: Duration = Duration::from_millis(200);

/// A thread that is short of cores keeps its jobs for only this long in one turn. Its timers and its socket
/// wait meanwhile, and its links end if they wait for long.
pub const MAX_TURN: Duration = Duration::from_millis(10);
