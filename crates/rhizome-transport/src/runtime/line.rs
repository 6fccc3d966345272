//! Keeps the calls to publish of a client that does not wait for one before it makes the next.
//!
//! A height that is signed closes all lower ones. So a call must not pass a lower one that was refused for the moment,
//! or that was made first and is a little slower to arrive. Such calls wait here, lowest height first, and a refused
//! one keeps its place until its client can have tried again.
//!
//! A client that makes one call at a time may mean to skip a height. So nothing waits here unless calls have lately overlapped.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rhizome_link::Time;
use rhizome_mesh::Height;

use crate::{Publish, PublishError};

/// The line is in use for this long after two calls have overlapped.
const IN_USE_FOR: Duration = Duration::from_secs(2);
/// How long a call that skips more heights than usual waits for one that it may have passed on the way.
const REORDERING: Duration = Duration::from_millis(50);
/// The usual step between heights is the least of so many.
const STEPS: usize = 4;
/// So many of the heights that a call skips are looked up in the schedule.
const MAX_LOOKED_UP: usize = 256;
/// A call that finds the mesh busy for so long is refused, and all behind it too.
const PATIENCE: Duration = Duration::from_millis(1200);
/// A client that is refused tries again after a second.
const PLACE_KEPT_FOR: Duration = Duration::from_millis(1500);
const MAX_PLACES: usize = 4096;
/// A busy mesh is asked again after this time, or after an eighth of the wait so far.
const LEAST_PAUSE: Duration = Duration::from_micros(500);

/// A call, with the way to answer it.
pub(super) struct Waiting<R> {
    pub call: Publish,
    pub reply: R,
    came_at: Time,
    /// Some of the heights that the call skips may be this node's.
    may_skip_own: bool,
}

/// The engine bounds the calls.
pub(super) struct Line<R> {
    /// Lowest height first.
    waiting: VecDeque<Waiting<R>>,
    /// The heights that were refused for the moment, and until when each keeps its place.
    places: BTreeMap<Height, Time>,
    in_use_until: Time,
    ask_at: Time,
    /// The highest height that has been accepted, and the last steps up to it.
    accepted: Option<Height>,
    steps: VecDeque<u64>,
    last_refused: Height,
}

impl<R> Default for Line<R> {
    fn default() -> Self {
        let (waiting, places, in_use_until, ask_at, accepted, steps, last_refused) =
            Default::default();
        Self { waiting, places, in_use_until, ask_at, accepted, steps, last_refused }
    }
}

impl<R> Line<R> {
    /// Whether signing this height could close another.
    pub fn is_new(&self, height: Height) -> bool {
        Some(height) > self.accepted
    }

    /// Takes a call for a [new](Self::is_new) height. `is_signing` says that an earlier call still awaits its answer.
    pub fn push(
        &mut self,
        now: Time,
        (call, reply): (Publish, R),
        is_signing: bool,
        may_be_own: impl Fn(Height) -> bool,
    ) {
        let height = call.height;
        let is_retry_of_several = height < std::mem::take(&mut self.last_refused);
        let finds_another = self.waiting.iter().any(|other| other.call.height != height);
        if is_signing || is_retry_of_several || finds_another {
            self.in_use_until = now + IN_USE_FOR;
        }
        self.places.remove(&height);
        let place = self.waiting.partition_point(|other| other.call.height <= height);
        let skipped = self.accepted.map_or(height, |accepted| accepted.plus(1)).0..height.0;
        let looked_up = skipped.clone().take(MAX_LOOKED_UP).chain(skipped.rev().take(1));
        let may_skip_own = now < self.in_use_until && looked_up.map(Height).any(may_be_own);
        self.waiting.insert(place, Waiting { call, reply, came_at: now, may_skip_own });
        if place == 0 {
            self.ask_at = now;
        }
    }

    /// Drops the calls whose callers have gone.
    pub fn retain(&mut self, is_awaited: impl Fn(&R) -> bool) {
        self.waiting.retain(|waiting| is_awaited(&waiting.reply));
    }

    /// The call whose turn has come. Tell the line what has become of it.
    pub fn poll(&mut self, now: Time) -> Option<Waiting<R>> {
        let is_due = self.poll_timeout() <= now;
        self.waiting.pop_front_if(|_| is_due)
    }

    pub fn poll_timeout(&self) -> Time {
        let Some(first) = self.waiting.front() else { return Time::MAX };
        let height = first.call.height;
        let usual = self.steps.iter().copied().min().unwrap_or(1);
        let skips = self.accepted.is_some_and(|accepted| height > accepted.plus(usual));
        let may_have_passed = skips && first.may_skip_own;
        let places = self.places.range(..height).map(|(_, &until)| until);
        places
            .chain(may_have_passed.then(|| first.came_at + REORDERING))
            .fold(self.ask_at, Time::max)
    }

    /// A block has been saved or stored, so the mesh may have room again.
    pub fn hurry(&mut self) {
        self.ask_at = Time::ZERO;
    }

    pub fn handle_accepted(&mut self, height: Height) {
        if !self.is_new(height) {
            return;
        }
        if let Some(last) = self.accepted.replace(height) {
            self.steps.truncate(STEPS - 1);
            self.steps.push_front(height.0 - last.0);
        }
        self.places.extract_if(..height, |_, _| true).for_each(drop);
    }

