package hearthcast.client.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** The URI handling that playlists need. {@link java.net.URI} rejects much that packagers write and players accept. */
public final class Uris {
    private static final Pattern ELSEWHERE = Pattern.compile("(?s)(//|[A-Za-z][A-Za-z0-9+.-]*:).*");
    private static final String PATH_MARKS = "-._~!$&'()*+,;=@/";
    private static final String QUERY_MARKS = PATH_MARKS + ":?%[]|";
    private static final HexFormat HEX = HexFormat.of().withUpperCase();

    private Uris() {}

    /** Whether the URI has a scheme or a host. */
    public static boolean isAbsolute(String uri) {
        return ELSEWHERE.matcher(uri).matches();
    }

    /**
     * Whether the URI is a relative path as {@link #encodePath} writes them, which no player can take for another
     * host's. One with a variable, a colon, a backslash or white space in its path might be.
     */
    public static boolean isPlainRelative(String uri) {
        String path = path(uri);
        return !path.isEmpty()
                && !path.startsWith("/")
                && path.chars().allMatch(c -> c == '%' || isSafe(c, PATH_MARKS));
    }

    /** The URI up to its query or fragment. */
    public static String path(String uri) {
        int end = 0;
        while (end < uri.length() && uri.charAt(end) != '?' && uri.charAt(end) != '#') {
            end++;
        }
        return uri.substring(0, end);
    }

    /** Adds {@code name=value} pairs to the URI's query. */
    public static String withQuery(String uri, String query) {
        int hash = uri.indexOf('#');
        String head = hash < 0 ? uri : uri.substring(0, hash);
        return head + (head.contains("?") ? "&" : "?") + query + uri.substring(head.length());
    }

    public static String encodePath(String path) {
        return encode(path, PATH_MARKS);
    }

    /** Escapes whatever in a raw query could end a playlist's line or quoted string, or pass for a variable. */
    public static String escapeQuery(String query) {
        return encode(query, QUERY_MARKS);
    }

    /** Decodes percent escapes as UTF-8. A stray {@code %} stands for itself, and so does {@code +}. */
    public static String decode(String text) {
        byte[] raw = text.getBytes(UTF_8);
        ByteArrayOutputStream out = new ByteArrayOutputStream(raw.length);
        for (int i = 0; i < raw.length; i++) {
            if (raw[i] == '%'
                    && i + 2 < raw.length
                    && HexFormat.isHexDigit(raw[i + 1])
                    && HexFormat.isHexDigit(raw[i + 2])) {
                out.write(HexFormat.fromHexDigit(raw[i + 1]) << 4 | HexFormat.fromHexDigit(raw[i + 2]));
                i += 2;
            } else {
                out.write(raw[i]);
            }
        }
        return out.toString(UTF_8);
    }

    private static boolean isSafe(int c, String marks) {
        return c > 0 && c < 0x80 && (Character.isLetterOrDigit(c) || marks.indexOf(c) >= 0);
    }

    private static String encode(String text, String marks) {
        StringBuilder out = new StringBuilder(text.length());
        for (byte b : text.getBytes(UTF_8)) {
            if (isSafe(b, marks)) {
                out.append((char) b);
            } else {
                out.append('%').append(HEX.toHexDigits(b));
            }
        }
        return out.toString();
    }
}
