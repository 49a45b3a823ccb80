package hearthcast.publisher.read;

import hearthcast.BadInput;
import hearthcast.client.index.StatedStretch;
import hearthcast.client.index.Uris;
import hearthcast.origin.format.FileRole;
import hearthcast.publisher.read.Locator.Found;
import hearthcast.publisher.read.PackageFiles.Content;
import hearthcast.publisher.read.Reference.Kind;
import hearthcast.publisher.read.Rendition.Passage;
import hearthcast.publisher.read.Rendition.Segment;
import hearthcast.publisher.read.Representation.Address;
import hearthcast.publisher.read.Representation.Slot;
import hearthcast.publisher.read.SegmentIndexBox.Index;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;

/**
 * Reads an on-demand MPD. If one of its URLs would not lead a player to the gateway, every representation is given
 * addressing of its own, with URLs that do.
 */
public final class DashPackage {
    /** So little of a last segment may lie within its period, and its lack not be worth a notice. */
    private static final int ROUNDING_MS = 500;

    /** Sound is cut between its frames, and so misses a period's bounds by less than this. */
    public static final int SLIVER_MS = 100;

    private final PackageFiles files;
    private final Mpd mpd;
    private final List<String> notices = new ArrayList<>();
    private final List<Reference> others = new ArrayList<>();

    private final Map<Representation, Slot> firstSlots = new HashMap<>();

    private final Set<Segment> spares = new HashSet<>();

    /** Where the periods begin in each file that holds a whole representation. */
    private final Map<String, Set<Long>> offsets = new HashMap<>();

    /** Those of them that periods divide between them, once one has listed its part. */
    private final Set<String> begun = new HashSet<>();

    private boolean renamed;
    private int segments;
    private long endMs;

    private DashPackage(PackageFiles files, Reference top, Content content) {
        this.files = files;
        this.mpd = new Mpd(
                top.path(),
                content.bytes(),
                files.locator(top, content),
                new MpdLinks(files, top.path(), notices::add));
    }

    static Presentation read(PackageFiles files, Reference top, Content content) {
        return new DashPackage(files, top, content).read();
    }

    private Presentation read() {
        Map<String, Rendition> renditions = new LinkedHashMap<>();
        Map<String, List<Reference>> listings = new HashMap<>();
        mpd.representations().stream()
                .filter(Representation::isOneFile)
                .forEach(one -> offsets.computeIfAbsent(fileOf(one), _ -> new HashSet<>())
                        .add(one.millisInPeriod(0)));
        for (Representation one : mpd.representations()) {
            List<Segment> listed = one.isOneFile() ? ofFile(one) : ofSlots(one);
            Rendition rendition = renditions.computeIfAbsent(
                    one.key(),
                    _ -> new Rendition(new ArrayList<>(), one.grade(), one.role(), new ArrayList<>(), spares));
            rendition.segments().addAll(listed);
            Address address = one.initialization();
            Reference initialization =
                    address == null ? null : reference(one, address, Kind.ASSET).as(FileRole.INITIALIZATION);
            List<Reference> beside = Stream.concat(
                            Stream.ofNullable(initialization),
                            one.sideFiles().stream().map(side -> reference(one, side, Kind.ASSET)))
                    .toList();
            others.addAll(beside);
            rendition.passages().add(passage(one, initialization, listed));
            Stream.concat(listed.stream().flatMap(segment -> Stream.ofNullable(segment.reference())), beside.stream())
                    .forEach(listings.computeIfAbsent(one.key(), _ -> new ArrayList<>())::add);
            renamed |= one.impliesFile();
            renamed |= one.levels().stream()
                    .anyMatch(level -> Xml.children(level, "BaseURL").size() > 1);
        }
        renditions.values().forEach(one -> dropRepeats(one.segments()));
        mpd.notice().ifPresent(notices::add);
        if (dropHints(mpd.root())) {
            notices.add(mpd.path()
                    + " loses its index and bitstreamSwitching attributes, whose files playing does not need.");
        }
        if (renamed) {
            readdress();
        }
        boolean isEnded =
                !mpd.isDynamic() || (!mpd.promisesUpdates() && mpd.root().hasAttribute("mediaPresentationDuration"));
        if (!isEnded && segments > 0) {
            notices.add(mpd.path() + " is dynamic. It is published as it stands; --live would follow it.");
            Mpd.makeStatic(mpd.root(), endMs); // It would age until players found nothing in it.
        }
        return new Presentation(
                Map.of(mpd.path(), Xml.text(mpd.root())),
                List.copyOf(renditions.values()),
                others,
                notices,
                listings,
                isEnded);
    }

