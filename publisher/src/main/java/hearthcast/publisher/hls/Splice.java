package hearthcast.publisher.hls;

import static hearthcast.publisher.hls.LiveWindow.made;

import hearthcast.client.index.PlaylistLine;
import hearthcast.publisher.hls.LiveWindow.Entry;
import hearthcast.publisher.hls.LiveWindow.Listed;
import hearthcast.publisher.read.Playlist;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Writes a media playlist from its segments, whichever runs they are of. It keeps only their text, and what the next one needs. */
final class Splice {
    private static final String MAP = "EXT-X-MAP";
    private static final String KEY = "EXT-X-KEY";

    private final StringBuilder body = new StringBuilder();
    private final Set<String> cues = new HashSet<>();
    private List<Listed> state = List.of();
    private @Nullable Entry first;

    Splice copy() {
        Splice copy = new Splice();
        copy.body.append(body);
        copy.cues.addAll(cues);
        copy.state = state;
        copy.first = first;
        return copy;
    }

    boolean isEmpty() {
        return first == null;
    }

    long firstSequence() {
        return Objects.requireNonNull(first).sequence();
    }

    void add(Entry entry) {
        first = first == null ? entry : first;
        List<Listed> out = new ArrayList<>();
        if (entry.discontinuous()) {
            out.add(made("#EXT-X-DISCONTINUITY"));
        }
        List<Listed> next =
                entry.state().stream().map(one -> withIv(one, entry)).toList();
        changeState(state, next, entry.mapKeys(), out);
        state = next;
        entry.lines().stream()
                .filter(line -> !line.tag().equals("EXT-X-DATERANGE") || cues.add(line.text()))
                .forEach(line -> out.add(new Listed(line, null)));
        out.add(entry.uri());
        out.forEach(one -> body.append(one.line().text()).append('\n'));
    }

    /** Changes the text of the segments that it has. */
    void edit(UnaryOperator<String> change) {
        String changed = change.apply(body.toString());
        body.setLength(0);
        body.append(changed).trimToSize();
    }

    String text(List<PlaylistLine> header, long targetDurationS, List<PlaylistLine> trailer) {
        Entry oldest = Objects.requireNonNull(first);
        return "#EXTM3U\n" + textOf(header)
                + "#EXT-X-TARGETDURATION:" + targetDurationS
                + "\n#EXT-X-MEDIA-SEQUENCE:" + oldest.sequence()
                + "\n#EXT-X-DISCONTINUITY-SEQUENCE:" + (oldest.discontinuities() - (oldest.discontinuous() ? 1 : 0))
                + "\n" + body + textOf(trailer);
    }

    private static String textOf(List<PlaylistLine> lines) {
        return lines.stream().map(line -> line.text() + "\n").collect(Collectors.joining());
    }

    /** A key without an IV uses the sequence number, which has to stay the one that the encoder used. */
    private static Listed withIv(Listed one, Entry entry) {
        if (entry.sequence() == entry.sourceSequence() || !one.line().impliesIv()) {
            return one;
        }
        return new Listed(one.line().withIv(entry.sourceSequence()), one.placed());
    }

    /** Writes the tags that take a player from one set of keys and map to the next. A map is encrypted by the keys before it. */
    private static void changeState(List<Listed> from, List<Listed> to, List<Listed> mapKeys, List<Listed> out) {
        List<Listed> keys = keysOf(from);
        for (Listed map : lacking(to, from)) {
            if (map.line().tag().equals(MAP)) {
                changeKeys(keys, mapKeys, out);
                keys = mapKeys;
                out.add(map);
            }
        }
        changeKeys(keys, keysOf(to), out);
    }

    /** A key replaces only that of its own format. */
    private static void changeKeys(List<Listed> from, List<Listed> to, List<Listed> out) {
        List<String> roles = to.stream().map(one -> Playlist.role(one.line())).toList();
        boolean clears = from.stream().anyMatch(one -> !roles.contains(Playlist.role(one.line())));
        if (clears) {
            out.add(made("#" + KEY + ":METHOD=NONE"));
        }
        out.addAll(clears ? to : lacking(to, from));
    }

    private static List<Listed> lacking(List<Listed> wanted, List<Listed> had) {
        List<String> texts = had.stream().map(one -> one.line().text()).toList();
        return wanted.stream().filter(one -> !texts.contains(one.line().text())).toList();
    }

    static List<Listed> keysOf(Collection<Listed> state) {
        return state.stream().filter(one -> one.line().tag().equals(KEY)).toList();
    }
}
