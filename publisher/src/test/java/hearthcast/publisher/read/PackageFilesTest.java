package hearthcast.publisher.read;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.origin.format.FileRole;
import hearthcast.origin.source.Cdn;
import hearthcast.publisher.live.SegmentGate;
import hearthcast.publisher.read.Reference.Kind;
import hearthcast.publisher.read.Rendition.Segment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PackageFilesTest {
    @Test
    void aLiveFolderIsWhereItsLinkLeadsNowAndAnotherWhereItLedAtFirst(@TempDir Path folder) throws IOException {
        for (String run : List.of("one", "two")) {
            Files.writeString(Files.createDirectory(folder.resolve(run)).resolve("v.m3u8"), run);
        }
        Path link = Files.createSymbolicLink(folder.resolve("current"), Path.of("one"));
        Input input = Input.of(link.resolve("v.m3u8"));
        PackageFiles live = new PackageFiles(input, true);
        PackageFiles finished = new PackageFiles(input, false);
        Files.delete(link);
        Files.createSymbolicLink(link, Path.of("two"));

        assertThat(live.readManifest(live.tops().getFirst()).bytes()).asString().isEqualTo("two");
        assertThat(finished.readManifest(finished.tops().getFirst()).bytes())
                .asString()
                .isEqualTo("one");
    }

    @Test
    void aLiveSourceHasASegmentsTimeForItsAnswer() throws IOException {
        try (Cdn cdn = new Cdn()) {
            cdn.script = _ -> new Cdn.Reply(200, Cdn.media("v"), List.of(), 3500);
            SegmentGate gate = new SegmentGate(
                    new PackageFiles(new Input(List.of(cdn.url("/v.m3u8").toString()), cdn.access()), true));
            Reference file = Reference.whole(Kind.SEGMENT, "a.ts", cdn.url("/a.ts"), "");
            gate.onListed(0, List.of(new Segment(file, 0, 20_000, false)));

            assertThat(gate.read(file, 0, FileRole.SOUND_OR_VIDEO, false).bytes())
                    .hasSize(2);
        }
    }
}
