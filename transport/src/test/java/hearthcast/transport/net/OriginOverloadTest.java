package hearthcast.transport.net;

import static hearthcast.transport.media.TestSegments.segment;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import hearthcast.protocol.transfer.Transfer.End;
import hearthcast.transport.media.Backlog;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** An origin whose cap is ample, and whose machine is not. */
@Tag("real-time")
class OriginOverloadTest {
    private static final long KEY = 42;
    private static final int SEGMENT_BYTES = 1_000;
    private static final long CAP = 10_000_000;
    private static final long TRANSFER_NS = 10_000_000;

    @Test
    void anOriginShortOfCpuFinishesWhatItTakesTurnsTheRestAwayAndSaysWhatItCanSend() throws Exception {
        BlockingQueue<Long> told = new LinkedBlockingQueue<>();
        try (OriginRig rig =
                new OriginRig(true, 1, 1_000, CAP, bytes -> work(bytes > SEGMENT_BYTES ? TRANSFER_NS : 0))) {
            rig.segments.put(KEY, segment(KEY, SEGMENT_BYTES));
            rig.uploaders.watch(rig.loop, told::add);
            List<OriginRig.Fetch> fetches = new ArrayList<>();
            long mostWaiting = 0;
            for (int request = 0; request < 900; request++) {
                fetches.add(rig.fetch(KEY, 0, 32));
                mostWaiting = Math.max(mostWaiting, rig.cutOffs.size() - rig.ended.size());
                work(TRANSFER_NS / 3);
            }

            assertThat(fetches.stream().map(OriginRig.Fetch::end)).containsOnly(End.COMPLETE, End.TURNED_AWAY);
            assertThat(mostWaiting * TRANSFER_NS).as("the longest queue").isLessThan(1_000_000_000);
            assertThat(rig.uploaders.turnedAway()).isEqualTo(900L - rig.cutOffs.size());
            long bestBytesPerS = 2 * SEGMENT_BYTES * 1_000_000_000L / TRANSFER_NS;
            assertThat(told).anyMatch(bytesPerS -> bytesPerS < bestBytesPerS);
        }
    }

    /** Each level alone asks for half as much again as the origin can send. */
    @Test
    void anOriginShortOfCpuKeepsTheHigherLevel() {
        long transferNs = 2_000_000;
        try (OriginRig rig =
                new OriginRig(true, 1, 1_000, CAP, bytes -> work(bytes > SEGMENT_BYTES ? transferNs : 0))) {
            rig.segments.put(KEY, segment(KEY, SEGMENT_BYTES));
            rig.segments.put(OriginRig.URGENT, segment(OriginRig.URGENT, SEGMENT_BYTES));
            List<OriginRig.Fetch> low = new ArrayList<>();
            List<OriginRig.Fetch> high = new ArrayList<>();
            long startNs = System.nanoTime();
            for (int pair = 0; pair < 2_000; pair++) {
                low.add(rig.fetch(KEY, 0, 32));
                high.add(rig.fetch(OriginRig.URGENT, 0, 32));
                work(startNs + pair * transferNs * 2 / 3 - System.nanoTime());
            }

            assertThat(completedInLatterHalf(high)).isPositive().isGreaterThan(10 * completedInLatterHalf(low));
        }
    }

    @Test
    void anOriginWhoseDiskIsBehindTurnsRequestsAwayUnread() {
        try (OriginRig rig = OriginRig.atRate(true, CAP)) {
            rig.segments.put(KEY, segment(KEY, SEGMENT_BYTES));
            rig.backlog = new Backlog(500, 300_000, 100);
            assertThat(rig.fetch(KEY, 0, 32).end()).isEqualTo(End.TURNED_AWAY);
            rig.backlog = new Backlog(500, 1_000, 2_000);
            assertThat(rig.fetch(KEY, 0, 32).end()).isEqualTo(End.TURNED_AWAY);
            assertThat(rig.cutOffs).isEmpty();

            rig.segments.put(OriginRig.URGENT, segment(OriginRig.URGENT, SEGMENT_BYTES));
            rig.backlog = new Backlog(500, 150_000, 100);
            assertThat(rig.fetch(KEY, 0, 32).end()).isEqualTo(End.TURNED_AWAY);
            assertThat(rig.fetch(OriginRig.URGENT, 0, 32).end()).isEqualTo(End.COMPLETE);

            rig.backlog = new Backlog(2, 300_000, 100);
            assertThat(rig.fetch(KEY, 0, 32).end()).isEqualTo(End.COMPLETE);
        }
    }

