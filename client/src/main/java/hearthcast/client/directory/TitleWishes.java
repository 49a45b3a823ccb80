package hearthcast.client.directory;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The titles that a home has yet to ask for. A wish ends as true once a server has answered it. Thread-safe. */
final class TitleWishes {
    /** About as many as rationed polls can carry while a look-up waits. */
    private static final int MOST_NAMES = 384;

    private final SequencedMap<String, CompletableFuture<Boolean>> names = new LinkedHashMap<>();
    private final SequencedMap<Integer, CompletableFuture<Boolean>> ids = new LinkedHashMap<>();

    /** As many as one poll can carry. */
    static final class Batch {
        private final Map<String, CompletableFuture<Boolean>> names;
        private final Map<Integer, CompletableFuture<Boolean>> ids;
        private volatile boolean isAnswered;
        private volatile boolean isSure;
        private volatile boolean hasFoundAny;

        private Batch(Map<String, CompletableFuture<Boolean>> names, Map<Integer, CompletableFuture<Boolean>> ids) {
            this.names = names;
            this.ids = ids;
        }

        ExcerptQuery query() {
            return ExcerptQuery.of(names.keySet(), ids.keySet());
        }

        boolean hasFoundAny() {
            return hasFoundAny;
        }

        /** A server that is behind the home, or has not heard control lately, may lack a title that exists. */
        void onReply(Excerpt now, long serversVersion, boolean mayBeOld) {
            if (serversVersion >= now.version() || now.isWhole()) {
                isAnswered = true;
                if (!mayBeOld) {
                    isSure = true;
                }
            }
            names.forEach((name, wish) -> endIf(now.hasAllOf(name), wish));
            ids.forEach((id, wish) -> endIf(now.catalog().title(id) != null, wish));
        }

        /** Ends the rest, once no further server is to be heard. */
        void end() {
            Stream.concat(names.values().stream(), ids.values().stream()).forEach(wish -> wish.complete(isSure));
        }

        boolean isAnswered() {
            return isAnswered;
        }

        private void endIf(boolean isFound, CompletableFuture<Boolean> wish) {
            if (isFound) {
                hasFoundAny = true;
                wish.complete(true);
            }
        }
    }

    /** No title has the empty name, which therefore stands in for any that is too long to be one's. */
    synchronized CompletableFuture<Boolean> forName(String name) {
        if (names.size() >= MOST_NAMES) {
            names.pollFirstEntry().getValue().complete(false);
        }
        return names.computeIfAbsent(ExcerptQuery.mayBeName(name) ? name : "", _ -> new CompletableFuture<>());
    }

    synchronized CompletableFuture<Boolean> forId(int id) {
        return ids.computeIfAbsent(id, _ -> new CompletableFuture<>());
    }

    synchronized boolean isEmpty() {
        return names.isEmpty() && ids.isEmpty();
    }

    synchronized Batch take() {
        return new Batch(
                take(names, ExcerptQuery.thoseThatFit(names.keySet()).size()), take(ids, ExcerptQuery.MOST_IDS));
    }

    private static <K, V> Map<K, V> take(SequencedMap<K, V> from, int most) {
        Map<K, V> taken = new LinkedHashMap<>();
        while (taken.size() < most && !from.isEmpty()) {
            Map.Entry<K, V> first = from.pollFirstEntry();
            taken.put(first.getKey(), first.getValue());
        }
        return taken;
    }
}
