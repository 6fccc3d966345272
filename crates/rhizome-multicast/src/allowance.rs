//! How much brief work the packet thread may do itself, and how often it wakes.
//!
//! Handing a job to a worker wakes two threads and moves its pieces to another core's cache, which
//! costs half as much again as a brief job does. But packets must not wait for long, so the packet
//! thread has an allowance, and whatever exceeds it goes to the workers. That helps only if they have
//! cores. A thread that waits for its own core keeps brief jobs for far longer.
//!
//! A turn of the thread has a fixed cost too, in the kernel and in cold caches. So the longer the
//! thread has to wait for a core, the longer it lets datagrams pile up, as a network card does with
//! adaptive interrupt coalescing. With cores to spare that adds nothing.
//!
//! A node that [takes strides](Allowance::set_strides) relays little, so its socket can wait. It keeps even the last
//! passes over a block, since each hand-over would wait for a core twice.

use std::time::Duration;

use rhizome_link::Time;

use crate::backend::Backend;
use crate::job::{Commit, Job, MAX_UNSHARED, Task};
use crate::time::MAX_TURN;
use crate::tiny;

/// A job that ran for `t` is paid off `REPAYMENT * t` after it began, so jobs get at most `1 /
/// REPAYMENT` of the thread's time.
const REPAYMENT: u32 = 2;
/// A job starts only if all earlier ones will be paid off within this time. So a series of jobs
/// keeps the thread from its socket for this long at most, and one job more. That is about a tick, whose jobs all come at once.
const MAX_DEBT: Duration = Duration::from_micros(3500);
/// How long a thread that has fallen behind its socket leaves all jobs to the workers.
const RECOVERY: Duration = Duration::from_millis(100);
/// A sleeping thread takes this long to run again even on an idle host.
const WAKE_UP: Duration = Duration::from_micros(200);
/// The thread gathers datagrams for this many times its usual wait for a core.
const WAITS_GATHERED: u32 = 8;
/// The longest that the packet thread lets datagrams pile up.
const MAX_GATHERING: Duration = Duration::from_millis(5);
/// A thread whose datagrams have waited for longer reads up to [`MOST_BACKLOGS`] times as many in a turn.
const FAR_BEHIND: Duration = Duration::from_millis(100);
const MOST_BACKLOGS: usize = 8;
/// For how long in a turn a thread that takes strides begins jobs.
const STRIDE: Duration = Duration::from_millis(50);

/// Lets the thread that drives a `Mesh` spend up to half its time on brief jobs.
#[derive(Clone, Copy, Debug, Default)]
pub struct Allowance {
    paid_off_at: Time,
    /// When the thread means to run again at the latest, while it sleeps.
    due: Option<Time>,
    /// The moving average of how much later than that it did.
    usual_wait: Duration,
    /// When the turn began, if it found a stream of datagrams and kept up with it.
    streaming_at: Option<Time>,
    turn_began: Time,
    takes_strides: bool,
}

impl Allowance {
    /// With this many datagrams waiting, 10 ms at 300 Mbit/s, the thread is short of CPU.
    pub const BACKLOG: usize = 256;

    /// Whether a turn may stop reading after so many datagrams, the last of which had `waited` in the socket.
    ///
    /// The rest of a turn costs as much however little was read. So a thread that is far behind reads on, or it
    /// would never catch up. Its timers still have their turn in a flood.
    pub fn has_read_enough(datagrams: usize, waited: Duration) -> bool {
        datagrams >= Self::BACKLOG * if waited > FAR_BEHIND { MOST_BACKLOGS } else { 1 }
    }

    /// Notes how many datagrams the thread found waiting. With a backlog it needs all its time for
    /// its socket.
    pub fn found_waiting(&mut self, now: Time, datagrams: usize) {
        if let Some(due) = self.due.take().filter(|&due| due <= now) {
            self.usual_wait = (self.usual_wait * 7 + (now - due).min(MAX_GATHERING)) / 8;
        }
        self.turn_began = now;
        self.streaming_at = (2..Self::BACKLOG).contains(&datagrams).then_some(now);
        if datagrams >= Self::BACKLOG {
            self.paid_off_at = self.paid_off_at.max(now + RECOVERY);
        }
    }

