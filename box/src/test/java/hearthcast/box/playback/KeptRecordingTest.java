package hearthcast.box.playback;

import static hearthcast.box.playback.ScriptedEncoder.SEGMENT_MS;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import hearthcast.BadInput;
import hearthcast.client.index.Piece;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.origin.source.SourceAccess;
import hearthcast.publisher.channel.LiveChannel;
import hearthcast.publisher.channel.LiveChannel.State;
import hearthcast.publisher.live.LiveEnv;
import hearthcast.publisher.live.PageSizes;
import hearthcast.publisher.read.Input;
import hearthcast.publisher.read.Playlist;
import hearthcast.publisher.read.PublishedNames;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever publishers come later, and whatever origins lack, a recording keeps all that can still be had of it. */
class KeptRecordingTest extends ChannelStage {
    private static final Instant START = Instant.parse("2026-01-01T00:00:02Z");
    private static final PageSizes SMALL = new PageSizes(8, 4, 300, 4, 8, 8, 4, 4, 1 << 20);

    private final LiveEnv env = new LiveEnv(() -> START.plusMillis(nowMs), Runnable::run);
    private String entry = "top.m3u8";
    private ScriptedEncoder spare;

    @BeforeEach
    void filmAnEvent() throws IOException {
        encoder.window = 1000;
        encoder.isEvent = true;
        spare = new ScriptedEncoder(folder.resolve("b"), "b");
        spare.ladder(HIGH, LOW);
        spare.window = 1000;
        spare.isEvent = true;
        cluster.clocks = () -> Map.of(0, 5_000_000 + nowMs);
    }

    @ParameterizedTest
    @ValueSource(strings = {"top.m3u8", "top.mpd"})
    void theStubOfAnEncoderThatWasShutDownDoesNotReplaceIt(String manifest) throws Exception {
        entry = manifest;
        letTheSpareFinish();
        List<String> recorded = contents();

        publisher(encoder, false);

        assertThatThrownBy(() -> pass(20_000)).isInstanceOf(BadInput.class).hasMessageContaining("unpublish it first");
        assertThat(contents()).isEqualTo(recorded).contains("a 900 0", "b 900 11");
    }

    /** One that finished before the recording began, or after its end, has another event. */
    @ParameterizedTest
    @CsvSource({"top.m3u8,5,true", "top.mpd,5,true", "top.m3u8,-5,false", "top.m3u8,60,false"})
    void norDoesASpareThatStoppedWhileItWasOnAir(String manifest, int stoppedS, boolean stays) throws Exception {
        entry = manifest;
        cluster.onAirSinceMs = START.toEpochMilli();
        air(10);
        encoder.end(HIGH, LOW);
        pass(10_000);
        stopTheSpareAt(stoppedS);

        publisher(spare, false);

        assertThat(catchThrowableOfType(BadInput.class, () -> pass(20_000)) != null)
                .isEqualTo(stays);
        assertThat(contents()).isEqualTo(stays ? made("a", 0, 10) : made("b", 0, 1));
    }

    @ParameterizedTest
    @ValueSource(strings = {"#EXT-X-GAP\n#EXTINF:2,\nnone.m4s\n", "#EXTINF:2,\nslate.m4s\n"})
    void thoughItsLastSegmentIsAGapOrAStoredSlate(String last) throws Exception {
        cluster.onAirSinceMs = START.toEpochMilli();
        air(10);
        encoder.end(HIGH, LOW);
        pass(10_000);
        stopTheSpareAt(5);
        spare.write("slate.m4s", "slate");
        for (String playlist : List.of("900.m3u8", "300.m3u8")) {
            spare.write(
                    playlist,
                    Files.readString(spare.folder.resolve(playlist))
                            .replace("#EXT-X-ENDLIST", last + "#EXT-X-ENDLIST"));
        }

        publisher(spare, false);

        assertThatThrownBy(() -> pass(20_000)).isInstanceOf(BadInput.class);
        assertThat(contents()).isEqualTo(made("a", 0, 10));
    }

