package hearthcast.harness.baseline;

import hearthcast.core.Env;
import hearthcast.core.auth.HomeId;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.transfer.Assembly;
import hearthcast.core.transfer.Chunks;
import hearthcast.core.transfer.Transfer;
import hearthcast.core.viewer.Refusal;
import hearthcast.core.viewer.Requester;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One request, with one source at a time. On each rung it tries the region's peers, then central, then a neighbouring
 * region's peers; when all fail it abandons the rung for one that should fit the time left, as hls.js does.
 */
final class Download implements Transfer.Listener {
    private static final int MARGIN_US = 20_000;
    private static final int ASK_TIMEOUT_US = 100_000;
    private static final int ASKS_PER_LIST = 3;
    private static final int RETRY_US = 150_000;
    private static final int POLLS_PER_SILENCE = 3;

    private enum Stage {
        PEERS,
        CENTRAL,
        NEIGHBOURS,
        RESTING
    }

    private final Player player;
    private final Surroundings around;
    private final Env env;
    private final Tactics tactics;
    private final Requester requester;
    private final boolean mayDowngrade;
    private final long startedUs;
    private final long endUs;

    private long segment;
    private int rungsDown;
    private boolean clean = true;
    private boolean decided;
    private Assembly assembly;
    private int chunksKept;

    private Stage stage = Stage.PEERS;
    private long stageEndsUs;
    private long timerUs;
    private int asks;
    private int ringPlace;
    private long askNumber;
    private long tracker;
    private PeerList list = new PeerList();
    private int failures;

    private @Nullable Transfer transfer;
    private long source;
    private long dialledUs;
    private long progressUs;
    private int progressBytes;

    Download(Player player, long segment, int rungsDown, int timeUs, boolean mayDowngrade, Requester requester) {
        this.player = player;
        this.around = player.around;
        this.env = around.env();
        this.tactics = around.tactics();
        this.segment = segment;
        this.rungsDown = rungsDown;
        this.mayDowngrade = mayDowngrade;
        this.requester = requester;
        this.startedUs = env.nowUs();
        this.endUs = env.nowUs() + timeUs - MARGIN_US;
        this.assembly = player.transport.assemble(segment);
        this.ringPlace = env.random().nextInt(2);
    }

    void start() {
        seekPeers(Stage.PEERS);
    }

    void onPeers(long from, long[] words) {
        if (askNumber != 0 && words[0] == askNumber) {
            askNumber = 0;
            if (!decided) {
                decided = true;
                player.witness.decided(env.nowUs() - startedUs);
            }
            tracker = from;
            list = new PeerList(words, tactics.fastestFirst(), env.random());
            if (list.isEmpty() && asks == 1) {
                // This tracker may have just restarted, or be cut off from its boxes.
                askNumber = words[0] + 2;
                ringPlace++;
                ask();
            } else {
                nextPeer();
            }
        }
    }

    void onWake() {
        long nowUs = env.nowUs();
        if (nowUs >= endUs) {
            refuse();
        } else if (nowUs < timerUs) {
            env.wakeAt(timerUs);
        } else if (transfer != null) {
            watch(transfer, nowUs);
        } else if (stage == Stage.RESTING) {
            seekPeers(Stage.PEERS);
        } else if (asks < ASKS_PER_LIST) {
            ringPlace++;
            ask();
        } else {
            askNumber = 0;
            nextStage();
        }
    }

    @Override
    public void onEnd(Transfer.End end) {
        int bytes = hangUp();
        if (end == Transfer.End.COMPLETE) {
            report(bytes);
            finish();
            requester.onPlayed(segment, assembly.segment(), stage == Stage.CENTRAL ? bytes : 0);
        } else if (stage == Stage.CENTRAL) {
            nextStage();
        } else if (end == Transfer.End.TURNED_AWAY) {
            around.counters().increment(BaselineCounter.PEER_BUSY);
            nextPeer();
        } else {
            onPeerFailed();
        }
    }

    private void seekPeers(Stage where) {
        stage = where;
        stageEndsUs = env.nowUs() + (long) (tactics.peerShare() * (double) (endUs - env.nowUs()));
        asks = 0;
        failures = 0;
        askNumber = env.random().nextLong() | 1;
        ask();
    }

    private void ask() {
        int regions = around.directory().topology().regions().size();
        int region = HomeId.region(player.id);
        if (stage == Stage.NEIGHBOURS) {
            region = (region + env.random().nextInt(1, regions)) % regions;
        }
        List<Long> trackers = around.trackers(region);
        int place = around.isLive(segment)
                ? around.region(region).choice(player.id, asks)
                : around.region(region).choice(Shelf.of(segment), ringPlace % 2);
        long missingBytes = bytes(segment) * (Chunks.COUNT - chunksKept) / Chunks.COUNT;
        long leastBytesPerS = missingBytes * 1_000_000 / Math.max(1, stageEndsUs - env.nowUs());
        boolean first = asks++ == 0 && stage == Stage.PEERS;
        player.witness.askSent(false);
        Message.send(
                env,
                trackers.get(place % trackers.size()),
                Message.Type.ASK,
                askNumber,
                segment,
                leastBytesPerS,
                first ? 1 : 0);
        setTimer(env.nowUs() + ASK_TIMEOUT_US);
    }

