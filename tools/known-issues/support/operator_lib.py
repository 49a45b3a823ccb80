"""The demo and a headless Chromium, for the cases. Both stay inside the rig's network namespace."""

import base64, fcntl, urllib.parse
from rig import *


class Demo:
    """`hearthcast demo` in the rig's cluster folder, in a process group of its own, as in a terminal."""

    def __init__(self, folder=C):
        self.folder, self.runs = folder, 0

    def launch(self):
        self.runs += 1
        self.log = W / "logs" / f"demo-{self.runs}.log"
        self.p = spawn([HC, "demo", "--dir", self.folder], f"demo-{self.runs}", start_new_session=True)
        return self

    def is_ready(self):
        return "Hearthcast is running" in self.log.read_text()

    def start(self, patience=240):
        """Returns whether it printed its addresses in time."""
        self.launch()
        end = now() + patience
        while now() < end and self.p.poll() is None and not self.is_ready():
            time.sleep(0.25)
        if self.is_ready():
            self.info = json.loads((self.folder / "demo.json").read_text())
            self.gateway = urllib.parse.urlparse(self.info["gateway"]).port
        return self.is_ready()

    def must_start(self):
        if not self.start():
            raise RuntimeError("the demo did not start: " + self.log.read_text())
        say("the demo is up")
        return self

    def ctrl_c(self):
        os.killpg(self.p.pid, signal.SIGINT)
        return self.p.wait(60)

    def pids(self, role):
        return [one["pid"] for one in self.info["processes"] if one["role"] == role]


class Browser:
    """One tab of headless Chromium, driven through its debugging pipe."""

    def __init__(self, url):
        commands, self.out = os.pipe()
        self.back, answers = os.pipe()
        ends = [fcntl.fcntl(fd, fcntl.F_DUPFD, 20) for fd in (commands, answers)]
        spawn(
            [
                "bash",
                "-c",
                f'exec "$@" 3<&{ends[0]} 4>&{ends[1]}',
                "-",
                os.environ.get("CHROMIUM", "chromium"),
                "--headless",
                "--no-sandbox",
                "--disable-gpu",
                "--mute-audio",
                "--no-first-run",
                "--no-proxy-server",
                "--disable-background-networking",
                "--disable-component-update",
                "--remote-debugging-pipe",
                "--window-size=1300,1700",
                f"--user-data-dir={tempfile.mkdtemp(dir=W / 'tmp')}",
            ],
            "chromium",
            pass_fds=ends,
        )
        for fd in (commands, answers, *ends):
            os.close(fd)
        self.number, self.unread, self.session = 0, b"", None
        tab = self.call("Target.createTarget", url=url)["targetId"]
        self.session = self.call("Target.attachToTarget", targetId=tab, flatten=True)["sessionId"]

    def call(self, method, **params):
        self.number += 1
        message = {"id": self.number, "method": method, "params": params, **({"sessionId": self.session} if self.session else {})}
        os.write(self.out, json.dumps(message).encode() + b"\0")
        while True:
            while b"\0" not in self.unread:
                more = os.read(self.back, 1 << 20)
                if not more:
                    raise RuntimeError("Chromium has stopped")
                self.unread += more
            one, self.unread = self.unread.split(b"\0", 1)
            answer = json.loads(one)
            if answer.get("id") == self.number:
                return answer.get("result", {})

    def js(self, code):
        return self.call("Runtime.evaluate", expression=code, returnByValue=True, awaitPromise=True).get("result", {}).get("value")

    def text(self, selector):
        return " ".join((self.js(f"document.querySelector({json.dumps(selector)})?.innerText") or "").split())

    def header(self):
        """Its tone, which is good (green), warn, bad or empty, and its words."""
        return (self.js("document.querySelector('#health')?.className") or "").replace("pill", "").strip(), self.text("#health")

    def screenshot(self, name):
        (W / f"{name}.png").write_bytes(base64.b64decode(self.call("Page.captureScreenshot")["data"]))
