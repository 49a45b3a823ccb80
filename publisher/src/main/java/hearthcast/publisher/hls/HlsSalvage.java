package hearthcast.publisher.hls;

import hearthcast.client.index.Pages;
import hearthcast.client.index.Piece;
import hearthcast.client.index.PlaylistLine;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.publisher.read.Playlist;
import hearthcast.publisher.read.Playlist.Item;
import hearthcast.publisher.read.PublishedNames;
import hearthcast.publisher.read.Reference;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Puts gaps in a published playlist where its index has lost a page: for the segments of that page, and for those whose key or map
 * went with it.
 */
public final class HlsSalvage {
    private final TitleIndex rest;
    private final Pages pages;
    private final List<Item> items;
    private final Map<String, Set<Long>> offsets = new HashMap<>();
    private final StringBuilder text = new StringBuilder();

    /** The keys and maps that are in force, by role. */
    private final Map<String, PlaylistLine> inForce = new HashMap<>();

    /** The roles in which another may be in force than the text says. */
    private final Set<String> doubted = new HashSet<>();

    /** Whether the segments' numbers may be others than those that they were encrypted with. */
    private boolean isMiscounted;

    private HlsSalvage(Playlist playlist, TitleIndex rest, Pages pages) {
        this.items = playlist.items();
        this.rest = rest;
        this.pages = pages;
    }

    /** The text has marks for its lost pages, which are among these. */
    public static String mend(String path, String text, TitleIndex rest, Pages pages) {
        return text.contains("#EXTINF") ? new HlsSalvage(PublishedNames.read(path, text), rest, pages).mend() : text;
    }

    private String mend() {
        for (int at = 0; at < items.size(); at++) {
            Item item = items.get(at);
            PlaylistLine line = item.line();
            Matcher mark = Pages.MARK.matcher(line.text() + "\n");
            boolean isKeyOrMap = line.tag().matches("EXT-X-(KEY|MAP)");
            boolean isLost = item.reference() != null && !hasFile(item.reference());
            if (mark.matches()) {
                replacePage(Pages.idIn(mark), at);
                continue;
            }
            if (isKeyOrMap) {
                onKeyOrMap(line, isLost);
            }
            if (line.isUri() && !item.gap() && (isLost || !doubted.isEmpty())) {
                text.append("#EXT-X-GAP\n");
            }
            if (!isKeyOrMap || !isLost) {
                text.append(line.text()).append('\n');
            }
        }
        return text.toString();
    }

    private void onKeyOrMap(PlaylistLine line, boolean isLost) {
        String role = Playlist.role(line);
        inForce.put(role, line);
        if (isLost || hasLostItsVectors(line)) {
            doubted.add(role);
        } else {
            doubted.remove(role);
        }
    }

    /** Its neighbours' places on their track tell how many segments it had. Failing that, its length does, roughly. */
    private void replacePage(String id, int at) {
        List<Item> before = items.subList(0, at).reversed();
        List<Item> after = items.subList(at + 1, items.size());
        Piece last = pieceOfFirstSegment(before);
        Piece next = pieceOfFirstSegment(after);
        List<Item> segments = items.stream().filter(one -> one.line().isUri()).toList();
        int chars = pages.texts().stream()
                .filter(page -> page.id().equals(id))
                .mapToInt(Pages.TextPage::chars)
                .sum();
        long count =
                last == null || next == null || last.track() != next.track() || next.track() == TrackLayout.ASSET_TRACK
                        ? 0
                        : next.sequence() - last.sequence() - 1L;
        if (count <= 0 || count > chars) {
            isMiscounted = true;
            count = (long) chars
                    * segments.size()
                    / items.stream()
                            .mapToLong(one -> one.line().text().length() + 1)
                            .sum();
        }
        double seconds = segments.stream()
                        .mapToInt(one -> one.segment().durationMs())
                        .average()
                        .orElse(0)
                / 1000;
        for (long nth = 0; nth < count; nth++) {
            text.append("#EXT-X-GAP\n#EXTINF:" + Math.round(seconds * 1000) / 1000.0 + ",\nhearthcast-lost-" + id + "-"
                    + nth + "\n");
        }
        boolean mayHaveChanged = hasUnnamedKeyOrMap();
        inForce.forEach((role, line) -> {
            if (mayHaveChanged || hasLostItsVectors(line)) {
                doubted.add(role);
            }
        });
    }

    private boolean hasLostItsVectors(PlaylistLine line) {
        return isMiscounted
                && line.tag().equals("EXT-X-KEY")
                && line.attribute("IV") == null
                && !"NONE".equals(line.attribute("METHOD"));
    }

    /** Null if a further lost page comes first. */
    private @Nullable Piece pieceOfFirstSegment(List<Item> from) {
        Reference file = from.stream()
                .filter(one -> one.line().isUri()
                        || Pages.MARK.matcher(one.line().text() + "\n").matches())
                .findFirst()
                .map(Item::reference)
                .orElse(null);
        return file == null
                ? null
                : rest.files().getOrDefault(file.path(), List.of()).stream()
                        .filter(piece -> Math.max(0, piece.offset()) == file.offset())
                        .findFirst()
                        .orElse(null);
    }

    /** Only a lost page can have named such a one, or a line that has just left its window. */
    private boolean hasUnnamedKeyOrMap() {
        Set<String> named = rest.playlists().entrySet().stream()
                .filter(one -> !TitleIndex.isMpd(one.getValue()))
                .flatMap(
                        one -> PublishedNames.read(one.getKey(), one.getValue()).references())
                .map(Reference::path)
                .collect(Collectors.toSet());
        return rest.files().entrySet().stream()
                .filter(file ->
                        !named.contains(file.getKey()) && !file.getKey().startsWith(TrackLayout.LIVE_MPD_FOLDER))
                .map(file -> file.getValue().getFirst())
                .anyMatch(piece ->
                        piece.track() == TrackLayout.KEY_TRACK || (piece.inline() != null && piece.length() > 0));
    }

    private boolean hasFile(Reference file) {
        return offsets.computeIfAbsent(
                        file.path(),
                        name -> rest.files().getOrDefault(name, List.of()).stream()
                                .map(piece -> Math.max(0, piece.offset()))
                                .collect(Collectors.toSet()))
                .contains(file.offset());
    }
}
