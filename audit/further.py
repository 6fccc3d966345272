"""Checks of what the documents promise besides delivery. Each is like those of check.py."""

import math
from collections import Counter, defaultdict

HORIZON = 16


def told(h):
    """A story that ended early has not put its questions."""
    if not h.of["told"]:
        yield "the story did not reach its end"
    return f"{len(h.of['phase'])} phases"


def links_follow(h):
    """ "About a second" is read as two."""
    for move in h.of["moved"]:
        if late := {node: took and round(took, 1) for node, took in move["took"].items() if took is None or took > 2}:
            yield f"{h.when(move)} had moved, and of {len(move['took'])} links these did not follow within 2 s: {late}"
        if not move["took"]:
            yield f"{h.when(move)} had no links"
    return "; ".join(f"node {move['node']}: {len(move['took'])} links in {max((took or math.inf for took in move['took'].values()), default=0):.2f} s"
                     for move in h.of["moved"])


def ceilings(h):
    """IP bytes in any span of a second, with 5 % of grace."""
    samples, peaks = h.of["carried"], []
    for name, mbit in h.of["ceilings"][0]["mbit"].items():
        worst = defaultdict(float)
        for i, first in enumerate(samples):
            if last := next((sample for sample in samples[i:] if sample["t"] >= first["began"] + 1), None):
                phase = h.phase_at(last["t"]) if last["t"] > h.of["phase"][0]["t"] else "start"
                worst[phase] = max(worst[phase], (last["bytes"][name] - first["bytes"][name]) * 8e-6 / (last["t"] - first["began"]))
        for phase, rate in worst.items():
            if rate > 1.05 * mbit:
                yield f"[{phase}] {name} carried {rate:.0f} Mbit/s for a second, with a ceiling of {mbit}"
        peaks.append(f"{name}: {max(worst.values()):.0f} of {mbit}")
    return ", ".join(peaks)


def clock_position(h, node, t, unseen=0):
    """The highest position that a node's clock has shown since it started, but for the last `unseen` seconds before a step."""
    clock, start = h.of["clock"][0], h.starts(node, t)[-1]["t"]
    skews = [skew for skew in h.of["skew"] if skew["node"] == node and skew["t"] <= t]
    ends = [skew["t"] - unseen for skew in skews[1:]] + [t]
    return max(0, *(math.floor((end + skew["seconds"] - clock["genesis"]) / clock["slot"]) for skew, end in zip(skews, ends) if end >= start))


def highest_position(h, node, t):
    """A node that has restarted may go by its neighbours' clocks until its own has caught up."""
    return max(clock_position(h, other, t) for other in (h.honest if len(h.starts(node, t)) > 1 else [node]))


def positions(h):
    """The position is the clock's, a second late at most, and does not go back with it."""
    last = {}
    for said in h.of["position"]:
        node, position = said["node"], said["position"]
        process = node, len(h.starts(node, said["t"]))
        if position < last.get(process, 0):
            yield f"{h.when(said)} went back from {last[process]} to {position}"
        last[process] = position
        if h.is_running(node, said["began"] - 1, said["t"]) \
                and not clock_position(h, node, said["began"] - 1, 0.05) <= position <= highest_position(h, node, said["t"]):
            yield f"{h.when(said)} said {position}, and its clock {clock_position(h, node, said['t'])}"
    return f"{len(h.of['position'])} answers"


def horizon(h):
    """Nothing is delivered beyond the horizon, which a clock widens by a slot and 5 s."""
    reach = HORIZON + 1 + math.ceil(5 / h.of["clock"][0]["slot"])
    ahead = [(event["height"] - highest_position(h, event["node"], event["t"]), event) for event in h.of["event"] if event["event"] == "delivered"]
    for lead, event in ahead:
        if lead > reach:
            yield f"{h.when(event)} delivered {event['height']}, which was {lead} beyond its position"
    early = sum(put["why"] == "hostile" and put["status"] in (201, 202) for put in h.of["put"])
    if not early:
        yield "no block was signed early"
    return f"{early} blocks were signed early; deliveries were at most {max(lead for lead, _ in ahead)} ahead, of {reach}"


def kept(h):
    worst = {}
    for count in h.of["kept"]:
        if count["files"] > worst.get(count["node"], {"files": 0})["files"]:
            worst[count["node"]] = count
    for count in worst.values():
        if count["files"] > count["most"]:
            yield f"{h.when(count)} had {count['files']} blocks on its disk"
    return f"at most {max(count['files'] for count in worst.values())} blocks on a disk"


