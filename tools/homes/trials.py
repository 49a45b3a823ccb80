"""Each trial builds its own street, and yields its figures as (what, value, least, most)."""
import collections
import json
import subprocess
import time

import household
from network import Router, shell
from product import ORIGIN_PORT, Player, background, wait_for

SEGMENT_BYTES, SEGMENT_S, FILM_SEGMENTS = 500_000, 2, 64
LINE_MBPS, LINE_MS = 20, 20
BIG_SEGMENT_BYTES, BIG_SEGMENT_S = 2_000_000, 4
MEASURE_S, WARM_UP_S = 30, 15
# Whole segments are counted, so those in progress at the window's edges move a share by a point or so.
UPLINK_MEASURE_S = 120
# hls.js tries a segment again six times.
PLAYER_TRIES = 7
KINDS = "cone", "restricted", "port-restricted", "bare", "symmetric"


def routers(*kinds, **options):
    return [Router(kind, **{"round_trip_ms": LINE_MS, "uplink_mbps": LINE_MBPS, **options}) for kind in kinds]


def stock(cluster, box_hosts, viewer_hosts, segments=FILM_SEGMENTS, size=SEGMENT_BYTES, segment_s=SEGMENT_S, options=()):
    """Publishes a film, and waits until the boxes have copied it."""
    cluster.publish("film", segments, size, segment_s)
    boxes = [cluster.box(host, *options) for host in box_hosts]
    viewers = [cluster.viewer(host) for host in viewer_hosts]
    held = collections.deque(maxlen=25)

    def settled():
        held.append(sum(box.metric("box_cache_segments") for box in boxes))
        return held[-1] >= segments and held.count(held[-1]) == held.maxlen

    wait_for("the boxes to copy the film", settled)
    return boxes, viewers


def hosts(behind):
    return [router.host() for router in behind]


def watch(viewers, segments, title="film", first=0):
    players = [Player(viewer, title) for viewer in viewers]
    threads = [
        background(player.play, first + 5 * place, segments, SEGMENT_S) if title == "film" else background(player.follow, segments)
        for place, player in enumerate(players)
    ]
    for thread in threads:
        thread.join()
    return sum((player.outcomes for player in players), collections.Counter())


def sources(outcomes, least_percent, label=""):
    yield f"{label}% of {outcomes.total()} segments from peers", 100 * outcomes["peer"] / outcomes.total(), least_percent, None
    yield f"{label}failed", outcomes["failed"], None, 0


def short(cluster):
    """Two boxes and a viewer behind port-restricted routers, without delay."""
    street = hosts(Router("port-restricted") for _ in range(3))
    _, viewers = stock(cluster, street[:2], street[2:], segments=8, size=100_000)
    yield from sources(watch(viewers, 6), 98)


def port_restricted(cluster):
    """Six boxes and three viewers, all behind port-restricted routers."""
    street = hosts(routers(*["port-restricted"] * 9))
    _, viewers = stock(cluster, street[:6], street[6:])
    yield from sources(watch(viewers, 40), 98)


def mixed(cluster):
    """A box and a viewer behind each kind of router, on demand and live."""
    _, viewers = stock(cluster, hosts(routers(*KINDS)), hosts(routers(*KINDS)))
    yield from sources(watch(viewers, 30), 90, "on demand: ")
    cluster.broadcast("tv", SEGMENT_BYTES, SEGMENT_S)
    yield from sources(watch(viewers, 40, "tv"), 90, "live: ")


def ipv6(cluster):
    """Every home behind a symmetric router, with firewalled IPv6. One more viewer has no IPv4 at all."""
    street = routers(*["symmetric"] * 6, ipv6=True)
    _, viewers = stock(cluster, hosts(street[:3]), [*hosts(street[3:5]), street[5].host(ipv4=False)])
    yield from sources(watch(viewers[:2], 30), 98)
    yield from sources(watch(viewers[2:], 10), 98, "without IPv4: ")


def same_router(cluster):
    """A box and a viewer behind one router, which does not loop its own address back."""
    (router,) = routers("symmetric")
    _, viewers = stock(cluster, [router.host()], [router.host()])
    yield from sources(watch(viewers, 20), 98)


def rebind(cluster):
    """The viewer's router takes a new address in mid-stream, then the only box's, and then both again."""
    street = routers("port-restricted", "port-restricted")
    _, viewers = stock(cluster, hosts(street[:1]), hosts(street[1:]))

    def disturb():
        for router in [*reversed(street)] * 2:
            time.sleep(12.1)
            router.rebind()

    background(disturb)
    yield from sources(watch(viewers, 40), None)
    yield from sources(watch(viewers, 10, first=52), 90, "afterwards: ")


def idle(cluster):
    """The only box is left alone for five minutes."""
    street = hosts(routers("port-restricted", "port-restricted"))
    _, viewers = stock(cluster, street[:1], street[1:])
    time.sleep(300)
    yield from sources(watch(viewers, 10), 98)


