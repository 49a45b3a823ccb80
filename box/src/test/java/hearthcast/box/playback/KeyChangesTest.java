package hearthcast.box.playback;

import static hearthcast.origin.source.Cdn.media;
import static hearthcast.origin.source.Cdn.ok;
import static hearthcast.origin.source.Cdn.status;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.BadInput;
import hearthcast.publisher.ondemand.Edition;
import hearthcast.publisher.read.Input;
import hearthcast.publisher.read.Input.Flag;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A package's keys, or their URLs, change while it is published. What a URL looks like must not matter. */
class KeyChangesTest extends PackageStage {
    private final AtomicInteger lists = new AtomicInteger();

    KeyChangesTest() throws IOException {}

    @ParameterizedTest
    @ValueSource(strings = {"k", "k?id=", "123e4567-e89b-12d3-a456-42661417400", "k?at=170000000"})
    void aPackageWhosePlaylistIsReplacedLongAfterItsSegmentsIsRefused(String name) throws Exception {
        AtomicInteger key = new AtomicInteger(1);
        cdn.script = ask -> ok(ask.name().equals("a.ts") ? media("under 2") : keyed(name + key, "a.ts"), "ETag: same");
        Edition edition = edition("/v.m3u8");
        key.set(2);

        assertThatThrownBy(() -> publish(edition))
                .isInstanceOf(BadInput.class)
                .hasMessageContainingAll("changed while", "--source-varies");
        assertThat(cluster.titles).isEmpty();
        publish(edition("/v.m3u8"));
        assertThat(cluster.text("show/v.m3u8")).contains("https://keys.invalid/" + name + "2\"");
    }

    @Test
    void soIsOneWhoseIvOrKeyIdChanges() {
        cdn.script = ask -> ok(
                switch (ask.name()) {
                    case "v.m3u8" ->
                        keyed("k", "a.ts").replace("METHOD", "IV=0x0" + lists.incrementAndGet() + ",METHOD");
                    case "m.mpd" -> """
                            <MPD mediaPresentationDuration="PT2S"><Period><AdaptationSet>
                            <ContentProtection cenc:default_KID="%d"/><Representation id="v">
                            <SegmentTemplate duration="2" media="$Number$.m4s"/>
                            </Representation></AdaptationSet></Period></MPD>""".formatted(lists.incrementAndGet());
                    default -> media("under 1");
                },
                "ETag: same");

        assertThatThrownBy(() -> publish(edition("/v.m3u8"))).hasMessageContaining("changed while");
        assertThatThrownBy(() -> publish(edition("/m.mpd"))).hasMessageContaining("changed while");
    }

    @ParameterizedTest
    @CsvSource({"k.key?sig=, true", "k.key?sig=, false", "/keys/1?sig=, true", "/keys/1?sig=, false"})
    void aKeyThatCanBeReadIsComparedWhenItsUrlIsSignedAnew(String uri, boolean isSame) throws Exception {
        cdn.script = ask -> ok(
                switch (ask.name()) {
                    case "v.m3u8" ->
                        playlist(
                                "#EXT-X-KEY:METHOD=AES-128,URI=\"" + uri + lists.incrementAndGet() + "\"\n",
                                "a.ts?sig=" + lists);
                    case "a.ts" -> media("video");
                    default -> media("a key of 16 B " + (isSame || !ask.query().equals("sig=2") ? 1 : 2));
                },
                "ETag: same");
        Input.Keys keys = uri.startsWith("/") ? Input.Keys.OPEN_FILES : Input.Keys.ALL;
        Edition edition =
                new Edition(new Input(List.of(cdn.url("/v.m3u8").toString()), cdn.access(), keys, Flag.PUBLIC_URLS));

        if (isSame) {
            publish(edition);
            assertThat(played("v.m3u8")).containsExactly(media("video"));
        } else {
            assertThatThrownBy(() -> publish(edition)).hasMessageContaining("changed while");
        }
    }

