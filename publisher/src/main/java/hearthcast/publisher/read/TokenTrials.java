package hearthcast.publisher.read;

import hearthcast.origin.format.FileRole;
import hearthcast.origin.format.Format;
import hearthcast.origin.source.HttpSource;
import hearthcast.origin.source.HttpSource.Body;
import hearthcast.origin.source.HttpSource.Patience;
import hearthcast.origin.source.HttpSource.Refused;
import hearthcast.origin.source.SourceAccess;
import hearthcast.origin.source.SourceAccess.Header;
import hearthcast.origin.source.Urls;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asks a source whether a value is a credential, where neither its name nor its length says so. It is one if a stranger is
 * denied without it, and not with it; or gets the file only with it. An id that chooses the file looks the same, and so counts too.
 * Thread-safe.
 */
final class TokenTrials {
    private static final int MOST_VERDICTS = 4096;

    /** What a source may answer a stranger with, under status 200. */
    private static final Set<Format> MESSAGES = Set.of(Format.MARKUP, Format.JSON, Format.TEXT, Format.EMPTY);

    /**
     * A value that a file is fetched with.
     *
     * @param header the one that has it, or null if the URL's query does
     */
    record Suspect(String value, URI url, @Nullable Header header) {}

    private enum Outcome {
        SERVED,
        DENIED,
        UNSERVED
    }

    private final SourceAccess access;
    private final Patience patience;
    private final Map<String, Boolean> verdicts = new ConcurrentHashMap<>();

    TokenTrials(SourceAccess access, Patience patience) {
        this.access = access;
        this.patience = patience;
    }

    boolean isBy(Suspect suspect) {
        if (verdicts.size() > MOST_VERDICTS) {
            verdicts.clear();
        }
        Boolean known = verdicts.get(suspect.value);
        if (known != null) {
            return known;
        }
        try {
            boolean admits = switch (askAsStranger(suspect, false)) {
                case SERVED -> false;
                case DENIED -> askAsStranger(suspect, true) != Outcome.DENIED;
                case UNSERVED -> askAsStranger(suspect, true) == Outcome.SERVED;
            };
            verdicts.put(suspect.value, admits);
            return admits;
        } catch (IOException _) {
            return true; // Until the source can say.
        }
    }

    /** A signature may cover harmless parameters too, so the stranger has none that may be one: it would be longer. */
    private Outcome askAsStranger(Suspect suspect, boolean hasIt) throws IOException {
        Predicate<Map.Entry<String, String>> isKept = pair -> pair.getValue().equals(suspect.value)
                        || pair.getKey().equals(suspect.value)
                ? hasIt
                : !SourceTokens.isCredential(pair.getKey())
                        && (pair.getValue().length() <= suspect.value.length() || SourceTokens.isTime(pair.getValue()));
        String query = Stream.of(Objects.toString(suspect.url.getRawQuery(), "").split("&"))
                .filter(pair ->
                        WebFolder.parameters("?" + pair).entrySet().stream().anyMatch(isKept))
                .collect(Collectors.joining("&"));
        List<Header> headers = Stream.concat(
                        access.headers().stream().filter(SourceTokens::isPlain),
                        Stream.ofNullable(hasIt ? suspect.header : null))
                .toList();
        try {
            Format given = ask(headers, URI.create(Urls.shown(suspect.url) + (query.isEmpty() ? "" : "?" + query)));
            return MESSAGES.contains(given) && given != ask(access.headers(), suspect.url)
                    ? Outcome.UNSERVED
                    : Outcome.SERVED;
        } catch (Refused e) {
            return e.isDenial() ? Outcome.DENIED : Outcome.UNSERVED;
        } catch (IOException _) {
            ask(access.headers(), suspect.url); // If this is answered, a script only fails for lack of a parameter.
            return Outcome.UNSERVED;
        }
    }

    private Format ask(List<Header> headers, URI url) throws IOException {
        var caller = new SourceAccess(access.hosts(), headers, access.authorities(), new SourceAccess.Session());
        Body head = new HttpSource(caller, patience, true).once().head(url, FileRole.ANYTHING);
        return Format.of(head.bytes(), head.bytes().length == head.stat().size());
    }
}
