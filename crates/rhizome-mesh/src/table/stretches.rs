//! Which of a sole producer's pruned heights had blocks.
//!
//! A producer that loses its disk may forget a header that was never confirmed, and then sign the heights that
//! the header excludes. Members cannot remember every height for the nodes that believe it. But long stretches
//! of consecutive heights take little room, and only a client of such a chain comes back for skipped ones.

use std::collections::VecDeque;

use bytes::{Buf, BufMut};

use crate::names::Height;
use crate::spans::Span;

/// Older stretches are forgotten.
const MAX_STRETCHES: usize = 16;
/// Shorter ones are not remembered, so that a sparse chain costs no writes.
const SHORTEST: u64 = 8;

#[derive(Default)]
pub(super) struct Stretches {
    /// Lowest first.
    ended: VecDeque<Span>,
    /// The first height of the stretch that goes on up to the floor.
    open_from: Option<Height>,
}

impl Stretches {
    /// Reads what [`Self::write`] wrote.
    pub fn parse(rest: &mut &[u8], floor: Height) -> Option<Stretches> {
        let (open_from, count) = (Height(rest.try_get_u64().ok()?), rest.try_get_u8().ok()?);
        let mut take = || rest.try_get_u64().ok().map(Height);
        let ended: Option<VecDeque<_>> = (0..count).map(|_| Some(take()?..=take()?)).collect();
        // The file may have reached the disk before the pruning did.
        let ended = ended?.into_iter().filter(|stretch| *stretch.start() <= floor);
        Some(Stretches {
            ended: ended.map(|stretch| *stretch.start()..=floor.min(*stretch.end())).collect(),
            open_from: Some(open_from).filter(|&from| Height::ZERO < from && from <= floor),
        })
    }

    pub fn write(&self, out: &mut Vec<u8>, floor: Height) {
        out.put_u64(self.open(floor).map_or(0, |open| open.start().0));
        out.put_u8(self.ended.len() as u8);
        for stretch in &self.ended {
            out.put_u64(stretch.start().0);
            out.put_u64(stretch.end().0);
        }
    }

    /// Records a block just above the floor. Returns whether there is something new to write.
    pub fn push(&mut self, height: Height) -> bool {
        self.open_from.get_or_insert(height).plus(SHORTEST - 1) == height
    }

    /// Ends the stretch that goes up to this floor. Returns whether there is something new to write.
    pub fn end(&mut self, floor: Height) -> bool {
        let long = self.open(floor);
        self.open_from = None;
        let Some(stretch) = long else { return false };
        if self.ended.len() == MAX_STRETCHES {
            self.ended.pop_front();
        }
        self.ended.push_back(stretch);
        true
    }

    pub fn spans(&self, floor: Height) -> impl Iterator<Item = Span> {
        self.ended.iter().cloned().chain(self.open(floor))
    }

    fn open(&self, floor: Height) -> Option<Span> {
        self.open_from.filter(|from| from.plus(SHORTEST - 1) <= floor).map(|from| from..=floor)
    }
}
