//! How often a recoded piece is useless to a receiver that lacks something its sender holds.
//!
//! A producer, eight relays and a receiver stand in a line, with 30 % loss on every hop. A relay
//! learns its rows a burst at a time and sends at once, then goes on until the next node is full.

use rand::RngExt;
use rand::rngs::StdRng;
use rhizome_codec::{Coefficients, Combination, GENERATION_PIECES, Rank};

use crate::{Block, Outcome, judge};

const RELAYS: usize = 8;
const LOSS: f64 = 0.3;
const GENERATIONS: usize = 2000;

#[derive(Clone, Copy)]
struct Relays {
    /// Rows learnt at a time.
    burst: usize,
    /// Pieces sent for each row learnt.
    rate: f64,
    /// Whether a relay with full rank decodes, and starts again from small coefficients.
    decode: bool,
}

/// Counts of the pieces that arrived from a relay while the receiver lacked something.
#[derive(Default)]
struct Tally {
    arrived: u32,
    useless: u32,
    /// Those that arrived when only one dimension was missing.
    arrived_last: u32,
    useless_last: u32,
    bits: u32,
}

pub fn report(_: &Block, rng: &mut StdRng) -> Outcome {
    println!("\nPieces that are not innovative, through {RELAYS} relays at 30 % loss");
    println!("burst  sent/row  relays decode     all %   last dimension %   mean bits");
    let mut shares = Vec::new();
    for decode in [false, true] {
        for (burst, rate) in [(1, 1.0), (1, 1.43), (4, 1.43), (10, 1.43), (20, 1.43)] {
            let mut tally = Tally::default();
            for _ in 0..GENERATIONS {
                chain(Relays { burst, rate, decode }, &mut tally, rng)?;
            }
            let all = 100.0 * f64::from(tally.useless) / f64::from(tally.arrived);
            let last = 100.0 * f64::from(tally.useless_last) / f64::from(tally.arrived_last);
            let bits = f64::from(tally.bits) / f64::from(tally.arrived);
            println!("{burst:>5}{rate:>10.2}{decode:>15}{all:>10.3}{last:>19.3}{bits:>12.1}");
            shares.push(all);
        }
    }
    judge("% with one piece sent for each learnt, never decoding", shares[0], 0.5);
    judge("% in the worst of these schedules", shares.iter().copied().fold(0.0, f64::max), 0.5);
    Ok(())
}

fn chain(relays: Relays, tally: &mut Tally, rng: &mut StdRng) -> Outcome {
    let (mut rank, mut rows) = (Rank::new(GENERATION_PIECES), Vec::new());
    while !rank.is_full() {
        let row = Combination::of_source(GENERATION_PIECES, rng).coefficients;
        rows.extend(rank.insert(&row).then_some(row));
    }
    for _ in 0..RELAYS {
        rows = hop(&rows, relays, tally, rng)?;
    }
    Ok(())
}

/// Returns the rows that the next node ends up with.
fn hop(
    rows: &[Coefficients],
    relays: Relays,
    tally: &mut Tally,
    rng: &mut StdRng,
) -> Outcome<Vec<Coefficients>> {
    let (mut rank, mut received) = (Rank::new(rows.len()), Vec::new());
    let (mut learnt, mut sent) = (0, 0.0);
    while !rank.is_full() {
        sent += 1.0;
        if sent > learnt as f64 * relays.rate {
            learnt = rows.len().min(learnt + relays.burst);
        }
        if rank.rank() == learnt || rng.random_bool(LOSS) {
            continue;
        }
        let combination = if relays.decode && learnt == rows.len() {
            Combination::of_source(learnt, rng)
        } else {
            Combination::draw(&rows[..learnt], rng).ok_or("nothing to combine")?
        };
        let last = rank.rank() + 1 == rows.len();
        let innovative = rank.insert(&combination.coefficients);
        received.extend(innovative.then_some(combination.coefficients));
        tally.arrived += 1;
        tally.useless += u32::from(!innovative);
        tally.arrived_last += u32::from(last);
        tally.useless_last += u32::from(last && !innovative);
        tally.bits += u32::from(combination.coefficients.bits());
    }
    Ok(received)
}
