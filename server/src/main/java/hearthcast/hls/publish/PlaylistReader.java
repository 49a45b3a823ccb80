package hearthcast.hls.publish;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.BadInput;
import hearthcast.hls.Line;
import hearthcast.hls.Uris;
import hearthcast.hls.publish.Playlist.Item;
import hearthcast.hls.publish.Reference.Kind;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads one playlist (RFC 8216). It interprets only the tags that decide which bytes a player will ask for, and passes
 * every other line through. Whatever it cannot support is a {@link BadInput} that names the line and the tag.
 */
final class PlaylistReader {
    private static final int MAX_PLAYLIST_BYTES = 32 << 20;
    private static final Pattern VARIABLE = Pattern.compile("\\{\\$([A-Za-z0-9_-]+)}");
    private static final Pattern RANGE = Pattern.compile("([0-9]{1,15})(?:@([0-9]{1,15}))?");
    private static final Pattern WHOLE_NUMBER = Pattern.compile("[0-9]{1,18}");
    private static final Pattern SECONDS = Pattern.compile("[0-9]{1,6}(\\.[0-9]*)?|\\.[0-9]+");
    private static final int MAX_EXPANDED_CHARS = 1 << 16;
    private static final String LOW_LATENCY = "low-latency HLS is not supported; package whole segments";

    private final PackageFolder folder;
    private final String path;
    private final Map<String, String> imports;
    private final Map<String, String> variables = new HashMap<>();
    private final List<Item> items = new ArrayList<>();

    private @Nullable Line described;
    private @Nullable Line range;
    private boolean gap;

    /** Where a range without an offset starts. Players carry it on even from one file to another. */
    private long rangeEnd;

    private boolean sawSegments;
    private boolean sawPlaylists;

    private PlaylistReader(PackageFolder folder, String path, Map<String, String> imports) {
        this.folder = folder;
        this.path = path;
        this.imports = imports;
    }

    /** Reads the playlist at {@code path}; {@code imports} are the multivariant playlist's variables. */
    static Playlist read(PackageFolder folder, String path, Map<String, String> imports) {
        long size = folder.attributes(path).size();
        if (size > MAX_PLAYLIST_BYTES) {
            throw new BadInput(path + " is not a playlist: it is larger than " + (MAX_PLAYLIST_BYTES >> 20) + " MiB");
        }
        return new PlaylistReader(folder, path, imports).parse(folder.read(path, 0, (int) size));
    }

    /** The duration in an EXTINF tag, or NaN. */
    static double seconds(Line extinf) {
        String number = extinf.value().split(",", 2)[0].strip();
        return SECONDS.matcher(number).matches() ? Double.parseDouble(number) : Double.NaN;
    }

    private Playlist parse(byte[] bytes) {
        List<Line> lines = Line.split(decode(bytes).stripTrailing()).stream()
                .dropWhile(line -> line.text().isBlank())
                .toList();
        if (lines.isEmpty() || !lines.getFirst().tag().equals("EXTM3U")) {
            int number = lines.isEmpty() ? 1 : lines.getFirst().number();
            throw new BadInput(path + " line " + number + ": a playlist must start with #EXTM3U");
        }
        for (Line line : lines) {
            items.add(line.isUri() ? onUri(line) : onTag(line));
            if (sawSegments && sawPlaylists) {
                throw bad(line, "a playlist cannot list both segments and other playlists");
            }
        }
        if (described != null) {
            throw bad(described, "no URI follows it");
        }
        return new Playlist(path, items, variables);
    }

