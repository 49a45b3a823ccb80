package hearthcast.lab.baseline;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.viewer.Refusal;
import hearthcast.core.viewer.Requester;
import hearthcast.core.viewer.Viewer;
import hearthcast.protocol.Env;
import hearthcast.protocol.Node;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A viewer. It reads ahead on the top rung, and when that will not come in time it drops straight to the lowest: in
 * mid-request if the player allows, and otherwise by its advice.
 */
public final class SwarmPlayer implements Node, Viewer {
    private static final int MARGIN_US = 5_000;
    /** It joins the next swarm so many segments before it fetches from it. */
    private static final int JOIN_AHEAD = 3;
    /** With this little time left, it does not wait for central to say no. */
    private static final int LAST_CHANCE_US = 1_400_000;

    private static final int CLOSE_CALL_US = 400_000;
    /** A segment this nearly whole is kept going beside its stand-in. */
    private static final double NEARLY_WHOLE = 0.3;

    /** A player that has peers and has not failed lately waits until this share of the usual time is left. */
    private static final double PATIENCE = 0.72;

    private static final int FEW_HOLDERS = 3;
    private static final int WARY_US = 10_000_000;

    private final Client client;
    private final Surroundings around;
    private final Env env;
    private final List<SwarmDownload> ahead = new ArrayList<>();
    private final List<Request> requests = new ArrayList<>();
    private long readAheadUs;
    /** The last request, on the top rung. */
    private long asked = -1;

    private long promised = -1;
    private int promisedTrack;
    private long askedDueUs;
    private boolean starting;
    /** About how many segments the next failure keeps it on the lowest rung. */
    private double stay;

    private int segmentsToStay;
    private long waryUntilUs;

    public SwarmPlayer(Client client) {
        this.client = client;
        this.around = client.around;
        this.env = around.env();
    }

    @Override
    public void readAhead(int durationUs) {
        readAheadUs = durationUs;
    }

    @Override
    public long unplayedBytes() {
        return (long) ahead.stream().mapToDouble(SwarmDownload::heldBytes).sum();
    }

    /** Its first word on the next segment is a promise, and stands. */
    @Override
    public int outlook(long segment) {
        if (!around.knows(segment)) {
            return SegmentKey.track(segment);
        }
        if (segment != asked + 1) {
            return SegmentKey.track(around.isLive(segment) || isWary() ? around.lowest(segment) : segment);
        }
        if (segment != promised) {
            promised = segment;
            promisedTrack = promise(segment);
        }
        return promisedTrack;
    }

    private int promise(long segment) {
        SwarmDownload top = readAhead(segment);
        long chosen = expects(segment, top) ? segment : around.lowest(segment);
        if (top != null && chosen == segment) {
            top.need = SwarmNeed.Need.PROMISED;
            top.mayUseCentral = !around.isLive(segment);
        } else if (top != null) {
            around.counters().increment(BaselineCounter.STEPPED_DOWN);
            waryUntilUs = Math.max(waryUntilUs, top.wasTurnedAway() ? env.nowUs() + WARY_US : 0);
            client.stop(top);
            ahead.set(ahead.indexOf(top), client.start(chosen, SwarmNeed.Need.PROMISED, top.dueUs, this::settle));
            client.work();
        }
        return SegmentKey.track(chosen);
    }

    @Override
    public void request(long segment, int timeUs, boolean startup, boolean mayDowngrade, Requester requester) {
        if (!around.knows(segment)) {
            requester.onRefused(Refusal.UNKNOWN_TITLE, 0);
            return;
        }
        starting = around.top(segment) != asked + 1;
        asked = around.top(segment);
        askedDueUs = env.nowUs() + timeUs - MARGIN_US;
        SwarmDownload download = readAhead(segment);
        boolean stays = segmentsToStay > 0;
        segmentsToStay = Math.max(0, segmentsToStay - 1);
        if (download == null) {
            long chosen = mayDowngrade && stays ? around.lowest(segment) : segment;
            download = client.start(chosen, SwarmNeed.Need.WANTED, askedDueUs, this::settle);
        }
        ahead.remove(download);
        download.need = mayDowngrade ? SwarmNeed.Need.WANTED : SwarmNeed.Need.PROMISED;
        download.dueUs = askedDueUs;
        download.mayUseCentral = true;
        requests.add(new Request(download, mayDowngrade, requester));
        plan();
        onWake();
    }

    @Override
    public void onDatagram(DirectBuffer datagram, int length, long from) {
        client.onMessage(Message.read(datagram, length), from);
    }

    @Override
    public void onWake() {
        client.work();
        settle();
    }

    private void settle() {
        for (int i = requests.size() - 1; i >= 0; i--) {
            if (requests.get(i).settle()) {
                requests.remove(i);
            }
        }
    }

