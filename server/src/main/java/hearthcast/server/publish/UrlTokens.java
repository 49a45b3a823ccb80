package hearthcast.server.publish;

import hearthcast.client.hls.Uris;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tells which parts of a source's URLs may be the publisher's credentials. No standard marks them, so a token is known by
 * its name, by being too long and irregular for a word, or by standing in the queries with which the package is fetched.
 * In doubt it is one.
 *
 * @param carried the values in those queries
 * @param folders the names of the folders from which the package is fetched
 */
record UrlTokens(Set<String> carried, Set<String> folders) {
    private static final Pattern NAMED = Pattern.compile("(?i)(?:token|signature|hmac|secret|credential|policy|passw"
            + "|session|expires|hdn(?:ts|tl|ea)|apikey|api_key|key-pair|(?<![a-z])(?:sig|exp|auth|acl|jwt))"
            + "(?:id|[_-]\\w{0,20})?=");
    private static final Pattern LONG_RUN = Pattern.compile("[A-Za-z0-9]{10,}");
    private static final Pattern WORDS = Pattern.compile(
            "(?=.{0,24}$)(?:(?:[A-Z][a-z]++|[a-z]{2,}+){1,4}(?:[0-9]{1,9}[a-z]{0,4})?|[A-Z]+[0-9]{0,4}|[0-9]{1,9}[a-z]+)");

    /** Sizes, rates and codecs, which packagers run together with words. */
    private static final Pattern FORMATS = Pattern.compile("[0-9]{3,4}(?:x[0-9]{3,4}|[pk])|[hHx]26[45]");

    /** A number, or an id of the film or its key, is in many URLs of a package and opens nothing. */
    private static final Pattern HARMLESS =
            Pattern.compile("(?is)(?:k|key|content|asset|video)?[_-]?id=.*|(?:[^=]*=)?(?:[0-9]{0,9}|[^=]{0,5})");

    /** @param uris those with which the package's files are fetched */
    static UrlTokens of(Stream<String> uris) {
        List<String> all = uris.toList();
        return new UrlTokens(
                all.stream()
                        .flatMap(UrlTokens::pairs)
                        .filter(pair -> !HARMLESS.matcher(pair).matches())
                        .map(pair -> Uris.decode(pair.substring(pair.indexOf('=') + 1)))
                        .collect(Collectors.toSet()),
                all.stream().flatMap(UrlTokens::foldersOf).collect(Collectors.toSet()));
    }

    /** Whether a folder's name, or a query, may hold one. */
    boolean isIn(String text) {
        return isSurelyIn(text)
                || LONG_RUN.matcher(FORMATS.matcher(text).replaceAll("-"))
                        .results()
                        .anyMatch(run -> !WORDS.matcher(run.group()).matches());
    }

    boolean mayBeSigned(String uri) {
        return Stream.concat(foldersOf(uri), pairs(uri).map(Uris::decode)).anyMatch(this::isIn);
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
                || NAMED.matcher(Uris.path(link)).find();
    }

    private boolean isParameter(String pair) {
        // Each player fills in a variable that is left with a value of its own.
        return !pair.matches("[^=]*=\\{\\$[\\w-]+}") && isSurelyIn(Uris.decode(pair));
    }

    private boolean isSurelyIn(String text) {
        return NAMED.matcher(text).find()
                || carried.contains(text)
                || carried.contains(text.substring(text.indexOf('=') + 1));
    }

    private static Stream<String> pairs(String uri) {
        String query = uri.substring(Uris.path(uri).length()).split("#", 2)[0];
        return Stream.of(query.replaceFirst("^\\?", "").split("&", -1)).filter(pair -> !pair.isEmpty());
    }

    private static Stream<String> foldersOf(String uri) {
        String path = Uris.path(uri).replaceFirst("^(?:[A-Za-z]+:)?//[^/]*", "");
        return Stream.of(Locator.folderOf(path).split("/", -1)).map(Uris::decode);
    }
}
