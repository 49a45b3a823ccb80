package hearthcast.hls.publish;

import hearthcast.hls.publish.LiveFiles.Placed;
import hearthcast.hls.publish.LiveTrack.Ready;
import hearthcast.hls.publish.LiveTrack.Taken;
import hearthcast.hls.publish.PackageFiles.Content;
import hearthcast.hls.publish.Rendition.Segment;
import hearthcast.source.HttpSource.Stat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Follows one live media playlist, and decides which of its segments are new and whether its encoder has restarted. */
final class LivePlaylist {
    /** How the encoder's playlist stands to what has been taken from it. */
    private enum Course {
        CONTINUES,
        /** It is half written, or a cache's old copy, or the encoder has restarted on files that it did not rewrite. */
        BEHIND,
        RESTARTED
    }

    private final LiveTitle title;
    private final Watched file;
    private final LiveTrack track;
    private final LiveWindow window;
    private final LiveTitle.Trouble trouble;

    private @Nullable Playlist latest;
    private List<Segment> listed = List.of();
    private long first;
    private int segmentMs;
    private boolean ended;
    private long listedMs;
    private Course course = Course.CONTINUES;

    /** The encoder's number of the segment to take next, or -1 for the first that it lists. */
    private long next = -1;

    private boolean adopted;
    private boolean shown;

    LivePlaylist(LiveTitle title, Reference reference) {
        this.title = title;
        this.file = new Watched(title, reference);
        this.track = new LiveTrack(title, reference.path());
        this.window = new LiveWindow(title);
        this.trouble = title.new Trouble();
    }

    String path() {
        return file.file().path();
    }

    LiveTrack track() {
        return track;
    }

    void moveTo(Reference reference) {
        file.moveTo(reference);
    }

    @Nullable
    RuntimeException problem() {
        return file.problem();
    }

    boolean isRead() {
        return latest != null;
    }

    boolean hasSegments() {
        return window.newest() != null;
    }

    boolean isEnded() {
        return ended;
    }

    int segmentMs() {
        return segmentMs;
    }

    String render(boolean over, int paceMs) {
        return window.render(over, paceMs);
    }

    /** Starts from the text that another publisher gave players. */
    void adopt(String published) {
        window.adopt(path(), published);
        Placed newest = window.newest();
        if (newest != null) {
            track.adopt(newest);
            adopted = true;
        }
    }

    /** Tells whether the encoder has written anything. */
    boolean refresh(Map<String, String> imports, long nowMs) {
        Playlist read = file.poll(nowMs, content -> HlsPackage.readMedia(title.source, file.file(), content, imports));
        boolean changed = track.mendGrown(read != null, nowMs) || read != null;
        if (read != null) {
            latest = read;
            listed = read.segments();
            listedMs = nowMs;
            shown = false;
            first = read.number("EXT-X-MEDIA-SEQUENCE");
            segmentMs = listed.stream().mapToInt(Segment::durationMs).max().orElse(0);
            ended = read.isEnded();
            course = judge();
        }
        if (course == Course.BEHIND
                && file.problem() == null
                && file.file().url() == null
                && !listed.isEmpty()
                && nowMs - listedMs > segmentMs() / 2) {
            course = Course.RESTARTED;
        }
        Playlist source = latest;
        return (source != null
                        && course != Course.BEHIND
                        && Boolean.TRUE.equals(trouble.attempt(() -> take(source, nowMs))))
                || changed;
    }

    private boolean take(Playlist source, long nowMs) {

        boolean restarted = course == Course.RESTARTED;
        // Another publisher's players have seen all but this encoder's newest, as pictures of their own.
        long from = restarted && adopted ? first + listed.size() - 1 : restarted ? first : Math.max(first, next);
        List<Ready> ready = track.look(from, listed.subList((int) (from - first), listed.size()), 0, nowMs);
        boolean hasContent = ready.stream().anyMatch(one -> one.content() != null);
        if ((restarted || (next < 0 && !listed.isEmpty())) ? !hasContent : shown && ready.isEmpty()) {
            return false;
        }
        Map<String, Placed> tags = window.placeTags(source, restarted);
        List<Taken> taken = track.take(ready, restarted);
        next = ready.isEmpty() ? next : ready.getLast().number() + 1;
        window.update(source, tags, taken, restarted, next);
        if (restarted) {
            title.notices.accept(path() + " started over or skipped ahead; players will see a discontinuity");
        }
        course = Course.CONTINUES;
        adopted &= ready.isEmpty();
        shown = true;
        return !ready.isEmpty();
    }

    private Course judge() {
        long last = first + listed.size() - 1;
        if (listed.isEmpty()) {
            return hasSegments() ? Course.BEHIND : Course.CONTINUES;
        }
        if (adopted) {
            return findAdopted();
        }
        if (next < 0 || first == next) {
            return Course.CONTINUES;
        }
        long shared = Math.min(last, next - 1);
        if (shared < first || !track.run().containsKey(shared)) {
            return Course.RESTARTED;
        }
        if (shared == last && isCutShort(listed.getLast(), last)) {
            return Course.BEHIND;
        }
        if (last < next - 1) {
            return isSame(shared, true) ? Course.BEHIND : Course.RESTARTED;
        }
        // A packager may patch its newest file. An encoder that restarted has written the one before it again too.
        boolean same = isSame(shared, false) || (last >= next && shared > first && isSame(shared - 1, true));
        return same ? Course.CONTINUES : Course.RESTARTED;
    }

    /** Whether the playlist ends in the middle of this segment's name. */
    private boolean isCutShort(Segment segment, long number) {
        Reference now = segment.reference();
        Taken known = track.run().get(number);
        Reference then = known == null ? null : known.segment.reference();
        return now != null
                && then != null
                && !then.path().equals(now.path())
                && then.path().startsWith(now.path());
    }

    /** @param untouched whether a file that was written again, with the same bytes, counts as another */
    private boolean isSame(long number, boolean untouched) {
        Taken known = track.run().get(number);
        Reference then = known == null ? null : known.segment.reference();
        Reference now = listed.get((int) (number - first)).reference();
        if (known == null || then == null || now == null) {
            return known != null;
        }
        if (!now.path().equals(then.path()) || now.offset() != then.offset()) {
            return false;
        }
        if (known.placed == null || (now.url() != null && !now.isWhole())) {
            return true;
        }
        Stat stat = track.tryStat(now);
        boolean touched = stat != null && now.isWhole() && !stat.equals(known.stat);
        if (stat == null || (now.url() != null && !touched && !stat.version().isEmpty())) {
            return true;
        }
        Content content = track.tryRead(now);
        return !(untouched && touched) && (content == null || known.placed.begins(content.bytes()));
    }

    /** If this encoder wrote the last segment that players got, they can carry on without noticing. */
    private Course findAdopted() {
        Placed newest = window.newest();
        for (int i = listed.size() - 1; newest != null && i >= 0; i--) {
            Reference file = listed.get(i).reference();
            Content content = file != null && window.endsWith(file) ? track.tryRead(file) : null;
            if (content != null && newest.begins(content.bytes())) {
                next = first + i + 1;
                return Course.CONTINUES;
            }
        }
        return next == first ? Course.CONTINUES : Course.RESTARTED;
    }
}
