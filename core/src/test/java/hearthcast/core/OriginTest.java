package hearthcast.core;

import static hearthcast.core.Stage.LIVE;
import static hearthcast.core.Stage.LOW;
import static hearthcast.core.Stage.SEGMENT;
import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.Puppet.Bid;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Topology;
import hearthcast.core.catalog.Track;
import hearthcast.core.origin.EgressLimiter;
import hearthcast.core.origin.Origin;
import hearthcast.core.origin.OriginCounter;
import hearthcast.protocol.auth.Pass;
import hearthcast.protocol.auth.Proof;
import hearthcast.protocol.auth.Rank;
import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.transfer.Source;
import hearthcast.protocol.wire.Sizes;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Whose tickets an origin takes up, when its cap is so small that one segment fills its queue. */
class OriginTest {
    /** From the least. */
    enum Need {
        READ_AHEAD(false, SEGMENT, Rank.AHEAD),
        OPTIONAL_TOP(false, SEGMENT, Rank.SOON),
        EARLY_LOWEST(false, LOW, Rank.SOON),
        FIRST_COPY_OF_TOP(true, SEGMENT, Rank.COPY),
        PROMISED(false, SEGMENT, Rank.NEEDED),
        RESCUE(false, LOW, Rank.RESCUE),
        FIRST_COPY_OF_LOWEST(true, LOW, Rank.RESCUE);

        private final boolean forCopy;
        private final long segment;
        private final Rank rank;

        Need(boolean forCopy, long segment, Rank rank) {
            this.forCopy = forCopy;
            this.segment = segment;
            this.rank = rank;
        }
    }

    private final Stage stage = new Stage(SHARD_A);
    private Origin origin;
    private Puppet box;
    private int homes = 100;

    @BeforeEach
    void start() {
        stage.catalog = Stage.ladder(64);
        stage.shard(SHARD_A);
        origin = stage.origin(100_000);
        stage.lend(1, 1);
        box = new Puppet(stage, 1);
        box.list(SEGMENT, ask -> ask.flags().forCopy(true));
    }

    @ParameterizedTest
    @EnumSource
    void onlyAGreaterNeedCutsATransferOff(Need held) {
        for (Need next : Need.values()) {
            Bid first = bid(held, 2 * next.ordinal());
            Bid second = bid(next, 2 * next.ordinal() + 1);
            assertThat(first.isLeased()).isTrue();
            assertThat(List.of(first.cutOff, second.isLeased())).as(next.name()).containsOnly(next.compareTo(held) > 0);
            (first.cutOff ? second : first).upload.end(Proof.NONE);
        }
    }

    @Test
    void aFurtherCopyCouldHaveComeFromTheFirstAndYieldsToViewers() {
        bid(Need.FIRST_COPY_OF_LOWEST, 0).upload.end(Proof.NONE);
        Bid further = bid(Need.FIRST_COPY_OF_LOWEST, 0);
        assertThat(bid(Need.PROMISED, 1).isLeased()).isTrue();
        assertThat(further.cutOff).isTrue();
    }

    @Test
    void aSegmentThatIsSlowToSpreadDoesNotBecomeAFirstCopyEveryMinute() {
        bid(Need.FIRST_COPY_OF_LOWEST, 0).upload.end(Proof.NONE);
        stage.runMs(70_000);
        bid(Need.FIRST_COPY_OF_LOWEST, 1).upload.end(Proof.NONE);
        int first = origin.level(box.centralTicket(LOW + 2, Rank.RESCUE, 0));
        assertThat(origin.level(box.centralTicket(LOW, Rank.RESCUE, 0))).isLessThan(first);
    }

    @Test
    void aFirstCopyThatWasCutOffIsStillTheFirst() {
        Bid first = bid(Need.FIRST_COPY_OF_TOP, 0);
        bid(Need.RESCUE, 1).upload.end(Proof.NONE);
        assertThat(first.cutOff).isTrue();
        bid(Need.EARLY_LOWEST, 2);
        assertThat(bid(Need.FIRST_COPY_OF_TOP, 0).isLeased()).isTrue();
    }

    @Test
    void anOriginWithRoomCutsNobodyOff() {
        stage.origin(1_000_000_000);
        assertThat(Stream.of(Need.values())
                        .map(need -> bid(need, need.ordinal()))
                        .toList())
                .allMatch(bid -> bid.isLeased() && !bid.cutOff);
    }

    @ParameterizedTest
    @EnumSource
    void aTicketsLevelIsKnownBeforeItIsTakenUp(Need need) {
        Ticket ticket = (need.forCopy ? box : viewer()).centralTicket(need.segment, need.rank, 0);
        int foretold = origin.level(ticket);
        assertThat(origin.open(ticket, 0, 1, () -> {}).level()).isEqualTo(foretold);
    }

    @Test
    void aHomeThatCallsEveryFetchUrgentIsSoonNotBelievedWhateverPassItUsesAndLaterIsAgain() {
        Puppet liar = new Puppet(stage, 50);
        int wins = 0;
        for (int turn = 0; turn < 40; turn++) {
            wins += beatsAPromise(liar) ? 1 : 0;
        }
        assertThat(wins).isBetween(1, 16);
        stage.runMs(30_000);
        assertThat(beatsAPromise(liar)).isTrue();
    }

    @Test
    void aPlayerIsStillBelievedThatNeedsSoundAndSubtitlesAndAnIndexBesideItsPictures() {
        Track slight = new Track(128, 64_000, 4_000, 64, Track.NONE);
        List<Track> tracks = new ArrayList<>(stage.catalog.title(0).tracks());
        tracks.addAll(List.of(slight, slight, slight));
        stage.catalog = Stage.catalog(tracks.toArray(Track[]::new));
        Puppet player = viewer();
        for (int sequence = 0; sequence < 3; sequence++) {
            for (int track = 2; track < tracks.size(); track++) {
                player.bidAtOrigin(SegmentKey.of(0, track, sequence), Rank.RESCUE)
                        .upload
                        .end(Proof.NONE);
            }
            assertThat(beatsAPromise(player)).isTrue();
        }
    }

