package hearthcast.core.catalog;

import hearthcast.protocol.auth.Key;

/**
 * Marks an edition that went to boxes before its release. All its segments are stored encrypted, for good. Only control has the
 * key until the release, which consists of listing it here.
 *
 * @param untilMs when control is to release it, or did; or {@link #UNTIL_TOLD}
 * @param key {@link Key#ZERO} while it is held
 * @param suspendedMs the time that it had when control lost changes, until the operator gives a new word; otherwise 0
 */
public record Embargo(long untilMs, Key key, long suspendedMs) {
    /** Of an edition that is stored as it is played. */
    public static final Embargo NONE = new Embargo(0, Key.ZERO);

    public static final long UNTIL_TOLD = Long.MAX_VALUE;

    public Embargo(long untilMs, Key key) {
        this(untilMs, key, 0);
    }

    public static Embargo until(long atMs) {
        return new Embargo(atMs, Key.ZERO);
    }

    /** What is left once control has lost changes. One of them may have put the time off, and a release cannot be undone. */
    public Embargo suspended() {
        return isHeld() && untilMs != UNTIL_TOLD ? new Embargo(UNTIL_TOLD, key, untilMs) : this;
    }

    public boolean isSuspended() {
        return suspendedMs != 0;
    }

    public boolean isEncrypted() {
        return !equals(NONE);
    }

    /** Whether nobody can play it yet. No home's clock has a say in that. */
    public boolean isHeld() {
        return isEncrypted() && key.equals(Key.ZERO);
    }
}