    @Test
    void newConnectionsThatALoopCouldNotReadInTimeAreResetAndCountAgainstTheFigure() throws Exception {
        BlockingQueue<Long> told = new LinkedBlockingQueue<>();
        CompletableFuture<Boolean> busy = new CompletableFuture<>();
        try (OriginRig rig = new OriginRig(true, 1, 1_000, CAP, _ -> {})) {
            rig.segments.put(KEY, segment(KEY, SEGMENT_BYTES));
            rig.senders.getFirst().execute(busy::join);
            rig.uploaders.watch(rig.loop, told::add);
            List<OriginRig.Fetch> early =
                    Stream.generate(() -> rig.fetch(KEY, 0, 32)).limit(32).toList();
            try {
                while (OriginRig.next(told) == Capacity.UNLIMITED) {
                    assertThat(early).noneMatch(fetch -> fetch.ended().isDone());
                }
                assertThat(rig.fetch(KEY, 0, 32).end()).isEqualTo(End.BROKEN);
            } finally {
                busy.complete(true);
            }
            assertThat(early.stream().map(OriginRig.Fetch::end)).containsOnly(End.COMPLETE);
        }
    }

    @Test
    void aRefusalEndsItsConnectionOnceRefusalsHaveHadTheirShareOfTheTime() throws IOException {
        try (OriginRig rig = new OriginRig(true, 1, 1_000, CAP, _ -> work(20 * TRANSFER_NS));
                Socket home = rig.connect()) {
            rig.admits = false;
            home.getOutputStream().write(OriginRig.request(KEY));
            assertThat(home.getInputStream().readNBytes(2)).containsExactly(0, 0);
            assertThatExceptionOfType(SocketException.class).isThrownBy(home.getInputStream()::read);
        }
    }

    @Test
    void aSwampedOriginLeavesNewConnectionsToTheKernelAndTakesThemAgainAfterwards() {
        try (OriginRig rig = new OriginRig(true, 1, 1_000, CAP, _ -> {})) {
            rig.segments.put(KEY, segment(KEY, SEGMENT_BYTES));
            long untilUs = Loop.nowUs() + 3_000_000;
            var _ = rig.uploaders.refusals.spend(1_000_000, untilUs);
            assertThat(rig.fetch(KEY, 0, 32).end()).isEqualTo(End.COMPLETE);

            OriginRig.Fetch newcomer = rig.fetch(new OriginDialer(rig.loop), KEY, 0, 32);
            assertThat(rig.fetch(KEY, 0, 32).end()).as("on the kept connection").isEqualTo(End.COMPLETE);
            assertThat(newcomer.end()).isEqualTo(End.COMPLETE);
            assertThat(Loop.nowUs()).isGreaterThan(untilUs);
        }
    }

    @Test
    void refusalsMayComeInABurstAndThenTakeATwentyFifthOfEachLoop() {
        Refusals refusals = new Refusals(2);
        assertThat(refusals.spend(150_000, 0)).isTrue();
        int allowed = 0;
        for (long nowUs = 0; nowUs < 10_000_000; nowUs += 100) {
            if (!refusals.areSpent(nowUs)) {
                var _ = refusals.spend(100, nowUs);
                allowed++;
            }
        }
        assertThat(allowed).isBetween(8_000, 8_200);
    }

