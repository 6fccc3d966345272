"""Searches every order of one handover of the witnesses, for three rules on when an empty newcomer counts.

    python3 prototypes/stranded_model.py

The rules are those of `Epochs::wished_epoch`, `should_follow` and `Sources::is_enough`. At first a member hears any
subset of the others, and one faulty member tells each what it likes. Then the faulty one falls silent for good, and
all others hear each other. A handover has stalled if no step is left and no set has a quorum in office.
The model has no blocks, no old disks, and a closed `genesis`. See journal/stalls.md.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from enum import IntEnum
from itertools import product


class Post(IntEnum):
    SILENT = 0
    EMPTY = 1  # A newcomer that has not caught up.
    STAYS = 2  # An old witness in office, or a newcomer that has caught up.
    MOVED_EMPTY = 3
    MOVED = 4
    IN_OFFICE = 5


View = tuple[Post, ...]
Weights = tuple[int, ...]
Test = Callable[[Post], bool]
RULES = ("never", "if stranded", "if stranded, and such are under a third")


@dataclass(frozen=True)
class Network:
    old: Weights
    new: Weights
    faulty: int | None


def weight(weights: Weights, view: View, test: Test) -> int:
    return sum(each for each, post in zip(weights, view, strict=True) if test(post))


def is_quorum(weights: Weights, view: View, test: Test) -> bool:
    return 3 * weight(weights, view, test) > 2 * sum(weights)


def is_third(weights: Weights, view: View, test: Test) -> bool:
    """Such members also meet every quorum."""
    return 3 * weight(weights, view, test) >= sum(weights)


def is_heard(post: Post) -> bool:
    return post != Post.SILENT


def stays(post: Post) -> bool:
    return post == Post.STAYS


def has_moved(post: Post) -> bool:
    return post >= Post.MOVED_EMPTY


def is_fit(post: Post) -> bool:
    return post >= Post.STAYS


def is_in_office(post: Post) -> bool:
    return post == Post.IN_OFFICE


def may_move(net: Network, rule: str, view: View) -> bool:
    if not is_quorum(net.old, view, is_fit):
        return False
    if rule == RULES[0] or is_quorum(net.old, view, stays):
        return is_quorum(net.new, view, is_fit)
    if rule == RULES[1]:
        return is_quorum(net.new, view, is_heard)
    members = list(zip(net.old, net.new, view, strict=True))
    unfit = sum(new for old, new, post in members if not old and not is_fit(post))
    are_few = 3 * unfit < sum(net.new)
    counted = sum(
        new
        for old, new, post in members
        if is_fit(post) or (are_few and not old and is_heard(post))
    )
    return 3 * counted > 2 * sum(net.new)


def may_take_office(net: Network, me: int, view: View) -> bool:
    has_inherited = is_quorum(net.old, view, has_moved) or is_third(
        net.new, view, is_in_office
    )
    if view[me] == Post.MOVED:
        return has_inherited
    others = weight(net.new, view, has_moved) - net.new[me]
    has_most_others = 2 * others > sum(net.new) - net.new[me] or not is_third(
        net.new, view, lambda post: not has_moved(post)
    )
    is_beside_sound = is_third(net.new, view, lambda post: post >= Post.MOVED)
    return has_inherited and has_most_others and is_beside_sound


def next_posts(net: Network, rule: str, me: int, view: View) -> Iterator[Post]:
    own = view[me]
    if own == Post.EMPTY and is_quorum(net.old, view, stays):
        yield Post.STAYS
    if not has_moved(own):
        follows = is_third(net.old, view, has_moved) or is_third(
            net.new, view, has_moved
        )
        if follows or (net.old[me] > 0 and may_move(net, rule, view)):
            yield Post.MOVED_EMPTY if own == Post.EMPTY else Post.MOVED
    elif own != Post.IN_OFFICE and net.new[me] > 0 and may_take_office(net, me, view):
        yield Post.IN_OFFICE


def views(net: Network, me: int, state: View) -> Iterator[View]:
    """What a member may believe before the calm."""
    return product(
        *(
            (post,)
            if other == me
            else tuple(Post)
            if other == net.faulty
            else (post, Post.SILENT)
            for other, post in enumerate(state)
        )
    )


def reach(
    net: Network, rule: str, first: set[View], is_calm: bool
) -> tuple[set[View], set[View]]:
    """All the states that can follow, and those of them that have no step."""
    seen, ends, queue = set(first), set(), list(first)
    while queue:
        state = queue.pop()
        following = {
            (*state[:me], post, *state[me + 1 :])
            for me in range(len(state))
            if me != net.faulty
            for view in ([state] if is_calm else views(net, me, state))
            for post in next_posts(net, rule, me, view)
        }
        if not following:
            ends.add(state)
        queue.extend(following - seen)
        seen |= following
    return seen, ends


def search(net: Network, rule: str) -> tuple[int, bool, bool]:
    """How many states there are, whether both sets can confirm in one, and whether one ends in a stall."""
    first = tuple(
        Post.SILENT if me == net.faulty else Post.STAYS if old else Post.EMPTY
        for me, old in enumerate(net.old)
    )
    states, _ = reach(net, rule, {first}, is_calm=False)

    def may_confirm(weights: Weights, state: View, post: Post) -> bool:
        return is_quorum(weights, state, lambda other: other in (post, Post.SILENT))

    is_split = any(
        may_confirm(net.old, state, Post.STAYS)
        and may_confirm(net.new, state, Post.IN_OFFICE)
        for state in states
    )
    _, ends = reach(net, rule, states, is_calm=True)
    stalls = any(not is_quorum(net.new, state, is_in_office) for state in ends)
    return len(states), is_split, stalls


def networks() -> Iterator[Network]:
    """Up to six members. One old witness may weigh double, and the faulty one is under a third of each set."""
    for olds, news, heavy in product((3, 4, 5), (1, 2, 3), (1, 2)):
        if olds + news > 6:
            continue
        old = (heavy, *[1] * (olds - 1), *[0] * news)
        for keeps_heavy, kept in product((0, 1), range(olds)):
            new = (keeps_heavy, *[1] * kept, *[0] * (olds - 1 - kept), *[1] * news)
            for faulty in {None, 0, 1, olds - 1, olds}:
                if faulty is None or all(
                    3 * one[faulty] < sum(one) for one in (old, new)
                ):
                    yield Network(old, new, faulty)


def has_few_newcomers(net: Network) -> bool:
    """The manual has more of them catch up without stake first."""
    newcomers = sum(new for old, new in zip(net.old, net.new, strict=True) if not old)
    return 3 * newcomers < sum(net.new)


def main() -> None:
    before: set[Network] = set()
    for rule in RULES:
        results = {net: search(net, rule) for net in networks()}
        states, splits, _ = (
            sum(column) for column in zip(*results.values(), strict=True)
        )
        stalled = {net for net, (_, _, stalls) in results.items() if stalls}
        before = stalled if rule == RULES[0] else before
        print(
            f"{rule}: {len(results)} networks, {states} states, {splits} split, {len(stalled)} stall",
            f"({sum(map(has_few_newcomers, stalled))} with few newcomers, {len(stalled - before)} new)",
        )


if __name__ == "__main__":
    main()
