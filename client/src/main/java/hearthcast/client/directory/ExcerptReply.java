package hearthcast.client.directory;

import hearthcast.client.cluster.Rotation;
import hearthcast.common.io.Json;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.core.JacksonException;

/**
 * The answer to a home's poll.
 *
 * @param offer its {@code head} is a signed {@link DirectoryRoot}
 * @param version the server's
 * @param mayWatch the server will tell this home of the next change, so it need hardly poll
 * @param hearsAllSchedulers so if its version may be old, no other scheduler has a newer one
 * @param titles a {@link TitleTree} of the server's version, folded but for what is new or was asked for
 */
public record ExcerptReply(
        DirectoryOffer offer, long version, boolean mayWatch, boolean hearsAllSchedulers, byte[] titles) {
    /** Takes what {@link DirectoryOffer#HEAD} does, an {@link ExcerptQuery}, {@link #WATCHER} and {@link #FOLLOWS_UP}. */
    public static final String POLL = "/directory/excerpt";

    /** Takes {@link #WATCHER} and {@code after}. Answers true once there is news for the home, or false after {@link #WATCH_MS}. */
    public static final String WATCH = "/directory/watch";

    /** A random number by which a server tells one home's requests from another's. */
    public static final String WATCHER = "watcher";

    /** The home has been given the time of its next poll already. */
    public static final String FOLLOWS_UP = "more";

    /** Under the 30 s after which some proxies drop a silent request. */
    public static final long WATCH_MS = 25_000;

    private static final int NUMBERS_BYTES = 64;

    public ExcerptReply with(long pollAfterMs, byte[] otherTitles) {
        return new ExcerptReply(
                new DirectoryOffer(
                        offer.head(),
                        pollAfterMs,
                        offer.rotations(),
                        offer.wantsHead(),
                        offer.uncheckedMs(),
                        offer.calendarMs()),
                version,
                mayWatch,
                hearsAllSchedulers,
                otherTitles);
    }

    public byte[] toBytes() {
        Packer out = new Packer(offer.head().length + NUMBERS_BYTES)
                .number(offer.rotations().size());
        offer.rotations().forEach(rotation -> out.sized(Json.MAPPER.writeValueAsBytes(rotation)));
        return out.sized(offer.head())
                .number(offer.pollAfterMs())
                .flag(offer.wantsHead())
                .number(offer.uncheckedMs())
                .number(offer.calendarMs())
                .number(version)
                .flag(mayWatch)
                .flag(hearsAllSchedulers)
                .endWith(titles);
    }

    static ExcerptReply parse(byte[] bytes) throws Rejected {
        Unpacker in = new Unpacker(bytes);
        List<Rotation> rotations = new ArrayList<>();
        try {
            for (int left = in.count(); left > 0; left--) {
                rotations.add(Json.MAPPER.readValue(in.sized(), Rotation.class));
            }
        } catch (JacksonException e) {
            throw new Rejected("a rotation of keys cannot be read");
        }
        if (rotations.contains(null)) {
            throw new Rejected("a rotation of keys is null");
        }
        DirectoryOffer offer =
                new DirectoryOffer(in.sized(), in.number(), rotations, in.flag(), in.number(), in.number());
        return new ExcerptReply(offer, in.number(), in.flag(), in.flag(), in.sized());
    }
}
