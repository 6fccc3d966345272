//! An exhaustive model of a block that is signed in segments, at one height. `journal/segments.md` has the design.
//!
//! A block has up to [`LONGEST`] bytes of two values. The hash is ideal, so bytes stand for their own hash, and
//! a rule that has only the hash may only compare them. Each rule also has a flawed twin, which the model must refute.
#![cfg(test)]

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use rhizome_codec::Geometry;
use rhizome_mesh::{
    BlockHash, Equivocation, Header, Height, Identity, Member, Ristretto, Roster, Schedule,
};

const LONGEST: u8 = 3;
/// How often the producer tries the height.
const TRIES: u8 = 3;
/// The values of a hint, such as the pace or the number of parity generations.
const PACES: [u8; 2] = [1, 2];

/// The first `len` bytes of a block, one bit each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Prefix {
    len: u8,
    bits: u8,
}

impl Prefix {
    fn all() -> impl Iterator<Item = Prefix> {
        (1..=LONGEST).flat_map(|len| (0..1 << len).map(move |bits| Prefix { len, bits }))
    }

    fn cut(self, len: u8) -> Prefix {
        Prefix { len: len.min(self.len), bits: self.bits & ((1 << len) - 1) }
    }
}

/// A signed header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Segment {
    start: u8,
    /// The length and hash of the block from its first byte to the segment's last.
    through: Prefix,
    is_last: bool,
    pace: u8,
}

impl Segment {
    fn of(block: Prefix, start: u8, end: u8, pace: u8) -> Segment {
        Segment { start, through: block.cut(end), is_last: end == block.len, pace }
    }

    /// The ground truth: whether what the segment says holds of this block.
    fn is_true_of(self, block: Prefix) -> bool {
        block.cut(self.through.len) == self.through
            && self.is_last == (self.through.len == block.len)
    }

    /// Whether the segment says all that `earlier` said. To tell, one needs this segment's bytes.
    fn upholds(self, earlier: Segment) -> bool {
        let ends_there = self.is_last && self.through.len == earlier.through.len;
        self.through.cut(earlier.through.len) == earlier.through && earlier.is_last == ends_there
    }
}

/// Whether two headers are evidence by themselves.
fn headers_convict(a: Segment, b: Segment) -> bool {
    let (short, long) = if a.through.len <= b.through.len { (a, b) } else { (b, a) };
    if short.through.len < long.through.len {
        return short.is_last;
    }
    (a.through, a.is_last) != (b.through, b.is_last)
}

/// Whether two headers are evidence, given the bytes that the longer one hashes.
fn bytes_convict(a: Segment, b: Segment) -> bool {
    !a.upholds(b) && !b.upholds(a)
}

/// Every way to send a block.
fn streams(block: Prefix) -> Vec<Vec<Segment>> {
    let mut streams = Vec::new();
    for (cuts, pace) in (0..1 << (block.len - 1)).flat_map(|cuts| PACES.map(|pace| (cuts, pace))) {
        let inner = (1..block.len).filter(|at| cuts >> (at - 1) & 1 == 1);
        let ends: Vec<_> = [0].into_iter().chain(inner).chain([block.len]).collect();
        streams.push(ends.windows(2).map(|at| Segment::of(block, at[0], at[1], pace)).collect());
    }
    streams
}

