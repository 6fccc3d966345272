//! Random linear network coding whose pieces can be verified and recoded without decoding.
//!
//! A block is cut into *generations* of up to 32 source pieces ([`Geometry`], [`Source`]). A source
//! piece is a row `x` of ristretto255 scalars, and the producer publishes its commitment `<x, G>`
//! ([`Trapdoor`], [`Generators`], [`Commitments`]). What travels is a [`Piece`]: small integer
//! [`Coefficients`] `c` and the payload `y = Σ cᵢ xᵢ`. Commitments are linear, so anyone can
//! [`verify`] that `<y, G> = Σ cᵢ Cᵢ`. Only that check makes a [`VerifiedPiece`], and the
//! [`Recoder`] and [`decode`] take nothing else. Across generations there is an ordinary erasure
//! code: [`make_parity`] and [`restore`].
//!
//! [`Rank`] and [`Combination`] work on coefficients alone, so a simulator can run them without
//! payloads. The crate does no I/O and takes its randomness as an argument. `docs/security.md` has
//! the soundness argument.
//!
//! # A producer, a relay that never decodes, and a receiver
//!
//! ```
//! use rhizome_codec::*;
//! # fn main() -> Result<(), Box<dyn std::error::Error>> {
//! let rng = &mut rand::rng();
//! let block = b"any bytes at all ".repeat(1000);
//! let geometry = Geometry::new(block.len(), Format::Dense.width_for(1409))?;
//! let (pieces, width) = (geometry.pieces(0), geometry.width());
//!
//! // The producer's generators are well known, and it signs each generation's commitments.
//! let trapdoor = Trapdoor::from_seed(&[7; 32], width);
//! let generators = trapdoor.generators();
//! let source = Source::from_bytes(&block[geometry.bytes(0)], pieces, width);
//! let commitments = Commitments::parse(&trapdoor.commit(&source))?;
//!
//! // Every hop parses, verifies, and keeps what is new to it.
//! let receive = |piece: Piece, rank: &mut Rank, held: &mut Recoder| {
//!     let mut datagram = Vec::new();
//!     piece.write(piece.coefficients().bits(), &mut datagram);
//!     let piece = Piece::parse(&datagram, pieces, width)?;
//!     let claim = Claim { sender: 0, commitments: &commitments, piece };
//!     for verdict in verify(&generators, vec![claim], &mut rand::rng()) {
//!         let Verdict::Valid(piece) = verdict else { panic!("everyone here is honest") };
//!         if rank.insert(piece.coefficients()) {
//!             held.push(piece);
//!         }
//!     }
//!     Ok::<_, ParseError>(())
//! };
//!
//! let (mut relay_rank, mut relay) = (Rank::new(pieces), Recoder::new());
//! let (mut rank, mut receiver) = (Rank::new(pieces), Recoder::new());
//! while !rank.is_full() {
//!     receive(source.recode(rng), &mut relay_rank, &mut relay)?;
//!     if let Some((recoded, _)) = relay.recode(rng) {
//!         receive(recoded, &mut rank, &mut receiver)?;
//!     }
//! }
//! let bytes = decode(receiver.rows(), geometry.bytes(0).len())?;
//! assert_eq!(bytes, block);
//! # Ok(()) }
//! ```

mod coefficients;
mod combination;
mod commit;
mod decode;
mod error;
mod field;
mod format;
mod geometry;
mod kernel;
mod multiscalar;
mod packing;
mod parity;
mod payloads;
mod piece;
mod rank;
mod recode;
mod row;
mod source;
mod sparse;
mod verify;
mod weights;

pub use coefficients::Coefficients;
pub use combination::Combination;
pub use commit::{Commitments, Generators, POINT_BYTES, Trapdoor};
pub use decode::{decode, sparse_rows};
pub use error::{DecodeError, GeometryError, ParityError, ParseError};
pub use field::ELEMENT_BYTES;
pub use format::Format;
pub use geometry::{GENERATION_PIECES, Geometry, MAX_BLOCK_LEN, MAX_PARITY, MAX_WIDTH};
pub use kernel::{Kernel, KernelCeiling, UnknownKernel, prefetch};
pub use packing::{edit_payload, payload_len};
pub use parity::{
    Part, Share, join_parts, join_restored, make_parity, parity_part, prepare_parity, restore,
    restore_part,
};
pub use payloads::rows_taken;
pub use piece::Piece;
pub use rank::Rank;
pub use recode::Recoder;
pub use row::FreeRows;
pub use source::Source;
pub use verify::{Claim, Verdict, VerifiedPiece, verify};
