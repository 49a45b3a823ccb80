package hearthcast.publisher.read;

import hearthcast.client.index.PlaylistLine;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tags and attributes of a private source's playlists that homes may see: those of RFC 8216 and its second edition, of
 * image playlists, and the common ad cues. A source may write a credential anywhere else, so all else is left out.
 */
final class ListedTags {
    private static final String VARIANT = "BANDWIDTH AVERAGE-BANDWIDTH SCORE CODECS SUPPLEMENTAL-CODECS RESOLUTION"
            + " FRAME-RATE HDCP-LEVEL ALLOWED-CPC VIDEO-RANGE REQ-VIDEO-LAYOUT STABLE-VARIANT-ID AUDIO VIDEO SUBTITLES"
            + " CLOSED-CAPTIONS PATHWAY-ID PROGRAM-ID NAME";
    private static final String KEY = "METHOD URI IV KEYFORMAT KEYFORMATVERSIONS KEYID";
    private static final String CUE =
            "ID TYPE DURATION ELAPSED ELAPSEDTIME TIME TIMEFROMSIGNAL SCTE35 CUE CUE-OUT CUE-IN"
                    + " BREAKID CAID UPID SEGNE BLACKOUT";

    /** A number, a range or a word. */
    private static final Pattern PLAIN = Pattern.compile("[\\w.:+-]*(?:\\s*@\\s*\\w*)?");

    /** In any of ISO 8601's spellings, and those with spaces. */
    private static final Pattern DATE = Pattern.compile("(?i)[0-9][0-9:.,TW +-]*+(?:Z|(?:UTC|GMT)[0-9:+-]*+)?");

    private static final Pattern SECONDS = Pattern.compile("[-+]?[0-9.]*(?:[eE][-+]?[0-9]+)?");

    /** As in {@code 30} and {@code 8/30}, before any attributes. */
    private static final Pattern CUE_TIMES = Pattern.compile("(\"?)[0-9.]+(?:/[0-9.]+)?\\1(?=\\s*(?:,|$))|");

    private static final Pattern BASE64 = Pattern.compile("[A-Za-z0-9+/]*=*");
    private static final Pattern NOTHING = Pattern.compile("");

    /**
     * Of a value whose quotes are not closed only the quote is taken, so that the line is as malformed as it was. Quoted text
     * that is no attribute's is skipped whole, whatever it holds.
     */
    private static final Pattern ATTRIBUTE =
            Pattern.compile("(?:^|,)\\s*+([\\w-]++)\\s*+=\\s*+(\"[^\"]*\"|\"|[^\",]*)|\"[^\"]*\"");

    /** @param value what may follow the colon, before the attributes */
    private record Form(Pattern value, Set<String> attributes) {}

