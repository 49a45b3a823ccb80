package hearthcast.publisher.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.BadInput;
import hearthcast.client.index.GatewayLink;
import hearthcast.client.index.PlaylistLine;
import hearthcast.client.index.Uris;
import hearthcast.origin.format.FileRole;
import hearthcast.publisher.read.Locator.Found;
import hearthcast.publisher.read.PackageFiles.Content;
import hearthcast.publisher.read.Playlist.Item;
import hearthcast.publisher.read.Reference.Kind;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one playlist (RFC 8216), as leniently as players do. It interprets only the tags that decide which bytes a
 * player will ask for, and passes other lines through, unless their source is private. What it cannot publish is a {@link BadInput} that names the line.
 */
public final class PlaylistReader {
    private static final Pattern VARIABLE = Pattern.compile("\\{\\$([A-Za-z0-9_-]+)}");
    private static final Pattern RANGE = Pattern.compile("([0-9]{1,15})(?:\\s*@\\s*([0-9]{1,15}))?");
    private static final Pattern NUMBER = Pattern.compile("[-+]?([0-9]+\\.?[0-9]*|\\.[0-9]+)([eE][-+]?[0-9]+)?");

    /** Before a variable's name, it marks the value that the playlist's own URL gave, which is not the player's. */
    private static final String FROM_URL = "?";

    private static final int MAX_SECONDS = 1_000_000;
    private static final int MAX_EXPANDED_CHARS = 1 << 16;

    /** A low-latency playlist also lists whole segments, for players that know nothing of these. */
    private static final Set<String> LOW_LATENCY =
            Set.of("EXT-X-PART", "EXT-X-PART-INF", "EXT-X-PRELOAD-HINT", "EXT-X-RENDITION-REPORT");

    private static final Pattern NEEDED =
            Pattern.compile("EXTM3U.*|EXTINF|EXT-X-(?:.*KEY|MAP|MEDIA.*|.*STREAM-INF|DEFINE|BYTERANGE)");

    /** Values that are not of the standard's own words and numbers: ids, names, cues, vendors' attributes and links. */
    private static final Pattern CHOSEN = Pattern.compile(
            "(?i)(?:(?:ID|NAME|CLASS|VALUE|URI|CUE|SCTE35[\\w-]*+|[:,]X-[\\w-]++)=|\\?)(\"[^\"]*+|[^\",]*+)");

    private static final Pattern MEDIA_EXTENSION = Pattern.compile("\\.(?:m4[sav]|mp[34]|aac|vtt)$");

    private final Locator locator;
    private final String path;
    private final Map<String, String> imports;
    private final Map<String, String> variables = new HashMap<>();
    private final List<Item> items = new ArrayList<>();

    private List<PlaylistLine> lines = List.of();
    private @Nullable WaysOut waysOut;
    private @Nullable PlaylistLine described;
    private @Nullable PlaylistLine range;
    private boolean gap;

    /** Where a range without an offset starts. Players carry it on even from one file to another. */
    private long rangeEnd;

    private boolean sawSegments;
    private boolean sawPlaylists;

    private boolean makesGaps;

    /** Why the keys and the map that apply were refused, by role. */
    private final Map<String, BadInput> refusedTags = new HashMap<>();

    /** Why the last segment was. */
    private @Nullable BadInput lastRefusal;

    private PlaylistReader(Locator locator, String path, Map<String, String> imports) {
        this.locator = locator;
        this.path = path;
        this.imports = imports;
    }

    /** {@code imports} are the multivariant playlist's variables. */
    public static Playlist read(PackageFiles files, Reference file, Content content, Map<String, String> imports) {
        return read(files.locator(file, content), file.path(), new String(content.bytes(), UTF_8), imports);
    }

    /**
     * For a channel that is on the air. A segment whose URI, key or map is refused, as an ad's may be, is a gap once a later
     * one is not.
     */
    public static Playlist readRunning(
            PackageFiles files, Reference file, Content content, Map<String, String> imports) {
        PlaylistReader reader = new PlaylistReader(files.locator(file, content), file.path(), imports);
        reader.makesGaps = true;
        return reader.parse(new String(content.bytes(), UTF_8));
    }

    static Playlist read(Locator locator, String path, String text, Map<String, String> imports) {
        return new PlaylistReader(locator, path, imports).parse(text);
    }

    /** The number of seconds that a value starts with, or NaN. */
    public static double number(String value) {
        Matcher number = NUMBER.matcher(value);
        return number.lookingAt() ? Math.clamp(Double.parseDouble(number.group()), 0, MAX_SECONDS) : Double.NaN;
    }

