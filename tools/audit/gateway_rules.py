"""Holds the black-box record against the docs. Each rule yields its violations, and has ways to spoil a record."""
import hashlib
import json
import math
from collections import Counter, defaultdict

import automatic
from drill_rules import first, group
from story import HIGH_CAP_MBPS, LOW_CAP_MBPS
from viewers import RUNGS, content

ANSWER_S = 7.5  # The gateway tries for 7 s; the rest is for this program's own threads.
SPREAD_S = 3  # For a change to reach every server and home, which poll every 0.5 s.
CREDIT_SLACK = 0.01  # Chunks that two racing sources both sent, and indexes, earn credit that no HTTP client sees.
READ_AHEAD_BYTES = 12 * RUNGS["high"]  # The slack covers the rest of a gateway's 16 segments.
UNPROVEN_BYTES = 4 * RUNGS["high"]  # A home that is killed may have played its last segments, and not yet proved them.
BYTES, VIEWERS, COPIES = 2, 3, 4
UPLOADED, EGRESS = "box_uploaded_bytes_total", "origin_egress_bytes_total"


def load(folder):
    with open(folder / "record.jsonl") as file:
        record = group(map(json.loads, file), "kind")
    answers = {answer["id"]: answer for answer in record.pop("answer", [])}
    for request in record["request"]:
        request.update({"status": 0, "headers": {}, "text": "no answer", "began": request["at"], "at": math.inf})
        request.update(answers.get(request["id"], {}))
    record["automatic"] = [q for q in record["request"] if q["title"] == automatic.TITLE]
    record["request"] = [q for q in record["request"] if q["title"] != automatic.TITLE]
    return record


def phase(r, name):
    return first(r["phase"], name=name)


def during(r, name):
    span = phase(r, name)
    return [q for q in r["request"] if span["began"] <= q["began"] <= span["at"]]


def served(requests):
    return [q for q in requests if q["status"] in (200, 206)]


def source(q):
    return q["headers"].get("hearthcast-source")


def size(q):
    return RUNGS[q["path"].split("/")[0]]


def show(q):
    return f"request {q['id']} to {q['node']} at {q['began']:.1f} s ({q['status']} {source(q) or q['text'].strip()})"


def killed(r, q):
    kills = (n for n in r["node"] if n["node"] == q["node"] and n["action"] == "kill")
    return any(q["began"] - 0.1 <= kill["at"] <= q["at"] for kill in kills)


def revoked(r, q):
    return q["node"] in phase(r, "revoke")["nodes"] and q["at"] >= phase(r, "revoke")["began"]


def balances(export):
    return defaultdict(lambda: (0, 0), {box: (n, total) for box, n, total, *_ in export["rows"]})


def samples(r, node):
    return [s for s in r["sample"] if s["node"] == node]


def finished(r):
    yield from (stuck["why"] for stuck in r["stuck"])
    yield from (f"{n['node']} exited by itself" for n in r["node"] if n["action"] == "died")
    if not r["finished"]:
        yield "the run did not finish"


def other_bytes(q, editions):
    start, last = q["range"] or (0, size(q))
    allowed = {hashlib.sha256(content(edition, q["path"])[start : last + 1]).hexdigest() for edition in editions}
    if q["sha256"] not in allowed or q["status"] != (206 if q["range"] else 200):
        yield f"{show(q)} got other bytes"


def right_bytes(r):
    """The URL's own bytes, of the edition in force."""
    second = first(r["phase"], name="publish", edition=2)
    for q in served(r["request"]):
        yield from other_bytes(q, [1] * (q["began"] < second["at"] + SPREAD_S) + [2] * (q["at"] > second["began"]))


def ends_in_time(r):
    yield from undocumented(r, r["request"], phase(r, "unpublish")["began"])


