package hearthcast.core;

import static hearthcast.core.Stage.SEGMENT;
import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.Stage.Datagram;
import hearthcast.core.box.Offer;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.origin.Origin;
import hearthcast.core.scheduler.Shard;
import hearthcast.core.scheduler.ShardCounter;
import hearthcast.protocol.Address;
import hearthcast.protocol.HomeCounter;
import hearthcast.protocol.Tuning;
import hearthcast.protocol.message.AnswerDecoder;
import hearthcast.protocol.message.FillDecoder;
import hearthcast.protocol.message.GreetDecoder;
import hearthcast.protocol.message.NoticeDecoder;
import hearthcast.protocol.message.Outcome;
import hearthcast.protocol.message.PunchDecoder;
import hearthcast.protocol.message.Router;
import hearthcast.protocol.wire.Fields;
import hearthcast.protocol.wire.Sizes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Homes behind routers: what they learn about them, and who is introduced to whom. */
class RoutersTest {
    private static final List<Router> KINDS =
            List.of(Router.OPEN, Router.RESTRICTED, Router.PORT_RESTRICTED, Router.SYMMETRIC);

    /** Viewers spread their first greetings over two beats. */
    private static final int LEARNING_MS = 2 * Tuning.DEFAULT.beatUs() / 1_000 + 1_000;

    private final Stage stage = new Stage(SHARD_A);
    private final Shard shard = stage.shard(SHARD_A);

    /** With a cap of nothing, the origin only gives homes a second opinion on their address. */
    RoutersTest() {
        stage.origin(0);
        stage.transport.script = Scripted::flow;
    }

    static Stream<List<Router>> pairs() {
        return KINDS.stream().flatMap(box -> KINDS.stream().map(viewer -> List.of(box, viewer)));
    }

    @ParameterizedTest
    @MethodSource("pairs")
    void homesLearnTheirRoutersAndAreIntroducedJustIfTheyCanConnect(List<Router> pair) {
        stage.routers.add(pair.getFirst(), 1);
        stage.routers.add(pair.getLast(), 50);
        Home box = stage.box(1, 1);
        Home viewer = stage.viewer(50);
        stage.runMs(LEARNING_MS);
        assertThat(List.of(box.router(), viewer.router())).isEqualTo(pair);
        assertThat(shard.explainBox(Stage.id(1)).router()).isEqualTo(pair.getFirst());

        Ending ending = Ending.request(viewer);
        stage.runMs(4_000);
        boolean possible =
                !pair.contains(Router.SYMMETRIC) || pair.contains(Router.OPEN) || pair.contains(Router.RESTRICTED);
        assertThat(ending.ends).containsExactly(possible ? "PLAYED" : "NO_CAPACITY");
        assertThat(shard.counters().get(ShardCounter.LEASES)).isEqualTo(possible ? 1 : 0);
        assertThat(stage.sent).noneMatch(datagram -> Routers.isLan(datagram.to()));
    }

    @Test
    void aViewerThatReachesNoHolderPlaysTheTopRungThroughABoxThatDoes() {
        stage.catalog = Stage.ladder(3 * Shelf.RUN);
        for (int serial = 1; serial <= 8; serial++) {
            stage.routers.add(serial <= 4 ? Router.PORT_RESTRICTED : Router.OPEN, serial);
            MemoryCache cache = MemoryCache.full(stage.catalog);
            int kept = serial <= 4 ? -1 : Shelf.tierCells(0);
            cache.saved.replaceAll((_, cells) -> cells & kept);
            stage.box(serial, new Offer(2, Stage.UPLINK_BYTES_PER_S, 1L << 30), cache);
        }
        stage.lost = datagram -> datagram.type() == FillDecoder.TEMPLATE_ID;
        stage.routers.add(Router.SYMMETRIC, 50);
        Home viewer = stage.viewer(50);
        viewer.readAhead(24_000_000);
        stage.runMs(LEARNING_MS);

        for (int sequence = 0; sequence < 3 * Shelf.RUN; sequence++) {
            Ending ending = Ending.request(viewer, Stage.SEGMENT + sequence);
            stage.runMs(4_000);
            assertThat(ending.played).isIn(Stage.SEGMENT + sequence, sequence == 0 ? Stage.LOW : null);
        }
    }

