package hearthcast.box.gateway;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** The segments that MPDs have lately named while they were still growing. Thread-safe. */
final class Announced {
    /** Two for each track that can have parts. */
    private static final int MOST = 256;

    private final SequencedSet<PartName> firstParts = new LinkedHashSet<>();

    synchronized void add(PartName first) {
        firstParts.addLast(first);
        if (firstParts.size() > MOST) {
            firstParts.removeFirst();
        }
    }

    synchronized boolean has(PartName first) {
        return firstParts.contains(first);
    }
}
