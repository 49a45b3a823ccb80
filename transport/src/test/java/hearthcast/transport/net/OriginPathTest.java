package hearthcast.transport.net;

import static hearthcast.transport.media.TestSegments.segment;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.protocol.Address;
import hearthcast.protocol.auth.Proof;
import hearthcast.protocol.transfer.Segment;
import hearthcast.protocol.transfer.Transfer.End;
import hearthcast.transport.media.Dialer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OriginPathTest {
    private static final long KEY = 42;
    private static final Segment SEGMENT = segment(KEY, 2_000_000);
    private static final long FAST = 1_000_000_000;
    private static final long SLOW = 100_000;

    /** A listener whose queue is full leaves handshakes unanswered, and one that is closed refuses them. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    @EnabledOnOs(OS.LINUX)
    void anOriginIsReachedAtItsSecondAddressIfItsFirstIsSilentOrShut(boolean isSilent) throws Exception {
        try (OriginRig rig = serving(true, FAST);
                ServerSocket dead = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                Socket _ = new Socket(dead.getInetAddress(), dead.getLocalPort());
                Socket _ = new Socket(dead.getInetAddress(), dead.getLocalPort())) {
            long first = Address.withPort(Addresses.LOOPBACK, dead.getLocalPort());
            if (!isSilent) {
                dead.close();
            }
            Dialer both = (address, ticket, from, end, receiver) ->
                    rig.dialer.dial(List.of(first, address), ticket, from, end, receiver);

            assertThat(rig.fetch(both, KEY, 0, 1).end()).isEqualTo(End.COMPLETE);
            assertThat(keepsConnection(rig)).isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSegmentArrivesAndItsUploadEndsUnasked(boolean epoll) throws Exception {
        try (OriginRig rig = serving(epoll, FAST)) {
            OriginRig.Fetch fetch = rig.fetch(KEY, 0, 32);
            assertThat(fetch.end()).isEqualTo(End.COMPLETE);
            assertThat(rig.loop.call(fetch.assembly()::segment).content()).isEqualTo(SEGMENT.content());
            OriginRig.next(rig.ended);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anUploadCountsAsDeliveredOnceIfItIsLargerThanAPacket(boolean epoll) throws Exception {
        try (OriginRig rig = serving(epoll, FAST)) {
            rig.segments.put(KEY + 1, segment(KEY + 1, 320));
            for (long key : new long[] {KEY, KEY + 1, KEY, KEY + 1}) {
                assertThat(rig.fetch(key, 0, 32).end()).isEqualTo(End.COMPLETE);
            }
            assertThat(rig.uploaders.delivered()).isEqualTo(2);
            assertThat(rig.uploaders.lost()).isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aHolderThatHasEnoughStopsTheSourceAndDoesNotKeepTheConnection(boolean epoll) throws Exception {
        try (OriginRig rig = serving(epoll, 1_000_000)) {
            OriginRig.Fetch fetch = rig.fetch(KEY, 3, 32);
            rig.loop.run(() -> fetch.transfer().shorten(5));
            assertThat(fetch.end()).isEqualTo(End.COMPLETE);
            rig.loop.run(() -> fetch.transfer().close(new Proof(fetch.transfer().verifiedBytes(), 9)));
            OriginRig.next(rig.ended);
            assertThat(rig.loop.call(fetch.transfer()::verifiedBytes)).isEqualTo(125_000);
            assertThat(keepsConnection(rig)).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void oneConnectionCarriesTransfersAndRefusalsInTurn(boolean epoll) throws Exception {
        try (OriginRig rig = serving(epoll, FAST)) {
            assertThat(rig.fetch(KEY, 0, 1).end()).isEqualTo(End.COMPLETE);
            rig.endpoint.close();
            for (int chunk = 1; chunk < 32; chunk++) {
                rig.admits = chunk % 3 != 0;
                OriginRig.Fetch fetch = rig.fetch(KEY, chunk, 32);
                assertThat(fetch.end()).isEqualTo(rig.admits ? End.COMPLETE : End.TURNED_AWAY);
                rig.loop.run(() -> fetch.transfer().close(new Proof(1, 1)));
            }
        }
    }

    @Test
    void aSegmentThatTheCoreOrTheStoreLacksIsMissingAndCostsNoConnection() throws Exception {
        try (OriginRig rig = serving(true, FAST)) {
            rig.segments.put(OriginRig.UNPUBLISHED, segment(OriginRig.UNPUBLISHED, 1_000));
            assertThat(rig.fetch(OriginRig.UNPUBLISHED, 0, 32).end()).isEqualTo(End.MISSING);
            rig.endpoint.close();
            assertThat(rig.fetch(KEY + 1, 0, 32).end()).isEqualTo(End.MISSING);
            assertThat(rig.fetch(KEY, 0, 32).end()).isEqualTo(End.COMPLETE);
        }
    }

    @Test
    void aKeptConnectionThatTheOriginHasDroppedIsReplacedUnnoticed() throws Exception {
        try (OriginRig rig = serving(true, FAST)) {
            assertThat(rig.fetch(KEY, 0, 1).end()).isEqualTo(End.COMPLETE);
            OriginRig.next(rig.ended);
            Uploader uploader = rig.uploaders.uploaders.getFirst();
            // The holder's thread is kept from hearing of the reset until it has asked.
            OriginRig.Fetch fetch = rig.loop.call(() -> {
                uploader.turns.loop.run(uploader::dropIdlest);
                assertThat(keepsConnection(rig)).isTrue();
                return rig.fetch(KEY, 0, 32);
            });
            assertThat(fetch.end()).isEqualTo(End.COMPLETE);
        }
    }

    @Test
    void aSecondRequestBeforeTheFirstIsAnsweredCostsTheConnection() throws Exception {
        try (OriginRig rig = serving(true, SLOW);
                Socket socket = rig.connect()) {
            socket.getOutputStream().write(OriginRig.request(KEY));
            socket.getOutputStream().write(OriginRig.request(KEY));
            assertThat(bytesUntilClosed(socket)).isLessThan(SEGMENT.content().length);
            OriginRig.next(rig.ended);
            assertThat(rig.cutOffs).hasSize(1);
        }
    }

    @Test
    void aHolderThatLeavesFreesTheSlot() throws Exception {
        try (OriginRig rig = serving(true, SLOW)) {
            OriginRig.Fetch fetch = rig.fetch(KEY, 0, 32);
            OriginRig.next(rig.cutOffs);
            rig.loop.run(() -> fetch.transfer().close(Proof.NONE));
            OriginRig.next(rig.ended);
            assertThat(fetch.ended()).isNotDone();
        }
    }

    @Test
    void whatComesBeforeADamagedChunkIsSentAndTheRestIsMissing() {
        try (OriginRig rig = OriginRig.atRate(true, 10_000_000)) {
            rig.segments.put(KEY, segment(KEY, 1_000_000));
            rig.damagedChunk = 20;
            OriginRig.Fetch fetch = rig.fetch(KEY, 0, 32);
            assertThat(fetch.end()).isEqualTo(End.MISSING);
            assertThat(fetch.transfer().verifiedChunks()).isEqualTo(20);
            assertThat(rig.fetch(KEY, 0, 20).end()).isEqualTo(End.COMPLETE);
        }
    }

    @Test
    void refusalsCutOffsAndClosedPortsEachEndTheTransfer() throws Exception {
        try (OriginRig rig = serving(true, SLOW)) {
            OriginRig.Fetch cut = rig.fetch(KEY, 0, 32);
            rig.loop.run(OriginRig.next(rig.cutOffs));
            assertThat(cut.end()).isEqualTo(End.BROKEN);

            assertThat(rig.fetch(KEY + 1, 0, 32).end()).isEqualTo(End.MISSING);
            OriginRig.next(rig.ended);

            rig.admits = false;
            assertThat(rig.fetch(KEY, 0, 32).end()).isEqualTo(End.TURNED_AWAY);

            rig.endpoint.close();
            rig.senders.forEach(Loop::close);
            assertThat(rig.fetch(KEY, 0, 32).end()).isEqualTo(End.BROKEN);
            assertThat(rig.ended).isEmpty();
        }
    }

    @Test
    void idleConnectionsMakeRoomForAHolder() throws Exception {
        List<Socket> idle = new ArrayList<>();
        try (OriginRig rig = serving(true, FAST)) {
            for (int i = 0; i < 2 * OriginRig.MAX_CONNECTIONS; i++) {
                idle.add(rig.connect());
            }
            assertThat(rig.fetch(KEY, 0, 32).end()).isEqualTo(End.COMPLETE);
        } finally {
            for (Socket socket : idle) {
                socket.close();
            }
        }
    }

    @Test
    void alteredAndOversizedRequestsNeverReachTheSource() throws Exception {
        try (OriginRig rig = serving(true, FAST)) {
            for (int at = 0; at < OriginRig.request(KEY).length; at++) {
                byte[] bad = OriginRig.request(KEY);
                bad[at] ^= (byte) (at == 1 ? 0x20 : 0x01);
                try (Socket socket = rig.connect()) {
                    socket.getOutputStream().write(Arrays.copyOf(bad, 1_000));
                    assertThat(bytesUntilClosed(socket))
                            .as("byte %d changed", at)
                            .isZero();
                }
            }
            assertThat(rig.cutOffs).isEmpty();
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void finishedTransfersLeaveNothingInTimeWait() throws Exception {
        try (OriginRig rig = serving(true, FAST)) {
            String port = ":%04X ".formatted(Address.port(rig.endpoint.address()));
            long before = timeWaits(port);
            for (int i = 0; i < 50; i++) {
                // Every other connection is ended by the holder, in mid-transfer, and the rest by the origin.
                int end = i % 2 == 0 ? 1 : 32;
                OriginRig.Fetch fetch = rig.loop.call(() -> {
                    OriginRig.Fetch begun = rig.fetch(KEY, 0, end);
                    begun.transfer().shorten(1);
                    var _ = begun.ended().thenRun(() -> begun.transfer().close(new Proof(1, 1)));
                    return begun;
                });
                assertThat(fetch.end()).isEqualTo(End.COMPLETE);
                OriginRig.next(rig.ended);
                Uploader uploader = rig.uploaders.uploaders.getFirst();
                uploader.turns.loop.run(uploader::dropIdlest);
            }
            assertThat(timeWaits(port)).isLessThanOrEqualTo(before);
        }
    }

    private static boolean keepsConnection(OriginRig rig) {
        return rig.loop.call(() -> rig.dialer.keeps(rig.endpoint.address()));
    }

    private static long timeWaits(String port) throws IOException {
        long count = 0;
        for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
            count += Files.exists(table)
                    ? Files.readAllLines(table).stream()
                            .filter(line -> line.contains(port) && line.contains(" 06 "))
                            .count()
                    : 0;
        }
        return count;
    }

    private static long bytesUntilClosed(Socket socket) throws IOException {
        try {
            return socket.getInputStream().transferTo(OutputStream.nullOutputStream());
        } catch (SocketException reset) {
            return 0;
        }
    }

    private static OriginRig serving(boolean epoll, long bytesPerS) {
        OriginRig rig = OriginRig.atRate(epoll, bytesPerS);
        rig.segments.put(KEY, SEGMENT);
        return rig;
    }
}
