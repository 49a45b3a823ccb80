package hearthcast.client.hls;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.StringReader;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.jspecify.annotations.Nullable;

/** Finds the bytes that a player needs before a track's first segment, as the title's manifests name them. */
public final class Initialization {
    private static final Pattern RANGE = Pattern.compile(" *([0-9]{1,18})-([0-9]{1,18}) *");
    private static final Pattern VARIABLE = Pattern.compile("\\$(\\w*)(?:%0([0-9]{1,2})d)?\\$");

    /** How the application gets a segment, with whatever patience it has. */
    @FunctionalInterface
    public interface Fetch {
        byte[] segment(long key) throws Exception;
    }

    /** A stretch of a file. One without an end stops where the file's media begins. */
    private record Place(String file, long from, long to) {
        static final Place NONE = new Place("", 0, 0);

        static Place startOf(String file) {
            return new Place(file, 0, Long.MAX_VALUE);
        }
    }

    private Initialization() {}

    /** For a title on demand. Empty if the track needs none, as in MPEG-TS. */
    public static byte[] of(Title title, int track, Fetch fetch) throws Exception {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        if (track >= TrackLayout.FIRST_MEDIA_TRACK) {
            TitleIndex index =
                    TitleIndex.fromBytes(fetch.segment(SegmentKey.of(title.id(), TrackLayout.INDEX_TRACK, 0)));
            Place place = place(index, track);
            for (Piece piece : index.files().getOrDefault(place.file, List.of())) {
                if (piece.offset() >= place.to
                        || (place.to == Long.MAX_VALUE && piece.track() != TrackLayout.ASSET_TRACK)) {
                    break;
                }
                long from = Math.max(place.from, piece.offset());
                if (from < piece.end()) {
                    byte[] inline = piece.inline();
                    out.write(
                            inline != null ? inline : fetch.segment(piece.key(title.id())),
                            (int) (from - piece.offset()),
                            (int) (Math.min(place.to, piece.end()) - from));
                }
            }
        }
        return out.toByteArray();
    }

    private static Place place(TitleIndex index, int track) throws IOException {
        Place first = index.files().entrySet().stream()
                .flatMap(file -> file.getValue().stream()
                        .filter(one -> one.track() == track && one.sequence() == 0)
                        .map(one -> new Place(file.getKey(), one.offset(), one.end())))
                .findAny()
                .orElse(Place.NONE);
        for (var manifest : index.playlists().entrySet()) {
            Place named = TitleIndex.isMpd(manifest.getValue())
                    ? inMpd(manifest.getKey(), manifest.getValue(), first.file)
                    : inPlaylist(manifest.getKey(), manifest.getValue(), first);
            if (named != null) {
                return named;
            }
        }
        // A rendition that is one file has them at its start.
        return Place.startOf(first.file);
    }

    private static @Nullable Place inPlaylist(String path, String text, Place segment) {
        Place map = Place.NONE;
        Place range = Place.NONE;
        boolean isRanged = false;
        for (PlaylistLine line : PlaylistLine.split(text)) {
            String uri = line.uri();
            if (uri != null && line.tag().equals("EXT-X-MAP")) {
                String bytes = line.attribute("BYTERANGE");
                map = bytes == null ? Place.startOf(resolve(path, uri)) : byteRange(resolve(path, uri), bytes, 0);
            } else if (line.tag().equals("EXT-X-BYTERANGE")) {
                range = byteRange("", line.value(), range.to);
                isRanged = true;
            } else if (uri != null && line.isUri()) {
                if (resolve(path, uri).equals(segment.file) && (!isRanged || range.from == segment.from)) {
                    return map;
                }
                isRanged = false;
            }
        }
        return null;
    }

    /** Reads {@code LENGTH[@OFFSET]}. */
    private static Place byteRange(String file, String text, long usualOffset) {
        String[] numbers = text.split("@", -1);
        long from = numbers.length > 1 ? Long.parseLong(numbers[1].strip()) : usualOffset;
        return new Place(file, from, from + Long.parseLong(numbers[0].strip()));
    }

