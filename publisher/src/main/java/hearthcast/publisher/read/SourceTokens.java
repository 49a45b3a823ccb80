package hearthcast.publisher.read;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.client.index.Uris;
import hearthcast.origin.format.Format;
import hearthcast.origin.source.Cookies.Cookie;
import hearthcast.origin.source.SourceAccess.Header;
import hearthcast.origin.source.SourceAccess.Host;
import hearthcast.origin.source.Urls;
import hearthcast.publisher.read.TokenTrials.Suspect;
import java.net.URI;
import java.net.URLEncoder;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The credentials with which a package is fetched, in the spellings in which its source may repeat them. For one thread.
 *
 * <p>A value counts if the operator or its name says that it is a credential. For a private source, so does every other that was given and is
 * too long to be in a manifest by chance. Of the rest the source is asked, once one is found where it might be a token.
 */
final class SourceTokens {
    static final String REFUSAL =
            "it repeats a credential that the package is fetched with, which every home would get;"
                    + " have the source leave it out, give --copy-keys or --leave-keys if it is in a key's URL, or --public-urls if it"
                    + " is only a name and is not called a credential";

    static final String LEFT_OUT =
            "A tag or event is left out, as it repeats a credential that the package is fetched with.";

    static final int LEAST_CHARS = 8;
    private static final int LEAST_UNNAMED_CHARS = 12;

    /** A shorter one is guessed in moments. */
    static final int LEAST_WORD_CHARS = 4;

    private static final Pattern CREDENTIAL = Pattern.compile(
            "(?i)auth(?!or$)|token|secret|pass|sig(?:nature)?$|hmac|hdn|credential|jwt|(?:^|api.?|access.?)key$");

    /** As in {@code auth_mode} and {@code token_type}, whose values are words. */
    private static final Pattern KIND = Pattern.compile("(?i)(?:mode|type|method|scheme)$");

    /** A short value is often an ordinary word, as in {@code passthrough=audio}, so under other names its source is asked. */
    private static final Pattern SURE_CREDENTIAL = Pattern.compile("(?i)(?:token|secret|password|authorization)$");

    /** Headers that describe the caller. */
    private static final Pattern PLAIN_HEADER =
            Pattern.compile("(?i)User-Agent|Referer|Origin|Accept.*|X-Forwarded-.*");

    /** A time, by which a query may choose a stretch of a programme. */
    private static final Pattern TIME = Pattern.compile("[\\d.]{1,14}|\\d{4}-?\\d\\d-?\\d\\dT[\\d:.+ Z-]+");

    /** Within a cookie, an Authorization header or a CDN's token. */
    private static final Pattern PAIR = Pattern.compile("([\\w.-]++)=\"?([^\\s\";,&~=][^\\s\";,&~]*+)");

    /** A name with more numbers in it than people put there. */
    private static final Pattern RANDOM = Pattern.compile("(?=.{16})(?:.*?\\d\\p{Alpha}){4}");

    private static final Pattern PIECE = Pattern.compile("[^\\s\"<>]++");
    private static final Pattern LINK = Pattern.compile("://[^\\s\"<]*+");

    private record UnreconciledRestore(Pattern spellings, BooleanSupplier isCredential) {}

    private final boolean isPrivate;
    private final @Nullable URI top;
    private final Predicate<Suspect> admits;
    private final Consumer<String> repeated;
    private final Set<String> spellings = new HashSet<>();

    /** The values that may stand somewhere by chance, each with what tells whether it is a credential. */
    private final Map<String, UnreconciledRestore> doubts = new HashMap<>();

    /** Those of folders, which a link may have if {@link WaysOut} lets it. */
    private final Set<String> folders = new HashSet<>();

    /** Has none. */
    SourceTokens() {
        isPrivate = false;
        top = null;
        admits = _ -> false;
        repeated = _ -> {};
    }

    /**
     * Has those that the operator gave.
     *
     * @param earlier spellings that an earlier reading has found
     * @param repeated hears of each that is found
     */
    SourceTokens(Input input, Predicate<Suspect> admits, Set<String> earlier, Consumer<String> repeated) {
        this.isPrivate = input.isPrivate();
        this.top = Urls.resolve(null, input.manifests().getFirst());
        this.admits = admits;
        this.repeated = repeated;
        spellings.addAll(earlier);
        input.secretWords().forEach(this::addSecret);
        input.access().headers().forEach(this::addHeader);
        input.manifests().stream().map(Input::url).filter(Objects::nonNull).forEach(url -> add(url, true));
    }

    static boolean isCredential(String name) {
        return CREDENTIAL.matcher(name).find();
    }

    static boolean isTime(String value) {
        return TIME.matcher(value).matches();
    }

    private static boolean looksRandom(String value) {
        return RANDOM.matcher(value).lookingAt();
    }

    static boolean isPlain(Header header) {
        return PLAIN_HEADER.matcher(header.name()).matches();
    }

    /** For any text, which may have a short one by chance, as a number or a keyword. */
    boolean areIn(String text) {
        String decoded = text.contains("%") ? Uris.decode(Uris.decode(text)) : "";
        Optional<String> found = spellings.stream()
                .filter(one -> text.contains(one) || decoded.contains(one))
                .findAny();
        found.ifPresent(repeated);
        return found.isPresent()
                || folders.stream()
                        .anyMatch(one -> text.contains(one)
                                && LINK.matcher(text).replaceAll("").contains(one));
    }