    private Playlist parse(String text) {
        if (text.contains("\0")) {
            long number = (text.split("\0", 2)[0] + ".").lines().count();
            throw new BadInput(shown() + " line " + number + ": not UTF-8 text, which a playlist must be");
        }
        lines = PlaylistLine.split(text.replaceFirst("^\uFEFF", "").stripTrailing()).stream()
                .dropWhile(line -> line.text().isBlank())
                .toList();
        if (lines.isEmpty() || !lines.getFirst().tag().startsWith("EXTM3U")) {
            int number = lines.isEmpty() ? 1 : lines.getFirst().number();
            throw new BadInput(shown() + " line " + number + ": a playlist must start with #EXTM3U");
        }
        for (PlaylistLine written : lines) {
            boolean steersAway = written.tag().equals("EXT-X-CONTENT-STEERING")
                    && (locator.mayFetch() || Uris.isAbsolute(Objects.toString(written.uri(), "")))
                    && !waysOut().keepsSteering();
            PlaylistLine line = isLowLatency(written) || steersAway ? null : listed(written);
            if (line != null) {
                items.add(line.isUri() ? onUri(line) : onTag(line));
            }
            if (sawSegments && sawPlaylists) {
                throw bad(written, "a playlist cannot list both segments and other playlists");
            }
        }
        if (lastRefusal != null) {
            throw lastRefusal;
        }
        if (locator.mayFetch()) {
            checkPathways();
            items.removeAll(items.stream().filter(this::isSpentDefinition).toList());
            locator.onListed(items.stream()
                    .flatMap(item -> Stream.ofNullable(item.reference()))
                    .flatMap(file -> Stream.ofNullable(file.url())));
            SourceTokens tokens = locator.tokens();
            items.removeIf(item -> repeats(item, tokens) && leavesOut(item));
        }
        return new Playlist(path, Locks.tie(new Playlist(path, items, variables)), variables);
    }

    /** A variant that names none is on the pathway "." (RFC 8216's second edition, 4.4.6.2). */
    private void checkPathways() {
        PlaylistLine steering = lines.stream()
                .filter(line -> line.tag().equals("EXT-X-CONTENT-STEERING"))
                .findFirst()
                .orElse(null);
        List<String> pathways = lines.stream()
                .filter(line -> line.tag().equals("EXT-X-STREAM-INF"))
                .map(line -> Objects.requireNonNullElse(line.attribute("PATHWAY-ID"), "."))
                .distinct()
                .toList();
        if (steering != null && pathways.size() > 1) {
            try {
                waysOut().onPathways(pathways);
            } catch (BadInput e) {
                throw bad(steering, String.valueOf(e.getMessage()));
            }
        }
    }

    private static boolean repeats(Item item, SourceTokens tokens) {
        PlaylistLine line = item.line();
        return tokens.areIn(line.text())
                || (!line.isUri()
                        && CHOSEN.matcher((item.reference() == null ? line : line.withUri("")).text())
                                .results()
                                .anyMatch(value -> tokens.areInChosen(value.group(1))));
    }

    /** For a line that repeats a credential. One that playing needs is refused. */
    private boolean leavesOut(Item item) {
        if (item.line().isUri() || NEEDED.matcher(item.line().tag()).matches()) {
            throw bad(item.line(), SourceTokens.REFUSAL);
        }
        locator.tell(SourceTokens.LEFT_OUT);
        return true;
    }

    private @Nullable PlaylistLine listed(PlaylistLine line) {
        return locator.isPrivate()
                ? ListedTags.kept(
                        line,
                        value -> filled(value, variables),
                        what -> waysOut().onLeftOut(what))
                : line;
    }

    /** Variables are where some CDNs put their tokens. */
    private boolean isSpentDefinition(Item item) {
        if (!item.line().tag().equals("EXT-X-DEFINE")) {
            return false;
        }
        String use = "{$"
                + Objects.toString(item.line().attribute("NAME"), item.line().attribute("QUERYPARAM")) + "}";
        return (locator.isPrivate() && item.line().attribute("NAME") != null)
                || items.stream().noneMatch(other -> other.line().text().contains(use));
    }

    private static boolean isLowLatency(PlaylistLine line) {
        return LOW_LATENCY.contains(line.tag())
                || (line.tag().equals("EXT-X-SERVER-CONTROL")
                        && line.value().matches(".*(CAN-BLOCK-RELOAD|CAN-SKIP-|PART-HOLD-BACK).*"));
    }

