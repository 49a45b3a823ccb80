package hearthcast.publisher.read;

import hearthcast.origin.source.Cookies.Cookie;
import hearthcast.origin.source.HttpSource.Patience;
import hearthcast.origin.source.SourceAccess;
import hearthcast.origin.source.Urls;
import java.net.URI;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a source has let its publisher in with so far, from which each reading gets its {@link SourceTokens}. Thread-safe. */
final class KnownTokens {
    private static final int MOST_KINDS_OF_URL = 16;
    private static final int MOST_COOKIES = 32;
    private static final int MOST_KEPT = 256;

    private final Input input;
    private final TokenTrials trials;

    /** By a manifest's path, a sample of the URLs that it lists. */
    private final SequencedMap<String, List<URI>> listed = new LinkedHashMap<>();

    /** An answer that replaces a cookie may repeat the one that was sent. */
    private final SequencedSet<Cookie> cookies = new LinkedHashSet<>();

    /** A cue stays in a live window, and its token may stay good, after the source has given another. */
    private final SequencedSet<String> repeated = new LinkedHashSet<>();

    KnownTokens(Input input, Patience patience) {
        this.input = input;
        this.trials = new TokenTrials(input.access(), patience);
    }

    /** A token that opens more than one file is in many URLs, so the first and last of each kind show it. */
    void onListed(String manifest, Stream<URI> urls) {
        SequencedMap<List<Object>, List<URI>> ends = new LinkedHashMap<>();
        urls.filter(url -> url.getRawQuery() != null || url.getRawPath().contains("="))
                .forEach(url -> ends.merge(
                        List.of(
                                Urls.site(url),
                                WebFolder.parameters(url.toString()).keySet()),
                        List.of(url),
                        (earlier, _) -> List.of(earlier.getFirst(), url)));
        List<URI> sample = ends.sequencedValues().reversed().stream()
                .limit(MOST_KINDS_OF_URL)
                .flatMap(List::stream)
                .toList();
        synchronized (this) {
            listed.putLast(manifest, sample);
            if (listed.size() > MOST_KEPT) {
                listed.pollFirstEntry();
            }
        }
    }

    /**
     * @param access with the cookies that the source has set
     * @param manifest the path of the one that is being read, or null for all
     * @param reached the URLs that the source has led to
     */
    synchronized SourceTokens tokens(SourceAccess access, @Nullable String manifest, Stream<URI> reached) {
        SourceTokens tokens = new SourceTokens(input, trials::isBy, repeated, this::onRepeated);
        Stream.concat(cookies.stream(), access.session().cookies().stream()).forEach(tokens::add);
        access.session().cookies().forEach(one -> keep(cookies, one, MOST_COOKIES));
        reached.forEach(tokens::add);
        listed.entrySet().stream()
                .filter(one -> manifest == null || manifest.equals(one.getKey()))
                .map(Map.Entry::getValue)
                .forEach(urls -> urls.forEach(tokens::add));
        return tokens;
    }

    /** Whether the source takes this value in the URL's query for a credential. */
    boolean admits(String value, URI url) {
        return trials.isBy(new TokenTrials.Suspect(value, url, null));
    }

    private synchronized void onRepeated(String spelling) {
        keep(repeated, spelling, MOST_KEPT);
    }

    private static <T> void keep(SequencedSet<T> newest, T one, int most) {
        newest.addLast(one);
        if (newest.size() > most) {
            newest.removeFirst();
        }
    }
}