    @Test
    void whileUploadsAreOffACopyGivesWayToWhateverAViewerWantsSoon() {
        Topology on = stage.topology;
        stage.topology = new Topology(on.regions(), on.origins(), on.ledgerGroups(), false);
        Bid copy = bid(Need.FIRST_COPY_OF_LOWEST, 0);

        assertThat(bid(Need.OPTIONAL_TOP, 1).isLeased()).isTrue();
        assertThat(copy.cutOff).isTrue();
    }

    @Test
    void aTicketIsHonouredOnceAndOnlyAsItWasWritten() {
        Puppet holder = viewer();
        Ticket ticket = holder.centralTicket(LOW, Rank.NEEDED, 0);
        for (int at = 0; at < Ticket.BYTES; at++) {
            byte[] altered = ticket.toBytes();
            altered[at] ^= 1;
            assertThat(origin.secret(Ticket.fromBytes(altered)))
                    .as("byte %d changed", at)
                    .isNull();
            assertThat(origin.open(Ticket.fromBytes(altered), 0, 1, () -> {})).isNull();
        }
        assertThat(origin.counters().get(OriginCounter.LEASES_FORGED)).isEqualTo(Ticket.BYTES);
        assertThat(origin.secret(ticket).key()).isEqualTo(ticket.secret());
        holder.show(ticket).upload.end(Proof.NONE);
        for (int second = 0; second < 400; second += 10) {
            assertThat(holder.show(ticket).isLeased()).isFalse();
            stage.runMs(10_000);
        }
    }

    @Test
    void aPassCannotBeLentProlongedOrPromoted() {
        Puppet holder = viewer();
        Pass real = holder.pass;
        for (Pass forged : List.of(
                new Pass(Stage.id(7), 0, real.standing(), real.expiresUs()),
                new Pass(real.holder(), 0, real.standing(), real.expiresUs() + 1),
                new Pass(real.holder(), 0, Pass.ofCopy(0, 0, true), real.expiresUs()))) {
            holder.pass = forged;
            assertThat(holder.bidAtOrigin(LOW, Rank.RESCUE).isLeased()).isFalse();
        }
        assertThat(origin.counters().get(OriginCounter.LEASES_FORGED)).isEqualTo(3);
    }

    @Test
    void aPassOutlivesItsOriginsRestartButNotItsTime() {
        Puppet holder = viewer();
        stage.origin(100_000);
        assertThat(holder.bidAtOrigin(LOW, Rank.RESCUE).isLeased()).isTrue();
        stage.runMs(Sizes.GRANT_LIFE_US / 1_000);
        assertThat(holder.bidAtOrigin(LOW, Rank.RESCUE).isLeased()).isFalse();
    }

    @Test
    void onlyAShardsOwnBoxGetsAPassForCopies() {
        Puppet stranger = new Puppet(stage, 50);
        stranger.list(SEGMENT, ask -> ask.flags().forCopy(true));
        assertThat(stranger.pass).isNull();
    }

    @Test
    void whatIsNotPublishedIsMissingAndTakesNoRoom() {
        origin.onPublished(LIVE + 5);
        Puppet holder = viewer();
        for (long segment : new long[] {SEGMENT + 64, LIVE + 6, SegmentKey.of(9, 0, 0)}) {
            assertThat(holder.bidAtOrigin(segment, Rank.RESCUE).upload).isSameAs(Source.Upload.MISSING);
        }
        assertThat(bid(Need.READ_AHEAD, 0).isLeased()).isTrue();
    }

    @Test
    void aFullCapIsKeptWhileAThousandBoxesStartAndAskForTheirAddresses() {
        long cap = 100_000;
        EgressLimiter limiter = new EgressLimiter(cap, stage.nowUs);
        stage.start(Stage.ORIGIN, env -> new Origin(env, () -> Stage.KEYS, stage, limiter));
        stage.sent.clear();
        for (int serial = 100; serial < 1_100; serial++) {
            stage.box(serial, 1);
        }

        long content = 0;
        for (int ms = 0; ms < 1_000; ms++) {
            stage.runMs(1);
            content += limiter.take(cap, stage.nowUs);
        }
        long datagrams = stage.sent.stream()
                .filter(datagram -> datagram.from() == Stage.ORIGIN)
                .mapToLong(datagram -> datagram.bytes().length)
                .sum();

        assertThat(content + datagrams)
                .as("%d of content, and datagrams", content)
                .isLessThanOrEqualTo(cap);
        assertThat(content).as("viewers keep most of it").isGreaterThan(cap * 3 / 4);
        assertThat(datagrams).as("greetings go on beside them").isGreaterThan(cap / 100);
    }

    private boolean beatsAPromise(Puppet liar) {
        Bid honest = bid(Need.PROMISED, 0);
        liar.list(LOW, _ -> {});
        Bid bid = liar.bidAtOrigin(LOW, Rank.RESCUE);
        (bid.isLeased() ? bid : honest).upload.end(Proof.NONE);
        return bid.isLeased();
    }

    /** From a new viewer, or from the box. */
    private Bid bid(Need need, int sequence) {
        return (need.forCopy ? box : viewer()).bidAtOrigin(need.segment + sequence, need.rank);
    }

    private Puppet viewer() {
        Puppet holder = new Puppet(stage, homes++);
        holder.list(SEGMENT, _ -> {});
        return holder;
    }
}
