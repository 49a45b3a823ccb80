package hearthcast.hls;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A URI in a playlist or MPD that leads back to the gateway.
 *
 * @param end where in the text more of a query may be inserted
 * @param query the URI's own, without its {@code ?}, if it has one
 */
public record Link(int end, @Nullable String query) {
    private static final Pattern LINE = Pattern.compile("[^\r\n]+");

    /** Those of an HLS playlist, in order. */
    public static List<Link> inPlaylist(String text) {
        List<Link> links = new ArrayList<>();
        for (Matcher found = LINE.matcher(text); found.find(); ) {
            Line line = new Line(0, found.group());
            String uri = line.uri();
            if (uri != null && Uris.isPlainRelative(uri)) {
                int pathEnd = Uris.path(uri).length();
                int end = uri.contains("#") ? uri.indexOf('#') : uri.length();
                links.add(new Link(
                        found.start() + line.uriStart() + end,
                        end == pathEnd ? null : uri.substring(pathEnd + 1, end)));
            }
        }
        return links;
    }
}
