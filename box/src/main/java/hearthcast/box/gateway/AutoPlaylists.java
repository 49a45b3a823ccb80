package hearthcast.box.gateway;

import hearthcast.client.hls.Piece;
import hearthcast.client.hls.PlaylistLine;
import hearthcast.client.hls.Uris;
import java.math.BigInteger;
import java.util.List;
import java.util.regex.Pattern;

/** Writes the playlists of an automatic stream. They are those of a ladder's top rung, with {@link Target#AUTO} before each name. */
final class AutoPlaylists {
    private static final Pattern BANDWIDTH = Pattern.compile("(?<=[:,]\\s?(?:AVERAGE-)?BANDWIDTH=)[0-9]+");

    private AutoPlaylists() {}

    /**
     * A top playlist with an automatic stream for each ladder that can have one for this player. Those come first, since
     * players start with the first, and claim one bit a second more than the top rung, since players climb to the highest.
     *
     * @param keepsRungs whether the published variants stay, for a menu of qualities, a small screen or a weak home network
     */
    static Document top(Document published, String path, Rungs rungs, Request request, boolean keepsRungs) {
        StringBuilder before = new StringBuilder();
        StringBuilder added = new StringBuilder();
        StringBuilder after = new StringBuilder();
        PlaylistLine variant = null;
        for (PlaylistLine line : PlaylistLine.split(published.text())) {
            boolean isVariant = line.tag().equals("EXT-X-STREAM-INF");
            variant = isVariant ? line : variant;
            if (variant != null && line.isUri() && suits(Rungs.resolve(path, line.text()), rungs, request)) {
                added.append(justAbove(variant))
                        .append('\n')
                        .append(automatic(line.text()))
                        .append('\n');
            }
            if (keepsRungs || !(isVariant || line.isUri())) {
                (variant == null ? before : after).append(line.text()).append('\n');
            }
        }
        return added.isEmpty()
                ? published
                : Document.of(before.append(added).append(after).toString());
    }

    static Document media(Document published) {
        StringBuilder text = new StringBuilder();
        for (PlaylistLine line : PlaylistLine.split(published.text())) {
            boolean isOurs = line.isUri() && Uris.isPlainRelative(line.text().strip());
            text.append(isOurs ? automatic(line.text()) : line.text()).append('\n');
        }
        return Document.of(text.toString());
    }

    /** A range of a file means other bytes on every rung. */
    private static boolean suits(String playlist, Rungs rungs, Request request) {
        String text = rungs.index().playlists().getOrDefault(playlist, "");
        List<Piece> last = rungs.lastOf(playlist);
        return !last.isEmpty()
                && rungs.isSeamlessTop(last.getFirst().track())
                && !text.contains("BYTERANGE")
                && request.player().takesMixedRungs(text.contains(Rungs.MAP));
    }

    private static String justAbove(PlaylistLine variant) {
        return BANDWIDTH
                .matcher(variant.appendingTo("STABLE-VARIANT-ID", "-auto").text())
                .replaceAll(
                        bits -> new BigInteger(bits.group()).add(BigInteger.ONE).toString());
    }

    /** The automatic stream's URI for a published one. */
    static String automatic(String line) {
        String uri = line.strip();
        int name = Uris.path(uri).lastIndexOf('/') + 1;
        return uri.substring(0, name) + Target.AUTO + uri.substring(name);
    }
}
