package hearthcast.client.index;

import hearthcast.BadInput;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Where a CDN has a title's files, under the same paths as the gateway: the URL of the top manifest, or of its folder.
 * Its query goes on every file.
 */
public record FallbackUrl(String text) {
    private static final int MAX_CHARS = 1_000;

    /** Throws {@link BadInput} unless every home may be told it, and it is safe in a header and a manifest. */
    public static FallbackUrl parse(String text) {
        if (text.length() > MAX_CHARS) {
            throw new BadInput("a fallback URL has at most " + MAX_CHARS + " characters");
        }
        URI url;
        try {
            url = new URI(text);
        } catch (URISyntaxException e) {
            throw new BadInput("the fallback is not a URL: " + e.getReason(), e);
        }
        if (!text.matches("https?://[!-~]+") || url.getHost() == null || url.getRawFragment() != null) {
            throw new BadInput(
                    "a fallback must be an HTTP URL in ASCII, as in https://cdn.example.com/film/master.m3u8");
        }
        if (url.getRawUserInfo() != null) {
            throw new BadInput("a fallback URL is public, so it cannot have a user or password");
        }
        return new FallbackUrl(text);
    }

    public boolean namesManifest() {
        return Uris.path(text).matches("(?i)https?://.*/.*\\.(m3u8?|mpd)");
    }

    /**
     * The URL of a file.
     *
     * @param path from the title's folder, percent-encoded; empty for the URL as the operator gave it
     * @param query more for its query, or empty
     */
    public String of(String path, String query) {
        String bare = Uris.path(text);
        String all = Stream.of(text.substring(Math.min(text.length(), bare.length() + 1)), query)
                .flatMap(part -> Stream.of(part.split("&")))
                .filter(pair -> !pair.isEmpty())
                .distinct()
                .collect(Collectors.joining("&"));
        return (path.isEmpty() ? bare : folder() + path) + (all.isEmpty() ? "" : "?" + all);
    }

    /** With its last slash. */
    public String folder() {
        String bare = Uris.path(text);
        return namesManifest() ? bare.substring(0, bare.lastIndexOf('/') + 1) : bare.replaceFirst("/?$", "/");
    }
}
