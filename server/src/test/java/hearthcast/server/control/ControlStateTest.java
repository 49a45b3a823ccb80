package hearthcast.server.control;

import static hearthcast.server.control.TestCluster.title;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import hearthcast.client.cluster.ClusterFile;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.RegionSpec;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.CatalogPage;
import hearthcast.client.directory.Publication;
import hearthcast.client.directory.RetiredKey;
import hearthcast.client.directory.ServerSettings;
import hearthcast.common.io.Json;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.protocol.auth.HomeId;
import hearthcast.protocol.auth.Key;
import hearthcast.server.bootstrap.ClusterBuilder;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

class ControlStateTest {
    private final ControlState state = new ControlState(() -> {});
    private long requests;

    ControlStateTest() {
        run(new Command.Found(builder().build(), new Key(1, 2), "hash"));
    }

    @Test
    void anEditionFollowsOnlyTheOneThatItsPublisherKnew() {
        int first = begin("tv", "");
        run(new Command.Publish(title(first, "tv")));
        Title early = title(begin("tv", ""), "tv");
        Title late = title(begin("tv", ""), "tv");
        run(new Command.StandBy(first));
        run(new Command.StandBy(first));
        run(new Command.StandDown(first));
        Command knowing = new Command.Publish(early, Optional.of(new Predecessor(first, 1)));

        assertThat(run(new Command.Publish(early, Optional.of(new Predecessor(first, 0))))
                        .refusal())
                .endsWith(Predecessor.CHANGED);
        assertThat(run(knowing).refusal()).isEmpty();
        assertThat(run(knowing).refusal()).isEmpty();
        assertThat(run(new Command.Publish(late, Optional.of(new Predecessor(first))))
                        .refusal())
                .endsWith(Predecessor.CHANGED);
        assertThat(run(new Command.StandBy(first)).refusal()).contains("replaced");
    }

    @Test
    void ofTwoEditionsThatExpectAFreeNameOnlyTheFirstIsListed() {
        Command first = new Command.Publish(title(begin("tv", ""), "tv"), Optional.of(Predecessor.NONE));
        Command second = new Command.Publish(title(begin("tv", ""), "tv"), Optional.of(Predecessor.NONE));

        assertThat(run(first).refusal()).isEmpty();
        assertThat(run(second).refusal()).endsWith(Predecessor.CHANGED);
        assertThat(run(first).refusal()).as("its answer may have been lost").isEmpty();
    }

    @Test
    void aNewEditionReplacesTheOldInOneStepAndKeepsItsAudience() {
        run(new Command.Allocate(2));
        run(new Command.Publish(title(0, "film")));
        run(new Command.SetPopularity(Map.of("film", 0.25, "gone", 0.5)));
        run(new Command.Publish(title(1, "film")));

        assertThat(page().titles()).containsOnlyKeys(1);
        assertThat(page().titles().get(1).popularity()).isEqualTo(0.25);
        assertThat(run(new Command.Publish(title(0, "film"))).refusal()).contains("unpublished or replaced");
    }

    @Test
    void drainedShardsAreNamedByTheirPlacesInTheRing() {
        run(new Command.Apply(builder().region("west", 3, 2, Region.UNLIMITED).build()));
        run(new Command.Drain("scheduler-west-0", true));
        assertThat(settings().drainedPlaces("west")).isEqualTo(0b001001);

        run(new Command.Drain("scheduler-west-2", true));
        assertThat(settings().drainedPlaces("west")).isEqualTo(0b101101);
        assertThat(settings().drainedPlaces("north")).isZero();
    }

