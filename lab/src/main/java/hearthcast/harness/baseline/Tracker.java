package hearthcast.harness.baseline;

import hearthcast.core.Env;
import hearthcast.core.Node;
import hearthcast.core.catalog.Shelf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/** Names a random sample of a segment's holders that are alive and fast enough. It does not know who is busy. */
final class Tracker implements Node {
    private static final int TICK_US = 200_000;
    private static final int MAX_EXAMINED = 500;

    private final Surroundings around;
    private final Env env;
    private final Long2ObjectHashMap<Peer> peers = new Long2ObjectHashMap<>();
    private final Int2ObjectHashMap<List<Holding>> shelves = new Int2ObjectHashMap<>();
    private final LiveCache live;

    /** A peer, and the mask of the titles that it has. */
    record Holding(Peer peer, int titles) {}

    Tracker(Surroundings around) {
        this.around = around;
        this.env = around.env();
        this.live = new LiveCache(around);
    }

    @Override
    public void onDatagram(DirectBuffer datagram, int length, long from) {
        Message message = Message.read(datagram, length);
        long[] words = message.words();
        switch (message.type()) {
            case ANNOUNCE -> onAnnounce(from, words);
            case ASK -> onAsk(from, words[0], words[1], words[2], words[3] == 1);
            case REPORT -> {
                Peer peer = peers.get(words[0]);
                if (peer != null) {
                    peer.onReport(words[1], env.nowUs());
                }
            }
            case PUBLISHED -> live.onPublished(words[0]);
            case FETCHED -> live.onFetched(from, words[0], words[2] == 1);
            case PEERS, FETCH -> throw new IllegalStateException(message.type() + " is not for a tracker");
        }
    }

    @Override
    public void onWake() {
        live.onTick();
        env.wakeAt(env.nowUs() + TICK_US);
    }

    private void onAnnounce(long from, long[] words) {
        Peer peer = peers.get(from);
        if (peer == null) {
            peer = new Peer(from, words[0]);
            peers.put(from, peer);
            if (words[1] == 1) {
                live.enlist(peer);
            }
        }
        peer.heardUs = env.nowUs();
        if (words[2] == peer.pagesKnown) {
            peer.pagesKnown++;
            for (int word = 3; word < words.length; word++) {
                shelves.computeIfAbsent((int) (words[word] >>> Integer.SIZE), (int _) -> new ArrayList<>())
                        .add(new Holding(peer, (int) words[word]));
            }
        }
    }

    private void onAsk(long from, long number, long segment, long leastBytesPerS, boolean firstAsk) {
        List<Holding> holders = around.isLive(segment)
                ? live.onAsk(segment, firstAsk)
                : shelves.getOrDefault(Shelf.of(segment), List.of());
        int title = around.cell(segment);
        long[] reply = new long[Math.min(1 + 3 * around.tactics().listSize(), Message.MAX_WORDS)];
        int words = 0;
        reply[words++] = number;
        for (int i = 0; i < Math.min(holders.size(), MAX_EXAMINED) && words + 3 <= reply.length; i++) {
            Collections.swap(holders, i, env.random().nextInt(i, holders.size()));
            Peer peer = holders.get(i).peer();
            long speed = peer.speed(env.nowUs());
            if ((holders.get(i).titles() & title) != 0 && speed > leastBytesPerS) {
                reply[words++] = peer.address;
                reply[words++] = peer.advertisedBytesPerS;
                reply[words++] = speed;
            }
        }
        if (words == 1) {
            around.counters().increment(BaselineCounter.EMPTY_LISTS);
        }
        Message.send(env, from, Message.Type.PEERS, Arrays.copyOf(reply, words));
    }
}
