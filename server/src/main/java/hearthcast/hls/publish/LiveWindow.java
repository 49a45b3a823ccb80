package hearthcast.hls.publish;

import hearthcast.hls.Layout;
import hearthcast.hls.Line;
import hearthcast.hls.Uris;
import hearthcast.hls.publish.LiveFiles.Placed;
import hearthcast.hls.publish.Playlist.Item;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One live media playlist as players see it.
 *
 * <p>While the encoder runs, that is the encoder's own text. A restarted encoder begins a new <em>run</em> with its own
 * numbering, which players would take for an error or a rewind. From then on the window is spliced: the old run slides
 * out as the new one comes in, a discontinuity divides them, and the numbering carries on.
 */
final class LiveWindow {
    private static final String DISCONTINUITY = "EXT-X-DISCONTINUITY";
    private static final String MAP = "EXT-X-MAP";
    private static final String KEY = "EXT-X-KEY";
    private static final Set<String> RENUMBERED = Set.of(
            "EXTM3U", "EXT-X-MEDIA-SEQUENCE", "EXT-X-DISCONTINUITY-SEQUENCE", "EXT-X-TARGETDURATION", "EXT-X-ENDLIST");
    private static final Set<String> HEADER = Set.of(
            "EXT-X-VERSION",
            "EXT-X-PLAYLIST-TYPE",
            "EXT-X-INDEPENDENT-SEGMENTS",
            "EXT-X-START",
            "EXT-X-DEFINE",
            "EXT-X-ALLOW-CACHE",
            "EXT-X-SERVER-CONTROL");

    /** A line with its final URI, and the bytes behind that. */
    private record Listed(Line line, @Nullable Placed placed) {}

    /**
     * A segment.
     *
     * @param discontinuities how many there have been, up to and including its own
     * @param state the keys and the map that apply to it, in their order
     * @param lines its other tags, then its URI
     */
    private record Entry(
            long sequence,
            long sourceSequence,
            long discontinuities,
            boolean discontinuous,
            List<Listed> state,
            List<Line> lines,
            Listed uri,
            @Nullable String path) {}

    private final LiveFiles files;
    private final int track;

    private List<Entry> carried = List.of();
    private List<Entry> run = List.of();
    private List<Listed> asWritten = List.of();
    private List<Line> trailer = List.of();
    private int length;
    private long targetDurationS;
    private boolean spliced;

    LiveWindow(LiveFiles files, int track) {
        this.files = files;
        this.track = track;
    }

    /** Takes in the encoder's latest playlist, and tells whether it begins a new run. If this throws, nothing has changed. */
    boolean update(Playlist source) {
        List<Item> segments = source.segments();
        long first = source.number("EXT-X-MEDIA-SEQUENCE");
        boolean restarted = !run.isEmpty() && !segments.isEmpty() && !continues(first, segments);
        if (!run.isEmpty()
                && !restarted
                && (segments.isEmpty() || first + segments.size() <= run.getLast().sourceSequence)) {
            return false; // Caught half written.
        }
        Reading reading = new Reading(source, restarted);
        source.items().forEach(reading::add);

        List<Entry> older = new ArrayList<>(carried);
        if (restarted) {
            older.addAll(run);
            length = older.size();
            spliced = true;
        } else if (!run.isEmpty() && first > run.getFirst().sourceSequence) {
            older.clear();
        }
        Line type = source.find("EXT-X-PLAYLIST-TYPE");
        boolean keepsAll = type != null && type.value().equals("EVENT");
        int room = keepsAll ? older.size() : Math.clamp((long) length - segments.size(), 0, older.size());
        carried = List.copyOf(older.subList(older.size() - room, older.size()));
        run = reading.entries;
        asWritten = reading.all;
        trailer = reading.lines;
        targetDurationS = Math.max(targetDurationS, source.number("EXT-X-TARGETDURATION"));
        return restarted;
    }

    /** The playlist for players. Listing a file keeps it available. */
    String render(boolean ended, long nowMs) {
        List<Listed> listed = spliced ? splice() : asWritten;
        StringBuilder text = new StringBuilder();
        for (Listed one : listed) {
            if (one.placed != null) {
                one.placed.listedAt(nowMs);
            }
            if (!one.line.tag().equals("EXT-X-ENDLIST")) {
                text.append(one.line.text()).append('\n');
            }
        }
        return ended ? text + "#EXT-X-ENDLIST\n" : text.toString();
    }

    /** Whether the newest segment that both playlists number has the same name and bytes, or a window of one moves on. */
    private boolean continues(long first, List<Item> segments) {
        long shared = Math.min(first + segments.size() - 1, run.getLast().sourceSequence);
        Entry known = inRun(shared);
        if (known == null || first < run.getFirst().sourceSequence || shared < first) {
            return run.size() == 1 && first == run.getLast().sourceSequence + 1;
        }
        Reference now = segments.get((int) (shared - first)).reference();
        Placed then = known.uri.placed;
        return now == null || then == null || (now.path().equals(known.path) && files.matches(now, then));
    }

    private @Nullable Entry inRun(long sourceSequence) {
        long at = run.isEmpty() ? -1 : sourceSequence - run.getFirst().sourceSequence;
        return at >= 0 && at < run.size() ? run.get((int) at) : null;
    }

