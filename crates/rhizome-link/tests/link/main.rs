//! Endpoints in virtual time. Run with `--nocapture` to see the figures.

mod attacks;
mod feedback;
mod handshake;
mod hosts;
mod limits;
mod liveness;
mod measuring;
mod negotiation;
mod net;
mod paths;
mod vectors;
