//! The blocks that a witness must store before it takes office: all in its window that may have been confirmed.
//!
//! A block may have been confirmed unless the sources that keep its height without it are [enough](Sources::is_enough). So one that
//! only a liar names holds a witness back only until the others have answered. A witness that merely returns has seen
//! every handover, so it [puts off](Sources::may_put_off) a block that few have until further witnesses have answered.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use rhizome_overlay::{PublicKey, Votes};
use rhizome_wire::names::{BlockHash, BlockName, Height};
use rhizome_wire::spans::{self, Span};

use super::denials::Denials;
use super::sources::Sources;
use crate::config::EARLY_BLOCKS;
use crate::survey::Sheet;
use crate::table::Table;

struct Claim {
    hash: BlockHash,
    /// The weight of the sources that hold the block.
    weight: u128,
    backing: Backing,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Backing {
    /// The block's holders are not all liars.
    Attested,
    Unattested,
    /// The same, and the sources that could have refuted them have pruned the height.
    Irrefutable,
}

/// What the sources show of one block.
#[derive(Clone, Copy)]
struct Verdict {
    may_be_confirmed: bool,
    is_stray: bool,
    may_put_off: bool,
    weight: u128,
    backing: Backing,
}

impl Verdict {
    fn of(sources: &Sources<'_>, height: Height, holds: Votes<'_>, table: &Table) -> Verdict {
        let lacks = |key: &PublicKey| {
            !holds(key)
                && sources
                    .sheets
                    .get(key)
                    .is_none_or(|sheet| !is_blind(sources, sheet, height, table))
        };
        let is_unsure = |key: &PublicKey| {
            sources.sheets.get(key).is_some_and(|sheet| sheet.closed.contains(height))
        };
        let backing = if sources.judges().is_third(holds) {
            Backing::Attested
        } else if sources.is_enough(&|key| !holds(key)) {
            Backing::Irrefutable
        } else {
            Backing::Unattested
        };
        Verdict {
            may_be_confirmed: !sources.is_enough(&lacks),
            is_stray: sources.is_stray(&|key| lacks(key) && !is_unsure(key)),
            may_put_off: sources.may_put_off(&|key| !lacks(key)),
            weight: sources.judges().weight(holds),
            backing,
        }
    }
}

/// Whether a source may have had a block at a height of this node's window, although it names none: its own window is
/// shorter, or it has closed the height at a return.
fn is_blind(sources: &Sources<'_>, sheet: &Sheet, height: Height, table: &Table) -> bool {
    height <= sheet.floor_if_short_of(table.retain())
        || sources.is_return() && sheet.closed.contains(height)
}

pub(super) struct Estate {
    /// The blocks that may have been confirmed at each height, the likeliest first.
    claims: BTreeMap<Height, Vec<Claim>>,
    /// See [`Table::before_leap_among`].
    before_leap: Height,
    /// A block is left out, which a further source may yet show to be confirmed.
    has_strays: bool,
    /// Such blocks that are only put off, and are not stored.
    pub put_off: BTreeMap<Height, BlockHash>,
    /// The blocks that a returning witness has inherited at open heights, and that have turned out to be strays.
    pub refuted: Vec<BlockName>,
    /// Sources have pruned heights for which the window has room. One with a longer window may have blocks there.
    pub is_short: bool,
}

/// What a witness lacks of an [`Estate`].
#[derive(Default)]
pub(crate) struct Owed {
    /// How many heights lack a block.
    pub count: usize,
    /// How many of those lie beyond the horizon, on the word of members who may all be liars. They are not fetched.
    pub beyond: usize,
    /// How many others rest on such a word, which no further source can refute.
    pub irrefutable: usize,
    /// How many blocks of that kind are stored. A liar cannot make that number grow.
    pub irrefutable_stored: usize,
    /// The next block to store at each of them, lowest first, if it may be fetched yet.
    pub names: Vec<BlockName>,
    /// The lowest height of the window.
    pub from: Height,
}

impl Estate {
    /// The estate at the heights that are `asked` for.
    pub fn of(
        sources: &Sources<'_>,
        asked: impl Fn(Height) -> bool,
        denials: &mut Denials,
        table: &Table,
    ) -> Estate {
        let mut holders = BTreeMap::<BlockName, Vec<&PublicKey>>::new();
        for (key, sheet) in sources.sheets {
            let held = sheet.held().filter(|name| asked(name.height));
            held.for_each(|name| holders.entry(name).or_default().push(key));
        }
        let me = &sources.candidate.me;
        let refuted = denials.review(sources, &holders, &asked, table);
        holders.retain(|name, _| !denials.refutes(name));
        let heights = BTreeSet::from_iter(holders.keys().map(|name| name.height));
        for entry in table.newest_first().filter(|entry| entry.is_delivered) {
            let name = entry.header.name();
            if holders.contains_key(&name) || entry.is_vote() && heights.contains(&name.height) {
                let holders = holders.entry(name).or_default();
                holders.insert(holders.partition_point(|&key| key < me), me);
            }
        }
        // Most blocks have the same holders, and each test weighs whole sets.
        let (mut verdicts, mut claims) = (BTreeMap::new(), BTreeMap::<_, Vec<_>>::new());
        let (mut has_strays, mut put_off) = (false, BTreeMap::new());
        for (&name @ BlockName { height, hash }, holders) in &holders {
            let holds = |key: &PublicKey| holders.binary_search(&key).is_ok();
            let blind = Vec::from_iter(
                sources.sheets.values().map(|sheet| is_blind(sources, sheet, height, table)),
            );
            let Verdict { may_be_confirmed, is_stray, may_put_off, weight, backing } = *(verdicts
                .entry((holders, blind)))
            .or_insert_with(|| Verdict::of(sources, height, &holds, table));
            if may_be_confirmed && !is_stray && !may_put_off {
                claims.entry(height).or_default().push(Claim { hash, weight, backing });
            } else if may_be_confirmed && height > table.floor() {
                has_strays = true;
                put_off.extend((!is_stray && !table.is_stored(name)).then_some((height, hash)));
            }
        }
        claims.values_mut().for_each(|claims| claims.sort_by_key(|claim| Reverse(claim.weight)));
        let newest = claims.keys().next_back().copied().unwrap_or(Height::ZERO);
        let has_dropped = |sheet: &&Sheet| {
            let closed = sheet.closed.highest_up_to(newest).filter(|_| sources.is_return());
            closed.max(Some(sheet.floor_if_short_of(table.retain()))) > Some(table.floor())
        };
        let is_short = claims.len() < table.retain() && sources.sheets.values().any(has_dropped);
        let before_leap = table.before_leap_among(claims.keys().rev().copied());
        Estate { claims, before_leap, has_strays, put_off, refuted, is_short }
    }