    @Test
    void everyConnectionThatAHolderReportsIsCountedOnceByTheBoxsRouter() {
        stage.routers.add(Router.RESTRICTED, 1);
        stage.box(1, 1);
        stage.runMs(LEARNING_MS);
        Puppet holder = new Puppet(stage, 50);
        for (Outcome outcome : List.of(Outcome.DELIVERED, Outcome.DELIVERED, Outcome.UNREACHABLE)) {
            holder.ask(SEGMENT, _ -> {});
            stage.runMs(100);
            holder.review(holder.grants.getLast(), outcome, 1e6f);
            holder.review(holder.grants.getLast(), outcome, 1e6f);
            stage.runMs(100);
        }

        assertThat(shard.counters().get(ShardCounter.connected(Router.RESTRICTED)))
                .isEqualTo(2);
        assertThat(shard.counters().get(ShardCounter.unreachable(Router.RESTRICTED)))
                .isEqualTo(1);
        assertThat(shard.counters().get(ShardCounter.SEGMENTS_GRANTED))
                .as("one home's one segment")
                .isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aConnectionCountsAsFailedOnlyOnceItIsGivenUp(boolean hasFailed) {
        stage.lend(20, 1);
        Home viewer = stage.viewer(50);
        stage.lost = datagram ->
                List.of(GreetDecoder.TEMPLATE_ID, PunchDecoder.TEMPLATE_ID).contains(datagram.type())
                        && (hasFailed || shard.counters().get(ShardCounter.REVIEWS) == 0);
        for (int request = 0; request < 5; request++) {
            var _ = Ending.request(viewer);
            stage.runMs(4_000);
        }

        assertThat(shard.counters().get(ShardCounter.REVIEWS)).isPositive();
        assertThat(shard.counters().get(ShardCounter.unreachable(Router.OPEN)) > 0)
                .isEqualTo(hasFailed);
    }

    @Test
    void aNewViewerBehindASymmetricRouterFindsOutInTimeForItsFirstSegment() {
        for (int serial = 1; serial <= 40; serial++) {
            stage.routers.add(serial <= 36 ? Router.PORT_RESTRICTED : Router.RESTRICTED, serial);
        }
        stage.routers.add(Router.SYMMETRIC, 50);
        stage.lend(40, 1);
        Home viewer = stage.viewer(50);
        Ending ending = Ending.request(viewer);
        stage.runMs(4_000);
        assertThat(ending.ends).containsExactly("PLAYED");
        assertThat(viewer.router()).isEqualTo(Router.SYMMETRIC);
    }

    @Test
    void relaysAreOnlyEnlistedForViewersWhoCanReachThem() {
        Origin origin = stage.origin(50_000_000);
        for (int serial = 1; serial <= 40; serial++) {
            stage.routers.add(serial <= 20 ? Router.PORT_RESTRICTED : Router.RESTRICTED, serial);
        }
        stage.routers.add(Router.SYMMETRIC, 50);
        Home viewer = stage.viewer(50);
        stage.lend(40, 2);
        stage.runMs(LEARNING_MS);
        origin.onPublished(Stage.LIVE + 10);
        stage.runMs(100);
        Ending ending = Ending.request(viewer, Stage.LIVE + 10);
        stage.runMs(4_000);
        assertThat(ending.ends).containsExactly("PLAYED");
        assertThat(viewer.counters().get(HomeCounter.SOURCES_CONNECTED)).isPositive();
        assertThat(viewer.counters().get(HomeCounter.SOURCES_UNREACHABLE)).isZero();
    }

    @ParameterizedTest
    @EnumSource(names = {"RESTRICTED", "PORT_RESTRICTED", "SYMMETRIC"})
    void aPrivateAddressGoesOnlyToAHomeBehindTheSameRouter(Router kind) {
        stage.routers.add(kind, 1, 50);
        stage.routers.add(Router.RESTRICTED, 51);
        Home neighbour = stage.viewer(50);
        Home stranger = stage.viewer(51);
        stage.lend(1, 1);
        stage.runMs(LEARNING_MS);

        Ending outside = Ending.request(stranger);
        stage.runMs(4_000);
        assertThat(outside.ends).containsExactly("PLAYED");
        assertThat(namedAddresses()).isNotEmpty().noneMatch(Routers::isLan);

        Ending inside = Ending.request(neighbour);
        stage.runMs(4_000);
        assertThat(inside.ends).containsExactly("PLAYED");
        assertThat(namedAddresses()).anyMatch(Routers::isLan);
    }

    @Test
    void neighboursBehindOneCarriersNatAreNotIntroduced() {
        stage.routers.add(Router.PORT_RESTRICTED, 1);
        stage.routers.addNextDoor(Router.PORT_RESTRICTED, 50);
        Home viewer = stage.viewer(50);
        stage.lend(1, 1);
        stage.runMs(LEARNING_MS);
        Ending ending = Ending.request(viewer);
        stage.runMs(4_000);
        assertThat(ending.ends).containsExactly("NO_CAPACITY");
        assertThat(namedAddresses()).isEmpty();
    }

    @Test
    void neighboursMeetAtTheirPublicAddressesIfTheCarriersNatHairpins() {
        stage.routers.add(Router.PORT_RESTRICTED, 1);
        stage.routers.addNextDoor(Router.PORT_RESTRICTED, 50);
        stage.routers.hairpin = true;
        Home viewer = stage.viewer(50);
        stage.lend(1, 1);
        stage.runMs(LEARNING_MS);
        Ending ending = Ending.request(viewer);
        stage.runMs(4_000);
        assertThat(ending.ends).containsExactly("PLAYED");
        assertThat(namedAddresses()).isNotEmpty().noneMatch(Routers::isLan);
    }

    @Test
    void viewersAreToldOfAnIpv6AddressThatABoxGainsChangesOrLosesByItsNextBeat() {
        stage.routers.add(Router.PORT_RESTRICTED, 1);
        stage.lend(1, 1);
        int serial = 50;
        for (int host : new int[] {1, 2, 0}) {
            long own = host == 0 ? 0 : Address.of(0x2001_0db8_0000_0000L, host, 4_000);
            stage.routers.ipv6.compute(Stage.address(1), (_, _) -> own == 0 ? null : own);
            stage.runMs(Tuning.DEFAULT.beatUs() / 1_000 + 1_000);
            stage.sent.clear();
            long viewers = Address.of(0x2001_0db8_0001_0000L, 1, 4_000);
            new Puppet(stage, serial++)
                    .ask(SEGMENT, ask -> Fields.write(viewers, ask.candidates().ipv6()));
            stage.runMs(10);
            assertThat(namedAddresses().getLast()).isEqualTo(own);
        }
    }

    @Test
    void aBoxThatMovesToAnotherNetworkLearnsItsNewRouter() {
        stage.routers.add(Router.RESTRICTED, 1);
        stage.lend(1, 1);
        stage.routers.add(Router.SYMMETRIC, 1);
        stage.runMs(LEARNING_MS);
        assertThat(shard.explainBox(Stage.id(1)).router()).isEqualTo(Router.SYMMETRIC);
    }

    @Test
    void aCopyOfAPunchFromAnotherAddressDoesNotTakeTheViewerFromItsBox() {
        stage.routers.add(Router.PORT_RESTRICTED, 1);
        Home viewer = stage.viewer(50);
        stage.lend(1, 1);
        stage.runMs(LEARNING_MS);
        stage.lost = datagram -> {
            if (datagram.type() == PunchDecoder.TEMPLATE_ID) {
                stage.after(0, () -> stage.deliver(new Datagram(Stage.address(99), datagram.to(), datagram.bytes())));
            }
            return datagram.type() == GreetDecoder.TEMPLATE_ID
                    && stage.sent(GreetDecoder.TEMPLATE_ID).size() == 1;
        };
        Ending ending = Ending.request(viewer);
        stage.runMs(4_000);
        assertThat(ending.ends).containsExactly("PLAYED");
        assertThat(viewer.counters().get(HomeCounter.SOURCES_SILENT)).isZero();
    }

    /** Or one home could have another send datagrams to its own loopback or its own network. */
    @ParameterizedTest
    @CsvSource({"0, 1", "0, ffff7f000001", "0, ffff0a000009", "fe80000000000000, 1", "ff02000000000000, 1"})
    void anIpv6AddressThatIsNotGlobalIsPassedOnToNobody(String high, String low) {
        stage.routers.add(Router.PORT_RESTRICTED, 1);
        stage.routers.ipv6.put(Stage.address(1), Address.of(0x2001_0db8_0000_0000L, 1, 4_000));
        stage.lend(1, 1);
        long claimed = Address.of(Long.parseUnsignedLong(high, 16), Long.parseUnsignedLong(low, 16), 53);
        new Puppet(stage, 50)
                .ask(SEGMENT, ask -> Fields.write(claimed, ask.candidates().ipv6()));
        stage.runMs(10);
        assertThat(namedAddresses()).contains(Stage.address(50)).doesNotContain(claimed);
    }

    @Test
    void anAddressThatHasNotAnsweredGetsAtMostThreeTimesWhatWasSentInItsName() {
        for (int serial = 1; serial <= 20; serial++) {
            stage.routers.add(Router.PORT_RESTRICTED, serial);
        }
        stage.lend(20, 1);
        Puppet silent = new Puppet(stage, 50);
        stage.sent.clear();
        silent.ask(SEGMENT, _ -> {});
        stage.runMs(60_000);
        assertThat(silent.grants).hasSize(Sizes.MAX_GRANTS);
        assertThat(bytes(datagram -> datagram.to() == Stage.address(50)))
                .isLessThanOrEqualTo(3 * bytes(datagram -> datagram.from() == Stage.address(50)));
    }

    /** A bare router gives its port away to a datagram that it does not let in. */
    @ParameterizedTest
    @ValueSource(ints = {AnswerDecoder.TEMPLATE_ID, NoticeDecoder.TEMPLATE_ID})
    void neitherOfTwoNestedHomesKnocksBeforeTheOtherHasOpenedThoughThatStalls(int late) {
        Home viewer = nest(1, 50);
        List<Datagram> early = new ArrayList<>();
        stage.lost = datagram -> {
            if (datagram.type() == late) {
                stage.after(90_000, () -> stage.deliver(datagram));
            } else if (List.of(PunchDecoder.TEMPLATE_ID, GreetDecoder.TEMPLATE_ID)
                            .contains(datagram.type())
                    && stage.routers.inbound(datagram.from(), datagram.to()) == 0) {
                early.add(datagram);
            }
            return datagram.type() == late;
        };
        Ending ending = Ending.request(viewer);
        stage.runMs(4_000);
        assertThat(ending.ends).containsExactly("PLAYED");
        assertThat(early).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 50})
    void aNestedHomeMeetsAnyOtherWithoutThatWait(int nested) {
        Home viewer = nest(nested);
        Ending.request(viewer);
        stage.runMs(60);
        assertThat(viewer.counters().get(HomeCounter.SOURCES_CONNECTED)).isOne();
    }