    /** Removes the attributes that name files which are not published, and tells whether there were any. */
    private static boolean dropHints(Element element) {
        boolean any = false;
        if (Xml.name(element).equals("SegmentTemplate") || Xml.name(element).equals("SegmentURL")) {
            any = element.hasAttribute("index") || element.hasAttribute("bitstreamSwitching");
            if (element.hasAttribute("index")) {
                element.removeAttribute("indexRange");
            }
            List.of("index", "bitstreamSwitching").forEach(element::removeAttribute);
        }
        for (Element child : Xml.children(element)) {
            any |= dropHints(child);
        }
        return any;
    }

    /** A representation that is one file has all that comes before its segments, and so its index, as its initialisation. */
    private Passage passage(Representation one, @Nullable Reference initialization, List<Segment> listed) {
        Reference file = one.isOneFile() ? reference(one, one.file(), Kind.SEGMENT) : null;
        Mpd.Period period = one.period();
        return new Passage(
                file != null && (initialization == null || initialization.path().equals(file.path()))
                        ? file
                        : initialization,
                listed,
                period.startMs(),
                period.durationMs() == Mpd.UNKNOWN ? StatedStretch.UNKNOWN : period.startMs() + period.durationMs(),
                -one.millisInPeriod(0),
                0);
    }

    private List<Segment> ofFile(Representation one) {
        if (one.file().uri().isEmpty()) {
            throw one.bad("it has no SegmentTemplate, SegmentList or BaseURL");
        }
        long startMs = one.period().startMs();
        Address range = one.index();
        Index index = range == null ? null : SegmentIndexBox.index(files, reference(one, range, Kind.SEGMENT), startMs);
        int durationMs = Math.clamp(one.period().durationMs(), 0, Integer.MAX_VALUE);
        List<Segment> all = index != null && !index.segments().isEmpty()
                ? index.segments()
                : List.of(new Segment(reference(one, one.file(), Kind.SEGMENT), startMs, durationMs, false));
        if (!isDivided(one)) {
            return all;
        }
        List<Segment> within = index == null ? List.of() : inPeriod(one, index);
        boolean isElsewhere =
                !begun.add(fileOf(one)) && index != null && !index.segments().isEmpty();
        return !within.isEmpty() || isElsewhere ? within : all;
    }

    private boolean isDivided(Representation one) {
        return offsets.getOrDefault(fileOf(one), Set.of()).size() > 1;
    }

    private static String fileOf(Representation one) {
        return one.key() + " " + Uris.path(one.file().uri());
    }

    /** Those that reach into it by more than a sliver, and little ones at its bounds, such as the tail of the sound. */
    private static List<Segment> inPeriod(Representation one, Index index) {
        long periodMs = one.period().durationMs() == Mpd.UNKNOWN
                ? Long.MAX_VALUE
                : one.period().durationMs();
        List<Segment> within = new ArrayList<>();
        double time = (double) index.time();
        for (int i = 0; i < index.segments().size(); i++) {
            Segment segment = index.segments().get(i);
            long fromMs = one.millisInPeriod(0) + Math.round(time * 1000 / (double) index.timescale());
            long overlapMs = Math.min(periodMs, fromMs + segment.durationMs()) - Math.max(0, fromMs);
            if (overlapMs >= (segment.durationMs() < ROUNDING_MS ? -SLIVER_MS : SLIVER_MS)) {
                within.add(segment);
            }
            time += (double) index.durations().get(i);
        }
        return within;
    }

