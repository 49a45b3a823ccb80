package hearthcast.box.gateway;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The segments that MPDs have lately named while they were still growing. A name outlasts its edition. Thread-safe. */
final class Announced {
    /** Two for each track that can have parts. */
    private static final int MOST = 256;

    private record Name(long programme, String file) {}

    private final SequencedMap<Name, PartName> firstParts = new LinkedHashMap<>();

    synchronized void add(long programme, String file, PartName first) {
        firstParts.putLast(new Name(programme, file), first);
        if (firstParts.size() > MOST) {
            firstParts.pollFirstEntry();
        }
    }

    synchronized boolean has(long programme, String file) {
        return firstParts.containsKey(new Name(programme, file));
    }

    synchronized boolean hasAny(long programme) {
        return firstParts.keySet().stream().anyMatch(name -> name.programme == programme);
    }

    synchronized boolean has(long programme, PartName first) {
        return firstParts.entrySet().stream()
                .anyMatch(one ->
                        one.getKey().programme == programme && one.getValue().equals(first));
    }
}
