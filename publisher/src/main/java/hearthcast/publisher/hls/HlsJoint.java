package hearthcast.publisher.hls;

import hearthcast.client.index.Piece;
import hearthcast.client.index.PlaylistLine;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.client.index.Uris;
import hearthcast.origin.format.FileRole;
import hearthcast.publisher.live.Joint;
import hearthcast.publisher.live.LiveFiles;
import hearthcast.publisher.live.LiveTitle;
import hearthcast.publisher.read.Locator;
import hearthcast.publisher.read.Playlist;
import hearthcast.publisher.read.Playlist.Item;
import hearthcast.publisher.read.PublishedNames;
import hearthcast.publisher.read.Reference;
import hearthcast.publisher.read.Rendition.Segment;
import hearthcast.publisher.read.Variants;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Puts an earlier programme's media playlists before a later one's. Of the time that both have, the later one's is kept from its last
 * gap on. Where it is in doubt whether both have a moment, it is given twice.
 */
public final class HlsJoint {
    /** An index may catch one rendition this many segments ahead of another. */
    private static final int APART = 2;

    /** @param piece null for a gap, or for a promise that was not kept */
    private record Shown(int durationMs, @Nullable Piece piece) {
        /** The same for the same bytes. */
        long mark() {
            return piece == null ? 0 : ((long) piece.length() << Integer.SIZE) + piece.checksum();
        }
    }

    /**
     * One rendition in both programmes.
     *
     * @param isTelling whether equal bytes are of one moment. Subtitles are often empty.
     */
    private record Pair(
            Playlist earlier,
            List<Shown> before,
            Playlist later,
            List<Shown> after,
            long overlapMs,
            boolean isTelling) {
        /** The earlier playlist's number after the last segment that is needed, if the later one loses so much of its start. */
        long until(long cutMs) {
            return first(earlier) + before.size() - within(before.reversed(), overlapMs - cutMs);
        }

        /** A slate or an ad comes again and again, so those may say little more than the clocks do. */
        Optional<Long> overlapByBytesMs(long byClocksMs) {
            int known = before.size()
                    - (int) before.reversed().stream()
                            .takeWhile(one -> one.piece == null)
                            .count();
            Map<Long, Long> counts = Stream.concat(before.stream(), after.stream())
                    .collect(Collectors.groupingBy(Shown::mark, Collectors.counting()));
            Long overlapMs = null;
            long atMs = durationMs(before.subList(known, before.size()));
            for (int at = 0; isTelling && known > 0 && at < after.size(); at++) {
                Shown one = after.get(at);
                atMs += one.durationMs;
                if (one.mark() == before.get(known - 1).mark()
                        && (atMs <= byClocksMs + (long) APART * one.durationMs
                                || areOne(
                                        before.subList(0, known).reversed(),
                                        after.subList(0, at + 1).reversed(),
                                        counts))) {
                    overlapMs = atMs;
                }
            }
            return Optional.ofNullable(overlapMs);
        }

        /** Whether all agree that both have, up to a lost page's gaps, whose number is a guess, and one of those is nowhere else. */
        private static boolean areOne(List<Shown> some, List<Shown> others, Map<Long, Long> counts) {
            boolean hasUnique = false;
            for (int at = 0;
                    at < Math.min(some.size(), others.size()) && !(hasUnique && some.get(at).piece == null);
                    at++) {
                if (some.get(at).piece != null && others.get(at).piece != null) {
                    if (some.get(at).mark() != others.get(at).mark()) {
                        return false;
                    }
                    hasUnique |= counts.getOrDefault(some.get(at).mark(), 0L) == 2;
                }
            }
            return hasUnique;
        }

        /** The later playlist's first segments, as far as the earlier one has them too. Gaps after those may lie beyond its end. */
        List<Shown> shared() {
            Set<Long> had = before.stream()
                    .filter(one -> one.piece != null)
                    .map(Shown::mark)
                    .collect(Collectors.toSet());
            return after.stream()
                    .takeWhile(one -> isTelling && (one.piece == null || had.contains(one.mark())))
                    .toList()
                    .reversed()
                    .stream()
                    .dropWhile(one -> one.piece == null)
                    .toList()
                    .reversed();
        }

        /** Whether one of the earlier playlist's first segments comes after those. */
        boolean gainsBy(int kept) {
            Set<Long> shared = shared().stream().map(Shown::mark).collect(Collectors.toSet());
            return before.subList(0, kept).reversed().stream()
                    .filter(one -> one.piece != null)
                    .limit(1)
                    .anyMatch(one -> !shared.contains(one.mark()));
        }

        /** Of those that the earlier playlist can fill. */
        long lastGapEndsMs() {
            long endsMs = 0;
            long atMs = 0;
            for (Shown one : after.subList(0, within(after, overlapMs))) {
                atMs += one.durationMs;
                int same = before.size() - 1 - within(before.reversed(), overlapMs - atMs + one.durationMs / 2);
                endsMs = one.piece == null && same >= 0 && before.get(same).piece != null ? atMs : endsMs;
            }
            return endsMs;
        }
    }