    private void nextPeer() {
        if (list.isEmpty() || failures > tactics.retries() || env.nowUs() >= stageEndsUs) {
            nextStage();
        } else {
            dial(list.next());
        }
    }

    private void nextStage() {
        if (stage == Stage.PEERS) {
            stage = Stage.CENTRAL;
            stageEndsUs = endUs;
            dial(around.origin());
        } else if (stage == Stage.CENTRAL
                && tactics.neighbours()
                && around.directory().topology().regions().size() > 1) {
            around.counters().increment(BaselineCounter.NEIGHBOUR_ASKED);
            seekPeers(Stage.NEIGHBOURS);
        } else if (mayDowngrade && player.lower(segment) != segment) {
            stepDown();
        } else {
            clean = false;
            stage = Stage.RESTING;
            setTimer(env.nowUs() + env.random().nextInt(RETRY_US));
        }
    }

    private void stepDown() {
        double fitsBytes = (double) player.peerBytesPerS * tactics.peerShare() * (double) (endUs - env.nowUs()) / 1e6;
        do {
            segment = player.lower(segment);
            rungsDown++;
        } while (player.peerBytesPerS > 0 && (double) bytes(segment) > fitsBytes && player.lower(segment) != segment);
        around.counters().increment(BaselineCounter.STEPPED_DOWN);
        clean = false;
        assembly = player.transport.assemble(segment);
        chunksKept = 0;
        seekPeers(Stage.PEERS);
    }

    private void dial(long address) {
        source = address;
        dialledUs = env.nowUs();
        progressUs = dialledUs;
        progressBytes = 0;
        transfer = around.fetch(Surroundings.PLAYER, assembly, address, segment, chunksKept, this);
        poll();
    }

    private void watch(Transfer running, long nowUs) {
        if (running.receivedBytes() > progressBytes) {
            progressBytes = running.receivedBytes();
            progressUs = nowUs;
        }
        int queueUs = stage == Stage.CENTRAL ? tactics.originQueueUs() : 0;
        if (nowUs - progressUs >= tactics.silenceUs() + queueUs) {
            hangUp();
            if (stage == Stage.CENTRAL) {
                nextStage();
            } else {
                onPeerFailed();
            }
        } else if (nowUs >= stageEndsUs) {
            around.counters().increment(BaselineCounter.PEER_TIMED_OUT);
            int bytes = hangUp();
            if (nowUs - dialledUs >= tactics.silenceUs()) {
                report(bytes);
            }
            nextStage();
        } else {
            poll();
        }
    }

    private void poll() {
        setTimer(Math.min(stageEndsUs, env.nowUs() + Math.ceilDiv(tactics.silenceUs(), POLLS_PER_SILENCE)));
    }

    private void onPeerFailed() {
        around.counters().increment(BaselineCounter.PEER_FAILED);
        report(0);
        failures++;
        nextPeer();
    }

    /** Tells the tracker how a peer did. A neighbour's peer is not blamed for the link between the regions. */
    private void report(int bytes) {
        if (stage == Stage.PEERS) {
            long bytesPerS = bytes * 1_000_000L / Math.max(1, env.nowUs() - dialledUs);
            Message.send(env, tracker, Message.Type.REPORT, source, bytesPerS);
            if (bytes > 0) {
                player.peerBytesPerS = (player.peerBytesPerS + bytesPerS) / 2;
            }
        }
    }

    /** Closes the transfer, and returns how many verified bytes it brought. */
    private int hangUp() {
        Transfer ending = Objects.requireNonNull(transfer);
        transfer = null;
        int bytes = ending.verifiedBytes();
        if (tactics.resumes()) {
            // A hang-up can come between the last chunk and the news of it. Keep one chunk to ask for.
            chunksKept = Math.min(Chunks.COUNT - 1, chunksKept + ending.verifiedChunks());
        }
        ending.close(0, 0);
        return bytes;
    }

    private void refuse() {
        boolean underWay = transfer != null;
        if (underWay) {
            hangUp();
        }
        clean = false;
        rungsDown += player.lower(segment) == segment ? 0 : 1;
        finish();
        requester.onRefused(underWay ? Refusal.TOO_SLOW : decided ? Refusal.NO_CAPACITY : Refusal.NO_SCHEDULER, 0);
    }

    private void finish() {
        if (!decided) {
            player.witness.undecided();
        }
        askNumber = 0;
        player.onDone(this, rungsDown, clean);
    }

    private void setTimer(long atUs) {
        timerUs = Math.min(atUs, endUs);
        env.wakeAt(timerUs);
    }

    private long bytes(long key) {
        return Objects.requireNonNull(around.track(key)).segmentBytes();
    }
}
