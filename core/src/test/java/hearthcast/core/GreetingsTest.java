package hearthcast.core;

import static hearthcast.core.Stage.LOW;
import static hearthcast.core.Stage.SEGMENT;
import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.Puppet.Granted;
import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.Stage.Datagram;
import hearthcast.core.box.Offer;
import hearthcast.core.catalog.Reel;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Track;
import hearthcast.protocol.HomeCounter;
import hearthcast.protocol.auth.Rank;
import hearthcast.protocol.message.FillDecoder;
import hearthcast.protocol.message.GreetDecoder;
import hearthcast.protocol.message.HaveDecoder;
import hearthcast.protocol.message.HaveEncoder;
import hearthcast.protocol.transfer.Chunks;
import hearthcast.protocol.wire.Outbound;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a box and a holder tell each other, and what a stranger who copies or alters that can do. */
class GreetingsTest {
    private static final long ELSEWHERE = Stage.address(99);

    private final Stage stage = new Stage(SHARD_A);
    private Home box;
    private Puppet holder;

    /** The box has only the lowest rung, until a test has it copy the top. */
    @BeforeEach
    void lend() {
        stage.catalog = Stage.ladder(Shelf.RUN);
        stage.shard(SHARD_A);
        stage.origin(50_000_000);
        stage.lost = datagram -> datagram.type() == FillDecoder.TEMPLATE_ID;
        stage.transport.script = Scripted::flow;
        MemoryCache cache = new MemoryCache();
        cache.saveShelf(Shelf.of(LOW), Reel.of(stage.catalog, LOW).cell(0));
        box = stage.box(1, new Offer(1, Stage.UPLINK_BYTES_PER_S, 1L << 40), cache);
        holder = new Puppet(stage, 50);
        stage.runMs(13_000);
    }

    @Test
    void newsGoesToAnAddressThatHasEchoedItsTokenAndToNoOther() {
        Puppet unproven = new Puppet(stage, 51);
        Granted claimed = unproven.meet(SEGMENT);
        Granted granted = holder.meet(SEGMENT);
        holder.greet(granted, _ -> {});
        copyTheTopRung();
        assertThat(claimed.haves).hasSize(1);
        HaveDecoder.RungsDecoder rungs =
                granted.haves.getLast().read(new HaveDecoder()).rungs();
        assertThat(rungs.next().next().segments()).isEqualTo(Chunks.mask(0, Shelf.RUN));
    }

    @Test
    void aHolderCannotTurnTheNewsOnAnotherAddressWithItsOwnToken() {
        Granted granted = holder.meet(SEGMENT);
        holder.greet(granted, _ -> {});
        stage.runMs(10);
        holder.greet(granted, _ -> {});
        Datagram greeting = stage.sent.getLast();
        stage.deliver(new Datagram(ELSEWHERE, greeting.to(), greeting.bytes()));
        copyTheTopRung();
        assertThat(sentTo(ELSEWHERE)).singleElement().matches(have -> have.bytes().length <= greeting.bytes().length);
    }

    @Test
    void aReplayedGreetingGetsNoAnswerAndMovesNothing() {
        Granted granted = holder.meet(SEGMENT);
        holder.greet(granted, _ -> {});
        stage.runMs(10);
        for (Datagram greeting : stage.sent(GreetDecoder.TEMPLATE_ID)) {
            stage.deliver(new Datagram(ELSEWHERE, greeting.to(), greeting.bytes()));
        }
        copyTheTopRung();
        assertThat(sentTo(ELSEWHERE)).isEmpty();
        assertThat(granted.haves).hasSizeGreaterThan(2);
    }

    @Test
    void aGreetingThatIsShorterThanItsAnswerGetsNone() {
        stage.catalog = Stage.catalog(IntStream.range(0, 12)
                .mapToObj(track -> new Track(4_000 - track, 100_000, 4_000, 1, track < 11 ? track + 1 : Track.NONE))
                .toArray(Track[]::new));
        stage.lend(1, 1);
        assertThat(holder.meet(SEGMENT).haves).isEmpty();
        Ending ending = Ending.request(stage.viewer(51));
        stage.runMs(4_000);
        assertThat(stage.leases).anyMatch(lease -> lease.holder() == Stage.id(51));
        assertThat(ending.ends).containsExactly("PLAYED");
    }

    @Test
    void aTicketNeedsTheTokenThatWasSentToItsHolder() {
        Granted granted = holder.meet(LOW);
        long token = granted.token;
        for (long guess : new long[] {0, token + 1, new Puppet(stage, 51).meet(LOW).token}) {
            granted.token = guess;
            assertThat(box.secret(holder.ticket(granted, LOW, Rank.SOON, 0))).isNull();
            assertThat(holder.bid(granted, LOW).isLeased()).isFalse();
        }
        granted.token = token;
        assertThat(holder.bid(granted, LOW).isLeased()).isTrue();
    }

    @Test
    void aTicketForWhatTheBoxLacksIsAnsweredWithWhatItHas() {
        Granted granted = holder.meet(SEGMENT);
        assertThat(holder.bid(granted, SEGMENT).isLeased()).isFalse();
        stage.runMs(10);
        assertThat(granted.haves).hasSize(2);
        assertThat(box.counters().get(HomeCounter.LEASES_NOT_HELD)).isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aViewerHeedsNoHaveThatIsOldOrAltered(boolean altered) {
        Home viewer = stage.viewer(51);
        stage.transport.script = transfer ->
                transfer.flow(transfer.ticket.holder() == Stage.id(1) ? 100_000_000 : Stage.UPLINK_BYTES_PER_S);
        viewer.request(SEGMENT, 4_000_000, false, false, new Ending());
        stage.runMs(1_000);
        Datagram old = stage.sent(HaveDecoder.TEMPLATE_ID).getFirst();
        copyTheTopRung();
        stage.stop(Stage.ORIGIN);
        stage.stop(SHARD_A);
        byte[] bytes = old.bytes().clone();
        if (altered) {
            new HaveEncoder()
                    .wrap(new UnsafeBuffer(bytes), Outbound.OVERHEAD_BYTES - Long.BYTES)
                    .serial(1_000)
                    .stripe(0);
        }
        Ending ending = new Ending();
        viewer.request(SEGMENT + 1, 4_000_000, false, false, ending);
        stage.after(100_000, () -> stage.deliver(new Datagram(old.from(), old.to(), bytes)));
        stage.runMs(4_000);
        Ending next = new Ending();
        viewer.request(SEGMENT + 2, 4_000_000, false, false, next);
        stage.runMs(4_000);
        assertThat(List.of(ending.played, next.played)).containsExactly(SEGMENT + 1, SEGMENT + 2);
    }

    private void copyTheTopRung() {
        stage.order(1, SEGMENT);
        stage.runUntil(() -> box.counters().get(HomeCounter.COPIES) == Shelf.RUN, 60_000);
        stage.runMs(100);
    }

    private List<Datagram> sentTo(long address) {
        return stage.sent.stream().filter(datagram -> datagram.to() == address).toList();
    }
}
