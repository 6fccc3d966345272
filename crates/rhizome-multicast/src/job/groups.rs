//! The groups of one block's manifests whose signatures have been checked.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use rhizome_wire::header::SignedHeader;
use rhizome_wire::manifest::{Manifest, Seal};

use crate::backend::Signatures;

/// The seal that last held for each group, by the group's first generation. So the block's size bounds them,
/// whatever its producer signs. Jobs share the seals, because a group's manifests arrive together.
///
/// A seal includes the signature. Otherwise a true path could carry a false signature in, and this node would be
/// blamed for passing that on.
#[derive(Clone, Default)]
pub struct CheckedGroups(Arc<Mutex<BTreeMap<usize, Seal>>>);

impl CheckedGroups {
    /// The same as [`Manifest::is_signed`], with one check of a signature for each group.
    pub(super) fn is_signed<S: Signatures>(
        &self,
        header: &SignedHeader,
        manifest: &Manifest,
    ) -> bool {
        if self.contains(manifest) {
            return true;
        }
        let is_signed = manifest.is_signed::<S>(header);
        if is_signed {
            let seal = manifest.seal();
            self.lock().insert(seal.generations.start, seal);
        }
        is_signed
    }

    pub(super) fn contains(&self, manifest: &Manifest) -> bool {
        let seal = manifest.seal();
        self.lock().get(&seal.generations.start) == Some(&seal)
    }

    /// Whether a checked group has this generation.
    pub(super) fn covers(&self, generation: usize) -> bool {
        let seals = self.lock();
        seals
            .range(..=generation)
            .next_back()
            .is_some_and(|(_, seal)| generation < seal.generations.end)
    }

    fn lock(&self) -> MutexGuard<'_, BTreeMap<usize, Seal>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
