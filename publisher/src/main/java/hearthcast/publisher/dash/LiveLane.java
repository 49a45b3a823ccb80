package hearthcast.publisher.dash;

import hearthcast.BadInput;
import hearthcast.origin.source.HttpSource.Stat;
import hearthcast.publisher.live.LiveTitle;
import hearthcast.publisher.live.LiveTrack;
import hearthcast.publisher.live.LiveTrack.Ready;
import hearthcast.publisher.read.Input;
import hearthcast.publisher.read.PackageFiles.Content;
import hearthcast.publisher.read.Reference;
import hearthcast.publisher.read.Rendition.Segment;
import hearthcast.publisher.read.Representation;
import hearthcast.publisher.read.Representation.Slot;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * One track of a live MPD, which carries a representation of each period in turn. What is untaken of them all is one
 * list to it, so it comes to a period only when the one before is done or given up. {@link #read} may run on another
 * thread, while nothing else is called.
 */
final class LiveLane {
    /** A file system's clock is coarser than the manifest's, and HTTP's counts whole seconds. */
    private static final long DATE_ERROR_MS = 1000;

    private static final int TEMPLATES_KEPT = 256;

    /**
     * A representation's untaken segments. A DOM is not thread-safe, so {@link #read} leaves {@code one} alone.
     *
     * @param isOpen whether players have its initialisation segment
     * @param dating null unless only the clock lists them
     */
    record Part(
            SourcePeriod source,
            Representation one,
            List<Slot> slots,
            List<Segment> segments,
            @Nullable Reference initialization,
            boolean isOpen,
            @Nullable Dating dating) {}

    /**
     * What tells whether a file is left over from a run before the one that began at {@code sinceMs}.
     *
     * @param isOpening whether no period has been seen before its own
     */
    record Dating(long sinceMs, String template, boolean isOpening) {}

    /** The first of a part's segments, and its initialisation segment if that was read. */
    record Read(Part part, List<Ready> ready, @Nullable Content initialization) {}

    /** @param isFailing whether the source failed the last request */
    record Haul(LiveLane lane, List<Read> reads, boolean hasGrown, boolean isFailing, boolean isDenied) {}

    final LiveTrack track;
    final String type;
    final long bandwidth;
    final String firstKey;
    String lastKey;

    /** The run of its newest segment. */
    int run;

    /** Counts the segments that it has dealt with. */
    long passed;

    private final LiveTitle title;
    private final LiveTitle.Trouble trouble;
    private boolean hasToldOfOldFiles;

    /** Those that have had a file of their own run, each with that run's start. */
    private final SequencedSet<Dating> written = new LinkedHashSet<>();

    private long readMs = Long.MIN_VALUE;
    private long failingMs = Long.MAX_VALUE;

    LiveLane(LiveTitle title, LiveTrack track, Representation first) {
        this.title = title;
        this.track = track;
        track.onTimeline();
        this.trouble = title.new Trouble();
        this.type = first.type();
        this.bandwidth = first.bandwidth();
        this.firstKey = first.key();
        this.lastKey = firstKey;
    }

    /** @param movedOn see {@link LiveTrack#mendGrown} */
    Haul read(List<Part> parts, boolean movedOn, long nowMs) {
        boolean hasGrown = track.mendGrown(movedOn);
        if (parts.isEmpty()) {
            return new Haul(this, List.of(), hasGrown, false, false);
        }
        IdentityHashMap<Segment, Part> owners = new IdentityHashMap<>();
        parts.forEach(part -> part.segments.forEach(segment -> owners.put(segment, part)));
        List<Ready> ready = track.look(
                passed,
                parts.stream().flatMap(part -> part.segments.stream()).toList(),
                parts.getLast().dating != null,
                (segment, stat) -> isLeftOver(Objects.requireNonNull(owners.get(segment)), stat),
                nowMs);
        List<Read> reads = new ArrayList<>();
        for (Part part : parts) {
            List<Ready> own = ready.subList(0, Math.min(ready.size(), part.segments.size()));
            ready = ready.subList(own.size(), ready.size());
            Read read = own.isEmpty() ? null : initialize(part, own, hasContent(ready), nowMs);
            if (read == null) {
                break;
            }
            reads.add(read);
        }
        readMs = reads.isEmpty() ? readMs : nowMs;
        return new Haul(this, reads, hasGrown, track.isFailing() || failingMs != Long.MAX_VALUE, track.isDenied());
    }

    /**
     * Null while the segments wait for their initialisation segment. Like a segment, that is given up once a later period
     * can be read. After a pause or a takeover it is read again, since an encoder may restart on the same timeline.
     */
    private @Nullable Read initialize(Part part, List<Ready> ready, boolean isOutrun, long nowMs) {
        Reference file = part.initialization;
        int segmentMs = ready.getFirst().segment().durationMs();
        boolean hasPaused = readMs < nowMs - segmentMs * 3L / 2;
        if (file == null || !hasContent(ready) || (part.isOpen && !hasPaused)) {
            return new Read(part, ready, null);
        }
        Content content = trouble.attempt(() -> title.source.readAsset(file));
        title.timestamps.onPlaced(file, content == null ? null : content.bytes());
        if (part.isOpen) {
            return new Read(part, ready, content);
        }
        if (content == null && !(isOutrun && failingMs < nowMs - segmentMs / 2)) {
            failingMs = Math.min(failingMs, nowMs);
            return null;
        }
        failingMs = Long.MAX_VALUE;
        return content != null
                ? new Read(part, ready, content)
                : new Read(
                        part,
                        ready.stream()
                                .map(one -> new Ready(one.number(), one.segment(), null))
                                .toList(),
                        null);
    }

    /**
     * A restarted encoder uses its names again, and the clock may list one before it has. But an ad's files are as old as
     * they like. They are told apart in that nothing of theirs has been written in this run. That does not hold for an
     * opening, whose encoder may be late without bound, so there only the operator can say that old files are meant.
     */
    private boolean isLeftOver(Part part, Stat stat) {
        Dating dating = part.dating;
        if (dating == null) {
            return false;
        }
        Dating name = new Dating(dating.sinceMs, dating.template, false);
        if (!isOld(stat, dating.sinceMs)) {
            written.addLast(name);
            if (written.size() > TEMPLATES_KEPT) {
                written.removeFirst();
            }
            return false;
        }
        if (dating.isOpening && !written.contains(name) && !title.source.has(Input.Flag.STORED_OPENING)) {
            if (!hasToldOfOldFiles) {
                hasToldOfOldFiles = true;
                title.notices.accept(
                        "Waiting: the files of " + firstKey + " are older than the MPD's start, as those of an"
                                + " encoder's earlier run are; if the channel opens with stored files, give --stored-opening");
            }
            return true;
        }
        if (written.contains(name) || part.initialization == null) {
            return written.contains(name);
        }
        try {
            return !isOld(title.source.stat(part.initialization), dating.sinceMs);
        } catch (BadInput | UncheckedIOException _) {
            return true;
        }
    }

    static boolean isOld(Stat stat, long sinceMs) {
        return stat.modifiedMs() != 0 && stat.modifiedMs() + DATE_ERROR_MS < sinceMs;
    }

    private static boolean hasContent(List<Ready> ready) {
        return ready.stream().anyMatch(one -> one.content() != null);
    }
}
