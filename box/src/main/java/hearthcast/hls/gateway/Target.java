package hearthcast.hls.gateway;

import hearthcast.hls.Layout;
import hearthcast.hls.Line;
import hearthcast.hls.Uris;
import java.util.StringJoiner;

/**
 * What a request's URL names.
 *
 * @param path under the title, decoded
 * @param version which of a live name's contents is meant, or empty
 * @param token the viewer's own part of the query, safe to write into a playlist
 */
record Target(String title, String path, String version, String token) {
    static Target parse(String uri) {
        String rawPath = Uris.path(uri);
        String[] steps = Uris.decode(rawPath).split("/+", 3);
        String version = "";
        StringJoiner token = new StringJoiner("&");
        String query = uri.startsWith("?", rawPath.length()) ? uri.substring(rawPath.length() + 1) : "";
        for (String pair : query.split("&", -1)) {
            if (pair.startsWith(Layout.VERSION_PARAMETER + "=")) {
                version = pair.substring(Layout.VERSION_PARAMETER.length() + 1);
            } else if (!pair.isEmpty() && !pair.startsWith("_HLS_")) {
                token.add(Uris.escapeQuery(pair));
            }
        }
        return new Target(
                steps.length > 1 ? steps[1] : "",
                steps.length > 2 ? steps[2].replaceAll("/+", "/") : "",
                version,
                token.toString());
    }

    /** The file's name in the title's index. */
    String file() {
        return version.isEmpty() ? path : Layout.versioned(path, version);
    }

    /** Hands the viewer's token on to every URI that leads back here, and to no other host. */
    String withToken(String playlist) {
        if (token.isEmpty()) {
            return playlist;
        }
        StringBuilder text = new StringBuilder();
        for (Line line : Line.split(playlist)) {
            String uri = line.uri();
            String missing = uri == null || Uris.isAbsolute(uri) ? "" : pairsNotIn(uri);
            text.append(
                            uri == null || missing.isEmpty()
                                    ? line.text()
                                    : line.withUri(Uris.withQuery(uri, missing)).text())
                    .append('\n');
        }
        return text.toString();
    }

    /** A packager's own query on a playlist's URI comes back as part of the token, and may be on its segments too. */
    private String pairsNotIn(String uri) {
        String present = "&" + uri.substring(Uris.path(uri).length()).replace('?', '&') + "&";
        StringJoiner missing = new StringJoiner("&");
        for (String pair : token.split("&", -1)) {
            if (!present.contains("&" + pair + "&")) {
                missing.add(pair);
            }
        }
        return missing.toString();
    }
}
