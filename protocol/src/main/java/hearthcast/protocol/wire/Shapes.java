package hearthcast.protocol.wire;

import hearthcast.protocol.message.AckDecoder;
import hearthcast.protocol.message.AnswerDecoder;
import hearthcast.protocol.message.CapacityDecoder;
import hearthcast.protocol.message.FillDecoder;
import hearthcast.protocol.message.GroupSizeEncodingDecoder;
import hearthcast.protocol.message.HeraldDecoder;
import hearthcast.protocol.message.HighestTermDecoder;
import hearthcast.protocol.message.LodgeDecoder;
import hearthcast.protocol.message.LodgedDecoder;
import hearthcast.protocol.message.NoticeDecoder;
import hearthcast.protocol.message.OrderDecoder;
import hearthcast.protocol.message.PollDecoder;
import hearthcast.protocol.message.PublishedDecoder;
import hearthcast.protocol.message.RedirectDecoder;
import hearthcast.protocol.message.ReserveDecoder;
import hearthcast.protocol.message.ReservedDecoder;
import hearthcast.protocol.message.ResideDecoder;
import hearthcast.protocol.message.SettledDecoder;
import hearthcast.protocol.message.StaleDecoder;
import hearthcast.protocol.message.Standing;
import hearthcast.protocol.message.TipDecoder;
import hearthcast.protocol.message.TurnDecoder;
import hearthcast.protocol.message.UnshelveDecoder;
import hearthcast.protocol.message.Verdict;
import hearthcast.protocol.message.WelcomeDecoder;
import hearthcast.protocol.message.WithdrawDecoder;
import org.agrona.DirectBuffer;

/**
 * Tells whether one of the servers' messages can be decoded to its end. Its handler acts while it decodes, so this has to be
 * known first. Blocks may be longer than the schema says, and shorter where an earlier release lacks the last fields.
 */
final class Shapes {
    /** In place of where a part ends, if it or one before it is not whole. */
    private static final int BROKEN = -1;

    private Shapes() {}

    /** True of any other type of message. */
    static boolean isWhole(int type, DirectBuffer sealed, int blockBytes) {
        int least = leastBlockBytes(type);
        int end = Outbound.BODY_AT + blockBytes;
        return least < 0 || (blockBytes >= least && end <= sealed.capacity() && hasContents(type, sealed, end));
    }

    private static int leastBlockBytes(int type) {
        return switch (type) {
            case WelcomeDecoder.TEMPLATE_ID -> WelcomeDecoder.BLOCK_LENGTH;
            case AckDecoder.TEMPLATE_ID -> AckDecoder.peakSEncodingOffset();
            case ResideDecoder.TEMPLATE_ID -> ResideDecoder.BLOCK_LENGTH;
            case UnshelveDecoder.TEMPLATE_ID -> UnshelveDecoder.BLOCK_LENGTH;
            case FillDecoder.TEMPLATE_ID -> FillDecoder.awaitedEncodingOffset();
            case OrderDecoder.TEMPLATE_ID -> OrderDecoder.BLOCK_LENGTH;
            case NoticeDecoder.TEMPLATE_ID -> NoticeDecoder.BLOCK_LENGTH;
            case TipDecoder.TEMPLATE_ID -> TipDecoder.BLOCK_LENGTH;
            case LodgeDecoder.TEMPLATE_ID -> LodgeDecoder.BLOCK_LENGTH;
            case LodgedDecoder.TEMPLATE_ID -> LodgedDecoder.BLOCK_LENGTH;
            case WithdrawDecoder.TEMPLATE_ID -> WithdrawDecoder.BLOCK_LENGTH;
            case AnswerDecoder.TEMPLATE_ID -> AnswerDecoder.BLOCK_LENGTH;
            case TurnDecoder.TEMPLATE_ID -> TurnDecoder.BLOCK_LENGTH;
            case StaleDecoder.TEMPLATE_ID -> StaleDecoder.BLOCK_LENGTH;
            case PollDecoder.TEMPLATE_ID -> PollDecoder.unheraldedEncodingOffset();
            case CapacityDecoder.TEMPLATE_ID -> CapacityDecoder.reservesEncodingOffset();
            case ReserveDecoder.TEMPLATE_ID -> ReserveDecoder.BLOCK_LENGTH;
            case ReservedDecoder.TEMPLATE_ID -> ReservedDecoder.BLOCK_LENGTH;
            case PublishedDecoder.TEMPLATE_ID -> PublishedDecoder.BLOCK_LENGTH;
            case HeraldDecoder.TEMPLATE_ID -> HeraldDecoder.BLOCK_LENGTH;
            case SettledDecoder.TEMPLATE_ID -> SettledDecoder.BLOCK_LENGTH;
            case RedirectDecoder.TEMPLATE_ID -> RedirectDecoder.BLOCK_LENGTH;
            case HighestTermDecoder.TEMPLATE_ID -> HighestTermDecoder.BLOCK_LENGTH;
            default -> -1;
        };
    }