    @Test
    void aLateServerUndoesNeitherTheDrainOfARenumberedSchedulerNorARoutineRetirement() {
        ClusterSpec three = builder().region("west", 3, 1, Region.UNLIMITED).build();
        run(new Command.Apply(three));
        run(new Command.PrepareEpoch(new Key(3, 4)));
        run(new Command.UseEpoch(1, 0, Optional.empty()));
        ControlState restored = ControlState.fromBackup(state.toBackup(1_000));
        run(new Command.PrepareEpoch(new Key(5, 6)));
        run(new Command.UseEpoch(2, 0, Optional.empty()));
        RegionSpec west = three.regions().getLast();
        Server first = west.schedulers().getFirst();
        String toml = ClusterFile.write(three);
        int at = toml.lastIndexOf("[[region.scheduler]]", toml.indexOf("port = " + first.port() + "\n"));
        ClusterSpec two = ClusterFile.parse(
                "cluster.toml", toml.substring(0, at) + toml.substring(toml.indexOf("[[region.scheduler]]", at + 1)));

        Function<Command, Outcome> log = command -> apply(restored, 0, command);
        Merging.resume(log, restored, List.of(), three.origins(), 2_000, 70, new Random(1));
        for (Command command : List.of(
                new Command.Drain("scheduler-west-2", true),
                new Command.Apply(two),
                new Command.RetireKeepingReceipts())) {
            assertThat(log.apply(command).refusal()).isEmpty();
        }
        Merging.takeIn(log, restored, state.view());

        ServerSettings merged = restored.view().settings();
        assertSoftly(softly -> {
            softly.assertThat(merged.drained()).containsExactly("scheduler-west-1");
            softly.assertThat(merged.keys().masters()).containsOnlyKeys(1, 2);
            softly.assertThat(merged.keys().retired())
                    .extracting(RetiredKey::epoch)
                    .containsExactly(0);
        });
    }

    @Test
    void aSlowPublisherCannotOverwriteANewerEdition() {
        run(new Command.Allocate(2));
        run(new Command.Publish(title(1, "film")));

        assertThat(run(new Command.Publish(title(0, "film"))).refusal()).contains("newer edition");
        assertThat(run(new Command.Publish(title(1, "other"))).refusal()).contains("is taken");
        assertThat(run(new Command.Publish(title(2, "other"))).refusal()).contains("not allocated");
    }

    @Test
    void aBatchWithOneBadTitlePublishesNothing() {
        Title looped = new Title(1, "loop", List.of(new Track(1, 1, 1, 1, 0)), false, 0, 0);
        ControlState.View before = state.view();

        assertThat(run(new Command.Load(List.of(title(0, "fine"), looped))).refusal())
                .contains("broken ladder");
        assertThat(state.view()).isSameAs(before);
        assertThat(run(new Command.Allocate(1)).value()).isZero();
    }

    @Test
    void purgeCoversEveryEditionAndIdsAreNeverReused() {
        run(new Command.Load(List.of(title(0, "film"), title(1, "other"))));
        run(new Command.Load(List.of(title(2, "film"))));
        run(new Command.Unpublish("film"));
        assertThat(page().purged()).isEmpty();

        run(new Command.Purge("film"));
        assertThat(page())
                .usingRecursiveComparison()
                .ignoringFields("stamps")
                .isEqualTo(new CatalogPage(Map.of(1, title(1, "other")), Map.of(), Set.of(0, 2)));
        assertThat(run(new Command.Allocate(1)).value()).isEqualTo(3);
        assertThat(run(new Command.Purge("film")).refusal()).isEqualTo("no title named 'film' is published");
    }

    @Test
    void aReplacedEditionStaysPlayableUntilItIsDiscardedOrItsNameIsUnpublished() {
        for (int edition = 0; edition < 3; edition++) {
            run(new Command.Publish(title(begin("film", "v" + edition), "film")));
        }
        assertThat(page().titles()).containsOnlyKeys(2);
        assertThat(page().replaced()).containsOnlyKeys(0, 1);
        assertThat(page().publications().get(2).fingerprint()).isEqualTo("v2");

        run(new Command.Expire(List.of(0, 2, 3)));
        assertThat(page().purged()).containsExactly(0);
        assertThat(page().replaced()).containsOnlyKeys(1);

        run(new Command.Unpublish("film"));
        assertThat(page().replaced()).isEmpty();
    }

    @Test
    void purgeCoversAnUploadThatNeverFinishedEvenIfItsNameWasNeverPublished() {
        int killed = begin("film", "v1");
        int other = begin("other", "v1");

        assertThat(run(new Command.Purge("film")).refusal()).isEmpty();

        assertThat(page().purged()).containsExactly(killed);
        assertThat(page().drafts()).containsOnlyKeys(other);
        assertThat(run(new Command.Publish(title(killed, "film"))).refusal()).isNotEmpty();
    }