    @Test
    void theOperatorMaySayThatEachSessionHasItsOwnKeysUrlAndSegments() throws Exception {
        cdn.script = ask -> ask.name().equals("a.ts")
                ? ok(media("under " + ask.query().substring("sig=".length())))
                : ok(keyed("k" + lists.incrementAndGet(), "a.ts?sig=" + lists));
        publish(varying());

        assertThat(cluster.text("show/v.m3u8")).contains("https://keys.invalid/k1\"");
        assertThat(played("v.m3u8")).containsExactly(media("under 1"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"ETag", "X-None"})
    void evenThenSegmentsThatAreEncryptedAnewPastAClearBeginningAreRefused(String version) {
        AtomicInteger key = new AtomicInteger(1);
        cdn.script = ask -> ok(
                ask.name().equals("a.ts")
                        ? TABLES + "G" + key.toString().repeat(187)
                        : keyed("k?at=" + lists.incrementAndGet(), "a.ts"),
                version + ": " + key);
        Edition edition = varying();
        key.set(2);

        assertThatThrownBy(() -> publish(edition)).hasMessageContaining("changed while");
    }

    @Test
    void aPlaylistsUrlMayWorkOnlyOnce() throws Exception {
        cdn.script = ask -> ask.name().equals("a.ts")
                ? ok(media("video"))
                : lists.incrementAndGet() == 1 ? ok(keyed("1", "a.ts")) : status(403);
        publish(edition("/v.m3u8"));

        assertThat(played("v.m3u8")).containsExactly(media("video"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"session/123e4567-e89b-12d3-a456-42661417400N/k1", "aN%2BZq%3D/k1", "k?id=N", "170000000N/k"})
    void anUnchangedPackageCanBePublishedWhateverItsKeysUrlBecomes(String key) throws Exception {
        cdn.script = ask -> ok(
                ask.name().equals("a.ts")
                        ? media("a.ts")
                        : keyed(key.replace("N", "" + lists.incrementAndGet()), "a.ts"),
                "ETag: same");

        assertOnlyEverPlays(media("a.ts"));
    }

    @Test
    void soCanOneWhoseETagIsOtherInEveryAnswerToo() throws Exception {
        cdn.script = ask -> ok(
                ask.name().equals("a.ts") ? media("a.ts") : keyed("" + lists, "a.ts"),
                "ETag: " + lists.incrementAndGet());

        assertOnlyEverPlays(media("a.ts"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"empty", "half-written", "preview", "slate", "encrypted slate", "other ads"})
    void aSecondReadingThatLacksSegmentsIsNotPublished(String second) throws Exception {
        cdn.script = ask -> ask.name().endsWith(".ts")
                ? ok(media(ask.name()), "ETag: same")
                : ok(
                        switch (lists.incrementAndGet() == 2 ? second : "") {
                            case "empty" -> "#EXTM3U\n";
                            case "half-written" -> keyed("k?at=2", "a.ts").replace("#EXT-X-ENDLIST\n", "");
                            case "preview" -> keyed("k?at=2", "a.ts");
                            case "slate" -> playlist("", "slate.ts");
                            case "encrypted slate" -> keyed("other", "slate.ts");
                            case "other ads" -> keyed("other", "a.ts", "ad.ts");
                            default -> keyed("k?at=" + lists, "a.ts", "b.ts");
                        });

        assertOnlyEverPlays(media("a.ts"), media("b.ts"));
    }

    @Test
    void aShorterFilmThatTakesTheSameNamesBeforeAnySizeIsAskedForIsRefused() {
        cdn.script = ask -> ask.name().endsWith(".ts")
                ? ok(media(ask.name()), "ETag: same")
                : ok(lists.incrementAndGet() == 1 ? keyed("1", "a.ts", "b.ts") : keyed("2", "a.ts"));

        assertThatThrownBy(() -> publish(edition("/v.m3u8"))).hasMessageContaining("changed while");
    }

    @Test
    void soIsASignedKeyThatChangesBeforeAnySizeIsAskedFor() {
        cdn.script = ask -> ask.name().equals("a.ts")
                ? ok(media("under 2"), "ETag: same")
                : ok(keyed(Math.min(2, lists.incrementAndGet()) + "?at=" + lists, "a.ts"));

        assertThatThrownBy(() -> publish(edition("/v.m3u8"))).hasMessageContaining("changed while");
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

    /** Without the operator's word that the source varies, it may be refused instead. */
    private void assertOnlyEverPlays(String... segments) throws Exception {
        try {
            publish(edition("/v.m3u8"));
            assertThat(played("v.m3u8")).containsExactly(segments);
        } catch (BadInput refusal) {
            assertThat(refusal).hasMessageContaining("changed while");
            assertThat(cluster.titles).isEmpty();
        }
        lists.set(0);
        publish(varying());
        assertThat(played("v.m3u8")).containsExactly(segments);
    }

    private Edition varying() {
        return new Edition(
                new Input(List.of(cdn.url("/v.m3u8").toString()), cdn.access(), Flag.PUBLIC_URLS, Flag.SOURCE_VARIES));
    }

    private static String keyed(String key, String... segments) {
        return playlist("#EXT-X-KEY:METHOD=AES-128,URI=\"https://keys.invalid/" + key + "\"\n", segments);
    }
}
