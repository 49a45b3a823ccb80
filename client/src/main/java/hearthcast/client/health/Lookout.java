package hearthcast.client.health;

import hearthcast.client.health.Subject.Service;
import hearthcast.core.catalog.Directory;
import hearthcast.core.viewer.Refusal;
import hearthcast.core.viewer.Requester;
import hearthcast.protocol.auth.HomeId;
import hearthcast.protocol.auth.Proof;
import hearthcast.protocol.message.AskDecoder;
import hearthcast.protocol.message.AskHighestTermDecoder;
import hearthcast.protocol.message.HelloDecoder;
import hearthcast.protocol.message.HighestTermDecoder;
import hearthcast.protocol.message.JoinDecoder;
import hearthcast.protocol.message.RedirectDecoder;
import hearthcast.protocol.message.SettledDecoder;
import hearthcast.protocol.message.SubmitDecoder;
import hearthcast.protocol.transfer.Segment;
import hearthcast.protocol.wire.Inbound;
import hearthcast.transport.media.Dialer;
import hearthcast.transport.net.Addresses;
import hearthcast.transport.net.Sender;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;
import org.agrona.DirectBuffer;

/** Watches what a home's core sends to servers and gets back, and tells its {@link Experience}. The loop's thread owns it. */
public final class Lookout {
    /** The core gives a silent origin longer than this. One that it leaves sooner was only overtaken by a box. */
    private static final long LEAST_WAIT_US = 300_000;

    private static final int CONNECT_TIMEOUT_MS = 2_500;

    private final Experience experience;
    private final Directory directory;
    private final long home;
    private final Inbound framed = new Inbound();
    private boolean isRetesting;
    private long lastReplica;

    public Lookout(Experience experience, Directory directory, long home) {
        this.experience = experience;
        this.directory = directory;
        this.home = home;
    }

    public Sender watching(Sender sender) {
        return new Sender() {
            @Override
            public void send(long to, DirectBuffer datagram, int length) {
                onSent(to, datagram, length);
                sender.send(to, datagram, length);
            }

            @Override
            public void sendNear(long to, DirectBuffer datagram, int length) {
                sender.sendNear(to, datagram, length);
            }

            @Override
            public void onSeenAs(long address) {
                sender.onSeenAs(address);
            }

            @Override
            public boolean isNested() {
                return sender.isNested();
            }

            @Override
            public boolean hairpins() {
                return sender.hairpins();
            }
        };
    }

    public Dialer watching(Dialer dialer) {
        return (address, ticket, first, end, receiver) -> {
            if (!ticket.isCentral()) {
                return dialer.dial(address, ticket, first, end, receiver);
            }
            Bid bid = new Bid(new Subject(Service.ORIGIN, address), receiver);
            Dialer.Call call = dialer.dial(address, ticket, first, end, bid);
            return (Proof proof) -> {
                bid.onLeft();
                call.close(proof);
            };
        };
    }

    /** For a player's request that is about to be made. */
    public Requester watching(Requester requester) {
        experience.onRequest();
        return new Requester() {
            @Override
            public void onPlayed(long segment, Segment content, int centralBytes) {
                experience.onPlayed();
                requester.onPlayed(segment, content, centralBytes);
            }

            @Override
            public void onRefused(Refusal reason, int retryAfterMs) {
                if (reason == Refusal.NO_CAPACITY || reason == Refusal.TOO_SLOW) {
                    experience.onRefused();
                }
                requester.onRefused(reason, retryAfterMs);
            }
        };
    }

    public void onDatagram(DirectBuffer datagram, int length, long from) {
        if (isShard(from)) {
            experience.onServed(new Subject(Service.SHARD, from));
        } else if (isOwn(datagram, length)) {
            switch (framed.type()) {
                case SettledDecoder.TEMPLATE_ID, HighestTermDecoder.TEMPLATE_ID -> {
                    ledger().forEach(experience::onServed);
                    onReplicaHeard(from);
                }
                case RedirectDecoder.TEMPLATE_ID -> onReplicaHeard(from);
                default -> {}
            }
        }
    }

