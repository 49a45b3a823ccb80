package hearthcast.core.scheduler;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.protocol.Address;
import hearthcast.protocol.message.AnswerEncoder;
import hearthcast.protocol.message.AskDecoder;
import hearthcast.protocol.message.AskFlagsDecoder;
import hearthcast.protocol.message.Outsiders;
import hearthcast.protocol.wire.ServerLink;
import hearthcast.protocol.wire.Sizes;
import org.jspecify.annotations.Nullable;

/** An ask, read out of its datagram. The placement path reuses one. The fields are described in the wire schema. */
final class Question {
    /** As homes before 0.7.0 send it. */
    static final int LEAST_BLOCK_BYTES = AskDecoder.outsidersEncodingOffset();

    final Candidates candidates = new Candidates();
    final long[] avoid = new long[Sizes.MAX_AVOIDED];
    int avoided;
    long home;
    int epoch;

    /** See {@link IspTraffic}. */
    int ispTag;

    /** See {@link Roster#wallOf}. */
    @Nullable
    Isp wall;

    /** Where its sample of a shelf's holders begins; see {@link LookAhead#draw}. */
    int draw;

    long nowUs;
    long number;
    long segment;
    int chunks;
    int count;
    int connected;
    int neededUs;
    float lineBytesPerS;
    boolean urgent;
    boolean forCopy;
    boolean fresh;
    boolean first;

    /** Whether it is for a channel whose first shard is drained. That one still answers, so the home does not pass it over. */
    boolean isAnchorDrained;

    /** The bit of the asker's first shard for a channel, if that shard's boxes still relay it here; or 0. */
    long emptiedShard;

    /** Whether it is for a channel, and from a home that would be sent to this very shard if the channel spread. */
    boolean isAtOwnShard;

    boolean thin;
    boolean crowd;
    boolean upper;
    boolean modest;
    Outsiders outsiders = Outsiders.EQUALS;

    /** A home before 0.7.0 would take a holder of slivers for one with nothing, and stop looking for others. */
    boolean takesSlivers;

    boolean carriesTips;

    /** The most grants that the answer may have. It is no longer than the ask. */
    int room;

    /** Of its datagram, with the padding. */
    int bytes;

    /** Whether it is a viewer's first ask, which a shard with too large a crowd can pass on. */
    boolean mayBeSentHome() {
        return first && !crowd && !forCopy && connected == 0;
    }

    /** Leaves the decoder at the reviews. */
    void read(AskDecoder ask, int length, ServerLink link, long readUs) {
        home = link.inbound().home();
        epoch = link.inbound().epoch();
        nowUs = readUs;
        bytes = length;
        number = ask.number();
        segment = ask.segment();
        chunks = ask.chunks();
        count = ask.count();
        connected = ask.connected();
        neededUs = Math.max(0, ask.neededUs());
        lineBytesPerS = ask.lineBytesPerS();
        room = Math.min(
                Sizes.MAX_GRANTS, (length - Sizes.answerBytes(0)) / AnswerEncoder.GrantsEncoder.sbeBlockLength());
        candidates.read(ask.candidates(), link.sender());
        AskFlagsDecoder flags = ask.flags();
        urgent = flags.urgent();
        forCopy = flags.forCopy();
        fresh = flags.fresh();
        first = flags.first();
        thin = flags.thin();
        crowd = flags.crowd();
        upper = flags.upper();
        modest = flags.modest();
        takesSlivers = link.inbound().hasBlock(LEAST_BLOCK_BYTES + 1);
        outsiders =
                link.inbound().hasBlock(AskDecoder.outsidersEncodingOffset() + 1) ? ask.outsiders() : Outsiders.EQUALS;
        carriesTips = link.inbound().hasBlock(AskDecoder.tipsEncodingOffset() + 1)
                && ask.tips() == 1
                && !Address.isIpv6(link.sender());
        avoided = 0;
        for (AskDecoder.AvoidDecoder source : ask.avoid()) {
            if (avoided < avoid.length) {
                avoid[avoided++] = source.source();
            }
        }
    }

    /** A home before 0.7.0 cannot say so, but would not hurry for more of a run's boxes if the many that it has would do. */
    boolean hasFoundBoxesFull() {
        return outsiders == Outsiders.NEEDED || (outsiders == Outsiders.EQUALS && urgent && upper && !fresh);
    }

    int sequence() {
        return SegmentKey.sequence(segment);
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