    private Item unlessRefused(PlaylistLine tag, Supplier<Item> reading) {
        refusedTags.remove(Playlist.role(tag));
        try {
            return reading.get();
        } catch (BadInput e) {
            if (!makesGaps) {
                throw e;
            }
            refusedTags.put(Playlist.role(tag), e);
            return plain(leftOut(tag));
        }
    }

    private Item onTag(PlaylistLine line) {
        switch (line.tag()) {
            case "EXTINF" -> {
                if (Double.isNaN(number(line.value()))) {
                    throw bad(line, "the duration is not a number of seconds");
                }
                described = line;
            }
            case "EXT-X-STREAM-INF" -> described = line;
            case "EXT-X-BYTERANGE" -> range = line;
            case "EXT-X-GAP" -> gap = true;
            case "EXT-X-DEFINE" -> {
                return plain(define(line));
            }
            case "EXT-X-SKIP" -> throw bad(line, "this is a delta update; publish the whole playlist");
            case "EXT-X-MEDIA" -> {
                boolean quotesClosed = line.text().chars().filter(c -> c == '"').count() % 2 == 0;
                String uri = line.uri();
                return (uri == null || uri.isEmpty()) && quotesClosed ? plain(line) : own(line, Kind.PLAYLIST, null);
            }
            case "EXT-X-I-FRAME-STREAM-INF", "EXT-X-IMAGE-STREAM-INF" -> {
                return line.uri() == null ? plain(line) : own(line, Kind.PLAYLIST, null);
            }
            case "EXT-X-MAP" -> {
                return unlessRefused(line, () -> map(line));
            }
            case "EXT-X-KEY", "EXT-X-SESSION-KEY" -> {
                if ("NONE".equals(line.attribute("METHOD"))) {
                    refusedTags.keySet().retainAll(Set.of("EXT-X-MAP"));
                    return plain(line);
                }
                return unlessRefused(line, () -> key(line));
            }
            case "EXT-X-SESSION-DATA", "EXT-X-CONTENT-STEERING" -> {
                if (locator.url() != null && line.tag().endsWith("STEERING")) {
                    return withLinks(line); // Its answers change, and name further ones.
                }
                return line.uri() == null
                        ? plain(line)
                        : sideFile(line).as("RAW".equals(line.attribute("FORMAT")) ? FileRole.DATA : FileRole.JSON);
            }
            default -> {
                return line.tag().isEmpty() ? plain(line) : withLinks(line);
            }
        }
        return plain(line);
    }

    /** A fetched playlist's links lead back to its source, which may choose an ad for each viewer. A local ad is published. */
    private Item withLinks(PlaylistLine line) {
        Matcher link = GatewayLink.ATTRIBUTE.matcher(line.text());
        if (locator.url() != null) {
            return plain(ledOut(line));
        }
        String uri = line.tag().equals("EXT-X-DATERANGE") && link.find() ? expand(line, link.group(2), "") : null;
        if (uri == null || Uris.isAbsolute(uri)) {
            return plain(locator.isPrivate() ? ledOut(line) : line);
        }
        Found found = locate(line, uri, Kind.LINK);
        String text = line.text().substring(0, link.start(2))
                + found.uri()
                + line.text().substring(link.end(2));
        return new Item(
                new PlaylistLine(line.number(), text),
                Reference.whole(Kind.LINK, found.path(), null, where(line)),
                null,
                false);
    }

    /** With its links as players get them. */
    private PlaylistLine ledOut(PlaylistLine line) {
        Matcher found = GatewayLink.ATTRIBUTE.matcher(line.text());
        StringBuilder text = new StringBuilder();
        while (found.find()) {
            String uri = expand(line, found.group(2), "");
            String link = waysOut().link(uri);
            if (link == null) {
                return leftOut(line);
            }
            found.appendReplacement(text, Matcher.quoteReplacement(found.group(1) + link));
        }
        return new PlaylistLine(line.number(), found.appendTail(text).toString());
    }

    /** Names no file. ffmpeg gives up a playlist with a segment whose extension is not one of media. */
    public static String gapLike(String uri) {
        Matcher extension = MEDIA_EXTENSION.matcher(Uris.path(uri.strip()));
        return WebNames.FOLDER + "gap" + (extension.find() ? extension.group() : ".ts");
    }

