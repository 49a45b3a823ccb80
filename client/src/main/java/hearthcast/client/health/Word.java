package hearthcast.client.health;

import hearthcast.client.health.Subject.Service;
import java.util.Optional;

/**
 * What a home says of one subject. It travels as one number: from the top, a byte for the service, two bits for the
 * outcome, 6 bits of age and 48 for the server.
 *
 * @param ageS since the request that was served, or that failed
 */
public record Word(Subject subject, Outcome outcome, int ageS) {
    /** The order is part of the wire format. */
    public enum Outcome {
        SERVED,
        FAILED,
        /** It has failed by being far slower than another. */
        SLOW
    }

    /** A home says nothing of what is older. An idle box hears from its shard at every second beat. */
    public static final int MOST_AGE_S = 60;

    /** In one message. They fit the kilobyte that a scheduler of 0.6.0 takes as a report. */
    public static final int MOST = 12;

    private static final int AGE_AT = 48;
    private static final int OUTCOME_AT = 54;
    private static final int SERVICE_AT = 56;

    public boolean failed() {
        return outcome != Outcome.SERVED;
    }

    public long pack() {
        return (long) subject.service().ordinal() << SERVICE_AT
                | (long) outcome.ordinal() << OUTCOME_AT
                | (long) ageS << AGE_AT
                | subject.server();
    }

    public static Optional<Word> unpack(long packed) {
        int service = (int) (packed >>> SERVICE_AT);
        int outcome = (int) (packed >>> OUTCOME_AT) & (1 << SERVICE_AT - OUTCOME_AT) - 1;
        return service >= Service.values().length || outcome >= Outcome.values().length
                ? Optional.empty()
                : Optional.of(new Word(
                        new Subject(Service.values()[service], packed & (1L << AGE_AT) - 1),
                        Outcome.values()[outcome],
                        (int) (packed >>> AGE_AT) & (1 << OUTCOME_AT - AGE_AT) - 1));
    }
}