    private String decode(byte[] bytes) {
        CharBuffer text = CharBuffer.allocate(bytes.length);
        boolean broken =
                UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes), text, true).isError();
        String read = text.flip().toString();
        if (broken || read.contains("\0")) {
            long number = (read.split("\0", 2)[0] + ".").lines().count();
            throw new BadInput(path + " line " + number + ": not UTF-8 text, which a playlist must be");
        }
        return read.startsWith("\uFEFF") ? read.substring(1) : read;
    }

    private Item onTag(Line line) {
        switch (line.tag()) {
            case "EXTINF", "EXT-X-STREAM-INF" -> describe(line);
            case "EXT-X-BYTERANGE" -> range = line;
            case "EXT-X-GAP" -> gap = true;
            case "EXT-X-DEFINE" -> define(line);
            case "EXT-X-MEDIA-SEQUENCE", "EXT-X-DISCONTINUITY-SEQUENCE", "EXT-X-TARGETDURATION" ->
                requireWholeNumber(line, "it", line.value());
            case "EXT-X-PART", "EXT-X-PART-INF", "EXT-X-PRELOAD-HINT", "EXT-X-RENDITION-REPORT", "EXT-X-SKIP" ->
                throw bad(line, LOW_LATENCY);
            case "EXT-X-SERVER-CONTROL" -> {
                if ("YES".equals(line.attribute("CAN-BLOCK-RELOAD")) || line.attribute("CAN-SKIP-UNTIL") != null) {
                    throw bad(line, LOW_LATENCY);
                }
            }
            case "EXT-X-MEDIA" -> {
                boolean quotesClosed = line.text().chars().filter(c -> c == '"').count() % 2 == 0;
                return line.uri() == null && quotesClosed ? plain(line) : local(line, Kind.PLAYLIST, null);
            }
            case "EXT-X-I-FRAME-STREAM-INF", "EXT-X-IMAGE-STREAM-INF" -> {
                return local(line, Kind.PLAYLIST, null);
            }
            case "EXT-X-MAP" -> {
                return map(line);
            }
            case "EXT-X-KEY", "EXT-X-SESSION-KEY" -> {
                return "NONE".equals(line.attribute("METHOD")) ? plain(line) : key(line);
            }
            case "EXT-X-SESSION-DATA", "EXT-X-CONTENT-STEERING" -> {
                return line.uri() == null || isElsewhere(uri(line)) ? plain(line) : local(line, Kind.ASSET, null);
            }
            default -> {}
        }
        return plain(line);
    }

    private void describe(Line line) {
        if (described != null) {
            throw bad(described, "no URI follows it");
        }
        if (line.tag().equals("EXT-X-STREAM-INF")) {
            requireWholeNumber(line, "BANDWIDTH", line.attribute("BANDWIDTH"));
        } else if (Double.isNaN(seconds(line))) {
            throw bad(line, "the duration is not a number of seconds");
        }
        described = line;
    }

    private Item onUri(Line line) {
        Line tag = described;
        if (tag == null) {
            throw new BadInput(path + " line " + line.number() + ": no EXTINF or EXT-X-STREAM-INF precedes this URI");
        }
        Item item = tag.tag().equals("EXTINF") ? segment(line, tag) : local(line, Kind.PLAYLIST, tag);
        described = null;
        range = null;
        gap = false;
        return item;
    }

    private Item segment(Line line, Line extinf) {
        sawSegments = true;
        if (gap && find(uri(line)) == null) {
            return new Item(line, null, extinf);
        }
        Item item = local(line, Kind.SEGMENT, extinf);
        Reference whole = item.reference();
        if (range != null && whole != null) {
            Reference part = narrow(whole, range, range.value(), rangeEnd);
            rangeEnd = part.offset() + part.length();
            return new Item(item.line(), part, extinf);
        }
        rangeEnd = 0;
        return item;
    }

    private Item map(Line line) {
        Item item = local(line, Kind.ASSET, null);
        String bytes = line.attribute("BYTERANGE");
        Reference whole = item.reference();
        return bytes == null || whole == null ? item : new Item(item.line(), narrow(whole, line, bytes, 0), null);
    }

    private Reference narrow(Reference whole, Line line, String bytes, long defaultOffset) {
        Matcher parts = RANGE.matcher(bytes);
        if (!parts.matches()) {
            throw bad(line, "the range is not LENGTH or LENGTH@OFFSET");
        }
        long length = Long.parseLong(parts.group(1));
        long offset = parts.group(2) == null ? defaultOffset : Long.parseLong(parts.group(2));

        long size = folder.attributes(whole.path()).size();
        if (offset + length > size) {
            throw bad(line, "the range ends at byte " + (offset + length) + ", but " + whole.path() + " has " + size);
        }
        return new Reference(whole.kind(), whole.path(), offset, length, null, where(line));
    }

    /** A key server's URI stays. A key that is written into the playlist moves out, since playlists go through peers. */
    private Item key(Line line) {
        String uri = uri(line);
        String format = line.attribute("KEYFORMAT");
        if (!uri.regionMatches(true, 0, "data:", 0, 5) || (format != null && !format.equals("identity"))) {
            return isElsewhere(uri) ? plain(line) : local(line, Kind.KEY, null);
        }
        int base64 = uri.indexOf(";base64,");
        if (base64 < 0 || !uri.equals(line.uri())) {
            throw bad(line, "a key in a data: URI must be in base64, without variables");
        }
        byte[] key;
        try {
            key = Base64.getDecoder().decode(Uris.decode(uri.substring(base64 + ";base64,".length())));
        } catch (IllegalArgumentException _) {
            throw bad(line, "the key in the data: URI is not valid base64");
        }
        String name = "hearthcast-keys/" + UUID.nameUUIDFromBytes(key) + ".key";
        return new Item(
                line.withUri(fromRoot(name)),
                new Reference(Kind.KEY, name, 0, Reference.WHOLE, key, where(line)),
                null);
    }

    /** A URI that has to name a file in the package. */
    private Item local(Line line, Kind kind, @Nullable Line tag) {
        sawPlaylists |= kind == Kind.PLAYLIST;
        String uri = uri(line);
        Found found = find(uri);
        if (found == null) {
            String name = folder.resolve(path, Uris.decode(Uris.path(uri)));
            throw bad(
                    line,
                    Uris.isAbsolute(uri)
                            ? uri + " is not a local file; nothing is fetched, so make it a relative path"
                            : name == null ? uri + " leads outside the playlist's folder" : "no such file: " + name);
        }
        if (folder.escapes(found.path)) {
            throw bad(line, found.path + " links to a file outside the playlist's folder");
        }
        return new Item(
                line.withUri(found.uri), new Reference(kind, found.path, 0, Reference.WHOLE, null, where(line)), tag);
    }

    private record Found(String path, String uri) {}

    /** Reads the text as a URI or else, since ffmpeg writes file names unescaped, as a file name. */
    private @Nullable Found find(String uri) {
        if (uri.startsWith("//") || Uris.path(uri).contains("://")) {
            return null;
        }
        String name = Uris.path(uri);
        Found found = findFile(Uris.decode(name), uri.substring(name.length()));
        return found != null ? found : findFile(uri, "");
    }

    private @Nullable Found findFile(String name, String query) {
        String file = folder.resolve(path, name);
        if (file == null || !folder.exists(file)) {
            return null;
        }
        return new Found(file, (name.startsWith("/") ? fromRoot(file) : Uris.encodePath(name)) + query);
    }

    private boolean isElsewhere(String uri) {
        return Uris.isAbsolute(uri) && find(uri) == null;
    }

    private String fromRoot(String file) {
        return "../".repeat((int) path.chars().filter(c -> c == '/').count()) + Uris.encodePath(file);
    }

    private void define(Line line) {
        String name = line.attribute("NAME");
        String value = line.attribute("VALUE");
        String imported = line.attribute("IMPORT");
        String parameter = line.attribute("QUERYPARAM");
        if (name != null && value != null) {
            variables.put(name, value);
        } else if (imported != null && imports.containsKey(imported)) {
            variables.put(imported, imports.get(imported));
        } else if (parameter != null) {
            variables.put(parameter, "{$" + parameter + "}"); // Only the player knows it.
        } else {
            throw bad(
                    line,
                    imported == null
                            ? "NAME and VALUE are missing"
                            : imported + " is not defined by a multivariant playlist");
        }
    }

    /** The line's URI with its variables filled in. */
    private String uri(Line line) {
        String uri = line.uri();
        if (uri == null) {
            throw bad(line, "URI is missing, or its quotes are not closed");
        }
        Matcher variable = VARIABLE.matcher(uri);
        StringBuilder expanded = new StringBuilder();
        while (variable.find()) {
            String value = variables.get(variable.group(1));
            if (value == null) {
                throw bad(line, "no EXT-X-DEFINE defines " + variable.group());
            }
            variable.appendReplacement(expanded, Matcher.quoteReplacement(value));
            if (expanded.length() > MAX_EXPANDED_CHARS) {
                throw bad(line, "its variables make the URI longer than " + MAX_EXPANDED_CHARS + " characters");
            }
        }
        return variable.appendTail(expanded).toString();
    }

    private void requireWholeNumber(Line line, String what, @Nullable String value) {
        if (value == null || !WHOLE_NUMBER.matcher(value).matches()) {
            throw bad(line, what + " must be a whole number");
        }
    }

    private static Item plain(Line line) {
        return new Item(line, null, null);
    }

    private String where(Line line) {
        String tag = line.isUri() && described != null ? "URI of " + described.tag() : line.tag();
        return path + " line " + line.number() + " (" + tag + ")";
    }

    private BadInput bad(Line line, String cause) {
        return new BadInput(where(line) + ": " + cause.replaceAll("\\R|\\p{Cntrl}", "?"));
    }
}