    @Test
    void orWhileAPastWasThatHasBeenJoinedToIt() throws Exception {
        cluster.onAirByEdition.put(0, START.toEpochMilli());
        air(10);
        running.clear();
        hideAllBut(Set.of(), false);
        cluster.onAirSinceMs = START.toEpochMilli() + nowMs;
        encoder.restart("c", 20);
        air(4);
        cluster.isOutOfSight = null;
        encode(4, HIGH, LOW);
        encoder.end(HIGH, LOW);
        pass(10_000);
        stopTheSpareAt(5);

        publisher(spare, false);

        assertThatThrownBy(() -> pass(20_000)).isInstanceOf(BadInput.class);
        assertThat(contents()).containsAll(made("a", 0, 10)).containsAll(made("c", 0, 5));
    }

    /** Each rerun lists a new programme, which control dates from then. */
    @ParameterizedTest
    @CsvSource({"1,5,true", "2,5,true", "1,-5,false", "1,600,false"})
    void evenIfRerunsHaveCompletedItSince(int reruns, int stoppedS, boolean stays) throws Exception {
        cluster.onAirSinceMs = START.toEpochMilli();
        publisher(encoder, false);
        for (int segment = 0; segment < 8; segment++) {
            encoder.segment(segment, HIGH, LOW);
            for (int late = 1; late <= reruns; late++) {
                Files.deleteIfExists(encoder.folder.resolve("900-" + 2 * late + ".m4s"));
            }
            pass(SEGMENT_MS);
        }
        encoder.end(HIGH, LOW);
        pass(20_000);
        for (int late = 1; late <= reruns; late++) {
            encoder.write("900-" + 2 * late + ".m4s", "a 900 " + 2 * late);
            publisher(encoder, false);
            pass(60_000);
            assertThat(cluster.current("tv").id()).isEqualTo(late);
            cluster.onAirSinceMs = index().writtenMs();
        }
        stopTheSpareAt(stoppedS);

        publisher(spare, false);

        BadInput refusal = catchThrowableOfType(BadInput.class, () -> pass(20_000));
        assertThat(contents()).isEqualTo(stays ? made("a", 0, 8) : made("b", 0, 1));
        assertThat(refusal != null).isEqualTo(stays);
    }

