package hearthcast.box.playback;

import static hearthcast.server.source.Cdn.media;
import static hearthcast.server.source.Cdn.ok;
import static hearthcast.server.source.Cdn.status;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.server.publish.Edition;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A fetched package's key gets another URL while it is published. What that URL looks like must not matter. */
class KeyChangesTest extends PackageStage {
    private final AtomicInteger lists = new AtomicInteger();

    KeyChangesTest() throws IOException {}

    @ParameterizedTest
    @ValueSource(
            strings = {
                "k?id=",
                "k?kid=9f3b7c1e5a2d48e",
                "k?k=123e4567-e89b-12d3-a456-42661417400",
                "123e4567-e89b-12d3-a456-42661417400",
                "film_key_v",
                "keys/9f3b7c1e5a2d48e",
                "k?at=170000000"
            })
    void aPackageThatIsEncryptedAnewBeforeAnySizeIsAskedForGetsItsNewPlaylist(String key) throws Exception {
        cdn.script = ask -> ok(
                ask.name().equals("a.ts")
                        ? media("under 2")
                        : keyed(key + Math.min(2, lists.incrementAndGet()), "a.ts"),
                "ETag: same");
        publish(edition("/v.m3u8"));

        assertThat(cluster.text("show/v.m3u8")).contains("https://keys.invalid/" + key + "2\"");
        assertThat(played("v.m3u8")).containsExactly(media("under 2"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"session/123e4567-e89b-12d3-a456-42661417400N/k1", "aN%2BZq%3D/k1", "k?id=N"})
    void anUnchangedPackageIsPublishedWhateverItsKeysUrlBecomes(String key) throws Exception {
        AtomicInteger minute = new AtomicInteger();
        cdn.script = ask -> ok(
                ask.name().equals("a.ts") ? media("video") : keyed(key.replace("N", minute.toString()), "a.ts"),
                "ETag: same");
        Edition edition = edition("/v.m3u8");
        minute.incrementAndGet();
        publish(edition);

        assertThat(played("v.m3u8")).containsExactly(media("video"));
    }

    @Test
    void aPackageThatIsEncryptedAnewJustAfterItsSecondReadingIsRefused() {
        cdn.script = ask -> ask.name().equals("a.ts")
                ? ok(media(lists.get() < 2 ? "under 1" : "under 2"))
                : ok(keyed(lists.incrementAndGet() < 3 ? "1?at=" + lists : "2", "a.ts"));

        assertThatThrownBy(() -> publish(edition("/v.m3u8"))).hasMessageContaining("changed while");
    }

    @Test
    void aSecondSessionsFilesKeepTheirNames() throws Exception {
        cdn.script = ask -> !ask.name().equals("a.ts")
                ? ok(keyed("k" + lists.incrementAndGet(), "a.ts?sig=" + lists))
                : ask.query().equals("sig=" + lists) ? ok(media("video"), "ETag: same") : status(403);
        publish(edition("/v.m3u8"));

        assertThat(listed("v.m3u8")).containsExactly("a.ts");
        assertThat(played("v.m3u8")).containsExactly(media("video"));
    }

    @Test
    void aPlaylistsUrlMayWorkOnlyOnce() throws Exception {
        cdn.script = ask -> ask.name().equals("a.ts")
                ? ok(media("video"))
                : lists.incrementAndGet() == 1 ? ok(keyed("1", "a.ts")) : status(403);
        publish(edition("/v.m3u8"));

        assertThat(played("v.m3u8")).containsExactly(media("video"));
    }

    @Test
    @ExpectedToFail(value = "that is just what a new stamp looks like", withExceptions = AssertionError.class)
    void aPackageWhosePlaylistIsReplacedLongAfterItsSegmentsIsRefused() {
        AtomicInteger key = new AtomicInteger(1);
        cdn.script = ask -> ok(ask.name().equals("a.ts") ? media("under 2") : keyed("k" + key, "a.ts"), "ETag: same");
        Edition edition = edition("/v.m3u8");
        key.set(2);

        assertThatThrownBy(() -> publish(edition)).hasMessageContaining("changed while");
    }

    @Test
    @ExpectedToFail(value = "any second reading with other keys is adopted", withExceptions = AssertionError.class)
    void aPackageWhosePlaylistIsReplacedBeforeItsSegmentsIsRefused() {
        cdn.script = ask -> ok(
                ask.name().equals("a.ts")
                        ? media("under 1")
                        : playlist(
                                "#EXT-X-KEY:METHOD=AES-128,URI=\"https://keys.invalid/k%1$d\",IV=0x%1$032d\n"
                                        .formatted(Math.min(2, lists.incrementAndGet())),
                                "a.ts"),
                "ETag: same");

        assertThatThrownBy(() -> publish(edition("/v.m3u8"))).hasMessageContaining("changed while");
    }

    @Test
    @ExpectedToFail(value = "any second reading with other keys is adopted", withExceptions = AssertionError.class)
    void aSlateThatFollowsAPlaylistsOnlyReadingIsNotPublished() throws Exception {
        cdn.script = ask -> ask.name().endsWith(".ts")
                ? ok(media(ask.name()), "ETag: same")
                : ok(lists.incrementAndGet() == 1 ? keyed("1", "a.ts") : playlist("", "slate.ts"));
        publish(edition("/v.m3u8"));

        assertThat(played("v.m3u8")).containsExactly(media("a.ts"));
    }

    private static String keyed(String key, String segment) {
        return playlist("#EXT-X-KEY:METHOD=AES-128,URI=\"https://keys.invalid/" + key + "\"\n", segment);
    }
}
