package hearthcast.lab.baseline;

import hearthcast.protocol.Backoff;
import hearthcast.protocol.Env;
import hearthcast.protocol.auth.HomeId;
import hearthcast.protocol.transfer.Chunks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A client's peers for one run or live stream. It keeps them between segments, and asks for more when it is short. */
final class Swarm {
    private static final long NEVER = Long.MIN_VALUE / 2;
    private static final int ASK_TIMEOUT_US = 350_000;
    /** Peers that can connect have done so this long after a list. */
    private static final int CONNECTING_US = 100_000;

    /** A short list may come from a busy tracker, so it will do for this long for each peer after the first. */
    private static final int MAKE_DO_US = 8_000_000;

    private static final int LONGEST_BACKOFF_US = 8_000_000;
    private static final int KEEP_OPEN_US = 9_000_000;
    private static final int DOUBT_EVERY_US = 3_000_000;
    private static final int MOST_LINKS = 48;
    private static final int LEAST_PER_STRIPE = 3;
    private static final double FAR_WEIGHT = 0.05;

    /** Why a client asks. */
    enum Reason {
        PLAYING,
        /** Its peers are all busy. */
        SHORT,
        COPYING
    }

    final long key;
    private final Client client;
    private final Surroundings around;
    private final Env env;
    private final List<SwarmLink> links = new ArrayList<>();
    private final boolean live;
    private final int listSize;
    private int asks;
    private int rank;
    private long tracker;
    private long undecidedSinceUs = NEVER;
    private long askedUs = NEVER;
    private boolean askedFar;
    private long answeredUs = NEVER;
    private long askAgainUs = NEVER;
    private long doubtedUs = NEVER;
    private long silentUs = NEVER;
    private long keptOpenUs;
    private long renewUs;

    Swarm(Client client, long key) {
        this.client = client;
        this.around = client.around;
        this.env = around.env();
        this.key = key;
        live = around.isLive(key);
        listSize = around.tactics().listSize() * (live && !client.copies ? 2 : 1);
        rank = live ? 0 : env.random().nextInt(2);
    }

    /** Keeps enough peers, and returns when to call again. */
    long tend(long nowUs) {
        if (nowUs - keptOpenUs > KEEP_OPEN_US) {
            keptOpenUs = nowUs;
            links.removeIf(link -> !link.connected && !link.inUse && nowUs - link.pingedUs > DOUBT_EVERY_US);
            for (SwarmLink link : links) {
                if (nowUs - link.pingedUs > SwarmLink.LIFE_US - 3 * KEEP_OPEN_US) {
                    ping(link);
                } else {
                    Message.keepOpen(env, link.address);
                }
            }
        }
        if (hasEnough() && nowUs < renewUs) {
            return keptOpenUs + KEEP_OPEN_US + 1;
        }
        long makeDoUs = live || doubtedUs > askedUs ? 0 : MAKE_DO_US * (connected() - 1L);
        if (nowUs < askedUs + makeDoUs) {
            return Math.min(askedUs + makeDoUs, keptOpenUs + KEEP_OPEN_US + 1);
        }
        if (nowUs >= askAgainUs) {
            ask(Reason.PLAYING);
        }
        return askAgainUs;
    }

    /** A download has waited for a peer for too long. */
    void onShort() {
        if (env.nowUs() >= askAgainUs) {
            ask(Reason.SHORT);
        }
    }

    void onPeers(long from, long[] words) {
        long nowUs = env.nowUs();
        if (undecidedSinceUs != NEVER && !client.copies) {
            client.witness.decided(nowUs - undecidedSinceUs);
        }
        undecidedSinceUs = NEVER;
        answeredUs = nowUs;
        renewUs = nowUs + SwarmLink.LIFE_US * 2L / 3 + env.random().nextInt(SwarmLink.LIFE_US / 4);
        boolean far = !around.region(HomeId.region(client.id)).shards().contains(from);
        tracker = far ? tracker : from;
        for (int word = 1; word < words.length; word += 4) {
            meet(words[word], words[word + 1], far, words[word + 2], words[word + 3]);
        }
    }

    void meet(long id, long address, boolean far, long advertisedBytesPerS, long measuredBytesPerS) {
        SwarmLink link = find(id);
        if (link == null) {
            link = new SwarmLink(id, live, far, advertisedBytesPerS, measuredBytesPerS);
            links.add(link);
        } else if (link.connected || env.nowUs() - link.pingedUs < CONNECTING_US) {
            return;
        }
        link.address = address;
        ping(link);
    }

    void onHave(long from, long[] words) {
        SwarmLink link = find(words[0]);
        if (link != null) {
            if (!link.everConnected) {
                around.counters().increment(BaselineCounter.CONNECTED);
            }
            link.address = from;
            link.connected = true;
            link.everConnected = true;
            link.topSegments = words[2];
            link.lowestSegments = words[3];
        }
    }

    /** One silent peer is doubted. A second may mean that many have gone, so all must answer again. */
    void onSilent(SwarmLink silent) {
        long nowUs = env.nowUs();
        boolean many = nowUs - silentUs < DOUBT_EVERY_US && nowUs - doubtedUs > DOUBT_EVERY_US;
        silentUs = nowUs;
        if (many) {
            doubtedUs = nowUs;
            asks = Math.min(asks, 2);
            askAgainUs = Math.min(askAgainUs, nowUs + CONNECTING_US);
        }
        for (SwarmLink link : links) {
            if (link == silent || (many && link.connected)) {
                link.connected = false;
                ping(link);
            }
        }
    }

