package hearthcast.core.scheduler;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.wire.ServerLink;
import hearthcast.core.wire.Sizes;
import hearthcast.wire.AskDecoder;
import hearthcast.wire.AskFlagsDecoder;
import hearthcast.wire.Purpose;

/** An ask, read out of its datagram. The placement path reuses one. The fields are described in the wire schema. */
final class Question {
    /** A slower line plays nothing, and believing in one would book a box without bound. */
    private static final float LEAST_LINE_BYTES_PER_S = 16_000;

    final Candidates candidates = new Candidates();
    final long[] avoid = new long[Sizes.MAX_AVOIDED];
    int avoided;
    long home;
    int epoch;
    long nowUs;
    long number;
    long segment;
    int whole;
    int unbooked;
    int missing;
    int slackUs;
    int spares;
    float lineBytesPerS;
    Purpose purpose = Purpose.PLAY;
    boolean first;
    boolean central;
    boolean flexible;
    boolean lastResort;
    boolean urgent;
    boolean distrust;
    boolean crowd;
    boolean buffered;
    boolean congested;
    boolean nowhereElse;

    /** Set by the shard: whether it books only this one segment, at the boxes' full speed. */
    boolean single;

    /** Leaves the decoder at the reviews. */
    void read(AskDecoder ask, ServerLink link, long readUs) {
        home = link.inbound().home();
        epoch = link.inbound().epoch();
        nowUs = readUs;
        number = ask.number();
        segment = ask.segment();
        whole = ask.whole();
        unbooked = ask.unbooked() & whole;
        missing = ask.missing() & whole;
        slackUs = Math.max(1, ask.slackUs());
        spares = ask.spares();
        lineBytesPerS =
                ask.lineBytesPerS() > 0 ? Math.max(LEAST_LINE_BYTES_PER_S, ask.lineBytesPerS()) : Float.MAX_VALUE;
        purpose = ask.purpose();
        if (purpose == Purpose.NULL_VAL) {
            throw new IllegalArgumentException("no purpose");
        }
        candidates.read(ask.candidates(), link.sender());
        AskFlagsDecoder flags = ask.flags();
        first = flags.first();
        central = flags.central();
        flexible = flags.flexible();
        lastResort = flags.lastResort();
        urgent = flags.urgent();
        distrust = flags.distrust();
        crowd = flags.crowd();
        buffered = flags.buffered();
        congested = flags.congested();
        nowhereElse = flags.nowhereElse();
        avoided = 0;
        for (AskDecoder.AvoidDecoder source : ask.avoid()) {
            if (avoided < avoid.length) {
                avoid[avoided++] = source.source();
            }
        }
    }

    int sequence() {
        return SegmentKey.sequence(segment);
    }

    int track() {
        return SegmentKey.track(segment);
    }

    /** The chunks to book on this track. A change of rung starts the segment afresh. */
    int unbookedOn(int track) {
        return single ? missingOn(track) : track == track() ? unbooked : whole;
    }

    int missingOn(int track) {
        return track == track() || missing == 0 ? missing : whole;
    }

    boolean isForViewer() {
        return purpose == Purpose.PLAY || purpose == Purpose.STARTUP;
    }

    boolean isForShelf() {
        return purpose == Purpose.STOCK || purpose == Purpose.SEED;
    }

    boolean avoids(long source) {
        for (int at = 0; at < avoided; at++) {
            if (avoid[at] == source) {
                return true;
            }
        }
        return source == home;
    }
}