    private static PlaylistLine leftOut(PlaylistLine line) {
        return new PlaylistLine(line.number(), "# A link was left out.");
    }

    private Item sideFile(PlaylistLine line) {
        if (locator.elsewhere(uri(line)) == null) {
            return own(line, Kind.ASSET, null);
        }
        String link = waysOut().link(uri(line));
        return link == null ? plain(leftOut(line)) : ownOr(link, line, Kind.ASSET);
    }

    private Item onUri(PlaylistLine line) {
        PlaylistLine tag = described;
        if (tag == null) {
            throw new BadInput(
                    shown() + " line " + line.number() + ": no EXTINF or EXT-X-STREAM-INF precedes this URI");
        }
        Item item = tag.tag().equals("EXTINF") ? segment(line, tag) : own(line, Kind.PLAYLIST, tag);
        described = null;
        range = null;
        gap = false;
        return item;
    }

    private Item segment(PlaylistLine line, PlaylistLine extinf) {
        sawSegments = true;
        Item item;
        lastRefusal = null;
        try {
            if (!refusedTags.isEmpty()) {
                throw refusedTags.values().iterator().next();
            }
            item = own(line, Kind.SEGMENT, extinf);
        } catch (BadInput e) {
            if (!gap && !makesGaps) {
                throw e;
            }
            if (!gap) {
                lastRefusal = e;
                items.add(plain(new PlaylistLine(0, "#EXT-X-GAP")));
                return new Item(line.withUri(gapLike(line.text())), null, extinf, true);
            }
            // No player asks for it, and its URI may hold a token.
            return new Item(locator.isPrivate() ? line.withUri(gapLike(line.text())) : line, null, extinf, true);
        }
        Reference file = item.reference();
        if (range != null && file != null) {
            file = narrow(file, range, range.value(), rangeEnd);
        }
        rangeEnd = file == null || file.isWhole() ? 0 : file.offset() + file.length();
        return new Item(item.line(), file, extinf, gap);
    }

    private Item map(PlaylistLine line) {
        Item item = own(line, Kind.ASSET, null).as(FileRole.INITIALIZATION);
        String bytes = line.attribute("BYTERANGE");
        Reference whole = item.reference();
        return bytes == null || whole == null
                ? item
                : new Item(item.line(), narrow(whole, line, bytes, 0), null, false);
    }

    private Reference narrow(Reference whole, PlaylistLine line, String bytes, long defaultOffset) {
        Matcher parts = RANGE.matcher(bytes);
        if (!parts.matches()) {
            throw bad(line, "the range is not LENGTH or LENGTH@OFFSET");
        }
        long offset = parts.group(2) == null ? defaultOffset : Long.parseLong(parts.group(2));
        return whole.narrow(offset, Long.parseLong(parts.group(1)), where(line));
    }

    /** A key server's URI stays. A key that is written into the playlist moves out, since playlists go through peers. */
    private Item key(PlaylistLine line) {
        String uri = uri(line);
        String format = line.attribute("KEYFORMAT");
        boolean isPlain = format == null || format.equals("identity");
        FileRole role = "AES-128".equals(line.attribute("METHOD")) ? FileRole.KEY : FileRole.UNPROVEN_KEY;
        if (!uri.regionMatches(true, 0, "data:", 0, 5) || !isPlain) {
            String elsewhere;
            try {
                elsewhere = waysOut().key(uri, isPlain);
            } catch (BadInput e) {
                throw bad(line, String.valueOf(e.getMessage()));
            }
            return ownOr(elsewhere, line, Kind.KEY).as(isPlain ? role : FileRole.DATA);
        }
        try {
            waysOut().onEmbeddedKey();
        } catch (BadInput e) {
            throw bad(line, String.valueOf(e.getMessage()));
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
                line.withUri(Locator.uriOf(path, name)),
                new Reference(Kind.KEY, name, null, 0, Reference.WHOLE, key, role, false, null, where(line)),
                null,
                false);
    }

    /** {@code elsewhere} is null if the line's URI names a file of the package. */
    private Item ownOr(@Nullable String elsewhere, PlaylistLine line, Kind kind) {
        return elsewhere == null
                ? own(line, kind, null)
                : plain(elsewhere.equals(uri(line)) && !locator.isPrivate() ? line : line.withUri(elsewhere));
    }

