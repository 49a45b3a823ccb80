package hearthcast.server.publish;

import hearthcast.BadInput;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * What a package's manifests say of its encryption. A package that is encrypted anew keeps every size, so only they show
 * that its segments no longer go with the manifests that were read. Keys that are copied are compared as files.
 */
final class NamedKeys {
    private static final Pattern KEY =
            Pattern.compile("(?:default_KID=\"|\\bIV=)[^\",\\s]+|#EXT-X-KEY:.*URI=\"[A-Za-z]+:.*");
    private static final Pattern URI = Pattern.compile("URI=\"https?:[^\"]*|\\?[^\"]*");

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

    private record Reading(Set<String> keys, Set<String> paths) {}

    private final PackageFiles source;
    private final Reading first;

    NamedKeys(PackageFiles source, List<Presentation> read) {
        this.source = source;
        // A window that still slides loses keys as it goes.
        first = of(read.stream().filter(Presentation::isEnded).toList());
    }

    boolean isEmpty() {
        return first.keys.isEmpty();
    }

    boolean areAllIn(List<Presentation> later) {
        return of(later).keys.containsAll(first.keys);
    }

    /** A URL that is other at every reading belongs to a session, and says nothing. */
    Verdict compare(Files files) {
        try {
            Reading second = first.keys.isEmpty() ? first : readAgain();
            if (second.keys.containsAll(first.keys)) {
                return Verdict.SAME;
            }
            Set<String> others = second.keys.stream().map(NamedKeys::withoutUrl).collect(Collectors.toSet());
            boolean isFetched = !source.access().hosts().isEmpty();
            Predicate<String> isExcused = key -> isFetched
                    && files != Files.UNKNOWN
                    && (files != Files.BEGIN_ALIKE || key.contains("METHOD=AES-128"))
                    && (others.contains(withoutUrl(key)) || !second.paths.containsAll(first.paths));
            if (first.keys.stream().allMatch(isExcused.or(second.keys::contains))) {
                return Verdict.EXCUSED;
            }
            return second.keys.equals(readAgain().keys) ? Verdict.OTHER : Verdict.SAME;
        } catch (BadInput | UncheckedIOException _) {
            return Verdict.SAME; // A manifest's URL may work only once.
        }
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
                        .collect(Collectors.toSet()));
    }
}