    /// The blocks at a height, the likeliest first.
    pub fn at(&self, height: Height) -> impl Iterator<Item = BlockHash> {
        self.claims.get(&height).into_iter().flatten().map(|claim| claim.hash)
    }

    /// Until the witness `has_listened`, a further source may show that an unattested block is not owed.
    /// While it `awaits_sheets` of sources that are in reach, those may show older blocks.
    pub fn owed(&self, table: &Table, has_listened: bool, awaits_sheets: bool) -> Owed {
        let irrefutable = usize::from(self.is_short && awaits_sheets);
        let count = usize::from(self.has_strays && !has_listened) + irrefutable;
        let mut owed = Owed { count, irrefutable, ..Owed::default() };
        for (height, claims) in self.window(table) {
            owed.from = height;
            let name = |claim: &Claim| BlockName { height, hash: claim.hash };
            // Of several, even a delivered one is inherited, so that the log shows which is the likeliest.
            let is_done = |name| {
                table.is_stored(name) && (claims.len() == 1 || table.inherited.get(name).is_some())
            };
            if let Some(claim) = claims.iter().find(|claim| !is_done(name(claim))) {
                owed.count += 1;
                // Liars must not fill the disk with blocks that the window would never pass.
                let is_attested = claim.backing == Backing::Attested;
                let is_beyond = !is_attested && height > table.position().limit();
                owed.beyond += usize::from(is_beyond);
                owed.irrefutable +=
                    usize::from(!is_beyond && claim.backing == Backing::Irrefutable);
                let may_fetch = is_attested || has_listened && !is_beyond;
                owed.names.extend(may_fetch.then(|| name(claim)));
            } else if claims.iter().any(|claim| claim.backing == Backing::Irrefutable) {
                owed.irrefutable_stored += 1;
            }
        }
        owed.names.reverse();
        owed
    }

    /// The heights whose blocks may have been confirmed, and have no place in this node's window.
    pub fn left_out(&self, table: &Table) -> Vec<Span> {
        let kept = BTreeSet::from_iter(self.window(table).map(|(height, _)| height));
        spans::of_heights(self.claims.keys().rev().copied().filter(|height| !kept.contains(height)))
    }

    /// The heights that this node would keep, highest first. Those that push older ones out are counted apart, so
    /// that no producer's surplus hides the chain's blocks. Those after a leap on probation push nothing out.
    fn window(&self, table: &Table) -> impl Iterator<Item = (Height, &[Claim])> {
        let (position, mut left) =
            (table.position(), [table.retain() + EARLY_BLOCKS, table.retain()]);
        let is_on_probation =
            self.before_leap < Height::MAX && table.has_room_above(self.before_leap);
        let kept = self.claims.iter().rev().take_while(|&(&height, _)| height > table.floor());
        let counted = kept.map_while(move |(&height, claims)| {
            if is_on_probation && height > self.before_leap {
                return Some(Some((height, &claims[..])));
            }
            let is_full = left[1] == 0;
            let left =
                &mut left[usize::from(position.is_entered(height) && height <= position.ceiling())];
            let has_place = std::mem::replace(left, left.saturating_sub(1)) > 0;
            (!is_full).then(|| has_place.then_some((height, &claims[..])))
        });
        counted.flatten()
    }
}
