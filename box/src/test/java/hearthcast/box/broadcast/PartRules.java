package hearthcast.box.broadcast;

import hearthcast.box.broadcast.Incident.How;
import hearthcast.box.broadcast.Incident.Kind;
import hearthcast.box.broadcast.SeenListing.Entry;
import hearthcast.box.broadcast.SeenListing.Part;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** One rendition's parts as one player sees them: they keep to their target, are their segment's bytes, and come in time. */
final class PartRules {
    /** Three target durations, for which the specification has a part stay after it has left the playlist. */
    static final int STAY_MS = 3 * Story.SEGMENT_MS;

    private static final int WARM_UP_MS = 16_000;
    private static final int MOST_BEHIND_MS = 1500;
    private static final int MOST_TIMES_BEHIND = 3;

    private final Staging stage;
    private final String name;
    private final Map<String, Long> segments = new HashMap<>();

    /** By the number of their segment, without initialisations. */
    private final Map<Long, List<String>> bodies = new HashMap<>();

    private String target;
    private int timesBehind;

    PartRules(Staging stage, String name) {
        this.stage = stage;
        this.name = name;
    }

    void onListing(SeenListing listing) {
        if (target != null && listing.partTarget() != null && !target.equals(listing.partTarget())) {
            stage.breach("part-target-changed", name + " from " + target + " to " + listing.partTarget());
        }
        target = listing.partTarget() == null ? target : listing.partTarget();
        for (Part part : listing.parts()) {
            if (listing.partTarget() == null || part.seconds() > Double.parseDouble(listing.partTarget())) {
                stage.breach("part-exceeds-target", part.toString());
            }
            Long before = segments.put(part.uri(), part.segment());
            if (before != null && before != part.segment()) {
                stage.breach("part-changed-segment", part + " was under " + before);
            }
        }
    }

    void onPart(Part part, String body) {
        String map = ShotBytes.leadingMap(body);
        String media = body.substring(map.length());
        Shot shot = stage.shots().namedIn(media);
        if (shot != null && !map.isEmpty() && !map.equals(shot.map)) {
            stage.breach("wrong-part-map", part + " of " + shot + " brought " + Shots.legible(map));
        }
        bodies.computeIfAbsent(part.segment(), _ -> new ArrayList<>()).add(media);
    }

    void onSegment(Entry entry, String body) {
        Shot whole =
                stage.shots().namedIn(body.substring(ShotBytes.leadingMap(body).length()));
        for (String part : bodies.getOrDefault(entry.number(), List.of())) {
            Shot shot = stage.shots().namedIn(part);
            // An automatic stream's segment may be of another rung than its parts.
            boolean isOwn = StagedPlayer.isAuto(name)
                    ? shot == null || whole == null || (shot.moment == whole.moment && shot.bytes.contains(part))
                    : body.contains(part);
            if (!isOwn) {
                stage.breach("part-of-other-segment", entry + " had " + Shots.legible(part));
            }
        }
    }

    /** Where nothing goes wrong, a player is offered what the encoder has just made. {@code endMs} is that of the last segment. */
    void requireEdge(SeenListing listing, long endMs) {
        Story story = stage.story();
        long behindMs = stage.nowMs() - endMs - (long) listing.openParts().size() * Shot.PART_MS;
        if (endMs >= 0
                && behindMs > MOST_BEHIND_MS
                && stage.nowMs()
                        > story.all(Kind.START).findFirst().orElseThrow().atMs() + WARM_UP_MS
                && stage.nowMs() < story.endMs()
                && isUneventful(story)
                && ++timesBehind > MOST_TIMES_BEHIND) {
            stage.breach("parts-come-late", name + " is " + behindMs + " ms behind the encoder");
        }
    }

    private boolean isUneventful(Story story) {
        return story.incidents().stream()
                                .filter(one -> one.kind() != Kind.JOIN && one.atMs() <= stage.nowMs())
                                .count()
                        == 1
                && story.all(Kind.START).noneMatch(start -> start.is(How.SPARE) && story.has(Trait.SPARE_LAG))
                && story.of(Trait.MAPS) != 2
                && Stream.of(Trait.ADS, Trait.CUES, Trait.GAPS, Trait.LOST, Trait.LOST_PARTS)
                        .noneMatch(story::has);
    }
}
