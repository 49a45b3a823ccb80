package hearthcast.client.health;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.health.Subject.Service;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Directory;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.Topology;
import hearthcast.core.viewer.Refusal;
import hearthcast.core.viewer.Requester;
import hearthcast.protocol.auth.Key;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.auth.Pass;
import hearthcast.protocol.auth.Proof;
import hearthcast.protocol.message.AskHighestTermEncoder;
import hearthcast.protocol.message.HelloEncoder;
import hearthcast.protocol.message.HighestTermEncoder;
import hearthcast.protocol.message.RedirectEncoder;
import hearthcast.protocol.message.WelcomeEncoder;
import hearthcast.protocol.transfer.Segment;
import hearthcast.protocol.wire.Outbound;
import hearthcast.transport.media.Dialer;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What each kind of traffic makes a home say. The server module's model covers what is then made of it. */
class LookoutTest implements Directory, Dialer.Receiver, Requester {
    private static final long HOME = 1;
    private static final long SHARD = 10;
    private static final long OTHER_SHARD = 11;
    private static final long ORIGIN = 20;
    private static final long LEDGER = 30;

    private long nowUs;
    private final Experience experience = new Experience(() -> nowUs);
    private final Lookout lookout = new Lookout(experience, this, HOME);
    private final Outbound outbound = new Outbound();

    @BeforeEach
    void lend() {
        experience.lendsWhile(() -> true);
    }

    @Test
    void aShardFailsUntilItsOwnAddressAnswers() {
        repeat(3, () -> {
            send(OTHER_SHARD, HOME, new HelloEncoder());
            receive(OTHER_SHARD + 100, new WelcomeEncoder());
        });
        assertThat(complaints()).containsExactly(new Subject(Service.SHARD, OTHER_SHARD));

        receive(OTHER_SHARD, new WelcomeEncoder());
        assertThat(complaints()).isEmpty();
    }

    @Test
    void retestsKeepNoComplaintAliveOfAShardThatIsNoLongerNeeded() {
        send(OTHER_SHARD, HOME, new HelloEncoder());
        Runnable retest = () -> lookout.retest(
                experience.takeRetests(), shard -> send(shard, HOME, new HelloEncoder()), address -> address);
        repeat(4, retest);
        assertThat(complaints()).hasSize(1);

        repeat(15, retest);
        assertThat(complaints()).isEmpty();
    }

    @Test
    void aLedgerThatOnlyRedirectsFailsButNotForAFormerId() {
        repeat(8, () -> send(LEDGER, HOME + 1, new AskHighestTermEncoder()));
        assertThat(complaints()).isEmpty();

        repeat(8, () -> {
            send(LEDGER + 1, HOME, new AskHighestTermEncoder());
            receive(LEDGER + 1, new RedirectEncoder());
        });
        assertThat(complaints()).containsExactly(new Subject(Service.LEDGER, LEDGER));

        receive(LEDGER + 2, new HighestTermEncoder());
        assertThat(complaints()).isEmpty();
    }

    @Test
    void aSilentReplicaFailsOnlyWhileAnotherPays() {
        repeat(8, () -> send(LEDGER + 2, HOME, new AskHighestTermEncoder()));
        assertThat(complaints()).containsExactly(new Subject(Service.LEDGER, LEDGER));

        send(LEDGER, HOME, new AskHighestTermEncoder());
        receive(LEDGER, new HighestTermEncoder());
        assertThat(complaints()).containsExactly(new Subject(Service.REPLICA, LEDGER + 2));
        assertThat(experience.takeRetests()).isEmpty();

        receive(LEDGER + 2, new RedirectEncoder());
        assertThat(complaints()).isEmpty();
    }

    @Test
    void aReplicaMayAnswerFromAnotherAddress() {
        repeat(8, () -> {
            send(LEDGER + 1, HOME, new AskHighestTermEncoder());
            receive(LEDGER + 100, new HighestTermEncoder());
        });

        assertThat(complaints()).isEmpty();
    }

