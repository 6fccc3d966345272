//! Which heights a producer may still sign.
//!
//! Under [`Finality::Host`](rhizome_mesh::Finality::Host) no witness remembers what a key has signed, and a disk may be
//! old or empty at any start. So a process signs nothing until its host has said how far the key has signed. The disk
//! and the neighbours' headers can only raise that height, which catches most wrong answers.

use rhizome_link::Time;
use rhizome_mesh::{Backend, Height, Mesh, NotReady};

use super::Publish;
use crate::PublishError;

/// Checks a height for which the mesh knows no header. The caller knows whether it `is_used_up` for other reasons than
/// the mesh's.
pub fn check_height<B: Backend>(
    mesh: &Mesh<B>,
    height: Height,
    may_leap: bool,
    is_used_up: bool,
) -> Result<(), PublishError> {
    let previous = mesh.step_from(height);
    if height > previous.plus(Publish::MAX_STEP) && !may_leap {
        Err(PublishError::Leap { previous })
    } else if Some(height) <= mesh.newest_signed() && !mesh.has_failed_to_sign(height)
        || mesh.is_closed(height)
        || is_used_up
        || mesh.is_left_behind(height)
    {
        // These may be the bytes of the block that is on its way.
        mesh.has_heard_of(height).map_err(not_ready)?;
        Err(PublishError::TooOld)
    } else {
        Ok(())
    }
}

/// All that is checked of such a height where finality is the host's.
pub fn check_hosted_height<B: Backend>(
    now: Time,
    mesh: &Mesh<B>,
    height: Height,
    may_leap: bool,
) -> Result<(), PublishError> {
    let is_used_up = is_covered_by_word(mesh, height)?;
    mesh.synced(now).map_err(not_ready)?;
    check_height(mesh, height, may_leap, is_used_up)?;
    mesh.knows_if_left_behind(now, height).map_err(not_ready)
}

/// Whether the host has said that this key may have signed a height. A remote signer's record needs no such word.
pub fn is_covered_by_word<B: Backend>(
    mesh: &Mesh<B>,
    height: Height,
) -> Result<bool, PublishError> {
    match mesh.highest_signed() {
        Some(highest) => Ok(height <= highest),
        None if mesh.signer_at(height).is_some() => Ok(false),
        None => Err(PublishError::Outdated),
    }
}

fn not_ready(reason: NotReady) -> PublishError {
    PublishError::NotReady(reason.into())
}