    /// Takes back a call that was refused. Returns the answers that are due.
    pub fn handle_refused(
        &mut self,
        now: Time,
        waiting: Waiting<R>,
        error: PublishError,
    ) -> Vec<(R, PublishError)> {
        let is_busy = matches!(error, PublishError::Busy);
        if !is_busy && !matches!(error, PublishError::NotReady(_)) {
            return vec![(waiting.reply, error)];
        }
        if waiting.came_at >= self.in_use_until {
            self.last_refused = waiting.call.height;
            return vec![(waiting.reply, error)];
        }
        let waited = now - waiting.came_at;
        if is_busy && waited < PATIENCE {
            self.ask_at = now + LEAST_PAUSE.max(waited / 8);
            self.waiting.push_front(waiting);
            return Vec::new();
        }
        self.in_use_until = now + IN_USE_FOR;
        self.places.retain(|_, until| now < *until);
        let refused = [waiting].into_iter().chain(self.waiting.drain(..)).map(|waiting| {
            self.places.insert(waiting.call.height, now + PLACE_KEPT_FOR);
            if self.places.len() > MAX_PLACES {
                self.places.pop_last();
            }
            let error = match &error {
                PublishError::NotReady(why) => PublishError::NotReady(why.clone()),
                _ => PublishError::Busy,
            };
            (waiting.reply, error)
        });
        refused.collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A line before a mesh that has room or not. Each call's reply is its height.
    #[derive(Default)]
    struct Scene {
        line: Line<u64>,
        ms: u64,
        is_busy: bool,
        signed: Vec<u64>,
        refused: Vec<u64>,
    }

    impl Scene {
        fn now(&self) -> Time {
            Time::ZERO + Duration::from_millis(self.ms)
        }

        fn call(&mut self, heights: impl IntoIterator<Item = u64>, overlaps: bool) {
            for height in heights {
                let (note, bytes) = Default::default();
                let call = Publish { height: Height(height), note, bytes, may_leap: false };
                self.line.push(self.now(), (call, height), overlaps, |height| height.0 < 1000);
                self.run(0);
            }
        }

        fn run(&mut self, ms: u64) {
            for ms in self.ms..=self.ms + ms {
                self.ms = ms;
                while let Some(waiting) = self.line.poll(self.now()) {
                    if self.is_busy {
                        let answers =
                            self.line.handle_refused(self.now(), waiting, PublishError::Busy);
                        self.refused.extend(answers.into_iter().map(|(height, _)| height));
                    } else {
                        self.signed.push(waiting.reply);
                        self.line.handle_accepted(waiting.call.height);
                    }
                }
            }
        }
    }

    #[test]
    fn a_client_that_makes_one_call_at_a_time_never_waits() {
        let mut scene = Scene::default();
        scene.call([1, 7], false);
        scene.is_busy = true;
        scene.call([8, 8, 9], false);
        scene.is_busy = false;
        scene.call([10], false);
        assert_eq!((scene.signed, scene.refused), (vec![1, 7, 10], vec![8, 8, 9]));
    }

    #[test]
    fn a_call_that_has_passed_a_lower_one_waits_for_it_but_not_long() {
        for step in [1, 5] {
            let mut scene = Scene::default();
            scene.call([step, 2 * step], false);
            scene.call([3, 5, 6, 4, 8].map(|turn| turn * step), true);
            assert_eq!(scene.signed, [1, 2, 3, 4, 5, 6].map(|turn| turn * step));
            scene.run(50);
            assert_eq!(scene.signed.last(), Some(&(8 * step)));
        }
    }

    #[test]
    fn a_call_that_skips_only_the_heights_of_others_does_not_wait() {
        let mut scene = Scene::default();
        scene.call([1000, 1001, 1020], true);
        assert_eq!(scene.signed, [1000, 1001, 1020]);
    }

    #[test]
    fn overlapping_calls_wait_for_a_busy_mesh() {
        let mut scene = Scene { is_busy: true, ..Scene::default() };
        scene.call([1, 3, 2], true);
        scene.run(1000);
        scene.is_busy = false;
        scene.run(130);
        assert_eq!((scene.signed, scene.refused), (vec![1, 2, 3], vec![]));
    }

    #[test]
    fn refused_calls_keep_their_places_in_whatever_order_they_return() {
        let mut scene = Scene { is_busy: true, ..Scene::default() };
        scene.call(1..=3, true);
        scene.run(1400);
        assert_eq!(scene.refused, [1, 2, 3]);
        scene.is_busy = false;
        for height in [4, 3, 1, 2] {
            scene.call([height], false);
            scene.run(300);
        }
        assert_eq!(scene.signed, [1, 2, 3, 4]);
    }

    #[test]
    fn a_client_that_never_tries_again_goes_on_once_the_mesh_has_room() {
        let mut scene = Scene::default();
        for height in 1..=100 {
            scene.is_busy = height < 50;
            scene.call([height], true);
            scene.run(100);
        }
        assert!(scene.refused.iter().all(|&height| height < 50));
        assert!(scene.signed.ends_with(&Vec::from_iter(50..=100)));
    }

    #[test]
    fn calls_that_were_all_refused_at_once_show_their_overlap_by_trying_again() {
        let mut scene = Scene { is_busy: true, ..Scene::default() };
        scene.call([1, 2, 1], false);
        scene.is_busy = false;
        scene.call([2], false);
        scene.run(1);
        assert_eq!((scene.signed, scene.refused), (vec![1, 2], vec![1, 2]));
    }
}
