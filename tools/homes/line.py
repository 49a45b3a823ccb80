"""A line with delay and random loss, between two TAP devices. Many kernels are built without netem."""
import collections
import fcntl
import os
import random
import select
import struct
import sys
import time

TUNSETIFF, IFF_TAP_NO_PI = 0x400454CA, 0x1002


def tap(name):
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TAP_NO_PI))
    return device


def carry(ends, delay_s, loss):
    travelling = collections.deque()
    while True:
        wait_s = max(0, travelling[0][0] - time.monotonic()) if travelling else None
        for end in select.select(ends, [], [], wait_s)[0]:
            frame = os.read(end, 2048)
            if random.random() >= loss:
                travelling.append((time.monotonic() + delay_s, ends[end == ends[0]], frame))
        while travelling and travelling[0][0] <= time.monotonic():
            _, end, frame = travelling.popleft()
            try:
                os.write(end, frame)
            except OSError:
                pass  # That end is not up yet.


if __name__ == "__main__":
    one, other, delay_ms, loss = sys.argv[1:]
    ends = [tap(one), tap(other)]
    print("ready", flush=True)
    carry(ends, float(delay_ms) / 1e3, float(loss))