    /** Where only arithmetic gives the count, packagers write a segment more or fewer, and players ask for either. */
    private List<Segment> ofSlots(Representation one) {
        long durationMs = one.period().durationMs();
        if (one.isOpenEnded() && durationMs == Mpd.UNKNOWN) {
            throw one.bad("the manifest does not say how long it is" + (mpd.isDynamic() ? "; use --live" : ""));
        }
        List<Slot> slots = one.slots(Integer.MIN_VALUE, Math.max(0, durationMs));
        if (one.isOpenEnded() && slots.size() > 1) {
            slots = one.slots(
                    Integer.MIN_VALUE, one.millisInPeriod(slots.getLast().end()) + 1);
        }
        segments += slots.size();
        if (segments > Representation.MAX_SEGMENTS) {
            throw new BadInput(mpd.path() + " has more than " + Representation.MAX_SEGMENTS + " segments");
        }
        slots.stream().limit(1).forEach(slot -> firstSlots.put(one, slot));
        boolean fetched = slots.stream()
                .limit(1)
                .anyMatch(slot -> locate(one, one.address(slot), Kind.SEGMENT).url() != null);
        String template = fetched && one.template() != null ? servedTemplate(one) : "";
        List<Segment> listed = new ArrayList<>();
        for (Slot slot : slots) {
            Address address = one.address(slot);
            Found found = locate(one, address, Kind.SEGMENT);
            if (!template.isEmpty()) {
                String uri = one.fill(template, slot.number(), slot.time());
                String path = Locator.resolve(mpd.path(), Uris.decode(uri));
                found = new Found(Objects.requireNonNull(path), found.url(), uri);
                files.names().onTemplated(Objects.requireNonNull(found.url()), path);
            }
            long startMs = one.millisInPeriod(slot.time());
            long untilMs = one.millisInPeriod(slot.end());
            endMs = Math.max(endMs, one.period().startMs() + untilMs);
            Reference file = one.reference(found, address, Kind.SEGMENT);
            listed.add(new Segment(
                    file,
                    one.period().startMs() + startMs,
                    Math.clamp(untilMs - startMs, 0, Integer.MAX_VALUE),
                    one.isOpenEnded()
                            && untilMs > durationMs
                            && !listed.isEmpty()
                            && (durationMs - startMs <= ROUNDING_MS || isAbsent(file, durationMs - startMs))));
            if (listed.getLast().optional() && startMs >= durationMs) {
                spares.add(listed.getLast());
            }
        }
        return listed;
    }

    /** ffmpeg writes no last segment where the sound ends early or key frames are far apart, which looks like a lost one. */
    private boolean isAbsent(Reference last, long playedMs) {
        try {
            files.stat(last);
            return false;
        } catch (BadInput e) {
            if (!PackageFiles.isMissing(e) && !PackageFiles.isDenial(e)) {
                return false;
            }
            notices.add("%s. It is published without that last segment, so up to %d ms may be missing at the end."
                    .formatted(e.getMessage(), playedMs));
            return true;
        }
    }

    /** A made-up name has to keep the template's identifiers, and so has one whose number is only in its query. */
    private String servedTemplate(Representation one) {
        String served = one.renamedTemplate(
                uri -> locate(one, new Address(uri, ""), Kind.SEGMENT).uri());
        if (Representation.varies(served) || !Representation.varies(one.template())) {
            return served;
        }
        String varying = Stream.of("$Number", "$Time")
                .filter(Objects.requireNonNull(one.template())::contains)
                .collect(Collectors.joining("$-", "-", "$"));
        return one.renamedTemplate(uri -> Locator.uriOf(
                        mpd.path(),
                        files.names()
                                .template(Objects.requireNonNull(locate(one, new Address(uri, ""), Kind.SEGMENT)
                                        .url()))))
                .replaceFirst("[0-9]+(?=(\\.\\w+)?$)", "$0" + Matcher.quoteReplacement(varying));
    }

