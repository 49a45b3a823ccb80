package hearthcast.server.publish;

import hearthcast.client.hls.Uris;
import java.net.URI;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tells which parts of a source's URLs may be the publisher's credentials. No standard marks them, so a token is known by
 * its name, by being too long and irregular for a word, or by standing in the queries with which the package is fetched.
 * In doubt it is one. A plain word there is one only if the source denies access without it.
 *
 * @param carried the values in those queries
 * @param folders the names of the folders from which the package is fetched
 * @param secrets the few texts that are surely tokens, and so count wherever they stand
 * @param words parameters that look harmless, of which only the source can tell
 */
record UrlTokens(Set<String> carried, Set<String> folders, List<String> secrets, List<Word> words) {
    /** @param isDemanded whether the source denies access without it, which may take requests to find out */
    record Word(String pair, BooleanSupplier isDemanded) {
        /** A shorter value, or a number, turns up by chance, and so counts only under its own name. */
        boolean isTelling() {
            return valueOf(pair).matches("(?=.*[A-Za-z]).{6,}");
        }

        boolean is(String text) {
            return (text.equals(pair) || (isTelling() && valueOf(text).equals(valueOf(pair))))
                    && isDemanded.getAsBoolean();
        }

        boolean isIn(String text) {
            return isTelling() && text.contains(valueOf(pair)) && isDemanded.getAsBoolean();
        }
    }

    /** Stands where one was. */
    private static final String HIDDEN = "hidden";

    /** It may stand in a document within the text, such as an ad's VAST, and so end with a CDATA section. */
    private static final Pattern QUERY = Pattern.compile("\\?.*?(?=[\\s\"'<>,#\\\\]|]](?:>|&gt;)|\\z)", Pattern.DOTALL);

    /** Unified Streaming puts each track and its rate after the film's name, as in {@code jam-session-video=400000}. */
    private static final String TRACK = "-(?:audio|video|text)\\w*=[0-9]{1,9}\\b";

    private static final Pattern NAMED = Pattern.compile("(?i)(?:token|signature|hmac|secret|credential|policy|passw"
            + "|session|expires|hdn(?:ts|tl|ea)|apikey|api_key|key-pair|(?<![a-z])(?:sig|exp|auth|acl|jwt))"
            + "(?!" + TRACK + ")(?:id|[_-]\\w{0,20})?=");
    private static final Pattern LONG_RUN = Pattern.compile("[A-Za-z0-9]{10,}");
    private static final Pattern BASE64_URL = Pattern.compile("[\\w-]{16,}");
    private static final Pattern WORD = Pattern.compile("[A-Z][a-z]+|[A-Z]+(?![a-z])|[a-z]+");

    /** Longer than any word or date, or a hash. */
    private static final Pattern NO_NAME =
            Pattern.compile(".{33,}|.*(?:[a-z]{21}|[0-9]{15}).*|(?=.*[a-fA-F])\\p{XDigit}+");

