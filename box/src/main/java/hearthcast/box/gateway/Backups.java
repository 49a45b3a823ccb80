package hearthcast.box.gateway;

import hearthcast.client.hls.FallbackUrl;
import hearthcast.client.hls.PlaylistLine;
import hearthcast.client.hls.TrackLayout;
import hearthcast.client.hls.Uris;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Names a title's fallback in its top manifest as the second choice, so that a player outlives this box. */
final class Backups {
    private static final String GROUP_SUFFIX = "-fallback";
    private static final List<String> GROUPS = List.of("GROUP-ID", "AUDIO", "VIDEO", "SUBTITLES");

    /** The first element that the schema puts after an MPD's own BaseURLs, or one of those. Comments are passed over. */
    private static final Pattern MPD_PLACE = Pattern.compile("(?s)<!--.*?-->|<(\\w+:|)(?:BaseURL\\b[^>]*>([^<]*)"
            + "|(?:ServiceDescription|Initialization\\w+|ContentProtection|Period)[\\s>/])");

    private Backups() {}

    /** A manifest that cannot name it is left as it is. */
    static Document addTo(Document document, FallbackUrl fallback, Request request) {
        Target target = request.target();
        String folder = Uris.encodePath(target.path().substring(0, target.path().lastIndexOf('/') + 1));
        if (!keepsBackupsForFailure(request)) {
            return document;
        }
        if (document.listsPlaylists()) {
            return document.adding(document.text().length(), variants(document.text(), fallback, folder, target));
        }
        String host = request.header("Host");
        // Live segments and those from other hosts have names that only the gateway knows. A BaseURL takes no query.
        if (!document.isXml()
                || host == null
                || TrackLayout.hasOwnNames(document.text())
                || fallback.text().contains("?")) {
            return document;
        }
        Matcher place = MPD_PLACE.matcher(document.text());
        while (place.find()) {
            if (place.group(1) != null) {
                String rest = place.group(2) == null ? "" : place.group(2).strip();
                // dash.js ignores whatever follows a relative one.
                String own = "http://" + host + "/" + Uris.encodePath(target.title()) + "/";
                return document.adding(
                        place.start(),
                        baseUrl(place.group(1), "hearthcast", own + folder, rest)
                                + baseUrl(place.group(1), "fallback", fallback.folder() + folder, rest));
            }
        }
        return document;
    }

    /** Chromium's own player takes a second choice at once, and desktop players take it for one more rung. */
    private static boolean keepsBackupsForFailure(Request request) {
        return request.player() != Player.MEDIA_ELEMENT
                && !String.valueOf(request.header("User-Agent")).matches(".*(Lavf|mpv|GStreamer|souphttpsrc|VLC).*");
    }

    private static String baseUrl(String prefix, String name, String url, String escapedRest) {
        return "<%sBaseURL serviceLocation=\"%s\">%s%s</%sBaseURL>"
                .formatted(prefix, name, url.replace("&", "&amp;"), escapedRest, prefix);
    }

    /** Redundant streams, as in RFC 8216, section 6.2.3. A playlist with content steering has its own. */
    private static String variants(String playlist, FallbackUrl fallback, String folder, Target target) {
        StringBuilder added = new StringBuilder("\n");
        for (PlaylistLine line : PlaylistLine.split(playlist)) {
            String uri = line.uri();
            boolean isRendition = line.tag().equals("EXT-X-MEDIA") && !"CLOSED-CAPTIONS".equals(line.attribute("TYPE"));
            if (line.tag().equals("EXT-X-CONTENT-STEERING")) {
                return "";
            }
            if (!isRendition && !line.isUri() && !line.tag().equals("EXT-X-STREAM-INF")) {
                continue;
            }
            PlaylistLine copy = line;
            if (uri != null && !uri.isEmpty()) {
                if (!Uris.isPlainRelative(uri) || TrackLayout.hasOwnNames(uri)) {
                    return "";
                }
                String query = uri.substring(Uris.path(uri).length()).replaceFirst("^\\?", "");
                copy = copy.withUri(fallback.of(folder + Uris.path(uri), query + "&" + target.token()));
            }
            for (String name : line.isUri() ? List.<String>of() : GROUPS) {
                copy = copy.appendingTo(name, GROUP_SUFFIX);
            }
            added.append(copy.text()).append('\n');
        }
        return added.toString();
    }
}
