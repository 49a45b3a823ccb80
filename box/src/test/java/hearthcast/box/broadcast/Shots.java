package hearthcast.box.broadcast;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** All that a story's encoders have begun. */
final class Shots {
    private static final Pattern LABEL = Pattern.compile("[ab]\\.(v[0-9]|au|su)\\.r[0-9]+\\.m[0-9]+");

    private final Map<String, Shot> byLabel = new HashMap<>();
    private final Map<String, List<Shot>> byBytes = new HashMap<>();

    void add(Shot shot) {
        byLabel.put(shot.label, shot);
        byBytes.computeIfAbsent(shot.bytes, _ -> new ArrayList<>()).add(shot);
    }

    /** Null if there is none. */
    Shot labelled(String label) {
        return byLabel.get(label);
    }

    /** Ads, empty subtitles and sound that is passed through are several. */
    List<Shot> withBytes(String bytes) {
        return byBytes.getOrDefault(bytes, List.of());
    }

    /** The one whose label is in these bytes, which may be only a part of it. Null if they have none. */
    Shot namedIn(String bytes) {
        Matcher label = LABEL.matcher(bytes);
        return label.find() ? byLabel.get(label.group()) : null;
    }

    /** Whether they are the first parts of some shot, and not all. */
    boolean isBeginning(String bytes) {
        return byLabel.values().stream()
                .anyMatch(shot -> !shot.parts.isEmpty() && shot.bytes.startsWith(bytes) && !shot.bytes.equals(bytes));
    }

    /** For a reader. */
    static String legible(String bytes) {
        return bytes.replaceAll("(?s)[^ -~]{3}.(moof|traf|tfhd|tfdt|trun|mdat)|[^ -~]+", " ")
                .replaceAll(" +", " ")
                .replaceAll("(.{120}).+", "$1...")
                .strip();
    }
}