    private final Joint joint;
    private final String prefix;
    private final List<Pair> pairs = new ArrayList<>();

    private HlsJoint(Joint joint, int edition) {
        this.joint = joint;
        this.prefix = "hearthcast-0-" + edition + "-";
    }

    /**
     * The texts by path, or none if the later programme has all that the earlier one had. No segment's number goes down.
     *
     * @param edition the earlier one's
     */
    public static Map<String, String> join(LiveTitle title, Joint joint, int edition) {
        return new HlsJoint(joint, edition).join(title);
    }

    private Map<String, String> join(LiveTitle title) {
        pairUp();
        long cutMs = pairs.stream()
                .mapToLong(pair -> Math.max(pair.lastGapEndsMs(), joint.isContinued ? durationMs(pair.shared()) : 0))
                .max()
                .orElse(0);
        if (pairs.stream()
                .noneMatch(pair -> joint.isContinued
                        ? pair.isTelling && pair.gainsBy(kept(pair, cutMs))
                        : kept(pair, cutMs) > 0)) {
            return Map.of();
        }
        int most = pairs.stream().mapToInt(pair -> kept(pair, cutMs)).max().orElse(0);
        long breaks = 1
                + pairs.stream()
                        .mapToLong(pair -> pair.earlier.items().stream()
                                .filter(item -> item.line().tag().equals("EXT-X-DISCONTINUITY"))
                                .count())
                        .max()
                        .orElse(0);
        Map<String, String> texts = new HashMap<>();
        for (Pair pair : pairs) {
            int cut = Math.min(within(pair.after, cutMs), pair.after.size() - 1);
            texts.put(
                    pair.later.path(),
                    new LiveWindow(title, pair.later.path())
                            .joined(renamed(pair, kept(pair, cutMs)), pair.later, cut, most, breaks));
        }
        return texts;
    }

    private void pairUp() {
        Map<String, Playlist> earlier = playlistsOf(joint.earlier);
        Map<String, Playlist> later = playlistsOf(joint.later);
        Map<String, String> formerPaths = new HashMap<>();
        later.forEach((path, top) -> {
            Playlist former = earlier.get(path);
            if (top.isMultivariant() && former != null && former.isMultivariant()) {
                formerPaths.putAll(Variants.counterparts(top, former));
            } else if (top.isMultivariant() && former != null) {
                variantsOf(top).forEach(variant -> formerPaths.put(variant, path));
            } else if (former != null && former.isMultivariant()) {
                variantsOf(former).limit(1).forEach(best -> earlier.put(path, earlier.get(best)));
            }
        });
        later.forEach((path, playlist) -> {
            Playlist former = earlier.getOrDefault(path, earlier.get(formerPaths.get(path)));
            former = former == null || former.isMultivariant() ? PublishedNames.read(path, "#EXTM3U\n") : former;
            if (!playlist.isMultivariant() && !playlist.segments().isEmpty()) {
                List<Shown> before = shown(former, joint.earlier);
                List<Shown> after = shown(playlist, joint.later);
                boolean isTelling = later.values().stream()
                        .noneMatch(top -> top.isMultivariant() && top.roleOf(path) == FileRole.SUBTITLES);
                pairs.add(new Pair(former, before, playlist, after, 0, isTelling));
            }
        });
        pairs.replaceAll(
                pair -> new Pair(pair.earlier, pair.before, pair.later, pair.after, overlapMs(pair), pair.isTelling));
    }

