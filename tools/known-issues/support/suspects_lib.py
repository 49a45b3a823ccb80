"""Shared by these cases: the helpers of the live, titles and money cases, and a few more."""
from rig import *
from titles_lib import Store, noise, playlist, write, play, uris, editions, edition
from money_lib import Town, less, show, group_of, lose, restore, block, unblock, held, list_second_group, PAYOUTS
from live_lib import *

CONTROL = "control" in sys.argv[1:]
os.environ["HEARTHCAST_JAVA_OPTS"] += " -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=4"  # cheaper starts on a shared machine


def within(seconds, f):
    """The first true value of f, or None."""
    end = now() + seconds
    while now() < end:
        if r := f(): return r
        time.sleep(.25)


def health(node):
    status, body, _ = get(node.port + 2, "/health", timeout=3)
    return status, body.decode().strip().replace(str(W) + "/", "")[:200]


def status_passes(seconds=30): return bool(within(seconds, lambda: hc("status", quiet=True).returncode == 0))


def text_of(home, path):
    status, body = play(home, path)
    return body.decode() if status == 200 else ""


def recording(home, path):
    """The numbers of an Encoder's segments that play from this playlist, and whether it has an end."""
    text = text_of(home, path)
    answers = [play(home, urllib.parse.urljoin(path, seg["uri"]), tries=1) for seg in parse(text)]
    return [made(body)[2] for status, body in answers if status == 200], "#EXT-X-ENDLIST" in text


def ts(seed, packets=200):
    """Bytes with the framing of MPEG-TS."""
    r = random.Random(seed)
    return b"".join(b"\x47\x01\x00" + bytes([0x10 | n % 16]) + r.randbytes(184) for n in range(packets))


def encrypted(clear, key, iv=0):
    return subprocess.run(["openssl", "enc", "-aes-128-cbc", "-K", key.hex(), "-iv", f"{iv:032x}"], input=clear, capture_output=True, check=True).stdout


def all_that_a_home_reads(home, path):
    """Every playlist and key that a player can reach from here at the gateway, as a map from path to bytes."""
    found, due = {}, [path]
    while due:
        path = due.pop(); status, body = play(home, path)
        if status != 200 or path in found: continue
        found[path] = body
        if body.startswith(b"#EXTM3U"):
            links = re.findall(r'URI="([^"]*)"', body.decode()) + [l for l in body.decode().splitlines() if ".m3u8" in l and l[0] != "#"]
            due += [urllib.parse.urljoin(path, l) for l in links if "://" not in l]
    return found


def cut(name, *pairs):
    """For each pair, the processes of those group ids reach none of those nodes. Metrics and gateways stay open to the case."""
    rules = ""
    for gids, nodes in pairs:
        ports = ", ".join(str(n.port + k) for n in nodes for k in (0, 1, 3))
        rules += f"meta skgid {{ {', '.join(map(str, gids))} }} th dport {{ {ports} }} drop; "
    nft(f"table ip {name} {{ chain o {{ type filter hook output priority 0; {rules} }}; }}")


def heal(name): nft(f"delete table ip {name}")
def gids(*nodes): return [n.gid for n in nodes]
def copy_of_folder(name): return shutil.copytree(C, W / name, ignore=shutil.ignore_patterns("data"))


def java(name, source, *args, **kw):
    """Runs an application that uses the viewer library."""
    build = max((SRC / "target" / "builds").iterdir(), key=os.path.getmtime); (W / f"{name}.java").write_text(source)
    return spawn([build / "runtime/bin/java", f"@{build}/jvm/required.options", "-cp", f"{build}/library/lib/*", W / f"{name}.java", *args], name, **kw)


class Disk:
    """An ext4 file system in a file, mounted only in this case's namespace. A copy of the file holds what the disk has taken, and no more."""
    def __init__(s, name, at, of=None, megabytes=200):
        s.image, s.at = W / f"{name}.img", Path(at); s.at.mkdir(parents=True, exist_ok=True)
        if of: subprocess.run(["cp", "--sparse=always", of.image, s.image], check=True)
        else: subprocess.run(f"truncate -s {megabytes}M {s.image} && mkfs.ext4 -q -I 256 -E lazy_itable_init=0,lazy_journal_init=0 {s.image}", shell=True, check=True)
        subprocess.run(["mount", "-o", "loop,commit=600", s.image, s.at], check=True)


KEEPER = """
import hearthcast.client.ViewerClient;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.*;

/** Reads lines: "find NAME" keeps that title, and "fetch NAME" fetches a segment of the one that was kept. */
public final class Keeper {
    public static void main(String[] args) throws Exception {
        try (ViewerClient viewer = ViewerClient.connect(Path.of(args[0]), Path.of(args[1]), null)) {
            Map<String, Title> kept = new HashMap<>();
            System.out.println("> ready");
            for (Scanner in = new Scanner(System.in); in.hasNextLine(); ) {
                String[] words = in.nextLine().split(" ");
                String answer;
                try {
                    if (words[0].equals("find")) {
                        kept.put(words[1], viewer.findTitle(words[1]));
                        answer = String.valueOf(kept.get(words[1]).id());
                    } else {
                        long key = SegmentKey.of(kept.get(words[1]).id(), 2, 0);
                        byte[] content = viewer.fetch(key, Duration.ofSeconds(4), false, false).get().content();
                        answer = HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(content));
                    }
                } catch (Exception e) {
                    answer = "failed: " + e;
                }
                System.out.println("> " + answer);
            }
        }
    }
}
"""


