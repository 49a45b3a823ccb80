package hearthcast.origin.source;

import hearthcast.origin.source.HttpSource.Refused;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.ConcurrentHashMap;

/** Places that hold the same files, such as an MPD's several BaseURLs. The one that last failed is asked last. Thread-safe. */
final class Mirrors {
    /** A live manifest may name new ones, with new tokens, in every update. */
    private static final int MOST = 4096;

    /** Likewise. Only the latest two are still added. */
    private static final int MOST_QUERIES = 16;

    /** A live segment is often not there yet, which is no reason to wait for a mirror that is down. */
    private static final long REST_MS = 30_000;

    /** One failure is an accident, and so many in a row show that a mirror is down. */
    private static final int FAILURES_WHEN_DOWN = 3;

    /**
     * How a mirror has answered.
     *
     * @param hasDelivered only then does its 404 say anything of what the others have
     * @param failures in a row, of which a 404 is none
     */
    private record Standing(boolean hasDelivered, int failures, long failedMs) {
        static final Standing UNTRIED = new Standing(false, 0, 0);

        boolean isDown() {
            return failures >= FAILURES_WHEN_DOWN && System.currentTimeMillis() - failedMs < REST_MS;
        }
    }

    interface Request<T> {
        T to(URI url) throws IOException;
    }

    /** Each group, by each of its members: the URLs of folders, or of single files. */
    private final SequencedMap<String, List<String>> groups = new LinkedHashMap<>();

    private final Map<String, Standing> standings = new ConcurrentHashMap<>();

    private final SequencedSet<String> ownQueries = new LinkedHashSet<>();

    synchronized void keepFromOthers(String query) {
        ownQueries.addLast(query);
        if (ownQueries.size() > MOST_QUERIES) {
            ownQueries.removeFirst();
        }
    }

    synchronized List<String> ownQueries() {
        return ownQueries.stream().sorted().toList();
    }

    synchronized void add(List<String> group) {
        group.forEach(member -> groups.putLast(member, group));
        while (groups.size() > MOST) {
            standings.remove(groups.pollFirstEntry().getKey());
        }
    }

    synchronized List<List<String>> all() {
        return groups.values().stream().distinct().toList();
    }

    /** If all fail, it throws what the likeliest did. A file is not missing while a mirror that may have it is failing. */
    <T> T first(URI url, Request<T> request) throws IOException {
        Map.Entry<String, List<String>> own = groupOf(url.toString());
        if (own.getValue().size() == 1) {
            return request.to(url);
        }
        String rest = url.toString().substring(own.getKey().length());
        Map<String, Standing> known = new HashMap<>();
        own.getValue().forEach(one -> known.put(one, standings.getOrDefault(one, Standing.UNTRIED)));
        IOException failure = null;
        boolean isLacked = false;
        for (String mirror : own.getValue().stream()
                .sorted(Comparator.comparingLong(one -> Objects.requireNonNull(known.get(one)).failedMs))
                .toList()) {
            Standing was = Objects.requireNonNull(known.get(mirror));
            if (isLacked && was.isDown()) {
                continue;
            }
            try {
                T answer = request.to(forItsSite(URI.create(mirror + rest), url));
                standings.put(mirror, new Standing(true, 0, was.failedMs));
                return answer;
            } catch (InterruptedIOException e) {
                throw e;
            } catch (IOException e) {
                if (isMissing(e)) {
                    isLacked |= was.hasDelivered;
                    standings.computeIfPresent(mirror, (_, now) -> new Standing(now.hasDelivered, 0, now.failedMs));
                } else {
                    standings.merge(
                            mirror,
                            new Standing(false, 1, System.currentTimeMillis()),
                            (now, one) -> new Standing(now.hasDelivered, now.failures + 1, one.failedMs));
                }
                boolean mayHaveIt = was.hasDelivered || !(isLacked || e instanceof Refused);
                if (failure == null || (isMissing(failure) && mayHaveIt)) {
                    failure = e;
                }
            }
        }
        throw Objects.requireNonNull(failure);
    }

    private synchronized URI forItsSite(URI mirrored, URI asked) {
        String url = mirrored.toString();
        return Urls.site(mirrored).equals(Urls.site(asked))
                ? mirrored
                : ownQueries.stream()
                        .filter(query -> url.endsWith("?" + query) || url.endsWith("&" + query))
                        .max(Comparator.comparingInt(String::length))
                        .map(query -> URI.create(url.substring(0, url.length() - query.length() - 1)))
                        .orElse(mirrored);
    }

    private synchronized Map.Entry<String, List<String>> groupOf(String url) {
        for (int end = url.length(); end > 0; end = url.lastIndexOf('/', end - 2) + 1) {
            List<String> group = groups.get(url.substring(0, end));
            if (group != null) {
                return Map.entry(url.substring(0, end), group);
            }
        }
        return Map.entry(url, List.of(url));
    }

    private static boolean isMissing(IOException e) {
        return e instanceof Refused refused && refused.isMissing();
    }
}
