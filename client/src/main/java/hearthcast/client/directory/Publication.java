package hearthcast.client.directory;

import com.fasterxml.jackson.annotation.JsonInclude;
import hearthcast.core.catalog.Nonce;

/**
 * What operators and origins know of an edition, from the moment that its upload begins.
 *
 * @param fingerprint equal for two uploads of the same package; empty if the publisher gave none
 * @param inPlace whether its media stay in the service's own store
 * @param atMs when it was published; for a draft, when it was begun
 * @param nonce of the one upload that may commit this draft; a published edition has its own in its title
 * @param standbys how many publishers beside its first have ever been free to take this live edition over
 * @param ended whether an origin has had this live edition's last index
 * @param linksVersion that of the last change to an in-place title's URLs which was confirmed with one copy, or 0
 */
public record Publication(
        String name,
        String fingerprint,
        boolean inPlace,
        long atMs,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Nonce nonce,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int standbys,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean ended,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long linksVersion) {
    /** How the fingerprint begins of an edition in which a publisher carries on a live channel. */
    public static final String TAKEOVER = "takeover ";

    public Publication(String name, String fingerprint, boolean inPlace, long atMs) {
        this(name, fingerprint, inPlace, atMs, Nonce.NONE, 0, false, 0);
    }

    public Publication withNonce(Nonce other) {
        return new Publication(name, fingerprint, inPlace, atMs, other, standbys, ended, linksVersion);
    }

    public Publication withMoreStandbys(int more) {
        return new Publication(
                name, fingerprint, inPlace, atMs, nonce, Math.max(0, standbys + more), ended, linksVersion);
    }

    public Publication withEnd() {
        return new Publication(name, fingerprint, inPlace, atMs, nonce, standbys, true, linksVersion);
    }

    public Publication withLinksVersion(long version) {
        return new Publication(name, fingerprint, inPlace, atMs, nonce, standbys, ended, version);
    }

    /** Whether this upload is of the draft's package. One without a nonce cannot go on with what has one. */
    public boolean resumes(Publication draft) {
        return !fingerprint.isEmpty()
                && fingerprint.equals(draft.fingerprint)
                && inPlace == draft.inPlace
                && (!nonce.isNone() || draft.nonce.isNone());
    }
}