def undocumented(r, requests, gone=math.inf):
    for q in requests:
        explicit = {
            200: source(q) in ("peer", "central", "mixed", "cache"),
            206: source(q) in ("peer", "central", "mixed", "cache"),
            503: "retry-after" in q["headers"] and q["text"],
            404: q["at"] > gone,
            0: killed(r, q),
        }
        if not explicit.get(q["status"]):
            yield f"{show(q)} is not a documented answer"
        elif q["at"] - q["began"] > ANSWER_S:
            yield f"{show(q)} took {q['at'] - q['began']:.2f} s"


def viewing_goes_on(r):
    """Nothing is refused while control or the ledger is down, one scheduler is, or some boxes are."""
    for name in ("servers fail", "boxes fail", "new edition"):
        requests = [q for q in during(r, name) if not killed(r, q) and not revoked(r, q)]
        if not requests:
            yield f"{name}: no requests"
        yield from (f"{name}: {show(q)}" for q in requests if q["status"] not in (200, 206))
    if not any(source(q) == "peer" for q in during(r, "schedulers fail") if q["began"] > phase(r, "schedulers fail")["at"] - 3):
        yield "peers did not serve again after all schedulers restarted without control"


def ledger_keeps_credit(r):
    for earlier in r["export"]:
        if len(balances(earlier)) != len(earlier["rows"]):
            yield f"the export at {earlier['at']:.1f} s lists a box twice"
        for later in (e for e in r["export"] if e["began"] > earlier["at"]):
            now = balances(later)
            for box, n, total, *_ in earlier["rows"]:
                if now[box][0] < n or now[box][1] < total:
                    yield f"box {box} fell from {n, total} at {earlier['at']:.1f} s to {now[box]} at {later['at']:.1f} s"
    if balances(first(r["export"], label="end")) != balances(first(r["export"], label="end, restarted")):
        yield "the balances changed when all replicas restarted"


def delivered(requests):
    """The least and most that boxes can have sent for these."""
    return sum(size(q) for q in served(requests) if source(q) == "peer"), sum(size(q) for q in requests if source(q) not in ("central", "cache"))


def credit_and_delivery(r):
    """Between two drained exports: credit for viewers' bytes, and the least and most that boxes delivered to them."""
    start, end = first(r["export"], label="start"), first(r["export"], label="after servers fail")
    credit = sum(row[VIEWERS] for row in end["rows"]) - sum(row[VIEWERS] for row in start["rows"])
    least, most = delivered(during(r, "servers fail"))
    most += READ_AHEAD_BYTES  # One home is killed.
    return credit, least, most


def sent_by(r, at):
    """The most that each box's id can have sent by then, by its own counter."""
    ids, sent = {(box["node"], box["run"]): box["id"] for box in r["box"]}, Counter()
    for limit in r["limit"]:
        for run, seen in group(samples(r, limit["node"]), "run").items():
            reading = next((s for s in seen if s["began"] > at), seen[-1])
            kills = [n["at"] for n in r["node"] if (n["node"], n["run"], n["action"]) == (limit["node"], run, "kill")]
            unseen_s = max(0, kills[0] + 0.1 - reading["began"]) if kills and reading["began"] <= at else 0
            sent[ids[limit["node"], run]] += reading[UPLOADED] + unseen_s * limit["mbps"] * 125_000
    return sent


def credit_is_earned(r):
    """What clients got bounds the fleet's credit in one phase. What each box sent bounds its own in every export."""
    credit, least, most = credit_and_delivery(r)
    if not 0 < max(least * (1 - CREDIT_SLACK), least - UNPROVEN_BYTES) <= credit <= most * (1 + CREDIT_SLACK):
        yield f"{credit} bytes were credited while boxes delivered {least} to {most}"
    for export in r["export"]:
        sent = sent_by(r, export["at"])
        for box, _, total, *_ in export["rows"]:
            if total > sent[box]:
                yield f"by {export['at']:.1f} s box {box} was credited {total} bytes and sent at most {sent[box]:.0f}"


