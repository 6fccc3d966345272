"""Who is who in `offices.py`, and the rosters that it draws. Each keeps the nodes that lose disks under a sixth of the weight."""

import random
from dataclasses import dataclass, field, replace

RIVALS, HIDDEN, FOLLOWER = (0, 1), 2, 12
RELAYS = tuple(range(3, 12))
PUBLIC = RIVALS + RELAYS
NODES = tuple(range(13))
PINS = {HIDDEN: (3, 4), FOLLOWER: (5, 6)}
# No node depends on these alone, so their entries may be deleted.
MAY_LEAVE = (7, 8, 9, 10)


@dataclass(frozen=True)
class Plan:
    """What differs between one roster and the next."""

    stakes: dict[int, int] = field(default_factory=dict)
    listed: tuple[int, ...] = ()
    deleted: tuple[int, ...] = ()
    # A few members that are a quorum by themselves, if the plan was drawn so.
    core: tuple[int, ...] = ()

    def weight(self, nodes: tuple[int, ...] = PUBLIC) -> int:
        witnesses = set(self.listed or PUBLIC) - set(self.deleted)
        return sum(self.stakes.get(node, 1) for node in witnesses & set(nodes))


class Planner:
    """Draws rosters. Without `has_stake` they differ only in their members and lists, which release 0.3.0 can read."""

    def __init__(self, dice: random.Random, has_stake: bool) -> None:
        self.dice, self.has_stake = dice, has_stake
        self.forgetful = (0, 11) if has_stake else (11,)

    def first(self) -> Plan:
        return self.within_bounds(Plan(), is_spread=True, may_delete=False)

    def spread(self, old: Plan) -> Plan:
        return self.within_bounds(old, is_spread=True, may_delete=True)

    def narrow(self, old: Plan) -> Plan:
        """A plan whose core shares no member with the old one's."""
        return self.within_bounds(old, is_spread=False, may_delete=False)

    def within_bounds(self, old: Plan, is_spread: bool, may_delete: bool) -> Plan:
        while True:
            plan = self.draw_spread(may_delete) if is_spread else self.draw_narrow(old)
            # Deleted members count as down, and the old witnesses must have a quorum to hand over.
            can_hand_over = 3 * old.weight(plan.deleted + self.forgetful) < old.weight()
            if 6 * plan.weight(self.forgetful) < plan.weight() and can_hand_over:
                return plan

    def draw_spread(self, may_delete: bool) -> Plan:
        dice = self.dice
        plan = Plan(deleted=tuple(dice.sample(MAY_LEAVE, dice.randint(0, 2) * may_delete)))
        if self.has_stake:
            plan = replace(plan, stakes={node: dice.choice([0, 10, 10, 20, 30, 70]) for node in PUBLIC})
        if dice.random() < (0.3 if self.has_stake else 0.7):
            members = [node for node in RELAYS if node not in plan.deleted]
            plan = replace(plan, listed=tuple(sorted(dice.sample(members, dice.randint(5, len(members))))))
        return plan

    def draw_narrow(self, old: Plan) -> Plan:
        dice = self.dice
        free = [node for node in RELAYS if node not in old.core + self.forgetful]
        if not self.has_stake or dice.random() < 0.3:
            core = tuple(sorted(dice.sample(free, 4)))
            return Plan(listed=core, core=core)
        core = tuple(sorted(dice.sample(free, dice.choice([3, 4]))))
        return Plan(stakes={node: 1000 for node in core} | {11: dice.choice([1, 550])}, core=core)


def roster_text(head: str, entries: list[str], keys: list[str], producers: tuple[int, ...], plan: Plan) -> str:
    """`head` and `entries` are those of a roster of all nodes, in which the first three produce."""
    text = head
    for node in NODES:
        if node == FOLLOWER or node in plan.deleted:
            continue
        unwanted = ("address",) * (node == HIDDEN) + ("producer", "generators") * (node not in producers)
        lines = [line for line in entries[node].strip().splitlines() if not line.startswith(unwanted)]
        if node in plan.stakes:
            lines.append(f"stake = {plan.stakes[node]}")
        if node in producers and plan.listed:
            lines.append(f"witnesses = {[keys[witness] for witness in plan.listed]}")
        text += "\n[[member]]\n" + "\n".join(lines) + "\n"
    return text