    private boolean isLocal(Representation one) {
        Slot first = firstSlots.get(one);
        return first != null && locate(one, one.address(first), Kind.SEGMENT).url() == null;
    }

    /** It may be a URI, or a file's name as it stands. Only a file that exists can tell, and a template names none. */
    private String localTemplate(Representation one) {
        Slot first = Objects.requireNonNull(firstSlots.get(one));
        String path = locate(one, one.address(first), Kind.SEGMENT).path();
        return Stream.<UnaryOperator<String>>of(
                        uri -> locate(one, new Address(uri, ""), Kind.SEGMENT).uri(),
                        Uris::encodePath,
                        name -> Uris.encodePath(name.replace('\\', '/')))
                .map(one::renamedTemplate)
                .filter(template -> path.equals(Locator.resolve(
                        mpd.path(), Uris.decode(Uris.path(one.fill(template, first.number(), first.time()))))))
                .findFirst()
                .orElseThrow(() ->
                        one.bad("its template would not lead players to " + path + "; give it as a relative URL"));
    }

    /**
     * A track has each segment once, however many periods list it or its whole file. What one period lists as a spare after its
     * end may be the next one's own.
     */
    private static void dropRepeats(List<Segment> listed) {
        Set<String> needed = new HashSet<>();
        Set<String> files = new HashSet<>();
        List<Segment> kept = new ArrayList<>();
        for (Segment segment : listed) {
            Reference file = Objects.requireNonNull(segment.reference());
            if (segment.optional() || ((files.add(file.path()) || !file.isWhole()) && needed.add(bytesOf(segment)))) {
                kept.add(segment);
            }
        }
        kept.removeIf(segment -> segment.optional() && needed.contains(bytesOf(segment)));
        listed.clear();
        listed.addAll(kept);
    }

    private static String bytesOf(Segment segment) {
        Reference file = Objects.requireNonNull(segment.reference());
        return file.offset() + " " + file.path();
    }

    private Reference reference(Representation one, Address address, Kind kind) {
        return one.reference(locate(one, address, kind), address, kind);
    }

    private Found locate(Representation one, Address address, Kind kind) {
        Found found = one.locate(address, kind);
        renamed |= !found.uri().equals(address.uri());
        return found;
    }

    private void readdress() {
        Map<Representation, List<Element>> own = new HashMap<>();
        mpd.representations().forEach(one -> own.put(one, ownAddressing(one)));
        for (Representation one : mpd.representations()) {
            for (Element level : one.levels()) {
                Representation.removeAddressing(level);
                Xml.remove(level, "BaseURL");
            }
        }
        own.forEach((one, elements) -> elements.forEach(one.element()::appendChild));
    }

    private List<Element> ownAddressing(Representation one) {
        List<Element> own = new ArrayList<>();
        if (one.isOneFile()) {
            own.add(Xml.add(one.element(), "BaseURL"));
            own.getFirst().setTextContent(locate(one, one.file(), Kind.SEGMENT).uri());
        }
        if (!one.hasAddressing()) {
            return own;
        }
        Element merged = one.mergedAddressing();
        own.add(merged);
        Address initialization = one.initialization();
        if (one.template() != null) {
            merged.setAttribute("media", isLocal(one) ? localTemplate(one) : servedTemplate(one));
        }
        if (merged.hasAttribute("initialization") && initialization != null) {
            merged.setAttribute(
                    "initialization",
                    locate(one, initialization, Kind.ASSET).uri().replace("$", "$$"));
        }
        for (Element child :
                Xml.children(merged, "SegmentURL", "Initialization", "RepresentationIndex", "BitstreamSwitching")) {
            boolean media = Xml.name(child).equals("SegmentURL");
            String url = media ? "media" : "sourceURL";
            if (child.hasAttribute(url) || !one.isOneFile()) {
                Address address = one.address(child, url, media ? "mediaRange" : "range");
                child.setAttribute(url, locate(one, address, Kind.SEGMENT).uri());
            }
        }
        return own;
    }
}
