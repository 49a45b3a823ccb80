package hearthcast.lab.baseline;

import hearthcast.core.catalog.Shelf;
import hearthcast.protocol.Env;
import hearthcast.protocol.Node;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Names a random sample of a swarm's boxes, and introduces the client to those behind routers. It knows neither who is
 * busy now nor which pairs can connect. Its lists shrink while its own queues are long.
 */
public final class Tracker implements Node {
    private static final int TICK_US = 100_000;
    private static final int MAX_EXAMINED = 600;
    private static final int LONGEST_ECHO_US = 30_000;
    private static final double LEAST_LIST_SHARE = 0.15;

    private final Surroundings around;
    private final Env env;
    private final long address;
    private final Long2ObjectHashMap<Peer> peers = new Long2ObjectHashMap<>();
    private final Int2ObjectHashMap<List<Holding>> shelves = new Int2ObjectHashMap<>();
    private final SwarmCrowds crowds;
    private double listShare = 1;
    private boolean keepingUp = true;

    private record Holding(Peer peer, int cells) {}

    public Tracker(Surroundings around, long address) {
        this.around = around;
        this.env = around.env();
        this.address = address;
        this.crowds = new SwarmCrowds(around);
    }

    @Override
    public void onDatagram(DirectBuffer datagram, int length, long from) {
        Message message = Message.read(datagram, length);
        long[] words = message.words();
        switch (message.type()) {
            case ANNOUNCE -> onAnnounce(from, words);
            case SHELVES -> onShelves(words);
            case ASK -> onAsk(from, words);
            case REPORT -> {
                for (int word = 0; word < words.length; word += 2) {
                    Peer peer = peers.get(words[word]);
                    if (peer != null) {
                        peer.onReport(words[word + 1]);
                    }
                }
            }
            case PUBLISHED -> crowds.onPublished(words[0]);
            case ECHO -> keepingUp = env.nowUs() - words[0] < LONGEST_ECHO_US;
            default -> throw new IllegalStateException(message.type() + " is not for a tracker");
        }
    }

    @Override
    public void onWake() {
        listShare = Math.clamp(keepingUp ? listShare + 0.03 : listShare * 0.7, LEAST_LIST_SHARE, 1);
        keepingUp = false;
        Message.send(env, address, Message.Type.ECHO, env.nowUs());
        env.wakeAt(env.nowUs() + TICK_US);
    }

    private void onAnnounce(long from, long[] words) {
        Peer peer = peers.get(words[0]);
        if (peer == null) {
            peer = new Peer(words[0], words[1]);
            peers.put(peer.id, peer);
            crowds.enlist(peer);
        }
        peer.heardUs = env.nowUs();
        peer.address = from;
        peer.behindRouter = words[2] != from;
        peer.ipv6 = words[3];
        peer.loadPercent = (int) words[4];
        crowds.onAnnounce(peer, Arrays.copyOfRange(words, 6, words.length));
        if (peer.pagesKnown < words[5]) {
            Message.send(env, from, Message.Type.WHICH_SHELVES);
        }
    }

    private void onShelves(long[] words) {
        Peer peer = peers.get(words[0]);
        if (peer != null && words[1] == peer.pagesKnown) {
            peer.pagesKnown++;
            for (int word = 2; word < words.length; word++) {
                shelves.computeIfAbsent((int) (words[word] >>> Integer.SIZE), (int _) -> new ArrayList<>())
                        .add(new Holding(peer, (int) words[word]));
            }
        }
    }

    private void onAsk(long from, long[] words) {
        long client = words[0];
        long ipv6 = words[1];
        long swarm = words[2];
        int wanted = (int) Math.ceil(listShare * (double) Math.min(words[3], Message.MAX_WORDS / 4));
        List<Peer> named = holders(swarm, wanted);
        Swarm.Reason reason = Swarm.Reason.values()[(int) words[4]];
        List<Peer> relays = crowds.onAsk(swarm, client, reason, !named.isEmpty());
        boolean oneStripe = reason == Swarm.Reason.COPYING && around.isLive(swarm);
        // Relays have more to spare than the holders whose shortage called for them.
        int relaysWanted = Math.min(relays.size(), Math.max(wanted - named.size(), wanted / 2));
        named.subList(Math.min(named.size(), wanted - relaysWanted), named.size())
                .clear();
        for (int i = 0; i < Math.min(relays.size(), MAX_EXAMINED) && named.size() < wanted; i++) {
            Peer relay = draw(relays, i);
            if (relay.isAlive(env.nowUs())
                    && relay.id != client
                    && (!oneStripe || Stripes.of(relay.id) == Stripes.of(client))) {
                named.add(relay);
            }
        }
        long[] reply = new long[1 + 4 * named.size()];
        int word = 0;
        reply[word++] = swarm;
        for (Peer peer : named) {
            boolean overIpv6 = ipv6 != 0 && peer.ipv6 != 0 && peer.behindRouter;
            reply[word++] = peer.id;
            reply[word++] = overIpv6 ? peer.ipv6 : peer.address;
            reply[word++] = peer.advertisedBytesPerS;
            reply[word++] = peer.measuredBytesPerS;
            if (peer.behindRouter) {
                around.counters().increment(BaselineCounter.INTRODUCED);
                Message.send(env, peer.address, Message.Type.INTRODUCE, swarm, overIpv6 ? ipv6 : from);
            }
        }
        if (named.isEmpty()) {
            around.counters().increment(BaselineCounter.EMPTY_LISTS);
        }
        Message.send(env, from, Message.Type.PEERS, reply);
    }

    private List<Peer> holders(long swarm, int wanted) {
        List<Holding> all = around.isLive(swarm) ? List.of() : shelves.getOrDefault(Shelf.of(swarm), List.of());
        int cell = around.cell(swarm);
        List<Peer> named = new ArrayList<>();
        for (int i = 0; i < Math.min(all.size(), MAX_EXAMINED) && named.size() < wanted; i++) {
            Holding holding = draw(all, i);
            if ((holding.cells() & cell) != 0 && holding.peer().isAlive(env.nowUs())) {
                named.add(holding.peer());
            }
        }
        return named;
    }

    /** One step of a shuffle. */
    private <T> T draw(List<T> items, int drawn) {
        Collections.swap(items, drawn, env.random().nextInt(drawn, items.size()));
        return items.get(drawn);
    }
}
