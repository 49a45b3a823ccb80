package hearthcast.box.playback;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.index.FallbackUrl;
import hearthcast.origin.source.SourceAccess;
import hearthcast.publisher.channel.LiveChannel;
import hearthcast.publisher.channel.LiveChannel.State;
import hearthcast.publisher.live.LiveEnv;
import hearthcast.publisher.read.Input;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An encoder's folder, names and kind of playlist change under its publisher. */
class LiveChangesTest extends ChannelStage {
    @Test
    void aNameThatHasLeftTheWindowDoesNotGiveTheNextRunsBytes() throws Exception {
        encoder.segment(0, HIGH, LOW);
        start(encoder, "top.m3u8", false);
        for (int segment = 0; segment < 20; segment++) {
            encode(segment, HIGH, LOW);
        }
        encoder.restart("b", 40);
        for (int segment = 0; segment < 50; segment++) {
            encode(segment, HIGH, LOW);
        }

        assertThat(cluster.text("tv/900-1.m4s?hearthcast-version=1")).isEqualTo("b 900 1");
        assertThat(cluster.send("GET", "tv/900-1.m4s").statusCode()).isEqualTo(404);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNameThatWasForgottenLongAgoDoesNotGiveTheNextRunsBytes(boolean isTakenOver) throws Exception {
        LiveChannel first = start(encoder, "top.m3u8", false);
        start(encoder, "top.m3u8", true);
        for (int segment = 0; segment < 80; segment++) {
            encode(segment, HIGH, LOW);
            if (isTakenOver && segment == 75) {
                running.remove(first);
            }
        }
        assertThat(text("900.m3u8")).contains("900-79.m4s").doesNotContain("hearthcast-version");

        encoder.restart("b", 160);
        for (int segment = 0; segment < 70; segment++) {
            encode(segment, HIGH, LOW);
            assertThat(index().files()).doesNotContainKey("900-1.m4s");
        }

        assertThat(cluster.text("tv/900-30.m4s?hearthcast-version=1")).isEqualTo("b 900 30");
        assertThat(cluster.send("GET", "tv/900-init.mp4").statusCode()).isEqualTo(404);
    }

    @ParameterizedTest
    @ValueSource(strings = {"counted", "random", "ranges"})
    void noUriComesTwiceFromAnEncoderWhoseNamesWrapAround(String names) throws Exception {
        int round = names.equals("random") ? 340 : 70;
        start(encoder, "v.m3u8", false);
        List<String> entries = new ArrayList<>();
        List<String> had = new ArrayList<>();
        for (int segment = 0; segment < 3 * round; segment++) {
            int place = segment % round;
            String name = switch (names) {
                case "counted" -> place + ".m4s";
                case "random" -> UUID.nameUUIDFromBytes(Integer.toString(place).getBytes(UTF_8)) + ".m4s";
                default -> "all.m4s";
            };
            int offset = names.equals("ranges") ? 8 * place : 0;
            try (var file = new RandomAccessFile(encoder.folder.resolve(name).toFile(), "rw")) {
                file.seek(offset);
                file.writeBytes("a %6d".formatted(segment));
            }
            entries.add("#EXTINF:2,\n#EXT-X-BYTERANGE:8@%d\n%s\n".formatted(offset, name));
            int first = Math.max(0, segment - 3);
            encoder.write(
                    "v.m3u8",
                    "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:" + first + "\n"
                            + String.join("", entries.subList(first, segment + 1)));
            pass(ScriptedEncoder.SEGMENT_MS);
            had.add(text("v.m3u8").substring(text("v.m3u8").lastIndexOf("#EXT-X-BYTERANGE")));
        }

        assertThat(had).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFolderThatTheEncoderHasYetToMakeIsWaitedFor(boolean standby) throws Exception {
        Files.delete(encoder.folder.resolve("top.m3u8"));
        Files.delete(encoder.folder);
        LiveChannel channel = start(encoder, "top.m3u8", standby);
        pass(10_000);
        writeLadder();
        for (int segment = 0; segment < 4; segment++) {
            encode(segment, HIGH, LOW);
        }

        assertThat(states).containsEntry(channel, State.PUBLISHING);
        assertThat(cluster.text("tv/900-3.m4s")).isEqualTo("a 900 3");
    }

    @Test
    void aNameWithAVersionGoesToTheFallbackUnlessItIsKnownToHaveAnotherContent() throws Exception {
        start(encoder, "900.m3u8", false);
        cluster.fallbacks.put(0, FallbackUrl.parse("https://cdn.example/tv/"));
        for (int segment = 0; segment < 160; segment++) {
            encoder.restart(segment < 80 ? "a" : "b", 0);
            encode(segment % 80, HIGH);
        }
        encoder.restart("c", 0);
        encoder.window = 1;
        encode(70, HIGH);
        String again = cluster.text("tv/900.m3u8").replaceAll("(?s).*\n(900-79.m4s\\S+).*", "$1");

        cluster.isCutOff = true;

        assertThat(again).startsWith("900-79.m4s?hearthcast-version=");
        assertThat(cluster.get("tv/" + again).headers().firstValue("Location"))
                .contains("https://cdn.example/tv/900-79.m4s");
        assertThat(index().files().keySet())
                .filteredOn(name -> name.startsWith("900-70.m4s"))
                .extracting(name -> cluster.get("tv/" + name.replace("//", "?hearthcast-version="))
                        .statusCode())
                .containsExactly(503, 503);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNameThatIsListedBeforeItsFileIsReplacedDoesNotGiveTheLastRunsBytes(boolean publisherRestarts)
            throws Exception {
        start(encoder, "900.m3u8", false);
        for (int segment = 0; segment < 6; segment++) {
            encode(segment, HIGH);
        }
        if (publisherRestarts) {
            running.clear();
            start(encoder, "900.m3u8", false);
        }

        StringBuilder playlist = new StringBuilder("#EXTM3U\n#EXT-X-TARGETDURATION:2\n");
        for (int segment = 0; segment < 6; segment++) {
            String name = "900-" + segment + ".m4s";
            encoder.write(
                    "900.m3u8", playlist.append("#EXTINF:2,\n" + name + "\n").toString());
            pass(STEP_MS);
            encoder.write(name, "b 900 " + segment);
            pass(ScriptedEncoder.SEGMENT_MS);

            assertThat(cluster.text(
                            "tv/" + cluster.text("tv/900.m3u8").lines().toList().getLast()))
                    .isEqualTo("b 900 " + segment);
            assertThat(cluster.stored.values())
                    .filteredOn(bytes -> new String(bytes, UTF_8).startsWith("a 900"))
                    .hasSize(6);
        }
    }

    @Test
    void twoDiscontinuityTagsOnOneSegmentCountOnceFromTheStart() throws Exception {
        encoder.write("0.ts", "pictures");
        encoder.write(
                "v.m3u8",
                "#EXTM3U\n#EXT-X-TARGETDURATION:2\n" + "#EXT-X-DISCONTINUITY\n".repeat(2) + "#EXTINF:2,\n0.ts\n");
        start(encoder, "v.m3u8", false);
        pass(STEP_MS);

        assertThat(text("v.m3u8")).containsOnlyOnce("#EXT-X-DISCONTINUITY\n");
    }

    @Test
    void thePastOfAnEventInOneGrowingFileIsFilledIn() throws Exception {
        Path file = Files.writeString(encoder.folder.resolve("all.m4s"), "pictures".repeat(200));
        StringBuilder playlist = new StringBuilder("#EXTM3U\n#EXT-X-TARGETDURATION:2\n");
        for (int segment = 0; segment < 200; segment++) {
            playlist.append("#EXTINF:2,\n#EXT-X-BYTERANGE:8@" + 8 * segment + "\nall.m4s\n");
        }
        encoder.write("v.m3u8", playlist.toString());
        start(encoder, "v.m3u8", false);
        pass(STEP_MS);

        Files.writeString(file, "pictures", StandardOpenOption.APPEND);
        Files.setLastModifiedTime(file, FileTime.from(Instant.now().plusSeconds(2)));
        pass(10_000);

        assertThat(text("v.m3u8")).contains("8@0\n").doesNotContain("#EXT-X-GAP");
    }

    @Test
    void aMediaPlaylistThatBecomesATopPlaylistIsFollowed() throws Exception {
        encoder.segment(0, HIGH);
        start(encoder, "900.m3u8", false);
        encode(1, HIGH);
        Files.writeString(encoder.folder.resolve("900.m3u8"), "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=1\n300.m3u8\n");
        for (int segment = 0; segment < 6; segment++) {
            encode(segment, LOW);
            assertThat(text("900.m3u8")).containsAnyOf("900-1.m4s", "300.m3u8");
        }
        awaitText("900.m3u8", "300.m3u8");

        assertThat(text("900.m3u8")).contains("300.m3u8");
        assertThat(text("300.m3u8")).contains("300-5.m4s");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSlateInPlaceOfTheTopPlaylistIsWaitedOut(boolean hasEnd) throws Exception {
        LiveChannel channel = start(encoder, "top.m3u8", false);
        encode(0, HIGH, LOW);
        encode(1, HIGH, LOW);
        for (int segment = 0; segment < 20; segment++) {
            encoder.segment(segment, 500);
            String slate = Files.readString(encoder.folder.resolve("500.m3u8"));
            Files.writeString(encoder.folder.resolve("top.m3u8"), hasEnd ? slate + "#EXT-X-ENDLIST\n" : slate);
            pass(ScriptedEncoder.SEGMENT_MS);
        }
        assertThat(text("top.m3u8")).contains("900.m3u8");
        assertThat(text("900.m3u8")).contains("900-1.m4s").doesNotContain("ENDLIST");

        writeLadder();
        for (int segment = 2; segment < 6; segment++) {
            encode(segment, HIGH, LOW);
        }
        assertThat(states).containsEntry(channel, State.PUBLISHING);
        assertThat(text("900.m3u8")).contains("900-5.m4s");
    }

    @Test
    void aTopPlaylistThatBecomesAMediaPlaylistIsFollowedOnceItsVariantsHaveStopped() throws Exception {
        startWithoutThreads();
        encode(0, HIGH, LOW);
        for (int segment = 1; segment < 12; segment++) {
            encoder.segment(segment, segment < 6 ? new int[] {HIGH, LOW, 500} : new int[] {500});
            Files.copy(
                    encoder.folder.resolve("500.m3u8"),
                    encoder.folder.resolve("top.m3u8"),
                    REPLACE_EXISTING,
                    COPY_ATTRIBUTES);
            pass(ScriptedEncoder.SEGMENT_MS);
            assertThat(text("top.m3u8"))
                    .containsAnyOf("900.m3u8", segment < 6 ? "900.m3u8" : "500-" + segment + ".m4s");
        }

        assertThat(text("top.m3u8")).contains("500-11.m4s");
    }

    @Test
    void anEncoderThatRestartsWithOneRenditionIsFollowedAfterAMinuteAndBackAgain() throws Exception {
        startWithoutThreads();
        for (int segment = 0; segment < 100; segment++) {
            if (segment % 50 < 10) {
                encoder.ladder(HIGH, LOW);
                encoder.segment(segment, HIGH, LOW);
            } else {
                encoder.segment(segment, 500);
                encoder.write("top.m3u8", Files.readString(encoder.folder.resolve("500.m3u8")));
            }
            pass(ScriptedEncoder.SEGMENT_MS);
        }

        assertThat(text("top.m3u8")).contains("500-99.m4s");
        assertThat(text("900.m3u8")).contains("900-59.m4s");
        assertThat(track(4)).containsValues("a 500 49", "a 500 99");
    }

    @Test
    void aWindowOfGapsThatIsThenReadEmptyEndsNothing() throws Exception {
        encoder.segment(0, HIGH, LOW);
        start(encoder, "top.m3u8", false);
        Path low = encoder.folder.resolve("300.m3u8");
        Files.writeString(low, "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-GAP\n#EXTINF:2,\nlost.m4s\n");
        for (int segment = 1; segment < 12; segment++) {
            encode(segment, HIGH);
        }
        Files.writeString(low, "#EXTM3U\n#EXT-X-TARGETDURATION:2\n");
        encode(12, HIGH);

        assertThat(text("900.m3u8")).contains("900-12.m4s");
    }

    /** So that a new track is listed at once. */
    private void startWithoutThreads() {
        Input input = new Input(encoder.manifests("top.m3u8"), SourceAccess.NONE);
        LiveEnv env = new LiveEnv(InstantSource.system(), Runnable::run);
        running.add(new LiveChannel(cluster, "tv", input, 3000, false, env, notices::add));
    }
}