    private static boolean hasContents(int type, DirectBuffer sealed, int at) {
        return switch (type) {
            case AckDecoder.TEMPLATE_ID ->
                unsigned(sealed, Outbound.BODY_AT + AckDecoder.standingEncodingOffset()) <= Standing.ROLL_CALL.value()
                        && (at == sealed.capacity()
                                || group(sealed, at, AckDecoder.PorterDecoder.sbeBlockLength()) != BROKEN);
            case AnswerDecoder.TEMPLATE_ID -> {
                int grants = group(sealed, at, AnswerDecoder.GrantsDecoder.sbeBlockLength());
                int pass = group(sealed, grants, AnswerDecoder.PassDecoder.sbeBlockLength());
                int layout = group(sealed, pass, AnswerDecoder.LayoutDecoder.sbeBlockLength());
                int shares = group(sealed, layout, AnswerDecoder.SharesDecoder.sbeBlockLength());
                yield pass == sealed.capacity()
                        || layout == sealed.capacity()
                        || shares == sealed.capacity()
                        || group(sealed, shares, AnswerDecoder.RationDecoder.sbeBlockLength()) != BROKEN;
            }
            case PublishedDecoder.TEMPLATE_ID ->
                group(sealed, at, PublishedDecoder.EdgesDecoder.sbeBlockLength()) != BROKEN;
            case HeraldDecoder.TEMPLATE_ID -> group(sealed, at, HeraldDecoder.EdgesDecoder.sbeBlockLength()) != BROKEN;
            case SettledDecoder.TEMPLATE_ID -> hasVerdicts(sealed, at);
            case HighestTermDecoder.TEMPLATE_ID ->
                at == sealed.capacity()
                        || group(sealed, at, HighestTermDecoder.EarnedDecoder.sbeBlockLength()) != BROKEN;
            default -> true;
        };
    }

    private static boolean hasVerdicts(DirectBuffer sealed, int at) {
        int end = group(sealed, at, SettledDecoder.VerdictsDecoder.remarksEncodingOffset());
        for (int one = at + GroupSizeEncodingDecoder.ENCODED_LENGTH; one < end; one += stride(sealed, at)) {
            if (unsigned(sealed, one) > Verdict.EXPIRED.value()) {
                return false;
            }
        }
        return end != BROKEN;
    }

    /** Where the group that starts here ends. */
    private static int group(DirectBuffer sealed, int at, int leastStride) {
        int first = at + GroupSizeEncodingDecoder.ENCODED_LENGTH;
        if (at == BROKEN || first > sealed.capacity() || stride(sealed, at) < leastStride) {
            return BROKEN;
        }
        int end =
                first + stride(sealed, at) * unsigned(sealed, at + GroupSizeEncodingDecoder.numInGroupEncodingOffset());
        return end <= sealed.capacity() ? end : BROKEN;
    }

    private static int stride(DirectBuffer sealed, int group) {
        return unsigned(sealed, group + GroupSizeEncodingDecoder.blockLengthEncodingOffset());
    }

    private static int unsigned(DirectBuffer sealed, int at) {
        return Byte.toUnsignedInt(sealed.getByte(at));
    }
}