    /** The best peer that has the segment and is not known to be busy. */
    @Nullable
    SwarmLink choose(long segment, boolean lowest, int chunks, long nowUs) {
        SwarmLink best = null;
        double bestRank = 0;
        for (SwarmLink link : links) {
            if (!link.inUse && nowUs >= link.restsUntilUs && (link.offers(segment, lowest) & chunks) != 0) {
                // The greatest speed over an exponential draw is a draw weighted by speed.
                double rank = around.tactics().fastestFirst()
                        ? (double) link.advertisedBytesPerS + env.random().nextDouble()
                        : link.bytesPerS / env.random().nextExponential();
                rank *= link.far ? FAR_WEIGHT : 1;
                if (rank > bestRank) {
                    best = link;
                    bestRank = rank;
                }
            }
        }
        return best;
    }

    /** How many peers have the rarest of these chunks. */
    int holders(long segment, boolean lowest, int chunks) {
        int fewest = Integer.MAX_VALUE;
        for (int chunk = 0;
                chunk < Chunks.COUNT;
                chunk += live && !lowest ? Chunks.COUNT / Stripes.COUNT : Chunks.COUNT) {
            int count = 0;
            for (SwarmLink link : links) {
                count += link.offers(segment, lowest) >>> chunk & 1;
            }
            fewest = (chunks >>> chunk & 1) == 0 ? fewest : Math.min(fewest, count);
        }
        return fewest;
    }

    /** Whether peers may be about to answer. */
    boolean isConnecting(long nowUs) {
        return asks == 0 || nowUs - doubtedUs < CONNECTING_US || (asks == 1 && nowUs - askedUs < CONNECTING_US);
    }

    /** Tells the tracker how fast its peers were. */
    void leave() {
        if (undecidedSinceUs != NEVER && !client.copies) {
            client.witness.undecided();
        }
        long[] words = links.stream()
                .filter(link -> link.measured && !link.far)
                .limit(Message.MAX_WORDS / 2)
                .flatMapToLong(link -> LongStream.of(link.id, (long) link.bytesPerS))
                .toArray();
        if (words.length > 0 && tracker != 0) {
            Message.send(env, tracker, Message.Type.REPORT, words);
        }
    }

    private void ask(Reason reason) {
        long nowUs = env.nowUs();
        boolean unanswered = answeredUs < askedUs;
        asks = nowUs - askedUs > 2L * LONGEST_BACKOFF_US ? Math.min(1, asks) : asks;
        // Two trackers that both supplied a live stream would seed it twice.
        rank += (unanswered && !askedFar) || (asks > 0 && !live && !askedFar) ? 1 : 0;
        int regions = around.regions().size();
        int region = HomeId.region(client.id);
        askedFar = around.tactics().neighbours()
                && regions > 1
                && asks >= 2
                && !askedFar
                && (!live || ((asks > 4 || nowUs - doubtedUs < 2L * LONGEST_BACKOFF_US) && connected() < listSize / 3));
        if (askedFar) {
            around.counters().increment(BaselineCounter.NEIGHBOUR_ASKED);
            region = (region + env.random().nextInt(1, regions)) % regions;
        }
        for (int i = 0; i < links.size() && connected() > MOST_LINKS; i++) {
            if (!links.get(i).inUse) {
                links.remove(i);
            }
        }
        undecidedSinceUs = undecidedSinceUs == NEVER ? nowUs : undecidedSinceUs;
        askedUs = nowUs;
        long backoffUs = Backoff.doubled(ASK_TIMEOUT_US, asks, LONGEST_BACKOFF_US);
        // A viewer that few boxes can reach needs many lists, unless it is the boxes that have gone.
        boolean hardToReach = connected() < 2
                && asks > 3
                && !client.copies
                && !unanswered
                && nowUs - doubtedUs > 4L * LONGEST_BACKOFF_US;
        askAgainUs = nowUs + around.jittered(hardToReach ? backoffUs / 3 : backoffUs);
        asks++;
        client.witness.askSent(client.copies);
        Message.send(
                env,
                around.tracker(region, key, askedFar && live ? 0 : rank % 2),
                Message.Type.ASK,
                client.id,
                client.ipv6,
                key,
                listSize,
                (client.copies ? Reason.COPYING : reason).ordinal());
    }

    private void ping(SwarmLink link) {
        link.pingedUs = env.nowUs();
        Message.send(env, link.address, Message.Type.PING, key, client.id, client.uplinkBytesPerS);
    }

    private boolean hasEnough() {
        if (!live || client.copies) {
            return connected() >= listSize * 3 / 8;
        }
        int[] counts = new int[Stripes.COUNT];
        links.forEach(link -> counts[Stripes.of(link.id)] += link.connected ? 1 : 0);
        return Arrays.stream(counts).allMatch(count -> count >= LEAST_PER_STRIPE);
    }

    private int connected() {
        int count = 0;
        for (SwarmLink link : links) {
            count += link.connected ? 1 : 0;
        }
        return count;
    }

    private @Nullable SwarmLink find(long id) {
        for (SwarmLink link : links) {
            if (link.id == id) {
                return link;
            }
        }
        return null;
    }
}
