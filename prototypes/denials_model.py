"""Searches every order of restarts and lost disks around one block, for five rules on which denials a witness saves.

    python3 prototypes/denials_model.py

The rules are those of `Denials::review` and `Denials::to_save`. The first witness is followed closely: it inherits the
block at a return, collects denials, and forgets the block once those meet every quorum. That is *wrong* if the block
is confirmed with its receipt. Any other witness may inherit the block whenever somebody has it, and may forget it on
fresh denials. The model has one epoch, no liars, no closed or doubted heights, and receipts that are a stable quorum.
See journal/stable-quorums.md.
"""

from collections.abc import Iterator
from dataclasses import dataclass, replace
from enum import Enum, IntEnum

Weights = tuple[int, ...]
Members = frozenset[int]
NOBODY: Members = frozenset()


class Copy(IntEnum):
    NONE = 0
    INHERITED = 1  # It gives no receipt.
    STORED = 2


class Rule(Enum):
    """Whether any witness saves denials, whether a heavy one does, and whether those count only for heirs."""

    NONE = (False, False, False)
    ALL = (True, True, False)
    OF_HEIRS = (True, True, True)
    IF_HEAVY = (False, True, False)
    OF_HEIRS_IF_HEAVY = (False, True, True)


@dataclass(frozen=True)
class State:
    copies: tuple[Copy, ...]
    # The first witness's denials, in memory and on disk, and in a backup from when it had inherited the block.
    heard: Members = NOBODY
    saved: Members = NOBODY
    backup: Members | None = None
    is_confirmed_by_first: bool = False
    # Those that have come back with an old or an empty disk.
    faulty: Members = NOBODY
    is_wrong: bool = False

    def having(self, member: int, copy: Copy) -> "State":
        copies = (*self.copies[:member], copy, *self.copies[member + 1 :])
        return replace(self, copies=copies)

    def those(self, copy: Copy) -> Members:
        return frozenset(at for at, own in enumerate(self.copies) if own == copy)


def is_quorum(weights: Weights, members: Members) -> bool:
    weight = sum(weights[member] for member in members)
    return weight >= 2 if weights == (1, 1, 1) else 3 * weight > 2 * sum(weights)


def meets_every_quorum(weights: Weights, members: Members) -> bool:
    return not is_quorum(weights, frozenset(range(len(weights))) - members)


def is_third(weights: Weights, members: Members) -> bool:
    return 3 * sum(weights[member] for member in members) >= sum(weights)


def returns_empty(weights: Weights, state: State, member: int) -> Iterator[State]:
    """A witness that has lost the block denies nothing before it has read most of the others."""
    lost = replace(state, faulty=state.faulty | {member})
    lost = lost.having(member, Copy.NONE)
    if any(lost.copies):
        yield lost.having(member, Copy.INHERITED)
    unaware = sum(weights[other] for other in lost.those(Copy.NONE) - {member})
    if 2 * unaware > sum(weights) - weights[member]:
        yield lost


def steps_of_first(weights: Weights, rule: Rule, state: State) -> Iterator[State]:
    saves_always, saves_if_heavy, needs_heir = rule.value
    saves = saves_always or (saves_if_heavy and is_third(weights, frozenset({0})))
    own, is_held = state.copies[0], any(state.copies[1:])
    yield replace(state, heard=NOBODY)
    if own == Copy.INHERITED:
        yield replace(state, backup=state.saved)
    yield from returns_empty(weights, replace(state, heard=NOBODY, saved=NOBODY), 0)
    if state.backup is not None:
        old = replace(
            state, heard=NOBODY, saved=state.backup, faulty=state.faulty | {0}
        )
        yield old.having(0, Copy.INHERITED)
    if own == Copy.NONE and is_held:
        yield state.having(0, Copy.INHERITED)
    for other, copy in enumerate(state.copies):
        stands = own == Copy.INHERITED and other in state.saved
        stands = stands and (copy == Copy.INHERITED or not needs_heir)
        if other and own != Copy.STORED and (copy == Copy.NONE or stands):
            yield replace(state, heard=state.heard | {other})
    if own == Copy.INHERITED and saves:
        yield replace(state, saved=state.saved | state.heard)
    if own == Copy.INHERITED and meets_every_quorum(weights, state.heard):
        yield replace(state, is_wrong=state.is_confirmed_by_first).having(0, Copy.NONE)


def steps(weights: Weights, rule: Rule, state: State) -> Iterator[State]:
    yield from steps_of_first(weights, rule, state)
    holders = state.those(Copy.STORED)
    if 0 in holders and is_quorum(weights, holders):
        yield replace(state, is_confirmed_by_first=True)
    is_refuted = meets_every_quorum(weights, state.those(Copy.NONE))
    for member, copy in enumerate(state.copies):
        if member == 0:
            # A witness that has stored the block refutes nothing until it has another disk.
            yield replace(state, heard=NOBODY, saved=NOBODY).having(0, Copy.STORED)
            continue
        yield state.having(member, Copy.STORED)
        if copy == Copy.STORED:
            yield from returns_empty(weights, state, member)
        elif copy == Copy.INHERITED and is_refuted:
            yield state.having(member, Copy.NONE)
        elif copy == Copy.NONE and any(state.copies):
            yield state.having(member, Copy.INHERITED)


def search(weights: Weights, rule: Rule) -> tuple[int, set[Members]]:
    """How many states there are within the bound or with one faulty witness, and the sets of faulty ones that make the first go wrong."""
    first = State((Copy.NONE,) * len(weights))
    seen, queue = {first}, [first]
    while queue:
        for state in steps(weights, rule, queue.pop()):
            is_allowed = len(state.faulty) < 2 or not is_third(weights, state.faulty)
            if is_allowed and state not in seen:
                seen.add(state)
                queue.append(state)
    return len(seen), {state.faulty for state in seen if state.is_wrong}


# In the last, the first two together are under a third.
NETWORKS = (
    (1, 1, 1),
    (2, 1, 1),
    (1, 1, 1, 1),
    (2, 1, 1, 1),
    (3, 1, 1, 1),
    (1, 1, 2, 3),
)


def main() -> None:
    for rule in Rule:
        results = {weights: search(weights, rule) for weights in NETWORKS}
        print(f"{rule.name}: {sum(count for count, _ in results.values())} states")
        for weights, (_, causes) in results.items():
            for faulty in sorted(map(sorted, causes)):
                bound = "beyond" if is_third(weights, frozenset(faulty)) else "within"
                print(
                    f"    {weights} goes wrong {bound} the bound, by the disks of {faulty}"
                )


if __name__ == "__main__":
    main()
