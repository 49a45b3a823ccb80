package hearthcast.client.directory;

/**
 * What operators and origins know of an edition, from the moment that its upload begins.
 *
 * @param fingerprint equal for two uploads of the same package; empty if the publisher gave none
 * @param inPlace whether its media stay in the service's own store
 * @param atMs when it was published; for a draft, when it was begun
 */
public record Publication(String name, String fingerprint, boolean inPlace, long atMs) {
    /** How the fingerprint begins of an edition in which a publisher carries on a live channel. */
    public static final String TAKEOVER = "takeover ";
}
