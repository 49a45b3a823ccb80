"""Runs a part of the audit alone in a network namespace, so that it may change the packet filter."""
import os
import signal
import subprocess
import sys

OUTER = "AUDIT_OUTER_NETWORK"


def start(arguments, log):
    environment = os.environ | {OUTER: os.readlink("/proc/self/ns/net"), "PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"}
    command = ["unshare", "--map-root-user", "--net", "--mount", sys.executable, "-B", *arguments]
    return subprocess.Popen(command, stdout=log, stderr=log, env=environment)


def enter():
    here = os.readlink("/proc/self/ns/net")
    if here == os.environ.get(OUTER, here):
        sys.exit("this changes its network's packet filter, so only tools/audit/run may start it")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))


def nft(*words):
    return subprocess.run(["nft", *words], stdout=subprocess.PIPE, text=True, check=True).stdout
