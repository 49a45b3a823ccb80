package hearthcast.publisher.dash;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.client.index.MpdEvents;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.client.index.Uris;
import hearthcast.publisher.live.Joint;
import hearthcast.publisher.live.LiveBacklog;
import hearthcast.publisher.read.Ladder;
import hearthcast.publisher.read.Locator;
import hearthcast.publisher.read.Mpd;
import hearthcast.publisher.read.PublishedNames;
import hearthcast.publisher.read.Representation;
import hearthcast.publisher.read.Representation.Address;
import hearthcast.publisher.read.Representation.Slot;
import hearthcast.publisher.read.Xml;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;

/**
 * Puts the periods of an earlier programme's MPD before a later one's, on that one's timeline. Of the time that both have, the later
 * one's is kept from its last hole on. Both are as {@link PlayersMpd} writes them.
 */
public final class DashJoint {
    /** Two indexes' ages say this much less than their MPDs do, at most, of how much both have. */
    private static final long AGES_ERR_MS = 10_000;

    private final Joint joint;
    private final Mpd earlier;
    private final Mpd later;

    private DashJoint(Joint joint, Mpd earlier, Mpd later) {
        this.joint = joint;
        this.earlier = earlier;
        this.later = later;
    }

    /** The texts by path, of those MPDs that lack something which the earlier programme had. */
    public static Map<String, String> join(Joint joint) {
        Map<String, String> texts = new HashMap<>();
        joint.later.playlists().forEach((path, text) -> {
            String former = joint.earlier.playlists().getOrDefault(path, "");
            if (TitleIndex.isMpd(text) && TitleIndex.isMpd(former)) {
                texts.compute(path, (_, _) -> new DashJoint(joint, read(path, former), read(path, text)).join());
            }
        });
        return texts;
    }

    private static Mpd read(String path, String text) {
        return new Mpd(path, text.getBytes(UTF_8), new PublishedNames(path), null);
    }

    private @Nullable String join() {
        long shiftMs = shiftMs();
        long seamMs = seamMs(endMs(earlier) + shiftMs);
        List<Representation> first = firstPeriodAfter(seamMs);
        Element next = first.getFirst().period().element();
        int id = 1
                + later.byPeriod().keySet().stream()
                        .mapToInt(Integer::parseInt)
                        .max()
                        .orElseThrow();
        List<Element> kept = new ArrayList<>();
        for (List<Representation> period : earlier.byPeriod().values()) {
            Element element = period.getFirst().period().element();
            long startMs = period.getFirst().period().startMs() + shiftMs;
            String renamed = Integer.toString(id + kept.size());
            BiPredicate<Representation, Slot> isNeeded = (one, slot) ->
                    one.endMs(slot) + shiftMs > 0 && one.startMs(slot) + shiftMs < seamMs - Ladder.ALIGNMENT_MS;
            period.forEach(one -> keepFiles(one, isNeeded, renamed));
            if (cut(period, isNeeded, startMs, Math.max(0, startMs))) {
                rename(element, renamed);
                MpdEvents.endAt(element, seamMs - Math.max(0, startMs));
                kept.add(element);
            }
        }
        if (kept.isEmpty()) {
            return null;
        }
        long startMs = first.getFirst().period().startMs();
        cut(first, (one, slot) -> one.endMs(slot) > seamMs, startMs, Math.max(startMs, seamMs));
        Xml.children(later.root(), "Period").stream()
                .takeWhile(one -> !one.equals(next))
                .forEach(later.root()::removeChild);
        kept.forEach(one -> later.root().insertBefore(next.getOwnerDocument().importNode(one, true), next));
        return Xml.text(later.root());
    }

    /** From the earlier timeline to the later. An encoder's start time need not tell when its segments were made. */
    private long shiftMs() {
        String asItRan = joint.later.notes().get(TitleIndex.RUNNING_NOTE + later.path());
        long startMs = asItRan == null
                ? later.startMs()
                : Mpd.dateMs(asItRan.replaceFirst("(?s).*availabilityStartTime=\"([^\"]*)\".*", "$1"));
        long byDatesMs = earlier.startMs() - startMs;
        long byAgesMs = endMs(later) - joint.endsApartMs - endMs(earlier);
        boolean agree = byDatesMs <= byAgesMs + AGES_ERR_MS && byDatesMs >= byAgesMs - LiveBacklog.MOST_MS;
        return agree
                        || !Collections.disjoint(
                                contents(earlier, joint.earlier, byDatesMs), contents(later, joint.later, 0))
                ? byDatesMs
                : byAgesMs;
    }

