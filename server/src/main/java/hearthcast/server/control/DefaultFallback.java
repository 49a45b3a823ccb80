package hearthcast.server.control;

import hearthcast.BadInput;
import hearthcast.client.index.FallbackUrl;
import hearthcast.client.index.Uris;

/** A fallback for every title, with a place for its name. */
public final class DefaultFallback {
    public static final String EACH_TITLE = "{title}";

    private DefaultFallback() {}

    /** Empty for an empty template. Throws {@link BadInput} if this name makes no URL of it. */
    public static String of(String template, String name) {
        try {
            return template.isEmpty()
                    ? ""
                    : FallbackUrl.parse(template.replace(EACH_TITLE, Uris.encodePath(name)))
                            .text();
        } catch (BadInput e) {
            throw new BadInput("'" + name + "' cannot have the fallback " + template + ": " + e.getMessage(), e);
        }
    }
}