def replies(h):
    lines = []
    for batch in h.of["replies"]:
        for size, sizes in batch["sizes"]:
            if len(sizes) > 1 or sum(sizes) > size:
                yield f"{batch['name']}: {size} bytes got replies of {sizes}"
        lines.append(f"{batch['name']}: {sum(bool(sizes) for _, sizes in batch['sizes'])} of {len(batch['sizes'])} answered")
    if not any(sizes for batch in h.of["replies"] for _, sizes in batch["sizes"]):
        yield "nothing was answered, so no datagram was well made"
    for flood in h.of["flood"]:
        sent, replied = (flood[field] * 8e-6 / flood["seconds"] for field in ("sent", "replied"))
        lines.append(f"{flood['name']}: {replied:.1f} Mbit/s for {sent:.0f}")
        if replied > min(13, sent):
            yield lines[-1]
    return "; ".join(lines)


def secrets(h):
    """The API has no TLS, so the search must find blocks in its traffic."""
    for search in h.of["searched"]:
        if bool(search["found"]) != search["control"]:
            yield f"{search['place']} shows {search['found']}"
    return f"{len(h.of['searched'])} places, {sum(search['size'] for search in h.of['searched']) >> 20} MiB"


def attackers_met(h):
    """Shows that the attackers had links while they attacked. It asks for one in each round, since nodes may shun them."""
    met, rounds = [], [pair for pair in zip(h.of["phase"][1:], h.of["phase"][2:])]
    for phase, following in rounds:
        listed = {peer for node in h.honest for some in h.neighbours(node, phase["t"] + 4, following["t"] - 1) for peer in some}
        listed |= {h.keys.index(key) for peers in h.of["peers"] if phase["t"] < peers["t"] < following["t"] for key in peers["cut_off"]}
        met += [kind for node, kind in zip(h.hostile, phase["name"].split()) if node in listed]
        if not listed & set(h.hostile):
            yield f"no honest node had a link to {phase['name']}"
    return f"{len(met)} of {len(rounds) * len(h.hostile)} kinds had a link to an honest node"


def cancelled(h):
    """From a second after the cancel, which is several round trips, no more pieces come or go than a queue may still hold."""
    for cancel in h.of["cancelled"]:
        if cancel["pieces"] > 50:
            yield f"{h.when(cancel)} had cancelled {cancel['height']}, and {cancel['pieces']:.0f} pieces still came or went"
    return f"pieces from 1 to 3 s after: {[round(cancel['pieces']) for cancel in h.of['cancelled']]}"


def gaps_once(h):
    """The part of `watermark` that holds across releases whose retention differs."""
    for disk, events in h.streamed.items():
        counts = Counter(height for event in events if event["event"] == "gap" for height in h.heights_of(event))
        if twice := [height for height, count in counts.items() if count > 1 or height in h.delivered[disk]]:
            yield f"disk {disk} has a second gap, or a delivery too, for {len(twice)} heights from {min(twice)}"
    return f"{sum(event['event'] == 'gap' for event in h.of['event'])} gap events"


def fetches(h):
    for fetch in h.of["fetched"]:
        if fetch["got"] != fetch["expected"] or not (4.5 < fetch["took"] < 6 if fetch["got"] == "NotFound" else fetch["took"] < 3):
            yield f"{fetch['name']}: {fetch['got'][:8]} after {fetch['took']:.1f} s"
    return f"seconds: {[round(fetch['took'], 1) for fetch in h.of['fetched']]}"


def messages(h):
    """ "About 999 in 1,000" is read as 995. A second's quota may come at once."""
    lines = []
    for batch in h.of["messages"]:
        got, taken = batch["got"], set(batch["taken"])
        lines.append(f"{len(got)} of {len(taken)} in bursts of {batch['sending'][1]} at {batch['loss']:.0%} loss")
        if len(got) > len(set(got)) or set(got) - taken:
            yield f"{lines[-1]}: some came twice, or were never sent"
        if len(got) > batch["quota"] * (batch["seconds"] + 1.1):
            yield f"{lines[-1]}: over the quota"
        if not taken or len(taken - set(got)) > max(2, 0.005 * len(taken)):
            yield f"{lines[-1]}: too many were lost"
    return "; ".join(lines)


