package hearthcast.publisher.read;

import hearthcast.client.index.Uris;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Tells a key file in a package from a key server on the same host. A copied key goes to any enrolled home, past
 * the operator's check, and one that is left costs a player only a request. So in doubt it is left.
 */
final class PackageKeys {
    private static final Pattern FILE = Pattern.compile("(?is)[^/].*\\.\\w+");
    private static final Pattern SCRIPT =
            Pattern.compile("(?i)\\.(?:(?:php|as[hpm]|jsp|cgi)\\w*|do|pl|py|rb|cfm|action|json)(?:/|$)");
    private static final Pattern KEY_FILE = Pattern.compile("(?is).*\\.(key|bin)");

    private static final Pattern PARAMETER = Pattern.compile("\\w=[^=/]");

    private PackageKeys() {}

    static boolean hasParameter(String path) {
        return PARAMETER.matcher(path).find();
    }

    /** @param tokens the query parameters that the playlist and its segments have, which so cannot choose a key */
    static boolean isFile(String uri, Set<String> tokens) {
        String path = Uris.path(uri);
        Set<String> parameters = WebFolder.parameters(uri).keySet();
        return FILE.matcher(path).matches()
                && !isScript(path)
                && (parameters.isEmpty()
                        || (tokens.containsAll(parameters)
                                && KEY_FILE.matcher(path).matches()));
    }

    /**
     * ffmpeg may write a key file's whole path, unescaped. One that leaves the folder is refused when it is located, and a
     * folder on disk is no script, whatever its name.
     */
    static boolean isLocalFile(String uri, Set<String> tokens) {
        String name = uri.replaceFirst("^/[^?]*/|^/", "");
        return isFile(name, tokens) || isFile(name.replace('#', '_'), tokens);
    }

    static boolean isScript(String path) {
        return SCRIPT.matcher(path).find();
    }
}