    /** Starts box 1 and viewer 50, and returns the viewer. */
    private Home nest(int... serials) {
        IntStream.of(serials).forEach(serial -> stage.routers.nested.add(Stage.address(serial)));
        stage.routers.add(Router.PORT_RESTRICTED, 1);
        stage.routers.add(Router.PORT_RESTRICTED, 50);
        Home viewer = stage.viewer(50);
        stage.lend(1, 1);
        stage.runMs(LEARNING_MS);
        return viewer;
    }

    private int bytes(Predicate<Datagram> which) {
        return stage.sent.stream()
                .filter(which)
                .mapToInt(datagram -> datagram.bytes().length)
                .sum();
    }

    /** Every address that the shard has told one home to find another at. */
    private List<Long> namedAddresses() {
        List<Long> named = new ArrayList<>();
        for (Datagram datagram : stage.sent(NoticeDecoder.TEMPLATE_ID)) {
            NoticeDecoder notice = datagram.read(new NoticeDecoder());
            named.addAll(List.of(Fields.address(notice.address()), Fields.address(notice.alternate())));
        }
        for (Datagram datagram : stage.sent(AnswerDecoder.TEMPLATE_ID)) {
            for (AnswerDecoder.GrantsDecoder grant :
                    datagram.read(new AnswerDecoder()).grants()) {
                named.addAll(List.of(Fields.address(grant.address()), Fields.address(grant.alternate())));
            }
        }
        return named;
    }
}