    /// The thread is about to sleep. Returns until when it should leave its socket and its `timeout`
    /// alone, which is no sooner than the mesh's own `gathering_until`.
    pub fn rest(&mut self, now: Time, gathering_until: Time, timeout: Time) -> Time {
        let gathering =
            (self.usual_wait.saturating_sub(WAKE_UP) * WAITS_GATHERED).min(MAX_GATHERING);
        let until =
            self.streaming_at.map_or(gathering_until, |at| gathering_until.max(at + gathering));
        self.due = Some(now.max(until).max(timeout));
        until
    }

    /// Says whether the node is so strained that it takes strides.
    pub fn set_strides(&mut self, takes_strides: bool) {
        self.takes_strides = takes_strides;
    }

    /// Whether to run this job on the spot.
    pub fn admits<B: Backend>(&self, now: Time, job: &Job<B>) -> bool {
        let is_brief = match &job.0 {
            Task::Header { .. } | Task::Manifest { .. } | Task::Decode { .. } => true,
            // The first batch against a producer builds its tables.
            Task::Verify { challenge, .. } => challenge.generators.is_parsed(),
            Task::Restore(_) | Task::Hash { .. } if self.takes_strides => {
                let work = job.work();
                work.restored.max(work.hashed) <= MAX_UNSHARED
            }
            _ => false,
        };
        is_brief && self.has_time(now)
    }

    /// Whether to run this job on the spot because its block is [tiny].
    pub fn admits_tiny<B: Backend>(&self, now: Time, job: &Job<B>) -> bool {
        let geometry = match &job.0 {
            Task::Sign { header, .. } if header.signer.is_none() => header.geometry,
            Task::Commit(Commit { header, .. }) | Task::Hash { header, .. } => {
                header.fields().geometry
            }
            Task::Parity { geometry, .. } => *geometry,
            _ => return false,
        };
        geometry.block_len() <= tiny::BRIEF_BYTES && self.has_time(now)
    }

    /// Whether a job is so brief, and so much waits for it, that it should run on the spot under a flow.
    pub fn is_pressing<B: Backend>(job: &Job<B>) -> bool {
        matches!(job.0, Task::Header { .. })
    }

    fn has_time(&self, now: Time) -> bool {
        let is_short_of_cores = self.usual_wait > 2 * WAKE_UP;
        let turn = if self.takes_strides { STRIDE } else { MAX_TURN };
        let keeps_all = is_short_of_cores && now <= self.turn_began + turn;
        keeps_all || self.paid_off_at < now + MAX_DEBT
    }

    /// Counts a job that was run on the spot.
    pub fn spend(&mut self, began: Time, ended: Time) {
        self.paid_off_at = self.paid_off_at.max(began) + (ended - began) * REPAYMENT;
        // The debt of a thread that had to keep its jobs must not outlast the shortage.
        self.paid_off_at = self.paid_off_at.min(ended + RECOVERY);
    }
}

#[cfg(test)]
mod tests {
    use rhizome_wire::names::Height;

    use super::*;
    use crate::backend::Ristretto;
    use crate::backend::Shape;
    use crate::job::BlockId;

    fn brief_job() -> Job<Ristretto> {
        let (block, shape) = (
            BlockId { height: Height(1), attempt: 0 },
            Shape { format: rhizome_codec::Format::Dense, pieces: 1, width: 1, bytes: 1 },
        );
        Job(Task::Decode { block, generation: 0, shape, rows: Default::default() }, Time::ZERO)
    }

    #[test]
    fn only_a_thread_that_is_far_behind_reads_on_and_not_for_ever() {
        let reads =
            |ms| (0..).find(|&it| Allowance::has_read_enough(it, Duration::from_millis(ms)));
        assert_eq!([reads(10), reads(1000)], [Some(256), Some(2048)]);
    }

