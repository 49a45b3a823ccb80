package hearthcast.client.index;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One line of a playlist. It is never rebuilt from parsed values, so whatever a packager wrote reaches the player.
 *
 * @param number counted from 1
 */
public record PlaylistLine(int number, String text) {
    private static final Set<String> TAGS_WITH_URI = Set.of(
            "EXT-X-MEDIA",
            "EXT-X-I-FRAME-STREAM-INF",
            "EXT-X-IMAGE-STREAM-INF",
            "EXT-X-MAP",
            "EXT-X-KEY",
            "EXT-X-SESSION-KEY",
            "EXT-X-SESSION-DATA",
            "EXT-X-CONTENT-STEERING");
    private static final Set<String> HEADER = Set.of(
            "EXT-X-VERSION",
            "EXT-X-PLAYLIST-TYPE",
            "EXT-X-INDEPENDENT-SEGMENTS",
            "EXT-X-START",
            "EXT-X-DEFINE",
            "EXT-X-ALLOW-CACHE",
            "EXT-X-IMAGES-ONLY",
            "EXT-X-SERVER-CONTROL");

    private static final Pattern WHOLE_NUMBER = Pattern.compile("\\s*\\+?0*([0-9]{1,20})");

    private record Span(int start, int end) {}

    /** Splits at LF, CRLF or CR. */
    public static List<PlaylistLine> split(String playlist) {
        List<PlaylistLine> lines = new ArrayList<>();
        playlist.lines().forEach(text -> lines.add(new PlaylistLine(lines.size() + 1, text)));
        return lines;
    }

    /** The whole number that a value starts with, or 0. One that is too large for a long gives the largest. */
    public static long wholeNumber(@Nullable String value) {
        Matcher number = WHOLE_NUMBER.matcher(value == null ? "" : value);
        return number.lookingAt()
                ? new BigInteger(number.group(1))
                        .min(BigInteger.valueOf(Long.MAX_VALUE))
                        .longValue()
                : 0;
    }

    public boolean isUri() {
        return !text.isBlank() && !text.stripLeading().startsWith("#");
    }

    /** The tag's name without its {@code #}; empty for a URI, comment or blank line. */
    public String tag() {
        String bare = text.strip();
        if (!bare.startsWith("#EXT")) {
            return "";
        }
        int colon = bare.indexOf(':');
        return bare.substring(1, colon < 0 ? bare.length() : colon);
    }

    /** Whether it is about a whole media playlist, and stays as it is when segments are spliced. */
    public boolean isHeader() {
        return HEADER.contains(tag());
    }

    /** What follows the tag's colon. */
    public String value() {
        int colon = text.indexOf(':');
        return colon < 0 ? "" : text.substring(colon + 1).strip();
    }

    /** An attribute's value without its quotes. */
    public @Nullable String attribute(String name) {
        Span span = findAttribute(name);
        return span == null ? null : text.substring(span.start, span.end);
    }

    /** The URI that this line is, or that its tag carries. URIs in unknown tags are not recognised. */
    public @Nullable String uri() {
        return isUri() ? text.strip() : TAGS_WITH_URI.contains(tag()) ? attribute(uriAttribute()) : null;
    }

    /** Where in the text its {@link #uri} starts. */
    int uriStart() {
        return isUri() ? text.length() - text.stripLeading().length() : uriSpan().start;
    }

    /** The same line with its {@link #uri} replaced. */
    public PlaylistLine withUri(String uri) {
        Span span = uriSpan();
        return new PlaylistLine(number, text.substring(0, span.start) + uri + text.substring(span.end));
    }

    /** The same line with more at the end of an attribute's value, if it has that attribute. */
    public PlaylistLine appendingTo(String attribute, String more) {
        Span span = findAttribute(attribute);
        return span == null
                ? this
                : new PlaylistLine(number, text.substring(0, span.end) + more + text.substring(span.end));
    }

    /** Whether it is a key whose IV is each segment's number (RFC 8216, 5.2). A DRM system has its own. */
    public boolean impliesIv() {
        String format = attribute("KEYFORMAT");
        String method = attribute("METHOD");
        return tag().equals("EXT-X-KEY")
                && attribute("IV") == null
                && (format == null || format.equals("identity"))
                && ("AES-128".equals(method) || "SAMPLE-AES".equals(method));
    }

    /** A key without an IV, with the one that it implies for the segment of this number. */
    public PlaylistLine withIv(long sequence) {
        return new PlaylistLine(number, text.stripTrailing() + ",IV=0x%032x".formatted(sequence));
    }

    private Span uriSpan() {
        Span span = isUri() ? new Span(0, text.length()) : findAttribute(uriAttribute());
        if (span == null) {
            throw new IllegalStateException("no URI in line " + number);
        }
        return span;
    }

    private String uriAttribute() {
        return tag().equals("EXT-X-CONTENT-STEERING") ? "SERVER-URI" : "URI";
    }

    private @Nullable Span findAttribute(String name) {
        int at = text.indexOf(':') + 1;
        while (at > 0) {
            int equals = text.indexOf('=', at);
            if (equals < 0) {
                return null;
            }
            int start = equals + 1;
            while (text.startsWith(" ", start)) {
                start++;
            }
            boolean quoted = text.startsWith("\"", start);
            int end = quoted ? text.indexOf('"', ++start) : text.indexOf(',', start);
            if (end < 0 && quoted) {
                return null;
            }
            end = end < 0 ? Math.max(start, text.stripTrailing().length()) : end;
            String found = text.substring(at, equals);
            if (found.substring(found.lastIndexOf(',') + 1).strip().equals(name)) {
                return new Span(start, end);
            }
            at = text.indexOf(',', end) + 1;
        }
        return null;
    }
}
