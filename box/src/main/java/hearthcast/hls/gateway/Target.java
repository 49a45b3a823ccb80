package hearthcast.hls.gateway;

import hearthcast.hls.Layout;
import hearthcast.hls.Uris;
import java.util.StringJoiner;

/**
 * What a request's URL names.
 *
 * @param path under the title, decoded
 * @param edition the title's id as the URL gives it, or empty for the newest
 * @param version which of a live name's contents is meant, or empty
 * @param token the viewer's own part of the query, safe to write into a playlist
 */
record Target(String title, String path, String edition, String version, String token) {
    static Target parse(String uri) {
        String rawPath = Uris.path(uri);
        String[] steps = Uris.decode(rawPath).split("/+", 3);
        String edition = "";
        String version = "";
        StringJoiner token = new StringJoiner("&");
        String query = uri.startsWith("?", rawPath.length()) ? uri.substring(rawPath.length() + 1) : "";
        for (String pair : query.split("&", -1)) {
            if (pair.startsWith(Layout.EDITION_PARAMETER + "=")) {
                edition = pair.substring(Layout.EDITION_PARAMETER.length() + 1);
            } else if (pair.startsWith(Layout.VERSION_PARAMETER + "=")) {
                version = pair.substring(Layout.VERSION_PARAMETER.length() + 1);
            } else if (!pair.isEmpty() && !pair.startsWith("_HLS_")) {
                token.add(Uris.escapeQuery(pair));
            }
        }
        return new Target(
                steps.length > 1 ? steps[1] : "",
                steps.length > 2 ? steps[2].replaceAll("/+", "/") : "",
                edition,
                version,
                token.toString());
    }

    /** The file's name in the title's index. */
    String file() {
        return version.isEmpty() ? path : Layout.versioned(path, version);
    }
}
