package hearthcast.box.gateway;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The segments that MPDs have lately named while they were still growing. Thread-safe. */
final class Announced {
    /** Two for each track that can have parts. */
    private static final int MOST = 256;

    private final SequencedMap<String, PartName> firstParts = new LinkedHashMap<>();

    synchronized void add(String path, PartName first) {
        firstParts.putLast(path, first);
        if (firstParts.size() > MOST) {
            firstParts.pollFirstEntry();
        }
    }

    synchronized boolean has(PartName first) {
        return firstParts.containsValue(first);
    }

    synchronized @Nullable PartName find(String path) {
        return firstParts.get(path);
    }
}
