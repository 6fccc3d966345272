//! One neighbour's pieces between their arrival and their verification.

use std::collections::VecDeque;
use std::time::Duration;

use rhizome_link::Time;
use rhizome_wire::names::Height;
use rhizome_wire::wire::Binding;
use rhizome_wire::wire::Mark;

use super::MAX_UNVERIFIED;
use super::backlog::Backlog;
use crate::backend::Backend;
use crate::job::{BlockId, Origin};

/// With this many unverified pieces of one neighbour, only those that raise the rank of a generation
/// with a manifest are kept. The block's size bounds those.
const MAX_PIECES: usize = 1024;
/// The most frames kept for blocks whose header has not been seen.
const MAX_EARLY_FRAMES: usize = 256;
/// The same under a flow, where one read of the socket can bring a header and so many frames after it.
const MAX_EARLY_IN_FLOW: usize = 1536;
/// How long a piece waits for its manifest, or a frame for its header.
const MAX_WAIT: Duration = Duration::from_secs(1);
/// Pieces that nobody waits for are verified at once if they would fill this many batches.
const LAZY_BATCHES: usize = 4;

pub struct Unverified<B: Backend> {
    pub origin: Origin,
    pub binding: Binding,
    pub piece: B::Piece,
    /// When the piece was taken in.
    pub arrived: Time,
    /// When the piece reached the socket, or about when its manifest did if it waited for that.
    pub checkable_since: Time,
}

pub(super) struct Inbox<B: Backend> {
    ready: Backlog<B>,
    without_manifest: Vec<Unverified<B>>,
    /// Frames that came before their block's header: arrival time, height and the whole frame.
    without_header: VecDeque<(Time, Height, Vec<u8>)>,
}

impl<B: Backend> Default for Inbox<B> {
    fn default() -> Self {
        Inbox {
            ready: Backlog::default(),
            without_manifest: Vec::new(),
            without_header: VecDeque::new(),
        }
    }
}

impl<B: Backend> Inbox<B> {
    pub fn is_full(&self) -> bool {
        self.ready.len() + self.without_manifest.len() >= MAX_PIECES
    }

    pub fn push(&mut self, piece: Unverified<B>, urgent: bool) {
        self.ready.push(piece);
        if urgent {
            self.hurry();
        }
    }

    /// Makes the ready pieces due for verification now, without waiting for more.
    pub fn hurry(&mut self) {
        self.ready.hurry();
    }

    /// When a batch should start for this neighbour's sake: `Time::ZERO` for at once, `Time::MAX`
    /// for never. `batch` is the most pieces of one sender in a batch. A *run* is the pieces of one
    /// generation that a neighbour sends back to back, and the one now arriving ends at `run_end`.
    pub fn due_at(&self, batch: usize, run_end: Time) -> Time {
        let Some(arrived) = self.ready.first_arrived() else { return Time::MAX };
        let is_urgent = self.ready.is_urgent();
        let enough = if is_urgent { batch } else { LAZY_BATCHES * batch };
        // Half of the time until a verdict is overdue may go on waiting to share a batch.
        let latest = arrived + MAX_UNVERIFIED / 2;
        if self.ready.len() >= enough {
            Time::ZERO
        } else if is_urgent {
            run_end.min(latest)
        } else {
            latest
        }
    }

    /// Whether these pieces should join a batch that starts now. They stay out if they are not due,
    /// do not fill a batch, and more of their run is still arriving.
    pub fn joins(&self, now: Time, batch: usize, run_end: Time) -> bool {
        self.due_at(batch, run_end) <= now || self.ready.len() >= batch || now >= run_end
    }

    /// Since when the first piece that is ready could have been verified, or `Time::MAX` if there is none.
    pub fn oldest(&self) -> Time {
        self.ready.checkable_since()
    }

    /// How many pieces wait only for a batch.
    pub fn ready(&self) -> usize {
        self.ready.len()
    }

    /// When the first piece that is ready was taken in.
    pub fn first_arrived(&self) -> Option<Time> {
        self.ready.first_arrived()
    }