    /** Its hundred requests must be out in 0.8 s, of which it pauses for 0.5, and busy neighbours slow even a core of its own. */
    @Test
    @Tag("whole-machine")
    void aQueueThatTheCapExplainsTurnsNobodyAway() {
        try (OriginRig rig = new OriginRig(true, 2, 1_000, 100_000, _ -> {})) {
            rig.segments.put(KEY, segment(KEY, SEGMENT_BYTES));
            List<OriginRig.Fetch> fetches = new ArrayList<>();
            for (int request = 0; request < 100; request++) {
                fetches.add(rig.fetch(KEY, 0, 32));
                work(request < 50 ? 0 : TRANSFER_NS);
            }
            assertThat(fetches.stream().map(OriginRig.Fetch::end)).containsOnly(End.COMPLETE);
        }
    }

    @Test
    void aQueueForTheCapThatOutlastsAViewersPatienceTurnsNewcomersAway() throws InterruptedException {
        try (OriginRig rig = new OriginRig(true, 2, 1_000, 10_000, _ -> {})) {
            rig.segments.put(KEY, segment(KEY, SEGMENT_BYTES));
            List<OriginRig.Fetch> fetches =
                    Stream.generate(() -> rig.fetch(KEY, 0, 32)).limit(100).toList();
            assertThat(fetches.stream().filter(fetch -> fetch.ended().isDone()).map(OriginRig.Fetch::end))
                    .doesNotContain(End.TURNED_AWAY);
            while (rig.ended.size() < 8) {
                Thread.sleep(Duration.ofNanos(TRANSFER_NS));
            }
            assertThat(rig.fetch(KEY, 0, 32).end()).isEqualTo(End.TURNED_AWAY);
        }
    }

    @Test
    void shardsThatHeedTheFigureKeepTheOriginBusyAndItsQueueShort() {
        Capacity capacity = new Capacity();
        long able = CAP / 10;
        long lent = CAP;
        long queued = 0;
        long sent = 0;
        int reading = 1;
        for (; reading <= 300; reading++) {
            queued = Math.min(able / 2, queued + Math.min(lent, 3 * able) / 10);
            long sending = Math.min(queued, able / 10);
            queued -= sending;
            sent += sending;
            long lateUs = queued * 1_000_000 / able;
            lent = capacity.onReading(reading * Capacity.EVERY_US, sent, lateUs, CAP);
            assertThat(reading > 60 && Triage.turnsAway(lateUs, 0)).isFalse();
        }
        assertThat(sent).isGreaterThan(29 * able);

        for (; reading <= 350; reading++) {
            lent = capacity.onReading(reading * Capacity.EVERY_US, sent, 0, CAP);
        }
        assertThat(lent).isEqualTo(Capacity.UNLIMITED);
    }

    @Test
    void aQueueThatStandsIsShortenedWhileTheHighestLevelIsStillLetIn() {
        double eachUs = 200;
        int places = 0;
        for (long behindUs = 0; behindUs < 1_000_000; behindUs += (long) eachUs) {
            double weighedUs = Triage.weighedUs(eachUs, behindUs);
            while (!Triage.turnsAway((long) (places * weighedUs), 7)) {
                places++;
            }
            assertThat(Triage.turnsAway((long) (places * weighedUs), 8)).isFalse();
            assertThat(behindUs > 0 || places > 1_000).as("room for a burst").isTrue();
            places--;
        }
        assertThat(places).isBetween(100, 280);
    }

    @Test
    void onePauseLowersNothing() {
        Capacity capacity = new Capacity();
        assertThat(capacity.onReading(5_000_000, 0, 4_900_000, CAP)).isEqualTo(Capacity.UNLIMITED);
        assertThat(capacity.onReading(5_100_000, 1_000, 0, CAP)).isEqualTo(Capacity.UNLIMITED);
    }

    private static long completedInLatterHalf(List<OriginRig.Fetch> fetches) {
        return fetches.stream()
                .skip(fetches.size() / 2)
                .filter(fetch -> fetch.end() == End.COMPLETE)
                .count();
    }

    private static void work(long forNs) {
        for (long endNs = System.nanoTime() + forNs; System.nanoTime() < endNs; ) {
            LockSupport.parkNanos(endNs - System.nanoTime());
        }
    }
}
