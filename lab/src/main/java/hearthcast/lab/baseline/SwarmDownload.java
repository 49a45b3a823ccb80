package hearthcast.lab.baseline;

import hearthcast.protocol.Env;
import hearthcast.protocol.auth.Proof;
import hearthcast.protocol.transfer.Assembly;
import hearthcast.protocol.transfer.Chunks;
import hearthcast.protocol.transfer.Segment;
import hearthcast.protocol.transfer.Transfer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One segment on one rung. Each peer is asked for the range that it should manage in time, and loses the end of it if it
 * falls behind. What no peer takes is asked of central.
 */
final class SwarmDownload {
    private static final int ALL = -1;
    private static final int LONGEST_RANGE_US = 3_000_000;
    private static final int RESERVE_US = 1_200_000;
    private static final double RESERVE_SHARE = 0.3;
    private static final int SHORT_AFTER_US = 400_000;
    private static final int FAILED_REST_US = 8_000_000;
    private static final int CORRUPT_REST_US = 60_000_000;

    final Swarm swarm;
    final long segment;
    final long createdUs;
    /** The mask of the chunks that it is for. */
    final int wanted;

    final Runnable onDone;
    SwarmNeed.Need need;
    long dueUs;
    boolean mayUseCentral = true;

    private final Client client;
    private final Surroundings around;
    private final Env env;
    private final Tactics tactics;
    private final Assembly assembly;
    private final double chunkBytes;
    private final boolean lowest;
    private final List<Range> ranges = new ArrayList<>();
    private int verified;
    private int centralBytes;
    private int failures;
    /** When every missing chunk last had a source that was sending. */
    private long coveredUs;

    private long centralRestsUntilUs;
    private boolean turnedAway;

    SwarmDownload(Client client, Swarm swarm, long segment, SwarmNeed.Need need, long dueUs, Runnable onDone) {
        this.client = client;
        this.around = client.around;
        this.env = around.env();
        this.tactics = around.tactics();
        this.swarm = swarm;
        this.segment = segment;
        this.need = need;
        this.dueUs = dueUs;
        this.onDone = onDone;
        assembly = client.transport.assemble(segment);
        chunkBytes = Chunks.bytes(around.track(segment).segmentBytes(), 1);
        lowest = segment == around.lowest(segment);
        wanted = client.copies && !lowest && around.isLive(segment) ? Stripes.chunks(client.id) : ALL;
        verified = ~wanted;
        createdUs = env.nowUs();
        coveredUs = createdUs;
    }

    boolean isDone() {
        return verified == ALL;
    }

    Segment content() {
        return wanted == ALL ? assembly.segment() : assembly.part(Chunks.first(wanted), Chunks.rangeEnd(wanted));
    }

    int centralBytes() {
        return centralBytes;
    }

    /** Whether central has had no room for it. */
    boolean wasTurnedAway() {
        return turnedAway;
    }

    boolean wantsPeer() {
        return free() != 0;
    }

    /** Whether nothing can happen until a peer says that it has the segment. */
    boolean isStuck() {
        return ranges.isEmpty() && !mayUseCentral && holders() == 0;
    }

    int holders() {
        return swarm.holders(segment, lowest, wanted);
    }

    double heldBytes() {
        double bytes = chunkBytes * Integer.bitCount(verified);
        for (Range range : ranges) {
            bytes += range.bytes;
        }
        return bytes;
    }

    double missingShare() {
        return Math.max(0, 1 - heldBytes() / (chunkBytes * Chunks.COUNT));
    }

    double bytesPerS() {
        double sum = 0;
        for (Range range : ranges) {
            sum += range.bytesPerS;
        }
        return sum;
    }

    /** Counts a peer that has only just been asked at the speed that it is known for. */
    double expectedBytesPerS() {
        double sum = 0;
        for (Range range : ranges) {
            sum += range.bytesPerS == 0 && range.link != null ? range.link.bytesPerS : range.bytesPerS;
        }
        return sum;
    }

    /** Whether it would be whole by then, at its sources' present speeds. */
    boolean arrivesBy(long atUs) {
        for (Range range : ranges) {
            if (range.link == null && range.bytesPerS == 0 && atUs - env.nowUs() > 1_000_000) {
                return true;
            }
        }
        return missingShare() * chunkBytes * Chunks.COUNT <= bytesPerS() * (double) (atUs - env.nowUs()) / 1e6;
    }