    @Test
    void anOriginFailsBySilenceAndNotByBeingFullOrOvertaken() {
        repeat(3, () -> bid(50_000, _ -> {}));
        repeat(3, () -> bid(900_000, receiver -> receiver.onTurnedAway(false)));
        assertThat(complaints()).isEmpty();

        repeat(1, () -> bid(900_000, _ -> {}));
        repeat(1, () -> bid(0, Dialer.Receiver::onBroken));
        assertThat(complaints()).containsExactly(new Subject(Service.ORIGIN, ORIGIN));

        bid(0, receiver -> receiver.onBytes(ByteBuffer.allocate(1)));
        assertThat(complaints()).isEmpty();
    }

    @Test
    void onlyRefusalsForWantOfRoomOrTimeOnALineThatWorksCount() {
        refuse(Refusal.TOO_SLOW, false);
        refuse(Refusal.TOO_SLOW, false);
        assertThat(complaints()).isEmpty();

        for (Refusal reason :
                List.of(Refusal.TOO_SLOW, Refusal.NOT_PUBLISHED, Refusal.UNKNOWN_TITLE, Refusal.NO_CAPACITY)) {
            refuse(reason, true);
            assertThat(complaints()).isEmpty();
        }

        refuse(Refusal.TOO_SLOW, true);
        assertThat(complaints()).containsExactly(Subject.PLAY);
        assertThat(experience.hasNews()).isTrue();
        experience.tell();
        assertThat(experience.hasNews()).isFalse();

        repeat(8, () -> {});
        assertThat(complaints()).isEmpty();
        assertThat(experience.hasNews()).isTrue();
    }

    private void repeat(int times, Runnable step) {
        for (int left = times; left > 0; left--) {
            step.run();
            nowUs += 4_000_000;
            receive(SHARD, new WelcomeEncoder());
        }
    }

    private void refuse(Refusal reason, boolean isLineUp) {
        Requester watched = lookout.watching((Requester) this);
        send(SHARD, HOME, new HelloEncoder());
        if (isLineUp) {
            receive(SHARD, new WelcomeEncoder());
        }
        nowUs += 2_000_000;
        watched.onRefused(reason, 0);
    }

    private void bid(long lastsUs, Consumer<Dialer.Receiver> origin) {
        Dialer dialer = (_, _, _, _, receiver) -> {
            origin.accept(receiver);
            return _ -> {};
        };
        Dialer.Call call = lookout.watching(dialer).dial(ORIGIN, new Pass(HOME, 0, 0, 0).ticket(1, 0, 1), 0, 1, this);
        nowUs += lastsUs;
        call.close(Proof.NONE);
    }

    private void send(long to, long home, MessageEncoderFlyweight message) {
        lookout.watching((_, _, _) -> {}).send(to, outbound.datagram(), seal(home, message));
    }

    private void receive(long from, MessageEncoderFlyweight message) {
        lookout.onDatagram(outbound.datagram(), seal(HOME, message), from);
    }

    private int seal(long home, MessageEncoderFlyweight message) {
        return outbound.seal(outbound.begin(message), home, 0, new Mac().use(new Key(1, 2)), 0);
    }

    private List<Subject> complaints() {
        return experience.words().stream()
                .map(packed -> Word.unpack(packed).orElseThrow())
                .filter(Word::failed)
                .map(Word::subject)
                .toList();
    }

    @Override
    public Topology topology() {
        return new Topology(
                List.of(new Region("north", List.of(SHARD, OTHER_SHARD), 2, 0)),
                List.of(ORIGIN),
                List.of(List.of(LEDGER, LEDGER + 1, LEDGER + 2)),
                true);
    }

    @Override
    public Catalog catalog() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void onBytes(ByteBuffer body) {}

    @Override
    public void onTurnedAway(boolean missing) {}

    @Override
    public void onBroken() {}

    @Override
    public void onPlayed(long segment, Segment content, int centralBytes) {}

    @Override
    public void onRefused(Refusal reason, int retryAfterMs) {}
}