    /** By its bytes, if one encoder made both, or else by those of another rendition, or by the clocks. */
    private long overlapMs(Pair pair) {
        if (pair.before.isEmpty()) {
            return 0;
        }
        // As at a takeover, what is left of a segment has to be worth its repeat.
        long byClocksMs = Math.min(joint.overlapMs, durationMs(pair.after) - joint.endsApartMs)
                + pair.before.getLast().durationMs / 4;
        return pair.overlapByBytesMs(byClocksMs)
                .or(() -> pairs.stream()
                        .flatMap(other -> other.overlapByBytesMs(Long.MIN_VALUE).stream()
                                .map(itsMs -> itsMs
                                        + Math.min(
                                                durationMs(pair.before) - durationMs(other.before),
                                                durationMs(pair.after) - durationMs(other.after))))
                        .min(Long::compare))
                .orElse(byClocksMs);
    }

    /** Playlists that were numbered alike end alike. */
    private int kept(Pair pair, long cutMs) {
        long own = pair.until(cutMs);
        long until = pairs.stream()
                .filter(other -> !other.before.isEmpty())
                .mapToLong(other -> other.until(cutMs))
                .filter(theirs -> theirs - own <= APART)
                .reduce(own, Math::max);
        return Math.clamp(until - first(pair.earlier), 0, pair.before.size());
    }

    /** The earlier playlist's first segments, as seen from the later one's path. */
    private Playlist renamed(Pair pair, int count) {
        StringBuilder text = new StringBuilder(count == 0 ? "#EXTM3U\n" : "");
        int at = 0;
        for (Item item : pair.earlier.items()) {
            if (at == count) {
                break;
            }
            if (item.line().isUri() && pair.before.get(at++).piece == null && !item.gap()) {
                text.append("#EXT-X-GAP\n");
            }
            Reference file = item.reference();
            text.append((file == null ? item.line() : item.line().withUri(keep(file.path(), pair.later.path()))).text())
                    .append('\n');
        }
        return PublishedNames.read(pair.later.path(), text.toString());
    }

    private String keep(String name, String from) {
        String path = LiveFiles.pathOf(name);
        String version = name.substring(path.length());
        String renamed = Reference.prefixed(path, prefix);
        joint.keep(name, renamed + version);
        String uri = Locator.uriOf(from, renamed);
        return version.isEmpty()
                ? uri
                : Uris.withQuery(uri, TrackLayout.VERSION_PARAMETER + "=" + version.substring(2));
    }

    /** The best first. A lone playlist stands for each, and the best for it. */
    private static Stream<String> variantsOf(Playlist top) {
        return top.items().stream()
                .filter(item -> item.line().isUri())
                .sorted(Comparator.comparingLong(
                        item -> -PlaylistLine.wholeNumber(Objects.requireNonNullElse(item.described(), item.line())
                                .attribute("BANDWIDTH"))))
                .flatMap(item -> Stream.ofNullable(item.reference()))
                .map(Reference::path);
    }

    private static Map<String, Playlist> playlistsOf(TitleIndex index) {
        Map<String, Playlist> playlists = new HashMap<>();
        index.playlists().forEach((path, text) -> {
            if (!TitleIndex.isMpd(text) && !text.isEmpty()) {
                playlists.put(path, PublishedNames.read(path, text));
            }
        });
        return playlists;
    }

    private static List<Shown> shown(Playlist playlist, TitleIndex index) {
        Map<String, Map<Long, Piece>> byOffset = new HashMap<>();
        List<Shown> shown = new ArrayList<>();
        for (Segment segment : playlist.segments()) {
            Reference file = segment.optional() ? null : segment.reference();
            Piece piece = file == null
                    ? null
                    : byOffset.computeIfAbsent(file.path(), name -> byOffset(index, name))
                            .get(file.offset());
            shown.add(new Shown(segment.durationMs(), piece));
        }
        return shown;
    }

    private static Map<Long, Piece> byOffset(TitleIndex index, String name) {
        Map<Long, Piece> pieces = new HashMap<>();
        index.files().getOrDefault(name, List.of()).forEach(piece -> pieces.put(Math.max(0, piece.offset()), piece));
        return pieces;
    }

    /** How many of the first lie wholly within so long. */
    private static int within(List<Shown> segments, long ms) {
        int count = 0;
        for (long leftMs = ms; count < segments.size() && leftMs >= segments.get(count).durationMs; ) {
            leftMs -= segments.get(count++).durationMs;
        }
        return count;
    }

    private static long durationMs(List<Shown> segments) {
        return segments.stream().mapToLong(Shown::durationMs).sum();
    }

    private static long first(Playlist playlist) {
        return playlist.number("EXT-X-MEDIA-SEQUENCE");
    }
}
