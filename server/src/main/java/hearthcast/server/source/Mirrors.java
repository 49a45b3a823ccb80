package hearthcast.server.source;

import hearthcast.server.source.HttpSource.Refused;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Places that hold the same files, such as an MPD's several BaseURLs. The one that last failed is asked last. Thread-safe. */
final class Mirrors {
    /** A live manifest may name new ones, with new tokens, in every update. */
    private static final int MOST = 4096;

    /** A live segment is often not there yet, which is no reason to wait for a mirror that was down a moment ago. */
    private static final long REST_MS = 30_000;

    interface Request<T> {
        T to(URI url) throws IOException;
    }

    /** Each group, by each of its members: the URLs of folders, or of single files. */
    private final SequencedMap<String, List<String>> groups = new LinkedHashMap<>();

    private final Map<String, Long> failedMs = new ConcurrentHashMap<>();

    synchronized void add(List<String> group) {
        group.forEach(member -> groups.putLast(member, group));
        while (groups.size() > MOST) {
            failedMs.remove(groups.pollFirstEntry().getKey());
        }
    }

    synchronized List<List<String>> all() {
        return groups.values().stream().distinct().toList();
    }

    /** If all fail, it throws what the likeliest did. */
    <T> T first(URI url, Request<T> request) throws IOException {
        Map.Entry<String, List<String>> own = groupOf(url.toString());
        String rest = url.toString().substring(own.getKey().length());
        Map<String, Long> failed = own.getValue().size() > 1 ? Map.copyOf(failedMs) : Map.of();
        IOException failure = null;
        for (String mirror : own.getValue().stream()
                .sorted(Comparator.comparingLong(one -> failed.getOrDefault(one, 0L)))
                .toList()) {
            if (isMissing(failure) && System.currentTimeMillis() - failed.getOrDefault(mirror, 0L) < REST_MS) {
                break;
            }
            try {
                return request.to(URI.create(mirror + rest));
            } catch (InterruptedIOException e) {
                throw e;
            } catch (IOException e) {
                failure = failure == null ? e : failure;
                if (own.getValue().size() > 1 && !isMissing(e)) {
                    failedMs.put(mirror, System.currentTimeMillis());
                }
            }
        }
        throw Objects.requireNonNull(failure);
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

    private static boolean isMissing(@Nullable IOException e) {
        return e instanceof Refused refused && refused.isMissing();
    }
}