    /** A representation that is one indexed file keeps its index too. */
    private static Place inRepresentation(Map<String, String> one) {
        String file = locate(one, one.containsKey("sourceURL") ? "sourceURL" : "initialization", false);
        boolean isListed = one.containsKey("mediaRange");
        Matcher range = RANGE.matcher(one.getOrDefault("range", ""));
        if (range.matches() && (isListed || one.containsKey("sourceURL"))) {
            return new Place(file, Long.parseLong(range.group(1)), Long.parseLong(range.group(2)) + 1);
        }
        boolean isNamed = one.containsKey("sourceURL") || one.containsKey("initialization") || one.containsKey("range");
        return isListed && !isNamed ? Place.NONE : Place.startOf(file);
    }

    /** Each level of an MPD starts with what it inherits, and a representation has all of it by its end. */
    private static @Nullable Place inMpd(String path, String text, String segment) throws IOException {
        XMLInputFactory parsers = XMLInputFactory.newDefaultFactory();
        parsers.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        // The JDK counts each &amp; against these.
        parsers.setProperty("jdk.xml.maxGeneralEntitySizeLimit", "0");
        parsers.setProperty("jdk.xml.totalEntitySizeLimit", "0");
        Deque<Map<String, String>> levels = new ArrayDeque<>(List.of(new HashMap<>(Map.of("base", path))));
        try {
            XMLStreamReader xml = parsers.createXMLStreamReader(new StringReader(text));
            while (xml.hasNext()) {
                xml.next();
                String name = xml.hasName() ? xml.getLocalName() : "";
                boolean isLevel = name.matches("Period|AdaptationSet|Representation");
                if (xml.isEndElement() && isLevel) {
                    Map<String, String> one = levels.pop();
                    if (name.equals("Representation") && segment.matches(locate(one, "media", true))) {
                        return inRepresentation(one);
                    }
                } else if (xml.isStartElement() && name.equals("BaseURL")) {
                    levels.getFirst().merge("base", xml.getElementText().strip(), Initialization::resolve);
                } else if (xml.isStartElement()
                        && (isLevel || name.matches("SegmentTemplate|SegmentURL|Initialization"))) {
                    if (isLevel) {
                        levels.push(new HashMap<>(levels.getFirst()));
                    }
                    // A list's first segment stands for its template.
                    boolean isLater =
                            name.equals("SegmentURL") && levels.getFirst().containsKey("media");
                    for (int at = 0; at < xml.getAttributeCount() && !isLater; at++) {
                        levels.getFirst().put(xml.getAttributeLocalName(at), xml.getAttributeValue(at));
                    }
                }
            }
            return null;
        } catch (XMLStreamException e) {
            throw new IOException(path + " cannot be read", e);
        }
    }

    /** @param asPattern whether to match any segment's number or time */
    private static String locate(Map<String, String> representation, String attribute, boolean asPattern) {
        String filled = VARIABLE.matcher(representation.getOrDefault(attribute, ""))
                .replaceAll(found -> {
                    String value = switch (found.group(1)) {
                        case "" -> "$";
                        case "RepresentationID" -> representation.getOrDefault("id", "");
                        case "Bandwidth" -> representation.getOrDefault("bandwidth", "");
                        default -> "\0";
                    };
                    int zeros = found.group(2) == null || value.equals("\0")
                            ? 0
                            : Integer.parseInt(found.group(2)) - value.length();
                    return Matcher.quoteReplacement("0".repeat(Math.max(0, zeros)) + value);
                });
        String path = resolve(representation.getOrDefault("base", ""), filled);
        return asPattern ? Pattern.quote(path).replace("\0", "\\E[0-9]+\\Q") : path;
    }

    private static String resolve(String from, String uri) {
        URI base = URI.create("/" + Uris.encodePath(from));
        String path = Uris.encodePath(Uris.decode(Uris.path(uri))).replaceFirst("^/+", "");
        return path.isEmpty() ? from : base.resolve(path).getPath().substring(1);
    }
}
