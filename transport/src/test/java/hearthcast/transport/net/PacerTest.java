package hearthcast.transport.net;

import static hearthcast.transport.media.TestSegments.segment;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Timeout.ThreadMode.SEPARATE_THREAD;

import hearthcast.core.origin.EgressLimiter;
import hearthcast.protocol.transfer.Transfer.End;
import hearthcast.transport.media.Manifest;
import hearthcast.transport.media.TestSegments;
import hearthcast.transport.seal.Packet;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class PacerTest {
    private static final long KEY = 42;
    private static final long CAP = 2_000_000;
    private static final long TINY_CAP = 10_000;

    private record Sent(long atUs, long bytes) {}

    @Test
    @Tag("real-time")
    void theOriginFinishesOldTransfersFirstAndStaysUnderItsCapInEverySecond() throws Exception {
        List<Sent> egress = new CopyOnWriteArrayList<>();
        try (OriginRig rig = origin(3, bytes -> egress.add(new Sent(Loop.nowUs(), bytes)))) {
            rig.segments.put(KEY, segment(KEY, 1_000_000));
            List<OriginRig.Fetch> fetches = new ArrayList<>();
            for (int i = 0; i < 3; i++) {
                fetches.add(rig.fetch(KEY, 0, 32));
                OriginRig.next(rig.cutOffs);
            }
            var lastWhenFirstEnded = fetches.getFirst()
                    .ended()
                    .thenApply(_ -> fetches.getLast().transfer().receivedBytes());
            fetches.forEach(fetch -> assertThat(fetch.end()).isEqualTo(End.COMPLETE));
            assertThat(lastWhenFirstEnded.join()).isLessThan(500_000);
        }
        int frames = 1 + Math.ceilDiv(1_000_000, Packet.MAX_DATA_BYTES);
        int overhead = Manifest.BYTES + frames * (Short.BYTES + Packet.DATA_OVERHEAD_BYTES);
        assertThat(egress.stream().mapToLong(Sent::bytes).sum()).isEqualTo(3L * (1_000_000 + overhead));
        for (Sent start : egress) {
            assertThat(egress.stream()
                            .filter(sent -> sent.atUs >= start.atUs && sent.atUs <= start.atUs + 1_000_000)
                            .mapToLong(Sent::bytes)
                            .sum())
                    .isLessThanOrEqualTo(CAP);
        }
    }

    @Test
    @Timeout(value = 120, threadMode = SEPARATE_THREAD)
    void aLongQueueAndALateClockDoNotCutTransfersIntoCrumbs() {
        List<Long> pieces = new CopyOnWriteArrayList<>();
        try (OriginRig rig = new OriginRig(true, 2, 1_000, CAP, pieces::add)) {
            rig.segments.put(KEY, segment(KEY, 1_000));
            List<OriginRig.Fetch> fetches = rig.loop.call(() ->
                    Stream.generate(() -> rig.fetch(KEY, 0, 32)).limit(200).toList());
            while (!fetches.stream().allMatch(fetch -> fetch.ended().isDone())) {
                rig.loop.run(() -> LockSupport.parkNanos(15_000_000));
            }
            assertThat(fetches.stream().map(OriginRig.Fetch::end)).contains(End.COMPLETE);
            assertThat(pieces).hasSizeLessThanOrEqualTo(2 * fetches.size());
        }
    }

    @Test
    void norDoesAFullLinkOnWhichEverySocketHoldsBytesBack() {
        try (Loop loop = new Loop("clock")) {
            EgressLimiter limiter = new EgressLimiter(CAP, 0);
            Pacer pacer = new Pacer(loop, limiter, _ -> {});
            limiter.empty(KernelClock.unslewedUs() - 1_000_000);
            FlowTurns turns = new FlowTurns(loop, pacer);
            Supplier<Flow> flows = () -> new Response(turns, null, null, 1);
            Stream.generate(flows).limit(100).forEach(flow -> pacer.hold(flow, 150));

            assertThat(pacer.take(flows.get(), 10_000)).isGreaterThanOrEqualTo(4 * (int) Pacer.HEADER_BYTES);
        }
    }

    @Test
    void everyByteThatLeavesIsCountedAndNoneIsInTheClear() throws Exception {
        LongAdder counted = new LongAdder();
        ByteArrayOutputStream heard = new ByteArrayOutputStream();
        try (OriginRig rig = origin(1, counted::add);
                Socket holder = rig.connect()) {
            rig.segments.put(
                    KEY, TestSegments.SIGNER.sign(KEY, "film".repeat(25_000).getBytes(ISO_8859_1)));
            holder.getOutputStream().write(OriginRig.request(KEY));
            DataInputStream in = new DataInputStream(holder.getInputStream());
            int frames = 0;
            for (; heard.size() - frames * Packet.DATA_OVERHEAD_BYTES < 100_000 + Manifest.BYTES; frames++) {
                heard.writeBytes(in.readNBytes(in.readUnsignedShort()));
            }
            assertThat(counted.sum()).isEqualTo(heard.size() + frames * Short.BYTES);
            assertThat(heard.toString(ISO_8859_1)).doesNotContain("filmfilm");
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void theHeadersOfEveryPacketAreChargedToTheCap() throws Exception {
        List<Long> pieces = new CopyOnWriteArrayList<>();
        try (OriginRig rig = origin(1, pieces::add)) {
            rig.segments.put(KEY, segment(KEY, 100_000));
            assertThat(rig.fetch(KEY, 0, 32).end()).isEqualTo(End.COMPLETE);
            Pacer pacer = rig.uploaders.pacer;
            long paid = rig.uploaders.uploaders.getFirst().turns.loop.call(pacer::paidBytes);
            long written = pieces.stream().mapToLong(Long::longValue).sum();
            assertThat(paid - written).isGreaterThanOrEqualTo(40L * pieces.size() / 2);
        }
    }

    @Test
    void underATinyCapAHomeHearsAPacketSeveralTimesASecond() throws Exception {
        try (OriginRig rig = OriginRig.atRate(true, TINY_CAP);
                Socket holder = rig.connect()) {
            rig.segments.put(KEY, segment(KEY, 20_000));
            holder.getOutputStream().write(OriginRig.request(KEY));
            DataInputStream in = new DataInputStream(holder.getInputStream());
            in.skipNBytes(in.readUnsignedShort());

            assertThat((long) in.readUnsignedShort())
                    .as("the first after the manifest")
                    .isLessThan(TINY_CAP / 10);
        }
    }

    @Test
    void mostOfATinyCapIsStillContent() {
        EgressLimiter limiter = new EgressLimiter(TINY_CAP, () -> TINY_CAP, Pacer.HEADER_BYTES, 0);
        long piece = limiter.burstBytes() / 2;
        long content = 0;
        for (long nowUs = 0; nowUs < 10_000_000; nowUs += Pacer.TICK_US) {
            if (limiter.tryTake(piece, nowUs)) {
                limiter.charge((long) Pacer.HEADER_BYTES, nowUs);
                content += piece;
            }
        }
        assertThat(content / 10).isGreaterThan(TINY_CAP * 7 / 10);
    }

    @Test
    void whatTheKernelAddsIsPaidForBeforeMoreIsSentAndLowersThePlannedRate() {
        EgressLimiter limiter = new EgressLimiter(CAP, 0);
        long whole = limiter.bytesPerS();
        long sent = 0;
        for (long nowUs = 0; nowUs < 10_000_000; nowUs += 1_000) {
            if (limiter.tryTake(2_000, nowUs)) {
                limiter.charge(500, nowUs);
                sent += 2_500;
            }
        }
        assertThat(sent).isBetween(whole * 99 / 10, whole * 10);
        assertThat(limiter.bytesPerS()).isBetween(whole * 79 / 100, whole * 82 / 100);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    @Tag("real-time")
    void readersThatStopHoldAtMostTheBurstAndDoNotBlockOthers() throws Exception {
        List<Socket> stopped = new ArrayList<>();
        try (OriginRig rig = origin(1, _ -> {})) {
            rig.segments.put(KEY, segment(KEY, 1_000_000));
            for (int i = 0; i < OriginRig.MAX_CONNECTIONS - 1; i++) {
                stopped.add(rig.connect());
                stopped.getLast().getOutputStream().write(OriginRig.request(KEY));
            }
            OriginRig.Fetch healthy = rig.fetch(KEY, 0, 32);
            FlowTurns turns = rig.uploaders.uploaders.getFirst().turns;
            long mostUnsent = 0;
            while (!healthy.ended().isDone()) {
                long unsent = turns.loop.call(() -> turns.drainingSinceUs.keySet().stream()
                        .mapToLong(Flow::unsentBytes)
                        .sum());
                mostUnsent = Math.max(mostUnsent, unsent);
                Thread.sleep(2);
            }
            assertThat(healthy.end()).isEqualTo(End.COMPLETE);
            assertThat(mostUnsent).isPositive().isLessThanOrEqualTo(CAP / 100);
        } finally {
            for (Socket socket : stopped) {
                socket.close();
            }
        }
    }

    private static OriginRig origin(int loops, LongConsumer meter) {
        return new OriginRig(true, loops, OriginRig.MAX_CONNECTIONS, CAP, meter);
    }
}