def isps(cluster):
    """Three ISPs, each with five boxes and a viewer. The hop counts what passes between homes, while they play."""
    streets = [routers(*["port-restricted"] * 6, round_trip_ms=0) for _ in range(3)]
    prefixes = [[f"198.18.{router.number}.0/24" for router in street] for street in streets]
    table = cluster.folder / "isps.csv"
    table.write_text("prefix,isp\n" + "".join(f"{prefix},isp-{isp}\n" for isp, its in enumerate(prefixes) for prefix in its))
    cluster.run("isps", "load", table)
    _, viewers = stock(cluster, hosts(router for street in streets for router in street[1:]), hosts(street[0] for street in streets))
    sets = ["{ " + ", ".join(its) + " }" for its in prefixes]
    rules = "".join(f"ip saddr {its} ip daddr {its} counter name inside; " for its in sets)
    shell(f"""nft 'table ip isps {{ counter between {{}}; counter inside {{}};
        chain through {{ type filter hook forward priority 0; counter name between; {rules} }}; }}'""")
    yield from sources(watch(viewers, 30), 95)
    yield "% of bytes between homes that stayed inside an ISP", 100 * counted_bytes("inside") / counted_bytes("between"), 95, None


def counted_bytes(counter):
    listed = subprocess.check_output(["nft", "--json", "list", "counter", "ip", "isps", counter])
    return json.loads(listed)["nftables"][-1]["counter"]["bytes"]


def crowd(cluster, router, others, *options):
    """One box, whose limit is well above its line, and viewers that take all they can and cannot reach the origin."""
    options = ["--upload-mbps", 2 * LINE_MBPS, *options]
    (box,), viewers = stock(cluster, [router.host()], hosts(others), 96, BIG_SEGMENT_BYTES, BIG_SEGMENT_S, options)
    players = [Player(viewer, "film", PLAYER_TRIES) for viewer in viewers]
    for place, (other, player) in enumerate(zip(others, players)):
        other.refuse_tcp(ORIGIN_PORT)
        background(player.play, 16 * place, 10_000, 0)
    return box, players


def percent_of_line(size, seconds):
    return 100 * size * 8e-6 / seconds / LINE_MBPS


def goodput_percent(players, since):
    """Verified segments that reached players, from the first to arrive after that time to the last."""
    arrivals = sorted(each for player in players for each in player.arrivals if each[0] >= since and each[1] == "peer")
    if len(arrivals) < 2:
        return 0
    return percent_of_line(sum(size for _, _, size in arrivals[1:]), arrivals[-1][0] - arrivals[0][0])


def uplink_live(cluster):
    """A box fills a 20 Mbps uplink while it plays a 4 Mbps live stream."""
    return fill_and_play(cluster, live=True)


def uplink_on_demand(cluster):
    """The same, reading ahead in a film that its cache has no room for."""
    return fill_and_play(cluster, live=False)


def fill_and_play(cluster, live):
    (router,) = routers("cone")
    laptop = router.host()
    quiet_ms = household.round_trips_ms(laptop, 3)
    box, players = crowd(cluster, router, [Router("port-restricted") for _ in range(4)], "--cache-gb", 0.235)
    if live:
        cluster.broadcast("show", BIG_SEGMENT_BYTES, BIG_SEGMENT_S)
    else:
        cluster.publish("show", 48, BIG_SEGMENT_BYTES, BIG_SEGMENT_S)
    own = Player(box, "show")
    background(own.follow, 10_000) if live else background(own.play, 0, 10_000, BIG_SEGMENT_S)
    time.sleep(cluster.uptime_s)

    began, cpu_s, sent = time.monotonic(), box.cpu_s(), box.metric("box_uploaded_bytes_total")
    busy_ms = household.round_trips_ms(laptop, UPLINK_MEASURE_S)
    yield "cores", (box.cpu_s() - cpu_s) / (time.monotonic() - began), None, 0.07
    yield "sent, % of the line", percent_of_line(box.metric("box_uploaded_bytes_total") - sent, time.monotonic() - began), None, None
    yield "verified goodput, % of the line", goodput_percent(players, began), 90, None
    yield "segments that it played", own.outcomes.total() - own.outcomes["failed"], (cluster.uptime_s + UPLINK_MEASURE_S) / BIG_SEGMENT_S, None
    yield "segments that it played from the network", own.outcomes.total() - own.outcomes["failed"] - own.outcomes["cache"], None, None
    yield "failed", own.outcomes["failed"], None, 0
    yield "peak resident MB", box.peak_resident_mb(), None, 128
    yield "rise in the household's round trip at p95, ms", busy_ms[len(busy_ms) * 95 // 100] - quiet_ms[len(quiet_ms) // 2], None, 20


def own_upload(cluster):
    """The household uploads over TCP while its box is filling the line."""
    (router,) = routers("cone")
    laptop = router.host()
    _, players = crowd(cluster, router, [Router("port-restricted") for _ in range(4)])
    for name in "bbr", "cubic":
        began = time.monotonic()
        time.sleep(WARM_UP_S)
        yield f"goodput before the {name} upload, %", goodput_percent(players, began), None, None
        yield f"its own {name} upload, % of the line", 100 * household.upload_mbps(laptop, MEASURE_S, name) / LINE_MBPS, 85, None


def lossy(cluster):
    """One box and one viewer, 100 ms apart, with 1% of packets lost each way."""
    _, players = crowd(cluster, Router("cone", uplink_mbps=LINE_MBPS), [Router("port-restricted", 100, loss=0.01)])
    time.sleep(5)
    began = time.monotonic()
    time.sleep(MEASURE_S)
    yield "goodput, % of the line", goodput_percent(players, began), 75, None


TRIALS = short, port_restricted, mixed, ipv6, same_router, rebind, idle, isps, uplink_live, uplink_on_demand, own_upload, lossy
WITH_IPV6 = (ipv6,)
