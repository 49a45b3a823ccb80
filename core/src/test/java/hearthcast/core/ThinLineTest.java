package hearthcast.core;

import static hearthcast.core.Stage.SEGMENT;
import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.box.Offer;
import hearthcast.core.catalog.Track;
import hearthcast.protocol.transfer.Chunks;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A film of 1 Mbps from the origin, on a line that only just carries it. */
class ThinLineTest {
    private static final int FILM_BYTES_PER_S = 125_000;
    private static final int LINE_BYTES_PER_S = 150_000;

    /** TLS hands over whole records, so the home sees bursts, each much faster than the line. */
    private static final int RECORD_BYTES = 16_384;

    private static final int PACKET_BYTES = 1_400;
    private static final int STEP_US = 10_000;
    private static final int SEGMENTS = 12;

    private final Stage stage = new Stage(SHARD_A);
    private final Map<Scripted, Integer> inTransit = new HashMap<>();
    private int lineBytesPerS = LINE_BYTES_PER_S;
    private Home viewer;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 4, 6, 10})
    void eachSegmentComesBeforeTheOneBeforeItHasPlayed(int segmentS) {
        start(segmentS);
        viewer.readAhead(32_000_000);
        long playedUntilUs = 0;
        for (int sequence = 0; sequence < SEGMENTS; sequence++) {
            // As the gateway does, it asks again at once, and with more time.
            if (!fetch(sequence, 4).equals("PLAYED")) {
                assertThat(fetch(sequence, 16 + segmentS)).isEqualTo("PLAYED");
            }
            playedUntilUs = sequence == 0 ? stage.nowUs : playedUntilUs;
            assertThat(stage.nowUs).as("segment %d", sequence).isLessThanOrEqualTo(playedUntilUs);
            playedUntilUs += segmentS * 1_000_000L;
        }
    }

    @Test
    void aRequestThatIsMadeAgainGoesOnFromWhatWasVerifiedAndNothingIsFetchedMeanwhile() {
        start(10);
        assertThat(fetch(0, 6)).isEqualTo("TOO_SLOW");
        stage.runMs(2_000);
        assertThat(stage.transport.transfers).noneMatch(Scripted::isOpen);

        assertThat(fetch(0, 4)).isEqualTo("PLAYED");
    }

    @Test
    void placesThatAPlayerHasAbandonedLeaveTheLineToTheOneWhereItStays() {
        start(2);
        viewer.readAhead(32_000_000);
        Ending unheard = new Ending();
        for (int sequence : List.of(8, 4, 11, 7)) {
            viewer.request(SEGMENT + sequence, 20_000_000, true, false, unheard);
            stage.runMs(300);
            viewer.abandon(SEGMENT + sequence);
        }

        assertThat(fetch(0, 3)).isEqualTo("PLAYED");
        assertThat(unheard.ends).isEmpty();
    }

    @Test
    void whatWasAbandonedGoesOnFromWhatWasVerifiedIfItIsAskedForAgain() {
        start(4);
        viewer.request(SEGMENT, 20_000_000, true, false, new Ending());
        stage.runMs(2_500);
        viewer.abandon(SEGMENT);

        assertThat(fetch(0, 2)).isEqualTo("PLAYED");
    }

    /** The line needs 3.4 s of the 4. */
    @Test
    @ExpectedToFail(
            value = "boxes that share a line not yet known are taken for slow",
            withExceptions = AssertionError.class)
    void aFirstSegmentStaysWithBoxesThatFillTheLine() {
        lineBytesPerS = 590_000;
        stage.catalog = Stage.film(SEGMENTS);
        stage.shard(SHARD_A);
        stage.origin(25_000_000);
        for (int serial = 1; serial <= 5; serial++) {
            stage.box(serial, new Offer(2, 2_500_000, 1L << 40), MemoryCache.full(stage.catalog));
        }
        stage.runMs(20_000);
        viewer = stage.viewer(50);
        carry();

        assertThat(fetch(0, 4)).isEqualTo("PLAYED");
        assertThat(stage.transport.transfers).noneMatch(transfer -> transfer.address == Stage.ORIGIN);
    }

    private void start(int segmentS) {
        int bytes = FILM_BYTES_PER_S * segmentS;
        stage.catalog = Stage.catalog(new Track(1_000, bytes, 1_000 * segmentS, SEGMENTS, Track.NONE, bytes));
        stage.shard(SHARD_A);
        stage.origin(25_000_000);
        stage.runMs(20_000);
        viewer = stage.viewer(50);
        carry();
    }

    private void carry() {
        List<Scripted> open =
                stage.transport.transfers.stream().filter(Scripted::isOpen).toList();
        for (Scripted transfer : open) {
            int bytes = inTransit.merge(transfer, lineBytesPerS / (1_000_000 / STEP_US) / open.size(), Integer::sum);
            int rest = (transfer.end - transfer.first)
                            * stage.catalog.track(SEGMENT).segmentBytes()
                            / Chunks.COUNT
                    - transfer.receivedBytes();
            if (bytes >= Math.min(transfer.address == Stage.ORIGIN ? RECORD_BYTES : PACKET_BYTES, rest)) {
                transfer.receive(bytes);
                inTransit.remove(transfer);
            }
        }
        stage.after(STEP_US, this::carry);
    }

    private String fetch(int sequence, int seconds) {
        Ending ending = new Ending();
        viewer.request(SEGMENT + sequence, seconds * 1_000_000, sequence == 0, false, ending);
        stage.runUntil(() -> !ending.ends.isEmpty(), seconds * 1_000L);
        return ending.ends.getFirst();
    }
}