    #[test]
    fn a_thread_that_has_fallen_behind_takes_no_job_for_a_while() {
        let (mut allowance, job) = (Allowance::default(), brief_job());
        allowance.found_waiting(Time::ZERO, Allowance::BACKLOG - 1);
        assert!(allowance.admits(Time::ZERO, &job));
        allowance.found_waiting(Time::ZERO, Allowance::BACKLOG);
        assert!(!allowance.admits(Time::ZERO + RECOVERY / 2, &job));
        assert!(allowance.admits(Time::ZERO + RECOVERY, &job));
    }

    #[test]
    fn a_thread_that_waits_for_a_core_keeps_its_jobs_despite_a_backlog_or_a_debt() {
        let (mut allowance, now) = (Allowance::default(), Time::ZERO + MAX_GATHERING);
        allowance.rest(Time::ZERO, Time::ZERO, Time::ZERO);
        allowance.found_waiting(now, Allowance::BACKLOG);
        assert!(allowance.admits(now, &brief_job()));
        // The job lost its core half way, and so took long.
        allowance.spend(now, now + RECOVERY / 10);
        assert!(allowance.admits(now + RECOVERY / 10, &brief_job()));
    }

    #[test]
    fn a_thread_that_takes_strides_keeps_its_jobs_for_longer_and_not_for_ever() {
        let (mut allowance, began) = (Allowance::default(), Time::ZERO + MAX_GATHERING);
        allowance.rest(Time::ZERO, Time::ZERO, Time::ZERO);
        allowance.found_waiting(began, Allowance::BACKLOG);
        let mut admits = |takes_strides, after| {
            allowance.set_strides(takes_strides);
            allowance.admits(began + after, &brief_job())
        };
        assert!(admits(true, STRIDE) && !admits(false, STRIDE) && !admits(true, STRIDE + MAX_TURN));
    }

    #[test]
    fn a_thread_that_waits_for_a_core_returns_to_its_socket_however_many_jobs_are_left() {
        let (mut allowance, began) = (Allowance::default(), Time::ZERO + MAX_GATHERING);
        allowance.rest(Time::ZERO, Time::ZERO, Time::ZERO);
        allowance.found_waiting(began, 1);
        let (step, mut now) = (Duration::from_millis(1), began);
        while allowance.admits(now, &brief_job()) {
            assert!(now - began <= MAX_TURN);
            allowance.spend(now, now + step);
            now += step;
        }
        allowance.found_waiting(now, 1);
        assert!(allowance.admits(now, &brief_job()));
    }

    #[test]
    fn only_a_thread_that_waits_for_a_core_gathers_for_longer_than_the_mesh_says() {
        let gathers_for = |wait: Duration, datagrams| {
            let (mut allowance, mut now) = (Allowance::default(), Time::ZERO);
            for _ in 0..50 {
                now = allowance.rest(now, now, now) + wait;
                allowance.found_waiting(now, datagrams);
            }
            allowance.rest(now, now, now) - now
        };
        assert_eq!(gathers_for(WAKE_UP, 30), Duration::ZERO);
        assert_eq!(gathers_for(Duration::from_secs(1), 30), MAX_GATHERING);
        assert_eq!(gathers_for(Duration::from_secs(1), 1), Duration::ZERO);
        assert_eq!(gathers_for(Duration::from_secs(1), Allowance::BACKLOG), Duration::ZERO);
    }

    #[test]
    fn a_flood_of_brief_jobs_leaves_half_the_time_to_packets() {
        let job = brief_job();
        let (mut allowance, step) = (Allowance::default(), Duration::from_micros(100));
        let (mut jobs, mut in_a_row) = (0, 0);
        for now in (0..10_000).map(|steps| Time::ZERO + step * steps) {
            if allowance.admits(now, &job) {
                allowance.spend(now, now + step);
                (jobs, in_a_row) = (jobs + 1, in_a_row + 1);
                assert!(step * in_a_row <= MAX_DEBT + step);
            } else {
                in_a_row = 0;
            }
        }
        assert!((5_000..5_020).contains(&jobs), "{jobs}");
    }
}
