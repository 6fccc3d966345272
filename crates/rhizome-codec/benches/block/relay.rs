//! All that a relay does with a block, from datagram bytes in to datagram bytes out.

use std::fmt;

use rand::rngs::StdRng;
use rhizome_codec::*;

use crate::{Block, Outcome, timed};

/// How pieces arrive. Each sender supplies its own generations, `run` pieces of one and then of
/// another, and a check holds `quota` pieces of every sender.
#[derive(Clone, Copy)]
pub struct Schedule {
    pub senders: usize,
    pub quota: usize,
    pub run: usize,
}

impl Schedule {
    /// Four senders, each at the limit of unproven pieces and sending whole generations.
    pub const FULL: Self = Self { senders: 4, quota: 20, run: GENERATION_PIECES };
}

#[derive(Clone)]
struct Datagram {
    sender: u32,
    generation: usize,
    bytes: Vec<u8>,
}

/// The datagrams of each check: dense pieces, recoded by the producer and again by one relay.
pub struct Traffic(Vec<Vec<Datagram>>);

impl Traffic {
    pub fn new(block: &Block, schedule: Schedule, rng: &mut StdRng) -> Outcome<Self> {
        let mut queues = vec![Vec::new(); schedule.senders];
        for generation in 0..block.sources.len() {
            let sender = generation % schedule.senders;
            let upstream = hold(block, generation, rng)?;
            let mut rank = Rank::new(upstream.len());
            for sent in 0.. {
                let (piece, _) = upstream.recode(rng).ok_or("nothing held")?;
                let mut bytes = Vec::new();
                piece.write(piece.coefficients().bits(), &mut bytes);
                // A sender takes turns between two generations.
                let turn = (generation / schedule.senders / 2, sent / schedule.run);
                queues[sender].push((turn, Datagram { sender: sender as u32, generation, bytes }));
                if rank.insert(piece.coefficients()) && rank.is_full() {
                    break;
                }
            }
        }
        let mut checks = Vec::new();
        for mut queue in queues {
            queue.sort_by_key(|&(turn, _)| turn);
            checks.resize(checks.len().max(queue.len().div_ceil(schedule.quota)), Vec::new());
            for (position, (_, datagram)) in queue.into_iter().enumerate() {
                checks[position / schedule.quota].push(datagram);
            }
        }
        Ok(Self(checks))
    }
}

/// A full rank of verified pieces, straight from the producer.
pub fn hold(block: &Block, generation: usize, rng: &mut StdRng) -> Outcome<Recoder> {
    let commitments = &Commitments::parse(&block.commitments[generation])?;
    let (mut rank, mut claims) = (Rank::new(commitments.len()), Vec::new());
    while !rank.is_full() {
        let piece = block.sources[generation].recode(rng);
        if rank.insert(piece.coefficients()) {
            claims.push(Claim { sender: 0, commitments, piece });
        }
    }
    let mut held = Recoder::new();
    for verdict in verify(&block.generators, claims, rng) {
        let Verdict::Valid(piece) = verdict else { return Err("an honest piece failed".into()) };
        held.push(piece);
    }
    Ok(held)
}

/// Milliseconds by stage.
#[derive(Clone, Copy, Default)]
pub struct Times {
    parse: f64,
    decompress: f64,
    verify: f64,
    rank: f64,
    recode: f64,
    decode: f64,
}

impl Times {
    pub const HEADING: &str = "   total   parse  points  verify    rank  recode  decode";
    pub const NEVER: Self =
        Self { parse: f64::MAX, decompress: 0.0, verify: 0.0, rank: 0.0, recode: 0.0, decode: 0.0 };

    pub fn total(&self) -> f64 {
        self.stages().iter().sum()
    }

    pub fn faster(self, other: Self) -> Self {
        if other.total() < self.total() { other } else { self }
    }

    fn stages(&self) -> [f64; 6] {
        [self.parse, self.decompress, self.verify, self.rank, self.recode, self.decode]
    }
}

impl fmt::Display for Times {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        [self.total()].iter().chain(&self.stages()).try_for_each(|ms| write!(f, "{ms:>8.1}"))
    }
}

/// Relays the block once. Every piece sent is a dense combination of a full rank, which is the
/// dearest kind.
pub fn run(block: &Block, traffic: &Traffic, rng: &mut StdRng) -> Outcome<Times> {
    let (width, mut times, mut wire) = (block.width, Times::default(), Vec::new());
    let commitments: Vec<_> = timed(&mut times.decompress, || {
        block.commitments.iter().map(|bytes| Commitments::parse(bytes)).collect::<Result<_, _>>()
    })?;
    let mut generations: Vec<_> = timed(&mut times.rank, || {
        commitments.iter().map(|points| (Rank::new(points.len()), Recoder::new())).collect()
    });

    for check in &traffic.0 {
        // A socket leaves datagrams in the cache, and rlnc decodes pieces that it has just written.
        let check = check.clone();
        let claim = |datagram: &Datagram| {
            let commitments = &commitments[datagram.generation];
            let piece = Piece::parse(&datagram.bytes, commitments.len(), width)?;
            Ok::<_, ParseError>(Claim { sender: datagram.sender, commitments, piece })
        };
        let claims = timed(&mut times.parse, || check.iter().map(claim).collect::<Result<_, _>>())?;
        let verdicts = timed(&mut times.verify, || verify(&block.generators, claims, rng));

        let mut complete = Vec::new();
        timed(&mut times.rank, || {
            for (&Datagram { generation, .. }, verdict) in check.iter().zip(verdicts) {
                let Verdict::Valid(piece) = verdict else { panic!("an honest piece failed") };
                let (rank, held) = &mut generations[generation];
                if rank.insert(piece.coefficients()) {
                    held.push(piece);
                    if rank.is_full() {
                        complete.push((generation, std::mem::take(held)));
                    }
                }
            }
        });

        for (generation, held) in complete {
            let (len, pieces) = (block.bytes(generation).len(), held.len());
            timed(&mut times.recode, || {
                write_run(&held, block.pieces_sent(generation), width, &mut wire, rng)
            });
            let bytes = timed(&mut times.decode, move || decode(held.rows(), len))?;

            assert_eq!(bytes, block.bytes(generation), "wrong decode");
            let sent = wire.chunks(Piece::encoded_len(pieces, width, BURST_BITS));
            assert_eq!(sent.len(), block.pieces_sent(generation));
            for bytes in sent {
                let piece = Piece::parse(bytes, pieces, width)?;
                assert!(block.sources[generation].matches(&piece), "wrong piece sent");
            }
        }
    }
    assert!(generations.iter().all(|(rank, _)| rank.is_full()), "a generation was not decoded");
    Ok(times)
}

/// Replaces `wire` with fresh pieces, as a node makes them.
fn write_run(held: &Recoder, count: usize, width: usize, wire: &mut Vec<u8>, rng: &mut StdRng) {
    let combinations: Vec<_> = (0..count).filter_map(|_| held.draw(rng)).collect();
    wire.clear();
    for combination in &combinations {
        combination.coefficients.write(held.len(), BURST_BITS, wire);
        wire.resize(wire.len() + payload_len(width), 0);
    }
    let start = Coefficients::encoded_len(held.len(), BURST_BITS);
    let pieces = wire.chunks_mut(Piece::encoded_len(held.len(), width, BURST_BITS));
    held.write_payloads(
        &combinations,
        &mut pieces.map(|piece| &mut piece[start..]).collect::<Vec<_>>(),
    );
}

/// One coefficient width for a whole burst, as when it is sent with segmentation offload.
const BURST_BITS: u8 = 12;
