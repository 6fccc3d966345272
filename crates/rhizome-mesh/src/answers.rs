//! What a node says of a block without a transfer's help, from the table alone.
//!
//! Invariant: each answer is charged to the neighbour that asked, so that questions cannot fill the uplink.

use rhizome_link::Time;
use rhizome_multicast::Links;
use rhizome_multicast::backend::Backend;
use rhizome_multicast::slot::Sender;
use rhizome_multicast::transfers::Transfers;
use rhizome_wire::header::SignedHeader;
use rhizome_wire::names::{BlockHash, Height};
use rhizome_wire::wire::{Feedback, Frame, Name, Names, NamesRequest, Phase, Post};

use crate::limits::Limits;
use crate::table::{Entry, Role, Table};

/// Sends a neighbour the headers that are listed for these heights.
pub fn headers<B: Backend>(
    now: Time,
    to: Sender,
    heights: &[Height],
    (table, transfers): (&Table, &Transfers<B>),
    links: &mut Links<'_>,
) {
    for &height in heights {
        if let Some(entry) = table.listed(height)
            && links.allow_header(now, to.slot)
        {
            let age = entry.block(transfers).and_then(|block| block.announced_age(now));
            links.send(to.id, &Frame::Header { age, header: entry.header.as_bytes() });
        }
    }
}

/// Names the blocks that this node has delivered or inherited, highest first.
/// A node that goes by its pins can ask nobody else, so it also hears of a rival that is all that this node has at a height.
/// That is not named as held, which would be a vote: any client can have a loser fetched.
pub fn names(
    request: &NamesRequest,
    (post, limits): (Post, &Limits),
    doubted: impl Iterator<Item = Height>,
    table: &Table,
) -> Option<Names> {
    // A survey of skips asks each witness once, and this one will soon have a say.
    if post.phase == Phase::Returning && request.wants_proven && !request.is_second_hand {
        return None;
    }
    let listed = |entry: &Entry| {
        // Only a delivered block binds this node to give no receipts below it.
        let previous = if !entry.is_delivered {
            entry.height().below()
        } else if request.is_second_hand {
            table.proven_previous(entry)
        } else {
            table.promised_previous(entry)
        };
        let (height, hash, is_held) = (entry.height(), entry.header.hash(), entry.is_vote());
        // Polls list a node's own block before it is stored, and a node that inquires about that height needs its name.
        let is_named = entry.is_delivered && !table.is_premature(entry.header.name());
        (is_named || is_held && height == *request.heights.end()).then_some(Name {
            height,
            hash,
            previous,
            is_held,
            is_inherited: false,
        })
    };
    let rival = |entry: &Entry| {
        let height = entry.height();
        let hash = table.stored_rival(height).filter(|_| request.is_second_hand)?.hash;
        Some(Name { height, hash, previous: height.below(), is_held: false, is_inherited: false })
    };
    let inherited = table.inherited.newest_first().map(|block| block.header.height());
    // A page takes few of a long tail's entries. Above its heights, only those matter whose skips may reach into them.
    let above = table.skipping_above(*request.heights.end()).rev();
    let entries = above.chain(table.within(request.heights.clone()).rev());
    let names = falling_union(entries.map(Entry::height), inherited).flat_map(|height| {
        let own = table.listed(height).and_then(|entry| listed(entry).or_else(|| rival(entry)));
        names_at(height, own, limits, table)
    });
    let mut shut = limits.shut(table);
    shut.extend(doubted.map(|height| height..=height));
    let mut page = request.answer((post, table.floor()), shut.highest_first(), names)?;
    request.add_proven(&mut page, table.proven());
    Some(page)
}

/// Each height that either of two falling series has, once.
fn falling_union(
    one: impl Iterator<Item = Height>,
    other: impl Iterator<Item = Height>,
) -> impl Iterator<Item = Height> {
    let (mut one, mut other) = (one.peekable(), other.peekable());
    std::iter::from_fn(move || {
        let highest = *one.peek().max(other.peek())?;
        while one.next_if_eq(&highest).or_else(|| other.next_if_eq(&highest)).is_some() {}
        Some(highest)
    })
}

/// The blocks here that may have been confirmed at a height, the likeliest first, given the name of the height's `own`.
fn names_at(height: Height, own: Option<Name>, limits: &Limits, table: &Table) -> Vec<Name> {
    let is_open = !limits.closed.contains(height) && !table.is_contested(height);
    let inherited = table.inherited.at(height).iter().filter(|block| table.offers(block));
    let name = |hash| {
        let is_delivered = table
            .listed(height)
            .is_some_and(|entry| entry.is_delivered && entry.header.hash() == hash);
        let is_inherited = !is_delivered && !limits.closed.contains(height);
        Name { height, hash, previous: height.below(), is_held: true, is_inherited }
    };
    let mut names = Vec::from_iter(inherited.map(|block| name(block.header.hash())));
    if names.is_empty() || is_open && own.is_some_and(|own| own.is_held) {
        return Vec::from_iter(own);
    }
    if is_open || limits.bound_to(height, table).is_some() {
        names.truncate(1);
    } else if let Some(own) =
        own.filter(|own| own.is_held && names.iter().all(|it| it.hash != own.hash))
    {
        names.push(name(own.hash));
    }
    names[0].previous = own.map_or(height.below(), |own| own.previous);
    names
}

/// The block for which this node's answers to polls list a height as held.
pub fn held_at(height: Height, limits: &Limits, table: &Table) -> Option<BlockHash> {
    let own = table.listed(height).filter(|entry| entry.is_vote());
    let own = own.map(|entry| Name {
        height,
        hash: entry.header.hash(),
        previous: height.below(),
        is_held: true,
        is_inherited: false,
    });
    names_at(height, own, limits, table).first().map(|name| name.hash)
}

/// Answers feedback on a block that has no transfer. Returns the block's header if the neighbour
/// requests any of it and it is on offer.
pub fn feedback<'a, B: Backend>(
    now: Time,
    from: Sender,
    feedback: &Feedback,
    (table, transfers): (&'a Table, &Transfers<B>),

    links: &mut Links<'_>,
) -> Option<&'a SignedHeader> {
    let entry = table.listed(feedback.height)?;
    let (header, role, is_held) = (&entry.header, entry.role, entry.is_held());
    if header.tag() != feedback.tag {
        // The neighbour has another header for this height. Send it this node's, so that it has
        // evidence of the conflict.
        headers(now, from, &[feedback.height], (table, transfers), links);
    } else if role == Role::Cancelled && feedback.reports.iter().any(|report| report.is_requested())
    {
        links.decline(now, from.slot, header);
    } else if is_held {
        return links.answer_feedback(now, from.slot, header, feedback).then_some(header);
    }
    None
}
