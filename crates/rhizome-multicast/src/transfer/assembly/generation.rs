//! One generation at one node: its manifest, and its pieces from arrival to the decoded chunk.

use std::sync::Arc;

use bytes::Bytes;
use rhizome_codec::{Coefficients, Combination, Rank, payload_len};
use rhizome_link::Time;
use rhizome_wire::manifest::Manifest;
use rhizome_wire::wire::RankReport;

use crate::backend::{Backend, Shape, Share};
use crate::job::{Opened, Ticket};
use crate::parcel::{Mix, Source};

/// The most different copies of one manifest that workers verify at once.
const MAX_UNVERIFIED_MANIFESTS: usize = 4;

/// The most bits of a coefficient in a *small* row. By Hadamard's bound the determinant of small rows is
/// at most (32 × √32)^32 = 2^240, below the group's order. So small rows that the rank tracker finds
/// independent do decode. A node that has the chunk sends only small rows.
const SMALL_BITS: u8 = 6;

/// About how much memory a manifest's parsed commitments take.
const COMMITMENTS_BYTES: usize = 7 << 10;
/// About how much memory an undecoded generation takes beside its payloads.
const ROWS_BYTES: usize = 4 << 10;

/// The last piece that raised a generation's rank.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    pub at: Time,
    /// The piece's sender has full rank and thinks that it has sent enough.
    pub last_run: bool,
}

enum Content<B: Backend> {
    Empty,
    Partial(Box<Rows<B>>),
    Decoded(Bytes),
}

struct Rows<B: Backend> {
    /// Counts pieces as they arrive, so that feedback need not wait for verification. It is rebuilt
    /// if one of them turns out bad.
    rank: Rank,
    /// The pieces that are counted but not yet verified. A ticket is a serial number that names
    /// one.
    unverified: Vec<(Ticket, Coefficients)>,
    next_ticket: Ticket,
    /// Rows of full rank have failed to decode, so only [small](SMALL_BITS) ones count from now on.
    takes_only_small: bool,
    /// The only pieces that are ever recoded or decoded. The job that decodes them shares them.
    verified: Arc<B::Recoder>,
}

pub struct Generation<B: Backend> {
    shape: Shape,
    /// Set once a manifest's signature has been verified.
    manifest: Option<Manifest>,
    /// The manifest's hashes, parsed for verifying pieces. Needed only while pieces may arrive.
    commitments: Option<Arc<B::Commitments>>,
    unverified_manifests: Vec<Bytes>,
    content: Content<B>,
    last_arrival: Option<Arrival>,
}

impl<B: Backend> Generation<B> {
    pub(super) fn new(shape: Shape) -> Self {
        Generation {
            shape,
            manifest: None,
            commitments: None,
            unverified_manifests: Vec::new(),
            content: Content::Empty,
            last_arrival: None,
        }
    }

    pub fn shape(&self) -> Shape {
        self.shape
    }

    pub fn manifest(&self) -> Option<&Manifest> {
        self.manifest.as_ref()
    }

    pub fn commitments(&self) -> Option<&Arc<B::Commitments>> {
        self.commitments.as_ref()
    }

    pub fn last_arrival(&self) -> Option<Arrival> {
        self.last_arrival
    }

    /// The rank, counting pieces that are still to be verified.
    pub fn rank(&self) -> usize {
        match &self.content {
            Content::Empty => 0,
            Content::Partial(rows) => rows.rank.rank(),
            Content::Decoded(_) => self.shape.pieces,
        }
    }

    /// The rank that this node can send from.
    pub fn verified_rank(&self) -> usize {
        match &self.content {
            Content::Partial(rows) => B::rows(&rows.verified).len(),
            _ => self.rank(),
        }
    }

    pub fn is_half_full(&self) -> bool {
        self.rank() * 2 > self.shape.pieces
    }

    /// The generation's bytes, once it is decoded.
    pub fn chunk(&self) -> Option<&Bytes> {
        match &self.content {
            Content::Decoded(chunk) => Some(chunk),
            _ => None,
        }
    }

    /// The generation's rows, if there are enough to decode and that is still to be done.
    pub fn decodable_rows(&self) -> Option<Arc<B::Recoder>> {
        let Content::Partial(rows) = &self.content else { return None };
        (self.verified_rank() == self.shape.pieces).then(|| Arc::clone(&rows.verified))
    }

    /// The combinations that the verified rows are, in the order of their arrival. None once the generation is decoded.
    pub fn verified_coefficients(&self) -> Vec<Coefficients> {
        let Content::Partial(rows) = &self.content else { return Vec::new() };
        B::rows(&rows.verified).iter().map(B::row_coefficients).copied().collect()
    }

    /// Writes the payloads of the combinations that were just drawn.
    pub fn write_payloads(&self, drawn: &[Combination], payloads: &mut [&mut [u8]]) {
        match &self.content {
            Content::Empty => {}
            Content::Decoded(chunk) => B::encode_chunk(chunk, self.shape, drawn, payloads),
            Content::Partial(rows) => B::recode(&rows.verified, drawn, payloads),
        }
    }

    /// Like [`write_payloads`](Self::write_payloads), for later and for any thread.
    pub fn mix(&self, drawn: Vec<Combination>) -> Option<Mix<B>> {
        let source = match &self.content {
            Content::Empty => return None,
            Content::Decoded(chunk) => Source::Chunk(chunk.clone()),
            Content::Partial(rows) => Source::Rows(Arc::clone(&rows.verified)),
        };
        Some(Mix { source, shape: self.shape, drawn })
    }

