package hearthcast.publisher.read;

import hearthcast.BadInput;
import hearthcast.origin.source.SourceAccess;
import hearthcast.origin.source.SourceAccess.Host;
import hearthcast.origin.source.Urls;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the operator asks to have published as one title.
 *
 * @param manifests paths or URLs of top playlists and MPDs; the first one's folder is the title's
 * @param linkHosts the hosts to which a private source's links may lead players
 * @param secretWords what the operator calls credentials, since no source can be asked whether a folder is one
 * @param secret what a cluster's publishers share and no home has, for the names of a live stream's files
 */
public record Input(
        List<String> manifests,
        SourceAccess access,
        Keys keys,
        Set<Flag> flags,
        List<Host> linkHosts,
        List<String> secretWords,
        String secret) {
    /** What the operator vouches for, since no reader of the source can tell. */
    public enum Flag {
        /** Its names, links and tags hold no tokens. */
        PUBLIC_URLS,
        /** Its files are right, whatever they hold. */
        ANY_FORMAT,
        /** Manifests and versions that are other at a later reading do not show that the files have changed. */
        SOURCE_VARIES,
        /** An answer that ends only with its connection is whole. */
        ACCEPT_UNFRAMED,
        /** Files that are older than a live MPD's start belong to its first period. */
        STORED_OPENING,
        /** No home gets the manifests of this reading, so they may repeat its credentials. */
        UNSEEN
    }

    /** Which keys every enrolled home gets. */
    public enum Keys {
        /** Local files. A fetched one is refused, since its source may admit the publisher by its address. */
        OPEN_FILES,
        ALL,
        /** None that is fetched. Players ask the source, with credentials of their own. */
        LOCAL_FILES
    }

    public Input(List<String> manifests, SourceAccess access, Flag... flags) {
        this(manifests, access, Keys.OPEN_FILES, flags);
    }

    public Input(List<String> manifests, SourceAccess access, Keys keys, Flag... flags) {
        this(manifests, access, keys, Set.of(flags), List.of(), "");
    }

    public Input(
            List<String> manifests,
            SourceAccess access,
            Keys keys,
            Set<Flag> flags,
            List<Host> linkHosts,
            String secret) {
        this(manifests, access, keys, flags, linkHosts, List.of(), secret);
    }

    public Input {
        manifests = List.copyOf(manifests);
        flags = Set.copyOf(flags);
        linkHosts = List.copyOf(linkHosts);
        secretWords = List.copyOf(secretWords);
        if (secretWords.stream().anyMatch(word -> word.length() < SourceTokens.LEAST_WORD_CHARS)) {
            throw new BadInput("a --secret needs " + SourceTokens.LEAST_WORD_CHARS
                    + " characters, or manifests would have it by chance");
        }
    }

    public Input withSecretWords(List<String> words) {
        return new Input(manifests, access, keys, flags, linkHosts, words, secret);
    }

    boolean has(Flag flag) {
        return flags.contains(flag);
    }

    /** Whether some of it may be fetched, and homes must not see what the source calls it. */
    public boolean isPrivate() {
        return !access.hosts().isEmpty() && !has(Flag.PUBLIC_URLS);
    }

    @Override
    public String toString() {
        return manifests.size() + " manifests";
    }

    public static Input of(Path manifest) {
        return new Input(List.of(manifest.toString()), SourceAccess.NONE);
    }

    /** Null for a path. */
    public static @Nullable URI url(String manifest) {
        if (!manifest.matches("(?s)[A-Za-z][A-Za-z0-9+.-]*://.*")) {
            return null;
        }
        URI url = Urls.parse(manifest);
        if (url == null || url.getHost() == null || !url.getScheme().matches("(?i)https?")) {
            throw new BadInput(
                    "a playlist's URL must be http:// or https:// and a host's address, or its name without an underscore");
        }
        return url;
    }
}