def partitions(h, fact):
    """Each phase with that fact, the time of its heal, and its puts. One that was still open a second after the cut is among them."""
    for phase in (phase for phase in h.of["phase"] if phase.get(fact)):
        healed = min(links["t"] for links in h.of["links"] if links["t"] > phase["t"] and not links["cut"])
        yield phase, healed, [put for put in h.of["put"] if put["began"] < healed and (phase["t"] < put["began"] or phase["t"] + 1 < put["t"])]


def quorums(h):
    """A producer that reaches too few witnesses confirms nothing, and says `unconfirmed` after 10 s. One that reaches enough confirms."""
    lines = []
    for phase, healed, puts in partitions(h, "minority"):
        answered = [put for put in puts if put["t"] < healed or put["began"] < healed - 11]
        for put in answered:
            if (put["status"], put["answer"].get("error")) != (503, "unconfirmed") or not 10 <= put["t"] - put["began"] < 11:
                yield f"{h.when(put)} had no quorum, and said {put['status']} {put['answer'].get('error')} after {put['t'] - put['began']:.1f} s"
        if not puts:
            yield f"{phase['name']}: nothing was put"
        lines.append(f"{phase['name']}: {len(puts)} without a quorum, {len(answered)} answered before the heal")
    for phase, healed, puts in partitions(h, "quorum"):
        puts = [put for put in puts if put["t"] < healed]
        if not puts or any(put["status"] != 201 for put in puts):
            yield f"{phase['name']}: with a quorum in reach, the puts got {dict(Counter(put['status'] for put in puts))}"
        lines.append(f"{phase['name']}: {len(puts)} with one")
    return "; ".join(lines)


def both_sides(h):
    """Confirmed or not, each block reaches its producer's side of a partition, and the newest 64 reach all within 60 s of the heal."""
    lines = []
    for phase, healed, puts in [*partitions(h, "minority"), *partitions(h, "quorum")]:
        far, waits = h.cut_off_with(1, healed - 1, healed - 1), []
        for put in puts:
            side = [node for node in h.honest if (node in far) == (put["node"] in far)]
            if lacking := [node for node in side if h.delivered_at(node, healed, put["height"]) > put["began"] + 6]:
                yield f"{put['height']} did not reach {lacking} on its own side"
        for height in sorted({put["height"] for put in puts})[-64:]:
            waits += [h.delivered_at(node, healed, height) - healed for node in h.honest]
            if max(waits[-len(h.honest):]) > 60:
                yield f"{height} had not reached all 60 s after the heal"
        lines.append(f"{len(puts)} blocks while apart; all had the newest {max(waits):.1f} s after the heal")
    return "; ".join(lines)


def hangups(h):
    """An upload that broke off signs nothing, so the whole block is new afterwards. One that was whole may have been signed."""
    for hangup in h.of["hangup"]:
        if hangup["then"] not in ((200, 201) if hangup["is_whole"] else (201,)):
            yield f"{h.when(hangup)} said {hangup['then']} to {hangup['height']}, after a {'whole' if hangup['is_whole'] else 'broken'} upload"
    if not any(hangup["then"] == 200 for hangup in h.of["hangup"]):
        yield "no abandoned put was signed"
    return f"whole or not, and the next answer: {dict(Counter((hangup['is_whole'], hangup['then']) for hangup in h.of['hangup']))}"


def all_or_none(h):
    """A block that one node has delivered is delivered or in a gap at every other, confirmed or not."""
    disks = [h.disk(node, h.end) for node in h.honest if h.is_up(node, h.end, h.end + 1)]
    delivered = sorted({height for disk in disks for height in h.delivered[disk]})
    gaps = {disk: h.gaps(disk) for disk in disks}
    for height in delivered:
        if silent := [disk[0] for disk in disks if height not in h.delivered[disk] and height not in gaps[disk]]:
            yield f"{height} was delivered at {[disk[0] for disk in disks if height in h.delivered[disk]]}, and {silent} say nothing of it"
    return f"{len(delivered)} blocks"


def any_path(h):
    """A node that some path leads to gets each block within the 15 s that a partition allows."""
    slowest = defaultdict(float)
    for height, put in h.first_put.items():
        t = put["began"]
        times = {node: h.delivered_at(node, t, height) - t for node in h.honest if h.is_up(node, t - 4, t + 15)}
        slowest[h.phase_at(t)] = max(slowest[h.phase_at(t)], *times.values())
        if late := {node: round(time, 1) for node, time in times.items() if time > 15}:
            yield f"[{h.phase_at(t)}] {height} took {late}"
    return "the slowest: " + ", ".join(f"{phase} {time:.1f} s" for phase, time in slowest.items())