    /** Forgets what the player has left behind, and wants what follows its request. */
    private void plan() {
        long durationUs = around.durationUs(asked);
        boolean live = around.isLive(asked);
        int left = live ? Integer.MAX_VALUE : around.track(asked).segments() - 1 - SegmentKey.sequence(asked);
        int count = (int) Math.min(left, readAheadUs / durationUs);
        for (int i = ahead.size() - 1; i >= 0; i--) {
            long distance = around.top(ahead.get(i).segment) - asked;
            if (distance < 1 || distance > count) {
                client.stop(ahead.remove(i));
            }
        }
        for (int next = 1; next <= (live ? Math.min(2, count) : count); next++) {
            if (readAhead(asked + next) == null) {
                SwarmDownload download =
                        client.start(asked + next, SwarmNeed.Need.AHEAD, askedDueUs + next * durationUs, this::settle);
                download.mayUseCentral = !live;
                ahead.add(download);
            }
        }
        long current = around.swarm(asked);
        long coming = client.join(around.swarm(asked + Math.min(left, count + JOIN_AHEAD))).key;
        client.leave(key -> key < current || key > coming);
    }

    /** Whether the next segment can be promised on the top rung. */
    private boolean expects(long segment, @Nullable SwarmDownload top) {
        if (top == null) {
            return segmentsToStay == 0 && !(starting && around.isLive(segment));
        }
        if (top.isDone() || top.arrivesBy(askedDueUs)) {
            return true;
        }
        if (starting) {
            return !isWary();
        }
        SwarmDownload current = requests.isEmpty() ? null : requests.getLast().download;
        boolean live = around.isLive(segment);
        boolean behind = current != null
                && env.nowUs() - current.createdUs > Client.URGENT_US
                && !current.arrivesBy(askedDueUs - Client.URGENT_US / 3);
        boolean overdue = env.nowUs() - top.createdUs > Client.URGENT_US && top.wasTurnedAway();
        boolean alone = live
                ? top.holders() < FEW_HOLDERS && current != null
                : top.holders() < FEW_HOLDERS && top.wasTurnedAway();

        boolean recovered = current == null && top.holders() >= 2 * FEW_HOLDERS && !top.wasTurnedAway();
        return !behind && !alone && !overdue && (recovered || !isWary());
    }

    private boolean isWary() {
        return env.nowUs() < waryUntilUs;
    }

    private @Nullable SwarmDownload readAhead(long segment) {
        for (SwarmDownload download : ahead) {
            if (download.segment == segment) {
                return download;
            }
        }
        return null;
    }

    private void onTopRungFailed() {
        waryUntilUs = env.nowUs() + around.jittered(WARY_US);
        segmentsToStay = (int) (stay * (0.5 + env.random().nextDouble()));
        stay = Math.min(around.tactics().longestStay(), 2 * stay + 1);
    }

    private final class Request {
        private final SwarmDownload download;
        private final boolean mayDowngrade;
        private final Requester requester;
        private final long lowest;
        private @Nullable SwarmDownload standIn;
        private boolean abandoned;

        Request(SwarmDownload download, boolean mayDowngrade, Requester requester) {
            this.download = download;
            this.mayDowngrade = mayDowngrade;
            this.requester = requester;
            lowest = around.lowest(download.segment);
        }

        /** Returns whether it has ended. */
        boolean settle() {
            long leftUs = download.dueUs - env.nowUs();
            SwarmDownload played = download.isDone()
                    ? download
                    : standIn != null && standIn.isDone() && (abandoned || leftUs <= 0) ? standIn : null;
            if (played == null && leftUs > 0) {
                if (mayDowngrade && standIn == null && download.segment != lowest && isFailing(leftUs)) {
                    stepDown();
                }
                env.wakeAt(download.dueUs);
                return false;
            }
            client.stop(download);
            if (standIn != null) {
                client.stop(standIn);
            }
            if (download.segment != lowest && played == download && (mayDowngrade || !download.wasTurnedAway())) {
                stay *= 0.8;
            } else if (download.segment != lowest || played == null) {
                onTopRungFailed();
            }
            if (played == null) {

                requester.onRefused(download.heldBytes() > 0 ? Refusal.TOO_SLOW : Refusal.NO_CAPACITY, 0);
            } else {
                requester.onPlayed(played.segment, played.content(), played.centralBytes());
            }
            return true;
        }

        private boolean isFailing(long leftUs) {
            boolean failedLately = stay > 0.5;
            double dropUs = around.tactics().dropUs() * (failedLately || download.holders() == 0 ? 1 : PATIENCE);
            boolean hopeless = download.wasTurnedAway() && leftUs < dropUs;
            if (leftUs < LAST_CHANCE_US) {
                return !download.arrivesBy(download.dueUs - CLOSE_CALL_US);
            }
            return hopeless && !download.arrivesBy(download.dueUs);
        }

        private void stepDown() {
            around.counters().increment(BaselineCounter.STEPPED_DOWN);
            abandoned = download.missingShare() > NEARLY_WHOLE && !download.arrivesBy(download.dueUs);
            if (abandoned) {
                client.stop(download);
            }
            standIn = client.start(lowest, SwarmNeed.Need.PROMISED, download.dueUs - 1, SwarmPlayer.this::settle);
            env.wakeAt(env.nowUs());
        }
    }
}
