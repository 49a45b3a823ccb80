package hearthcast.core;

import static hearthcast.core.Stage.SHARD_A;
import static hearthcast.core.Stage.SHARD_B;

import hearthcast.core.box.Offer;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.core.gateway.Guide;
import hearthcast.core.viewer.Refusal;
import hearthcast.core.viewer.Requester;
import hearthcast.protocol.transfer.Segment;
import java.util.List;

/** A town that watches one film through a {@link Bottleneck}, with boxes to spare. */
final class Evening {
    private static final int BOXES = 900;
    private static final int VIEWERS = 300;
    private static final int SEGMENT_US = 4_000_000;
    private static final int SEGMENTS = 2_000;

    /** What became of the requests made in one period. */
    static final class Period {
        int requests;
        int refused;
        int downgraded;
        int late;
        long asks;
        double packetsPerS;

        double refusedShare() {
            return (double) refused / requests;
        }

        double downgradedShare() {
            return (double) downgraded / requests;
        }

        double asksPerRequest() {
            return (double) asks / requests;
        }
    }

    private final Stage stage = new Stage(SHARD_A, SHARD_B);
    private final Bottleneck bottleneck;
    private Period period = new Period();
    private boolean isSteered;

    /** Unless {@code asksToo}, only the way between homes is narrow, and the way to the shards stays clear. */
    Evening(long longestQueueUs, boolean asksToo) {
        bottleneck = new Bottleneck(stage, longestQueueUs);
        stage.fetchingWith = bottleneck;
        if (asksToo) {
            stage.path = bottleneck::carry;
        }
        stage.catalog = Catalog.of(List.of(new Title(
                0,
                "film",
                List.of(rung(4_000, 1), rung(2_000, 2), rung(1_000, 3), rung(400, Track.NONE)),
                false,
                1,
                0)));
        stage.shard(SHARD_A);
        stage.shard(SHARD_B);
        for (int serial = 1; serial <= BOXES; serial++) {
            stage.box(serial, new Offer(1, 1_250_000, 1L << 40), MemoryCache.full(stage.catalog));
            stage.runMs(7_000 / BOXES);
        }
        stage.runMs(14_000);
        for (int viewer = 0; viewer < VIEWERS; viewer++) {
            Home home = stage.viewer(BOXES + 1 + viewer);
            int from = viewer * (SEGMENTS / 2) / VIEWERS;
            stage.after(
                    (long) viewer * SEGMENT_US / VIEWERS,
                    () -> watch(home, new Guide(0, home::outlook, () -> stage.nowUs), from));
        }
    }

    /** From now on the queue is for a processor that all homes share, so that their timers wait in it too. */
    Evening onOneProcessor(long sourcesYieldAtUs) {
        stage.processor = bottleneck::await;
        bottleneck.yieldsAtUs = sourcesYieldAtUs;
        return this;
    }

    /** Players name their rungs as the gateway advises, and are read ahead for. Call it before the first period. */
    Evening steered() {
        isSteered = true;
        return this;
    }

    /** Requests still open at the end are added to the result as later periods run. */
    Period run(int seconds, double packetsPerS) {
        period = new Period();
        bottleneck.packetsPerS = packetsPerS;
        long before = bottleneck.offeredPackets;
        stage.asks = 0;
        stage.runMs(seconds * 1_000L);
        period.asks = stage.asks;
        stage.sent.clear();
        period.packetsPerS = (double) (bottleneck.offeredPackets - before) / seconds;
        return period;
    }

    private static Track rung(int kbps, int lower) {
        return new Track(kbps, kbps * 500, SEGMENT_US / 1_000, SEGMENTS, lower);
    }

    private void watch(Home home, Guide guide, int sequence) {
        Period tally = period;
        long asked = SegmentKey.of(0, 0, sequence);
        long deadlineUs = stage.nowUs + SEGMENT_US;
        tally.requests++;
        Title film = stage.catalog.title(0);
        home.readAhead(isSteered ? 6 * SEGMENT_US : 0);
        boolean isFirst = isSteered && guide.moveTo(film, sequence);
        int track = isSteered ? guide.advised() : 0;
        home.request(SegmentKey.onTrack(asked, track), SEGMENT_US, isFirst, !isSteered, new Requester() {
            @Override
            public void onPlayed(long segment, Segment content, int centralBytes) {
                tally.downgraded += segment == asked ? 0 : 1;
                tally.late += stage.nowUs > deadlineUs ? 1 : 0;
            }

            @Override
            public void onRefused(Refusal reason, int retryAfterMs) {
                tally.refused++;
                tally.late += stage.nowUs > deadlineUs ? 1 : 0;
            }
        });
        if (isSteered) {
            guide.onRequested(film, track, sequence);
        }
        stage.after(SEGMENT_US, () -> watch(home, guide, sequence + 1));
    }
}
