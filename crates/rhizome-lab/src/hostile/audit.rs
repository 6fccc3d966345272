//! The homomorphic check of every piece that a lab peer got, made apart from its own mesh.
//!
//! It works on the bytes as they arrived, with the real arithmetic whatever backend the mesh runs, and
//! a generation at a time once the block has passed, so that it delays nobody.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rhizome_codec::{Claim, Generators, Verdict, verify};
use rhizome_mesh::backend::Shape;
use rhizome_mesh::{Backend, Binding, Manifest, PeerId, Ristretto, Roster, SignedHeader, Time};

/// How long after its first piece a generation is examined.
const WAIT: Duration = Duration::from_millis(700);
/// Pieces beyond these are counted, but not checked.
const MAX_GENERATIONS: usize = 2048;
const MAX_PIECES: usize = 128;
const MAX_MANIFESTS: usize = 8192;
/// Forgers and two-faced producers make more than one manifest for a generation.
const MAX_VERSIONS: usize = 8;

/// A height and a generation.
type Place = (u64, u16);

pub(super) struct Exhibit {
    pub from: PeerId,
    pub link_key: [u8; 32],
    pub binding: Binding,
    pub piece: Vec<u8>,
}

pub(super) struct Audit {
    roster: Arc<Roster>,
    exhibits: BTreeMap<Place, Vec<Exhibit>>,
    queue: VecDeque<(Time, Place)>,
    manifests: BTreeMap<Place, Vec<Bytes>>,
    /// By producer and width, which may differ from one block to the next.
    generators: BTreeMap<(PeerId, usize), Option<Generators>>,
    rng: StdRng,
}

impl Audit {
    pub fn new(roster: Arc<Roster>) -> Audit {
        Audit {
            roster,
            exhibits: BTreeMap::new(),
            queue: VecDeque::new(),
            manifests: BTreeMap::new(),
            generators: BTreeMap::new(),
            // The nodes under audit make no attempt to fool it.
            rng: StdRng::seed_from_u64(0),
        }
    }

    pub fn keep_piece(&mut self, now: Time, height: u64, generation: u16, exhibit: Exhibit) {
        if self.queue.len() >= MAX_GENERATIONS {
            return;
        }
        let kept = self.exhibits.entry((height, generation)).or_insert_with(|| {
            self.queue.push_back((now + WAIT, (height, generation)));
            Vec::new()
        });
        if kept.len() < MAX_PIECES {
            kept.push(exhibit);
        }
    }

    pub fn keep_manifest(&mut self, height: u64, generation: u16, manifest: &[u8]) {
        let versions = self.manifests.entry((height, generation)).or_default();
        if versions.len() < MAX_VERSIONS && versions.iter().all(|known| known != manifest) {
            versions.push(Bytes::copy_from_slice(manifest));
        }
        if self.manifests.len() > MAX_MANIFESTS {
            self.manifests.pop_first();
        }
    }

    /// Examines one generation, if one is due. For each piece that it could judge, gives the sender,
    /// the height and whether it was valid.
    pub fn examine_next(
        &mut self,
        now: Time,
        header: impl Fn(u64) -> Option<SignedHeader>,
    ) -> Option<Vec<(PeerId, u64, bool)>> {
        let (_, place) = self.queue.pop_front_if(|first| first.0 <= now)?;
        let (exhibits, header) = (self.exhibits.remove(&place)?, header(place.0)?);
        let (geometry, generation) = (header.fields().geometry, usize::from(place.1));
        let shape =
            (generation < geometry.generations()).then(|| Shape::of(geometry, generation))?;
        let producer = self.roster.find(&header.fields().producer)?;
        let generators = self.generators.entry((producer, shape.width)).or_insert_with(|| {
            Ristretto::generators(&self.roster.member(producer).generators, shape.width)
        });

        let mut findings = Vec::new();
        for bytes in self.manifests.get(&place)? {
            let manifest = Manifest::parse(&header, generation, bytes.clone());
            let Some(manifest) =
                manifest.filter(|manifest| manifest.is_signed::<Ristretto>(&header))
            else {
                continue;
            };
            let commitments = &Ristretto::commitments(manifest.commitments(), shape)?;
            let (mut senders, mut claims) = (Vec::new(), Vec::new());
            for exhibit in exhibits
                .iter()
                .filter(|exhibit| manifest.binding(&exhibit.link_key) == exhibit.binding)
            {
                match Ristretto::parse(&exhibit.piece, shape) {
                    Some(piece) => {
                        senders.push(exhibit.from);
                        claims.push(Claim { sender: exhibit.from.0, commitments, piece });
                    }
                    None => findings.push((exhibit.from, place.0, false)),
                }
            }
            let verdicts = verify(generators.as_ref()?, claims, &mut self.rng);
            for (from, verdict) in senders.into_iter().zip(verdicts) {
                if !matches!(verdict, Verdict::Dropped) {
                    findings.push((from, place.0, matches!(verdict, Verdict::Valid(_))));
                }
            }
        }
        Some(findings)
    }
}
