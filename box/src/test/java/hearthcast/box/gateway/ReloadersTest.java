package hearthcast.box.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.box.gateway.OpenTitles.Found;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A television reloads programme 1 at its bare URL, and programme 2 follows. */
class ReloadersTest {
    private static final Found RUNNING = new Found.Text(Document.of("#EXTM3U\n#EXTINF:2,\n0.ts\n"), "");

    private long nowNs;
    private Reloaders reloaders = new Reloaders(null, () -> nowNs);

    @Test
    void oneThatHasLongBeenAwayStartsAfresh() {
        reloaders.onFound(from("tv"), programme(1), "", RUNNING);
        pass(35);
        assertThat(recalled("tv")).isEqualTo("1");
        assertThat(recalled("phone")).isEmpty();
        pass(2);
        assertThat(recalled("tv")).isEmpty();
    }

    @Test
    void aProgrammeThatHasGoneOutlastsRetriesButNotAScriptThatKeepsAsking() {
        reloaders.onFound(from("tv"), programme(1), "", RUNNING);
        for (int retry = 0; retry < 3; retry++) {
            assertThat(recalled("tv")).isEqualTo("1");
            reloaders.onGone(from("tv"));
            reloaders.onFound(from("tv"), programme(1), "", new Found.Nothing(""));
            pass(2);
        }
        assertThat(recalled("tv")).isEmpty();
    }

    @Test
    void itIsRememberedThroughARestartUnlessItHadLeft(@TempDir Path dir) throws Exception {
        Path file = Files.writeString(dir.resolve("players.json"), "[{\"damaged");
        reloaders = new Reloaders(file, () -> nowNs);
        reloaders.onFound(from("tv"), programme(1), "", RUNNING);
        reloaders.close();
        pass(60);

        reloaders = new Reloaders(file, () -> nowNs);
        assertThat(recalled("tv")).isEqualTo("1");
        pass(60);
        reloaders.close();

        reloaders = new Reloaders(file, () -> nowNs);
        assertThat(recalled("tv")).isEmpty();
    }

    @Test
    void itIsForgottenIfItsBoxStartsLongAfterItWasLastSeen(@TempDir Path dir) throws Exception {
        Path file = dir.resolve("players.json");
        FileTime longAgo = FileTime.from(Instant.now().minusSeconds(600));
        Reloaders before = new Reloaders(file, () -> nowNs);
        before.onFound(from("tv"), programme(1), "", RUNNING);
        before.close();
        Files.setLastModifiedTime(file, longAgo);

        reloaders = new Reloaders(file, () -> nowNs);
        assertThat(recalled("tv")).isEmpty();

        for (int reload = 0; reload < 4; reload++) {
            pass(20);
            before.onFound(from("tv"), programme(1), "", RUNNING);
        }
        before.close();
        reloaders = new Reloaders(file, () -> nowNs);
        assertThat(recalled("tv")).as("had it gone on watching").isEqualTo("1");
    }

    @Test
    void anMpdsPlayerGetsAPastThatGrowsInItsEditionButNotOneThatALaterEditionMayHaveFilled(@TempDir Path dir) {
        Found mpd = new Found.Text(Document.of("<MPD type=\"dynamic\"></MPD>"), "");
        Title later = edition(1, 1);
        reloaders = new Reloaders(dir.resolve("players.json"), () -> nowNs);
        reloaders.onFound(from("tv"), programme(1), "6", mpd);
        reloaders.onFound(from("tv"), programme(1), "7", mpd);
        restart(dir);
        assertThat(reloaders.recall(from("tv"), programme(1)).target().start()).isEmpty();

        assertThat(reloaders.recall(from("tv"), later).target().start()).isEqualTo("7");
        reloaders.onFound(from("tv"), later, "8", mpd);
        restart(dir);
        assertThat(reloaders.recall(from("tv"), later).target().start()).isEqualTo("7");
    }

    private void restart(Path dir) {
        reloaders.close();
        reloaders = new Reloaders(dir.resolve("players.json"), () -> nowNs);
    }

    @Test
    void aFileWithoutStartsStillHasItsProgrammes(@TempDir Path dir) throws Exception {
        Path file = dir.resolve("players.json");
        reloaders = new Reloaders(file, () -> nowNs);
        reloaders.onFound(from("tv"), programme(1), "7", RUNNING);
        reloaders.close();
        assertThat(Files.readString(file)).contains("\"start\":\"7\",\"freeIn\":-1,");
        Files.writeString(file, Files.readString(file).replace("\"start\":\"7\",\"freeIn\":-1,", ""));

        reloaders = new Reloaders(file, () -> nowNs);
        assertThat(recalled("tv")).isEqualTo("1");
    }

    private String recalled(String address) {
        return reloaders.recall(from(address), programme(2)).target().programme();
    }

    private void pass(int seconds) {
        nowNs += Duration.ofSeconds(seconds).toNanos();
    }

    private static Request from(String address) {
        var head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/live/live.m3u8");
        return Request.of(head, address, 0, System.nanoTime());
    }

    private static Title programme(long id) {
        return edition(0, id);
    }

    private static Title edition(int edition, long id) {
        return new Title(edition, "live", List.of(new Track(8, 2_000, 2_000, 0, Track.NONE)), true, 0, 0)
                .withProgramme(id);
    }
}