    @Test
    void onlyTheSamePackageResumesADraftAndALaterEditionPurgesIt() {
        int killed = begin("film", "v1");
        assertThat(begin("film", "v1")).isEqualTo(killed);
        assertThat(begin("live", "")).isNotEqualTo(begin("live", ""));

        run(new Command.Publish(title(begin("film", "v2"), "film")));

        assertThat(page().purged()).containsExactly(killed);
    }

    private int begin(String name, String fingerprint) {
        return (int) run(new Command.Begin(name, fingerprint, false)).value();
    }

    @Test
    void anAnnouncementEndsWithItsLiveEvent() {
        Title ended = title(0, "final");
        run(new Command.Load(List.of(new Title(0, "final", ended.tracks(), true, 0, 2_000_000))));
        assertThat(page().titles().get(0).announcedViewers()).isEqualTo(2_000_000);

        run(new Command.Publish(ended));
        assertThat(page().titles().get(0).announcedViewers()).isZero();
    }

    @Test
    void aRetriedCallTakesEffectOnce() {
        Outcome first = run(new Command.Allocate(5));

        assertThat(apply(state, requests, new Command.Allocate(5))).isEqualTo(first);
        assertThat(run(new Command.Allocate(1)).value()).isEqualTo(5);
    }

    @Test
    void enrolmentSpreadsHomesOverLedgerGroupsAndLeavesTheDirectoryAlone() {
        long version = state.view().version();
        long first = run(new Command.Enrol("south")).value();
        long second = run(new Command.Enrol("")).value();

        assertThat(first).isEqualTo(HomeId.of(0, 1, Enrolled.FIRST_SERIAL));
        assertThat(second).isEqualTo(HomeId.of(1, 0, Enrolled.FIRST_SERIAL + 1));
        assertThat(run(new Command.Enrol("east")).refusal()).contains("no region 'east'");
        assertThat(state.view().version()).isEqualTo(version);
    }

    @Test
    void applyingAFileKeepsACapThatWasSetWhileRunning() {
        run(new Command.SetCap(10));
        run(new Command.Apply(builder().region("east", 1, 1, 5).build()));
        assertThat(settings().cap().bytesPerS()).isEqualTo(10);

        run(new Command.Apply(settings().spec().withCap(20)));
        assertThat(settings().cap().bytesPerS()).isEqualTo(20);
    }

    @Test
    void whatHomesIdsReferToCannotBeRemoved() {
        ClusterSpec withoutNorth = new ClusterBuilder(ClusterBuilder.portsFrom(9000))
                .region("south", 1, 1, Region.UNLIMITED)
                .ledgerGroups(2)
                .build();

        assertThat(run(new Command.Apply(withoutNorth)).refusal()).contains("'north' cannot be removed");
        assertThat(run(new Command.Apply(builder().ledgerGroups(1).build())).refusal())
                .contains("ledger group");
    }

    @Test
    void aRegionKeepsOneSchedulerAtWork() {
        assertThat(run(new Command.Drain("scheduler-north-0", true)).refusal()).isEmpty();
        assertThat(run(new Command.Drain("scheduler-north-1", true)).refusal()).contains("last scheduler");
        assertThat(settings().drained()).containsExactly("scheduler-north-0");
    }

    @Test
    void serversCannotBeRevoked() {
        assertThat(run(new Command.Revoke(HomeId.ORIGIN, true)).refusal()).contains("no box");
        assertThat(run(new Command.Revoke(HomeId.SERVER, true)).refusal()).contains("no box");
    }

    @Test
    void epochsWrapRoundAndAreLimitedUntilRetired() {
        for (int rotation = 1; rotation <= 300; rotation++) {
            if (settings().keys().masters().size() == SettingsRules.MAX_EPOCHS) {
                assertThat(run(new Command.PrepareEpoch(new Key(0, 0))).refusal())
                        .contains("--retire");
                run(new Command.RetireEpochs());
            }
            run(new Command.PrepareEpoch(new Key(-1, 0)));
            run(new Command.PrepareEpoch(new Key(rotation, 0)));
            assertThat(run(new Command.UseEpoch(rotation % 256, 60, Optional.empty()))
                            .refusal())
                    .isEmpty();
            assertThat(settings().keys().masters()).containsEntry(rotation % 256, new Key(rotation, 0));
        }
    }