fn all_segments() -> BTreeSet<Segment> {
    Prefix::all().flat_map(streams).flatten().collect()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Flaw {
    SendsBeforeSync,
    RecordsOnlyTheLastSegment,
    ForgetsWhenTheClientHangsUp,
    /// On a second try it signs segments that end before the record does, and so cannot be held to it.
    SignsShortOfTheRecord,
}

/// One try at the height. The client may bring any block to each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Try {
    block: Prefix,
    pace: u8,
    sent: u8,
    signed: Option<Segment>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Producer {
    /// The newest header, as the file shows it and as a power loss would leave it.
    written: Option<Segment>,
    synced: Option<Segment>,
    current: Option<Try>,
    tries: u8,
    left: BTreeSet<Segment>,
}

impl Producer {
    /// All that can happen next. A stall is no step, since every state is judged.
    fn steps(&self, flaw: Option<Flaw>) -> Vec<Producer> {
        let mut next = vec![
            Producer { synced: self.written, ..self.clone() },
            // A kill or a client that hangs up, and then a power loss.
            Producer { current: None, ..self.clone() },
            Producer { current: None, written: self.synced, ..self.clone() },
        ];
        if flaw == Some(Flaw::ForgetsWhenTheClientHangsUp)
            && self.written.is_some_and(|record| !record.is_last)
        {
            next.push(Producer { current: None, written: None, ..self.clone() });
        }
        match self.current {
            None if self.tries < TRIES => {
                for (block, pace) in Prefix::all().flat_map(|block| PACES.map(|pace| (block, pace)))
                {
                    let current = Some(Try { block, pace, sent: 0, signed: None });
                    next.push(Producer { current, tries: self.tries + 1, ..self.clone() });
                }
            }
            None => {}
            Some(current) => match current.signed {
                None => next.extend(
                    (current.sent + 1..=current.block.len)
                        .filter_map(|end| self.sign(current, end, flaw)),
                ),
                Some(segment) => next.extend(self.send(current, segment, flaw)),
            },
        }
        next
    }

    fn sign(&self, current: Try, end: u8, flaw: Option<Flaw>) -> Option<Producer> {
        let segment = Segment::of(current.block, current.sent, end, current.pace);
        let may_sign = self.written.is_none_or(|record| {
            segment.upholds(record)
                || (flaw == Some(Flaw::SignsShortOfTheRecord) && end < record.through.len)
        });
        let is_recorded = segment.is_last || flaw != Some(Flaw::RecordsOnlyTheLastSegment);
        may_sign.then(|| Producer {
            written: if is_recorded { Some(segment) } else { self.written },
            current: Some(Try { signed: Some(segment), ..current }),
            ..self.clone()
        })
    }

    fn send(&self, current: Try, segment: Segment, flaw: Option<Flaw>) -> Option<Producer> {
        (self.synced == self.written || flaw == Some(Flaw::SendsBeforeSync)).then(|| Producer {
            current: Some(Try { sent: segment.through.len, signed: None, ..current }),
            left: self.left.iter().copied().chain([segment]).collect(),
            ..self.clone()
        })
    }
}

fn reachable(flaw: Option<Flaw>) -> impl Iterator<Item = Producer> {
    let (mut seen, mut open) = (BTreeSet::new(), vec![Producer::default()]);
    std::iter::from_fn(move || {
        let state = open.pop()?;
        open.extend(state.steps(flaw).into_iter().filter(|next| seen.insert(next.clone())));
        Some(state)
    })
}

fn any_pair(segments: &BTreeSet<Segment>, convicts: fn(Segment, Segment) -> bool) -> bool {
    segments.iter().any(|&a| segments.iter().any(|&b| convicts(a, b)))
}

#[test]
fn all_that_an_honest_producer_sends_is_true_of_one_block_and_is_no_evidence() {
    let (mut states, mut most_left) = (0, 0);
    for state in reachable(None) {
        let is_true_of = |block| state.left.iter().all(|segment| segment.is_true_of(block));
        assert!(Prefix::all().any(is_true_of), "{state:?}");
        assert!(!any_pair(&state.left, headers_convict), "{state:?}");
        assert!(!any_pair(&state.left, bytes_convict), "{state:?}");
        (states, most_left) = (states + 1, most_left.max(state.left.len()));
    }
    println!("{states} states");
    assert!(most_left > LONGEST.into(), "second tries have sent segments");
}

#[test]
fn a_second_try_may_send_any_block_that_the_record_is_true_of_and_no_other() {
    for record in all_segments() {
        let state = Producer { written: Some(record), ..Producer::default() };
        for block in Prefix::all() {
            let whole = state.sign(Try { block, pace: 1, sent: 0, signed: None }, block.len, None);
            assert_eq!(whole.is_some(), record.is_true_of(block), "{record:?} {block:?}");
        }
    }
}

#[test]
fn a_producer_that_breaks_any_rule_can_be_convicted() {
    use Flaw::*;
    for flaw in [
        SendsBeforeSync,
        RecordsOnlyTheLastSegment,
        ForgetsWhenTheClientHangsUp,
        SignsShortOfTheRecord,
    ] {
        assert!(
            reachable(Some(flaw)).any(|state| any_pair(&state.left, bytes_convict)),
            "{flaw:?}"
        );
    }
}

#[test]
fn evidence_from_hints_or_cuts_would_convict_an_honest_producer() {
    let by_hints = |a: Segment, b: Segment| a.through == b.through && a.pace != b.pace;
    let by_cuts = |a: Segment, b: Segment| a.start == b.start && a.through != b.through;
    for convicts in [by_hints, by_cuts] {
        assert!(reachable(None).any(|state| any_pair(&state.left, convicts)));
    }
}

#[test]
fn two_segments_are_evidence_exactly_if_no_block_has_both() {
    let (segments, mut needing_bytes) = (all_segments(), 0);
    for (&a, &b) in segments.iter().flat_map(|a| segments.iter().map(move |b| (a, b))) {
        let differ = !Prefix::all().any(|block| a.is_true_of(block) && b.is_true_of(block));
        assert_eq!(bytes_convict(a, b), differ, "{a:?} {b:?}");
        if headers_convict(a, b) != differ {
            let short = if a.through.len < b.through.len { a } else { b };
            assert!(differ && !short.is_last && a.through.len != b.through.len, "{a:?} {b:?}");
            needing_bytes += 1;
        }
    }
    assert!(needing_bytes > 0, "headers alone miss a broken stream that was cut differently");
}

/// Every header with the bytes that a node delivers under it, if a hostile producer signs all segments and
/// commits to any bytes under each. The node holds `so_far`, and keeps a segment that it `accepts`.
fn deliveries(so_far: Prefix, accepts: fn(Segment, Prefix) -> bool) -> Vec<(Segment, Prefix)> {
    let mut delivered = Vec::new();
    for segment in all_segments().into_iter().filter(|segment| segment.start == so_far.len) {
        let decoded = Prefix::all()
            .filter(|bytes| bytes.len == segment.through.len && bytes.cut(so_far.len) == so_far);
        for bytes in decoded.filter(|&bytes| accepts(segment, bytes)) {
            if segment.is_last {
                delivered.push((segment, bytes));
            } else {
                delivered.extend(deliveries(bytes, accepts));
            }
        }
    }
    delivered
}

#[test]
fn streams_cannot_be_spliced_because_a_hash_runs_from_the_blocks_first_byte() {
    let are_right = |accepts| {
        let delivered = deliveries(Prefix { len: 0, bits: 0 }, accepts);
        assert!(Prefix::all().all(|block| delivered.iter().any(|&(_, bytes)| bytes == block)));
        delivered.iter().all(|&(header, bytes)| header.is_true_of(bytes))
    };
    assert!(are_right(|segment, bytes| segment.through == bytes));
    let hashes_only_its_own =
        |segment: Segment, bytes: Prefix| (segment.through.bits ^ bytes.bits) >> segment.start == 0;
    assert!(!are_right(hashes_only_its_own));
}

#[test]
fn the_real_check_of_evidence_agrees_with_the_model_on_blocks_of_one_segment() {
    let identity = Identity::from_secret([1; 32]);
    let member = Member::producer(&identity, SocketAddr::from(([127, 0, 0, 1], 7000)), 1500);
    let roster = Roster::new("model", 1500, 1 << 20, Schedule::Any, vec![member.unwrap()]).unwrap();
    let sign = |segment: Segment| {
        let bytes =
            Vec::from_iter((0..segment.through.len).map(|at| segment.through.bits >> at & 1));
        let header = Header {
            network: roster.network_id(),
            producer: identity.key(),
            height: Height(1),
            previous: Height::ZERO,
            geometry: Geometry::new(bytes.len(), roster.width()).unwrap(),
            pace: Duration::from_millis(segment.pace.into()),
            generators: [0; 32],
            hash: BlockHash::of(&bytes),
            hub: None,
            stream: None,
            signer: None,
            note: Default::default(),
        };
        (segment, header.sign::<Ristretto>(&identity))
    };
    let whole = all_segments().into_iter().filter(|segment| segment.start == 0 && segment.is_last);
    let whole: Vec<_> = whole.map(sign).collect();
    for (a, first) in &whole {
        for (b, second) in &whole {
            let verdict = Equivocation::verify(&roster, &[first.as_bytes(), second.as_bytes()]);
            assert_eq!(verdict.is_ok(), headers_convict(*a, *b), "{a:?} {b:?}");
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum RelayFlaw {
    DeliversAStreamUnhashed,
    ShowsABeginningUnhashed,
    KeepsTheBeginningOfAnotherBlock,
}

/// A node at one height, whose one transfer grows with the segments of a stream.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Relay {
    /// The stream's nonce, its newest header, and the bytes that the producer has committed to under that nonce.
    transfer: Option<(u8, Segment, Prefix)>,
    /// What an early reader holds.
    shown: Option<Prefix>,
    delivered: Option<(Segment, Prefix)>,
}

impl Relay {
    /// All that can happen next, if the producer signs every header under two nonces and commits to any bytes.
    fn steps(self, headers: &[Segment], flaw: Option<RelayFlaw>) -> Vec<Relay> {
        if self.delivered.is_some() {
            return Vec::new();
        }
        // A stall, an eviction or a restart.
        let mut next = vec![Relay::default()];
        for (&header, nonce) in headers.iter().flat_map(|header| [(header, 0), (header, 1)]) {
            match self.transfer {
                Some((_, newest, _)) if newest.is_last => {}
                Some((known, newest, bytes))
                    if known == nonce && header.through.len > newest.through.len =>
                {
                    next.push(Relay { transfer: Some((nonce, header, bytes)), ..self });
                }
                Some(_) if !header.is_last => {}
                _ => {
                    let keeps = flaw == Some(RelayFlaw::KeepsTheBeginningOfAnotherBlock);
                    let shown = self.shown.filter(|_| keeps);
                    let open =
                        |bytes| Relay { transfer: Some((nonce, header, bytes)), shown, ..self };
                    next.extend(Prefix::all().filter(|bytes| bytes.len == LONGEST).map(open));
                }
            }
        }
        if let Some((_, header, bytes)) = self.transfer {
            let bytes = bytes.cut(header.through.len);
            let passes = |unhashed| bytes == header.through || flaw == Some(unhashed);
            if header.is_last && passes(RelayFlaw::DeliversAStreamUnhashed) {
                next.push(Relay { delivered: Some((header, bytes)), ..self });
            } else if !header.is_last && passes(RelayFlaw::ShowsABeginningUnhashed) {
                next.push(Relay { shown: Some(bytes), ..self });
            }
        }
        next
    }
}

/// Whether every delivery is its header's block and begins with what was shown, and only signed bytes are shown.
fn relays_are_right(headers: &[Segment], flaw: Option<RelayFlaw>) -> bool {
    let (mut seen, mut open) = (BTreeSet::new(), vec![Relay::default()]);
    while let Some(state) = open.pop() {
        open.extend(state.steps(headers, flaw).into_iter().filter(|&next| seen.insert(next)));
    }
    assert!(seen.iter().any(|state| state.delivered.is_some() && state.shown.is_some()));
    seen.iter().all(|state| {
        let is_signed = |shown| headers.iter().any(|header| header.through == shown);
        let is_right = |(header, bytes): (Segment, Prefix)| {
            header.is_true_of(bytes)
                && state.shown.is_none_or(|shown| bytes.cut(shown.len) == shown)
        };
        state.shown.is_none_or(is_signed) && state.delivered.is_none_or(is_right)
    })
}

#[test]
fn a_transfer_that_grows_delivers_the_last_headers_block_or_withdraws_its_beginning() {
    use RelayFlaw::*;
    let headers = all_segments().into_iter().filter(|header| (header.start, header.pace) == (0, 1));
    let all = Vec::from_iter(headers);
    let some = Vec::from_iter(all.iter().copied().filter(|header| header.through.bits & 1 == 0));
    assert!(relays_are_right(&all, None) && relays_are_right(&some, None));
    for flaw in [DeliversAStreamUnhashed, ShowsABeginningUnhashed, KeepsTheBeginningOfAnotherBlock]
    {
        assert!(!relays_are_right(&some, Some(flaw)), "{flaw:?}");
    }
}

/// Witnesses hear only of last headers, so they give a producer that has lost its disk no segment back.
#[test]
fn a_lost_disk_can_contradict_a_broken_stream_but_no_block_that_witnesses_have() {
    let may_contradict = |left: Segment| {
        let state = Producer { written: left.is_last.then_some(left), ..Producer::default() };
        Prefix::all().filter(|&block| !left.is_true_of(block)).any(|block| {
            state.sign(Try { block, pace: 1, sent: 0, signed: None }, block.len, None).is_some()
        })
    };
    for left in all_segments() {
        assert_eq!(may_contradict(left), !left.is_last, "{left:?}");
    }
}
