//! The memory of pieces, which each thread uses over and over.
//!
//! A relay takes in thousands of pieces for a block, and holds a few hundred at a time. The row that
//! was freed last is used first, because that one is likeliest to be in the cache.

use std::cell::RefCell;
use std::ops::{Deref, DerefMut};

use crate::Coefficients;
use crate::field::Element;
use crate::kernel::prefetch;

/// The most free rows that a thread keeps: 1.5 MB at an MTU of 1,500.
const MAX_FREE: usize = 1024;

thread_local! {
    #[expect(clippy::vec_box, reason = "the boxes are what is used again")]
    static FREE: RefCell<Vec<Box<Row>>> = const { RefCell::new(Vec::new()) };
}

/// What a piece consists of.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Row {
    pub coefficients: Coefficients,
    /// How many source pieces its generation has.
    pub pieces: usize,
    pub payload: Vec<Element>,
}

/// Owns a [`Row`], and gives it to the thread's free rows when dropped. Only `drop` sees `None`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct PooledRow(Option<Box<Row>>);

impl PooledRow {
    /// A row whose `width` elements are left over from an earlier piece, for the caller to overwrite.
    #[inline]
    pub fn new(coefficients: Coefficients, pieces: usize, width: usize) -> Self {
        let free = FREE.with_borrow_mut(|free| {
            let row = free.pop();
            if let [.., after_next, next] = &free[..] {
                prefetch(std::slice::from_ref(&**after_next));
                prefetch(&next.payload);
            }
            row
        });
        let mut row =
            free.unwrap_or_else(|| Box::new(Row { coefficients, pieces, payload: Vec::new() }));
        (row.coefficients, row.pieces) = (coefficients, pieces);
        row.payload.resize(width, Element::default());
        Self(Some(row))
    }
}

/// The memory of dropped pieces, on its way from the thread that drops them to one that makes them.
#[derive(Default)]
#[expect(clippy::vec_box, reason = "the boxes are what is used again")]
pub struct FreeRows(Vec<Box<Row>>);

impl FreeRows {
    /// Takes this thread's free rows, until it holds as many as a thread may.
    pub fn collect(&mut self) {
        FREE.with_borrow_mut(|free| top_up(&mut self.0, free));
    }

    /// Gives this thread as many as it has room for.
    pub fn hand_out(&mut self) {
        FREE.with_borrow_mut(|free| top_up(free, &mut self.0));
    }
}

fn top_up<T>(rows: &mut Vec<T>, from: &mut Vec<T>) {
    let kept = from.len().saturating_sub(MAX_FREE.saturating_sub(rows.len()));
    rows.extend(from.drain(kept..));
}

impl Deref for PooledRow {
    type Target = Row;

    #[inline]
    fn deref(&self) -> &Row {
        self.0.as_ref().expect("the row is there until the drop")
    }
}

impl DerefMut for PooledRow {
    #[inline]
    fn deref_mut(&mut self) -> &mut Row {
        self.0.as_mut().expect("the row is there until the drop")
    }
}

impl Drop for PooledRow {
    fn drop(&mut self) {
        // A thread that is ending has no free rows any longer.
        let _ = FREE.try_with(|free| {
            let mut free = free.borrow_mut();
            if free.len() < MAX_FREE {
                free.extend(self.0.take());
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn row(width: usize) -> PooledRow {
        PooledRow::new(Coefficients::unit(0), 1, width)
    }

    #[test]
    fn the_row_that_was_freed_last_is_used_first_at_any_width() {
        let [first, last] = [row(42), row(42)];
        let place = last.payload.as_ptr();
        drop((first, last));
        let again = row(35);
        assert_eq!((again.payload.as_ptr(), again.payload.len()), (place, 35));
    }

    #[test]
    fn a_row_that_one_thread_has_freed_serves_another() {
        let (place, mut free) = (row(42).payload.as_ptr().addr(), FreeRows::default());
        free.collect();
        let other = std::thread::spawn(move || {
            free.hand_out();
            row(42).payload.as_ptr().addr()
        });
        assert_eq!(other.join().ok(), Some(place));
    }

    #[test]
    fn a_flood_of_pieces_leaves_only_so_many_rows_behind() {
        drop(Vec::from_iter((0..2 * MAX_FREE).map(|_| row(1))));
        assert_eq!(FREE.with_borrow(Vec::len), MAX_FREE);
    }
}