    @Property(seed = "4", tries = 30)
    void aReplicaThatKeepsRestoringSnapshotsAgreesWithOneThatNeverDoes(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        ControlState twin = new ControlState(() -> {});
        for (int step = 0; step < 100; step++) {
            if (step % 10 == 0) {
                ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
                state.capture().writeTo(snapshot);
                twin.restore(new ByteArrayInputStream(snapshot.toByteArray()));
            }
            String name = "t" + random.nextInt(5);
            int number = random.nextInt(-2, 600);
            Command command = List.of(
                            new Command.Allocate(number),
                            new Command.Gone(name, random.nextBoolean()),
                            new Command.Load(List.of(title(number, name))),
                            new Command.Begin(name, "v" + number % 2, false),
                            new Command.Publish(title(number, name)),
                            new Command.Discard(List.of(number)),
                            new Command.Unpublish(name),
                            new Command.Purge(name),
                            new Command.Expire(List.of(number)),
                            new Command.SetPopularity(Map.of(name, random.nextDouble(-0.1, 1))),
                            new Command.Enrol(""),
                            new Command.SetCap(number),
                            new Command.ConfirmShare(number % 2, number),
                            new Command.Revoke(number, random.nextBoolean()),
                            new Command.PrepareEpoch(new Key(seed, number)),
                            new Command.UseEpoch(number % 3, number, Optional.empty()))
                    .get(random.nextInt(16));
            long request = seed + random.nextInt(step + 1);
            assertThat(apply(twin, request, command)).isEqualTo(apply(state, request, command));
            assertThat(twin.view()).isEqualTo(state.view());
        }
    }

    /** Swaps one JSON value for an awkward one. The route refuses what does not parse; the rest reaches the log. */
    @Property(seed = "5", tries = 3_000)
    void noCommandThatParsesCanStopAReplica(@ForAll long seed) {
        Random random = new Random(seed);
        List<Command> commands = List.of(
                new Command.Load(List.of(title(0, "a"), title(1, "b"))),
                new Command.SetPopularity(Map.of("a", 0.5)),
                new Command.Apply(builder().build()),
                new Command.Allocate(1),
                new Command.Begin("a", "v1", true),
                new Command.Discard(List.of(0)),
                new Command.SetCap(1),
                new Command.ConfirmShare(0, 1),
                new Command.Revoke(1, true),
                new Command.Drain("scheduler-north-0", true),
                new Command.Enrol("north"));
        List<String> awkward = List.of(
                "null",
                "-1",
                "0",
                "2147483647",
                "9223372036854775807",
                "1e999",
                "[]",
                "[null]",
                "{}",
                "\"\"",
                "\"\\ud800x\"");
        JsonNode tree = Json.MAPPER.valueToTree(commands.get(random.nextInt(commands.size())));
        JsonNode value = Json.MAPPER.readTree(awkward.get(random.nextInt(awkward.size())));
        for (JsonNode at = tree; at != null; ) {
            int index = random.nextInt(at.size());
            String name = at.isObject() ? List.copyOf(at.propertyNames()).get(index) : "";
            JsonNode child = at.isObject() ? at.get(name) : at.get(index);
            if (!child.isEmpty() && random.nextInt(4) > 0) {
                at = child;
            } else {
                var _ = at instanceof ObjectNode object ? object.set(name, value) : ((ArrayNode) at).set(index, value);
                at = null;
            }
        }
        Command command;
        try {
            command = Json.MAPPER.treeToValue(tree, Command.class);
        } catch (JacksonException refusedByTheRoute) {
            return;
        }
        ControlState.View before = state.view();

        boolean refused = !run(command).refusal().isEmpty();
        assertThat(!refused || before.equals(state.view())).isTrue();
        assertThat(settings().spec().topology(true).regions()).hasSize(2);
    }

