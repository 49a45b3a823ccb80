"""Holds a drill's CSV record against the five promises. Each rule yields its violations, and has ways to spoil a record."""
import csv
import json
import tomllib
from collections import Counter, defaultdict

KINDS = "clocks boxes slots manifest faults asks ends leases spent carried receipts ledger egress measures".split()
NUMBERS = {"error_us", "at_us", "from_us", "until_us", "deadline_us", "slots", "bytes", "receipts", "event", "amount"}
SECOND = 1_000_000
LEASE_US = 4_200_000
GRANT_LEASES = 64
LEAST_PAID = 0.9  # A proof can be lost, or find its box gone or frozen.


def load(folder, scenario):
    record = {kind: [] for kind in KINDS}
    for kind, rows in record.items():
        for path in sorted((folder / "record").glob(f"{kind}-*.csv")):
            with open(path, newline="") as file:
                rows += ({k: int(v) if k in NUMBERS else v for k, v in row.items()} for row in csv.DictReader(file))
    record["scenario"] = tomllib.loads(scenario.read_text())
    record["report"] = json.loads((folder / "report.json").read_text())
    record["crashes"] = json.loads((folder / "load.json").read_text())["crashes"]
    return record


def group(rows, key):
    groups = defaultdict(list)
    for row in rows:
        groups[row[key]].append(row)
    return groups


def first(rows, **fields):
    return next(row for row in rows if all(row[name] == value for name, value in fields.items()))


def verified(r):
    hashes, owners = defaultdict(set), defaultdict(set)
    for row in r["manifest"]:
        key = row["title"], row["segment"], row["kbps"]
        hashes[key].add(row["sha256"])
        owners[row["sha256"]].add(key)
    yield from (f"{sorted(keys)} share a hash, so a mix-up would not show" for keys in owners.values() if len(keys) > 1)
    asks = {ask["request"]: ask for ask in r["asks"]}
    for end in r["ends"]:
        if end["outcome"] == "played":
            ask = asks.get(end["request"])
            if not ask or hashes[ask["title"], ask["segment"], end["kbps"]] != {end["sha256"]}:
                yield f"request {end['request']} played bytes that are not the manifest's"


def deadline(r):
    ends, allowed = group(r["ends"], "request"), r["scenario"]["viewers"]["deadline_ms"] * 1000
    for ask in r["asks"]:
        found = ends.pop(ask["request"], [])
        if ask["deadline_us"] - ask["at_us"] != allowed:
            yield f"request {ask['request']} has another deadline than the scenario's"
        elif len(found) != 1:
            yield f"request {ask['request']} ended {len(found)} times"
        elif not ask["at_us"] <= found[0]["at_us"] <= ask["deadline_us"]:
            yield f"request {ask['request']} ended {found[0]['at_us'] - ask['deadline_us']} us after its deadline"
        elif found[0]["outcome"] != "played" and not (found[0]["outcome"] == "refused" and found[0]["reason"]):
            yield f"request {ask['request']} was neither played nor refused with a reason"
    yield from (f"request {request} ended without an ask" for request in ends)


def slots(r):
    spent = {lease: min(row["at_us"] for row in rows) for lease, rows in group(r["spent"], "lease").items()}
    steps = defaultdict(list)
    for row in r["slots"]:
        steps[row["box"]].append((row["at_us"], 1, row["slots"]))
    for lease in r["leases"]:
        until = min(lease["until_us"], spent.get(lease["lease"], lease["until_us"]))
        if until > lease["from_us"]:
            steps[lease["box"]] += [(lease["from_us"], 2, 1), (until, 0, -1)]
    for box, changes in steps.items():
        held = allowed = 0
        for at, kind, amount in sorted(changes):
            held, allowed = (held, amount) if kind == 1 else (held + amount, allowed)
            if kind and held > allowed:
                yield f"box {box} has {held} leases on {allowed} slots at {at} us"


def uploads(r):
    """A box's own word ends a lease early, so this also takes the harness's count of uploads that moved with no slot free."""
    for row in r["measures"]:
        if row["measure"] == "uploads_over_slots" and row["amount"]:
            yield f"{row['amount']} uploads began without a free slot in second {row['second']}"
    sought = {row["lease"] for row in r["leases"]}
    for lease, rows in group(r["spent"], "lease").items():
        if len(rows) > 1 or lease not in sought:
            yield f"lease {lease} was taken up {len(rows)} times, and {'a' if lease in sought else 'no'} holder recorded it"