    /** A box takes the ledger's answers from any address. */
    private void onReplicaHeard(long from) {
        boolean isListed = directory.topology().ledgerGroups().stream().anyMatch(group -> group.contains(from));
        experience.onServed(new Subject(Service.REPLICA, isListed ? from : lastReplica));
    }

    /**
     * Tries again those that have missed a request: a shard by a greeting, and any other by a bare connection.
     *
     * @param route gives the address at which this host reaches a server
     */
    public void retest(List<Subject> due, LongConsumer greet, LongUnaryOperator route) {
        isRetesting = true;
        for (Subject subject : due) {
            if (subject.service() == Service.SHARD) {
                greet.accept(subject.server());
            } else if (isShard(subject.server())
                    || directory.topology().origins().contains(subject.server())) {
                InetSocketAddress address = Addresses.toSocket(route.applyAsLong(subject.server()));
                Thread.startVirtualThread(() -> experience.onConnection(subject, connects(address)));
            }
        }
        isRetesting = false;
    }

    private static boolean connects(InetSocketAddress address) {
        try (Socket socket = new Socket(Proxy.NO_PROXY)) {
            socket.connect(address, CONNECT_TIMEOUT_MS);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private void onSent(long to, DirectBuffer datagram, int length) {
        if (isRetesting || !isOwn(datagram, length)) {
            return;
        }
        switch (framed.type()) {
            case HelloDecoder.TEMPLATE_ID, AskDecoder.TEMPLATE_ID, JoinDecoder.TEMPLATE_ID -> {
                if (isShard(to)) {
                    experience.onAsked(new Subject(Service.SHARD, to));
                }
            }
            case SubmitDecoder.TEMPLATE_ID, AskHighestTermDecoder.TEMPLATE_ID -> {
                ledger().forEach(experience::onAsked);
                experience.onAsked(new Subject(Service.REPLICA, to));
                lastReplica = to;
            }
            default -> {}
        }
    }

    /** A box also submits under its former ids, whose keys the ledger may have lost. */
    private boolean isOwn(DirectBuffer datagram, int length) {
        return framed.frame(datagram, length) && framed.home() == home;
    }

    private boolean isShard(long address) {
        return directory.topology().regions().get(HomeId.region(home)).shards().contains(address);
    }

    /** Empty while the directory lacks this home's group. */
    private List<Subject> ledger() {
        return directory.topology().ledgerGroups().stream()
                .skip(HomeId.ledgerGroup(home))
                .limit(1)
                .map(group -> new Subject(Service.LEDGER, group.getFirst()))
                .toList();
    }

    /** One transfer from an origin, which has served the home if it says anything at all. */
    private final class Bid implements Dialer.Receiver {
        private final Subject origin;
        private final Dialer.Receiver receiver;
        private final long dialledUs = experience.nowUs();
        private boolean isNoted;

        Bid(Subject origin, Dialer.Receiver receiver) {
            this.origin = origin;
            this.receiver = receiver;
        }

        @Override
        public void onBytes(ByteBuffer body) {
            note(true);
            experience.onHeard();
            receiver.onBytes(body);
        }

        @Override
        public void onTurnedAway(boolean missing) {
            note(true);
            receiver.onTurnedAway(missing);
        }

        @Override
        public void onBroken() {
            note(false);
            receiver.onBroken();
        }

        void onLeft() {
            if (experience.nowUs() - dialledUs >= LEAST_WAIT_US) {
                note(false);
            }
        }

        private void note(boolean isAnswered) {
            if (!isNoted && isAnswered) {
                experience.onServed(origin);
            } else if (!isNoted) {
                experience.onAsked(origin);
            }
            isNoted = true;
        }
    }
}
