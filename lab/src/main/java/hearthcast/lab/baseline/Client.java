package hearthcast.lab.baseline;

import hearthcast.protocol.Env;
import hearthcast.protocol.Scatter;
import hearthcast.protocol.Witness;
import hearthcast.protocol.transfer.Transport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The fetching side of a player or a relay: its swarms, its downloads, earliest deadline first, and its line. */
public final class Client {
    /** A download with less time than this is in a hurry. */
    static final int URGENT_US = 4_500_000;

    private static final int URGENT_TICK_US = 125_000;
    private static final int CALM_TICK_US = 400_000;
    private static final int MOST_AT_ONCE = 3;
    private static final double FULL_LINE = 0.85;
    /** A line that carries so many streams has room for reading ahead beside an urgent download. */
    private static final double WIDE_LINE = 6;

    private static final Comparator<SwarmDownload> BY_DEADLINE = Comparator.comparingLong(download -> download.dueUs);

    final Surroundings around;
    final long id;
    final long ipv6;
    final Transport transport;
    final Witness witness;
    /** What its box advertises, or 0 for a viewer. */
    final long uplinkBytesPerS;
    /** Whether it fetches for a box's cache. */
    final boolean copies;

    private final Env env;
    private final List<Swarm> swarms = new ArrayList<>();
    private final List<SwarmDownload> downloads = new ArrayList<>();
    private long originTurn;
    private long sampledUs;
    private long bytesSinceSample;
    private double peakBytesPerS;

    public Client(Surroundings around, long id, Transport transport, Witness witness, long uplinkBytesPerS) {
        this.around = around;
        this.env = around.env();
        this.id = id;
        originTurn = Scatter.mix(id);
        this.ipv6 = around.ownAddress(true);
        this.transport = transport;
        this.witness = witness;
        this.uplinkBytesPerS = uplinkBytesPerS;
        this.copies = uplinkBytesPerS > 0;
    }

    /** It keeps to one until that fails it. */
    long origin() {
        List<Long> origins = around.origins();
        return origins.get(Math.floorMod(originTurn, origins.size()));
    }

    /** This origin was full, silent or too slow. */
    void turnFrom(long origin) {
        originTurn += origin == origin() ? 1 : 0;
    }

    Swarm join(long key) {
        Swarm swarm = find(key);
        if (swarm == null) {
            swarm = new Swarm(this, key);
            swarms.add(swarm);
        }
        return swarm;
    }

    /** Leaves these swarms, unless a download needs them. */
    void leave(LongPredicate unwanted) {
        for (int i = swarms.size() - 1; i >= 0; i--) {
            Swarm swarm = swarms.get(i);
            if (unwanted.test(swarm.key) && downloads.stream().noneMatch(download -> download.swarm == swarm)) {
                swarms.remove(i).leave();
            }
        }
    }

    /** The download begins at the next {@link #work}. */
    SwarmDownload start(long segment, SwarmNeed.Need need, long dueUs, Runnable onDone) {
        SwarmDownload download = new SwarmDownload(this, join(around.swarm(segment)), segment, need, dueUs, onDone);
        downloads.add(download);
        return download;
    }

    void stop(SwarmDownload download) {
        download.hangUp();
        downloads.remove(download);
    }

    void onMessage(Message message, long from) {
        long[] words = message.words();
        boolean list = message.type() == Message.Type.PEERS;
        Swarm swarm = find(words[list ? 0 : 1]);
        if (swarm != null && list) {
            swarm.onPeers(from, words);
        } else if (swarm != null) {
            swarm.onHave(from, words);
            if (downloads.stream().anyMatch(download -> download.swarm == swarm && download.wantsPeer())) {
                // The peers of one list answer together, and the best should be chosen from them all.
                env.wakeAt(env.nowUs() + 2_000);
            }
        }
    }

    /** A relay that is pinged by another fetches from it too, so that late relays are as useful as early ones. */
    void onPing(long from, long[] words) {
        Swarm swarm = find(words[0]);
        if (swarm != null && words[2] > 0) {
            swarm.meet(words[1], from, false, words[2], words[2] * 3 / 4);
        }
    }

    void onReceived(int bytes) {
        bytesSinceSample += bytes;
    }

    /** What the line is taken to carry: the most that it has, and at least somewhat more than this stream. */
    double lineBytesPerS(long segment) {
        return Math.max(peakBytesPerS, 1.3 * around.bytesPerS(segment));
    }

    /** Whether more sources would bring nothing more. */
    boolean isLineFull(long segment) {
        double bytesPerS = 0;
        for (SwarmDownload download : downloads) {
            bytesPerS += download.expectedBytesPerS();
        }
        return !copies && bytesPerS >= FULL_LINE * lineBytesPerS(around.top(segment));
    }

    /** Looks at everything, and asks to be woken when it should again. */
    void work() {
        long nowUs = env.nowUs();
        for (Swarm swarm : swarms) {
            env.wakeAt(swarm.tend(nowUs));
        }
        for (SwarmDownload done = firstDone(); done != null; done = firstDone()) {
            stop(done);
            done.onDone.run();
        }
        if (downloads.isEmpty()) {
            return;
        }
        sample(nowUs);
        downloads.sort(BY_DEADLINE);
        SwarmDownload first = downloads.getFirst();
        boolean hurried = first.dueUs - nowUs < URGENT_US;
        long top = around.top(first.segment);
        boolean narrow = !copies && peakBytesPerS < WIDE_LINE * around.bytesPerS(top);
        int most = narrow && hurried ? 1 : MOST_AT_ONCE;
        boolean moving = false;
        for (int i = 0; i < downloads.size(); i++) {
            SwarmDownload download = downloads.get(i);
            if (copies && i < most && download.isStuck()) {
                most++;
                continue;
            }
            moving = moving || !download.isStuck();
            if (i == 0 || download.dueUs - nowUs < URGENT_US || (i < most && !isLineFull(top))) {
                download.work(nowUs, true);
            } else if (narrow
                    && first.dueUs - nowUs < 2 * URGENT_US
                    && first.segment == top
                    && isLineFull(top)
                    && !first.arrivesBy(first.dueUs - URGENT_US / 3)) {
                download.hangUp();
            } else {
                download.work(nowUs, false);
            }
        }
        if (moving) {
            env.wakeAt(Math.max(sampledUs, nowUs - URGENT_TICK_US / 2) + (hurried ? URGENT_TICK_US : CALM_TICK_US));
        }
    }

    private @Nullable SwarmDownload firstDone() {
        for (SwarmDownload download : downloads) {
            if (download.isDone()) {
                return download;
            }
        }
        return null;
    }

    private void sample(long nowUs) {
        long sinceUs = nowUs - sampledUs;
        if (sinceUs >= URGENT_TICK_US - 5_000) {
            for (SwarmDownload download : downloads) {
                download.sample(nowUs);
            }
            peakBytesPerS = Math.max(peakBytesPerS, (double) bytesSinceSample * 1e6 / (double) sinceUs);
            bytesSinceSample = 0;
            sampledUs = nowUs;
        }
    }

    private @Nullable Swarm find(long key) {
        for (Swarm swarm : swarms) {
            if (swarm.key == key) {
                return swarm;
            }
        }
        return null;
    }
}