    private WaysOut waysOut() {
        if (waysOut == null) {
            Map<String, String> values = new HashMap<>(imports);
            lines.stream()
                    .filter(line -> line.tag().equals("EXT-X-DEFINE"))
                    .forEach(line -> values.put(
                            Objects.toString(line.attribute("NAME"), ""),
                            Objects.toString(line.attribute("VALUE"), "")));
            waysOut = locator.waysOut(lines.stream()
                    .filter(PlaylistLine::isUri)
                    .map(line -> filled(line.text().strip(), values)));
        }
        return waysOut;
    }

    /** As far as it can be yet. What is wrong with it is refused when its own line is read. */
    private static String filled(String uri, Map<String, String> values) {
        long added = VARIABLE.matcher(uri)
                .results()
                .mapToLong(found -> values.getOrDefault(found.group(1), "").length())
                .sum();
        return added > MAX_EXPANDED_CHARS
                ? uri
                : VARIABLE.matcher(uri)
                        .replaceAll(found -> Matcher.quoteReplacement(values.getOrDefault(found.group(1), "")));
    }

    /** The same as its source is to be asked for it, with the values that the playlist's own URL has. */
    public static String filledForSource(String uri, Map<String, String> values) {
        Map<String, String> fromUrl = new HashMap<>();
        values.keySet().forEach(name -> fromUrl.put(name, values.getOrDefault(FROM_URL + name, "")));
        return filled(filled(uri, values), fromUrl);
    }

    /** A URI that has to name a file of the package. */
    private Item own(PlaylistLine line, Kind kind, @Nullable PlaylistLine tag) {
        sawPlaylists |= kind == Kind.PLAYLIST;
        Found found = locate(line, expand(line, uri(line), FROM_URL), kind);
        return new Item(
                line.withUri(found.uri()), Reference.whole(kind, found.path(), found.url(), where(line)), tag, false);
    }

    private Found locate(PlaylistLine line, String uri, Kind kind) {
        try {
            return locator.locate(uri, kind, line.isUri() ? range != null : line.attribute("BYTERANGE") != null);
        } catch (BadInput e) {
            throw bad(line, String.valueOf(e.getMessage()));
        }
    }

    /** Returns the line for players. One of a fetched package imports nothing, since its parent may lose the definition. */
    private PlaylistLine define(PlaylistLine line) {
        String name = line.attribute("NAME");
        String value = line.attribute("VALUE");
        String imported = line.attribute("IMPORT");
        String parameter = line.attribute("QUERYPARAM");
        if (name != null && value != null) {
            variables.put(name, value);
        } else if (imported != null && imports.containsKey(imported)) {
            variables.put(imported, imports.get(imported));
            String fromUrl = imports.get(FROM_URL + imported);
            if (fromUrl != null) {
                variables.put(FROM_URL + imported, fromUrl);
            }
            if (locator.mayFetch()) {
                String own = fromUrl != null ? "QUERYPARAM=\"%s\"" : "NAME=\"%s\",VALUE=\"%s\"";
                return new PlaylistLine(
                        line.number(), "#EXT-X-DEFINE:" + own.formatted(imported, imports.get(imported)));
            }
        } else if (parameter != null) {
            variables.put(parameter, "{$" + parameter + "}"); // Each player has its own.
            String own =
                    WebFolder.parameters(Objects.toString(locator.url(), "")).get(parameter);
            variables.put(FROM_URL + parameter, Objects.toString(own, "{$" + parameter + "}"));
        } else {
            throw bad(
                    line,
                    imported == null
                            ? "NAME and VALUE are missing"
                            : imported + " is not defined by a multivariant playlist");
        }
        return line;
    }

    /** The line's URI with its variables filled in. */
    private String uri(PlaylistLine line) {
        String uri = line.uri();
        if (uri == null) {
            throw bad(line, "URI is missing, or its quotes are not closed");
        }
        return expand(line, uri, "");
    }

    private String expand(PlaylistLine line, String uri, String kind) {
        Matcher variable = VARIABLE.matcher(uri);
        StringBuilder expanded = new StringBuilder();
        while (variable.find()) {
            String value = variables.get(kind + variable.group(1));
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

    private static Item plain(PlaylistLine line) {
        return new Item(line, null, null, false);
    }

    private String shown() {
        return Reference.shown(path, locator.url());
    }

    private String where(PlaylistLine line) {
        String tag = line.isUri() && described != null ? "URI of " + described.tag() : line.tag();
        return shown() + " line " + line.number() + " (" + tag + ")";
    }

    private BadInput bad(PlaylistLine line, String cause) {
        return PackageFiles.bad(where(line), cause, null);
    }
}
