package hearthcast.box.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.client.index.FallbackUrl;
import hearthcast.client.index.PlaylistLine;
import hearthcast.client.index.TrackLayout;
import hearthcast.client.index.Uris;
import hearthcast.common.io.Crc;
import java.time.Duration;
import java.util.HexFormat;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a request's URL names.
 *
 * @param path under the title, decoded
 * @param edition the title's id as the URL gives it, or empty for the newest
 * @param programme the one that a live player tuned in to, or empty
 * @param start the one that the programme had then, or empty
 * @param version which of a live name's contents is meant, or empty
 * @param auto what an automatic stream's playlist says of this URL: {@link #PLAIN}, {@link #MP4}, {@link #OPENING}, {@link #OWN_MAP} or nothing
 * @param token the viewer's own part of the query, safe to write into a playlist
 * @param waited how long the player has waited for this in earlier requests
 */
record Target(
        String title,
        String path,
        String edition,
        String programme,
        String start,
        String version,
        String auto,
        String token,
        Duration waited) {
    static final String PROGRAMME = "hearthcast-programme";
    private static final String START = "hearthcast-start";

    /** For a player that joined while all got the same manifest. */
    static final String FIRST_START = "0";

    /** Before a file's name, it makes the URL that of an {@linkplain AutoStreams automatic stream}. */
    static final String AUTO = "hearthcast-auto-";

    private static final String AUTO_MARK = "hearthcast-auto";

    /**
     * The published file can stand in for it as it is. A package may have a name that begins as an automatic stream's does, and a
     * gateway that is cut off may have no index to tell them apart.
     */
    static final String PLAIN = "plain";

    /** A segment that brings its rung's initialisation, which no published file does. */
    static final String MP4 = "mp4";

    /** The same, but always of the rung that it names: see {@link VlcPlaylist}. */
    static final String OPENING = "opening";

    /**
     * Gives an automatic stream's map a URL of its own. Its segments leave another rung's initialisation in the decoder, and Shaka
     * Player would not load the top rung's again on moving there.
     */
    static final String OWN_MAP = "map";

    /** Stands for {@code &} in a BaseURL, whose text ffmpeg parses as XML a second time. */
    static final String AND = ";hearthcast;";

    private static final String WAITED = "hearthcast-waited-ms=";
    private static final Pattern WAITED_PAIR = Pattern.compile(WAITED + "[0-9]{1,9}");

    /** A server must take a whole URL too: RFC 9112, 3.2.2. */
    private static final Pattern SCHEME_AND_HOST = Pattern.compile("(?i)^https?://[^/?]*");

    static Target parse(String asked) {
        String uri = SCHEME_AND_HOST.matcher(asked).replaceFirst("");
        String rawPath = Uris.path(uri);
        String[] steps = Uris.decode(rawPath).split("/+", 3);
        String edition = "";
        String programme = "";
        String start = "";
        String version = "";
        String auto = "";
        Duration waited = Duration.ZERO;
        StringJoiner token = new StringJoiner("&");
        String query = uri.startsWith("?", rawPath.length()) ? uri.substring(rawPath.length() + 1) : "";
        for (String pair : query.replace(AND, "&").split("&", -1)) {
            if (pair.startsWith(TrackLayout.EDITION_PARAMETER + "=")) {
                edition = pair.substring(TrackLayout.EDITION_PARAMETER.length() + 1);
            } else if (pair.startsWith(TrackLayout.VERSION_PARAMETER + "=")) {
                version = pair.substring(TrackLayout.VERSION_PARAMETER.length() + 1);
            } else if (pair.startsWith(PROGRAMME + "=")) {
                programme = pair.substring(PROGRAMME.length() + 1);
            } else if (pair.startsWith(START + "=")) {
                start = pair.substring(START.length() + 1);
            } else if (pair.startsWith(AUTO_MARK + "=")) {
                auto = pair.substring(AUTO_MARK.length() + 1);
            } else if (WAITED_PAIR.matcher(pair).matches()) {
                waited = Duration.ofMillis(Long.parseLong(pair.substring(WAITED.length())));
            } else if (!pair.isEmpty() && !pair.startsWith("_HLS_") && !pair.startsWith("CMCD=")) {
                token.add(Uris.escapeQuery(pair));
            }
        }
        return new Target(
                steps.length > 1 ? steps[1] : "",
                steps.length > 2 ? steps[2].replaceAll("/+", "/") : "",
                edition,
                programme,
                start,
                version,
                auto,
                token.toString(),
                waited);
    }

    /** A URI that gives this as its {@link #auto}. */
    static String marked(String uri, String auto) {
        return Uris.withQuery(uri, pair(AUTO_MARK, auto));
    }

    /** The same thing, for a player that stays with this programme. */
    Target in(long id) {
        return new Target(title, path, edition, Long.toString(id), start, version, auto, token, waited);
    }

    /** The same thing, for a player that joined under this start. */
    Target from(String id) {
        return new Target(title, path, edition, programme, id, version, auto, token, waited);
    }

    /** What a top playlist's links need, for its player to stay with the programme. */
    String following() {
        return pair(PROGRAMME, programme) + (start.isEmpty() ? "" : "&" + pair(START, start));
    }

    /** Every URL that a playlist leads to names an edition or a programme. */
    boolean isBare() {
        return edition.isEmpty() && programme.isEmpty();
    }

    boolean isAuto() {
        return path.startsWith(AUTO, path.lastIndexOf('/') + 1);
    }

    /** Whether it is an automatic stream's by its playlist's word, whatever names the package has. */
    boolean isSurelyAuto() {
        return isAuto() && (auto.equals(PLAIN) || is(MP4) || is(OPENING));
    }

    /** Whether its {@link #auto} is this, with or without a {@linkplain #mapTag map's tag}. */
    boolean is(String kind) {
        return auto.equals(kind) || auto.startsWith(kind + "-");
    }

    /**
     * Follows {@link #MP4} or {@link #OPENING} for a live segment with the map of this name. The index has both for minutes after
     * its playlist has stopped pairing them.
     */
    static String mapTag(String map) {
        return "-" + HexFormat.of().toHexDigits(Crc.of(map.getBytes(UTF_8)));
    }

    /** The same for a line of this playlist. A range of a file has none. */
    static String mapTag(String playlist, PlaylistLine map) {
        String uri = map.uri();
        return uri == null || map.attribute("BYTERANGE") != null ? "" : mapTag(Rungs.resolve(playlist, uri));
    }

    /** The published file that an automatic stream's URL stands for. */
    Target published() {
        int name = path.lastIndexOf('/') + 1;
        return withPath(path.substring(0, name) + path.substring(name + AUTO.length()));
    }

    Target unmarked() {
        return new Target(title, path, edition, programme, start, version, "", token, waited);
    }

    Target withPath(String file) {
        return new Target(title, file, edition, programme, start, version, auto, token, waited);
    }

    /** Relative to the URL that was asked for. */
    String relativeUrl() {
        return "./" + Uris.encodePath(path.substring(path.lastIndexOf('/') + 1)) + "?" + query();
    }

    /** The URL of the same thing, for a player that has waited so long. */
    String again(Duration waitedInAll) {
        return "/" + Uris.encodePath(title + "/" + path) + "?" + (query().isEmpty() ? "" : query() + "&") + WAITED
                + waitedInAll.toMillis();
    }

    /** What has to stay with a player that is redirected. It may be empty. */
    String query() {
        return Stream.of(
                        token,
                        pair(AUTO_MARK, auto),
                        pair(TrackLayout.EDITION_PARAMETER, edition),
                        pair(PROGRAMME, programme),
                        pair(START, start),
                        pair(TrackLayout.VERSION_PARAMETER, version))
                .filter(part -> !part.isEmpty())
                .collect(Collectors.joining("&"));
    }

    /** The same file's URL at the fallback, with the viewer's token, or null if the fallback cannot have it. */
    @Nullable
    String at(FallbackUrl fallback) {
        boolean isThere = path.isEmpty()
                ? fallback.namesManifest()
                : !TrackLayout.hasOwnNames(path) && !("/" + path + "/").contains("/../");
        return isThere ? fallback.of(Uris.encodePath(path), token) : null;
    }

    /** The file's name in the title's index. */
    String file() {
        return version.isEmpty() ? path : TrackLayout.versioned(path, version);
    }

    private static String pair(String name, String value) {
        return value.isEmpty() ? "" : name + "=" + Uris.escapeQuery(value);
    }
}