    /// Whether a received manifest should go to a worker: no identical copy is being verified, and
    /// there is room for another.
    pub fn admits_manifest(&self, bytes: &[u8]) -> bool {
        self.unverified_manifests.len() < MAX_UNVERIFIED_MANIFESTS
            && self.unverified_manifests.iter().all(|copy| copy != bytes)
    }

    /// Whether a piece could raise the generation's rank now, and be verified without waiting for
    /// anything.
    pub fn needs_pieces(&self) -> bool {
        self.report().has_manifest() && self.rank() < self.shape.pieces
    }

    /// About how many bytes the generation takes, counting pieces that are still to be verified.
    pub(super) fn memory(&self) -> usize {
        let commitments = self.commitments.as_ref().map_or(0, |_| COMMITMENTS_BYTES);
        let rows = if matches!(self.content, Content::Partial(_)) { ROWS_BYTES } else { 0 };
        commitments + rows + self.rank() * payload_len(self.shape.width)
    }

    /// The generation's chunk and manifest, once both are here. They are the input to the Reed-Solomon
    /// code.
    pub(super) fn share(&self) -> Option<Share> {
        Some(Share { chunk: self.chunk()?.clone(), note: self.manifest.as_ref()?.note() })
    }

    /// The generation's manifest, if that has come and the chunk has not.
    pub(super) fn opened(&self) -> Option<Opened<B>> {
        let manifest = self.manifest.clone().filter(|_| self.chunk().is_none())?;
        Some(Opened { manifest, commitments: self.commitments.clone() })
    }

    pub(super) fn report(&self) -> RankReport {
        let has_manifest = self.manifest.is_some() || !self.unverified_manifests.is_empty();
        RankReport::new(self.rank(), has_manifest, false)
    }

    pub(super) fn add_unverified_manifest(&mut self, bytes: Bytes) {
        self.unverified_manifests.push(bytes);
    }

    pub(super) fn remove_unverified_manifest(&mut self, bytes: &[u8]) {
        self.unverified_manifests.retain(|copy| copy != bytes);
    }

    pub(super) fn set_manifest(&mut self, Opened { manifest, commitments }: Opened<B>) {
        (self.manifest, self.commitments) = (Some(manifest), commitments);
    }

    pub(super) fn set_chunk(&mut self, chunk: Bytes) {
        self.content = Content::Decoded(chunk);
    }

    pub(super) fn set_last_arrival(&mut self, arrival: Arrival) {
        self.last_arrival = Some(arrival);
    }

    /// Counts an unverified piece. Returns a ticket for [`Self::settle`] if it raises the rank.
    pub(super) fn count(&mut self, coefficients: &Coefficients) -> Option<Ticket> {
        if let Content::Empty = self.content {
            self.content = Content::Partial(Box::new(Rows {
                rank: Rank::new(self.shape.pieces),
                unverified: Vec::with_capacity(self.shape.pieces),
                next_ticket: 0,
                takes_only_small: false,
                verified: Arc::default(),
            }));
        }
        let Content::Partial(rows) = &mut self.content else { return None };
        let is_refused = rows.takes_only_small && !is_small(coefficients);
        if is_refused || rows.rank.is_full() || !rows.rank.insert(coefficients) {
            return None;
        }
        rows.next_ticket += 1;
        rows.unverified.push((rows.next_ticket, *coefficients));
        Some(rows.next_ticket)
    }

    /// Keeps a counted piece that proved good, or takes back one that did not.
    pub(super) fn settle(&mut self, ticket: Ticket, verified: Option<B::Verified>) {
        let Content::Partial(rows) = &mut self.content else { return };
        let Some(index) = rows.unverified.iter().position(|piece| piece.0 == ticket) else {
            return;
        };
        rows.unverified.swap_remove(index);
        match verified {
            Some(piece) => B::push(Arc::make_mut(&mut rows.verified), piece),
            None => rows.recount(self.shape),
        }
    }

    /// Drops the rows that the decoder found `redundant`. Their sender could make up the rank with more of
    /// the same for ever, so only small rows replace them. A second failure leaves none but small rows,
    /// and so is the last.
    pub(super) fn drop_redundant(&mut self, redundant: &[usize]) {
        let Content::Partial(rows) = &mut self.content else { return };
        let has_failed_before = std::mem::replace(&mut rows.takes_only_small, true);
        self.drop_rows(|index, row| {
            redundant.contains(&index) || (has_failed_before && !is_small(row))
        });
    }

    /// Drops the verified rows that `unwanted` picks by their position and coefficients.
    pub(super) fn drop_rows(&mut self, unwanted: impl Fn(usize, &Coefficients) -> bool) {
        let Content::Partial(rows) = &mut self.content else { return };
        let old = std::mem::take(&mut rows.verified);
        for (index, row) in B::rows(&old).iter().enumerate() {
            if !unwanted(index, B::row_coefficients(row)) {
                B::push(Arc::make_mut(&mut rows.verified), row.clone());
            }
        }
        rows.recount(self.shape);
    }
}

fn is_small(row: &Coefficients) -> bool {
    row.bits() <= SMALL_BITS
}

impl<B: Backend> Rows<B> {
    fn recount(&mut self, shape: Shape) {
        self.rank = Rank::new(shape.pieces);
        let verified = B::rows(&self.verified).iter().map(B::row_coefficients);
        for coefficients in verified.chain(self.unverified.iter().map(|piece| &piece.1)) {
            self.rank.insert(coefficients);
        }
    }
}
