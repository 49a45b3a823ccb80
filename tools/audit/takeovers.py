"""Holds what live players saw in each trial of tools/two-sites against docs/publishing.md."""
import itertools
import json
import re
import subprocess
import sys
from collections import Counter, defaultdict
from pathlib import Path

from cluster import LAUNCHER
from drill_rules import first, group
from gateway_rules import ANSWER_S

TRIALS = ("publisher", "cut", "cut-from-control", "crashes")
SITES = ("east", "west")  # The standby is in the west.
FROZEN_S = 8


def run(out):
    out.mkdir()
    for trial in TRIALS:
        with open(out / f"{trial}.log", "w") as log:
            line = [sys.executable, Path(__file__).resolve().parents[1] / "two-sites", trial, "--program", LAUNCHER, "--out", out / trial]
            subprocess.run(line, stdout=log, stderr=log)


def load_trial(folder):
    return group(map(json.loads, (folder / "record.jsonl").read_text().splitlines()), "kind")


def load(folder):
    return {trial: load_trial(folder / trial) for trial in TRIALS}


def finished(r):
    yield from (f"{trial} did not finish" for trial in TRIALS if not r[trial]["finished"])


def right_bytes(r):
    """Those of the entry that named the segment, though both encoders use the same file names."""
    for trial in TRIALS:
        yield from (f"{trial}: {q['gateway']}{q['uri']} at {q['at']:.1f} s" for q in r[trial]["segment"] if q["outcome"] == "wrong")
        if r[trial]["finished"][0]["doubled"] or not r[trial]["finished"][0]["keys"]:
            yield f"{trial}: origins held {r[trial]['finished'][0]}"


def ends_in_time(r):
    for trial in TRIALS:
        ends = {q["began"]: q for q in r[trial]["segment"]}
        for ask in r[trial]["ask"]:
            end = ends.get(ask["began"], r[trial]["finished"][0] | {"outcome": "open"})
            if end["outcome"] == "broken off" or end["at"] - ask["began"] > ANSWER_S:
                yield f"{trial}: {ask['uri']} from {ask['began']:.1f} s was {end['outcome']} at {end['at']:.1f} s"


def no_reload(r):
    """For one player, a media sequence number keeps its segment, and the playlist never goes back (RFC 8216, 6.2.1)."""
    for trial, site in itertools.product(TRIALS, SITES):
        for gateway, playlists in group([p for p in r[trial]["playlist"] if p["site"] == site], "gateway").items():
            known, latest = {}, 0
            for p in playlists:
                start = int(re.search(r"MEDIA-SEQUENCE:(\d+)", p["text"])[1])
                labels = re.findall(r"#EXTINF:.*,(.*)", p["text"])
                if start < latest or any(known.setdefault(n, label) != label for n, label in enumerate(labels, start)):
                    yield f"{trial}: {site} {gateway} at {p['at']:.1f} s lists {labels} from {start}"
                    break
                latest = start


def spans(trial, site):
    """From the fault to the end, the spans between new segments."""
    began, news = trial["fault"][0]["at"], {}
    for q in trial["segment"]:
        if q["site"] == site and q["outcome"] == "right":
            news.setdefault(q["label"], q["at"])
    return list(itertools.pairwise(sorted([began, trial["finished"][0]["at"], *(at for at in news.values() if at > began)])))


def waits(trial, site):
    return [until - since for since, until in spans(trial, site)]


def freezes(name, trial):
    """A site with neither the publisher nor control cannot safely go on, so its time runs from the end of the cut."""
    for site in SITES:
        able = trial["healed"][0]["at"] if (name, site) == ("cut-from-control", "west") else 0
        for since, until in spans(trial, site):
            if until - max(since, able) > FROZEN_S:
                yield f"{name}: {site} waited {until - since:.1f} s for a new segment, from {since:.1f} s"


def standby_takes_over(r):
    for trial in TRIALS:
        yield from freezes(trial, r[trial])
    segments = r["publisher"]["segment"]
    yield from (f"publisher: {q['uri']} was refused at {q['at']:.1f} s" for q in segments if q["outcome"] == "refused")
    if len(editions := {edition for q in segments for edition in re.findall(r"edition=(\d+)", q["uri"])}) != 1:
        yield f"publisher: every origin answered, and there were the editions {editions}"


def summary(r):
    facts = defaultdict(dict)
    for trial in (trial for trial in TRIALS if r[trial]["finished"]):
        facts[trial] = dict(Counter(q["outcome"] for q in r[trial]["segment"]))
        facts[trial]["longest_wait_s"] = [round(max(waits(r[trial], site)), 1) for site in SITES]
    return dict(facts)


def late(r):
    first(r["cut"]["segment"], outcome="right")["at"] += 10


def renumber(r):
    last = r["publisher"]["playlist"][-1]
    last["text"] = last["text"].replace("#EXTINF:2,", "#EXTINF:2,other-")


def no_takeover(r):
    r["publisher"]["segment"] = [q for q in r["publisher"]["segment"] if q["label"].startswith("east")]


def freeze(name, site):
    """A freeze that is over before the trial is."""
    def spoil(r):
        since = r[name]["healed"][0]["at"]
        r[name]["segment"] = [q for q in r[name]["segment"] if q["site"] != site or not since < q["at"] < since + FROZEN_S + 0.1]

    return spoil


RULES = {
    finished: [lambda r: r["cut"]["finished"].clear()],
    right_bytes: [lambda r: r["cut"]["segment"][0].update(outcome="wrong"), lambda r: r["crashes"]["finished"][0].update(doubled=1)],
    ends_in_time: [late, lambda r: r["cut"]["segment"].pop(0)],
    no_reload: [renumber],
    standby_takes_over: [
        no_takeover,
        lambda r: r["publisher"]["segment"][0].update(uri="s.ts?hearthcast-edition=99"),
        *itertools.starmap(freeze, itertools.product(TRIALS, SITES)),
    ],
}
