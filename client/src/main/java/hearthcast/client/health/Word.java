package hearthcast.client.health;

import hearthcast.client.health.Subject.Service;
import java.util.Optional;

/**
 * What a home says of one subject. It travels as one number: from the top, a byte for the service, a spare bit, whether it
 * failed, 6 bits of age and 48 for the server.
 *
 * @param ageS since the request that was served, or that failed
 */
public record Word(Subject subject, boolean failed, int ageS) {
    /** A home says nothing of what is older. An idle box hears from its shard at every second beat. */
    public static final int MOST_AGE_S = 60;

    /** In one message. They fit the kilobyte that a scheduler of 0.6.0 takes as a report. */
    public static final int MOST = 12;

    private static final int AGE_AT = 48;
    private static final int FAILED_AT = 54;
    private static final int SERVICE_AT = 56;

    public long pack() {
        return (long) subject.service().ordinal() << SERVICE_AT
                | (failed ? 1L : 0) << FAILED_AT
                | (long) ageS << AGE_AT
                | subject.server();
    }

    public static Optional<Word> unpack(long packed) {
        int service = (int) (packed >>> SERVICE_AT);
        return service >= Service.values().length
                ? Optional.empty()
                : Optional.of(new Word(
                        new Subject(Service.values()[service], packed & (1L << AGE_AT) - 1),
                        (packed >>> FAILED_AT & 1) != 0,
                        (int) (packed >>> AGE_AT) & (1 << FAILED_AT - AGE_AT) - 1));
    }
}