    /** The time and the checksum of each segment of sound or pictures. */
    private static Set<List<Long>> contents(Mpd mpd, TitleIndex index, long shiftMs) {
        Set<List<Long>> contents = new HashSet<>();
        for (Representation one : mpd.paced()) {
            for (Slot slot : slotsOf(one)) {
                index.files()
                        .getOrDefault(nameOf(mpd, one.address(slot)), List.of())
                        .forEach(piece -> contents.add(List.of(one.startMs(slot) + shiftMs, piece.checksum())));
            }
        }
        return contents;
    }

    private static String nameOf(Mpd mpd, Address address) {
        return Objects.requireNonNull(Locator.resolve(mpd.path(), Uris.decode(address.uri())));
    }

    /** Where the later MPD's segments begin, or go on after the last hole that the earlier one can fill. */
    private long seamMs(long earlierEndsMs) {
        long seamMs = 0;
        Map<String, Long> reachedMs = new HashMap<>();
        long beginsMs = later.representations().getFirst().period().startMs();
        for (Representation one : later.timed()) {
            for (Slot slot : one.isPlayed() ? slotsOf(one) : List.<Slot>of()) {
                long afterMs = reachedMs.getOrDefault(one.key(), one.period().startMs());
                if (afterMs < earlierEndsMs && one.startMs(slot) - afterMs > one.durationMs(slot) / 2) {
                    seamMs = Math.max(seamMs, Math.min(one.startMs(slot), earlierEndsMs));
                }
                reachedMs.put(one.key(), one.endMs(slot));
            }
        }
        return Math.max(beginsMs, seamMs);
    }

    private List<Representation> firstPeriodAfter(long timeMs) {
        return later.byPeriod().values().stream()
                .filter(period -> endMs(period.stream()) > timeMs)
                .findFirst()
                .orElseThrow();
    }

    private void keepFiles(Representation one, BiPredicate<Representation, Slot> isNeeded, String id) {
        List<Slot> slots =
                slotsOf(one).stream().filter(slot -> isNeeded.test(one, slot)).toList();
        Stream.concat(
                        slots.stream().map(one::address),
                        Stream.ofNullable(slots.isEmpty() ? null : one.initialization()))
                .map(address -> nameOf(earlier, address))
                .forEach(name -> joint.keep(name, inPeriod(name, id)));
    }

    /** Leaves a period only these segments, and has it start later. Tells whether any is left. */
    private static boolean cut(
            List<Representation> period, BiPredicate<Representation, Slot> isKept, long startMs, long newStartMs) {
        Element element = period.getFirst().period().element();
        List<List<Slot>> slots = period.stream()
                .map(one -> slotsOf(one).stream()
                        .filter(slot -> isKept.test(one, slot))
                        .toList())
                .toList();
        element.setAttribute("start", Mpd.duration(newStartMs));
        MpdEvents.startLater(element, newStartMs - startMs);
        int at = 0;
        for (Element set : Xml.children(element, "AdaptationSet")) {
            for (Element representation : Xml.children(set, "Representation")) {
                Representation one = period.get(at);
                long offset = one.timeOffset()
                        + Math.round((double) (newStartMs - startMs) * (double) one.timescale() / 1000);
                if (!list(Xml.children(representation, "SegmentTemplate").getFirst(), offset, slots.get(at++))) {
                    set.removeChild(representation);
                }
            }
            if (Xml.children(set, "Representation").isEmpty()) {
                element.removeChild(set);
            }
        }
        return !Xml.children(element, "AdaptationSet").isEmpty();
    }

    private static boolean list(Element template, long offset, List<Slot> slots) {
        template.setAttribute("presentationTimeOffset", Long.toString(offset));
        Xml.remove(template, "SegmentTimeline");
        TimelineWriter timeline = new TimelineWriter(template);
        slots.forEach(slot -> timeline.add(slot.time(), slot.duration()));
        return !slots.isEmpty();
    }

    private static void rename(Element period, String id) {
        period.setAttribute("id", id);
        for (Element set : Xml.children(period, "AdaptationSet")) {
            LivePeriod.follow(set, null);
            for (Element representation : Xml.children(set, "Representation")) {
                Element template =
                        Xml.children(representation, "SegmentTemplate").getFirst();
                Stream.of("media", "initialization")
                        .filter(template::hasAttribute)
                        .forEach(name -> template.setAttribute(name, inPeriod(template.getAttribute(name), id)));
            }
        }
    }

    private static String inPeriod(String name, String id) {
        return name.replaceFirst(TrackLayout.LIVE_MPD_FOLDER + "[0-9]+/", TrackLayout.LIVE_MPD_FOLDER + id + "/");
    }

    private static List<Slot> slotsOf(Representation one) {
        return one.slots(Long.MIN_VALUE, 0);
    }

    private static long endMs(Mpd mpd) {
        return endMs(mpd.timed().stream());
    }

    private static long endMs(Stream<Representation> representations) {
        return representations
                .flatMapToLong(one -> slotsOf(one).stream().mapToLong(one::endMs))
                .max()
                .orElse(0);
    }
}
