package hearthcast.server.publish;

import hearthcast.BadInput;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * What a package's manifests say of its encryption. A package that is encrypted anew keeps every size, so only they show
 * that its segments no longer go with the manifests that were read. Keys that are copied are compared as files.
 */
final class NamedKeys {
    private static final Pattern KEY =
            Pattern.compile("(?:default_KID=\"|\\bIV=)[^\",\\s]+|#EXT-X-KEY:.*URI=\"[A-Za-z]+:.*");
    private static final Pattern URI = Pattern.compile("URI=\"[^\"]*");

    /** A time, or what may sign one. */
    private static final Pattern STAMP = Pattern.compile("(?<=[?&])[^=&]*=[^&]{8,}|[0-9]{8,}");

    /** What is known of the files since their sizes were asked for, just after the manifests were read. The best comes first. */
    enum Files {
        UNTOUCHED,
        /** That is as good for AES-128, where another key changes the very first bytes. */
        BEGIN_ALIKE,
        UNKNOWN
    }

    private record Reading(Set<String> keys, Set<String> paths) {}

    private final PackageFiles source;
    private final Reading first;

    NamedKeys(PackageFiles source, List<Presentation> read) {
        this.source = source;
        // A window that still slides loses keys as it goes.
        first = of(read.stream().filter(Presentation::isEnded).toList());
    }

    /**
     * A URL that is other at every reading belongs to a session, and says nothing. Nor, while the files are the same, does a
     * fetched manifest with a new stamp in it, or with other ads.
     */
    boolean haveChanged(Files files) {
        if (first.keys.isEmpty()) {
            return false;
        }
        try {
            Reading second = readAgain();
            Set<String> unstamped =
                    second.keys.stream().map(NamedKeys::unstamped).collect(Collectors.toSet());
            boolean isFetched = !source.access().hosts().isEmpty();
            Predicate<String> isExcused = key -> isFetched
                    && (files == Files.UNTOUCHED || (files == Files.BEGIN_ALIKE && key.contains("METHOD=AES-128")))
                    && (unstamped.contains(unstamped(key)) || !second.paths.containsAll(first.paths));
            return first.keys.stream().anyMatch(key -> !second.keys.contains(key) && !isExcused.test(key))
                    && second.keys.equals(readAgain().keys);
        } catch (BadInput | UncheckedIOException _) {
            return false; // A manifest's URL may work only once.
        }
    }

    private Reading readAgain() {
        return of(source.tops().stream()
                .map(top -> Presentation.read(source, top))
                .toList());
    }

    private static String unstamped(String key) {
        return URI.matcher(key)
                .replaceAll(uri ->
                        Matcher.quoteReplacement(STAMP.matcher(uri.group()).replaceAll("")));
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