def ids_are_unique(r):
    for box, rows in group(r["box"], "id").items():
        if len({row["node"] for row in rows}) > 1:
            yield f"two homes were given the id {box}"


def over_rate(seen, counter, mbps, window_s):
    """Pairs of readings of a counter that prove some window of that length carried more than the rate allows."""
    for n, earlier in enumerate(seen):
        for later in seen[n + 1 : n + 100]:
            span, sent = later["at"] - earlier["began"], later[counter] - earlier[counter]
            if later["run"] == earlier["run"] and sent > math.ceil(span / window_s) * window_s * mbps * 125_000:
                yield f"{earlier['node']} sent {sent:.0f} bytes in {span:.2f} s from {earlier['began']:.2f} s, over {mbps} Mbps"
                break


def clients_over_cap(r, name):
    """Needs no count from the product: what was asked for and received within a span was sent within it."""
    central = sorted((q for q in served(during(r, name)) if source(q) == "central"), key=lambda q: q["at"])
    for began in (q["began"] for q in central):
        total = 0
        for q in (q for q in central if q["began"] >= began):
            total += size(q)
            if total > math.ceil(q["at"] - began) * LOW_CAP_MBPS * 125_000:
                yield f"clients got {total} bytes from central between {began:.2f} s and {q['at']:.2f} s, over {LOW_CAP_MBPS} Mbps"
                break


def under_cap(r):
    shortage, capped = phase(r, "shortage"), first(r["phase"], name="set cap", mbps=HIGH_CAP_MBPS)["at"]
    lowered = first(r["phase"], name="set cap", mbps=LOW_CAP_MBPS)["at"]
    seen = [s for s in samples(r, "origin-0") if EGRESS in s]  # An origin that is still starting has no counter.
    yield from over_rate([s for s in seen if s["began"] > capped], EGRESS, HIGH_CAP_MBPS, 1)
    yield from over_rate([s for s in seen if lowered < s["began"] and s["at"] < shortage["at"]], EGRESS, LOW_CAP_MBPS, 1)
    yield from clients_over_cap(r, "shortage")
    if not {200, 503} <= {q["status"] for q in during(r, "shortage")}:
        yield "the shortage did not both serve and refuse"


def cap_after_stale_restart(r):
    yield from clients_over_cap(r, "stale restart")


def household_rate(r):
    """The docs name no window for --upload-mbps, so this allows 5% over any 3 s."""
    for limit in r["limit"]:
        yield from over_rate(samples(r, limit["node"]), UPLOADED, limit["mbps"] * 1.05, 3)


def revocation(r):
    """A revoked home plays nothing new, and a revoked box earns nothing and stops uploading, even after old disks."""
    revoke, restore = phase(r, "revoke"), phase(r, "restore")
    box, home = revoke["nodes"]
    for q in served(r["request"]):
        if q["node"] == home and q["began"] > revoke["at"] + SPREAD_S and source(q) != "cache":
            yield f"{show(q)} was served to a revoked home"
    box_id = first(r["box"], node=box)["id"]
    credits = {balances(e)[box_id] for e in r["export"] if revoke["at"] + SPREAD_S < e["began"] and e["at"] < restore["began"]}
    sent = {s[UPLOADED] for s in samples(r, box) if revoke["at"] + 12 + SPREAD_S < s["began"] and s["at"] < restore["began"]}
    if len(credits) != 1 or len(sent) != 1:
        yield f"revoked {box} had the balances {sorted(credits)}, and {len(sent)} different totals of bytes sent"


def switches(r):
    """Peer upload stops within 20 s of being switched off, and an unpublished title stops playing."""
    for q in served(during(r, "shortage")):
        if q["began"] > phase(r, "shortage")["began"] + 20 and source(q) in ("peer", "mixed"):
            yield f"{show(q)} came from a peer while peer upload was off"
    for q in served(r["request"]):
        if q["began"] > phase(r, "unpublish")["at"] + SPREAD_S:
            yield f"{show(q)} was served after unpublish"


