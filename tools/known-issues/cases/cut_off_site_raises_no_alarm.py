"""Two servers are cut off together. They confirm each other's old directory, so the DirectoryStale alert never fires and the dashboard shows both as ok."""

from replicas_lib import *

ctl, led, org, sch = cluster()
spawn([HC, "dashboard", "--cluster", C, "--listen", "127.0.0.1:7800"], "dashboard")
site = [sch[1]] if CONTROL else [sch[1], org[0]]
rest = [n for n in ctl + led + org + sch if n not in site]


def rule(callers, callees):
    return f"meta skgid {{ {', '.join(str(n.gid) for n in callers)} }} tcp dport {{ {', '.join(str(n.port + 1) for n in callees)} }} drop;"


nft(f"table ip site {{ chain o {{ type filter hook output priority 0; {rule(site, rest)} {rule(rest, site)} }}; }}")
time.sleep(35)
hc("set", "--share-percent", "50")
time.sleep(10)  # the polls that were open have ended

n = sch[1]
stale = n.m("directory_version") < leader(ctl).m("directory_version")
assert stale
unchecked = n.m("directory_unchecked_seconds")
states = {s["name"]: s["state"] for s in json.loads(get(7800, "/dashboard.json?after=0")[1])["servers"]}
say("/health:", health(n), "; the dashboard:", states["scheduler-r-1"])
check(unchecked > 20, f"directory_unchecked_seconds, on which DirectoryStale rests, counts the 50 s of the cut: {unchecked:.1f}")
done()