    private static final Map<String, Form> FORMS = Stream.of(
                    forms("M3U ENDLIST DISCONTINUITY GAP I-FRAMES-ONLY IMAGES-ONLY INDEPENDENT-SEGMENTS", NOTHING, ""),
                    forms("PLACEMENT-OPPORTUNITY", NOTHING, ""),
                    forms("INF", SECONDS, ""),
                    forms(
                            "VERSION TARGETDURATION MEDIA-SEQUENCE DISCONTINUITY-SEQUENCE PLAYLIST-TYPE ALLOW-CACHE"
                                    + " BITRATE BYTERANGE",
                            PLAIN,
                            ""),
                    forms("PROGRAM-DATE-TIME", DATE, ""),
                    forms("START", NOTHING, "TIME-OFFSET PRECISE"),
                    forms("SERVER-CONTROL", NOTHING, "HOLD-BACK"),
                    forms("SKIP", NOTHING, "SKIPPED-SEGMENTS"),
                    forms("DEFINE", NOTHING, "NAME VALUE IMPORT QUERYPARAM"),
                    forms("MAP", NOTHING, "URI BYTERANGE"),
                    forms("KEY SESSION-KEY", NOTHING, KEY),
                    forms("STREAM-INF", NOTHING, VARIANT),
                    forms("I-FRAME-STREAM-INF IMAGE-STREAM-INF", NOTHING, VARIANT + " URI"),
                    forms("TILES", NOTHING, "RESOLUTION LAYOUT DURATION"),
                    forms(
                            "MEDIA",
                            NOTHING,
                            "TYPE URI GROUP-ID LANGUAGE ASSOC-LANGUAGE NAME STABLE-RENDITION-ID DEFAULT AUTOSELECT FORCED"
                                    + " INSTREAM-ID BIT-DEPTH SAMPLE-RATE CHARACTERISTICS CHANNELS"),
                    forms("SESSION-DATA", NOTHING, "DATA-ID URI FORMAT LANGUAGE"),
                    forms("CONTENT-STEERING", NOTHING, "SERVER-URI PATHWAY-ID"),
                    forms(
                            "DATERANGE",
                            NOTHING,
                            "ID CLASS START-DATE CUE END-DATE DURATION PLANNED-DURATION END-ON-NEXT SCTE35-CMD SCTE35-OUT"
                                    + " SCTE35-IN X-ASSET-URI X-ASSET-LIST X-RESUME-OFFSET X-PLAYOUT-LIMIT X-SNAP X-RESTRICT"
                                    + " X-CONTENT-MAY-VARY X-TIMELINE-OCCUPIES X-TIMELINE-STYLE X-SKIP-CONTROL-OFFSET"
                                    + " X-SKIP-CONTROL-DURATION X-SKIP-CONTROL-LABEL-ID"),
                    forms("CUE CUE-OUT CUE-OUT-CONT CUE-SPAN CUE-IN SCTE35 ASSET", CUE_TIMES, CUE),
                    forms("OATCLS-SCTE35 SPLICEPOINT-SCTE35", BASE64, ""))
            .flatMap(some -> some)
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));

    private ListedTags() {}

    /**
     * What homes may see of a line, or null if nothing. Its URIs are still the source's.
     *
     * @param fill fills in the variables of a value that is no URI, so that their definitions can go
     * @param leftOut hears the name of each tag and attribute that is not listed
     */
    static @Nullable PlaylistLine kept(PlaylistLine line, UnaryOperator<String> fill, Consumer<String> leftOut) {
        if (line.isUri() || line.text().isBlank()) {
            return line;
        }
        String tag = line.tag().startsWith("EXTM3U") ? "EXTM3U" : line.tag();
        Form form = FORMS.get(tag);
        if (form == null
                // Part of a date is another date.
                || (form.value == DATE && !DATE.matcher(line.value()).matches())
                || (tag.equals("EXT-X-SESSION-DATA") && line.uri() == null)) {
            if (!tag.isEmpty()) {
                leftOut.accept(tag.split("[^\\w-]", 2)[0]);
            }
            return null;
        }
        List<String> parts = new ArrayList<>();
        Matcher value = form.value.matcher(line.value());
        if (value.lookingAt() && !value.group().isEmpty()) {
            parts.add(value.group());
        }
        boolean isCut = !line.value().equals(String.join("", parts));
        if (isCut
                && !tag.matches("EXTINF|EXTM3U")
                && (form.attributes.isEmpty() || !line.value().contains("="))) {
            leftOut.accept("the rest of " + tag);
        }
        Set<String> seen = new HashSet<>("NONE".equals(line.attribute("METHOD")) ? Set.of("URI") : Set.of());
        for (Matcher one = ATTRIBUTE.matcher(form.attributes.isEmpty() ? "" : line.value()); one.find(); ) {
            String name = one.group(1);
            if (name == null) {
                continue;
            }
            String text = one.group(2).strip();
            if (!form.attributes.contains(form.value == CUE_TIMES ? name.toUpperCase(Locale.ROOT) : name)) {
                leftOut.accept(name + " of " + tag);
            } else if (seen.add(name)) {
                boolean isUri = name.endsWith("URI") || name.equals("X-ASSET-LIST");
                // Links are found by their quotes.
                parts.add(name + "=" + (!isUri ? fill.apply(text) : text.startsWith("\"") ? text : '"' + text + '"'));
            }
        }
        String rest = String.join(",", parts) + (tag.equals("EXTINF") ? "," : "");
        return new PlaylistLine(line.number(), "#" + tag + (rest.isEmpty() ? "" : ":" + rest));
    }

    private static Stream<Map.Entry<String, Form>> forms(String tags, Pattern value, String attributes) {
        Form form = new Form(value, attributes.isEmpty() ? Set.of() : Set.of(attributes.split(" ")));
        return Stream.of(tags.split(" "))
                .map(tag -> Map.entry(
                        (tag.matches("M3U|INF") ? "EXT" : tag.startsWith("OATCLS") ? "EXT-" : "EXT-X-") + tag, form));
    }
}