    private List<Listed> splice() {
        List<Entry> entries = new ArrayList<>(carried);
        entries.addAll(run);
        Entry first = entries.getFirst();
        List<Listed> out = new ArrayList<>(List.of(made("#EXTM3U")));
        asWritten.stream().filter(one -> HEADER.contains(one.line.tag())).forEach(out::add);
        out.add(made("#EXT-X-TARGETDURATION:" + targetDurationS));
        out.add(made("#EXT-X-MEDIA-SEQUENCE:" + first.sequence));
        out.add(made("#EXT-X-DISCONTINUITY-SEQUENCE:" + (first.discontinuities - (first.discontinuous ? 1 : 0))));
        List<Listed> state = List.of();
        for (Entry entry : entries) {
            if (entry.discontinuous) {
                out.add(made("#" + DISCONTINUITY));
            }
            List<Listed> next =
                    entry.state.stream().map(one -> withIv(one, entry)).toList();
            changeState(state, next, out);
            state = next;
            entry.lines.forEach(line -> out.add(new Listed(line, null)));
            out.add(entry.uri);
        }
        trailer.forEach(line -> out.add(new Listed(line, null)));
        return out;
    }

    /** A key without an IV uses the sequence number, which has to stay the one that the encoder used. */
    private static Listed withIv(Listed one, Entry entry) {
        if (entry.sequence == entry.sourceSequence || !one.line.tag().equals(KEY) || one.line.attribute("IV") != null) {
            return one;
        }
        String text = one.line.text().stripTrailing() + ",IV=0x%032x".formatted(entry.sourceSequence);
        return new Listed(new Line(0, text), one.placed);
    }

    /** Writes the tags that take a player from one set of keys and map to the next. A map is encrypted by the keys before it. */
    private static void changeState(List<Listed> from, List<Listed> to, List<Listed> out) {
        List<String> before = from.stream().map(one -> one.line.text()).toList();
        List<Listed> changed =
                to.stream().filter(one -> !before.contains(one.line.text())).toList();
        boolean newMap = changed.stream().anyMatch(one -> one.line.tag().equals(MAP));
        boolean startsClear = newMap ? to.getFirst().line.tag().equals(MAP) : !hasKey(to);
        if (hasKey(from) && startsClear) {
            out.add(made("#" + KEY + ":METHOD=NONE"));
        }
        out.addAll(newMap ? to : changed);
    }

    private static boolean hasKey(List<Listed> state) {
        return state.stream().anyMatch(one -> one.line.tag().equals(KEY));
    }

    private static Listed made(String text) {
        return new Listed(new Line(0, text), null);
    }

    /** One pass over the encoder's playlist, which gives new files their places. */
    private final class Reading {
        private final List<Listed> all = new ArrayList<>();
        private final List<Entry> entries = new ArrayList<>();
        private final Map<String, Listed> state = new LinkedHashMap<>();
        private final Map<String, Placed> placedTags = new HashMap<>();
        private final List<Line> lines = new ArrayList<>();
        private final Playlist source;
        private final boolean restarted;
        private long sourceSequence;
        private boolean discontinuous;

        Reading(Playlist source, boolean restarted) {
            this.source = source;
            this.restarted = restarted;
            this.sourceSequence = source.number("EXT-X-MEDIA-SEQUENCE");
            this.discontinuous = restarted;
        }

        void add(Item item) {
            if (item.line().isUri()) {
                addSegment(item);
                return;
            }
            Reference reference = item.reference();
            Listed listed = reference == null
                    ? new Listed(item.line(), null)
                    : versioned(
                            item, placedTags.computeIfAbsent(item.line().text(), _ -> files.place(reference, track)));
            all.add(listed);
            String tag = item.line().tag();
            if (tag.equals(DISCONTINUITY)) {
                discontinuous = true;
            } else if (tag.equals(KEY) && "NONE".equals(item.line().attribute("METHOD"))) {
                state.keySet().removeIf(name -> !name.equals(MAP));
            } else if (tag.equals(KEY) || tag.equals(MAP)) {
                String name = tag.equals(MAP)
                        ? MAP
                        : Objects.requireNonNullElse(item.line().attribute("KEYFORMAT"), "identity");
                state.remove(name);
                state.put(name, listed);
            } else if (!RENUMBERED.contains(tag) && !HEADER.contains(tag)) {
                lines.add(item.line());
            }
        }

        private void addSegment(Item item) {
            Entry entry = restarted ? null : inRun(sourceSequence);
            if (entry == null) {
                entry = newEntry(item);
            }
            entries.add(entry);
            all.add(entry.uri);
            lines.clear();
            discontinuous = false;
            sourceSequence++;
        }

        private Entry newEntry(Item item) {
            Reference reference = item.reference();
            Listed uri =
                    reference == null ? new Listed(item.line(), null) : versioned(item, files.place(reference, track));
            Entry before = !entries.isEmpty() ? entries.getLast() : run.isEmpty() ? null : run.getLast();
            long earlier = before == null ? source.number("EXT-X-DISCONTINUITY-SEQUENCE") : before.discontinuities;
            return new Entry(
                    before == null ? sourceSequence : before.sequence + 1,
                    sourceSequence,
                    earlier + (discontinuous ? 1 : 0),
                    discontinuous,
                    List.copyOf(state.values()),
                    lines.stream().map(line -> withOffset(line, reference)).toList(),
                    uri,
                    reference == null ? null : reference.path());
        }

        /** A range that leans on the one before it would lose its place when that slides out. */
        private static Line withOffset(Line line, @Nullable Reference reference) {
            boolean leans =
                    line.tag().equals("EXT-X-BYTERANGE") && !line.value().contains("@");
            return leans && reference != null ? new Line(0, line.text().strip() + "@" + reference.offset()) : line;
        }

        private static Listed versioned(Item item, Placed placed) {
            String uri = Objects.requireNonNull(item.line().uri());
            String version = Layout.VERSION_PARAMETER + "=" + placed.version();
            return new Listed(
                    placed.version() == 0 ? item.line() : item.line().withUri(Uris.withQuery(uri, version)), placed);
        }
    }
}