    void sample(long nowUs) {
        for (Range range : ranges) {
            range.sample(nowUs);
        }
    }

    /** Drops or relieves the sources that fall behind, and finds others if it may. */
    void work(long nowUs, boolean mayDial) {
        if (!mayDial) {
            coveredUs = nowUs;
        }
        if (!mayDial && ranges.isEmpty()) {
            return;
        }
        boolean lineFull = client.isLineFull(segment);
        int sending = verified;
        for (int i = ranges.size() - 1; i >= 0; i--) {
            Range range = ranges.get(i);
            if (range.review(nowUs, lineFull) && range.bytes > 0) {
                sending |= Chunks.mask(range.first, range.end);
            }
        }
        coveredUs = sending == ALL || (lineFull && sending != verified) ? nowUs : coveredUs;
        if (mayDial) {
            dial(nowUs);
        }
    }

    void hangUp() {
        while (!ranges.isEmpty()) {
            ranges.getLast().close();
        }
        coveredUs = env.nowUs();
    }

    private void dial(long nowUs) {
        long leftUs = dueUs - nowUs;
        for (int free = free(); free != 0 && (ranges.isEmpty() || !client.isLineFull(segment)); free = free()) {
            SwarmLink link = ranges.size() < tactics.sources() ? swarm.choose(segment, lowest, free, nowUs) : null;
            if (turnsToCentral(nowUs, link != null)) {
                ranges.add(new Range(null, Chunks.first(free), Chunks.rangeEnd(free)));
            } else if (link != null) {
                // Boxes that each took a part of a scarce segment would leave none able to pass it on.
                double forUs = client.copies
                        ? Seeder.LONGEST_UPLOAD_US
                        : Math.min(LONGEST_RANGE_US, tactics.peerShare() * (double) leftUs);
                int chunks = (int) Math.clamp(link.bytesPerS * forUs / 1e6 / chunkBytes, 1, Chunks.COUNT);
                int taken = Chunks.head(free & link.offers(segment, lowest), chunks);
                ranges.add(new Range(link, Chunks.first(taken), Chunks.rangeEnd(taken)));
            } else {
                if (!client.copies
                        && (holders() > 0 || need != SwarmNeed.Need.AHEAD || mayUseCentral)
                        && nowUs - coveredUs > Math.max(SHORT_AFTER_US, leftUs / 8)
                        && ranges.size() < tactics.sources()) {
                    swarm.onShort();
                }
                return;
            }
        }
    }

    private boolean turnsToCentral(long nowUs, boolean peerAtHand) {
        if (!mayUseCentral || nowUs < centralRestsUntilUs) {
            return false;
        }
        long leftUs = dueUs - nowUs;
        double lineNeedsUs =
                missingShare() * chunkBytes * Chunks.COUNT * 1e6 / client.lineBytesPerS(around.top(segment));
        boolean late = (double) leftUs < lineNeedsUs + tactics.centralLeadUs();
        long waitedUs = nowUs - coveredUs;
        if (peerAtHand) {
            return leftUs < Client.URGENT_US
                    && (failures > tactics.retries() || (late && waitedUs > Math.min(SHORT_AFTER_US, leftUs / 4)));
        }
        return client.copies || (!swarm.isConnecting(nowUs) && (late || holders() == 0 || waitedUs > leftUs / 3));
    }

    private int free() {
        int taken = verified;
        for (Range range : ranges) {
            taken |= Chunks.mask(range.first, range.end);
        }
        return ~taken;
    }

    /** How long a source that had no room is left alone. */
    private long restUs() {
        return around.jittered(Math.clamp((dueUs - env.nowUs()) / 8, 200_000, 2_500_000));
    }

    /** Some chunks on their way from a peer or, without a link, from central. */
    private final class Range implements Transfer.Listener {
        private final @Nullable SwarmLink link;
        private final Transfer transfer;
        private final long address;
        private final int first;
        private final long dialledUs = env.nowUs();
        private int end;
        private int bytes;
        private long sampledUs = dialledUs;
        private long progressUs = dialledUs;
        private double bytesPerS;

        Range(@Nullable SwarmLink link, int first, int end) {
            this.link = link;
            this.first = first;
            this.end = end;
            if (link != null) {
                link.inUse = true;
            }
            address = link == null ? client.origin() : link.address;
            transfer =
                    assembly.fetch(address, new SwarmNeed(need, dueUs - dialledUs).ticket(segment), first, end, this);
        }

