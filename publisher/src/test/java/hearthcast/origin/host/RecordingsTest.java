package hearthcast.origin.host;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.BadInput;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.origin.source.SourceAccess;
import hearthcast.publisher.upload.OriginClient;
import hearthcast.transport.media.Location;
import hearthcast.transport.media.Signer;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A recorded event outlives any one disk, if the operator waits until every origin is healthy. */
@EnabledOnOs(value = OS.LINUX, disabledReason = "it needs a second loopback address")
class RecordingsTest {
    private static final int STEPS = 30;

    @TempDir
    Path folder;

    /** {@code -DfirstSeed=4 -DlastSeed=1003} runs others. */
    static LongStream seeds() {
        return LongStream.rangeClosed(Long.getLong("firstSeed", 1), Long.getLong("lastSeed", 3));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void wheneverAllAreHealthyAnyOneDiskMayGo(long seed) throws Exception {
        SplittableRandom random = new SplittableRandom(seed);
        try (ChangingOrigins origins = new ChangingOrigins(folder, 2)) {
            origins.takeOver();
            boolean hasEnded = false;
            for (int step = 0; step < STEPS; step++) {
                int one = origins.members.get(random.nextInt(origins.members.size()));
                int choice = random.nextInt(12);
                switch (choice) {
                    case 0, 1, 2, 3 -> {
                        if (hasEnded || choice == 0) {
                            origins.takeOver();
                        }
                        hasEnded = choice == 3;
                        origins.record(hasEnded);
                    }
                    case 4, 5 -> origins.stop(one);
                    case 6, 7 -> origins.cut(one);
                    case 8 -> origins.startAll();
                    case 9 -> origins.add(random.nextInt(1, 4));
                    case 10 -> retireIfAllowed(origins, one);
                    default -> origins.heal();
                }
                boolean areHealthy = origins.areAllHealthy();
                assertThat(origins.fewestCopies()).as("after step %d", step).isGreaterThanOrEqualTo(areHealthy ? 2 : 1);
                int swapped = origins.members.get(random.nextInt(origins.members.size()));
                if (random.nextBoolean() && areHealthy) {
                    origins.swapDisk(swapped);
                }
            }
            origins.heal();
            assertThat(origins.fewestCopies()).isGreaterThanOrEqualTo(2);
        }
    }

    private static void retireIfAllowed(ChangingOrigins origins, int one) throws Exception {
        try {
            if (origins.members.size() > 2) {
                origins.retire(List.of(one));
            }
        } catch (BadInput refusal) {
            assertThat(refusal).hasMessageContaining("has all of 'tv'");
        }
    }

    @Test
    void whatAnEarlierEditionLacksCountsWhileThePublishedOneListsIt() throws Exception {
        try (ChangingOrigins origins = new ChangingOrigins(folder, 1)) {
            origins.takeOver();
            origins.swapDisk(0);
            origins.takeOver();
            origins.record(true);

            eventually("it is counted", () -> origins.problem(0).contains("1 missing or damaged"));
            origins.control.purge("tv");
            origins.heal();
        }
    }

    @Test
    void whatAnOvertakenPublisherHasTrimmedIsNotMissedAfterARestart() throws Exception {
        try (ChangingOrigins origins = new ChangingOrigins(folder, 1)) {
            origins.takeOver();
            int overtaken = origins.edition();
            origins.takeOver();
            origins.slideOn(overtaken);
            origins.record(true);

            origins.stop(0);
            origins.start(0);

            eventually("it is healthy", origins::areAllHealthy);
        }
    }

    @Test
    void anOriginWithNothingOfARecordingSaysSo() throws Exception {
        try (ChangingOrigins origins = new ChangingOrigins(folder, 1)) {
            origins.takeOver();
            origins.record(true);
            origins.swapDisk(0);

            assertThat(origins.problem(0)).isNotEmpty();
            eventually("it is counted", () -> origins.problem(0).contains("1 missing or damaged"));
        }
    }

    @Test
    void theFirstPartOfAnEventIsNotHealthyOnceItsEndIsLost() throws Exception {
        try (ChangingOrigins origins = new ChangingOrigins(folder, 2)) {
            origins.takeOver();
            origins.heal();
            origins.stop(1);
            origins.record(true);
            eventually(
                    "control hears of the end", () -> origins.control.listing().isKnownToHaveEnded(origins.edition()));

            origins.swapDisk(0);
            origins.startAll();

            for (int origin : origins.members) {
                eventually(
                        "it misses the end",
                        () -> origins.problem(origin)
                                .contains("1 missing or damaged in 1 titles; the other origins lack"));
            }
        }
    }

    @Test
    void anEventWhoseUnendedRestIsLostIsCalledUnfinishedUntilItEnds() throws Exception {
        try (ChangingOrigins origins = new ChangingOrigins(folder, 2)) {
            origins.takeOver();
            origins.heal();
            origins.stop(1);
            origins.record(false);

            origins.swapDisk(0);
            origins.startAll();
            for (int origin : origins.members) {
                eventually("it says so", () -> origins.health(origin).contains("'tv' is unfinished"));
            }

            origins.record(true);
            eventually("it has ended", () -> !origins.health(1).contains("unfinished"));
        }
    }

    @Test
    void halfARecordingIsNeitherHealthyNorEnoughToRetireTheWholeOne() throws Exception {
        try (ChangingOrigins origins = new ChangingOrigins(folder, 2)) {
            origins.takeOver();
            origins.stop(1);
            origins.record(true);
            origins.stop(0);
            origins.start(1);

            assertThatThrownBy(() -> origins.retire(List.of(0))).hasMessageContaining("has all of 'tv'");
            assertThat(origins.problem(1)).contains("'tv'", "origin-0 may have more");

            origins.heal();
            origins.stop(0);
            origins.stop(1);
            origins.start(1);
            eventually("the end shows that it has all", () -> origins.problem(1).isEmpty());
            origins.retire(List.of(0));
            assertThat(origins.fewestCopies()).isOne();
        }
    }

    @Test
    void newKeepersDoNotVouchForEachOtherAndCannotAllBeRetired() throws Exception {
        try (ChangingOrigins origins = new ChangingOrigins(folder, 1)) {
            origins.control.begin("film", "", false);
            origins.takeOver();
            origins.record(true);
            origins.cut(0);
            origins.add(3);
            assertThat(origins.keepers()).doesNotContain(0);
            for (int keeper : origins.keepers()) {
                eventually(
                        "it has asked the others", () -> origins.problem(keeper).contains("lack some of them too"));
            }

            origins.heal();
            origins.swapDisk(0);
            assertThat(origins.fewestCopies()).isEqualTo(3);
            origins.keepers().forEach(origins::stop);
            assertThatThrownBy(() -> origins.retire(origins.keepers())).hasMessageContaining("has all of 'tv'");
        }
    }

    @Test
    void theOnlyOriginWithAnInPlaceTitlesNewUrlsIsNotRetired() throws Exception {
        try (ChangingOrigins origins = new ChangingOrigins(folder, 2);
                OriginClient publisher = origins.publisher()) {
            int film = origins.control.begin("film", "", true);
            byte[] manifest = Signer.of(origins.dir.manifestSigningKey())
                    .sign(SegmentKey.of(film, 0, 0), new byte[1_000])
                    .manifest();
            Function<String, List<SourceLink>> at = place -> List.of(new SourceLink(
                    manifest, new Location(origins.origin(0).metricsUri().resolve(place), 0)));
            publisher.links().linkAt("origin-1", film, SourceAccess.NONE, at.apply("old"), true);
            origins.control.commit(
                    new Title(film, "film", List.of(new Track(600, 1_000, 1_000, 1, Track.NONE)), false, 0, 0));
            origins.heal();
            origins.cut(0);
            origins.cut(1);
            publisher.links().linkAt("origin-0", film, SourceAccess.NONE, at.apply("new"), true);

            assertThatThrownBy(() -> origins.retire(List.of(0))).hasMessageContaining("has all of 'film'");
            origins.retire(List.of(1));
        }
    }

    @Test
    void aRunningPublisherSuppliesOriginsThatAreCutApart() throws Exception {
        try (ChangingOrigins origins = new ChangingOrigins(folder, 2);
                OriginClient publisher = origins.publisher()) {
            origins.takeOver();
            origins.cut(0);
            origins.cut(1);

            origins.record(publisher, false);

            eventually("both have it", () -> origins.fewestCopies() == 2);
        }
    }
}
