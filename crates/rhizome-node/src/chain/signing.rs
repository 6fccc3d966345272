//! Whether a height is safe to sign.
//!
//! Invariant: a node never signs two blocks for one height, across crashes and lost disks. What it
//! signs is written ahead to the disk, as a Raft node does with its vote. The disk may be old or
//! empty, so after a start the node also signs nothing until a quorum of neighbours have listed their
//! heights, and never a height that they may have forgotten.

use rhizome_mesh::{Backend, Height, Mesh, Time};

use crate::{Node, PublishError};

/// Checks a height for which the mesh knows no header.
pub fn check_signing<B: Backend>(
    now: Time,
    mesh: &Mesh<B>,
    height: Height,
    may_leap: bool,
) -> Result<(), PublishError> {
    mesh.synced(now).map_err(|reason| PublishError::NotReady(reason.into()))?;
    let previous = mesh.step_from(height);
    if height > previous.plus(Node::MAX_STEP) && !may_leap {
        Err(PublishError::Leap { previous })
    } else if Some(height) <= mesh.newest_signed()
        || mesh.is_closed(height)
        || mesh.is_left_behind(height)
    {
        Err(PublishError::TooOld)
    } else {
        Ok(())
    }
}
