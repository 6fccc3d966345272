//! The packet thread's logic, which does no I/O. The simulator runs it too. It is public for the
//! simulator's sake alone, and may change at any time.

mod calls;
mod dispatcher;
mod environment;
mod load;
mod publishing;
mod signing;
mod vitals;

pub use self::calls::{Outcome, Publish, Published, Repeat};
pub use self::dispatcher::Dispatcher;
pub use self::environment::Environment;
pub(crate) use self::load::{Load, Threshold};
pub use self::signing::{check_height, check_hosted_height, is_covered_by_word};
pub use self::vitals::Vitals;
