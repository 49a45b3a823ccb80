package hearthcast.publisher.read;

import hearthcast.BadInput;
import hearthcast.origin.source.HttpSource.Refused;
import hearthcast.origin.source.Urls;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Fresh URLs for an on-demand package whose tokens expire before it has been read. The manifests are read again, and
 * each file takes the URL that now stands in its place in its own playlist or representation. Thread-safe.
 */
final class Renewal {
    /** A package may well lack files, and each is not worth reading all its manifests again. */
    private static final long FOR_MISSING_EVERY_NS = TimeUnit.SECONDS.toNanos(5);

    private final Map<Supplier<Presentation>, Map<String, List<Reference>>> firstRead = new LinkedHashMap<>();
    private final Map<URI, URI> renewed = new ConcurrentHashMap<>();
    private final ReentrantLock lock = new ReentrantLock();
    private @Nullable Long renewedNs;

    void add(Presentation read, Supplier<Presentation> again) {
        lock.lock();
        try {
            firstRead.put(again, read.listings());
        } finally {
            lock.unlock();
        }
    }

    URI current(URI url) {
        return renewed.getOrDefault(url, url);
    }

    /** Whether this thread is reading the manifests again, which it does only for their URLs. */
    boolean isReading() {
        return lock.isHeldByCurrentThread();
    }

    /** Whether the request that began at {@code askedNs} is worth making again. */
    boolean renew(Refused refusal, long askedNs) {
        if (isReading() || !refusal.mayHaveExpired()) {
            return false;
        }
        lock.lock();
        try {
            if (renewedNs != null && renewedNs - askedNs > 0) {
                return true;
            }
            if (firstRead.isEmpty()
                    || (renewedNs != null && refusal.isMissing() && askedNs - renewedNs < FOR_MISSING_EVERY_NS)) {
                return false;
            }
            firstRead.forEach((again, old) ->
                    again.get().listings().forEach((name, now) -> match(old.getOrDefault(name, List.of()), now)));
            renewedNs = System.nanoTime();
            return true;
        } catch (BadInput | UncheckedIOException _) {
            return false; // The refusal says more.
        } finally {
            lock.unlock();
        }
    }

    /** Pairs the files that only one URL of each listing has this mark of. */
    private void matchBy(Function<Reference, String> mark, List<Reference> old, List<Reference> now) {
        Map<String, Set<URI>> fresh = urlsBy(mark, now);
        urlsBy(mark, old).forEach((one, before) -> {
            Set<URI> after = fresh.getOrDefault(one, Set.of());
            if (before.size() == 1 && after.size() == 1) {
                renewed.put(before.iterator().next(), after.iterator().next());
            }
        });
    }

    private static Map<String, Set<URI>> urlsBy(Function<Reference, String> mark, List<Reference> files) {
        return files.stream()
                .filter(file -> file.url() != null)
                .collect(Collectors.groupingBy(
                        mark, Collectors.mapping(file -> Objects.requireNonNull(file.url()), Collectors.toSet())));
    }

    /**
     * A new session may have other ads, and then only names tell. Where every file has a new name, its name is what is
     * signed.
     */
    private void match(List<Reference> old, List<Reference> now) {
        if (old.size() != now.size()) {
            matchBy(Reference::sourceName, old, now);
            matchBy(file -> Urls.shown(Objects.requireNonNull(file.url())), old, now);
            return;
        }
        IntPredicate keepsName = i -> old.get(i).sourceName().equals(now.get(i).sourceName());
        boolean areNamesSigned = IntStream.range(0, old.size())
                .filter(i -> old.get(i).kind() == Reference.Kind.SEGMENT)
                .noneMatch(keepsName);
        for (int i = 0; i < old.size(); i++) {
            URI before = old.get(i).url();
            URI after = now.get(i).url();
            if (before != null && after != null && (areNamesSigned || keepsName.test(i))) {
                renewed.put(before, after);
            }
        }
    }
}