    /// The block whose ready pieces are verified next.
    pub fn next_block(&self) -> Option<BlockId> {
        self.ready.next_block()
    }

    /// Takes up to `most` ready pieces of the blocks that a batch `accepts`.
    pub fn take(&mut self, most: usize, accepts: impl Fn(BlockId) -> bool) -> Vec<Unverified<B>> {
        self.ready.take(most, accepts)
    }

    pub fn await_manifest(&mut self, piece: Unverified<B>) {
        self.without_manifest.push(piece);
    }

    /// Takes the pieces that waited for this generation's manifest.
    pub fn take_waiting(&mut self, block: BlockId, generation: usize) -> Vec<Unverified<B>> {
        let waits = |origin: Origin| origin.block == block && origin.generation == generation;
        self.without_manifest.extract_if(.., |piece| waits(piece.origin)).collect()
    }

    pub fn await_header(&mut self, now: Time, height: Height, frame: &[u8], has_flow: bool) {
        if self.without_header.len() >= if has_flow { MAX_EARLY_IN_FLOW } else { MAX_EARLY_FRAMES }
        {
            self.without_header.pop_front();
        }
        self.without_header.push_back((now, height, frame.to_vec()));
    }

    /// Takes the frames that came ahead of this height's header. A piece's height was a guess from its mark.
    pub fn take_early_frames(&mut self, height: Height) -> Vec<Vec<u8>> {
        let (taken, kept): (VecDeque<_>, _) =
            self.without_header.drain(..).partition(|early| Mark::of(early.1) == Mark::of(height));
        self.without_header = kept;
        taken.into_iter().map(|early| early.2).collect()
    }

    /// Drops what has waited too long, and says which pieces those were.
    pub fn expire(&mut self, now: Time) -> Vec<Origin> {
        self.without_header.retain(|early| now - early.0 < MAX_WAIT);
        let stale = self.without_manifest.extract_if(.., |piece| now - piece.arrived >= MAX_WAIT);
        stale.map(|piece| piece.origin).collect()
    }

    /// Removes all of a block's pieces, and returns those that have their manifest.
    pub fn take_block(&mut self, block: BlockId) -> Vec<Unverified<B>> {
        self.without_manifest.retain(|piece| piece.origin.block != block);
        self.take(usize::MAX, |other| other == block)
    }

    /// Drops everything, and says which pieces those were.
    pub fn into_origins(mut self) -> impl Iterator<Item = Origin> {
        let ready = self.take(usize::MAX, |_| true);
        ready.into_iter().chain(self.without_manifest).map(|piece| piece.origin)
    }
}

#[cfg(test)]
mod tests {
    use rhizome_codec::Source;
    use rhizome_link::PeerId;

    use super::*;
    use crate::backend::Ristretto;

    const BATCH: usize = 5;
    const LAZY_FOR: Duration = Duration::from_millis(25);

    fn ms(ms: u64) -> Time {
        Time::ZERO + Duration::from_millis(ms)
    }

    fn block(height: u64) -> BlockId {
        BlockId { height: Height(height), attempt: 0 }
    }

    fn piece(height: u64, generation: usize, arrived: Time) -> Unverified<Ristretto> {
        Unverified {
            origin: Origin { sender: PeerId(0), block: block(height), generation, ticket: None },
            binding: Binding::default(),
            piece: Source::from_bytes(&[1], 1, 1).recode(&mut rand::rng()),
            arrived,
            checkable_since: arrived,
        }
    }

    /// With pieces that arrived at 100 ms.
    fn holding(pieces: usize, urgent: bool) -> Inbox<Ristretto> {
        let mut inbox = Inbox::default();
        (0..pieces).for_each(|_| inbox.push(piece(1, 0, ms(100)), urgent));
        inbox
    }

    fn places(origins: impl IntoIterator<Item = Origin>) -> Vec<(u64, usize)> {
        origins.into_iter().map(|origin| (origin.block.height.0, origin.generation)).collect()
    }