        void sample(long nowUs) {
            int more = transfer.receivedBytes() - bytes;
            // The interval in which the first byte came shows only part of the speed.
            if (bytes > 0 && nowUs > sampledUs) {
                bytesPerS = more * 1e6 / (double) (nowUs - sampledUs);
            }
            bytes += more;
            client.onReceived(more);
            sampledUs = nowUs;
            progressUs = more > 0 ? nowUs : progressUs;
        }

        /** Returns whether it goes on. */
        boolean review(long nowUs, boolean lineFull) {
            double queueUs = link == null && bytes == 0 ? PlainOrigin.LONGEST_QUEUE * tactics.originQueueUs() : 0;
            if ((double) (sampledUs - progressUs) >= tactics.silenceUs() + queueUs) {
                close();
                if (link != null) {
                    fail(link, BaselineCounter.PEER_SILENT, FAILED_REST_US / (bytes > 0 ? 8 : 2));
                    swarm.onSilent(link);
                } else {
                    client.turnFrom(address);
                }
                return false;
            }
            if (link == null && !lineFull && lagsBehindOtherOrigins(nowUs)) {
                close();
                client.turnFrom(address);
                return false;
            }
            if (link == null || bytesPerS == 0 || (lineFull && keepsUp(nowUs))) {
                return true;
            }
            link.bytesPerS = link.measured ? (link.bytesPerS + bytesPerS) / 2 : bytesPerS;
            link.measured = true;
            double leftUs = (double) (dueUs - nowUs);
            double forUs = Math.min(leftUs - Math.min(RESERVE_US, RESERVE_SHARE * leftUs), (double)
                    (dialledUs + Seeder.LONGEST_UPLOAD_US - RESERVE_US - sampledUs));
            int reaches = first + (int) ((bytes + bytesPerS * Math.max(0, forUs) / 1e6) / chunkBytes);
            int next = first + transfer.verifiedChunks() + 1;
            if (reaches < next && next <= end && bytes + bytesPerS * 0.9 * leftUs / 1e6 < (next - first) * chunkBytes) {
                close();
                link.restsUntilUs = nowUs + FAILED_REST_US / 4;
                return false;
            }
            if (Math.max(reaches, next) < end) {
                around.counters().increment(BaselineCounter.PEER_SLOW);
                end = Math.max(reaches, next);
                transfer.shorten(end);
            }
            return true;
        }

        /** Whether it has had as long as an origin may queue, is slower than the rung plays, and another origin could be asked. */
        private boolean lagsBehindOtherOrigins(long nowUs) {
            double tookUs = (double) (nowUs - dialledUs);
            return around.origins().size() > 1
                    && tookUs > tactics.silenceUs() + PlainOrigin.LONGEST_QUEUE * tactics.originQueueUs()
                    && bytesPerS < around.bytesPerS(segment)
                    && bytes * 1e6 < around.bytesPerS(segment) * tookUs;
        }

        /** On a full line a source is not blamed for its speed, unless that is far below its share. */
        private boolean keepsUp(long nowUs) {
            return bytesPerS > client.lineBytesPerS(around.top(segment)) / (2 * tactics.sources())
                    || bytes + bytesPerS * (double) (dueUs - nowUs) / 2e6 > (end - first) * chunkBytes;
        }

        @Override
        public void onEnd(Transfer.End how) {
            close();
            if (how == Transfer.End.COMPLETE) {
                coveredUs = env.nowUs();
            } else if (link == null) {
                turnedAway = true;
                client.turnFrom(address);
                centralRestsUntilUs = env.nowUs() + restUs();
            } else if (how == Transfer.End.CORRUPT) {
                fail(link, BaselineCounter.PEER_FAILED, CORRUPT_REST_US);
            } else {
                around.counters().increment(BaselineCounter.PEER_BUSY);
                link.restsUntilUs = env.nowUs() + restUs();
            }
            client.work();
        }

        void close() {
            ranges.remove(this);
            verified |= Chunks.mask(first, first + transfer.verifiedChunks());
            client.onReceived(transfer.receivedBytes() - bytes);
            if (link == null) {
                centralBytes += transfer.verifiedBytes();
            } else {
                link.inUse = false;
            }
            transfer.close(Proof.NONE);
        }

        private void fail(SwarmLink failed, BaselineCounter how, int restUs) {
            around.counters().increment(how);
            failed.restsUntilUs = env.nowUs() + restUs;
            failures++;
        }
    }
}
