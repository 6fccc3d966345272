//! A computation that several threads can share. No thread waits for another: the last to end joins the results.

use std::sync::{Arc, Mutex, OnceLock};

use rhizome_codec::Part;

/// A computation has this many parts, which two, three or six workers share evenly.
pub const PARTS: usize = 6;

/// [`PARTS`] calls, to be made in any order. Only the one that ends last gives the result.
pub struct Parts<T>(pub Vec<Box<dyn FnOnce() -> Option<T> + Send>>);

impl<T: 'static> Parts<T> {
    /// `join` gets what `work` gave for each part, in order.
    pub fn new<I: Send + Sync + 'static, P: Send + Sync + 'static>(
        input: I,
        work: fn(&I, Part) -> P,
        join: fn(I, Vec<P>) -> T,
    ) -> Self {
        let shared = Arc::new((input, [const { OnceLock::new() }; PARTS]));
        let call = |index: usize| {
            let shared = Arc::clone(&shared);
            Box::new(move || {
                shared.1[index].get_or_init(|| work(&shared.0, Part { index, count: PARTS }));
                let (input, results) = Arc::into_inner(shared)?;
                Some(join(input, results.into_iter().filter_map(OnceLock::into_inner).collect()))
            }) as _
        };
        Parts((0..PARTS).map(call).collect())
    }

    /// The call that ends last does all the work.
    pub fn at_last<I: Send + Sync + 'static>(input: I, work: fn(I) -> T) -> Self {
        Self::new((input, work), |_, _| (), |(input, work), _| work(input))
    }

    /// The call that ends last goes on to do this.
    pub fn map<U>(self, then: impl FnOnce(T) -> U + Send + 'static) -> Parts<U> {
        let then = Arc::new(Mutex::new(Some(then)));
        let calls = self.0.into_iter().map(|call| {
            let then = Arc::clone(&then);
            Box::new(move || call().and_then(|result| Some(then.lock().ok()?.take()?(result)))) as _
        });
        Parts(calls.collect())
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use bytes::Bytes;
    use rhizome_wire::header::Header;
    use rhizome_wire::names::BlockHash;

    use super::super::{Backend, Ristretto, Share};
    use super::*;
    use crate::fixtures::header;

    fn on_threads<T: Send + 'static>(parts: Parts<T>) -> T {
        let threads = Vec::from_iter(parts.map(|it| it).0.into_iter().rev().map(thread::spawn));
        let mut results = Vec::from_iter(threads.into_iter().filter_map(|it| it.join().unwrap()));
        assert_eq!(results.len(), 1);
        results.remove(0)
    }

    #[test]
    fn threads_that_share_a_pass_over_a_block_find_what_one_would() {
        let block = Bytes::from_iter((0..3 << 20).map(|at| (at % 251) as u8));
        let plain = header(1, block.len()).fields().clone();
        let geometry = plain.geometry.with_parity(9).unwrap();
        let header = Header { geometry, ..plain }.with_signature(&[0; 64]);
        let sources = Vec::from_iter((0..geometry.sources()).map(|generation| Share {
            chunk: Ristretto::chunk(&block, geometry, generation),
            note: vec![generation as u8; 1000].into(),
        }));

        let parity = on_threads(Ristretto::make_parity_in_parts(geometry, sources.clone()));
        assert_eq!(parity, Ristretto::make_parity(geometry, &sources));

        let parity = parity.into_iter().map(|chunk| Share { chunk, note: Bytes::new() });
        let mut held = Vec::from_iter(sources.iter().cloned().chain(parity).map(Some));
        let lost = [0, 17, sources.len() - 1].map(|at| (at, held[at].take().unwrap()));
        let restore = |held| on_threads(Ristretto::restore_in_parts(header.clone(), held));
        held[sources.len()] = None;
        assert_eq!(restore(held.clone()), Some(lost.to_vec()));
        held[..9].fill(None);
        assert_eq!(restore(held), None);

        let mut chunks = Vec::from_iter(sources.into_iter().map(|source| source.chunk));
        let matches =
            |chunks| on_threads(Ristretto::matches_in_parts(chunks, BlockHash::of(&block)));
        assert!(matches(chunks.clone()));
        chunks.swap(40, 41);
        assert!(!matches(chunks));
    }
}