    @Test
    void aSecondRestoreOfOneBackupStartsAboveAllThatTheFirstGaveOut() {
        long backedUpMs = 1_800_000_000_000L;
        ControlState.Image backup = state.toBackup(backedUpMs);
        Losses losses = ControlState.fromBackup(backup).losses();
        Random random = new Random(1);
        // Servers tell the first restore of later ids, and have lost their disks by the second.
        Skips first = new Skips(backup.with(backup.view(), 5_000), losses, backedUpMs + 600_000, false, random);
        Skips second = new Skips(backup, losses, backedUpMs + 660_000, false, random);

        assertThat(second.nextTitle()).isGreaterThan(first.nextTitle() + 2_000);
        assertThat(second.nextSerial(settings())).isGreaterThan(first.nextSerial(settings()) + 60_000);
        assertThat(second.version(0)).isGreaterThan(first.version(0) + 50_000);
    }

    @Test
    void soItDoesThoughAMillionHomesAppliedInTheMinuteBetween() {
        long backedUpMs = 1_800_000_000_000L;
        long first = serialAfterRestore(backedUpMs, backedUpMs + 600_000);
        long next = first;
        long highestGiven = 0;
        PriorityQueue<Long> replicasFreeAtMs = new PriorityQueue<>(Collections.nCopies(3, backedUpMs + 600_000));
        while (next < first + 1_000_000 && replicasFreeAtMs.element() < backedUpMs + 660_000) {
            long nowMs = replicasFreeAtMs.remove();
            long givenAtMs = nowMs + 1 + Skips.holdBack(next, 2_048, nowMs).toMillis();
            next += 2_048;
            highestGiven = givenAtMs < backedUpMs + 660_000 ? next - 1 : highestGiven;
            replicasFreeAtMs.add(givenAtMs);
        }

        assertThat(highestGiven).isBetween(first + 50_000, serialAfterRestore(backedUpMs, backedUpMs + 660_000) - 1);
    }

    @Test
    void idsAreHeldBackOnlyAheadOfTheCalendarAndBrieflyIfThatIsWrong() {
        long nowMs = 1_800_000_000_000L;
        long serial = serialAfterRestore(nowMs - 1, nowMs);

        assertThat(Skips.holdBack(Enrolled.FIRST_SERIAL, 2_048, nowMs)).isZero();
        assertThat(Skips.holdBack(serial, 2_048, nowMs + 2_000)).isZero();
        assertThat(Skips.holdBack(serial, 1, 0)).isPositive().isLessThan(Duration.ofMillis(3));
    }

    @Test
    void aSecondRestoreStartsAboveALargeLibraryThatWasPublishedAfterTheFirst() {
        long backedUpMs = 1_800_000_000_000L;
        ControlState.Image backup = state.toBackup(backedUpMs);
        Losses losses = ControlState.fromBackup(backup).losses();
        Random random = new Random(1);
        Skips first = new Skips(backup, losses, backedUpMs + 3_600_000, false, random);
        Skips second = new Skips(backup, losses, backedUpMs + 4_200_000, true, random);

        assertThat(second.nextTitle()).isGreaterThanOrEqualTo(first.nextTitle() + CatalogRules.MAX_PUBLISHED);
    }

    @Test
    void blindRestoresOfTwoBackupsAtOneAgeGiveHomesOtherIds() {
        long dayMs = 86_400_000;
        long first = serialAfterRestore(1_800_000_000_000L, 1_800_000_000_000L + 2 * dayMs);
        long second = serialAfterRestore(1_800_000_000_000L + dayMs, 1_800_000_000_000L + 3 * dayMs);

        assertThat(second - first).as("more than all the homes of a fleet").isGreaterThan(14_000_000);
    }

    @Property(seed = "6", tries = 200)
    void aLaterRestoreOfAnyBackupStartsAboveTheHomesOfAnEarlier(
            @ForAll @IntRange(min = 1) int firstAgeMs,
            @ForAll @IntRange(min = 1) int secondAgeMs,
            @ForAll @IntRange(min = 1) int apartMs) {
        long nowMs = 1_800_000_000_000L;

        assertThat(serialAfterRestore(nowMs + apartMs - secondAgeMs, nowMs + apartMs))
                .isGreaterThanOrEqualTo(serialAfterRestore(nowMs - firstAgeMs, nowMs) + apartMs);
    }

    @Test
    void aCalendarThatIsPlainlyWrongNeitherRepeatsHomesIdsNorUsesThemUp() {
        long backedUpMs = 1_800_000_000_000L;
        for (long nowMs : new long[] {0, backedUpMs - 1, 100 * backedUpMs}) {
            assertThat(serialAfterRestore(backedUpMs, nowMs)).isBetween(Enrolled.FIRST_SERIAL + (1L << 28), 1L << 39);
        }
    }

