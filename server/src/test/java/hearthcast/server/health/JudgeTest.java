package hearthcast.server.health;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import hearthcast.client.cluster.Server;
import hearthcast.client.health.Subject;
import hearthcast.client.health.Subject.Service;
import hearthcast.client.health.Word;
import hearthcast.client.health.Word.Outcome;
import hearthcast.server.health.Failing.Cause;
import hearthcast.server.health.HomesModel.Household;
import hearthcast.server.health.Judge.Judgement;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class JudgeTest {
    private static final int LIARS_NETWORK = 5_000;
    private static final List<Service> OF_SERVERS =
            List.of(Service.SHARD, Service.ORIGIN, Service.LEDGER, Service.DIRECTORY);

    static LongStream seeds() {
        return LongStream.range(0, 8);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aServerThatIsHiddenFromHomesIsNamedUntilItIsWellAndNoOtherIs(long seed) {
        HomesModel model = new HomesModel(seed, 3).withHomes(30, seed % 3 == 0 ? 1 : 30);
        List<Subject> alike = model.subjects(OF_SERVERS.get((int) seed % 4));
        Subject hidden = alike.get(model.random.nextInt(alike.size()));
        String name = model.serverOf(hidden).name();
        model.run(60, JudgeTest::noAlarm);

        model.isHidden = (_, subject) -> subject.equals(hidden);
        model.run(90);
        model.run(
                120,
                judgement -> assertThat(names(judgement))
                        .contains(name)
                        .allMatch(named -> named.equals(name)
                                || (hidden.service() == Service.LEDGER && named.startsWith("ledger-"))));

        model.isHidden = (_, _) -> false;
        model.run(40);
        model.run(60, JudgeTest::noAlarm);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void soIsAWholeRoleWhateverLiarsSayInItsFavour(long seed) {
        HomesModel model = new HomesModel(seed, 3).withHomes(8, 4);
        Service role = OF_SERVERS.get((int) seed % 4);
        model.addLiars(1_000, LIARS_NETWORK, () -> words(model.subjects(role), Outcome.SERVED));
        model.run(60, JudgeTest::noAlarm);

        model.isHidden = (_, subject) -> subject.service() == role;
        model.run(120);

        assertThat(names(model.judgement))
                .containsAnyElementsOf(model.subjects(role).stream()
                        .map(subject -> model.serverOf(subject).name())
                        .toList());
        assertThat(model.judgement.heldBack()).isEmpty();
    }

    @Test
    void oneNetworkIsBelievedOfASchedulerThatAnswersOnlyDatagrams() {
        HomesModel model = new HomesModel(0, 1).withHomes(12, 1);
        Subject shut = model.subjects(Service.DIRECTORY).getFirst();
        model.isHidden = (_, subject) -> subject.equals(shut);
        model.run(120, _ -> {
            model.count(model.serverOf(shut), "directory_egress_bytes", 100);
            model.count(model.serverOf(shut), "directory_replies", 1);
        });

        assertThat(names(model.judgement)).containsExactly(model.serverOf(shut).name());
    }

    @Test
    void oneBoxIsBelievedOfALedgerThatPaysNobody() {
        HomesModel model = new HomesModel(0, 1).withHomes(1, 1);
        model.isHidden = (_, subject) -> subject.service() == Service.LEDGER;
        model.run(120);

        assertThat(model.judgement.findings())
                .extracting(Failing::name)
                .containsExactlyInAnyOrder("ledger-0", "ledger-1", "ledger-2");
    }

    @Test
    void aReplicaIsNamedAloneIfBoxesAreOnlyPaidThroughAnotherButNotForHavingBeenDown() {
        HomesModel model = new HomesModel(0, 1).withHomes(2, 1);
        Subject hidden = model.subjects(Service.REPLICA).get(1);
        Runnable knock = () -> model.homes.forEach(home -> home.experience.onAsked(hidden));
        model.stop(model.serverOf(hidden));
        model.run(90, _ -> knock.run());
        model.start(model.serverOf(hidden));
        model.homes.forEach(home -> home.experience.onServed(hidden));
        model.run(60, JudgeTest::noAlarm);

        model.run(90, _ -> knock.run());

        assertThat(model.judgement.findings())
                .extracting(Failing::name, Failing::port)
                .containsExactly(
                        tuple("ledger-1", "udp/" + model.serverOf(hidden).port()));
    }

    @ParameterizedTest
    @CsvSource({"LEDGER, ledger_over_cap", "LEDGER, reserved_dropped_bytes", "DIRECTORY, directory_refused"})
    void aServerThatTheCapStarvesIsNotBlamedOnItsDisksOrFirewalls(Service service, String counter) {
        HomesModel model = new HomesModel(0, 1).withHomes(24, 6);
        Subject starved = model.subjects(service).getFirst();
        model.isHidden = (_, subject) -> subject.equals(starved);

        model.run(120, _ -> model.count(model.serverOf(starved), counter, 1));

        assertThat(model.judgement.findings()).extracting(Failing::cause).containsOnly(Cause.OVER_CAP);
    }

    /** Were no other network to speak for the origin, the liar would look just like the only homes of a slow one. */
    @Test
    void aLiarWhoReallyFetchesFarMoreThanAnOriginSendsIsOutvotedByOneNetwork() {
        HomesModel model = new HomesModel(0, 2).withHomes(10, 1);
        Subject blamed = model.subjects(Service.ORIGIN).getFirst();
        Subject praised = model.subjects(Service.ORIGIN).getLast();
        model.addLiars(
                1_000,
                LIARS_NETWORK,
                () -> List.of(new Word(blamed, Outcome.SLOW, 0).pack(), new Word(praised, Outcome.SERVED, 0).pack()));

        model.run(120, judgement -> {
            model.count(model.serverOf(praised), "origin_uploads", 500);
            model.count(model.serverOf(praised), "origin_egress_bytes", 500_000);
            noAlarm(judgement);
        });
    }

    @Test
    void anOriginThatHomesLeaveForBeingSlowIsNamedAsThatAndLosesItsShare() {
        HomesModel model = new HomesModel(0, 3).withHomes(24, 1);
        Subject slow = model.subjects(Service.ORIGIN).getFirst();
        model.run(30, JudgeTest::noAlarm);

        for (int turn = 0; turn < 4; turn++) {
            for (Household home : model.homes) {
                home.avoidedUntilS.put(slow, Long.MAX_VALUE);
                home.experience.onOutpaced(slow.server());
            }
            model.run(6);
        }

        assertThat(model.judgement.findings())
                .extracting(Failing::name, Failing::cause)
                .containsExactly(tuple("origin-0", Cause.SLOW));
        assertThat(model.judgement.heldBack()).containsExactly(model.serverOf(slow));
    }

    @Test
    void homesThatCannotEnrolAreBelievedOnlyWhileNoOtherDoes() {
        HomesModel model = new HomesModel(0, 1);
        for (int network = 0; network < 10; network++) {
            model.tryToEnrol(network, false);
            model.tryToEnrol(100, true);
            model.run(20, JudgeTest::noAlarm);
        }
        model.run(40, JudgeTest::noAlarm);

        model.tryToEnrol(0, false);
        model.run(2);
        assertThat(names(model.judgement)).containsExactly("control-0", "control-1", "control-2");

        model.tryToEnrol(0, true);
        model.run(300, JudgeTest::noAlarm);
    }

    @Test
    void anOriginThatAThirdOfALargeFleetCannotReachIsNamedAndKeepsItsShare() {
        HomesModel model = new HomesModel(0, 3).withHomes(1_200, 600);
        Subject origin = model.subjects(Service.ORIGIN).getFirst();
        model.isHidden = (home, subject) -> subject.equals(origin) && home.id % 3 == 0;
        model.run(40, judgement -> assertThat(judgement.heldBack()).isEmpty());

        assertThat(model.judgement.findings()).singleElement().satisfies(finding -> {
            assertThat(finding.name()).isEqualTo("origin-0");
            assertThat(finding.share()).isBetween(0.2, 0.5);
        });
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aHiddenOriginSoonLosesItsShareAndIsTriedEverLessOften(long seed) {
        HomesModel model = new HomesModel(seed, 2 + (int) seed % 3).withHomes(24, seed % 2 == 0 ? 1 : 24);
        Subject origin = model.subjects(Service.ORIGIN).getFirst();
        model.takesConnections = seed % 4 == 0;
        model.run(30);
        model.isHidden = (_, subject) -> subject.equals(origin);
        model.run(model.takesConnections ? 120 : 24);
        assertThat(model.judgement.heldBack()).containsExactly(model.serverOf(origin));

        List<Boolean> held = new ArrayList<>();
        model.run(1_800, judgement -> held.add(!judgement.heldBack().isEmpty()));

        assertThat(held.stream().filter(is -> !is).count()).isBetween(1L, held.size() / 5L);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aThousandLiarsAtOneAddressRaiseNoAlarm(long seed) {
        HomesModel model = new HomesModel(seed, 3).withHomes(40, 1 + (int) seed);
        model.addLiars(1_000, LIARS_NETWORK, () -> lies(model));
        model.run(300, JudgeTest::noAlarm);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void norDoTheyAmongHonestHomesOfTheSameNetworkWhileServersCountWork(long seed) {
        HomesModel model = new HomesModel(seed, 3).withHomes(40, 1);
        model.run(30);
        model.addLiars(1_000, 0, () -> lies(model));
        model.run(300, JudgeTest::noAlarm);
    }

    /** Liars who outvote everybody, while origins die and hide. The model fails if homes are left no origin. */
    @ParameterizedTest
    @MethodSource("seeds")
    void noWordsStopAnOriginThatServesOrTheLastThatRuns(long seed) {
        HomesModel model = new HomesModel(seed, 1 + (int) seed % 4).withHomes(40, 2);
        for (int network = 0; network < 20; network++) {
            model.addLiars(50, LIARS_NETWORK + network, () -> lies(model));
        }
        model.run(120, judgement -> assertThat(judgement.heldBack()).isEmpty());

        for (int turn = 0; turn < 10; turn++) {
            List<Subject> hidden = model.subjects(Service.ORIGIN).stream()
                    .filter(_ -> model.random.nextBoolean())
                    .toList();
            model.isHidden = (_, subject) -> hidden.contains(subject);
            model.run(60);
            List<Server> others = model.spec.origins().stream()
                    .filter(origin -> !model.judgement.heldBack().contains(origin))
                    .toList();
            others.forEach(model::stop);
            model.run(2, judgement -> assertThat(judgement.heldBack()).isEmpty());
            others.forEach(model::start);
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aRollingRestartRaisesNoAlarmOfAServer(long seed) {
        HomesModel model = new HomesModel(seed, 3).withHomes(1 + 3 * (int) seed, 1 + (int) seed);
        Consumer<Judgement> checker =
                judgement -> assertThat(judgement.findings()).allMatch(Failing::isOfViewers);
        model.run(60, JudgeTest::noAlarm);
        for (Server server : model.spec.servers()) {
            // The model's ledger is its first replica, and a real group goes on without one.
            if (!model.spec.ledgers().contains(server)) {
                model.stop(server);
                model.run(1 + model.random.nextInt(90), checker);
                model.start(server);
                model.run(model.random.nextInt(30), checker);
            }
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void norDoLinesThatDieThoughAllDoAtOnce(long seed) {
        HomesModel model = new HomesModel(seed, 3).withHomes(1 + 2 * (int) seed, 1 + 2 * (int) seed);
        for (int turn = 0; turn < 10; turn++) {
            boolean areAll = model.random.nextBoolean();
            model.homes.forEach(home -> home.isLineDead = areAll || model.random.nextBoolean());
            model.run(1 + model.random.nextInt(200), JudgeTest::noAlarm);
            model.homes.forEach(home -> home.isLineDead = false);
            model.run(30, JudgeTest::noAlarm);
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void norDoAFewHomesWithoutUdpOrWithThinLinesHoweverIdleTheOthers(long seed) {
        HomesModel model = new HomesModel(seed, 3).withHomes(30, 30);
        for (int network = 30; network < 34; network++) {
            model.add(network, true, false).isLineThin = true;
        }
        for (int network = 40; network < 140; network++) {
            model.add(network, false, false);
        }
        model.isHidden = (home, subject) -> (home.id % 8 == 0 || !(home.plays || home.lends))
                && (subject.service() == Service.SHARD || subject.service() == Service.LEDGER);
        model.run(30);
        model.run(300, JudgeTest::noAlarm);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void norDoesOneHomeBehindAFirewallThoughItAloneTriesSomeServers(long seed) {
        HomesModel model = new HomesModel(seed, 4);
        model.add(0, true, false);
        Household walled = model.add((int) seed / 4, true, false);
        Service kind = OF_SERVERS.get((int) seed % 4);
        model.isHidden = (home, subject) -> home == walled && subject.service() == kind;
        model.run(300, JudgeTest::noAlarm);
    }

    @Test
    void aViewerIsNotBelievedOfAShortageUntilOriginsCountOne() {
        HomesModel model = new HomesModel(0, 1);
        Household only = model.add(0, true, false);
        only.isLineThin = true;
        model.run(60, JudgeTest::noAlarm);

        model.isCapFull = true;
        model.run(10);
        assertThat(model.judgement.findings()).containsExactly(new Failing("north", Cause.CAP_FULL, "", 1));

        model.isCapFull = false;
        model.run(10);
        model.run(60, JudgeTest::noAlarm);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void viewersAreHeardThoughIdleBoxesOfTheirNetworkCameFirst(long seed) {
        HomesModel model = new HomesModel(seed, 2);
        for (int box = 0; box < 100; box++) {
            model.add(0, false, true);
        }
        model.run(60, JudgeTest::noAlarm);
        model.withHomes(4, 1).run(30, JudgeTest::noAlarm);

        model.isCapFull = true;
        model.run(30);

        assertThat(model.judgement.findings()).containsExactly(new Failing("north", Cause.CAP_FULL, "", 1));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aLiarWhoSwellsOneOriginsCountOfUploadsCannotMakeAnotherLookIdle(long seed) {
        HomesModel model = new HomesModel(seed, 2).withHomes(40, 1);
        model.homes.forEach(home -> home.saysNothing = true);
        Subject blamed = model.subjects(Service.ORIGIN).getFirst();
        Subject praised = model.subjects(Service.ORIGIN).getLast();
        model.addLiars(
                1,
                LIARS_NETWORK,
                () -> List.of(new Word(blamed, Outcome.FAILED, 0).pack(), new Word(praised, Outcome.SERVED, 0).pack()));
        model.addTinyUploads(praised, 400 + 100 * (int) seed);

        model.run(120, JudgeTest::noAlarm);
    }

    @Test
    void originsThatAreAllHiddenFromOneNetworkAreNamedThoughTheyAllSendAlike() {
        HomesModel model = new HomesModel(0, 2).withHomes(12, 1);
        model.run(30, JudgeTest::noAlarm);

        model.isHidden = (_, subject) -> subject.service() == Service.ORIGIN;
        model.run(90);

        assertThat(names(model.judgement)).contains("origin-0", "origin-1");
    }

    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "1, true", "2, true"})
    void aFewNetworksAreBelievedOfOriginsWhoseUploadsAllGoUnacknowledged(int networks, boolean getsFirstBytes) {
        HomesModel model = new HomesModel(0, 2).withHomes(12, networks);
        model.getsFirstBytes = getsFirstBytes;
        model.run(30, JudgeTest::noAlarm);

        model.losesUploads = true;
        model.run(70);
        model.run(60, judgement -> {
            assertThat(judgement.findings()).extracting(Failing::cause).contains(Cause.UNDELIVERED);
            assertThat(judgement.heldBack()).isEmpty();
        });
        assertThat(names(model.judgement)).hasSize(getsFirstBytes ? 1 : 3);

        model.losesUploads = false;
        model.run(10);
        model.run(60, JudgeTest::noAlarm);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void liarsWhoOutvoteTheOthersAndAcknowledgeNothingRaiseNoAlarm(long seed) {
        HomesModel model = new HomesModel(seed, 2).withHomes(40, 1);
        model.run(30);
        model.addLiars(1_000, LIARS_NETWORK, () -> lies(model));
        model.homes.forEach(home -> home.saysNothing = true);

        model.run(200, judgement -> {
            model.spec.origins().forEach(origin -> model.count(origin, "origin_uploads_lost", 10_000));
            assertThat(judgement.findings())
                    .noneMatch(one -> one.isOfViewers() || one.name().startsWith("origin"));
        });
    }

    @Test
    void noServerIsAskedAnythingWhileHomesAreContentOrThereAreNone() {
        for (int homes : new int[] {0, 20}) {
            HomesModel model = new HomesModel(0, 3).withHomes(homes, 20);
            model.run(120, JudgeTest::noAlarm);

            assertThat(model.serversRead).isZero();
        }
    }

    private static void noAlarm(Judgement judgement) {
        assertThat(judgement).isEqualTo(Judgement.NONE);
    }

    private static List<String> names(Judgement judgement) {
        return judgement.findings().stream().map(Failing::name).toList();
    }

    /** Complaints of anything, with praise that makes them look singled out, and nonsense. */
    private static List<Long> lies(HomesModel model) {
        return Stream.concat(
                        Stream.of(model.random.nextLong()),
                        Stream.concat(Stream.of(Service.PLAY), OF_SERVERS.stream())
                                .flatMap(service -> model.subjects(service).stream())
                                .map(subject -> new Word(
                                                subject, Outcome.values()[(model.random.nextInt(9) + 3) / 4], 0)
                                        .pack()))
                .toList();
    }

    private static List<Long> words(List<Subject> subjects, Outcome outcome) {
        return subjects.stream()
                .map(subject -> new Word(subject, outcome, 0).pack())
                .toList();
    }
}
