package hearthcast.box.broadcast;

import hearthcast.box.broadcast.SeenListing.Entry;
import hearthcast.box.broadcast.SeenListing.Part;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;

/** Reads a media playlist by RFC 8216, with none of the product's parsers. */
final class PlaylistSight {
    private final List<Entry> entries = new ArrayList<>();
    private final List<Part> parts = new ArrayList<>();
    private long number;
    private long breaks;
    private String label = "";
    private boolean isGap;
    private String range = "";
    private boolean leans;
    private long rangeEnd;
    private String map;
    private String key;
    private Long iv;
    private String partTarget;
    private boolean hasEnded;

    private PlaylistSight() {}

    /** Throws {@link IllegalArgumentException} if no player could. */
    static SeenListing read(String text) {
        PlaylistSight sight = new PlaylistSight();
        text.lines().filter(line -> !line.isBlank()).forEach(line -> {
            if (line.startsWith("#")) {
                int colon = line.indexOf(':');
                sight.onTag(colon < 0 ? line : line.substring(0, colon), line.substring(colon + 1));
            } else {
                sight.onUri(line);
            }
        });
        return new SeenListing(sight.entries, sight.hasEnded, sight.partTarget, sight.parts);
    }

    /** Null if the list has no such attribute. */
    static String attribute(String list, String name) {
        int at = list.indexOf(name + "=");
        if (at < 0) {
            return null;
        }
        int from = at + name.length() + 1;
        return list.charAt(from) == '"'
                ? list.substring(from + 1, list.indexOf('"', from + 1))
                : list.substring(from).split(",", 2)[0];
    }

    private void onTag(String tag, String value) {
        switch (tag) {
            case "#EXT-X-MEDIA-SEQUENCE" -> number = Long.parseLong(value);
            case "#EXT-X-DISCONTINUITY-SEQUENCE" -> breaks += Long.parseLong(value);
            case "#EXT-X-DISCONTINUITY" -> breaks++;
            case "#EXT-X-GAP" -> isGap = true;
            case "#EXTINF" -> label = value.substring(value.indexOf(',') + 1);
            case "#EXT-X-ENDLIST" -> hasEnded = true;
            case "#EXT-X-PART-INF" -> partTarget = attribute(value, "PART-TARGET");
            case "#EXT-X-PART" ->
                parts.add(new Part(
                        number,
                        parts.size(),
                        attribute(value, "URI"),
                        Double.parseDouble(attribute(value, "DURATION"))));
            case "#EXT-X-MAP" -> {
                require(key == null, "a clear map is said to be encrypted");
                map = attribute(value, "URI");
            }
            case "#EXT-X-KEY" -> {
                key = attribute(value, "URI");
                String stated = attribute(value, "IV");
                iv = stated == null ? null : new BigInteger(stated.substring(2), 16).longValue();
            }
            case "#EXT-X-BYTERANGE" -> {
                String[] fields = value.split("@", -1);
                leans = fields.length == 1;
                long from = leans ? rangeEnd : Long.parseLong(fields[1]);
                rangeEnd = from + Long.parseLong(fields[0]);
                range = "bytes=" + from + "-" + (rangeEnd - 1);
            }
            default -> require(!tag.contains("hearthcast-page"), "it has a page's mark");
        }
    }

    private void onUri(String uri) {
        require(!leans || (!entries.isEmpty() && entries.getLast().uri().equals(uri)), "a range needs its offset");
        entries.add(new Entry(
                number, breaks, label, isGap, uri, range, map, key, iv == null ? number : iv, List.copyOf(parts)));
        number++;
        parts.clear();
        range = "";
        isGap = false;
        leans = false;
    }

    private static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new IllegalArgumentException(otherwise);
        }
    }
}
