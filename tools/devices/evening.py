"""One box's evening, among servers and a viewer that run as usual. Arguments: PLATFORM BOX_PROGRAM [ANDROIDS_JAVA]"""

import errno
import socket
import subprocess
import sys
import time
from xml.etree import ElementTree

PROGRAM, *ANDROID = sys.argv[2:]
del sys.argv[2:]  # The rig names its folder after the arguments.
from rig import HC, C, W, box, check, cluster, done, drained, export, hc, say, shifted, spawn, up, viewer, wait

FILM_S, SEGMENT_S, LIVE_SEGMENTS = 40, 2, 8
WINDOW_SEGMENTS = 60  # An emulator on a busy machine falls behind the encoder.
PICTURE = ["-f", "lavfi", "-i", "testsrc2=s=640x360:r=25", "-f", "lavfi", "-i", "sine"]
CODECS = ["-c:v", "libx264", "-preset", "ultrafast", "-b:v", "1500k", "-g", 25 * SEGMENT_S, "-c:a", "aac"]
FFMPEG = ["ffmpeg", "-nostdin", "-v", "error"]


def ffmpeg(*args):
    return subprocess.run([*FFMPEG, *map(str, args)], check=True, stdout=subprocess.PIPE, text=True).stdout


def package(title, manifest):
    (W / title).mkdir()
    return W / title / manifest


def in_order(files):
    return sorted(files, key=lambda file: (len(file.name), file.name))


def frames(source):
    """A checksum of each decoded picture and sound, by stream."""
    lines = ffmpeg("-i", source, "-f", "framecrc", "-").splitlines()
    return sorted((line for line in lines if not line.startswith("#")), key=lambda line: line[0])


def on_device(home):
    home.exe = PROGRAM
    return home


def url(home, manifest):
    return f"http://127.0.0.1:{home.port + 4}/{manifest.parent.name}/{manifest.name}"


def plays(source, manifest):
    seen = frames(source)
    check(len(seen) > 25 * FILM_S and seen == frames(manifest), f"ffmpeg decodes the same {len(seen)} frames from {manifest.name} as from the package")


def in_playlist(text):
    return [line for line in text.splitlines() if line and not line.startswith("#")]


def in_mpd(text):
    """The pictures' segments."""
    template = ElementTree.fromstring(text).find(".//{*}SegmentTemplate")
    start = 0
    for run in template.findall(".//{*}S"):
        start = int(run.get("t", start))
        for _ in range(1 + int(run.get("r", 0))):
            yield template.get("media").replace("$Time$", str(start))
            start += int(run.get("d"))


def follows(home, manifest, read, files):
    """Takes the segments that appear after it has joined."""
    path = f"/{manifest.parent.name}/"

    def listed():
        status, text, _ = home.get(path + manifest.name)
        return list(read(text.decode())) if status == 200 else []

    def fetched(name):
        """A player asks again after a refusal, which an emulator earns by being slow."""
        status, body, _ = home.get(path + name)
        if status == 503:
            say("refused:", body.decode().strip())
        return status != 503 and [body]

    seen, got = set(wait("the channel", listed)), []
    while len(got) < LIVE_SEGMENTS:
        for name in wait("a new segment", lambda: [name for name in listed() if name not in seen]):
            seen.add(name)
            got += wait(name, lambda: fetched(name))
    made = [file.read_bytes() for file in in_order(manifest.parent.glob(files))]
    places = [made.index(body) if body in made else body[:80] for body in got]
    check(all(body in made for body in got) and got == made[places[0] :][: len(got)], f"live, {manifest.name} gives the encoder's segments {places}")


def broadcast(manifest, read, files, *options):
    title = manifest.parent.name
    encoder = spawn([*FFMPEG, "-re", *PICTURE, *CODECS, *options, manifest], "encoder")
    publisher = spawn([HC, "publish", manifest, "--title", title, "--live", "--cluster", C], "publisher")
    follows(device, manifest, read, files)
    hc("unpublish", "--title", title, quiet=True, must=True)
    for process in publisher, encoder:
        process.kill()


def refuses_another_clusters_servers():
    subprocess.run([HC, "init", "--config", W / "c.toml", "--cluster", W / "other"], check=True, capture_output=True)
    stranger = on_device(viewer("stranger"))
    stranger.args[stranger.args.index("--join") + 1] = W / "other/join.json"
    stranger.start()
    # It keeps quiet for its first ten rounds of calls.
    wait("a complaint", lambda: "not from this cluster's authority" in (W / "logs/stranger.log").read_text(), 480)
    check(not (stranger.data / "identity.json").exists(), "it refuses servers that another authority certified")
    stranger.kill()


