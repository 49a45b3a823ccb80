package hearthcast.server.publish;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.client.hls.Uris;
import hearthcast.server.source.SourceAccess;
import java.net.URI;
import java.net.URLEncoder;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The credentials with which a package is fetched, in the spellings in which its source may repeat them. For one thread.
 *
 * <p>A value counts if its name says that it is a credential. For a private source, so does every other that was given and is
 * too long to be in a manifest by chance.
 */
final class SourceTokens {
    static final String REFUSAL =
            "it repeats a credential that the package is fetched with, which every home would get;"
                    + " have the source leave it out, give --copy-keys or --leave-keys if it is in a key's URL, or --public-urls if it"
                    + " is only a name";

    static final String LEFT_OUT =
            "A tag or event is left out, as it repeats a credential that the package is fetched with.";

    static final int LEAST_CHARS = 8;
    private static final int LEAST_UNNAMED_CHARS = 12;

    private static final Pattern CREDENTIAL = Pattern.compile(
            "(?i)auth(?!or$)|token|secret|pass|sig(?:nature)?$|hmac|hdn|credential|jwt|(?:^|api.?|access.?)key$");

    /** Headers that describe the caller. */
    private static final Pattern PLAIN_HEADER =
            Pattern.compile("(?i)User-Agent|Referer|Origin|Accept.*|X-Forwarded-.*");

    /** A time, by which a query may choose a stretch of a programme. */
    private static final Pattern TIME = Pattern.compile("[\\d.]{1,14}|\\d{4}-?\\d\\d-?\\d\\dT[\\d:.+ Z-]+");

    /** Within a cookie, an Authorization header or a CDN's token. */
    private static final Pattern PAIR = Pattern.compile("([\\w.-]++)=\"?([^\\s\";,&~=][^\\s\";,&~]*+)");

    /** A folder's name with more numbers in it than people put there. */
    private static final Pattern RANDOM = Pattern.compile("(?=.{16})(?:.*?\\d\\p{Alpha}){4}");

    private static final Pattern LINK = Pattern.compile("://[^\\s\"<]*+");

    private final boolean isPrivate;
    private final Set<String> spellings = new HashSet<>();

    /** Those of folders, which a link may have if {@link WaysOut} lets it. */
    private final Set<String> folders = new HashSet<>();

    /** Has none. */
    SourceTokens() {
        isPrivate = false;
    }

    /**
     * @param access with the cookies that the source has set
     * @param reached the URLs that the source has led to
     */
    SourceTokens(Input input, SourceAccess access, Stream<URI> reached) {
        isPrivate = input.isPrivate();
        access.headers().forEach(header -> addHeader(header.name(), header.value()));
        access.session().cookies().forEach(cookie -> add(cookie.name(), cookie.value(), false));
        input.manifests().stream().map(Input::url).filter(Objects::nonNull).forEach(url -> add(url, true));
        reached.forEach(url -> add(url, false));
    }

    static boolean isCredential(String name) {
        return CREDENTIAL.matcher(name).find();
    }

    boolean areIn(String text) {
        return spellings.stream().anyMatch(text::contains)
                || folders.stream()
                        .anyMatch(one -> text.contains(one)
                                && LINK.matcher(text).replaceAll("").contains(one));
    }

    private void add(URI url, boolean isGiven) {
        for (String pair : Objects.toString(url.getRawQuery(), "").split("&", -1)) {
            int at = pair.indexOf('=');
            add(pair.substring(0, Math.max(0, at)), pair.substring(at + 1), isGiven);
        }
        for (String step : url.getRawPath().split("/", -1)) {
            addPairs(step, isGiven);
        }
        Stream.of(Locator.folderOf(url.getRawPath()).split("/"))
                .filter(step -> isGiven && isPrivate && RANDOM.matcher(step).lookingAt())
                .forEach(folders::add);
    }

    private void addHeader(String name, String value) {
        if (PLAIN_HEADER.matcher(name).matches()) {
            return;
        }
        String afterScheme = value.replaceFirst("^[\\w-]+ +", "");
        add(name, afterScheme, true);
        addPairs(value, name.equalsIgnoreCase("Cookie"));
        if (value.matches("(?i)Basic +(?:[a-z0-9+/]{4})*+(?:[a-z0-9+/]{2}[a-z0-9+/=]=)?")) {
            String login = new String(Base64.getDecoder().decode(afterScheme), UTF_8);
            add("user", login.split(":", 2)[0], true);
            add("password", login.substring(login.indexOf(':') + 1), true);
        }
    }

    private void addPairs(String text, boolean isGiven) {
        PAIR.matcher(text).results().forEach(pair -> addValue(pair.group(1), pair.group(2), isGiven));
    }

    private void add(String name, String value, boolean isGiven) {
        addValue(name, value, isGiven);
        addPairs(Uris.decode(value), false);
    }

    private void addValue(String name, String written, boolean isGiven) {
        String value = Uris.decode(written);
        if (isCredential(name)
                ? value.length() < LEAST_CHARS
                : !isGiven
                        || !isPrivate
                        || value.length() < LEAST_UNNAMED_CHARS
                        || TIME.matcher(value).matches()) {
            return;
        }
        byte[] bytes = value.getBytes(UTF_8);
        spellings.addAll(List.of(
                written,
                value,
                value.replace("&", "&amp;"),
                URLEncoder.encode(value, UTF_8),
                HexFormat.of().formatHex(bytes),
                HexFormat.of().withUpperCase().formatHex(bytes)));
        // Within longer base64, it may begin at any byte of a group of three.
        for (int from = 0; from < 3; from++) {
            byte[] groups = Arrays.copyOfRange(bytes, from, bytes.length - (bytes.length - from) % 3);
            spellings.add(Base64.getEncoder().encodeToString(groups));
        }
    }
}
