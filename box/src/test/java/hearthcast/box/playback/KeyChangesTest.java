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
import org.junit.jupiter.params.provider.CsvSource;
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
    void aKeyThatChangesOnceJustAsThePackageIsFirstReadRefusesItOnce(String key) throws Exception {
        cdn.script = ask -> ok(
                ask.name().equals("a.ts")
                        ? media("under 2")
                        : keyed(key + Math.min(2, lists.incrementAndGet()), "a.ts"),
                "ETag: same");

        // The segments may as well be the old ones still.
        assertThatThrownBy(() -> publish(edition("/v.m3u8"))).hasMessageContaining("changed while");
        assertThat(cluster.titles).isEmpty();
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
    void aSlateThatFollowsAPlaylistsOnlyReadingIsNotPublished() throws Exception {
        cdn.script = ask -> ask.name().endsWith(".ts")
                ? ok(media(ask.name()), "ETag: same")
                : ok(lists.incrementAndGet() == 1 ? keyed("1", "a.ts") : playlist("", "slate.ts"));
        publish(edition("/v.m3u8"));

        assertThat(played("v.m3u8")).containsExactly(media("a.ts"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"empty", "half-written", "preview", "encrypted slate"})
    void aSecondReadingThatLacksSegmentsIsNotPublished(String second) throws Exception {
        cdn.script = ask -> ask.name().endsWith(".ts")
                ? ok(media(ask.name()), "ETag: same")
                : ok(
                        switch (lists.incrementAndGet() == 2 ? second : "") {
                            case "empty" -> "#EXTM3U\n";
                            case "half-written" -> keyed("k?at=2", "a.ts").replace("#EXT-X-ENDLIST\n", "");
                            case "preview" -> keyed("k?at=2", "a.ts");
                            case "encrypted slate" -> keyed("other", "slate.ts");
                            default -> keyed("k?at=" + lists, "a.ts", "b.ts");
                        });
        publish(edition("/v.m3u8"));

        assertThat(played("v.m3u8")).containsExactly(media("a.ts"), media("b.ts"));
    }

    @Test
    void aShorterFilmThatTakesTheSameNamesBeforeAnySizeIsAskedForIsRefused() {
        cdn.script = ask -> ask.name().endsWith(".ts")
                ? ok(media(ask.name()), "ETag: same")
                : ok(lists.incrementAndGet() == 1 ? keyed("1", "a.ts", "b.ts") : keyed("2", "a.ts"));

        assertThatThrownBy(() -> publish(edition("/v.m3u8"))).hasMessageContaining("changed while");
    }

    @Test
    void aSignedKeyThatChangesBeforeAnySizeIsAskedForIsPublishedWithItsSegments() throws Exception {
        cdn.script = ask -> ask.name().equals("a.ts")
                ? ok(media("under 2"), "ETag: same")
                : ok(keyed(Math.min(2, lists.incrementAndGet()) + "?at=" + lists, "a.ts"));
        publish(edition("/v.m3u8"));

        assertThat(cluster.text("show/v.m3u8")).contains("https://keys.invalid/2?at=");
    }

    @Test
    void aStampInSecondsThatTurnsJustAsThePackageIsFirstReadIsNoChange() throws Exception {
        cdn.script = ask -> ask.name().equals("a.ts")
                ? ok(media("video"), "ETag: same")
                : ok(keyed("k?at=" + (lists.incrementAndGet() == 1 ? 0 : System.currentTimeMillis() / 1000), "a.ts"));
        publish(edition("/v.m3u8"));

        assertThat(played("v.m3u8")).containsExactly(media("video"));
    }

    @Test
    void eachSessionMayHaveItsOwnKeyAndSegments() throws Exception {
        cdn.script = ask -> ask.name().equals("a.ts")
                ? ok(media("under " + ask.query().substring("sig=".length())))
                : ok(keyed("k" + lists.incrementAndGet(), "a.ts?sig=" + lists));
        publish(edition("/v.m3u8"));

        assertThat(cluster.text("show/v.m3u8")).contains("https://keys.invalid/k2\"");
        assertThat(played("v.m3u8")).containsExactly(media("under 2"));
    }

    @Test
    void aNewIvIsAChangeEvenIfTheKeysUrlIsOtherAtEveryReading() {
        cdn.script = ask -> ask.name().equals("a.ts")
                ? ok(media("under 1"), "ETag: same")
                : ok(playlist(
                        "#EXT-X-KEY:METHOD=AES-128,URI=\"https://keys.invalid/k?at=%d\",IV=0x%032d\n"
                                .formatted(lists.incrementAndGet(), Math.min(2, lists.get())),
                        "a.ts"));

        assertThatThrownBy(() -> publish(edition("/v.m3u8"))).hasMessageContaining("changed while");
    }

    @ParameterizedTest
    @CsvSource({"SAMPLE-AES, 600, false", "SAMPLE-AES, 600, true", "AES-128, 0, true"})
    void aPackageThatIsEncryptedAnewJustBeforeItsFirstSegmentIsRefused(String method, int clear, boolean isSigned) {
        AtomicInteger key = new AtomicInteger(1);
        cdn.script = ask -> ok(
                ask.name().equals("a.ts")
                        ? media("c".repeat(clear) + key)
                        : keyed(key + (isSigned ? "?at=" + lists.incrementAndGet() : ""), "a.ts")
                                .replace("AES-128", method));
        Edition edition = edition("/v.m3u8");
        key.set(2);

        assertThatThrownBy(() -> publish(edition)).hasMessageContaining("changed while");
    }

    private static String keyed(String key, String... segments) {
        return playlist("#EXT-X-KEY:METHOD=AES-128,URI=\"https://keys.invalid/" + key + "\"\n", segments);
    }
}