    @ParameterizedTest
    @CsvSource({"top.m3u8,false", "top.m3u8,true", "top.mpd,false", "top.mpd,true"})
    void norDoesAStandbyOnThatStubWhileOnlyAnOldDiskIsInReach(String manifest, boolean controlKnows) throws Exception {
        entry = manifest;
        Set<Long> oldDisk = letTheSpareFinish();
        List<String> recorded = contents();
        hideAllBut(oldDisk, controlKnows);

        publisher(encoder, true);
        outlast(60_000);
        cluster.isOutOfSight = null;
        outlast(20_000);

        assertThat(cluster.current("tv").id()).isZero();
        assertThat(contents()).isEqualTo(recorded);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norAnEncoderThatDiedUntilItMakesASegment(boolean standby) throws Exception {
        letTheSpareFinish();
        long programme = cluster.current("tv").programme();
        hideAllBut(Set.of(), true);
        encoder.segment(6, HIGH, LOW);

        publisher(encoder, standby);
        pass(60_000);
        assertThat(cluster.current("tv").id()).isZero();

        encode(7, HIGH, LOW);
        encode(8, HIGH, LOW);
        assertThat(cluster.current("tv").programme()).isNotEqualTo(programme);
    }

    @Test
    void norAPublisherThatWakesAfterTheEndAndFindsNoOriginToVouchForIt() throws Exception {
        LiveChannel paused = publisher(encoder, false);
        Set<Long> oldDisk = letTheSpareFinish();
        hideAllBut(oldDisk, true);
        cluster.crashedUnder = 0;

        running.add(paused);
        outlast(60_000);

        assertThat(cluster.current("tv").id()).isZero();
        assertThat(states).containsEntry(paused, State.ENDED);
    }

    @Test
    void segmentsThatLieAsideCountAsTheRecordingsToo() throws Exception {
        publisher(encoder, false);
        for (int segment = 0; segment < 6; segment++) {
            encode(segment, HIGH, LOW);
        }
        encoder.end(HIGH, LOW);
        pass(10_000);
        running.clear();
        moveAside();

        LiveChannel again = publisher(encoder, false);
        pass(20_000);

        assertThat(states).containsEntry(again, State.ENDED);
        assertThat(cluster.current("tv").id()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"top.m3u8,false", "top.m3u8,true", "top.mpd,false", "top.mpd,true"})
    void aRerunGetsLostSegmentsBackFromBoxesAndTheEncoder(String manifest, boolean inTwoEditions) throws Exception {
        entry = manifest;
        publisher(encoder, false);
        for (int segment = 0; segment < 8; segment++) {
            if (segment == 2 && inTwoEditions) {
                running.clear();
                publisher(encoder, false);
            }
            encode(segment, HIGH, LOW);
        }
        encoder.end(HIGH, LOW);
        pass(10_000);
        running.clear();
        int edition = cluster.current("tv").id();
        Map<Long, byte[]> boxes = new HashMap<>(cluster.stored);
        boxes.keySet().removeIf(key -> SegmentKey.sequence(key) > 3);
        cluster.boxes = key -> CompletableFuture.completedFuture(boxes.get(key));
        cluster.stored.keySet().removeIf(key -> SegmentKey.track(key) >= TrackLayout.FIRST_MEDIA_TRACK);
        for (int segment = 0; segment <= 3; segment++) {
            Files.delete(encoder.folder.resolve("900-" + segment + ".m4s"));
        }

        LiveChannel again = publisher(encoder, false);
        pass(60_000);

        assertThat(states).containsEntry(again, State.ENDED);
        assertThat(cluster.current("tv").id()).isEqualTo(edition);
        assertThat(contents()).isEqualTo(made("a", 0, 8));
    }

    @Test
    void andALostPage() throws Exception {
        ScopedValue.where(PageSizes.BOUND, SMALL).call(() -> {
            air(60);
            encoder.end(HIGH, LOW);
            pass(10_000);
            running.clear();
            long page = index().pages().texts().getFirst().piece().key(0);
            Map<Long, byte[]> boxes = Map.of(page, cluster.stored.remove(page));
            cluster.boxes = key -> CompletableFuture.completedFuture(boxes.get(key));

            publisher(encoder, false);
            pass(20_000);
            return null;
        });

        assertThat(states).containsEntry(running.getLast(), State.ENDED);
        assertThat(contents()).isEqualTo(made("a", 0, 60));
    }

    @ParameterizedTest
    @CsvSource({
        "top.m3u8,files,false",
        "top.m3u8,files,true",
        "top.m3u8,text,false",
        "top.m3u8,text,true",
        "top.mpd,files,false",
        "top.mpd,files,true"
    })
    void aPageThatNobodyHasCostsOnlyItsOwnSegments(String manifest, String kind, boolean standby) throws Exception {
        entry = manifest;
        ScopedValue.where(PageSizes.BOUND, SMALL).call(() -> {
            air(60);
            running.clear();
            cluster.stored.remove(pageOfMoment(kind, 30));
            spare.restart("b", 120);
            publisher(spare, standby);
            for (int segment = 0; segment < 40; segment++) {
                spare.segment(segment, HIGH, LOW);
                outlast(SEGMENT_MS);
            }
            spare.end(HIGH, LOW);
            pass(10_000);
            return null;
        });

        assertThat(states).containsEntry(running.getLast(), State.ENDED);
        List<String> all = new ArrayList<>(made("a", 0, 60));
        all.addAll(made("b", 0, 40));
        List<String> kept = contents();
        assertThat(all).containsSubsequence(kept);
        assertThat(kept)
                .containsAll(made("a", 0, 15))
                .containsAll(made("a", 45, 60))
                .containsAll(made("b", 0, 40))
                .doesNotContain("a 900 30");
        if (entry.endsWith("m3u8")) {
            assertThat(listed()).as("with its gaps").hasSameSizeAs(all);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"top.m3u8", "top.mpd"})
    void anOriginThatReturnsAfterTheEndIsAskedBeforeThePublisherExits(String manifest) throws Exception {
        entry = manifest;
        air(8);
        Set<Long> copied = Set.copyOf(cluster.stored.keySet());
        for (int segment = 8; segment < 14; segment++) {
            encode(segment, HIGH, LOW);
        }
        running.clear();
        hideAllBut(copied, false);
        spare.restart("b", 28);
        LiveChannel next = publisher(spare, false);
        for (int segment = 0; segment < 5; segment++) {
            spare.segment(segment, HIGH, LOW);
            pass(SEGMENT_MS);
        }
        spare.end(HIGH, LOW);
        pass(10_000);
        assertThat(states).containsEntry(next, State.ENDED);

        cluster.isOutOfSight = null;
        assertThat(next.hasPastToJoin()).isTrue();
        pass(10_000);

        assertThat(states).containsEntry(next, State.ENDED);
        assertThat(contents()).containsSubsequence(made("a", 0, 14)).endsWith("b 900 4");
    }

    @ParameterizedTest
    @ValueSource(strings = {"top.m3u8", "top.mpd"})
    void theMomentsBeforeEachOfTwoLeapsAreJoined(String manifest) throws Exception {
        entry = manifest;
        List<String> all = new ArrayList<>();
        Set<Long> away = new HashSet<>();
        for (int run = 0; run < 3; run++) {
            encoder = new ScriptedEncoder(folder.resolve("run" + run), "");
            encoder.restart("r" + run, 20 * run);
            encoder.ladder(HIGH, LOW);
            encoder.window = 1000;
            encoder.isEvent = true;
            running.clear();
            air(6);
            Set<Long> copied = Set.copyOf(cluster.stored.keySet());
            for (int segment = 6; segment < 10; segment++) {
                encode(segment, HIGH, LOW);
            }
            all.addAll(made("r" + run, 0, 10));
            cluster.stored.keySet().stream()
                    .filter(key -> !copied.contains(key))
                    .forEach(away::add);
            cluster.isOutOfSight = run < 2 ? Set.copyOf(away)::contains : null;
        }
        for (int segment = 10; segment < 25; segment++) {
            encode(segment, HIGH, LOW);
        }

        assertThat(contents()).containsSubsequence(all);
    }

    @ParameterizedTest
    @CsvSource({"top.m3u8,-1", "top.m3u8,0", "top.m3u8,1", "top.mpd,-1", "top.mpd,0", "top.mpd,1"})
    void andThoseBeforeALeapWhileAWholePastIsAwaited(String manifest, int lastToReturn) throws Exception {
        entry = manifest;
        air(6);
        running.clear();
        hideAllBut(Set.of(), false);
        encoder = spare;
        encoder.restart("b", 12);
        air(6);
        Set<Long> copied = Set.copyOf(cluster.stored.keySet());
        for (int segment = 6; segment < 10; segment++) {
            encode(segment, HIGH, LOW);
        }
        running.clear();
        cluster.isOutOfSight =
                key -> SegmentKey.title(key) == 0 || (SegmentKey.title(key) == 1 && !copied.contains(key));
        encoder = new ScriptedEncoder(folder.resolve("c"), "");
        encoder.restart("c", 32);
        encoder.ladder(HIGH, LOW);
        encoder.window = 1000;
        encoder.isEvent = true;
        air(4);

        LongPredicate wasAway = cluster.isOutOfSight;
        cluster.isOutOfSight = lastToReturn < 0 ? null : wasAway.and(key -> SegmentKey.title(key) == lastToReturn);
        for (int segment = 4; segment < 30; segment++) {
            encode(segment, HIGH, LOW);
        }
        if (lastToReturn == 1) {
            int edition = cluster.current("tv").id();
            assertThat(newestIndex(edition).keys(edition))
                    .as("the whole past does not wait")
                    .contains(SegmentKey.of(0, TrackLayout.FIRST_MEDIA_TRACK, 5));
        }
        cluster.isOutOfSight = null;
        for (int segment = 30; segment < 45; segment++) {
            encode(segment, HIGH, LOW);
        }

        assertThat(contents())
                .isEqualTo(Stream.of(made("a", 0, 6), made("b", 0, 10), made("c", 0, 45))
                        .flatMap(List::stream)
                        .toList());
    }

    /** It costs nothing if the encoder still has them. */
    @ParameterizedTest
    @CsvSource({
        "top.m3u8,text,true",
        "top.m3u8,text,false",
        "top.m3u8,files,false",
        "top.mpd,files,true",
        "top.mpd,files,false"
    })
    void aPageThatIsLostAfterTheEndCostsOnlyItsOwnSegments(String manifest, String kind, boolean encoderHasAll)
            throws Exception {
        entry = manifest;
        ScopedValue.where(PageSizes.BOUND, SMALL).call(() -> {
            air(60);
            encoder.end(HIGH, LOW);
            pass(10_000);
            running.clear();
            cluster.stored.remove(pageOfMoment(kind, 30));
            if (!encoderHasAll) {
                encoder.window = 5;
                encoder.isEvent = false;
                encoder.end(HIGH, LOW);
            }

            LiveChannel rerun = publisher(encoder, false);
            assertThatNoException().isThrownBy(() -> pass(60_000));
            assertThat(states).containsEntry(rerun, State.ENDED);
            return null;
        });

        assertThat(contents())
                .containsAll(made("a", 0, encoderHasAll ? 60 : 15))
                .containsAll(made("a", 45, 60));
    }

    @ParameterizedTest
    @CsvSource({
        "true,running,40",
        "true,plain,40",
        "true,standby,40",
        "true,running,3",
        "false,running,40",
        "false,plain,40",
        "false,standby,40"
    })
    void anEventKeepsItsPastAsALonePlaylistBecomesALadderOrTheReverse(boolean wasLone, String who, int more)
            throws Exception {
        publisher(encoder, false);
        for (int segment = 0; segment < 6; segment++) {
            encodeAs(wasLone, segment);
        }
        if (!who.equals("running")) {
            running.clear();
        }
        encoder.restart("b", 12);
        for (int segment = 0; segment < more; segment++) {
            encodeAs(!wasLone, segment);
            if (running.isEmpty()) {
                publisher(encoder, who.equals("standby"));
            }
        }
        if (wasLone) {
            encoder.end(HIGH, LOW);
        } else {
            encoder.write("top.m3u8", Files.readString(encoder.folder.resolve("top.m3u8")) + "#EXT-X-ENDLIST\n");
        }
        pass(20_000);

        assertThat(states).containsEntry(running.getFirst(), State.ENDED);
        for (String path : wasLone ? List.of("900.m3u8", "300.m3u8") : List.of("top.m3u8")) {
            List<String> contents = new ArrayList<>();
            for (var segment : PublishedNames.read(path, FollowingPlayer.get(cluster, path))
                    .items()) {
                if (segment.line().isUri()) {
                    contents.add(FollowingPlayer.get(cluster, segment.line().text()));
                }
            }
            assertThat(contents)
                    .startsWith(made("a", 0, 6).toArray(String[]::new))
                    .hasSize(6 + more);
            assertThat(contents.subList(6, contents.size()))
                    .allMatch(one -> one.startsWith("b "))
                    .doesNotHaveDuplicates();
        }
    }

    private void encodeAs(boolean isLone, int segment) throws IOException {
        if (isLone) {
            encoder.segment(segment, HIGH);
            Files.move(encoder.folder.resolve("900.m3u8"), encoder.folder.resolve("top.m3u8"), REPLACE_EXISTING);
        } else {
            encoder.segment(segment, HIGH, LOW);
            encoder.ladder(HIGH, LOW);
        }
        pass(SEGMENT_MS);
    }

    @Test
    void whatOnlyAnAbsentOriginsIndexNamesIsNotTrimmedMeanwhile() throws Exception {
        air(6);
        running.clear();
        moveAside();
        hideAllBut(Set.copyOf(cluster.stored.keySet()), false);
        long page = SegmentKey.of(0, TrackLayout.ASSET_TRACK, 0);
        cluster.stored.put(page, new byte[1]);

        publisher(spare, false);
        for (int segment = 0; segment < 20; segment++) {
            spare.segment(segment, HIGH, LOW);
            pass(SEGMENT_MS);
        }

        assertThat(cluster.stored).containsKey(page);
    }

    @Test
    void aDamagedLastIndexCostsOnlyWhatItAloneListed() throws Exception {
        air(10);
        running.clear();
        long last = cluster.newest(0).get(TrackLayout.INDEX_TRACK);
        cluster.isDamaged = key -> key == last;

        publisher(spare, false);
        for (int segment = 0; segment < 20; segment++) {
            spare.segment(segment, HIGH, LOW);
            pass(SEGMENT_MS);
        }

        assertThat(contents()).containsSubsequence(made("a", 0, 9)).endsWith("b 900 19");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEncoderThatLackedALostSegmentIsAskedAgain(boolean ends) throws Exception {
        air(50);
        cluster.stored.remove(SegmentKey.of(0, TrackLayout.FIRST_MEDIA_TRACK, 1));
        Files.delete(encoder.folder.resolve("900-1.m4s"));
        pass(25_000);
        encoder.write("900-1.m4s", "a 900 1");

        if (ends) {
            encoder.end(HIGH, LOW);
        }
        pass(ends ? 5_000 : 60_000);

        assertThat(contents()).isEqualTo(made("a", 0, 50));
    }

    @Test
    void aRerunFillsAGapWhoseBytesTheRecordingHasElsewhere() throws Exception {
        publisher(encoder, false);
        for (int segment = 0; segment < 8; segment++) {
            encoder.segment(segment, HIGH, LOW);
            Files.deleteIfExists(encoder.folder.resolve("900-3.m4s"));
            pass(SEGMENT_MS);
        }
        encoder.end(HIGH, LOW);
        pass(20_000);
        encoder.write("900-3.m4s", "a 900 1");

        publisher(encoder, false);
        pass(30_000);

        assertThat(contents()).hasSize(8).element(3).isEqualTo("a 900 1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"top.m3u8", "top.mpd"})
    void aRungThatControlNeverHeardOfIsInTheEditionThatHasItsSegments(String manifest) throws Exception {
        entry = manifest;
        encoder.ladder(HIGH);
        publisher(encoder, false);
        encode(0, HIGH);
        var listed = cluster.current("tv");
        encoder.restart("a2", 2);
        encoder.ladder(HIGH, LOW);
        for (int segment = 0; segment < 3; segment++) {
            encode(segment, HIGH, LOW);
        }
        running.clear();
        cluster.list(listed);

        publisher(encoder, false);
        encode(3, HIGH, LOW);

        int edition = cluster.current("tv").id();
        assertThat(newestIndex(edition).keys(edition))
                .anyMatch(key -> SegmentKey.title(key) == 0 && SegmentKey.track(key) == 3)
                .allMatch(key -> SegmentKey.track(key)
                        < cluster.editions.get(SegmentKey.title(key)).tracks().size());
    }

    /** The first encoder is shut down after its publisher, with one more segment and an end. Gives the keys that were stored by then. */
    private Set<Long> letTheSpareFinish() throws IOException {
        LiveChannel first = running.isEmpty() ? publisher(encoder, false) : running.getFirst();
        Set<Long> early = Set.of();
        for (int segment = 0; segment < 12; segment++) {
            if (segment == 1) {
                publisher(spare, true);
            } else if (segment == 5) {
                running.remove(first);
                early = Set.copyOf(cluster.stored.keySet());
            }
            if (segment <= 5) {
                encoder.segment(segment, HIGH, LOW);
            }
            spare.segment(segment, HIGH, LOW);
            pass(SEGMENT_MS);
        }
        encoder.end(HIGH, LOW);
        spare.end(HIGH, LOW);
        pass(10_000);
        assertThat(states).containsEntry(running.getFirst(), State.ENDED);
        running.clear();
        return early;
    }

    private void stopTheSpareAt(int stoppedS) throws IOException {
        spare.segment(0, HIGH, LOW);
        spare.end(HIGH, LOW);
        for (String file : List.of("900-0.m4s", "300-0.m4s")) {
            Files.setLastModifiedTime(spare.folder.resolve(file), FileTime.from(START.plusSeconds(stoppedS)));
        }
    }

    private void hideAllBut(Set<Long> oldDisk, boolean controlKnowsTheEnd) {
        cluster.isOutOfSight = key -> SegmentKey.title(key) == 0 && !oldDisk.contains(key);
        if (controlKnowsTheEnd) {
            cluster.ended.add(0);
        }
    }

    /** As a publisher places the segments of an encoder whose numbers are used. */
    private void moveAside() throws IOException {
        TitleIndex index = index();
        var files = new HashMap<>(index.files());
        files.replaceAll((_, pieces) -> pieces.stream()
                .map(piece -> {
                    if (piece.inline() != null || piece.sequence() == 0) {
                        return piece;
                    }
                    int place = 100 * piece.track() + piece.sequence();
                    byte[] content = cluster.stored.get(piece.key(0));
                    cluster.stored.put(SegmentKey.of(0, TrackLayout.ASSET_TRACK, place), content);
                    return Piece.of(0, content, TrackLayout.ASSET_TRACK, place, false);
                })
                .toList());
        cluster.stored.put(
                SegmentKey.of(0, TrackLayout.INDEX_TRACK, 1000),
                index.with(index.playlists(), files, index.notes(), index.pages())
                        .toBytes());
    }

    /** The key of the page that lists the top rung's segment, or its file. */
    private long pageOfMoment(String kind, int moment) throws IOException {
        String name = entry.endsWith("mpd") ? "hearthcast-live/0/2/" + 2 * moment + ".m4s" : "900-" + moment + ".m4s";
        for (var page : index().pages().pieces().toList()) {
            TitleIndex content = TitleIndex.fromBytes(cluster.stored.get(page.key(0)));
            if (kind.equals("text")
                    ? content.entry().contains(name)
                    : content.files().containsKey(name)) {
                return page.key(0);
            }
        }
        throw new AssertionError(name + " is in no page");
    }

    private TitleIndex newestIndex(int edition) throws IOException {
        return TitleIndex.fromBytes(cluster.stored.get(cluster.newest(edition).get(TrackLayout.INDEX_TRACK)));
    }

    private void air(int segments) throws IOException {
        publisher(encoder, false);
        for (int segment = 0; segment < segments; segment++) {
            encode(segment, HIGH, LOW);
        }
    }

    private LiveChannel publisher(ScriptedEncoder source, boolean standby) {
        Input input = new Input(source.manifests(entry), SourceAccess.NONE);
        running.add(new LiveChannel(cluster, "tv", input, 3000, standby, env, notices::add));
        return running.getLast();
    }

    /** Passes time in which a publisher may have to try again. */
    private void outlast(long ms) {
        for (long untilMs = nowMs + ms; nowMs < untilMs; ) {
            if (catchThrowableOfType(IOException.class, () -> pass(STEP_MS)) != null) {
                nowMs += STEP_MS;
            }
        }
    }

    /** What a player gets of the top rung that tunes in now. */
    private List<String> contents() throws Exception {
        List<String> contents = new ArrayList<>();
        for (String url : entry.endsWith("mpd")
                ? new FollowingPlayer(cluster, entry).reload().values()
                : listed().filter(one -> !one.gap())
                        .map(one -> one.line().text())
                        .toList()) {
            contents.add(FollowingPlayer.get(cluster, url));
        }
        return contents;
    }

    private Stream<Playlist.Item> listed() throws Exception {
        return PublishedNames.read("900.m3u8", FollowingPlayer.get(cluster, "900.m3u8")).items().stream()
                .filter(one -> one.line().isUri());
    }

    private static List<String> made(String run, int from, int until) {
        return IntStream.range(from, until).mapToObj(n -> run + " 900 " + n).toList();
    }
}
