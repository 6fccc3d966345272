#!/usr/bin/env python3
"""Searches every order of events for one honest witness, one node, and a network that delays, drops and replays at will.

A majority of vouchers shares an honest witness with each quorum of receipts, as a majority of polls does. So "ready"
is sound if this claim holds: a voucher that lacks a block is dated no later than the witness last lacked it.
To leave office is the same as to get the block, since the witness then signs no more.

The witness's clock may stand still or run twice as fast, which stands for the drift that the node allows for.
A date rests on one poll, one answer and one voucher, so the network need keep only one of each.
"""

from collections.abc import Iterator
from typing import NamedTuple

TICKS = 5
FASTEST = 2
# An anchor dates readings of up to this much later.
REACH = TICKS * FASTEST
RULES = {
    "as built": "A reading is dated from when the poll left, less the drift. Each start draws a far clock.",
    "arrival": "A voucher is dated by its arrival.",
    "late anchor": "An anchor is dated by the answer's arrival.",
    "no drift": "The witness's clock is trusted to keep the node's pace.",
    "counting": "Each start sets the clock to zero.",
    "same reading": "The anchor's own reading is dated too.",
    "backwards": "A reading from before the anchor is dated backwards from it.",
}


class State(NamedTuple):
    now: int = 0
    clock: int = 0
    has_restarted: bool = False
    got_block_at: int | None = None
    poll: int | None = None  # When it was sent.
    answer: tuple[int, int] | None = None  # When its poll was sent, and the clock.
    voucher: int | None = None  # The clock of one that lacks the block.
    anchor: tuple[int, int] | None = None


def steps(state: State, rule: str) -> Iterator[State]:
    if state.now < TICKS:
        yield from (state._replace(now=state.now + 1, clock=state.clock + gain) for gain in range(FASTEST + 1))
    if not state.has_restarted:
        clocks = [0] if rule == "counting" else [-3 * REACH, 3 * REACH]
        yield from (state._replace(has_restarted=True, clock=clock) for clock in clocks)
    if state.got_block_at is None:
        yield state._replace(got_block_at=state.now)
        yield state._replace(voucher=state.clock)
    yield state._replace(poll=state.now)
    if state.poll is not None:
        yield state._replace(answer=(state.poll, state.clock))
    if state.answer:
        sent_at, clock = state.answer
        yield state._replace(anchor=(state.now if rule == "late anchor" else sent_at, clock))


def date(state: State, rule: str) -> float | None:
    """What the node makes of the voucher if that arrives now."""
    if state.voucher is None or state.anchor is None:
        return None
    if rule == "arrival":
        return state.now
    at, clock = state.anchor
    since = state.voucher - clock
    if not {"backwards": -REACH, "same reading": 0}.get(rule, 1) <= since <= REACH:
        return None
    dated = at + since / (1 if rule == "no drift" else FASTEST)
    return dated if dated <= state.now else None


def check(rule: str) -> str:
    seen, left = {State()}, [State()]
    while left:
        state = left.pop()
        dated = date(state, rule)
        if dated is not None and state.got_block_at is not None and dated > state.got_block_at:
            return "broken"
        new = set(steps(state, rule)) - seen
        seen |= new
        left += new
    return f"holds in all {len(seen)} states"


if __name__ == "__main__":
    for name, text in RULES.items():
        print(f"{text} {check(name).capitalize()}.", flush=True)
