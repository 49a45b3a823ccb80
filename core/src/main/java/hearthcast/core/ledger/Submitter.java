package hearthcast.core.ledger;

import hearthcast.protocol.Env;
import hearthcast.protocol.auth.Credentials;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.auth.Receipt;
import hearthcast.protocol.message.AskHighestTermEncoder;
import hearthcast.protocol.message.HighestTermEncoder;
import hearthcast.protocol.message.SubmitEncoder;
import hearthcast.protocol.wire.Outbound;
import java.util.List;

/** Seals a box's requests to the ledger and sends them. One thread owns an instance. */
public final class Submitter {
    /** As many as fit one datagram. */
    public static final int MAX_RECEIPTS = (Outbound.MAX_BYTES
                    - Outbound.OVERHEAD_BYTES
                    - SubmitEncoder.BLOCK_LENGTH
                    - SubmitEncoder.ReceiptsEncoder.sbeHeaderSize())
            / SubmitEncoder.ReceiptsEncoder.sbeBlockLength();

    /** As large as its answer, so that a forged source address amplifies nothing. */
    static final int LEAST_RECALL_BYTES = Outbound.OVERHEAD_BYTES + HighestTermEncoder.BLOCK_LENGTH;

    /** Leaves room for the count of receipts, as boxes of 0.6.0 do not. */
    static final int RECALL_BYTES = LEAST_RECALL_BYTES
            + HighestTermEncoder.EarnedEncoder.sbeHeaderSize()
            + HighestTermEncoder.EarnedEncoder.sbeBlockLength();

    private final Outbound outbound = new Outbound();
    private final SubmitEncoder submit = new SubmitEncoder();
    private final Mac mac = new Mac();

    public void send(Env env, long replica, Credentials box, long batch, List<Receipt> receipts) {
        send(env, replica, box, batch, receipts, 0);
    }

    void send(Env env, long replica, Credentials box, long batch, List<Receipt> receipts, int depth) {
        SubmitEncoder.ReceiptsEncoder group =
                outbound.begin(submit).batch(batch).receiptsCount(receipts.size());
        for (Receipt receipt : receipts) {
            group.next()
                    .term(receipt.term())
                    .number(receipt.number())
                    .holder(receipt.holder())
                    .epoch((short) receipt.epoch())
                    .bytes(receipt.bytes())
                    .mint(receipt.mint())
                    .proof(receipt.proof())
                    .form((short) Depth.pack(receipt.form(), depth));
        }
        outbound.send(env, replica, submit, box.id(), box.epoch(), mac.use(box.key()));
    }

    void recall(Env env, long replica, Credentials box, long id) {
        AskHighestTermEncoder recall =
                outbound.begin(new AskHighestTermEncoder()).batch(id);
        outbound.sendPadded(env, replica, recall, box.id(), box.epoch(), mac.use(box.key()), RECALL_BYTES);
    }
}
