package hearthcast.box.broadcast;

import hearthcast.box.broadcast.SeenListing.Entry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** One rendition as one player sees it: what was listed stays, each moment comes once and in order, and renditions keep in step. */
final class TimelineRules {
    private static final Pattern EDITION = Pattern.compile("[?&]hearthcast-edition=[0-9a-f-]+");

    private record Placed(Entry entry, Shot shot) {}

    private final Staging stage;
    private final Excuses excuses;
    private final String name;
    private final boolean isMpd;
    private final Map<String, TimelineRules> siblings;
    private final Map<Long, Entry> seen = new HashMap<>();
    private final NavigableMap<Long, Placed> byNumber = new TreeMap<>();
    private final Map<String, Placed> byMoment = new HashMap<>();

    /** @param siblings all of its player's, itself too */
    TimelineRules(Staging stage, Excuses excuses, String name, boolean isMpd, Map<String, TimelineRules> siblings) {
        this.stage = stage;
        this.excuses = excuses;
        this.name = name;
        this.isMpd = isMpd;
        this.siblings = siblings;
    }

    Stream<Shot> shots() {
        return byNumber.values().stream().map(Placed::shot);
    }

    /** When its last segment ends in the event, if nothing has been skipped. -1 if that is not known yet. */
    long endMs(SeenListing listing) {
        if (byNumber.isEmpty() || listing.entries().isEmpty()) {
            return -1;
        }
        Placed known = byNumber.lastEntry().getValue();
        long ahead = listing.edge() - known.entry.number();
        return (known.shot.moment + 1L) * Story.SEGMENT_MS + (isMpd ? ahead : ahead * Story.SEGMENT_MS);
    }

    /** @param before null at first */
    void onListing(SeenListing before, SeenListing listing, int firstEdition) {
        if (before != null && !before.entries().isEmpty()) {
            requireSequel(before, listing, firstEdition);
        }
        List<Entry> entries = listing.entries();
        for (int at = 0; at < entries.size(); at++) {
            Entry one = entries.get(at).withoutParts();
            if (at > 0 && one.number() <= entries.get(at - 1).number()) {
                stage.breach("timeline-overlaps", one.toString());
            }
            Entry old = seen.put(one.number(), one);
            if (old != null && !old.equals(one)) {
                requireUnchanged(old, one);
            }
            Shot labelled = one.equals(old) ? null : stage.shots().labelled(one.label());
            if (labelled != null) {
                place(one, labelled);
            }
        }
    }

    private void requireSequel(SeenListing before, SeenListing now, int firstEdition) {
        if (now.entries().isEmpty() || now.edge() < before.edge()) {
            stage.breach("edge-went-back", name + " from " + before.entries().getLast());
            return;
        }
        long first = before.entries().getFirst().number();
        long firstNow = now.entries().getFirst().number();
        String move = name + " from " + first + " to " + firstNow;
        if (firstNow < first && !isMpd) {
            stage.breach("start-went-back", move);
        } else if (firstNow > first
                && stage.story().has(Trait.EVENT)
                && !excuses.mayHaveLeapt(isMpd, firstNow - before.edge(), firstEdition)
                && !excuses.hasLostIndexOrPage()) {
            stage.breach("event-dropped-start", move);
        } else if (before.hasEnded() && (!now.hasEnded() || now.edge() > before.edge())) {
            stage.breach("went-on-after-end", name);
        }
    }

    private void requireUnchanged(Entry old, Entry now) {
        String change = old + " became " + now;
        if (!old.label().equals(now.label())) {
            stage.breach("reload-changed-segment", change);
        } else if (old.stretch() != now.stretch()) {
            stage.breach("reload-changed-discontinuity", change);
        } else if (old.isGap() != now.isGap()) {
            if (old.isGap() || !excuses.mayNeverCome(stage.shots().labelled(old.label()), "segment")) {
                stage.breach("reload-changed-gap", change);
            }
        } else if (!bare(old.uri()).equals(bare(now.uri())) || !old.range().equals(now.range())) {
            stage.breach("reload-changed-uri", change);
        }
    }

    private static String bare(String uri) {
        return EDITION.matcher(uri).replaceAll("");
    }

    /** A playlist's label or an MPD's bytes have shown what this entry is. */
    void place(Entry entry, Shot shot) {
        Placed own = new Placed(entry, shot);
        if (byNumber.putIfAbsent(entry.number(), own) != null) {
            return;
        }
        boolean isOwn = StagedPlayer.isAuto(name) ? shot.rendition.startsWith("v") : shot.rendition.equals(name);
        if (!isOwn) {
            stage.breach("other-rendition", name + " has " + shot);
        }
        var earlier = byNumber.lowerEntry(entry.number());
        var later = byNumber.higherEntry(entry.number());
        if (earlier != null) {
            requireOrder(earlier.getValue(), own);
        }
        if (later != null) {
            requireOrder(own, later.getValue());
        }
        byMoment.put(shot.encoder + shot.moment, own);
        for (TimelineRules other : siblings.values()) {
            Placed twin = other.byMoment.get(shot.encoder + shot.moment);
            if (other != this && twin != null) {
                requireInStep(own, twin);
            }
        }
    }

    private void requireOrder(Placed before, Placed after) {
        String pair = name + " has " + before.shot + " at " + before.entry.number() + ", then " + after.shot + " at "
                + after.entry.number();
        boolean isOneEncoder = before.shot.encoder.equals(after.shot.encoder);
        boolean isMarked = before.entry.stretch() != after.entry.stretch();
        long step = after.entry.number() - before.entry.number();
        if (after.shot.moment <= before.shot.moment) {
            if (isOneEncoder || !excuses.mayLagAtTakeover(isMpd)) {
                stage.breach(isOneEncoder ? "moment-repeated" : "moment-repeated-by-other-encoder", pair);
            }
        } else if (after.entry.stretch() < before.entry.stretch() && !isMpd) {
            stage.breach("discontinuity-went-back", pair);
        } else if (excuses.hidesRestart(before.shot, after.shot) || Excuses.areOneAd(before.shot, after.shot)) {
            return;
        } else if (!isMarked && (before.shot.run != after.shot.run || !isOneEncoder)) {
            stage.breach("restart-unmarked", pair);
        } else if (!isMarked && step == (isMpd ? Story.SEGMENT_MS : 1) && after.shot.moment > before.shot.moment + 1) {
            stage.breach("hole-unstated", pair);
        }
    }

    /** Only where the encoder's own renditions agree. */
    private void requireInStep(Placed own, Placed twin) {
        if (own.shot.number != twin.shot.number
                || own.shot.run != twin.shot.run
                || own.shot.breaks != twin.shot.breaks) {
            return;
        }
        boolean areRungs = own.shot.rendition.startsWith("v") && twin.shot.rendition.startsWith("v");
        if (own.entry.stretch() != twin.entry.stretch()) {
            stage.breach(
                    "discontinuities-apart",
                    own.shot + " has " + own.entry.stretch() + ", " + twin.shot + " " + twin.entry.stretch());
        } else if (own.entry.number() != twin.entry.number() && (isMpd || areRungs)) {
            stage.breach(
                    "numbers-apart",
                    own.shot + " is " + own.entry.number() + ", " + twin.shot + " " + twin.entry.number());
        }
    }
}
