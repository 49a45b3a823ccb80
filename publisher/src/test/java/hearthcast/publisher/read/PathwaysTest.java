package hearthcast.publisher.read;

import static hearthcast.origin.source.Cdn.ok;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.BadInput;
import hearthcast.origin.source.Cdn;
import hearthcast.publisher.ondemand.Edition;
import hearthcast.publisher.read.Input.Flag;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A top playlist that steers players among an operator's own CDNs. */
class PathwaysTest {
    private static final String STEERING = "#EXT-X-CONTENT-STEERING:SERVER-URI=\"https://steer.example/s\"\n";

    @AutoClose
    private final Cdn cdn = new Cdn();

    PathwaysTest() throws IOException {}

    @Test
    void itIsRefusedWhereSteeringWouldLeadOnlyToTheGateway(@TempDir Path folder) throws IOException {
        String top = serve(STEERING, ",PATHWAY-ID=\"east\"", ",PATHWAY-ID=\"west\"");
        String local = Files.writeString(folder.resolve("top.m3u8"), top).toString();

        for (String manifest : List.of(cdn.url("/top.m3u8").toString(), local)) {
            assertThatThrownBy(() -> new Edition(new Input(List.of(manifest), cdn.access(), Flag.PUBLIC_URLS)))
                    .isInstanceOf(BadInput.class)
                    .hasMessageContainingAll("line 2", "pathways", "east", "west", "--fallback");
        }
    }

    @Test
    void aVariantThatNamesNoPathwayIsOnTheDefaultOne() {
        serve(STEERING, "", ",PATHWAY-ID=\"west\"");

        assertThatThrownBy(() -> new Edition(input(Flag.PUBLIC_URLS))).hasMessageContainingAll("pathways", "west");
    }

    @Test
    void aPrivateSourceLosesItsSteeringWithANotice() {
        serve(STEERING, ",PATHWAY-ID=\"east\"", ",PATHWAY-ID=\"west\"");

        assertThat(new Edition(input()).notices()).anyMatch(notice -> notice.contains("pathways east, west"));
    }

    @Test
    void onePathwayIsPublishedWithoutTheServerThatCouldCloneIt() {
        serve(STEERING, ",PATHWAY-ID=\"east\"", ",PATHWAY-ID=\"east\"");

        assertThat(new Edition(input(Flag.PUBLIC_URLS)).notices())
                .singleElement()
                .asString()
                .contains("EXT-X-CONTENT-STEERING", "--fallback");
        Presentation read =
                new PackageFiles(input(Flag.PUBLIC_URLS), false).readTops().getFirst();
        assertThat(read.texts().values()).noneMatch(text -> text.contains("steer.example"));
    }

    @Test
    void pathwaysWithoutSteeringArePublished() {
        serve("", ",PATHWAY-ID=\"east\"", ",PATHWAY-ID=\"west\"");
        assertThat(new Edition(input(Flag.PUBLIC_URLS)).notices()).isEmpty();
    }

    @Test
    void anOriginStillRenewsTheLinksOfSuchATitle() {
        serve(STEERING, ",PATHWAY-ID=\"east\"", ",PATHWAY-ID=\"west\"");

        Presentation read = new PackageFiles(input(Flag.PUBLIC_URLS, Flag.UNSEEN), false)
                .readTops()
                .getFirst();

        assertThat(read.renditions()).hasSize(2);
    }

    private Input input(Flag... flags) {
        return new Input(List.of(cdn.url("/top.m3u8").toString()), cdn.access(), flags);
    }

    private String serve(String steering, String first, String second) {
        String variant = "#EXT-X-STREAM-INF:BANDWIDTH=8000%s\n%s\n";
        String top = "#EXTM3U\n" + steering + variant.formatted(first, cdn.url("/east/v.m3u8"))
                + variant.formatted(second, cdn.url("/west/v.m3u8"));
        cdn.script = ask -> ok(
                switch (ask.name()) {
                    case "top.m3u8" -> top;
                    case "v.m3u8" -> "#EXTM3U\n#EXTINF:2,\n1.ts\n#EXT-X-ENDLIST\n";
                    default -> Cdn.media("video");
                });
        return top;
    }
}
