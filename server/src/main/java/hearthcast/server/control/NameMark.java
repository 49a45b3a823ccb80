package hearthcast.server.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.common.io.Sha256;

/** The {@link Mark marks} that a title's name can have. They go by its hash, since pages are public and outlast a purge. */
enum NameMark {
    /** No edition that was published before it plays. */
    UNPUBLISHED("u"),
    /** Every edition that was begun before it is deleted. */
    PURGED("p"),
    /** Only while a merge has left the name with no edition to keep it on. */
    FALLBACK("f"),
    /** Likewise. */
    POPULARITY("r");

    /** At 128 bits, no two names share a tombstone. */
    private static final int HEX_DIGITS = 32;

    private final String kind;

    NameMark(String kind) {
        this.kind = kind;
    }

    String of(String name) {
        return kind + " " + hash(name);
    }

    boolean isKindOf(String mark) {
        return mark.startsWith(kind + " ");
    }

    static String hash(String name) {
        return Sha256.hex(name.getBytes(UTF_8)).substring(0, HEX_DIGITS);
    }

    static String hashIn(String mark) {
        return mark.substring(mark.indexOf(' ') + 1);
    }
}
