package hearthcast.server.viewing;

import java.util.Locale;

/**
 * Viewers who have something in common.
 *
 * @param name any text, since operators name titles and ISPs
 */
public record Cohort(Kind kind, String name) {
    public static final Cohort ALL = new Cohort(Kind.ALL, "");

    /** In the order in which one is likely to explain another. */
    public enum Kind {
        ALL("all viewers"),
        REGION("region"),
        ISP("ISP"),
        RELEASE("release"),
        TITLE("title");

        private final String words;

        Kind(String words) {
            this.words = words;
        }

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public String words() {
        return kind == Kind.ALL ? kind.words : kind.words + " " + name;
    }
}
