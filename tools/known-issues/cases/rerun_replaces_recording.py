"""An event's encoder restarts once. One of two origins is away at the end, so the publisher exits with 1. The only copy is then lost, and the operator
runs `publish` again, as the message says. That mends the recording, and then replaces it with a new programme of what the encoder still lists.
With `control` the encoder does not restart. With `quick` the publisher is interrupted instead of waiting its two minutes."""
from origins_lib import *

ctl, led, (stays, away), sch = cluster(origins=2)
event = Event(50_000); publisher = event.publish(); time.sleep(6)
if not CONTROL: event.first = len(event.made); say("the encoder restarts, with a fresh playlist")
time.sleep(7); away.kill(); time.sleep(4); event.end(); wait("the end", lambda: "The stream has ended." in log("publisher"))
if failed := event.watch(new_home("before")): raise RuntimeError(f"the recording was not whole at its end: {failed}")
if MODE == "quick": publisher.terminate()
say("the publisher exits with", publisher.wait(200), log("publisher")[-1:])
stays.kill().wipe().start(); away.start(); within(15, lambda: stays.healthy() and away.healthy())
hc("publish", event.top, "--title", event.name, "--live", "--end-after-s", 2); failed = event.watch(new_home("after"))
check(not failed, f"the rerun brings the recording back: {len(failed)} of its {len(event.made)} segments do not play {list(failed.items())[:1]}")
done()
