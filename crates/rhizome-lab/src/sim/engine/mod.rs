//! A parallel discrete-event engine whose runs do not depend on the number of threads.
//!
//! Actors affect each other only through messages, and a message takes at least the delay between
//! the two actors' places. Actors are grouped into shards. Each shard publishes a clock, a promise
//! that it is done with everything earlier, and may run up to the first moment at which another
//! shard's message could still arrive (Chandy, Misra and Bryant). There is no barrier: a thread
//! takes whichever shard can move, so a quiet continent or a descheduled thread holds up no more
//! than it must.
//!
//! The engine hands over a message before it is due, but in no particular order. A run is
//! deterministic as long as each actor sorts its messages by a key of their own.

mod layout;
#[cfg(test)]
mod tests;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;
use std::{mem, thread};

use rhizome_link::Time;

use self::layout::Layout;
use crate::lock;

/// More shards than threads, so that a thread whose own shards wait finds other work.
const SHARDS_PER_THREAD: usize = 2;
/// Fruitless searches for work before a thread starts to sleep between them.
const SEARCHES_BEFORE_SLEEP: u32 = 16;
/// Each sleep in a row is this much longer than the last, up to so many times.
const NAP: Duration = Duration::from_micros(30);
const LONGEST_NAP: u32 = 16;

/// One independent part of the simulated world.
pub(super) trait Actor: Send {
    type Message: Send;
    /// Buffers that the actors of a shard share. They must not carry state between calls.
    type Scratch: Default + Send;

    /// Takes a message that is not yet due.
    fn accept(&mut self, message: Self::Message);

    /// When the actor next has something to do.
    fn due(&self) -> Time;

    /// Does everything that is due before `end`. All messages due before then have been accepted.
    fn run(&mut self, end: Time, scratch: &mut Self::Scratch, post: &mut Post<Self::Message>);
}

/// The messages that an actor sends, each with the address of its receiver.
pub(super) type Post<M> = Vec<(usize, M)>;

/// Runs actors in virtual time.
pub(super) struct Engine<A: Actor> {
    layout: Layout,
    threads: usize,
    shards: Vec<Padded<Mutex<Shard<A>>>>,
    mailboxes: Vec<Padded<Mutex<Post<A::Message>>>>,
    clocks: Vec<AtomicU64>,
}

/// Keeps a value off its neighbours' cache lines.
#[repr(align(128))]
struct Padded<T>(T);

struct Shard<A: Actor> {
    actors: Vec<A>,
    /// Each actor's `due`, apart from the actors so that idle ones stay out of the cache.
    due: Vec<Time>,
    scratch: A::Scratch,
    post: Post<A::Message>,
}

impl<A: Actor> Engine<A> {
    /// Actor `i` sits at `places[i]`. A message between two places, or within one, takes at least
    /// `delay`, which must not be zero.
    pub fn new(
        actors: Vec<A>,
        places: &[usize],
        delay: impl Fn(usize, usize) -> Duration,
        threads: usize,
    ) -> Self {
        let wanted = if threads > 1 { threads * SHARDS_PER_THREAD } else { 1 };
        let layout = Layout::new(places, delay, wanted);
        let mut groups: Vec<Vec<A>> = (0..layout.shards()).map(|_| Vec::new()).collect();
        for (index, actor) in actors.into_iter().enumerate() {
            groups[layout.seat(index).shard].push(actor);
        }
        let shard = |actors: Vec<A>| {
            let due = actors.iter().map(A::due).collect();
            Shard { actors, due, scratch: A::Scratch::default(), post: Vec::new() }
        };
        Self {
            threads: threads.clamp(1, layout.shards().max(1)),
            mailboxes: groups.iter().map(|_| Padded(Mutex::default())).collect(),
            clocks: groups.iter().map(|_| AtomicU64::new(0)).collect(),
            shards: groups.into_iter().map(|actors| Padded(Mutex::new(shard(actors)))).collect(),
            layout,
        }
    }

    /// Gives each address in turn its actor, so that an actor can have several. Otherwise an actor's index is its address.
    pub fn with_addresses(mut self, actors: impl Iterator<Item = usize>) -> Self {
        self.layout.readdress(actors);
        self
    }