    /** For text of the source's own choice, such as a name, an id or a link. There a short one counts too. */
    boolean areInChosen(String text) {
        return areIn(text)
                || doubts.values().stream().anyMatch(doubt -> {
                    Matcher found = doubt.spellings.matcher(text);
                    boolean counts = found.find() && doubt.isCredential.getAsBoolean();
                    if (counts && found.group().length() >= LEAST_UNNAMED_CHARS) {
                        repeated.accept(found.group());
                    }
                    return counts;
                });
    }

    /** For a file beside the manifests, if it is text. Subtitles have short words by chance, but not in their links. */
    boolean areInFile(byte[] content, Format format) {
        String text = new String(content, UTF_8).replace("\0", "").replace("\\/", "/");
        return areIn(text)
                || PIECE.matcher(text)
                        .results()
                        .map(MatchResult::group)
                        .filter(piece -> format != Format.SUBTITLES || piece.contains("=") || piece.contains("://"))
                        .anyMatch(
                                piece -> areInChosen(piece) || folders.stream().anyMatch(piece::contains));
    }

    /** Adds one that the source has set. */
    void add(Cookie cookie) {
        add(cookie.name(), cookie.value(), false);
        if (top != null) {
            doubt(
                    cookie.value(),
                    top,
                    new Header(new Host(top.getHost(), top.getPort()), "Cookie", cookie.name() + "=" + cookie.value()));
        }
    }

    /** Adds those of a URL that the source has given. */
    void add(URI url) {
        add(url, false);
    }

    private void add(URI url, boolean isGiven) {
        for (String pair : Objects.toString(url.getRawQuery(), "").split("&", -1)) {
            int at = pair.indexOf('=');
            add(pair.substring(0, Math.max(0, at)), pair.substring(at + 1), isGiven);
            doubt(Uris.decode(pair.substring(at + 1)), url, null);
        }
        for (String step : url.getRawPath().split("/", -1)) {
            addPairs(step, isGiven);
        }
        Stream.of(Locator.folderOf(url.getRawPath()).split("/"))
                .filter(step -> isGiven && isPrivate && looksRandom(step))
                .forEach(folders::add);
    }

    /** The base64 of a short word's last bytes would stand anywhere. */
    private void addSecret(String word) {
        spellings.add(word);
        spellingsOf(word).stream().filter(one -> one.length() >= LEAST_CHARS).forEach(spellings::add);
    }

    private void addHeader(Header header) {
        if (isPlain(header)) {
            return;
        }
        String value = header.value();
        String afterScheme = value.replaceFirst("^[\\w-]+ +", "");
        boolean isCookie = header.name().equalsIgnoreCase("Cookie");
        add(header.name(), afterScheme, true);
        addPairs(value, isCookie);
        doubt(afterScheme, top, header);
        PAIR.matcher(isCookie ? value : "")
                .results()
                .forEach(pair -> doubt(pair.group(2), top, new Header(header.host(), header.name(), pair.group())));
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
        if (isCredential(name) && !KIND.matcher(name).find()
                ? value.length() >= LEAST_CHARS
                : isGiven && isPrivate && value.length() >= LEAST_UNNAMED_CHARS && !isTime(value)) {
            spellings.addAll(spellingsOf(written));
            spellings.addAll(spellingsOf(value));
        } else if (isPrivate
                && SURE_CREDENTIAL.matcher(name).find()
                && value.length() >= LEAST_WORD_CHARS
                && !value.matches("(?i)true|false|none|null")) {
            doubts.put(value, new UnreconciledRestore(patternOf(value), () -> true));
        }
    }

    private void doubt(String value, @Nullable URI url, @Nullable Header header) {
        if (isPrivate && url != null && value.length() >= LEAST_WORD_CHARS && !spellings.contains(value)) {
            Suspect suspect = new Suspect(value, url, header);
            doubts.computeIfAbsent(value, _ -> new UnreconciledRestore(patternOf(value), () -> admits.test(suspect)));
        }
    }

    private static Pattern patternOf(String value) {
        return Pattern.compile(
                value.length() < LEAST_CHARS
                        ? "(?<!\\p{Alnum})" + Pattern.quote(value) + "(?!\\p{Alnum})"
                        : spellingsOf(value).stream().map(Pattern::quote).collect(Collectors.joining("|")));
    }

    private static Set<String> spellingsOf(String value) {
        byte[] bytes = value.getBytes(UTF_8);
        Set<String> all = new HashSet<>(List.of(
                value,
                value.replace("&", "&amp;"),
                URLEncoder.encode(value, UTF_8),
                HexFormat.of().formatHex(bytes),
                HexFormat.of().withUpperCase().formatHex(bytes)));
        // Within longer base64, it may begin at any byte of a group of three. PlayReady's headers are UTF-16.
        for (byte[] text : List.of(bytes, value.getBytes(UTF_16LE))) {
            for (int from = 0; from < 3; from++) {
                byte[] groups = Arrays.copyOfRange(text, from, text.length - (text.length - from) % 3);
                all.add(Base64.getEncoder().encodeToString(groups));
                all.add(Base64.getUrlEncoder().encodeToString(groups));
            }
        }
        return all;
    }
}
