package hearthcast.publisher.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.BadInput;
import hearthcast.client.index.MpdPeriods;
import hearthcast.origin.source.Urls;
import hearthcast.publisher.read.PackageFiles.Content;
import java.math.BigDecimal;
import java.net.URI;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TimeZone;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.xml.datatype.DatatypeConstants;
import javax.xml.datatype.DatatypeFactory;
import javax.xml.datatype.XMLGregorianCalendar;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;

/** A DASH manifest (ISO/IEC 23009-1), read as far as is needed to list its segments. Not thread-safe. */
public final class Mpd {
    public static final long UNKNOWN = -1;
    public static final long ENDLESS = Long.MAX_VALUE / 2;
    private static final DatatypeFactory TYPES = DatatypeFactory.newDefaultInstance();

    /**
     * A period.
     *
     * @param key the same in every update of a live manifest
     * @param durationMs or {@link #UNKNOWN}
     * @param endMs where another period takes over from it, or {@link #ENDLESS}
     */
    public record Period(Element element, String key, long startMs, long durationMs, long endMs, boolean isFirst) {}

    private final String path;
    private final Element root;
    private final List<Representation> representations = new ArrayList<>();

    private final Set<String> waysOut = new TreeSet<>();
    private final List<Element> clocks = new ArrayList<>();
    private final boolean isShakas;
    private final Locator locator;
    private final @Nullable URI location;

    /** @param links null if it has none that need resolving */
    public Mpd(String path, byte[] bytes, Locator locator, @Nullable MpdLinks links) {
        this.path = path;
        this.locator = locator;
        this.root = Xml.parse(path, bytes);
        this.isShakas = head(bytes).contains("/shaka-packager version");
        if (!Xml.name(root).equals("MPD")) {
            throw new BadInput(path + " line 1: a playlist must start with #EXTM3U, and a DASH manifest with <MPD>");
        }
        location = Xml.children(root, "Location").stream()
                .flatMap(one -> Stream.ofNullable(
                        Urls.resolve(locator.url(), one.getTextContent().strip())))
                .findFirst()
                .orElse(null);
        Stream.of("Location", "ContentSteering")
                .filter(name -> !Xml.children(root, name).isEmpty())
                .forEach(waysOut::add);
        // They would send players to the source for the next manifest.
        Xml.remove(root, "Location", "PatchLocation", "ContentSteering");
        if (location != null && locator.url() != null) {
            // Some players look for its files from there at once, and others only after an update.
            var _ = locator.chooseMirror(List.of("./", Locator.folderOf(Urls.shown(location))));
        }
        Xml.children(root, "UTCTiming").forEach(one -> clocks.add((Element) one.cloneNode(false)));
        if (links != null) {
            links.resolve(root, locator);
        }
        if (isDynamic()) {
            MpdPeriods.dropEarly(root);
        }
        List<Element> periods = Xml.children(root, "Period");
        long endMs = 0;
        for (int i = 0; i < periods.size(); i++) {
            Element element = periods.get(i);
            long startMs = millis(element, "start", Math.max(0, endMs));
            endMs = i + 1 < periods.size()
                    ? millis(periods.get(i + 1), "start", UNKNOWN)
                    : millis(root, "mediaPresentationDuration", UNKNOWN);
            long nextMs = endMs < startMs ? ENDLESS : endMs;
            long durationMs = millis(element, "duration", endMs < startMs ? UNKNOWN : endMs - startMs);
            endMs = durationMs == UNKNOWN ? UNKNOWN : startMs + durationMs;
            String key = element.hasAttribute("id") ? element.getAttribute("id") : "@" + startMs;
            long cutOffMs = i + 1 == periods.size() ? ENDLESS : Math.min(nextMs, endMs == UNKNOWN ? ENDLESS : endMs);
            addRepresentations(new Period(element, key, startMs, durationMs, cutOffMs, i == 0));
        }
        if (locator.url() != null) {
            representations.forEach(one -> one.levels().forEach(UrlQueries::remove));
        }
        if (links != null && locator.isPrivate()) {
            links.keepListed(root);
        }
        if (links != null && locator.mayFetch()) {
            locator.onListed(representations.stream()
                    .flatMap(Representation::someUris)
                    .flatMap(uri -> Stream.ofNullable(Urls.resolve(locator.url(), uri))));
            links.keepFromHomes(locator.tokens(), root);
        }
    }

    public static boolean isMpd(Reference file, Content content) {
        String start = head(content.bytes());
        return start.matches("(?s)[\\s\uFEFF]*<.*")
                || (ManifestFiles.isMpdName(file.path()) && !start.contains("#EXTM3U"));
    }

    private static String head(byte[] bytes) {
        return new String(bytes, 0, Math.min(bytes.length, 256), UTF_8);
    }

    /** As an xs:duration. */
    public static String duration(long ms) {
        return "PT" + BigDecimal.valueOf(ms, 3).stripTrailingZeros().toPlainString() + "S";
    }

    /** Makes it a presentation that has ended. */
    public static void makeStatic(Element root, long durationMs) {
        root.setAttribute("type", "static");
        root.setAttribute("mediaPresentationDuration", duration(durationMs));
        List.of("minimumUpdatePeriod", "timeShiftBufferDepth", "suggestedPresentationDelay", "availabilityStartTime")
                .forEach(root::removeAttribute);
    }

    public String path() {
        return path;
    }

    public Locator locator() {
        return locator;
    }