def damage_was_met(r):
    for spoiled in r["spoiled"]:
        if not spoiled["files"] or not samples(r, spoiled["node"])[-1]["box_cache_lost_total"]:
            yield f"{spoiled['node']} never noticed its damaged cache"


def summary(r):
    answers = Counter(f"{q['status']} {source(q) or ''}".strip() for q in r["request"])
    credit, least, most = credit_and_delivery(r)
    slowest = round(max(q["at"] - q["began"] for q in r["request"]), 2)
    return dict(answers) | {"slowest_s": slowest, "exports": len(r["export"]), "credited": credit, "delivered": [least, most]}


def whole(r):
    return first(during(r, "servers fail"), status=200, range=None)


def other_rendition(r):
    rung, name = whole(r)["path"].split("/")
    whole(r)["sha256"] = hashlib.sha256(content(1, f"{'low' if rung == 'high' else 'high'}/{name}")).hexdigest()


def add_credit(r, label, amount, node="box-0"):
    box = first(r["box"], node=node)["id"]
    row = next(row for row in first(r["export"], label=label)["rows"] if row[0] == box)
    row[BYTES] += amount
    row[VIEWERS] += amount


def pay_another(r):
    add_credit(r, "after servers fail", -33 * RUNGS["high"])
    add_credit(r, "after servers fail", 33 * RUNGS["high"], "box-2")


def add_served(r, name, after_s, origin, count=1, **fields):
    began = phase(r, name)["began"] + after_s
    forged = whole(r) | {"began": began, "at": began + 0.5, "path": "high/0.ts", "headers": {"hearthcast-source": origin}}
    r["request"] += [forged | fields] * count


def serve_revoked(r):
    """At the first moment that the rule forbids, however long the commands took."""
    revoke = phase(r, "revoke")
    add_served(r, "revoke", revoke["at"] - revoke["began"] + SPREAD_S + 0.01, "peer", node="home-3")


def add_burst(r, node, counter):
    for sample in (s for s in samples(r, node) if counter in s):
        sample[counter] += 4_000_000 * (sample["began"] > phase(r, "shortage")["began"] + 5)


RULES = {
    finished: [lambda r: r["finished"].clear()],
    right_bytes: [other_rendition, lambda r: add_served(r, "new edition", 1, "peer", path=whole(r)["path"])],
    ends_in_time: [
        lambda r: whole(r).update(at=whole(r)["began"] + 10),
        lambda r: whole(r).update(status=0),
        lambda r: whole(r).update(status=503),
    ],
    viewing_goes_on: [lambda r: whole(r).update(status=503)],
    automatic.falls_in_time: automatic.SPOILERS,
    ledger_keeps_credit: [lambda r: add_credit(r, "end, restarted", -1), lambda r: add_credit(r, "start", 10**10)],
    credit_is_earned: [
        lambda r: add_credit(r, "after servers fail", 33 * RUNGS["high"]),
        lambda r: add_credit(r, "after servers fail", -33 * RUNGS["high"]),
        lambda r: add_credit(r, "end", 33 * RUNGS["high"]),
        pay_another,
    ],
    ids_are_unique: [lambda r: r["box"].append(r["box"][0] | {"node": "twin"})],
    under_cap: [lambda r: add_burst(r, "origin-0", EGRESS), lambda r: add_served(r, "shortage", 5, "central", 5)],
    cap_after_stale_restart: [lambda r: add_served(r, "stale restart", 1, "central", 5)],
    household_rate: [lambda r: add_burst(r, "box-5", UPLOADED)],
    revocation: [
        serve_revoked,
        lambda r: add_burst(r, "box-3", UPLOADED),
    ],
    switches: [lambda r: add_served(r, "shortage", 21, "peer"), lambda r: add_served(r, "unpublish", 60, "cache")],
    damage_was_met: [lambda r: samples(r, "box-0")[-1].update(box_cache_lost_total=0)],
}
