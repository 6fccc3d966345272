//! Says why a block took as long as it did, from the traces of one node or of many.
//!
//! 1. `delivery` follows the last generation that a node needed back to the producer, and divides the
//!    time among [`Phase`]s. This is critical-path analysis, as in Dapper.
//! 2. `measure` lists what can be read from a trace, and how much time a difference can cost.
//! 3. `compare` reads each measure during the block, and holds it against the same node's healthy
//!    blocks, the other nodes, and what the design expects.
//! 4. `blame` gathers the differences by the node that they have in common, and `wording` cites the
//!    decision that set each.
//!
//! Nothing here knows any rule of the protocol: reasons and inputs are quoted from the trace.
//!
//! ```no_run
//! let traces = rhizome_explain::Traces::load("run/traces".as_ref())?;
//! println!("{}", traces.explain(7, None)?);
//! # Ok::<(), rhizome_explain::ExplainError>(())
//! ```

mod blame;
mod compare;
mod delivery;
mod explanation;
mod files;
mod life;
mod measure;
mod numbers;
mod perfetto;
mod phrases;
mod picture;
mod render;
mod traces;
mod wording;

pub use self::delivery::{Phase, Span};
pub use self::explanation::{Cause, Explanation, PhaseTime};
pub use self::perfetto::write_perfetto;
pub use self::picture::Picture;
pub use self::traces::{ExplainError, Traces};
pub use self::wording::Evidence;

/// A block that takes longer, in milliseconds, is late.
const DEADLINE_MS: f64 = 1500.0;

/// The value that a `share` of the others lie below.
fn quantile(values: impl IntoIterator<Item = f64>, share: f64) -> Option<f64> {
    let mut values: Vec<_> = values.into_iter().collect();
    values.sort_by(f64::total_cmp);
    values.get((values.len().checked_sub(1)? as f64 * share).round() as usize).copied()
}

fn median(values: impl IntoIterator<Item = f64>) -> Option<f64> {
    quantile(values, 0.5)
}