    #[test]
    fn pieces_that_nobody_waits_for_are_due_when_they_are_old_or_many() {
        let due = |pieces| holding(pieces, false).due_at(BATCH, ms(101));
        assert_eq!(due(0), Time::MAX);
        assert_eq!(due(LAZY_BATCHES * BATCH - 1), ms(100) + LAZY_FOR);
        assert_eq!(due(LAZY_BATCHES * BATCH), Time::ZERO);
    }

    #[test]
    fn urgent_pieces_wait_only_for_a_full_batch_or_the_end_of_their_run() {
        assert_eq!(holding(BATCH, true).due_at(BATCH, ms(101)), Time::ZERO);
        let mut inbox = holding(1, true);
        assert_eq!(inbox.due_at(BATCH, ms(101)), ms(101));
        assert_eq!(inbox.due_at(BATCH, Time::MAX), ms(100) + LAZY_FOR);

        inbox.push(piece(1, 0, ms(102)), false);
        inbox.take(1, |_| true);
        assert_eq!(inbox.due_at(BATCH, ms(101)), ms(102) + LAZY_FOR, "the urgent one has gone");
    }

    #[test]
    fn half_a_run_joins_another_senders_batch_only_if_it_is_due() {
        assert!(!holding(1, false).joins(ms(101), BATCH, ms(102)));
        assert!(holding(1, false).joins(ms(102), BATCH, ms(102)));
        assert!(holding(BATCH, false).joins(ms(101), BATCH, ms(102)));
        assert!(holding(1, false).joins(ms(100) + LAZY_FOR, BATCH, Time::MAX));
    }

    #[test]
    fn the_limit_counts_pieces_with_and_without_a_manifest() {
        let mut inbox = holding(MAX_PIECES - 3, false);
        for is_full in [false, false, true] {
            inbox.await_manifest(piece(1, 1, ms(100)));
            assert_eq!(inbox.is_full(), is_full);
        }
    }

    #[test]
    fn a_manifest_releases_and_a_forgotten_block_drops_only_its_own_pieces() {
        let mut inbox = Inbox::default();
        for (height, generation) in [(1, 0), (1, 1), (2, 0)] {
            inbox.await_manifest(piece(height, generation, ms(100)));
            inbox.push(piece(height, generation + 10, ms(100)), false);
        }
        let released = inbox.take_waiting(block(1), 0);
        assert_eq!(places(released.iter().map(|piece| piece.origin)), [(1, 0)]);
        inbox.take_block(block(2));
        assert_eq!(places(inbox.into_origins()), [(1, 10), (1, 11), (1, 1)]);
    }

    #[test]
    fn blocks_take_turns_however_many_pieces_of_one_came_first() {
        let mut inbox = holding(100, false);
        for height in [2, 3, 2, 3] {
            inbox.push(piece(height, 0, ms(101)), false);
        }
        let batches = [(); 4].map(|()| {
            let next = inbox.next_block().unwrap();
            (next.height.0, inbox.take(BATCH, |block| block == next).len())
        });
        assert_eq!(batches, [(1, BATCH), (2, 2), (3, 2), (1, BATCH)]);
    }

    #[test]
    fn what_waits_for_a_header_or_a_manifest_expires() {
        let mut inbox = Inbox::default();
        for arrived in [100, 101] {
            inbox.await_manifest(piece(arrived, 0, ms(arrived)));
            inbox.await_header(ms(arrived), Height(1), &[arrived as u8], false);
        }
        assert_eq!(places(inbox.expire(ms(100) + MAX_WAIT)), [(100, 0)]);
        assert_eq!(inbox.take_early_frames(Height(1)), [[101]]);
    }

    #[test]
    fn the_newest_early_frames_are_kept_for_their_own_heights() {
        let mut inbox = holding(0, false);
        inbox.await_header(ms(0), Height(1), b"oldest", false);
        inbox.await_header(ms(0), Height(1), b"kept", false);
        (1..MAX_EARLY_FRAMES).for_each(|_| inbox.await_header(ms(0), Height(2), b"other", false));
        assert_eq!(inbox.take_early_frames(Height(1)), [b"kept"]);
        assert_eq!(inbox.take_early_frames(Height(2)).len(), MAX_EARLY_FRAMES - 1);
    }
}