def never_denied_by_hash(h):
    """A confirmed block in the window is never a 404 by hash, and a node that runs answers within 6 s whatever its links."""
    asks = [ask for ask in h.of["by-hash"] if ask["status"] and h.confirmed.get(ask["height"], {"t": math.inf})["t"] < ask["began"]]
    for ask in asks:
        if ask["status"] == 404 and ask["height"] >= h.oldest_kept(ask["t"]):
            yield f"{h.when(ask)} denied {ask['height']}, confirmed {ask['began'] - h.confirmed[ask['height']]['t']:.1f} s before"
        if ask["took"] > 6 and h.is_running(ask["node"], ask["began"], ask["t"]):
            yield f"{h.when(ask)} took {ask['took']:.1f} s to say {ask['status']}"
    return f"{dict(Counter(ask['status'] for ask in asks))}"


def all_timed_on_time(h):
    """`on_time` with no allowance for a few late blocks, for stories whose blocks are small."""
    times = {(height, node): h.delivered_at(node, put["began"], height) - put["began"] for height, put in h.first_put.items() if put["timed"]
             for node in h.honest if all(h.is_up(n, put["began"] - 4, put["began"] + 1.5) for n in (node, put["node"]))}
    for (height, node), time in times.items():
        if time > 1.5:
            yield f"[{h.phase_at(h.first_put[height]['began'])}] {height} took {time:.2f} s to node {node}"
    if not times:
        yield "no block was timed"
    return f"{len(times)} owed, the slowest in {max(times.values(), default=0):.2f} s"


def one_winner(h):
    """Of the blocks that producers put at one height, at most one is ever confirmed."""
    bids, winners = defaultdict(set), defaultdict(dict)
    for put in h.of["put"]:
        bids[put["height"]].add(put["hash"])
        if put["status"] in (200, 201):
            winners[put["height"]].setdefault(put["hash"], put)
    for height, puts in winners.items():
        if len(puts) > 1:
            yield f"{height} was confirmed twice: {[h.when(put) for put in puts.values()]}"
    contested = [height for height, hashes in bids.items() if len(hashes) > 1]
    if not any(height in winners for height in contested or bids):
        yield "no contested height had a winner"
    return f"{len(winners)} of {len(bids)} heights had a winner, and {sum(height in winners for height in contested)} of the {len(contested)} contested ones"


def winners_everywhere(h):
    """Once all is calm, each node gives each confirmed block by hash within 3 s, whatever it had delivered there."""
    asks = {(ask["node"], ask["height"], ask["hash"]): ask for ask in h.of["by-hash"] if ask.get("why") == "winner"}
    rivals = 0
    for node in h.honest:
        for height, put in h.confirmed.items():
            ask = asks.get((node, height, put["hash"]), {"status": None, "took": 0})
            rivals += h.delivered[h.disk(node, h.end)].get(height, put)["hash"] != put["hash"]
            if ask["status"] != 200 or ask["took"] > 3:
                yield f"node {node} said {ask['status']} after {ask['took']:.1f} s for the winner of {height}"
    return f"{len(asks)} asked for, {rivals} of them at a node that had delivered a loser"


def stays_readable(h):
    """A block that a client has seen delivered is served from that disk until the watermark passes it, ready or not."""
    gets = [get for get in h.of["get"] if get["status"] and h.delivered_at(get["node"], get["began"], get["height"]) < get["began"]
            and h.disk(get["node"], get["began"]) == h.disk(get["node"], get["t"]) and get["height"] >= h.oldest_kept(get["t"])]
    for get in gets:
        if get["status"] != 200:
            yield f"{h.when(get)} said {get['status']} {get['answer'].get('error')} for {get['height']}, which it had delivered"
    return f"{len(gets)} reads of delivered blocks"


def refused_is_unsent(h):
    """A block whose every put was refused as `not_ready` or `busy` was never signed, so no node delivers it."""
    answers = defaultdict(set)
    for put in h.of["put"]:
        answers[put["height"], put["hash"]].add(put["answer"].get("error"))
    refused = {block for block, errors in answers.items() if errors <= {"not_ready", "busy"}}
    for event in h.of["event"]:
        if event["event"] == "delivered" and (event["height"], event["hash"]) in refused:
            yield f"{h.when(event)} delivered a block at {event['height']} that was only ever refused"
    return f"{len(refused)} blocks were only ever refused"
