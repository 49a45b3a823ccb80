package hearthcast.server.publish;

import hearthcast.BadInput;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a package's manifests say of its encryption. A package that is encrypted anew keeps every size, so only they show
 * that its segments no longer go with the manifests that were read. Keys that are copied are compared as files.
 */
final class NamedKeys {
    private static final Pattern KEY =
            Pattern.compile("(?:default_KID=\"|\\bIV=)[^\",\\s]+|#EXT-X-KEY:.*URI=\"[A-Za-z]+:.*");

    private final PackageFiles source;
    private final Set<String> first;

    NamedKeys(PackageFiles source, List<Presentation> read) {
        this.source = source;
        // A window that still slides loses keys as it goes.
        first = in(read.stream().filter(Presentation::isEnded));
    }

    /**
     * A URL that is other at every reading belongs to a session, and says nothing. Nor does a new one for AES-128 while the
     * segments begin as they did, since another key would change their very first bytes.
     */
    boolean haveChanged(boolean isWorthARequest, boolean beginAsTheyDid) {
        if (!isWorthARequest && !source.access().hosts().isEmpty()) {
            return false;
        }
        try {
            Set<String> second = readAgain();
            boolean isSeenSame = isWorthARequest && beginAsTheyDid;
            return first.stream()
                            .anyMatch(key -> !second.contains(key) && !(isSeenSame && key.contains("METHOD=AES-128")))
                    && second.equals(readAgain());
        } catch (BadInput | UncheckedIOException _) {
            return false; // A manifest's URL may work only once.
        }
    }

    private Set<String> readAgain() {
        return first.isEmpty() ? first : in(source.tops().stream().map(top -> Presentation.read(source, top)));
    }

    private static Set<String> in(Stream<Presentation> read) {
        return read.flatMap(one -> one.texts().values().stream())
                .flatMap(text -> KEY.matcher(text).results())
                .map(MatchResult::group)
                .collect(Collectors.toSet());
    }
}
