package hearthcast.publisher.read;

import hearthcast.BadInput;
import hearthcast.common.io.Sha256;
import hearthcast.origin.source.Urls;
import hearthcast.publisher.read.Reference.Kind;
import java.net.URI;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes up the paths of fetched files. Any part of a URL may be a credential, so such a path takes nothing from it but a
 * well-known extension, by which some players tell a file's type. Thread-safe.
 *
 * <p>On demand, files are numbered in the order in which they are met, so a package that is signed anew, or has moved, keeps
 * its names. A live stream has no order that two publishers share, so each step of its paths is a digest under their secret.
 */
final class WebNames {
    /** Holds every made-up path. The gateway sends no request for one to a fallback. */
    static final String FOLDER = "hearthcast-files/";

    private static final Pattern EXTENSION = Pattern.compile(
            "(?i)\\.(?:ts|m2ts|mpegts|mp[234]|m4[savt]|mp4[av]|fmp4|cmf[vatm]|ism[vat]|dash|mov|web[ma]|mk[va]|aac|[ae]c3"
                    + "|eac3|ac4|flac|og[gav]|opus|vtt|webvtt|srt|ass|ssa|scc|ttml|dfxp|xml|json|jpe?g|png|webp|avif)$");

    /** 64 bits, so that no two names of one stream meet. */
    private static final int DIGEST_CHARS = 16;

    /** The URLs that are the same but for their queries. */
    private static final class Namesakes {
        final Map<URI, String> paths = new HashMap<>();
        final Map<Object, String> byLooks = new HashMap<>();
        final Map<URI, String> unexamined = new LinkedHashMap<>();

        /** The paths that DASH templates have given them. */
        final Set<String> templated = new HashSet<>();
    }

    private final String secret;
    private final Function<URI, Optional<Object>> looks;
    private final Map<String, Namesakes> named = new HashMap<>();
    private final Set<String> taken = new HashSet<>();
    private int files;

    /** @param looks what is equal for URLs of one file; empty if the file is missing, or its name does not matter */
    WebNames(String secret, Function<URI, Optional<Object>> looks) {
        this.secret = secret;
        this.looks = looks;
    }

    /** What stands for a relative path of a live stream. */
    String digested(String path, Kind kind) {
        return Stream.of(path.split("/", -1))
                        .map(step -> Sha256.ofToken(secret + "/" + step).substring(0, DIGEST_CHARS))
                        .collect(Collectors.joining("/"))
                + extension(path, kind);
    }

    /**
     * The path of the file at this URL. A query may choose the file or only sign a range of it, and a file must not be stored
     * once for each range, so then the source is asked.
     *
     * @param own the path that it keeps unless another file has that, or null if it gets a number
     */
    synchronized String of(@Nullable String own, URI url, Kind kind, boolean ranged) {
        Namesakes same = namesakes(url);
        String path = same.paths.get(url);
        if (path != null) {
            return path;
        }
        Optional<Object> seen = Optional.empty();
        if (same.templated.size() == 1 && kind == Kind.SEGMENT) {
            path = same.templated.iterator().next(); // The other format's manifest may have a token of its own.
        } else if (ranged && !(same.unexamined.isEmpty() && same.byLooks.isEmpty())) {
            examine(same);
            seen = looks.apply(url);
            path = seen.map(same.byLooks::get).orElse(null);
        }
        if (path == null) {
            path = own != null && taken.add(own) ? own : numbered(url, kind);
            if (seen.isPresent()) {
                same.byLooks.put(seen.get(), path);
            } else if (kind != Kind.PLAYLIST) {
                same.unexamined.put(url, path);
            }
        }
        same.paths.put(url, path);
        return path;
    }

    /** A DASH template has given this segment its path, which a playlist that lists it too will share. */
    synchronized void onTemplated(URI url, String path) {
        Namesakes same = namesakes(url);
        same.paths.put(url, path);
        same.templated.add(path);
        taken.add(path);
    }

    /** A numbered path for a DASH template, even if its own could be kept. */
    synchronized String template(URI url) {
        String path = namesakes(url).paths.get(url);
        if (path == null || !path.matches(FOLDER + "[0-9]+(\\.\\w+)?")) {
            path = numbered(url, Kind.SEGMENT);
            namesakes(url).paths.put(url, path);
        }
        return path;
    }

    synchronized boolean isTaken(String path) {
        return taken.contains(path);
    }

    /** Without the parameters that some servers put after a semicolon, which are a query too. */
    static String withoutSession(String rawPath) {
        return rawPath.replaceAll(";\\w+=[^/]*$", "");
    }

    private Namesakes namesakes(URI url) {
        return named.computeIfAbsent(withoutSession(Urls.shown(url)), _ -> new Namesakes());
    }

    private String numbered(URI url, Kind kind) {
        String path;
        do {
            path = FOLDER + ++files + extension(withoutSession(url.getRawPath()), kind);
        } while (!taken.add(path));
        return path;
    }

    private static String extension(String path, Kind kind) {
        Matcher known = EXTENSION.matcher(path);
        return switch (kind) {
            case PLAYLIST -> ManifestFiles.isMpdName(path) ? ".mpd" : ".m3u8";
            case KEY -> ".key";
            default -> known.find() ? known.group().toLowerCase(Locale.ROOT) : "";
        };
    }

    private void examine(Namesakes same) {
        var waiting = new LinkedHashMap<>(same.unexamined);
        same.unexamined.clear();
        waiting.forEach((url, path) -> {
            try {
                looks.apply(url).ifPresent(seen -> same.byLooks.putIfAbsent(seen, path));
            } catch (BadInput _) {
                // If the package needs that file, it is refused when the file is read.
            }
        });
    }
}
