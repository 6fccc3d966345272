"""Tries every view with which an empty witness may decide that its epoch is new, under three rules on who contradicts.

    python3 prototypes/founding_model.py

The rule is the second half of `Sources::has_no_loss`. The epoch is new, or has served, or has ended, and any members
may have lost their disks since, which is far beyond the bound on faults. The witness may have another's post alone,
or its names too, or nothing. One member may say anything and then fall silent, and its last post stands.
Witnesses weigh alike, and the model has only this one decision. See journal/stalls.md.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from enum import Enum, auto
from itertools import product


class Post(Enum):
    EARLY = auto()  # In the epoch, and has not seen it serve.
    BEGUN = auto()
    LATER = auto()  # In a later epoch.


class Rule(Enum):
    ANY_CLAIM = "anybody's claim of an office counts"
    WITNESSES = "only a witness's counts"
    ITSELF_TOO = "that, and the third is of all heads with its own"


# A post and whether the names came with it, or silence.
Word = tuple[Post, bool] | None
View = tuple[Word, ...]
LIES: tuple[Word, ...] = (None, *product(Post, (False, True)))


@dataclass(frozen=True)
class Network:
    """The members beside the one that decides. The first `witnesses - 1` are witnesses."""

    witnesses: int
    others: int
    liar: int | None

    def is_witness(self, member: int) -> bool:
        return member < self.witnesses - 1

    def is_quorum(self, count: int) -> bool:
        return count >= 2 if self.witnesses == 3 else 3 * count > 2 * self.witnesses


def starts(net: Network, rule: Rule, view: View) -> bool:
    early = 1 + view[: net.witnesses - 1].count((Post.EARLY, True))
    heard = [(member, *word) for member, word in enumerate(view) if word]
    against = sum(
        post == Post.LATER
        or (
            post == Post.BEGUN
            and not has_names
            and (rule == Rule.ANY_CLAIM or net.is_witness(member))
        )
        for member, post, has_names in heard
    )
    heads = len(heard) + (rule == Rule.ITSELF_TOO)
    return net.is_quorum(early) and not (against > 0 and 3 * against >= heads)


def with_lies(net: Network, view: View) -> Iterator[View]:
    if net.liar is None:
        yield view
    else:
        yield from ((*view[: net.liar], lie, *view[net.liar + 1 :]) for lie in LIES)


def views_of_old_epochs(net: Network) -> Iterator[View]:
    """The honest members' words, where one of them has a past that the witness would lose by starting."""

    def words(member: int) -> tuple[Word, ...]:
        if member == net.liar:
            return (None,)
        # The names of one that has served bring its blocks, so nothing would be lost.
        served = ((Post.BEGUN, False),) if net.is_witness(member) else ()
        return (
            None,
            (Post.EARLY, False),
            (Post.EARLY, True),
            (Post.LATER, False),
            *served,
        )

    for view in product(*map(words, range(net.others))):
        if any(word and word[0] != Post.EARLY for word in view):
            yield view


def stalling_lies(net: Network, rule: Rule) -> set[str]:
    """What a liar can say so that a new epoch never begins, although every honest member answers."""
    liar, calm = net.liar, ((Post.EARLY, True),) * net.others
    if liar is None:
        assert starts(net, rule, calm)
        return set()
    part = "a witness" if net.is_witness(liar) else "an outsider"
    stalls = (
        view[liar] for view in with_lies(net, calm) if not starts(net, rule, view)
    )
    return {f"{part} says {lie[0].name if lie else 'nothing'}" for lie in stalls}


def networks() -> Iterator[Network]:
    """Up to seven members. A lying witness is under a third of the witnesses."""
    for witnesses, outsiders in product((3, 4, 5), (0, 1, 2)):
        others = witnesses - 1 + outsiders
        yield Network(witnesses, others, None)
        if witnesses > 3:
            yield Network(witnesses, others, 0)
        if outsiders:
            yield Network(witnesses, others, others - 1)


def main() -> None:
    cases = [(net, view) for net in networks() for view in views_of_old_epochs(net)]
    before: set[tuple[Network, View]] | None = None
    for rule in Rule:
        wrong = {
            (net, view)
            for net, view in cases
            if any(starts(net, rule, told) for told in with_lies(net, view))
        }
        before = wrong if before is None else before
        print(
            f"{rule.value}: starts wrongly in {len(wrong)} of {len(cases)} views ({len(wrong - before)} new)"
        )
        for net in networks():
            for lie in sorted(stalling_lies(net, rule)):
                print(
                    f"    {net.witnesses} witnesses of {net.others + 1} members stall if {lie}"
                )


if __name__ == "__main__":
    main()
