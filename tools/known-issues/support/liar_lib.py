"""A dishonest home: an unchanged box, behind a proxy that rewrites some of its datagrams. The proxy knows only that box's own key."""

from live_lib import *
import socket, struct

CONTROL = "control" in sys.argv[1:]
BEAT, ASK, GREET, HAVE = 43, 48, 56, 57
BODY_AT, MASK = 19, 2**64 - 1  # A message's fields follow 11 bytes of envelope and 8 of header.


def siphash(key, data):
    k0, k1 = key[0] & MASK, key[1] & MASK
    a, b, c, d = k0 ^ 0x736F6D6570736575, k1 ^ 0x646F72616E646F6D, k0 ^ 0x6C7967656E657261, k1 ^ 0x7465646279746573
    turn = lambda x, n: (x << n | x >> 64 - n) & MASK

    def rounds(n):
        nonlocal a, b, c, d
        for _ in range(n):
            a, c = a + b & MASK, c + d & MASK
            b, d = turn(b, 13) ^ a, turn(d, 16) ^ c
            a, c = turn(a, 32) + d & MASK, c + b & MASK
            b, d, c = turn(b, 17) ^ c, turn(d, 21) ^ a, turn(c, 32)

    for (word,) in struct.iter_unpack("<Q", bytes(data) + bytes(7 - len(data) % 8) + bytes([len(data) % 256])):
        d ^= word
        rounds(2)
        a ^= word
    c ^= 0xFF
    rounds(4)
    return a ^ b ^ c ^ d


def home_at(name, host, *options):
    node = box(name, *options)
    node.args[node.args.index("--listen") + 1] = f"{host}:{node.port}"
    node.host = host
    return node


class Liar:
    """Takes every message of one kind that a box of `home_at` sends, lets `rewrite` change its fields, and seals it again."""

    def __init__(s, node, kind, rewrite):
        s.node, s.kind, s.rewrite, s.grant_keys, s.passed = node, kind, rewrite, {}, 0
        key = json.loads((node.data / "identity.json").read_text())["credentials"]["key"]
        s.key, s.host = (key["k0"], key["k1"]), socket.inet_aton(node.host)
        s.tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x0800))
        s.tap.setsockopt(socket.SOL_SOCKET, 33, 32 << 20)  # SO_RCVBUFFORCE
        s.tap.bind(("lo", 0x0800))
        s.out = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
        s.out.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, 1)
        originals = f"ip saddr {node.host} udp sport {node.port} @th,168,16 {kind << 8} meta mark != 1"
        nft(f"table ip liar{node.port}k{kind} {{ chain i {{ type filter hook input priority 0; {originals} drop; }}; }}")
        threading.Thread(target=s.run, daemon=True).start()

    def run(s):
        while True:
            packet = s.tap.recv(70_000)
            datagram = packet[28:]
            if packet[9] != socket.IPPROTO_UDP or len(datagram) < BODY_AT + 8 or packet[4:6] == b"\xff\xff" and packet[8] == 99:
                continue
            kind, schema = struct.unpack_from("<HH", datagram, 13)
            if schema == 1 and kind == GREET and packet[16:20] == s.host:
                s.learn_grant(datagram)
            elif schema == 1 and kind == s.kind and packet[12:16] == s.host:
                s.pass_on(packet, datagram)

    def learn_grant(s, greeting):
        holder, term, number, epoch, segment, start, life, mint = struct.unpack_from("<qqIBqqIq", greeting, BODY_AT)
        half = lambda tag: struct.pack("<qqQqqqqq", tag, term, number << 32 | life, holder, epoch, segment, start, mint)
        s.grant_keys[term, number] = siphash(s.key, half(-7)), siphash(s.key, half(-8))

    def pass_on(s, packet, datagram):
        (sealed,) = struct.unpack_from("<H", datagram, 9)
        key = s.grant_keys.get(struct.unpack_from("<qI", datagram, BODY_AT + 8)) if s.kind == HAVE else s.key
        if key:
            fields = bytearray(datagram[BODY_AT:sealed])
            s.rewrite(fields)
            message = datagram[:9] + struct.pack("<H", BODY_AT + len(fields)) + datagram[11:BODY_AT] + fields
            payload = (message + struct.pack("<Q", siphash(key, message))).ljust(len(datagram), b"\0")
            # This id and time to live tell the tap that the packet is the proxy's own.
            head = packet[:4] + b"\xff\xff\0\0" + bytes([99]) + packet[9:24] + struct.pack(">HH", 8 + len(payload), 0)
            s.out.sendto(head + payload, (socket.inet_ntoa(packet[16:20]), 0))
            s.passed += 1


def last_error(node):
    """The first lines of the stack trace with which a process stopped."""
    return " | ".join(line.strip() for line in logged(node.name).rpartition("internal error")[2].splitlines()[1:5])
