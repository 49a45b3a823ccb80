package hearthcast.server.publish;

import hearthcast.BadInput;
import hearthcast.common.io.Crc;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a package's manifests say of its encryption. A package that is encrypted anew keeps every size, so only they show
 * that its segments no longer go with the manifests that were read. Keys that are copied are compared as files.
 */
final class NamedKeys {
    private static final Pattern KEY =
            Pattern.compile("(?:default_KID=\"|\\bIV=)[^\",\\s]+|#EXT-X-KEY:.*URI=\"[A-Za-z]+:.*");
    private static final Pattern URI = Pattern.compile("URI=\"https?:[^\"]*|\\?[^\"]*");
    private static final int SAMPLE_BYTES = 128 << 10;

    /** What is known of the files since their sizes were asked for, when the manifests named these keys. The best comes first. */
    enum Files {
        UNTOUCHED,
        /** The source gives no versions, and nothing else shows a change. */
        UNVERSIONED,
        /** That is as good for AES-128, where another key changes the very first bytes. */
        BEGIN_ALIKE,
        UNKNOWN
    }

    enum Verdict {
        SAME,
        /** They have new URLs, or other ads', and nothing shows that the files have changed. */
        EXCUSED,
        OTHER
    }

    /** @param spans the files, and the ranges of them, that are listed */
    private record Reading(Set<String> keys, Set<String> paths, Set<String> spans) {
        Set<String> keysWithoutUrls() {
            return keys.stream().map(NamedKeys::withoutUrl).collect(Collectors.toSet());
        }
    }

    /** A reading that lacks keys of an earlier one. */
    private record Change(Reading before, Reading after) {
        /** A stamp or a session's key is soon other again, and a key that the package was encrypted with is not. */
        boolean lasts(Reading later) {
            boolean isMoreThanUrls = after.spans.containsAll(before.spans)
                    && !after.keysWithoutUrls().containsAll(before.keysWithoutUrls());
            Function<Reading, Set<String>> named = isMoreThanUrls ? Reading::keysWithoutUrls : Reading::keys;
            return named.apply(later).containsAll(named.apply(after))
                    && !named.apply(later).containsAll(named.apply(before));
        }
    }

    // These change only until the edition has been made.
    private PackageFiles source;
    private Reading published;
    private @Nullable Change early;

    /** Checksums from the middle of each rendition. A file's beginning, and a film's, may be in the clear. */
    private Map<Reference, Integer> samples = Map.of();

    NamedKeys(PackageFiles source, List<Presentation> read) {
        this.source = source;
        published = of(ended(read));
    }

    boolean isEmpty() {
        return published.keys.isEmpty();
    }

    /** Notes what the fetched segments are now. A URL that has been sampled keeps its first checksum. */
    void sample(List<Presentation> read) {
        Map<Reference, Integer> earlier = samples;
        samples = ended(read).stream()
                .flatMap(one -> one.renditions().stream())
                .filter(one -> !one.isText() && !one.segments().isEmpty())
                .map(one -> one.segments().get((one.segments().size() - 1) / 2))
                .filter(segment -> !segment.optional())
                .flatMap(segment -> Stream.ofNullable(segment.reference()))
                .filter(file -> file.url() != null)
                .distinct()
                .collect(Collectors.toMap(
                        file -> file, file -> Objects.requireNonNullElseGet(earlier.get(file), () -> checksum(file))));
    }

    /**
     * Takes a reading that was made just after the files' sizes were asked for. It replaces the first only if it lists all of
     * the same bytes under other keys, so a slate or a half-written playlist never does.
     *
     * <p>If those keys then last, nothing tells whether the manifests were replaced before the segments or after them, and
     * {@link #compare} finds a change.
     */
    boolean adopt(PackageFiles again, List<Presentation> read) {
        Reading second = of(read);
        if (second.keys.containsAll(published.keys) || Collections.disjoint(second.paths, published.paths)) {
            return false;
        }
        early = new Change(published, second);
        Reading whole = of(ended(read));
        if (whole.keys.isEmpty() || !whole.spans.containsAll(published.spans)) {
            return false;
        }
        source = again;
        published = whole;
        sample(read);
        return true;
    }

    /** For when every segment has been read. */
    Verdict compare(Files files) {
        try {
            Reading now = isEmpty() ? published : readAgain();
            if (early != null && early.lasts(now) && early.lasts(readAfterATick())) {
                return Verdict.OTHER;
            }
            if (now.keys.containsAll(published.keys)) {
                return Verdict.SAME;
            }
            Set<String> others = now.keysWithoutUrls();
            boolean isFetched = !source.access().hosts().isEmpty();
            Predicate<String> isExcused = key -> isFetched
                    && files != Files.UNKNOWN
                    && (files != Files.BEGIN_ALIKE || key.contains("METHOD=AES-128"))
                    && (others.contains(withoutUrl(key)) || !now.paths.containsAll(published.paths));
            boolean areExcused = published.keys.stream().allMatch(isExcused.or(now.keys::contains));
            if ((!areExcused && new Change(published, now).lasts(readAgain()))
                    || samples.entrySet().stream().anyMatch(one -> checksum(one.getKey()) != one.getValue())) {
                return Verdict.OTHER;
            }
            return areExcused ? Verdict.EXCUSED : Verdict.SAME;
        } catch (BadInput | UncheckedIOException _) {
            return Verdict.SAME; // A manifest's URL may work only once.
        }
    }

    private int checksum(Reference file) {
        long length = file.isWhole() ? source.stat(file).size() : file.length();
        return Crc.of(source.read(file, file.offset(), (int) Math.min(length, SAMPLE_BYTES)));
    }

    /** Most stamps count in seconds. */
    private Reading readAfterATick() {
        try {
            Thread.sleep(Duration.ofSeconds(1));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        return readAgain();
    }

    /** A window that still slides loses keys as it goes. */
    private static List<Presentation> ended(List<Presentation> read) {
        return read.stream().filter(Presentation::isEnded).toList();
    }

    private Reading readAgain() {
        return of(source.tops().stream()
                .map(top -> Presentation.read(source, top))
                .toList());
    }

    /** A URL may hold a time, a session or a key's name, and its looks do not tell which. */
    private static String withoutUrl(String key) {
        return URI.matcher(key).replaceAll("");
    }

    private static Reading of(List<Presentation> read) {
        return new Reading(
                read.stream()
                        .flatMap(one -> one.texts().values().stream())
                        .flatMap(text -> KEY.matcher(text).results())
                        .map(MatchResult::group)
                        .collect(Collectors.toSet()),
                read.stream()
                        .flatMap(Presentation::references)
                        .map(Reference::path)
                        .collect(Collectors.toSet()),
                read.stream()
                        .flatMap(Presentation::references)
                        .map(one -> one.length() + "@" + one.offset() + " " + one.path())
                        .collect(Collectors.toSet()));
    }
}
