package hearthcast.box.gateway;

import hearthcast.client.index.FallbackUrl;
import hearthcast.client.index.PlaylistLine;
import hearthcast.client.index.TrackLayout;
import hearthcast.client.index.Uris;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names a title's fallback in its top playlist as a second pathway, so that a player outlives this box.
 *
 * <p>A player cannot tell a dead box from one that refuses for long. So it keeps asking this gateway which pathways it may
 * use (HLS content steering), and in a shortage the answer leaves the fallback out. Only players that are known to obey
 * are told of the fallback at all. dash.js does not, so an MPD never names it.
 */
final class Backups {
    private static final String OWN = "hearthcast";
    private static final String FALLBACK = "fallback";
    private static final String STEERING = "hearthcast-steering.json";
    private static final List<String> GROUPS = List.of("GROUP-ID", "AUDIO", "VIDEO", "SUBTITLES");

    private static final Pattern MAP_LINE = Pattern.compile("(?m)^" + Rungs.MAP + ".*");

    /** A shortage shows after one attempt, and the player has to hear of it well before its request fails. */
    private static final int STEERING_LASTS_S = 2;

    private Backups() {}

    static boolean isSteering(Target target) {
        return ("/" + target.path()).endsWith("/" + STEERING);
    }

    static String steering(boolean mayFallBack) {
        String pathways = mayFallBack ? OWN + "\",\"" + FALLBACK : OWN;
        return "{\"VERSION\":1,\"TTL\":%s,\"PATHWAY-PRIORITY\":[\"%s\"]}".formatted(STEERING_LASTS_S, pathways);
    }

    /**
     * A manifest that cannot name it, or has pathways of its own, is left as it is.
     *
     * @param linksQuery what its relative URIs are sent with
     */
    static Document addTo(Document document, String linksQuery, FallbackUrl fallback, Request request) {
        if (request.player() != Player.SCRIPT || document.isXml()) {
            return document;
        } else if (!document.listsPlaylists()) {
            return withOwnMaps(document, linksQuery, fallback, request);
        }
        Target target = request.target();
        String folder = Uris.encodePath(target.path().substring(0, target.path().lastIndexOf('/') + 1));
        StringBuilder own = new StringBuilder();
        StringBuilder added = new StringBuilder(
                "#EXT-X-CONTENT-STEERING:SERVER-URI=\"" + STEERING + "\",PATHWAY-ID=\"" + OWN + "\"\n");
        List<PlaylistLine> lines = PlaylistLine.split(document.text());
        // A player keeps its place in the ladder on changing pathway, so an automatic stream's is taken by its own
        // rung.
        Map<String, String> ownRungs = new HashMap<>();
        lines.stream()
                .filter(PlaylistLine::isUri)
                .forEach(rung -> ownRungs.put(
                        AutoPlaylists.automatic(rung.text()), rung.text().strip()));
        for (PlaylistLine line : lines) {
            boolean isVariant = line.tag().equals("EXT-X-STREAM-INF");
            boolean isRendition = line.tag().equals("EXT-X-MEDIA") && !"CLOSED-CAPTIONS".equals(line.attribute("TYPE"));
            if (line.tag().equals("EXT-X-CONTENT-STEERING") || (isVariant && line.attribute("PATHWAY-ID") != null)) {
                return document;
            }
            own.append(onPathway(line, OWN));
            if (!isVariant && !isRendition && !line.isUri()) {
                continue;
            }
            PlaylistLine copy = line;
            String uri = line.isUri() ? ownRungs.getOrDefault(line.text().strip(), line.uri()) : line.uri();
            if (uri != null && !uri.isEmpty()) {
                if (!Uris.isPlainRelative(uri) || TrackLayout.hasOwnNames(uri) || uri.contains(Target.AUTO)) {
                    return document;
                }
                String query = uri.substring(Uris.path(uri).length()).replaceFirst("^\\?", "");
                copy = copy.withUri(fallback.of(folder + Uris.path(uri), query + "&" + target.token()));
            }
            for (String name : line.isUri() ? List.<String>of() : GROUPS) {
                copy = copy.appendingTo(name, "-" + FALLBACK);
            }
            added.append(onPathway(copy, FALLBACK));
        }
        return Document.of(own.append(added).toString());
    }

    /**
     * Shaka Player resolves a map's URI against both pathways, sorts the results in place as it compares maps, and asks the first. So
     * where the fallback's URL would come first, a map gets this gateway's whole URL. A player whose box has died reads its next
     * playlist from the fallback, with that one's maps.
     */
    private static Document withOwnMaps(Document playlist, String query, FallbackUrl fallback, Request request) {
        String origin = request.origin();
        if (origin == null || (origin + "/").compareTo(fallback.folder().toLowerCase(Locale.ROOT)) < 0) {
            return playlist;
        }
        Target target = request.target();
        String path = target.title() + "/" + target.path();
        String folder = origin + "/" + Uris.encodePath(path.substring(0, path.lastIndexOf('/') + 1));
        return playlist.edited(() -> text -> MAP_LINE.matcher(text).replaceAll(found -> {
            PlaylistLine map = new PlaylistLine(0, found.group());
            String uri = Objects.requireNonNullElse(map.uri(), "");
            boolean isOwn = !uri.isEmpty() && Uris.isPlainRelative(uri);
            return Matcher.quoteReplacement(
                    isOwn ? map.withUri(folder + Uris.withQuery(uri, query)).text() : map.text());
        }));
    }

    private static String onPathway(PlaylistLine line, String pathway) {
        return line.tag().endsWith("STREAM-INF")
                ? line.text().stripTrailing() + ",PATHWAY-ID=\"" + pathway + "\"\n"
                : line.text() + "\n";
    }
}
