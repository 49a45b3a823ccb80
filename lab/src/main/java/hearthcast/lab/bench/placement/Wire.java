package hearthcast.lab.bench.placement;

import hearthcast.protocol.Counters;
import hearthcast.protocol.Env;
import hearthcast.protocol.auth.Grant;
import hearthcast.protocol.auth.Keyring;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.wire.Outbound;
import hearthcast.transport.net.Loop;
import hearthcast.transport.net.PolledSockets;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** What the homes of one thread share: its sockets, clock and counters, and the means to speak as any of them. */
final class Wire implements Env {
    final Outbound outbound = new Outbound();
    final Counters<Count> counts = new Counters<>(Count.class);

    final PolledSockets sockets;
    final int lane;

    /** The trial in hand, and its times so far. */
    TrialWindow window = TrialWindow.NONE;

    PlacementTally tally = new PlacementTally();

    private final Keyring keys;
    private final Mac mac = new Mac();
    private final RandomGenerator random;
    private int socket;
    private long nowUs = Loop.nowUs();

    Wire(RegionHomes fleet, int thread) {
        keys = fleet.keys();
        lane = fleet.lane(thread);
        random = new SplittableRandom(fleet.seed() ^ fleet.boxId(lane, 0));
        sockets = new PolledSockets(fleet.sockets(thread));
    }

    /** Reads the clock. It stands still until the next call, which must come after each datagram arrives. */
    long tick() {
        nowUs = Loop.nowUs();
        return nowUs;
    }

    /** Chooses the socket that {@link #send} uses, by any number that is fixed for a home. */
    Wire from(int number) {
        socket = number % sockets.size();
        return this;
    }

    long addressOf(int number) {
        return sockets.address(number % sockets.size());
    }

    /** Seals a message from {@link #outbound} with this grant's key, for its box, and sends it. */
    void sendUnder(Grant grant, long to, MessageEncoderFlyweight message, int leastBytes) {
        mac.useHomeKey(keys, grant.epoch(), grant.box());
        outbound.sendPadded(this, to, message, grant.box(), 0, mac.use(mac.grantKey(grant)), leastBytes);
    }

    /** Seals a message from {@link #outbound} as this home, and sends it. */
    void sendAs(long home, long to, MessageEncoderFlyweight message, int leastBytes) {
        mac.useHomeKey(keys, keys.currentEpoch(), home);
        outbound.sendPadded(this, to, message, home, keys.currentEpoch(), mac, leastBytes);
    }

    @Override
    public void send(long to, DirectBuffer datagram, int length) {
        counts.increment(Count.SENT);
        sockets.send(socket, to, datagram, length);
    }

    @Override
    public long nowUs() {
        return nowUs;
    }

    @Override
    public long wallMs() {
        return System.currentTimeMillis();
    }

    @Override
    public void wakeAt(long atUs) {
        throw new UnsupportedOperationException("each home keeps its own timer");
    }

    @Override
    public RandomGenerator random() {
        return random;
    }
}