def was_held(rows, faults):
    """Once. A bid that is turned away leaves its number free, and a holder that froze may never have seen its lease begin."""
    if held := sum(row["until_us"] > row["from_us"] for row in rows):
        return held == 1
    freezes = [fault for fault in faults[rows[0]["holder"]] if fault["effect"] == "frozen"]
    return any(freeze["from_us"] - LEASE_US <= row["from_us"] <= freeze["until_us"] for freeze in freezes for row in rows)


def credit(r):
    """Every receipt in a drill is earned, so none may be rejected, and one that expired must have been credited."""
    leases, ledger, faults = group(r["leases"], "lease"), group(r["ledger"], "box"), group(r["faults"], "node")
    acked, doubtful = defaultdict(list), defaultdict(list)
    for lease, rows in group(r["receipts"], "lease").items():
        states, box, size = {row["state"] for row in rows}, rows[0]["box"], rows[0]["bytes"]
        if len({(row["box"], row["bytes"]) for row in rows}) > 1 or "rejected" in states:
            yield f"receipt {lease} contradicts itself or was rejected"
        if states & {"acked", "expired"}:
            acked[box].append(size)
            parties = {(row["box"], row["holder"]) for row in leases[lease]}
            if [leased for leased, _ in parties] != [box] or not was_held(leases[lease], faults):
                yield f"receipt {lease} is not for one lease on its box"
        elif "rejected" not in states:
            doubtful[box].append(size)
    for box in acked.keys() | ledger.keys():
        possible = {(len(acked[box]), sum(acked[box]))}
        for size in doubtful[box]:
            possible |= {(n + 1, total + size) for n, total in possible}
        balances = [(row["receipts"], row["bytes"]) for row in ledger[box]] or [(0, 0)]
        if len(balances) > 1 or balances[0] not in possible:
            yield f"box {box} has {balances}; owed {min(possible)}, unanswered {len(doubtful[box])}"


def proofs(r):
    """Each lease that its holder proved, and whether the box had cut it off by then."""
    spent = {row["lease"]: row["at_us"] for row in r["spent"]}
    for row in r["carried"]:
        if row["count"] == "proven" and row["bytes"]:
            yield row, spent.get(row["lease"], row["at_us"]) < row["at_us"]


