package hearthcast.server.publish;

import hearthcast.BadInput;
import hearthcast.client.hls.Uris;
import hearthcast.server.publish.Input.Keys;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What players get of one manifest's links to things outside the title: key servers, ads, clocks. No token of the
 * publisher's leaves by them. What cannot be published without one is a {@link BadInput}, with only the cause.
 *
 * @param tokens null if its URLs hold none
 * @param parameters the names in the queries of the manifest and of the files that it lists
 */
record WaysOut(
        Locator locator, Keys keys, @Nullable UrlTokens tokens, Set<String> parameters, Consumer<String> notices) {
    private static final String LEAVE_REMEDY = "--leave-keys sends players to the source with credentials of their own";
    static final String KEY_REMEDIES = "--copy-keys gives the key to every enrolled home, and " + LEAVE_REMEDY;
    private static final String PUBLIC_REMEDY = "if that is no secret, give --public-urls";

    /** How a player reaches at the source something that playing does not need. Null if the link is to be left out. */
    @Nullable
    String link(String uri) {
        String link = withoutTokens(uri);
        if (link == null) {
            notices.accept("A link is left out, as its path may hold a token; " + PUBLIC_REMEDY + ".");
        } else if (!link.equals(locator.outside(uri))) {
            notices.accept("A link loses a parameter that may be a token; " + PUBLIC_REMEDY + ".");
        }
        return link;
    }

    /** Null if one is in its path. */
    private @Nullable String withoutTokens(String uri) {
        String link = locator.outside(uri);
        if (tokens == null || link.regionMatches(true, 0, "data:", 0, 5)) {
            return link;
        }
        return tokens.isInPath(link) ? null : tokens.strip(link);
    }

    /**
     * Text whose meaning is unknown, such as a vendor's tag.
     *
     * @param isName whether something else refers to it, so that only its URLs may change
     */
    String scrub(String text, boolean isName) {
        String left = tokens == null ? text : isName ? tokens.scrubQueries(text) : tokens.scrub(text);
        if (!left.equals(text)) {
            notices.accept("A tag or comment loses what may be a token; " + PUBLIC_REMEDY + ".");
        }
        return left;
    }

    boolean mayBeSigned(String uri) {
        return tokens != null && (tokens.mayBeSigned(uri) || !tokens.strip(uri).equals(uri));
    }

    String licence(String uri) {
        return server(uri, LEAVE_REMEDY);
    }

    /**
     * How a player reaches a key, or null if it is copied.
     *
     * @param isPlain whether the URI gives the key itself, and is no DRM system's
     */
    @Nullable
    String key(String uri, boolean isPlain) {
        if (locator.url() == null && locator.elsewhere(uri) == null) {
            if (keys != Keys.ALL && !PackageKeys.isLocalFile(uri, parameters)) {
                throw new BadInput(Uris.path(uri) + " may be a key server, and would not be found at the gateway; give"
                        + " its whole URL, or --copy-keys to give the file to every enrolled home");
            }
            return null;
        }
        if (keys == Keys.ALL
                && isPlain
                && locator.mayFetch()
                && locator.outside(uri).matches("(?is)https?://.*")) {
            return null;
        }
        if (keys == Keys.LOCAL_FILES || !PackageKeys.isFile(uri, parameters) || locator.elsewhere(uri) != null) {
            return server(uri, isPlain ? KEY_REMEDIES : LEAVE_REMEDY);
        }
        // Whether it needs a query or a header shows when it is fetched, but it cannot be asked for without its path.
        if (keys != Keys.ALL && tokens != null && tokens.isInPath(locator.outside(uri))) {
            throw new BadInput("its URL has what may be the publisher's token in its path; --copy-keys gives the key"
                    + " to every enrolled home; " + PUBLIC_REMEDY);
        }
        return null;
    }

    /** A key or licence server would deny a player whose link has lost its token. */
    private String server(String uri, String remedies) {
        String link = withoutTokens(uri);
        if (link == null) {
            throw new BadInput(
                    "its URL has what may be a token in its path, which every home would get; " + PUBLIC_REMEDY);
        }
        if (keys != Keys.LOCAL_FILES && !link.equals(locator.outside(uri))) {
            throw new BadInput(
                    "its URL has the publisher's token, which no home may get; " + remedies + "; " + PUBLIC_REMEDY);
        }
        return link;
    }
}
