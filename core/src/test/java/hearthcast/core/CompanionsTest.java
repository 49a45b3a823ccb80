package hearthcast.core;

import static hearthcast.core.Stage.LOW_BYTES;
import static hearthcast.core.Stage.SEGMENT;
import static hearthcast.core.Stage.SEGMENT_BYTES;
import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.Stage.Datagram;
import hearthcast.core.catalog.Reel;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Track;
import hearthcast.protocol.auth.Grant;
import hearthcast.protocol.auth.Key;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.auth.Receipt;
import hearthcast.protocol.message.AskDecoder;
import hearthcast.protocol.message.GreetDecoder;
import hearthcast.protocol.message.HaveDecoder;
import hearthcast.protocol.wire.Fields;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Sound uses the picture's grants. */
class CompanionsTest {
    private static final int SEGMENTS = 3 * Shelf.RUN;
    private static final int SOUND_BYTES = 64_000;
    private static final long SOUND = SegmentKey.of(0, 2, 0);

    private final Stage stage = new Stage(SHARD_A);
    private final List<Ending> endings = new ArrayList<>();

    @Test
    void onlyTheFirstRunsSoundAsksAShardAndBoxesArePaidForAllOfIt() {
        Home viewer = begin(SOUND_BYTES);
        play(viewer, 0, SEGMENTS);

        assertAllPlayed();
        assertThat(runsAskedFor(SOUND)).containsOnly(0);
        assertThat(runsAskedFor(SEGMENT)).containsOnly(0, 1, 2, 3);
        // Six more of each have been read ahead.
        assertThat(stage.receipts.stream().mapToLong(Receipt::bytes).sum())
                .isEqualTo((SEGMENTS + 6L) * (SEGMENT_BYTES + SOUND_BYTES));
    }

    @Test
    void soundThatOutlastsThePictureKeepsItsBoxes() {
        Home viewer = begin(SOUND_BYTES);
        play(viewer, 0, Shelf.RUN + 2);
        for (int sequence = Shelf.RUN + 2; sequence < 2 * Shelf.RUN; sequence++) {
            endings.add(Ending.request(viewer, SOUND + sequence));
            stage.runMs(4_000);
        }

        assertAllPlayed();
        assertThat(runsAskedFor(SOUND)).contains(2).doesNotContain(1);
    }

    @Test
    void soundAsksForItselfOnceTheSharedBoxesHaveGone() {
        Home viewer = begin(SOUND_BYTES);
        play(viewer, 0, Shelf.RUN + 2);
        for (int serial = 1; serial <= 8; serial++) {
            stage.stop(Stage.address(serial));
            stage.box(serial + 10, 2);
        }
        play(viewer, Shelf.RUN + 2, SEGMENTS);

        assertAllPlayed();
    }

    @Test
    void soundHeavierThanALeaseCanEarnHasGrantsOfItsOwn() {
        play(begin(2 * SEGMENT_BYTES), 0, SEGMENTS);

        assertAllPlayed();
        assertThat(runsAskedFor(SOUND)).containsOnly(0, 1, 2, 3);
    }

    @Test
    void soItHasOnBoxesOfTheLastRelease() {
        Home viewer = begin(SOUND_BYTES);
        stage.leaveOutFrom(HaveDecoder.TEMPLATE_ID, HaveDecoder.hasCompanionsEncodingOffset(), this::keyOf);
        play(viewer, 0, SEGMENTS);

        assertAllPlayed();
        assertThat(runsAskedFor(SOUND)).containsOnly(0, 1, 2, 3);
    }

    @Test
    void aGrantServesNoOtherRunAndNoRungOfThePicture() {
        begin(SOUND_BYTES);
        Reel picture = Reel.of(stage.catalog, SEGMENT);

        assertThat(picture.hasCompanion(Reel.of(stage.catalog, SOUND))).isTrue();
        assertThat(picture.hasCompanion(Reel.of(stage.catalog, SOUND + Shelf.RUN)))
                .isFalse();
        assertThat(Reel.of(stage.catalog, SOUND).hasCompanion(picture)).isFalse();
        assertThat(picture.hasCompanion(Reel.of(stage.catalog, Stage.LOW))).isFalse();
    }

    private Home begin(int largestSoundBytes) {
        stage.catalog = Stage.catalog(
                new Track(4_000, SEGMENT_BYTES, 4_000, 2 * SEGMENTS, 1, SEGMENT_BYTES),
                new Track(400, LOW_BYTES, 4_000, 2 * SEGMENTS, Track.NONE, LOW_BYTES),
                new Track(128, SOUND_BYTES, 4_000, 2 * SEGMENTS, Track.NONE, largestSoundBytes));
        stage.transport.script = Scripted::flow;
        stage.shard(SHARD_A);
        stage.lend(8, 2);
        Home viewer = stage.viewer(50);
        viewer.readAhead(24_000_000);
        return viewer;
    }

    private void play(Home viewer, int first, int end) {
        for (int sequence = first; sequence < end; sequence++) {
            endings.add(Ending.request(viewer, SEGMENT + sequence));
            endings.add(Ending.request(viewer, SOUND + sequence));
            stage.runMs(4_000);
        }
    }

    /** A have follows a greeting, which shows its grant. */
    private Key keyOf(Datagram datagram) {
        HaveDecoder have = datagram.read(new HaveDecoder());
        Grant grant = stage.sent(GreetDecoder.TEMPLATE_ID).stream()
                .filter(greet -> greet.to() == datagram.from())
                .map(greet -> greet.read(new GreetDecoder()))
                .map(greet -> Fields.grant(have.box(), greet.holder(), greet.permit()))
                .filter(one -> one.is(have.term(), have.grant()))
                .findFirst()
                .orElseThrow();
        return new Mac().use(Stage.KEYS.credentials(have.box()).key()).grantKey(grant);
    }

    private void assertAllPlayed() {
        assertThat(endings).allSatisfy(ending -> assertThat(ending.ends).containsExactly("PLAYED"));
    }

    private List<Integer> runsAskedFor(long track) {
        return stage.sent(AskDecoder.TEMPLATE_ID).stream()
                .filter(ask -> ask.from() == Stage.address(50))
                .map(ask -> ask.read(new AskDecoder()).segment())
                .filter(segment -> SegmentKey.track(segment) == SegmentKey.track(track))
                .map(segment -> SegmentKey.sequence(segment) / Shelf.RUN)
                .toList();
    }
}
