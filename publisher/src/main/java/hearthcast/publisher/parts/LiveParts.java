package hearthcast.publisher.parts;

import hearthcast.BadInput;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackParts;
import hearthcast.common.process.Ambient;
import hearthcast.core.catalog.PartHeader;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.publisher.parts.PartFollower.Lead;
import hearthcast.publisher.parts.PartSource.Made;
import hearthcast.publisher.upload.EditionCatalogue;
import hearthcast.publisher.upload.EditionStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The parts of one live title. It hears which segments have been taken, follows those after them, and tells which tracks
 * players can be offered in parts. Thread-safe, and no call blocks.
 *
 * <p>Origins forget parts, so a standby cannot ask which keys were used. The indexes tell instead: each one that is stored lets
 * its publisher use {@link #NUMBERS_PER_INDEX} more numbers, and a standby begins after all of those.
 */
public final class LiveParts {
    /** Enough for segments of 10 s in parts of 0.2 s. At an index every 2 s, a takeover finds numbers left for two years. */
    static final int NUMBERS_PER_INDEX = 64;

    /** Players keep about three parts from the edge, and most of that is for the way through peers. */
    private static final Duration SLOW_UPLOAD = Duration.ofSeconds(1);

    /** For a segment's upload, which never comes if the publisher has been overtaken. */
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(10);

    private static final long ASK_EVERY_MS = 10_000;

    /** Signs contents by key, and returns once an origin has them. */
    public interface Outlet {
        void put(SequencedMap<Long, byte[]> parts) throws IOException;
    }

    private record Opening(Title listed, long ceiling, Outlet outlet) {}

    private final class Lane {
        final int track;
        final PartSender sender = new PartSender(parts -> upload(this, parts));
        final PartHealth health = new PartHealth();
        PartSeries series;
        Lead lead;
        boolean isLeadTried;
        volatile int targetUs;

        @Nullable
        PartFollower follower;

        /** The sequence number after the last that was taken, and the same as {@link #health} last heard. */
        int untaken;

        int counted;

        /** The same as the newest index has it, and as the newest has whose segments the origins hold. */
        int indexed;

        int uploaded;
        boolean wasWhole;
        volatile boolean wasSlow;
        volatile String failure = "";
        volatile String uploadFailure = "";

        Lane(int track, Lead lead) {
            this.track = track;
            this.lead = lead;
            targetUs = lead.source().targetUs();
            untaken = lead.sequence();
            counted = untaken;
            indexed = untaken;
            uploaded = untaken;
            series = newSeries(track, sender);
        }

        /** Whether both are HLS, or both DASH. */
        boolean hasFormatOf(Lead other) {
            return other.source().isTargetBinding() == lead.source().isTargetBinding();
        }
    }

    private final Consumer<String> notices;
    private final Map<Integer, Lane> lanes = new HashMap<>();
    private final PartRecords records = new PartRecords();

    /** By track, the longest part target that its playlist has had. */
    private final Map<Integer, Integer> boundTargets = new HashMap<>();

    private @Nullable Opening opening;
    private long firstNumber;

    /** Whether the cluster takes parts, and when it is next asked. */
    private volatile boolean isAdmitted;

    private volatile long askMs = Long.MIN_VALUE;

    /** By track, what the publisher before may have given players beyond its last index. */
    private volatile IntFunction<@Nullable Remnant> inherited = _ -> null;

    public LiveParts(Consumer<String> notices) {
        this.notices = notices;
    }

    /** If a source has parts, has that executor find out whether they may be listed. Call it now and then. */
    public void seekAdmission(EditionCatalogue catalogue, Executor executor, long nowMs) {
        if (isAdmitted || nowMs < askMs || !hasLanes()) {
            return;
        }
        boolean isFirst = askMs == Long.MIN_VALUE;
        askMs = nowMs + ASK_EVERY_MS;
        executor.execute(() -> {
            try {
                if (catalogue.takesParts()) {
                    isAdmitted = true;
                } else if (isFirst) {
                    notices.accept(
                            "Low latency waits until every scheduler answers, and no server is older than 0.7.0");
                }
            } catch (IOException | BadInput _) {
                // Control is asked again.
            }
        });
    }

    private synchronized boolean hasLanes() {
        return !lanes.isEmpty();
    }

    /** This publisher is to carry on that edition from that index. */
    public void adopt(Title listed, TitleIndex index, EditionStore origins) {
        isAdmitted = listed.hasParts();
        records.adopt(listed.id(), index);
        Map<Integer, TrackParts> stated = TrackParts.in(index);
        keepTargets(stated);
        inherited = track -> {
            TrackParts last = stated.get(track);
            return last == null
                    ? null
                    : records.read(
                            track,
                            number -> origins.readPart(SegmentKey.of(listed.id(), Track.partsOf(track), number)),
                            last);
        };
    }

    private synchronized void keepTargets(Map<Integer, TrackParts> stated) {
        stated.forEach((track, parts) -> boundTargets.merge(track, parts.targetUs(), Math::max));
    }

    /**
     * What players may have had of this segment, which follows a manifest's last. Null for nothing. It alone may block.
     *
     * @param isAdopted whether another publisher took that last one
     */
    public @Nullable Remnant remnant(int track, int sequence, boolean isAdopted) {
        return isAdopted ? inherited.apply(track) : ownRemnant(track, sequence);
    }

    private synchronized @Nullable Remnant ownRemnant(int track, int sequence) {
        Lane lane = lanes.get(track);
        return lane == null ? null : Remnant.of(lane.series.partsOf(sequence));
    }

    /** Sends nothing until it is {@linkplain #open opened}, and then only numbers that so many indexes did not cover. */
    public synchronized void startAfter(int indexes) {
        opening = null;
        firstNumber = (long) indexes * NUMBERS_PER_INDEX;
        for (Lane lane : lanes.values()) {
            cancel(lane);
            lane.isLeadTried = false;
            lane.series = newSeries(lane.track, lane.sender);
        }
    }

    /** This publisher writes that edition, and the origins have confirmed so many indexes of it. Call it as those change. */
    public synchronized void open(Title listed, int indexes, Outlet outlet) {
        opening = new Opening(listed, Math.min(Integer.MAX_VALUE, (long) indexes * NUMBERS_PER_INDEX), outlet);
        records.writeFor(listed.id());
        lanes.values().forEach(this::followLead);
    }

    /** A whole segment has got its place. Its content is null for a gap, and if the place holds other bytes than the file. */
    public synchronized void onTaken(int track, int sequence, byte @Nullable [] content, int durationMs) {
        Lane lane = lanes.get(track);
        if (lane != null && sequence >= lane.untaken) {
            lane.untaken = sequence + 1;
            int longestUs = lane.lead.source().isTargetBinding() ? lane.targetUs : Integer.MAX_VALUE;
            lane.wasWhole = isOpen() && lane.series.settle(sequence, content, durationMs * 1_000L, longestUs);
        }
        if (records.onTaken(track, sequence, lane != null && lane.wasWhole, lane != null)) {
            IntFunction<@Nullable Remnant> reader = inherited;
            Ambient.here().start("inherited-parts", () -> {
                var _ = reader.apply(track);
            });
        }
    }

    /** For an index: what parts its recent segments have had. */
    public Map<String, String> records(Title listed, boolean hasEnded) {
        return records.notes(listed, hasEnded);
    }

    /**
     * Call after some segments have been taken.
     *
     * @param isMpd whether an MPD took them
     * @param source of the one that follows them, and will get this sequence number. Null if it has no parts.
     */
    public synchronized void expect(int track, String name, int sequence, boolean isMpd, @Nullable PartSource source) {

        Lead lead = source == null ? null : new Lead(sequence, source);
        if (lead != null && track < Track.MOST_WITH_PARTS) {
            lanes.computeIfAbsent(track, _ -> new Lane(track, lead));
        }
        Lane lane = lanes.get(track);
        if (lane == null) {
            return;
        }
        if (isOpen() && lane.untaken > lane.counted) {
            count(lane, name);
        }
        lane.counted = lane.untaken;

        // A playlist and an MPD may share the track. The playlist leads, since only its players mind how parts are cut.
        if (lead != null && (lane.hasFormatOf(lead) || !isMpd)) {
            int targetUs = lead.source().targetUs();
            if (lead.source().isTargetBinding()) {
                // Apple's players stop if it changes, so it does so only to allow longer parts.
                lane.targetUs = boundTargets.merge(track, targetUs, Math::max);
            } else if (Math.abs(targetUs - lane.targetUs) > lane.targetUs / 4) {
                // This one wobbles with the segments' durations, and each change is a new catalogue.
                lane.targetUs = targetUs;
            }
            lane.lead = lead;
            lane.isLeadTried = !lane.health.isWorthReading();
            followLead(lane);
        }
    }

    /** The segments that this track takes next are of another run of the encoder. */
    public synchronized void onRestart(int track) {
        Lane lane = lanes.get(track);
        if (lane != null) {
            cancel(lane);
            lane.isLeadTried = true;
            lane.series.abandonFrom(lane.untaken);
        }
    }

    /** How long the segment is that has yet to be taken, if its source has been seen to finish it. Otherwise -1. */
    public synchronized long wholeBytes(int track, int sequence) {
        Lane lane = lanes.get(track);
        return lane == null ? -1 : lane.series.wholeBytes(sequence);
    }

    /** Whether some rendition's parts show that its segment is about to be whole. */
    public synchronized boolean isSegmentDue() {
        return lanes.values().stream().anyMatch(lane -> lane.series.isEnding(lane.untaken));
    }

    /** For the catalogue; 0 for none. */
    public synchronized int partMs(int track) {
        Lane lane = lanes.get(track);
        return lane == null || !isAdmitted || !lane.health.isListed() ? 0 : Math.ceilDiv(lane.targetUs, 1_000);
    }

    /** For the index of this number. A player that follows one rendition's parts would stall on another that has lost its own. */
    public synchronized Map<Integer, TrackParts> stated(Title listed, List<Integer> current, int index) {
        long ceiling = Math.min(Integer.MAX_VALUE, (index + 1L) * NUMBERS_PER_INDEX);
        Map<Integer, TrackParts> stated = new HashMap<>();
        List<Lane> lost = lanes.values().stream()
                .filter(lane -> !lane.health.isOffered() && current.contains(lane.track))
                .toList();
        lanes.forEach((track, lane) -> {
            lane.indexed = lane.untaken;
            if (lost.stream().noneMatch(other -> lane.hasFormatOf(other.lead))
                    && listed.hasParts(track)
                    && lane.health.isOffered()
                    && lane.series.next() < ceiling) {
                stated.put(track, lane.series.stated(lane.targetUs, lane.untaken));
            }
        });
        return stated;
    }

    /** Whether players may have had some of this segment in parts, from this publisher or the one before. */
    public boolean mayHaveHadParts(int track, int sequence) {
        return records.mayHaveHadParts(track, sequence);
    }

    /** The origins hold the segments of the index that was last {@linkplain #stated stated}. */
    public synchronized void onSegmentsUploaded() {
        lanes.values().forEach(lane -> lane.uploaded = lane.indexed);
        notifyAll();
    }

    private boolean isOpen() {
        return isAdmitted
                && opening != null
                && opening.ceiling > firstNumber
                && opening.listed.tracks().size() <= Track.MOST_WITH_PARTS;
    }

    private void count(Lane lane, String name) {
        boolean wasOffered = lane.health.isOffered();
        boolean wasResting = lane.health.isResting();
        lane.health.onTaken(lane.wasWhole, lane.wasSlow || lane.untaken - lane.counted > 1);
        if (lane.health.isResting() && !wasResting) {
            // They share the line, and players need them all.
            for (Lane each : lanes.values()) {
                each.health.restWith(lane.health);
                cancel(each);
            }
        }
        if (wasOffered && !lane.health.isOffered()) {
            String why = lane.health.isResting()
                    ? "uploads to the origins cannot keep up" + lane.uploadFailure
                    : lane.failure.isEmpty() ? "its parts do not add up to its segments" : lane.failure;
            notices.accept(name + " goes on in whole segments, without low latency: " + why);
        } else if (!wasOffered && lane.health.isOffered()) {
            notices.accept(name + " has low latency again");
        }
        if (lane.wasWhole && !lane.wasSlow) {
            lane.failure = "";
            lane.uploadFailure = "";
        }
        lane.wasSlow = false;
    }

    private void followLead(Lane lane) {
        if (lane.isLeadTried || !isOpen() || lane.lead.sequence() < lane.untaken) {
            return;
        }
        lane.isLeadTried = true;
        if (lane.follower == null || !lane.follower.goesOnFrom(lane.lead)) {
            cancel(lane);
            lane.follower = new PartFollower(
                    lane.lead,
                    (from, sequence, place, part) -> take(lane, from, sequence, place, part),
                    (from, why) -> onFailure(lane, from, why));
        }
    }

    private synchronized boolean take(Lane lane, PartFollower from, int sequence, int place, Made part) {
        return from.equals(lane.follower) && sequence >= lane.untaken && lane.series.add(sequence, place, part);
    }

    /** A gateway that waited for the next part would take it for slow, and list the lowest rung's in its place. */
    private synchronized void onFailure(Lane lane, PartFollower from, String why) {
        lane.failure = why;
        if (from.equals(lane.follower) && lane.lead.source().isTargetBinding()) {
            lane.series.giveUp();
        }
    }

    private static void cancel(Lane lane) {
        if (lane.follower != null) {
            lane.follower.cancel();
            lane.follower = null;
        }
    }

    private PartSeries newSeries(int track, PartSender sender) {
        return new PartSeries(firstNumber, () -> ladderOf(track), (number, content) -> {
            records.onSent(track, number, content);
            if (opening != null && number < opening.ceiling && isOpen() && opening.listed.hasParts(track)) {
                sender.send(SegmentKey.of(opening.listed.id(), Track.partsOf(track), (int) number), content);
            }
        });
    }

    private List<PartSeries> ladderOf(int track) {
        Title listed = opening == null ? null : opening.listed;
        return lanes.values().stream()
                .filter(lane ->
                        listed == null ? lane.track == track : listed.lowest(lane.track) == listed.lowest(track))
                .map(lane -> lane.series)
                .toList();
    }

    /** What fails is not sent again: the next part is due, and the whole segment will follow. */
    private void upload(Lane lane, SequencedMap<Long, byte[]> parts) {
        long startNs = Ambient.here().nanoTime();
        try {
            Opening now = awaitTurn(lane, parts.firstEntry().getValue());
            if (now != null
                    && now.listed.id() == SegmentKey.title(parts.firstEntry().getKey())) {
                now.outlet.put(parts);
            }
            if (Ambient.here().nanoTime() - startNs > Math.max(SLOW_UPLOAD.toNanos(), lane.targetUs * 1_000L)) {
                lane.wasSlow = true;
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();

        } catch (IOException | BadInput | UncheckedIOException e) {
            lane.uploadFailure = " (" + e.getMessage() + ")";
            lane.wasSlow = true;
        }
    }

    /** No player gets a part before the segment ahead of it is listed, so on a thin line that segment goes first. Null if it is not to be sent. */
    private synchronized @Nullable Opening awaitTurn(Lane lane, byte[] part) throws InterruptedException {
        int segment = Objects.requireNonNull(PartHeader.of(part)).segment();
        long untilNs = Ambient.here().nanoTime() + LONGEST_WAIT.toNanos();
        while (Math.min(segment, lane.untaken) > lane.uploaded && Ambient.here().nanoTime() - untilNs < 0) {
            Ambient.here().timedWait(this, untilNs - Ambient.here().nanoTime());
        }
        return lane.health.isResting() ? null : opening;
    }
}
