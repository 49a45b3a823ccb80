package hearthcast.publisher.parts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.origin.format.FileRole;
import hearthcast.origin.format.Samples;
import hearthcast.origin.source.Cdn;
import hearthcast.origin.source.HttpSource.Stat;
import hearthcast.publisher.parts.PartSource.Made;
import hearthcast.publisher.read.Input;
import hearthcast.publisher.read.Mpd;
import hearthcast.publisher.read.PackageFiles;
import hearthcast.publisher.read.PackageFiles.Content;
import hearthcast.publisher.read.Reference;
import hearthcast.publisher.read.Representation.Slot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ChunkedSegmentTest {
    private static final String MPD = """
            <MPD type='dynamic' availabilityStartTime='2026-01-01T00:00:00Z'><Period><AdaptationSet contentType='video'>
              <SegmentTemplate timescale='100' duration='200' availabilityTimeComplete='false' media='$Time$.m4s'/>
              <Representation id='v' bandwidth='1000'/>
            </AdaptationSet></Period></MPD>
            """;

    @TempDir
    Path folder;

    @AutoClose
    private final Cdn cdn = new Cdn();

    private final List<Made> parts = new ArrayList<>();

    ChunkedSegmentTest() throws IOException {}

    @ParameterizedTest
    @CsvSource({
        "50, 40, 480 520 480 520",
        "4, 500, 500 500 500 500",
        "6, 333, 333 333 333 333 333 333",
        "96, 21, 504 504 483 525",
        "6, 500, 500 500 500 500 500 500 0"
    })
    void aChunkedAnswerIsCutIntoPartsOfAboutHalfASecond(int count, int chunkMs, String partsMs) throws Exception {
        byte[] segment = chunks(0, count, chunkMs);
        cdn.script = _ -> Cdn.chunked(segment);
        PartSource source = fetched();

        long length = source.read(parts::add);

        assertParts(segment, partsMs);
        assertThat(source.next(length).name()).isEqualTo(200 + Math.round(count * chunkMs / 10.0) + ".m4s");
    }

    @Test
    void anAnswerThatEndsEarlyHasNoLastPart() {
        cdn.script = _ -> Cdn.chunked(chunks(0, 3, 500));

        assertThatThrownBy(() -> fetched().read(parts::add)).hasMessageContaining("ended early");
        assertThat(parts).hasSize(3).noneMatch(Made::isLast);
    }

    @Test
    void aSegmentThatComesOnlyWhenItIsWholeHasNoPartsAndOnlyTheFirstIsPassedOver() throws Exception {
        cdn.script = _ -> Cdn.ok(chunks(0, 4, 500));
        append("0.m4s", chunks(0, 4, 500));
        append("200.m4s", chunks(0, 4, 500));

        append("400.m4s", chunks(0, 4, 500));

        for (PartSource first : List.of(fetched(), source(local()))) {
            PartSource second = first.next(first.read(parts::add));
            assertThatThrownBy(() -> second.read(parts::add)).hasMessageContaining("only when they are whole");
        }
        assertThat(parts).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLocalFileIsReadAsItGrowsUntilItIsRenamedOrTheNextBegins(boolean isRenamed) throws Exception {
        String name = isRenamed ? "200.m4s.tmp" : "200.m4s";
        for (String leftOver : List.of(isRenamed ? "200.m4s" : "200.m4s.tmp", "400.m4s")) {
            Files.setLastModifiedTime(append(leftOver, chunks(0, 2, 400)), FileTime.fromMillis(1_000));
        }
        append("0.m4s", chunks(0, 4, 500));
        append(name, chunks(0, 1, 500));

        source(local()).read(part -> {
            parts.add(part);
            if (parts.size() < 4) {
                append(name, chunks(parts.size(), parts.size() + 1, 500));
            }
            if (parts.size() == 3 && isRenamed) {
                Files.move(folder.resolve(name), folder.resolve("200.m4s"), StandardCopyOption.ATOMIC_MOVE);
            } else if (parts.size() == 3) {
                append("400.m4s", new byte[1]);
            }
        });

        assertParts(chunks(0, 4, 500), "500 500 500 500");
    }

    @Test
    void aChunkedAnswerThatIsNoSoundOrPicturesGivesNoPart() {
        cdn.script = _ -> Cdn.chunked("<html>Your token has expired</html>".getBytes(UTF_8));
        assertThatThrownBy(() -> fetched().read(parts::add)).hasMessageContaining(FileRole.SEGMENT.refusal());

        assertThat(parts).isEmpty();
    }

    private void assertParts(byte[] segment, String partsMs) {
        assertThat(parts.stream().map(part -> part.durationUs() / 1_000 + "").collect(Collectors.joining(" ")))
                .isEqualTo(partsMs);
        assertThat(Samples.joined(parts.stream().map(Made::media).toArray(byte[][]::new)))
                .isEqualTo(segment);
        assertThat(parts).filteredOn(Made::isIndependent).containsExactly(parts.getFirst());
        assertThat(parts).filteredOn(Made::isLast).containsExactly(parts.getLast());
    }

    private Path append(String name, byte[] bytes) throws IOException {
        return Files.write(folder.resolve(name), bytes, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }

    private static byte[] chunks(int from, int to, int chunkMs) {
        return Samples.joined(IntStream.range(from, to)
                .mapToObj(place -> Samples.chunk(chunkMs, place == 0))
                .toArray(byte[][]::new));
    }

    private PackageFiles local() {
        return new PackageFiles(new Input(List.of(folder.resolve("v.mpd").toString()), cdn.access()), true);
    }

    private PartSource fetched() {
        return source(new PackageFiles(
                new Input(List.of(cdn.url("/v.mpd").toString()), cdn.access(), Input.Flag.PUBLIC_URLS), true));
    }

    private static PartSource source(PackageFiles files) {
        Reference top = files.tops().getFirst();
        Content content = new Content(MPD.getBytes(UTF_8), new Stat(0, "", 0), top.url());
        Mpd mpd = new Mpd(top.path(), content.bytes(), files.locator(top, content), null);
        return ChunkedSegment.after(new Slot(1, 0, 200, null), mpd.timed().getFirst(), Samples.header(), files);
    }
}