def ranges(r):
    """The leases of each receipt. A grant's first receipt stands for its earlier leases too, and any other only for its own."""
    grants = defaultdict(list)
    for lease in group(r["receipts"], "lease"):
        term, _, number = lease.rpartition(".")
        grants[term, int(number) // GRANT_LEASES].append(int(number))
    return {
        f"{term}.{last}": [f"{term}.{n}" for n in range(grant * GRANT_LEASES if last == min(lasts) else last, last + 1)]
        for (term, grant), lasts in grants.items()
        for last in lasts
    }


def paid_shares(r):
    """How many proofs became credit, of how many: for leases that were cut off (True), and for the others."""
    covered, shares = ranges(r), {True: [0, 0], False: [0, 0]}
    acked = {lease for row in r["receipts"] if row["state"] == "acked" for lease in covered[row["lease"]]}
    for proof, cut_off in proofs(r):
        shares[cut_off][0] += proof["lease"] in acked
        shares[cut_off][1] += 1
    return shares


def paid_for_verified(r):
    """A receipt is for just what its holder proved, which is no more than reached it unspoiled, nor than a segment for each lease. Being cut off forfeits none of it."""
    carried, covered = group(r["carried"], "lease"), ranges(r)
    largest = max(r["scenario"]["catalog"]["ladder_kbps"]) * r["scenario"]["catalog"]["segment_s"] * 125
    for lease, rows in group(r["receipts"], "lease").items():
        size, had = rows[0]["bytes"], [row for each in covered[lease] for row in carried[each]]
        proven = [row for row in had if row["count"] == "proven" and row["bytes"]]
        if (
            sum({row["lease"]: row["bytes"] for row in proven}.values()) != size
            or sum(row["bytes"] for row in proven) != size
            or lease not in {row["lease"] for row in proven}
            or any(row["bytes"] > largest for row in proven)
            or any(proof["bytes"] > row["bytes"] for proof in proven for row in carried[proof["lease"]])
        ):
            yield f"receipt {lease} is for {size} bytes; its leases had {[(row['count'], row['bytes']) for row in had]}"
    for cut_off, (paid, proven) in paid_shares(r).items():
        if not paid or paid < LEAST_PAID * proven:
            yield f"{paid} of {proven} proofs for leases that {'were cut off' if cut_off else 'ran their course'} were paid"


def busiest_second(r):
    rows = sorted((row["at_us"], row["bytes"]) for row in r["egress"])
    peak = total = oldest = 0
    for at, size in rows:
        total += size
        while rows[oldest][0] <= at - SECOND:
            total -= rows[oldest][1]
            oldest += 1
        peak = max(peak, total)
    return peak / (r["scenario"]["central"]["cap_mbps"] * 125_000)


def cap(r):
    if (peak := busiest_second(r)) > 1:
        yield f"the busiest second carried {peak:.4f} of the cap"


def complete(r):
    """A record can keep every promise by leaving things out, so it is held against the scenario too."""
    scenario = r["scenario"]
    yield from (f"no {kind} rows" for kind in KINDS if kind != "spent" and not r[kind])
    period, duration = scenario["catalog"]["segment_s"] * SECOND, scenario["duration_s"] * SECOND
    throughout = 0
    for viewer, asks in group(r["asks"], "viewer").items():
        times = sorted(ask["at_us"] for ask in asks)
        throughout += times[0] < period and times[-1] >= duration - period
        if any(later - earlier != period for earlier, later in zip(times, times[1:])):
            yield f"viewer {viewer} did not ask once for every segment's time"
    if throughout != sum(region["viewers"] for region in scenario["region"]):
        yield f"{throughout} viewers asked throughout"
    if Counter(box["region"] for box in r["boxes"]) != {region["name"]: region["boxes"] for region in scenario["region"]}:
        yield "the boxes are not the scenario's"
    advertised = {box["box"]: first(scenario["box_class"], name=box["class"])["slots"] for box in r["boxes"]}
    yield from (f"box {row['box']} has more slots than its class" for row in r["slots"] if row["slots"] > advertised[row["box"]])
    hit = {row["event"] for row in r["faults"]}
    for n, event in enumerate(scenario["event"]):
        if n not in hit and event["kind"] not in ("live_event", "title_surge"):
            yield f"event {n} ({event['kind']}) hit nothing"


def servers_stay_up(r):
    yield from (f"{server} ended by itself" for server in r["crashes"])


def figures(r):
    ends = {end["request"]: end for end in r["ends"]}
    scored = [(ask, ends.get(ask["request"])) for ask in r["asks"] if ask["at_us"] >= r["scenario"]["warmup_s"] * SECOND]
    played = [int(end["kbps"]) for _, end in scored if end and end["outcome"] == "played"]
    top = max(r["scenario"]["catalog"]["ladder_kbps"])
    return {
        "requests": len(scored),
        "refused_per_100k": 1e5 * (len(scored) - len(played)) / len(scored),
        "downgraded_per_100k": 1e5 * sum(got < top for got in played) / len(scored),
        "mean_kbps": sum(played) / len(scored),
        "central_peak_over_cap": busiest_second(r),
    }


def report(r):
    for name, value in figures(r).items():
        if abs(r["report"][name] - value) > value / 1000:
            yield f"report.json has {name} {r['report'][name]}; the record gives {value}"


def summary(r):
    counts = {kind: len(r[kind]) for kind in ("asks", "leases")} | Counter(row["state"] for row in r["receipts"])
    counts |= {"paid_of_cut_off": paid_shares(r)[True], "paid_of_others": paid_shares(r)[False]}
    return counts | {name: round(value, 3) for name, value in figures(r).items()}


def played(r):
    return first(r["ends"], outcome="played", kbps="4000")


def overbook(r):
    lease = next(row for row in r["leases"] if row["until_us"] > row["from_us"])
    most = max(row["slots"] for row in r["slots"] if row["box"] == lease["box"])
    r["leases"] += [lease | {"lease": f"extra-{n}"} for n in range(most + 1)]


def shift_credit(r, sign):
    answered = {row["lease"] for row in r["receipts"] if row["state"] == "acked"}
    doubtful = {row["box"] for row in r["receipts"] if row["lease"] not in answered}
    receipt = next(row for row in r["receipts"] if row["box"] not in doubtful)
    balance = first(r["ledger"], box=receipt["box"])
    balance.update(receipts=balance["receipts"] + sign, bytes=balance["bytes"] + sign * receipt["bytes"])
    return receipt


def carry_less(r, count):
    receipt = r["receipts"][0]
    r["carried"].append({"lease": receipt["lease"], "count": count, "bytes": receipt["bytes"] - 1, "at_us": 0})


def overlap(r):
    """A total's first lease is also paid by an earlier total. Each is for just what was proved in its range."""
    proven = {proof["lease"]: proof["bytes"] for proof, _ in proofs(r)}
    last, earlier = next((last, lease) for last, leases in ranges(r).items() for lease in leases if lease != last and lease in proven)
    r["receipts"] += [row | {"lease": earlier, "bytes": proven[earlier]} for row in r["receipts"] if row["lease"] == last]


def pass_a_segment(r):
    """One lease carries, proves and is paid more than any segment has."""
    lease, catalog = r["receipts"][0]["lease"], r["scenario"]["catalog"]
    for row in r["receipts"] + r["carried"]:
        if row["lease"] == lease and row["bytes"]:
            row["bytes"] += max(catalog["ladder_kbps"]) * catalog["segment_s"] * 125


def forfeit(r, those_cut_off):
    lost = {proof["lease"] for proof, cut_off in proofs(r) if cut_off == those_cut_off}
    r["receipts"] = [row for row in r["receipts"] if row["lease"] not in lost]


def turn_down(r, verdict):
    """The ledger says so of an honest receipt, and its balance agrees."""
    lease = shift_credit(r, -1)["lease"]
    for row in r["receipts"]:
        if (row["lease"], row["state"]) == (lease, "acked"):
            row["state"] = verdict


def pass_for_bid(r):
    paid, faults = {row["lease"] for row in r["receipts"] if row["state"] == "acked"}, group(r["faults"], "node")
    lease = next(row for row in r["leases"] if row["lease"] in paid and row["until_us"] > row["from_us"] and not faults[row["holder"]])
    lease["until_us"] = lease["from_us"]


def skip_ask(r):
    asks = sorted(max(group(r["asks"], "viewer").values(), key=len), key=lambda ask: ask["at_us"])
    r["asks"].remove(asks[len(asks) // 2])


def straddle(r):
    """Under the cap in each whole second, over it in a window across the two."""
    size = r["scenario"]["central"]["cap_mbps"] * 125_000 // 2 + 1
    r["egress"] += [{"at_us": 10_000 * SECOND + offset, "bytes": size} for offset in (-400_000, 400_000)]


RULES = {
    servers_stay_up: [lambda r: r["crashes"].append("origin-0")],
    verified: [lambda r: played(r).update(sha256="0" * 64), lambda r: played(r).update(kbps="400")],
    deadline: [
        lambda r: r["ends"].pop(),
        lambda r: r["ends"].append(played(r)),
        lambda r: played(r).update(at_us=first(r["asks"], request=played(r)["request"])["deadline_us"] + 1),
        lambda r: played(r).update(outcome="refused"),
    ],
    slots: [overbook],
    uploads: [
        lambda r: r["measures"].append({"measure": "uploads_over_slots", "second": "1", "amount": 1}),
        lambda r: r["spent"].append(r["spent"][0]),
        lambda r: r["spent"][0].update(lease="stray"),
    ],
    paid_for_verified: [
        lambda r: r["receipts"][0].update(bytes=r["receipts"][0]["bytes"] - 1),
        lambda r: carry_less(r, "received"),
        lambda r: carry_less(r, "sound"),
        overlap,
        pass_a_segment,
        lambda r: forfeit(r, True),
        lambda r: forfeit(r, False),
    ],
    credit: [
        lambda r: shift_credit(r, 1),
        lambda r: shift_credit(r, -1),
        lambda r: turn_down(r, "expired"),
        lambda r: turn_down(r, "rejected"),
        pass_for_bid,
    ],
    cap: [straddle],
    complete: [skip_ask, lambda r: r["faults"].clear()],
    report: [lambda r: r["report"].update(mean_kbps=r["report"]["mean_kbps"] * 1.01)],
}