def two_restores(first, second):
    """A backup of control that is a month old is restored twice. FIRST and SECOND get the other servers, stopped, before each.
    An application keeps the titles that were published between the two, and then fetches from them."""
    ctl, led, org, sch = cluster(start=False); others = led + org + sch; past = shifted(-30 * 86400)
    for n in ctl: n.env = past
    up(*[n.start() for n in ctl + others])
    app = java("Keeper", KEEPER, C / "join.json", W / "app", stdin=subprocess.PIPE, text=True)
    answers = lambda: [l[2:] for l in logged("Keeper").splitlines() if l.startswith("> ")]
    def ask(line):
        n = len(answers()); app.stdin.write(line + "\n"); app.stdin.flush(); wait(line, lambda: len(answers()) > n); return answers()[-1]
    wait("the application", answers); hc("control", "backup", W / "control.gz", must=True, quiet=True, env={**os.environ, **past})
    for n in others: n.save()
    def restore_and_publish(prefix, prepare):
        for n in ctl + others: n.kill().env = {}
        prepare(others); hc("control", "restore", W / "control.gz", must=True, quiet=True)
        for n in ctl + others: n.start()
        up(*ctl, *org, *sch); hashes = {}
        for name in (f"{prefix}{n}" for n in range(6)):
            top, want = package(name, 2, 20_000); hc("publish", top, "--title", name, must=True, quiet=True); hashes[name] = want[f"/{name}/s0.ts"]
        wait("the titles", lambda: ask(f"find {name}").isdigit() and ask(f"fetch {name}") == hashes[name], 90)
        say(prefix, "titles have the ids", [ask(f"find {name}") for name in hashes]); return hashes
    old = restore_and_publish("old", first); new = restore_and_publish("new", second)
    wrong = {name: other for name in old for got in [ask(f"fetch {name}")] for other in new if got == new[other]}
    check(not wrong, f"a title that was kept gives its own bytes, or a refusal; these gave another title's: {wrong}"); done()


def clocked_channel(home, timing, seconds, clock_off=0):
    """Publishes a live MPD whose segments the source's clock numbers from 1970, and keeps for 30 s. The MPD states that clock.
    Returns how many segments play in 25 s, and how far from the source's newest the publisher asked."""
    clock = lambda: time.time() + clock_off; asked, played = [], set()
    def answer(path):
        date = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(clock())) + f".{int(clock() % 1 * 1000):03}Z"
        if path == "/live.mpd": return 200, (
            '<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" profiles="urn:mpeg:dash:profile:isoff-live:2011" type="dynamic" minBufferTime="PT4S" minimumUpdatePeriod="PT2S"'
            f' availabilityStartTime="1970-01-01T00:00:00Z" publishTime="{date}" timeShiftBufferDepth="PT30S"><Period id="0" start="PT0S"><AdaptationSet mimeType="video/mp4">'
            f'<SegmentTemplate {timing} startNumber="0" initialization="init.mp4" media="$Number$.m4s"/><Representation id="v" bandwidth="64000"/></AdaptationSet></Period>'
            f'<UTCTiming schemeIdUri="urn:mpeg:dash:utc:direct:2014" value="{date}"/></MPD>').encode(), {}
        if path.endswith(".m4s"):
            asked.append(int(path[1:-4]) - (int(clock() / seconds) - 1))
            if not -16 <= asked[-1] <= 0: return 404, b"", {}
        return 200, noise(path, 16_000), {}
    publisher = publish(serve(answer) + "/live.mpd", "tv", "--live"); wait("a request for a segment", lambda: asked or publisher.poll() is not None)
    def look():
        text = text_of(home, "/tv/live.mpd")
        played.update(s["uri"] for s in (mpd(text)[1][-2:] if text else []) if play(home, urllib.parse.urljoin("/tv/", s["uri"]), tries=1)[0] == 200); return len(played) >= 5
    within(25, look); say("the publisher:", publisher.poll(), notices("tv")[-2:])
    return len(played), asked and (min(asked), max(asked))


BAD_BLOCK = r'''
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t read(int fd, void *to, size_t bytes) {
    struct stat file, bad;
    if (!fstat(fd, &file) && S_ISREG(file.st_mode) && !stat(getenv("BAD_FILE"), &bad) && file.st_dev == bad.st_dev && file.st_ino == bad.st_ino) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_read, fd, to, bytes);
}'''


def failing_reads(file):
    """The environment in which one process gets EIO for every read of this file, under any name."""
    subprocess.run(["gcc", "-shared", "-fPIC", "-x", "c", "-o", W / "bad.so", "-"], input=BAD_BLOCK, text=True, check=True)
    os.link(file, W / "bad"); return {"LD_PRELOAD": str(W / "bad.so"), "BAD_FILE": str(W / "bad")}
