"""Plays a URL with playbin3 as GStreamer's own tutorial does, and reports like page.html. Arguments: URL REPORT_URL RUN."""
import json
import sys
import urllib.request

import gi

gi.require_version("Gst", "1.0")
from gi.repository import GLib, Gst

url, report_url, run = sys.argv[1:]
Gst.init()
player = Gst.ElementFactory.make("playbin3")
screen = Gst.parse_launch("fakesink sync=true")
player.set_property("video-sink", screen)
player.set_property("audio-sink", Gst.parse_launch("fakesink sync=true"))
player.set_property("uri", url)
state = {"run": run, "position": 0, "height": 0, "error": ""}


def on_message(_, message):
    if message.type == Gst.MessageType.ERROR:
        state["error"] = message.parse_error()[0].message
    elif message.type == Gst.MessageType.BUFFERING:
        player.set_state(Gst.State.PLAYING if message.parse_buffering() == 100 else Gst.State.PAUSED)


def report():
    # The pipeline's clock runs on when no pictures come, so the position is the last picture's.
    if picture := screen.get_property("last-sample"):
        state["position"] = picture.get_buffer().pts / Gst.SECOND
        state["height"] = picture.get_caps().get_structure(0).get_value("height")
    urllib.request.build_opener(urllib.request.ProxyHandler({})).open(report_url, json.dumps(state).encode()).close()
    return True


player.get_bus().add_signal_watch()
player.get_bus().connect("message", on_message)
GLib.timeout_add(250, report)
player.set_state(Gst.State.PLAYING)
GLib.MainLoop().run()
