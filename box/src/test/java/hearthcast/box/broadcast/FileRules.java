package hearthcast.box.broadcast;

import hearthcast.box.broadcast.SeenListing.Entry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** A segment has the encoder's bytes, with its own map and key, and a URL gives the same bytes to everybody. */
final class FileRules {
    /** @param shot null if an MPD's bytes are those of several, or it is a gap or only a beginning */
    record Judged(Shot shot) {}

    /** What the publisher stores for a gap. */
    private static final String GAP = "\0";

    private final Staging stage;
    private final Map<String, String> bodies = new HashMap<>();
    private final Map<Entry, Judged> judged = new HashMap<>();

    FileRules(Staging stage) {
        this.stage = stage;
    }

    /** Null unless it has been fetched, with its map and key. */
    Judged known(Entry entry) {
        return judged.get(entry);
    }

    /** The gateway has said that there is no segment here. */
    void onGap(Entry entry) {
        requireOneBody(entry.uri(), GAP);
    }

    /**
     * @param labelled what the playlist says that it is, or null
     * @param beside gives a map or key, or null if that is refused
     */
    Judged judge(String rendition, Entry entry, Shot labelled, String body, Function<String, String> beside) {
        boolean isAuto = StagedPlayer.isAuto(rendition);
        String ownMap = isAuto ? ShotBytes.leadingMap(body) : "";
        String media = body.substring(ownMap.length());
        if (!isAuto) {
            requireOneBody(entry.uri() + entry.range(), body);
        }
        List<Shot> candidates = stage.shots().withBytes(media).stream()
                .filter(shot -> isAuto ? shot.rendition.startsWith("v") : shot.rendition.equals(rendition))
                .filter(shot -> shot.hasFile() && (labelled == null || isSameMoment(shot, labelled)))
                .toList();
        if (candidates.isEmpty()) {
            // What players had been given of a segment that was never finished is listed as one.
            if (labelled != null || !(media.equals(GAP) || stage.shots().isBeginning(media))) {
                stage.breach("wrong-bytes", entry + " gave " + Shots.legible(media));
            }
            return new Judged(null);
        }
        String map = !ownMap.isEmpty() ? ownMap : entry.map() == null ? "" : beside.apply(entry.map());
        String key = entry.key() == null ? "" : beside.apply(entry.key());
        if (map != null && candidates.stream().noneMatch(shot -> map.equals(shot.map == null ? "" : shot.map))) {
            stage.breach(isAuto ? "wrong-auto-map" : "wrong-map", candidates.getFirst() + " has " + Shots.legible(map));
        }
        Shot shot = candidates.getFirst();
        if (key != null
                && (!key.equals(shot.key == null ? "" : shot.key) || (shot.key != null && entry.iv() != shot.iv))) {
            stage.breach("wrong-key", entry + " was encrypted with the IV " + shot.iv + " and " + shot.keyFile);
        }
        Judged result = new Judged(labelled != null ? labelled : candidates.size() == 1 && isNamed(shot) ? shot : null);
        if (map != null && key != null) {
            judged.put(entry, result);
        }
        return result;
    }

    /** Whether no other can have its bytes. */
    static boolean isNamed(Shot shot) {
        return shot.key != null || shot.bytes.contains(shot.label);
    }

    private static boolean isSameMoment(Shot one, Shot other) {
        return one.moment == other.moment && one.encoder.equals(other.encoder);
    }

    private void requireOneBody(String url, String body) {
        String before = bodies.putIfAbsent(url, body);
        if (before != null && !before.equals(body)) {
            stage.breach("two-bodies", url + " gave '" + Shots.legible(before) + "' and '" + Shots.legible(body) + "'");
        }
    }
}
