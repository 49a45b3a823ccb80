package hearthcast.client.index;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A URI in a playlist or MPD that leads back to the gateway.
 *
 * @param end where in the text more of a query may be inserted
 * @param query the URI's own, without its {@code ?}, if it has one
 */
public record GatewayLink(int end, @Nullable String query) {
    /** An attribute that links to something else, such as an interstitial. Group 1 is all before its URI, which is group 2. */
    public static final Pattern ATTRIBUTE =
            Pattern.compile("(?<=[:,])(\\s*(?:[A-Z0-9-]*-URI|URI|X-ASSET-LIST)=\")([^\"]+)");

    private static final Set<String> LINKING_TAGS = Set.of("EXT-X-DATERANGE", "EXT-X-PART", "EXT-X-PRELOAD-HINT");
    private static final Pattern LINE = Pattern.compile("[^\r\n]+");

    /** A segment's URL in an attribute, or a BaseURL that names a file, as the publisher writes them. */
    private static final Pattern MPD_URL = Pattern.compile(
            "(?<= (?:media|initialization|sourceURL)=\")[^\"<]+(?=\")|(?<=>)\\s*+[^<>]*[^<>/\\s](?=\\s*</(\\w+:)?BaseURL>)");

    /** Those of an MPD, in order. The publisher leaves no BaseURL in it that leads to another host. */
    public static List<GatewayLink> inMpd(String text) {
        List<GatewayLink> links = new ArrayList<>();
        for (Matcher found = MPD_URL.matcher(text); found.find(); ) {
            add(
                    links,
                    found.group().strip(),
                    found.end() - found.group().strip().length());
        }
        return links;
    }

    /** Those of an HLS playlist, in order. */
    public static List<GatewayLink> inPlaylist(String text) {
        List<GatewayLink> links = new ArrayList<>();
        for (Matcher found = LINE.matcher(text); found.find(); ) {
            PlaylistLine line = new PlaylistLine(0, found.group());
            String uri = line.uri();
            if (uri != null) {
                add(links, uri, found.start() + line.uriStart());
            } else if (LINKING_TAGS.contains(line.tag())) {
                for (Matcher link = ATTRIBUTE.matcher(line.text()); link.find(); ) {
                    add(links, link.group(2), found.start() + link.start(2));
                }
            }
        }
        return links;
    }

    private static void add(List<GatewayLink> links, String uri, int start) {
        if (Uris.isPlainRelative(uri)) {
            int pathEnd = Uris.path(uri).length();
            int end = uri.contains("#") ? uri.indexOf('#') : uri.length();
            links.add(new GatewayLink(start + end, end == pathEnd ? null : uri.substring(pathEnd + 1, end)));
        }
    }
}
