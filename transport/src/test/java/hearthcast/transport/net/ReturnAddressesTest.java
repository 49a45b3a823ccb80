package hearthcast.transport.net;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.protocol.Address;
import io.netty.channel.unix.Socket;
import java.net.DatagramPacket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Every address of 127.0.0.0/8 is this host's, and the kernel would answer each from 127.0.0.1. */
@EnabledOnOs(OS.LINUX)
class ReturnAddressesTest {
    private static final UnsafeBuffer BYTE = new UnsafeBuffer(new byte[1]);

    private final List<Throwable> failures = new CopyOnWriteArrayList<>();
    private final Loop loop = new Loop("test", failures::add);
    private final BlockingQueue<Long> senders = new LinkedBlockingQueue<>();

    @AfterEach
    void stop() {
        loop.close();
        assertThat(failures).isEmpty();
    }

    @Test
    void eachAnswerLeavesFromTheAddressThatWasAskedAndSoDoesOneFromTheSide() throws Exception {
        DatagramSocket server = DatagramSocket.bind(loop, Addresses.ANY);
        server.answerWhereAsked();
        loop.run(() -> server.receive((_, _, from) -> {
            server.send(from, BYTE, 1);
            server.sendAside(from, BYTE, 1);
        }));
        DatagramSocket home = home();

        // More addresses than it remembers at once.
        for (int host = 0x7f000009; host < 0x7f000009 + 300; host++) {
            long asked = Address.of(host, Address.port(server.address()));
            loop.run(() -> home.send(asked, BYTE, 1));

            assertThat(List.of(OriginRig.next(senders), OriginRig.next(senders)))
                    .contains(asked)
                    .allMatch(from -> Address.sameHost(from, asked));
        }
    }

    @Test
    void aLaterDatagramLeavesFromThereTooThoughOthersHaveAskedElsewhere() throws Exception {
        DatagramSocket server = DatagramSocket.bind(loop, Addresses.ANY);
        server.answerWhereAsked();
        BlockingQueue<Long> askers = new LinkedBlockingQueue<>();
        loop.run(() -> server.receive((_, _, from) -> askers.add(from)));
        DatagramSocket home = home();
        DatagramSocket other = home();
        while (ReturnAddresses.slot(other.address()) == ReturnAddresses.slot(home.address())) {
            other = home();
        }
        long asked = Address.of(0x7f000009, Address.port(server.address()));
        for (DatagramSocket asker : List.of(home, other)) {
            loop.run(() -> asker.send(
                    asker.equals(home) ? asked : Address.withPort(Addresses.LOOPBACK, Address.port(asked)), BYTE, 1));
            OriginRig.next(askers);
        }

        loop.run(() -> server.send(home.address(), BYTE, 1));

        assertThat(OriginRig.next(senders)).isEqualTo(asked);
    }

    @Test
    void soItDoesOnAHostWithoutIpv6() throws Exception {
        Socket socket = new Socket(Libc.udpSocket(false));
        socket.bind(new InetSocketAddress(InetAddress.ofLiteral("0.0.0.0"), 0));
        new NativeUdp(socket, false, 0).tellDestinations();
        ReturnAddresses returns = new ReturnAddresses();
        MessageVector in = new MessageVector();
        MessageVector out = new MessageVector();
        in.use(returns);
        out.use(returns);
        try (java.net.DatagramSocket home = new java.net.DatagramSocket(0, InetAddress.ofLiteral("127.0.0.1"))) {
            InetSocketAddress asked =
                    new InetSocketAddress("127.0.0.9", socket.localAddress().getPort());
            home.send(new DatagramPacket(new byte[1], 1, asked));
            for (long untilNs = System.nanoTime() + 20_000_000_000L; in.receive(socket.intValue()) == 0; ) {
                assertThat(System.nanoTime() - untilNs).isNegative();
            }
            in.deliver(1, (_, _, from) -> out.put(0, from, BYTE, 1));
            out.send(socket.intValue(), 1);

            DatagramPacket answer = new DatagramPacket(new byte[1], 1);
            home.setSoTimeout(60_000);
            home.receive(answer);
            assertThat(answer.getSocketAddress()).isEqualTo(asked);
        } finally {
            socket.close();
        }
    }

    @Test
    void aDatagramThatTheKernelRefusesIsCountedAndTheNextStillGoes() throws Exception {
        DatagramSocket server = DatagramSocket.bind(loop, Addresses.LOOPBACK);
        DatagramSocket home = home();

        loop.run(() -> {
            server.send(Address.withPort(Addresses.LOOPBACK, 0), BYTE, 1);
            server.send(home.address(), BYTE, 1);
        });

        assertThat(OriginRig.next(senders)).isEqualTo(server.address());
        assertThat(server.unsent()).isOne();
    }

    private DatagramSocket home() {
        DatagramSocket home = DatagramSocket.bind(loop, Addresses.LOOPBACK);
        loop.run(() -> home.receive((_, _, from) -> senders.add(from)));
        return home;
    }
}