def as_an_app(java):
    clockless = on_device(viewer("clockless"))
    clockless.env = shifted(86_400 - int(time.time()))
    clockless.args[clockless.args.index("--gateway") + 1] = f"0.0.0.0:{clockless.port + 4}"
    up(clockless.start())
    right = clockless.get(f"/hls/{segments[0].name}")[1] == segments[0].read_bytes()
    check(right and clockless.m("start_time_seconds") < 2 * 86_400, "with its calendar in 1970 it enrols and plays")
    with socket.socket(socket.AF_INET6) as caller:
        check(caller.connect_ex(("::1", clockless.port + 4)) == errno.ECONNREFUSED, "a gateway on all of IPv4 takes no IPv6")
    clockless.kill()

    subprocess.run([java, "hearthcast.client.example.SaveTrack", C / "join.json", W / "library", "hls", W / "saved.ts"], check=True)
    check((W / "saved.ts").read_bytes() == b"".join(file.read_bytes() for file in segments), "the library's example saves the film")

    app = subprocess.Popen([java, "hearthcast.box.example.Embedding", C / "join.json", W / "embedded", "hls", hls.name], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    ids = set()
    for _ in range(2):
        its_id, source = app.stdout.readline().split()
        ids.add(its_id)
        plays(source, hls)
        print(file=app.stdin, flush=True)
    check(app.wait() == 0 and len(ids) == 1, "an embedded box stops, and starts again under its id")


def lends(home, name, files):
    """Returns the bytes that a new viewer took from peers, of which there is one."""
    wait("free slots", lambda: home.m("box_slots") > 0)
    neighbour = viewer(name).start()
    up(neighbour)
    right = []

    def some_come_from_the_box():
        right.extend(neighbour.get(f"/hls/{file.name}")[1] == file.read_bytes() for file in files)
        return neighbour.metrics().get('viewer_bytes_total{source="peer"}', 0) > sum(file.stat().st_size for file in files) / 2

    wait("uploads", some_come_from_the_box)
    taken = neighbour.metrics()['viewer_bytes_total{source="peer"}']
    check(all(right), f"{name} got {sum(right)} of {len(right)} segments right, and {taken:.0f} bytes from the box")
    neighbour.p.terminate()
    neighbour.p.wait()
    return taken


hls, dash = package("hls", "index.m3u8"), package("dash", "index.mpd")
ffmpeg(*PICTURE, "-t", FILM_S, *CODECS, "-hls_time", SEGMENT_S, "-hls_playlist_type", "vod", hls)
ffmpeg(*PICTURE, "-t", FILM_S, *CODECS, "-seg_duration", SEGMENT_S, dash)
segments = in_order(hls.parent.glob("*.ts"))
cluster()
for manifest in hls, dash:
    hc("publish", manifest, "--title", manifest.parent.name, quiet=True, must=True)

device = on_device(box("device"))
up(device.start())
box_id = device.id
say("it has enrolled, as box", box_id)
for manifest in hls, dash:
    plays(url(device, manifest), manifest)
broadcast(package("live", "index.m3u8"), in_playlist, "*.ts", "-hls_time", SEGMENT_S, "-hls_list_size", WINDOW_SEGMENTS)
broadcast(package("live-dash", "index.mpd"), in_mpd, "chunk-stream0-*.m4s", "-seg_duration", SEGMENT_S, "-window_size", WINDOW_SEGMENTS)

package_bytes = sum(file.stat().st_size for file in [*segments, *dash.parent.glob("*.m4s")])
wait("a full cache", lambda: device.m("box_cache_bytes") >= package_bytes, 240)
lent = lends(device, "first", segments)
cached, sent = device.m("box_cache_segments"), device.m("box_uploaded_bytes_total")
say("killing it, with", device.m("box_receipts_held"), "receipts held")
up(device.kill().start())
check(device.id == box_id, "after a kill it has the same id")
check(device.m("box_cache_segments") >= cached, f"and its {cached:.0f} cached segments")
lent_again = lends(device, "second", segments)
refuses_another_clusters_servers()
if ANDROID:
    as_an_app(*ANDROID)

wait("credit", lambda: export().get(box_id, (0, 0))[1] >= lent_again, 300)
drained([device], 300)
credited = export()[box_id][1]
sent += device.m("box_uploaded_bytes_total")
check(lent_again <= credited <= sent, f"it is credited {credited} bytes; viewers took {lent:.0f} and {lent_again:.0f}, and it sent {sent:.0f}")
done()
