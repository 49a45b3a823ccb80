"""The household's own traffic, from one of its machines to the hop."""
import socket
import time

from network import SERVER_IPV4
from product import background, every


def round_trips_ms(host, seconds):
    """Pings fifty times a second, and returns the round trips in rising order. A lost ping counts as a second."""
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind((SERVER_IPV4, 0))
    with host.inside():
        client = socket.socket(type=socket.SOCK_DGRAM)
    sent, answered = [], {}

    def echo():
        while True:
            server.sendto(*server.recvfrom(16))

    def listen():
        while True:
            number = int(client.recv(16))
            answered[number] = time.monotonic()

    background(echo)
    background(listen)
    for number, _ in zip(range(50 * seconds), every(0.02)):
        sent.append(time.monotonic())
        client.sendto(b"%d" % number, server.getsockname())
    time.sleep(1)
    return sorted(1e3 * (answered.get(number, at + 1) - at) for number, at in enumerate(sent))


def upload_mbps(host, seconds, congestion_control):
    """One TCP upload, from its first byte."""
    with socket.create_server((SERVER_IPV4, 0)) as server:
        with host.inside():
            client = socket.socket()
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, congestion_control.encode())
        client.connect(server.getsockname())

        def send():
            try:
                while True:
                    client.sendall(bytes(1 << 16))
            except ConnectionError:
                client.close()

        background(send)
        received, end = 0, time.monotonic() + seconds
        with server.accept()[0] as connection:
            while time.monotonic() < end:
                received += len(connection.recv(1 << 16))
    return received * 8e-6 / seconds