    private static final Pattern UUID = Pattern.compile("\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
    private static final Pattern NUMBER_OR_DATE = Pattern.compile("(?:[0-9.:+TZ-]|%3A|%2B)*");
    private static final Pattern TIME = Pattern.compile("[0-9]{10}");

    /** Sizes, rates, codecs and episodes, which packagers run together with words. */
    private static final Pattern FORMATS =
            Pattern.compile("[0-9]{3,4}(?:x[0-9]{3,4}|[pk])|[hHx]26[45]|[Ss][0-9]{1,2}[Ee][0-9]{1,3}");

    private static final Pattern ID = Pattern.compile("(?is)(?:k|key|content|asset|video)?[_-]?id=.*");

    /** A number, a word, or an id of the film or its key, is in many URLs of a package and opens nothing. */
    private static final Pattern HARMLESS = Pattern.compile(
            ID.pattern() + "|(?:[^=]*=)?(?:[0-9]{0,9}|[^=]{0,5}|(?=.{0,24}$)(?-i:[A-Za-z][a-z_-]+[0-9]{0,4}))");

    /** In a file's name, its value runs to a tilde or the extension. */
    private static final Pattern NAMED_VALUE = Pattern.compile(NAMED.pattern() + "[^~]*?(?=~|\\.\\w{1,5}$|$)");

    /**
     * @param entrances the URLs of the manifests
     * @param listed the URIs of the files that one of them lists
     */
    static UrlTokens of(List<String> entrances, List<String> listed) {
        List<String> all = Stream.concat(entrances.stream(), listed.stream()).toList();
        // A file's query may name an ad or a key, which a tag then names too. So there only a token's name counts.
        Stream<String> named = Stream.concat(
                        entrances.stream(),
                        listed.stream().filter(uri -> NAMED.matcher(uri).find()).limit(1))
                .flatMap(UrlTokens::pairs)
                .filter(pair -> NAMED.matcher(pair).find());
        Stream<String> irregular =
                entrances.stream().flatMap(UrlTokens::pairs).filter(pair -> looksRandom(valueOf(pair)));
        Stream<String> values = Stream.concat(named, irregular)
                .filter(pair -> !HARMLESS.matcher(pair).matches())
                .flatMap(pair -> Stream.of(valueOf(pair), Uris.decode(valueOf(pair))))
                .filter(value -> !NUMBER_OR_DATE.matcher(value).matches());
        Stream<String> steps = entrances.stream()
                .flatMap(UrlTokens::foldersOf)
                .filter(folder -> NAMED.matcher(folder).find() || looksRandom(folder))
                .map(folder -> "/" + folder + "/");
        return new UrlTokens(
                all.stream()
                        .flatMap(UrlTokens::pairs)
                        .filter(pair -> !HARMLESS.matcher(pair).matches())
                        .map(pair -> Uris.decode(valueOf(pair)))
                        .collect(Collectors.toSet()),
                all.stream().flatMap(UrlTokens::foldersOf).collect(Collectors.toSet()),
                Stream.concat(values, steps).distinct().toList(),
                List.of());
    }

    /** The same, with those parameters of these URLs that the source turns out to demand. */
    UrlTokens asking(Stream<URI> urls, BiPredicate<URI, String> demands) {
        Stream<Word> more = urls.flatMap(url -> pairs(url.toString())
                .filter(pair ->
                        HARMLESS.matcher(pair).matches() && !ID.matcher(pair).matches())
                .filter(pair -> !mayBeSignedApartFrom(pair, url.toString()))
                .map(pair -> new Word(Uris.decode(pair), () -> demands.test(url, pair))));
        return new UrlTokens(carried, folders, secrets, more.toList());
    }

    /** A signature covers every parameter, so all are demanded, and none opens anything without it. */
    private static boolean mayBeSignedApartFrom(String pair, String url) {
        return Stream.concat(foldersOf(url), pairs(url).filter(other -> !other.equals(pair)))
                .filter(other -> !ID.matcher(other).matches())
                .anyMatch(other -> NAMED.matcher(other).find() || looksRandom(other));
    }

    /** Whether a folder's name, or a query, may hold one. */
    boolean isIn(String text) {
        return isSurelyIn(text) || looksRandom(text) || !secretsIn(text).isEmpty();
    }

    /** Text of unknown meaning, without them in its URLs or anywhere else. */
    String scrub(String text) {
        return withoutSecrets(scrubQueries(text));
    }

    String scrubQueries(String text) {
        return QUERY.matcher(text).replaceAll(query -> Matcher.quoteReplacement(stripAsWritten(query.group())));
    }

    private String stripAsWritten(String query) {
        String plain = query.replace("&amp;", "&");
        return plain.replace("&", "&amp;").equals(query) ? strip(plain).replace("&", "&amp;") : strip(query);
    }

    /** A file's name without them. An irregular run stays, as packagers name files by their hashes. */
    String scrubName(String name) {
        return withoutSecrets(NAMED_VALUE.matcher(name).replaceAll(HIDDEN));
    }

    private String withoutSecrets(String text) {
        String left = text;
        for (String secret : secretsIn(text)) {
            left = left.replace(secret, secret.matches("/.*/") ? "/" + HIDDEN + "/" : HIDDEN);
        }
        return left;
    }

    private List<String> secretsIn(String text) {
        return Stream.concat(
                        secrets.stream().filter(text::contains),
                        words.stream().filter(word -> word.isIn(text)).map(word -> valueOf(word.pair)))
                .toList();
    }

    private static String valueOf(String pair) {
        return pair.substring(pair.indexOf('=') + 1);
    }

    private static boolean looksRandom(String text) {
        return UUID.matcher(text).find()
                || LONG_RUN.matcher(FORMATS.matcher(text).replaceAll("-"))
                        .results()
                        .anyMatch(run -> isIrregular(run.group()))
                || BASE64_URL
                        .matcher(FORMATS.matcher(text).replaceAll("-"))
                        .results()
                        .anyMatch(run -> isSplitToken(run.group()));
    }

    /** Names are split where their words end, and so have few pieces with several scraps. */
    private static boolean isSplitToken(String run) {
        return run.matches("(?=.*[a-z]).*[A-Z].*")
                && Stream.of(run.split("[-_]", -1))
                                .mapToLong(piece -> Math.max(0, scraps(piece) - 1))
                                .sum()
                        > 2;
    }

    /** It opens nothing, but a signature's expiry is other at each reading. */
    static boolean mayBeExpiry(String text) {
        return TIME.matcher(text).find();
    }

    /** Random letters and digits fall into many scraps of one or two letters, and names into words and numbers. */
    private static boolean isIrregular(String run) {
        return scraps(run) > 1 || NO_NAME.matcher(run).matches();
    }

    private static long scraps(String run) {
        return WORD.matcher(run)
                .results()
                .filter(word -> word.group().length() <= 2)
                .count();
    }

    boolean mayBeSigned(String uri) {
        return Stream.concat(foldersOf(uri), pairs(uri).map(Uris::decode)).anyMatch(this::isIn)
                || pairs(uri).anyMatch(UrlTokens::mayBeExpiry);
    }

    /** A link without the parameters that hold one. An irregular value stays, as that is how keys and ads are named. */
    String strip(String link) {
        List<String> all = pairs(link).toList();
        List<String> kept = all.stream().filter(pair -> !isParameter(pair)).toList();
        return kept.size() == all.size()
                ? link
                : Uris.path(link) + (kept.isEmpty() ? "" : "?") + String.join("&", kept);
    }

    /** Whether one is in a link's path, from where it cannot be taken out. */
    boolean isInPath(String link) {
        return foldersOf(link).anyMatch(folder -> folders.contains(folder) ? isIn(folder) : isSurelyIn(folder))
                || NAMED.matcher(Uris.path(link)).find()
                || !secretsIn(pathOf(link)).isEmpty();
    }

    private boolean isParameter(String pair) {
        // Each player fills in a variable that is left with a value of its own.
        return !pair.matches("[^=]*=\\{\\$[\\w-]+}") && isSurelyIn(Uris.decode(pair));
    }

    private boolean isSurelyIn(String text) {
        return NAMED.matcher(text).find()
                || carried.contains(text)
                || carried.contains(valueOf(text))
                || words.stream().anyMatch(word -> word.is(text));
    }

    private static Stream<String> pairs(String uri) {
        String query = uri.substring(Uris.path(uri).length()).split("#", 2)[0];
        return Stream.of(query.replaceFirst("^\\?", "").split("&", -1)).filter(pair -> !pair.isEmpty());
    }

    private static Stream<String> foldersOf(String uri) {
        return Stream.of(Locator.folderOf(pathOf(uri)).split("/", -1)).map(Uris::decode);
    }

    private static String pathOf(String uri) {
        return Uris.path(uri).replaceFirst("^(?:[A-Za-z]+:)?//[^/]*", "");
    }
}