    /// Does everything that is due before `end`.
    pub fn run_until(&mut self, end: Time) {
        let (engine, end, failed) = (&*self, end.as_nanos(), &AtomicBool::new(false));
        thread::scope(|scope| {
            for worker in 1..engine.threads {
                scope.spawn(move || engine.work(worker, end, failed));
            }
            engine.work(0, end, failed);
        });
    }

    /// Every actor, in no particular order.
    pub fn actors(&mut self) -> impl Iterator<Item = &mut A> {
        let shards = self.shards.iter_mut().map(|shard| shard.0.get_mut());
        shards.flat_map(|shard| &mut shard.unwrap_or_else(PoisonError::into_inner).actors)
    }

    fn work(&self, worker: usize, end: u64, failed: &AtomicBool) {
        let _alarm = Alarm(failed);
        let mut clocks = vec![0; self.shards.len()];
        let mut ready = Vec::new();
        let mut fruitless = 0_u32;
        while !failed.load(Ordering::Relaxed) {
            for (copy, clock) in clocks.iter_mut().zip(&self.clocks) {
                *copy = clock.load(Ordering::Acquire);
            }
            let Some(&slowest) = clocks.iter().min().filter(|&&slowest| slowest < end) else {
                return;
            };
            // A thread's own shards come first, because they are still in its cache.
            let own = (worker..clocks.len()).step_by(self.threads);
            let moved = [own, (0..clocks.len()).step_by(1)].into_iter().any(|candidates| {
                ready.clear();
                ready.extend(candidates.filter_map(|index| {
                    Some((clocks[index], index, self.layout.horizon(index, &clocks, slowest, end)?))
                }));
                self.advance_one(&mut ready)
            });
            fruitless = if moved { 0 } else { fruitless.saturating_add(1) };
            // Nobody waits for a thread that holds no shard, so nobody needs to wake it.
            if let Some(naps) = fruitless.checked_sub(SEARCHES_BEFORE_SLEEP) {
                thread::sleep(NAP * (1 + naps).min(LONGEST_NAP));
            }
        }
    }

    /// Advances the shard that is furthest behind, of those that no other thread has. Each is given
    /// by its clock, its index and its horizon.
    fn advance_one(&self, ready: &mut [(u64, usize, u64)]) -> bool {
        ready.sort_unstable();
        for &(_, index, horizon) in &*ready {
            if let Ok(mut shard) = self.shards[index].0.try_lock() {
                self.advance(index, &mut shard, Time::from_nanos(horizon));
                return true;
            }
        }
        false
    }

    fn advance(&self, index: usize, shard: &mut Shard<A>, horizon: Time) {
        mem::swap(&mut shard.post, &mut lock(&self.mailboxes[index].0));
        for (slot, message) in shard.post.drain(..) {
            shard.actors[slot].accept(message);
            shard.due[slot] = shard.actors[slot].due();
        }
        while let Some(&start) = shard.due.iter().min().filter(|&&due| due < horizon) {
            self.publish(index, start);
            let end = horizon.min(start + self.layout.least_delay());
            for slot in 0..shard.actors.len() {
                if shard.due[slot] < end {
                    shard.actors[slot].run(end, &mut shard.scratch, &mut shard.post);
                    shard.due[slot] = shard.actors[slot].due();
                }
            }
            self.deliver(index, shard);
        }
        self.publish(index, horizon);
    }

    fn deliver(&self, index: usize, shard: &mut Shard<A>) {
        for (to, message) in shard.post.drain(..) {
            let seat = self.layout.seat(to);
            if seat.shard == index {
                shard.actors[seat.slot].accept(message);
                shard.due[seat.slot] = shard.actors[seat.slot].due();
            } else {
                lock(&self.mailboxes[seat.shard].0).push((seat.slot, message));
            }
        }
    }

    /// Promises that the shard has sent everything that it will send before `clock`.
    fn publish(&self, index: usize, clock: Time) {
        self.clocks[index].fetch_max(clock.as_nanos(), Ordering::Release);
    }
}

/// Stops the other threads when one panics; they would wait for its shard for ever.
struct Alarm<'a>(&'a AtomicBool);

impl Drop for Alarm<'_> {
    fn drop(&mut self) {
        if thread::panicking() {
            self.0.store(true, Ordering::Relaxed);
        }
    }
}
