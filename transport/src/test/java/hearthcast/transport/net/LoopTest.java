package hearthcast.transport.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import hearthcast.BadInput;
import hearthcast.protocol.Address;
import hearthcast.protocol.Node;
import hearthcast.transport.media.TestSegments;
import io.netty.channel.epoll.Epoll;
import java.net.DatagramPacket;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoopTest {
    private final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();

    @Test
    @EnabledOnOs(OS.LINUX)
    void onLinuxALoopThatCannotSeeIntoItsSocketsIsRefusedForTheCap() {
        try (Loop portable = new Loop("test", failures::add, false)) {
            assertThatThrownBy(portable::requireSocketQueues)
                    .isInstanceOf(BadInput.class)
                    .hasMessageContaining("noexec");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void datagramsCrossInBatchesAndOneBadAddressLosesNoOthers(boolean epoll) throws Exception {
        try (Loop loop = new Loop("test", failures::add, epoll && Epoll.isAvailable())) {
            DatagramSocket echo = DatagramSocket.bind(loop, Addresses.LOOPBACK);
            DatagramSocket client = DatagramSocket.bind(loop, Addresses.LOOPBACK);
            BlockingQueue<Integer> replies = new LinkedBlockingQueue<>();
            loop.run(() -> {
                echo.receive((datagram, length, from) -> echo.send(from, datagram, length));
                client.receive((datagram, length, from) ->
                        replies.add(from == echo.address() && length == 4 ? datagram.getInt(0) : -1));
                UnsafeBuffer buffer = new UnsafeBuffer(new byte[4]);
                for (int i = 0; i < 100; i++) {
                    buffer.putInt(0, i);
                    client.send(echo.address(), buffer, 4);
                    client.send(Addresses.LOOPBACK, buffer, 4);
                }
            });
            for (int i = 0; i < 100; i++) {
                assertThat(OriginRig.next(replies)).isEqualTo(i);
            }
        }
        assertThat(failures).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void runsOfLongDatagramsArriveApartWholeAndInOrder(boolean epoll) throws Exception {
        int[] lengths = {1_446, 1_446, 1_446, 700, 1_446, 1_450, 1_450, 0, 1_228, 1_228, 1_228, 1_228};
        try (Loop loop = new Loop("test", failures::add, epoll && Epoll.isAvailable())) {
            DatagramSocket sender = DatagramSocket.bind(loop, Addresses.ANY);
            DatagramSocket socket = DatagramSocket.bind(loop, Addresses.LOOPBACK);
            DatagramSocket other = DatagramSocket.bind(loop, Addresses.LOOPBACK);
            BlockingQueue<byte[]> received = collect(loop, socket);
            loop.run(() -> {
                for (int i = 0; i < lengths.length; i++) {
                    long to = (i == 10 ? other : socket).address();
                    sender.send(to, new UnsafeBuffer(TestSegments.bytes(lengths[i], i)), lengths[i]);
                }
            });
            for (int i = 0; i < lengths.length; i += i == 9 ? 2 : 1) {
                assertThat(OriginRig.next(received)).isEqualTo(TestSegments.bytes(lengths[i], i));
            }
        }
    }

    private static BlockingQueue<byte[]> collect(Loop loop, DatagramSocket socket) {
        BlockingQueue<byte[]> received = new LinkedBlockingQueue<>();
        loop.run(() -> socket.receive((datagram, length, _) -> {
            byte[] copy = new byte[length];
            datagram.getBytes(0, copy);
            received.add(copy);
        }));
        return received;
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void onlyDatagramsWithinTheLimitAreDelivered(boolean epoll) throws Exception {
        try (Loop loop = new Loop("test", failures::add, epoll && Epoll.isAvailable());
                java.net.DatagramSocket sender = new java.net.DatagramSocket()) {
            DatagramSocket socket = DatagramSocket.bind(loop, Addresses.LOOPBACK);
            BlockingQueue<byte[]> received = collect(loop, socket);
            byte[] noise = TestSegments.bytes(9_000, 1);
            for (int size : new int[] {9_000, DatagramSocket.MAX_BYTES + 1, 0, DatagramSocket.MAX_BYTES}) {
                sender.send(new DatagramPacket(noise, size, Addresses.toSocket(socket.address())));
            }
            assertThat(OriginRig.next(received)).isEmpty();
            assertThat(OriginRig.next(received)).isEqualTo(Arrays.copyOf(noise, DatagramSocket.MAX_BYTES));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSocketOnAllAddressesAnswersBothFamiliesAlsoFromItsSidePort(boolean epoll) throws Exception {
        assumeTrue(NetworkInterface.getByInetAddress(InetAddress.ofLiteral("::1")) != null, "this host has no IPv6");
        try (Loop loop = new Loop("test", failures::add, epoll && Epoll.isAvailable())) {
            DatagramSocket echo = DatagramSocket.bind(loop, Addresses.ANY);
            loop.run(() -> echo.receive((datagram, length, from) -> {
                if (datagram.getByte(0) == 0) {
                    echo.sendWithin(2, from, datagram, length);
                } else {
                    echo.sendAside(from, datagram, length);
                }
            }));
            for (long host : new long[] {Addresses.LOOPBACK, Address.of(0, 1, 0)}) {
                DatagramSocket client = DatagramSocket.bind(loop, host);
                long to = Address.withPort(host, Address.port(echo.address()));
                BlockingQueue<Long> senders = new LinkedBlockingQueue<>();
                loop.run(() -> client.receive((_, _, from) -> senders.add(from)));

                loop.run(() -> client.send(to, new UnsafeBuffer(new byte[] {0}), 1));
                assertThat(OriginRig.next(senders)).isEqualTo(to);
                loop.run(() -> client.send(to, new UnsafeBuffer(new byte[] {1}), 1));
                assertThat(OriginRig.next(senders)).isNotEqualTo(to).matches(from -> Address.sameHost(from, to));
            }
        }
        assertThat(failures).isEmpty();
    }

    @Test
    void aTakenPortIsBadInputAndIsFreeAgainOnceTheLoopCloses() {
        long address;
        try (Loop loop = new Loop("test", failures::add)) {
            address = DatagramSocket.bind(loop, Addresses.LOOPBACK).address();
            assertThatThrownBy(() -> DatagramSocket.bind(loop, address))
                    .isInstanceOf(BadInput.class)
                    .hasMessageContaining("cannot listen on UDP 127.0.0.1:");
        }
        try (Loop loop = new Loop("test", failures::add)) {
            assertThat(DatagramSocket.bind(loop, address).address()).isEqualTo(address);
        }
    }

    @Test
    void onlyTheEarliestWishIsKeptAndACoreThatThrowsFailsTheLoop() throws Exception {
        try (Loop loop = new Loop("test", failures::add)) {
            LoopEnv env = new LoopEnv(loop, (_, _, _) -> {});
            loop.run(() -> env.start(new Node() {
                private long dueUs;

                @Override
                public void onDatagram(DirectBuffer datagram, int length, long from) {}

                @Override
                public void onWake() {
                    if (dueUs > 0) {
                        throw new IllegalStateException(env.nowUs() >= dueUs ? "on time" : "early");
                    }
                    dueUs = env.nowUs() + 20_000;
                    env.wakeAt(dueUs + 3_600_000_000L);
                    env.wakeAt(dueUs);
                    env.wakeAt(dueUs + 10_000);
                }
            }));
            assertThat(OriginRig.next(failures)).hasMessage("on time");
            Thread.sleep(50);
            assertThat(failures).isEmpty();
        }
    }
}
