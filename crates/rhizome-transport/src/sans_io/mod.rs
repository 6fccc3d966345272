//! The packet thread's logic, which does no I/O. The simulator runs it too. It is public for the
//! simulator's sake alone, and may change at any time.

mod dispatcher;
mod environment;
mod load;
mod publishing;
mod vitals;

pub use self::dispatcher::Dispatcher;
pub use self::environment::{Environment, Outcome};
pub use self::publishing::{Publish, Published, Repeat};
pub use self::vitals::Vitals;