    private long serialAfterRestore(long backedUpMs, long nowMs) {
        ControlState.Image backup = state.toBackup(backedUpMs);
        Losses losses = ControlState.fromBackup(backup).losses();
        return new Skips(backup, losses, nowMs, true, new Random(1)).nextSerial(settings());
    }

    @Test
    void anUploadTakesOverTheDraftsOfItsPackageWhichCanThenNeverBeListed() {
        Nonce first = new Nonce(1, 1);
        Nonce second = new Nonce(1, 2);
        int ofOldPublisher = begin("film", "abc");
        int other = (int)
                run(new Command.Begin("film", "abcd", false, new Nonce(9, 9))).value();
        int killed = (int) run(new Command.Begin("film", "abc", false, first)).value();
        int resuming =
                (int) run(new Command.Begin("film", "abc", false, second)).value();

        assertThat(state.view().pages().get(0).drafts())
                .extractingByKeys(ofOldPublisher, other, killed, resuming)
                .extracting(Publication::nonce)
                .containsExactly(second, new Nonce(9, 9), second, second);
        run(new Command.Discard(List.of(resuming)));
        assertThat(run(new Command.Publish(title(killed, "film").withNonce(first)))
                        .refusal())
                .contains("taken over");
        assertThat(run(new Command.Publish(title(ofOldPublisher, "film"))).refusal())
                .contains("taken over");
    }

    @Test
    void aListedEditionKeepsItsNonce() {
        Nonce nonce = new Nonce(1, 1);
        Title title = title((int) run(new Command.Begin("tv", "", false, nonce)).value(), "tv");
        run(new Command.Publish(title.withNonce(nonce)));
        run(new Command.SetPopularity(Map.of("tv", 0.5)));

        assertThat(run(new Command.Publish(title.withNonce(new Nonce(1, 2)))).refusal())
                .contains("is taken");
        assertThat(state.view().pages().get(0).titles().get(title.id()).nonce()).isEqualTo(nonce);
    }

    @Test
    void aTakeoverThatFollowsAnUnpublishIntoTheLogBringsNoChannelBack() {
        run(new Command.Publish(title(begin("tv", ""), "tv")));
        Title takeover = title(begin("tv", Publication.TAKEOVER + "standby"), "tv");

        run(new Command.Unpublish("tv"));
        run(new Command.Publish(takeover));

        assertThat(page().titles()).isEmpty();
    }

    @Test
    void aDiscardThatTwoPublishesOvertakeDeletesNoEdition() {
        int shared = begin("film", "v1");
        assertThat(page().drafts()).containsKey(shared);

        run(new Command.Publish(title(shared, "film")));
        run(new Command.Publish(title(begin("film", "v2"), "film")));
        run(new Command.Discard(List.of(shared)));

        assertThat(page().replaced()).containsKey(shared);
    }

