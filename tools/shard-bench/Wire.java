package hearthcast.lab.bench.placement;

import hearthcast.protocol.Address;
import hearthcast.protocol.Counters;
import hearthcast.protocol.Env;
import hearthcast.protocol.auth.Grant;
import hearthcast.protocol.auth.Keyring;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.wire.Outbound;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Stands in for the benchmark's class of this name, with a virtual clock and no sockets. */
final class Wire implements Env {
    static final long START_MS = 1_800_000_000_000L;

    final Outbound outbound = new Outbound();
    final Counters<Count> counts = new Counters<>(Count.class);
    final Sockets sockets = new Sockets();
    final Mailbag sent = new Mailbag();
    final int lane = 0;
    TrialWindow window = TrialWindow.NONE;
    PlacementTally tally = new PlacementTally();
    long nowUs = 1_000_000_000;

    private final Keyring keys;
    private final Mac mac = new Mac();
    private final RandomGenerator random;
    private int socket;

    final class Sockets {
        void send(int from, long to, DirectBuffer datagram, int length) {
            sent.add(addressOf(from), datagram, length);
        }
    }

    Wire(RegionHomes fleet) {
        keys = fleet.keys();
        random = new SplittableRandom(fleet.seed());
    }

    long tick() {
        return nowUs;
    }

    Wire from(int number) {
        socket = number;
        return this;
    }

    long addressOf(int number) {
        return Address.of((127 << 24 | 9 << 16 | 1) + number % RegionHomes.SOCKETS, 40_000);
    }

    void sendUnder(Grant grant, long to, MessageEncoderFlyweight message, int leastBytes) {
        mac.useHomeKey(keys, grant.epoch(), grant.box());
        outbound.sendPadded(this, to, message, grant.box(), 0, mac.use(mac.grantKey(grant)), leastBytes);
    }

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
        return START_MS + nowUs / 1_000;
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
