"""A home's line between two TAP devices, with what many kernels are built without: delay, random loss and CoDel.

Each line of standard input is a JSON object of the settings to change.
"""
import collections
import fcntl
import json
import math
import os
import random
import select
import struct
import sys
import time

TUNSETIFF, IFF_TAP_NO_PI = 0x400454CA, 0x1002
ETHERNET_BYTES = 14
SETTINGS = {
    "round_trip_ms": 0,
    "detour_ms": 0,  # Added to the way out.
    "loss": 0,
    "mtu": 1500,  # Larger packets vanish without a word.
    "codel_mbps": 0,  # The way out has this rate, and CoDel in front of it.
    "copies": False,  # The first datagram from each other home is preceded by a copy from another address.
}


def tap(name):
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TAP_NO_PI))
    return device


class CoDel:
    """RFC 8289. A frame's wait is known as it arrives, so its fate is decided then, for the time at which it would leave."""

    TARGET_S, INTERVAL_S = 0.005, 0.1

    def __init__(self):
        self.free = self.above_until = self.next_drop = self.count = self.last_count = 0
        self.dropping = False

    def departure(self, now, sending_s):
        """None if the frame is dropped."""
        turn = max(now, self.free)
        self.above_until = 0 if turn - now < self.TARGET_S else self.above_until or turn + self.INTERVAL_S
        standing = 0 < self.above_until <= turn
        self.dropping &= standing
        if standing and not self.dropping:
            lately = turn - self.next_drop < 16 * self.INTERVAL_S
            self.count = self.last_count = max(1, self.count - self.last_count) if lately else 1
            self.dropping, self.next_drop = True, turn
        elif self.dropping and turn >= self.next_drop:
            self.count += 1
        else:
            self.free = turn + sending_s
            return self.free
        self.next_drop += self.INTERVAL_S / math.sqrt(self.count)
        return None


def from_elsewhere(frame):
    """The same IPv4 datagram from another host of its network. Its UDP checksum becomes "none"."""
    copy = bytearray(frame)
    copy[29] ^= 0x80
    copy[24:26] = copy[40:42] = bytes(2)
    copy[24:26] = struct.pack("!H", -sum(struct.unpack("!10H", copy[14:34])) % 0xFFFF)
    return bytes(copy)


def carry(outer, inner):
    line, codel, heard = dict(SETTINGS), CoDel(), set()
    towards = {outer: collections.deque(), inner: collections.deque()}

    def enter(frame, end):
        at = time.monotonic()
        if end == outer and line["codel_mbps"]:
            at = codel.departure(at, len(frame) * 8e-6 / line["codel_mbps"])
        if at is None or len(frame) - ETHERNET_BYTES > line["mtu"] or random.random() < line["loss"]:
            return
        at += (line["round_trip_ms"] / 2 + line["detour_ms"] * (end == outer)) / 1e3
        is_from_a_home = end == inner and frame[12:14] == b"\x08\x00" and frame[23] == 17 and frame[26:28] == bytes([198, 18])
        if line["copies"] and is_from_a_home and frame[26:30] not in heard:
            heard.add(frame[26:30])
            towards[end].append((at, from_elsewhere(frame)))
        towards[end].append((at, frame))

    inputs = [outer, inner, sys.stdin]
    while True:
        due = [frames[0][0] for frames in towards.values() if frames]
        for end in select.select(inputs, [], [], max(0, min(due) - time.monotonic()) if due else None)[0]:
            if end is not sys.stdin:
                enter(os.read(end, 2048), inner if end == outer else outer)
            elif change := sys.stdin.readline():
                line.update(json.loads(change))
                print("ready", flush=True)
            else:
                inputs.remove(end)
        for end, frames in towards.items():
            while frames and frames[0][0] <= time.monotonic():
                try:
                    os.write(end, frames.popleft()[1])
                except OSError:
                    pass  # That end is not up yet.


if __name__ == "__main__":
    carry(*map(tap, sys.argv[1:]))