    /** Each command was sound when its sender looked, and another has come between. */
    @TestFactory
    Stream<DynamicTest> aCommandIsCheckedWhereItIsApplied() {
        ClusterSpec spec = settings().spec();
        ClusterSpec moved = new ClusterSpec(
                spec.capBytesPerS(),
                spec.regions(),
                new ClusterBuilder(ClusterBuilder.portsFrom(19_000))
                        .region("north", 1, 1, 1)
                        .build()
                        .origins(),
                spec.ledgers(),
                spec.controls());
        RegionSpec north = spec.regions().getFirst();
        ClusterSpec shrunk = new ClusterSpec(
                spec.capBytesPerS(),
                List.of(
                        new RegionSpec(
                                north.name(),
                                north.inboundBytesPerS(),
                                1,
                                north.schedulers().subList(0, 1)),
                        spec.regions().getLast()),
                spec.origins(),
                spec.ledgers(),
                spec.controls());
        ClusterSpec named = ClusterFile.parse("named", ClusterFile.write(spec).replace("127.0.0.1", "new.example"));
        Command lookUp = new Command.SetLookups(Map.of("new.example", List.of("192.0.2.1")));
        Command forget = new Command.SetLookups(Map.of());
        Command first = new Command.Load(List.of(title(0, "film")));
        Command second = new Command.Load(List.of(title(1, "film")));
        Key seen = new Key(3, 4);
        return Stream.of(
                        List.of(new Command.ApplyMoving(moved), new Command.Apply(spec.withCap(5))),
                        List.of(new Command.Drain("scheduler-north-0", true), new Command.Apply(shrunk)),
                        List.of(lookUp, forget, new Command.ApplyMoving(named)),
                        List.of(lookUp, new Command.ApplyMoving(named), forget),
                        List.of(first, second, new Command.Unpublish("film"), new Command.Expire(List.of(0))),
                        List.of(first, new Command.Unpublish("film"), new Command.Discard(List.of(0))),
                        List.of(
                                new Command.PrepareEpoch(seen),
                                new Command.PrepareEpoch(new Key(5, 6)),
                                new Command.UseEpoch(1, 0, Optional.of(seen))),
                        List.of(
                                new Command.SetBack(1),
                                new Command.Resume(
                                        0,
                                        settings(),
                                        9,
                                        70,
                                        1L << 33,
                                        spec.origins(),
                                        Set.of(),
                                        false,
                                        Optional.empty()),
                                new Command.PrepareEpoch(seen)))
                .map(story -> dynamicTest(story.getLast().getClass().getSimpleName(), () -> {
                    ControlState own = new ControlState(() -> {});
                    own.restore(state.image());
                    story.subList(0, story.size() - 1)
                            .forEach(command ->
                                    assertThat(apply(own, 0, command).refusal()).isEmpty());
                    ControlState.View before = own.view();

                    apply(own, 0, story.getLast());

                    assertThat(own.view()).isEqualTo(before);
                }));
    }

    @Test
    void aWrongCalendarNeitherRepeatsIdsNorUsesThemUp() {
        ControlState.Image backup = state.toBackup(1_000);
        Random random = new Random(1);

        assertThat(new Skips(backup, Losses.NONE, 0, true, random).nextTitle())
                .isNotEqualTo(new Skips(backup, Losses.NONE, 0, true, random).nextTitle());
        assertThat(new Skips(backup, Losses.NONE, Duration.ofDays(36_500).toMillis(), true, random).nextTitle())
                .isLessThanOrEqualTo(SegmentKey.MAX_TITLES / 4);
    }

    @Test
    void aSetBackOutlastsASnapshotAndTakesNoCommandUntilItResumes() throws IOException {
        ControlState.View before = state.view();
        run(new Command.SetBack(1));
        ControlState twin = new ControlState(() -> {});
        ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
        state.capture().writeTo(snapshot);
        twin.restore(new ByteArrayInputStream(snapshot.toByteArray()));

        for (ControlState each : List.of(state, twin)) {
            assertThat(apply(each, 100, new Command.Enrol("")).refusal()).isNotEmpty();
            apply(
                    each,
                    0,
                    new Command.Resume(
                            before.version(),
                            before.settings(),
                            9,
                            70,
                            1L << 33,
                            List.of(),
                            Set.of(),
                            false,
                            Optional.empty()));
            apply(each, 0, new Command.SetBack(1));
            assertThat(apply(each, 101, new Command.Allocate(1)).value()).isEqualTo(70);
        }
        assertThat(twin.view()).isEqualTo(state.view());
        assertThat(twin.losses()).isEqualTo(state.losses());
    }

    private static ClusterBuilder builder() {
        return new ClusterBuilder(ClusterBuilder.portsFrom(9000))
                .region("north", 2, 1, Region.UNLIMITED)
                .region("south", 1, 1, Region.UNLIMITED)
                .ledgerGroups(2);
    }

    private CatalogPage page() {
        return state.view().pages().get(0);
    }

    private ServerSettings settings() {
        return state.view().settings();
    }

    private Outcome run(Command command) {
        return apply(state, ++requests, command);
    }

    private static Outcome apply(ControlState to, long request, Command command) {
        byte[] entry = Json.MAPPER.writeValueAsBytes(new ControlEntry(ControlEntry.FORMAT, request, 0, command));
        return Json.MAPPER.readValue(to.apply(ByteBuffer.wrap(entry)), Outcome.class);
    }
}