    /** Says which of its ways to other servers players do not get, if it has any. */
    public Optional<String> notice() {
        Set<String> dropped = new TreeSet<>(waysOut);
        if (representations.stream().anyMatch(Representation::hasOtherHosts)) {
            dropped.add("BaseURL");
        }
        return dropped.isEmpty()
                ? Optional.empty()
                : Optional.of(path + " leads players only to the gateway, without its " + String.join(", ", dropped)
                        + ". `hearthcast set --fallback` gives them a way back to your CDN.");
    }

    /** Where it says that its updates are. */
    public @Nullable URI location() {
        return location;
    }

    public Element root() {
        return root;
    }

    /** Period by period. */
    public List<Representation> representations() {
        return representations;
    }

    /** Gives a representation that is one file a list of the segments in its index. */
    public void list(Representation one, SegmentIndexBox.Index index) {
        representations.set(representations.indexOf(one), one.listed(index));
    }

    /** Takes on where the lists of an earlier update of this live manifest began. */
    public void placeLists(@Nullable Mpd earlier) {
        Map<List<Object>, Representation> before = new HashMap<>();
        Stream.ofNullable(earlier)
                .flatMap(mpd -> mpd.representations.stream())
                .forEach(one ->
                        before.put(List.of(one.period().key(), one.period().startMs(), one.key()), one));
        representations.forEach(one -> one.placeList(
                before.get(List.of(one.period().key(), one.period().startMs(), one.key()))));
        if (isShakas && isDynamic()) {
            representations.forEach(Representation::keepManifestsTime);
        }
    }

    /** Those of {@link #timed} by which a live stream moves on: sound and pictures, if it has any. */
    public List<Representation> paced() {
        List<Representation> played =
                timed().stream().filter(Representation::isPlayed).toList();
        return played.isEmpty() ? timed() : played;
    }

    /** The date at which its timeline starts, or {@link #UNKNOWN}. */
    public long startMs() {
        return instantMs("availabilityStartTime");
    }

    /** Without those that are one whole file. */
    public List<Representation> timed() {
        return representations.stream().filter(one -> !one.isOneFile()).toList();
    }

    public Map<String, List<Representation>> byPeriod() {
        return representations.stream()
                .collect(Collectors.groupingBy(one -> one.period().key(), LinkedHashMap::new, Collectors.toList()));
    }

    public boolean isDynamic() {
        return root.getAttribute("type").strip().equals("dynamic");
    }

    public boolean promisesUpdates() {
        return isDynamic() && root.hasAttribute("minimumUpdatePeriod");
    }

    /**
     * Where it says that its timeline ends, or {@link #ENDLESS}. A live one may say so long before. Its last period's end is
     * its own only if no update can add another.
     */
    public long endMs() {
        long endMs = millis(root, "mediaPresentationDuration", ENDLESS);
        long closesMs = isDynamic() ? instantMs("availabilityEndTime") : UNKNOWN;
        if (closesMs != UNKNOWN && startMs() != UNKNOWN && closesMs > startMs()) {
            endMs = Math.min(endMs, closesMs - startMs());
        }
        if (promisesUpdates() || representations.isEmpty()) {
            return endMs;
        }
        Period last = representations.getLast().period();
        long lengthMs = paced().stream()
                .filter(one -> one.period().equals(last))
                .mapToLong(Representation::numberedMs)
                .max()
                .orElse(ENDLESS);
        return Math.min(
                endMs, last.startMs + Math.min(lengthMs, last.durationMs == UNKNOWN ? ENDLESS : last.durationMs));
    }

    /** Its UTCTiming elements, as the source wrote them. */
    public List<Element> clocks() {
        return clocks;
    }

    /** A duration. */
    public long millis(Element element, String attribute, long absent) {
        String text = element.getAttribute(attribute).strip();
        try {
            return MpdPeriods.millis(element, attribute, absent);
        } catch (IllegalArgumentException e) {
            throw PackageFiles.bad(path, attribute + "=\"" + text + "\" is not a duration such as PT4.5S", e);
        }
    }

    /** One of the manifest's own dates, since 1970, or {@link #UNKNOWN}. */
    public long instantMs(String attribute) {
        String text = root.getAttribute(attribute).strip();
        if (text.isEmpty()) {
            return UNKNOWN;
        }
        try {
            return dateMs(text);
        } catch (IllegalArgumentException e) {
            throw PackageFiles.bad(path, attribute + "=\"" + text + "\" is not a date and time", e);
        }
    }

    /** Throws {@link IllegalArgumentException} unless it is an xs:dateTime. */
    public static long dateMs(String text) {
        XMLGregorianCalendar date = TYPES.newXMLGregorianCalendar(text);
        boolean zoned = date.getTimezone() != DatatypeConstants.FIELD_UNDEFINED;
        return date.toGregorianCalendar(zoned ? null : TimeZone.getTimeZone(ZoneOffset.UTC), null, null)
                .getTimeInMillis();
    }

    private void addRepresentations(Period period) {
        List<Element> sets = Xml.children(period.element, "AdaptationSet");
        List<String> keys = new ArrayList<>();
        for (int i = 0; i < sets.size(); i++) {
            for (Element element : Xml.children(sets.get(i), "Representation")) {
                String key = element.getAttribute("id");
                key += keys.contains(key) ? "#" + keys.size() : "";
                keys.add(key);
                TrackSizes.checkTracks(path, keys.size());
                representations.add(new Representation(this, period, List.of(element, sets.get(i)), i, key));
            }
        }
    }
}
