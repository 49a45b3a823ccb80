package hearthcast.server.ledger;

import static hearthcast.client.admin.Series.counter;

import hearthcast.client.admin.Series;
import hearthcast.core.ledger.FrontCounter;

/** The names of a ledger front's metrics. */
final class FrontSeries {
    private FrontSeries() {}

    static Series of(FrontCounter counter) {
        return switch (counter) {
            case UNAUTHENTIC ->
                counter("ledger_unauthentic", "Datagrams with a wrong MAC, an unknown epoch or a revoked sender.");
            case MALFORMED -> counter("ledger_malformed", "Authentic datagrams that made no sense.");
            case WRONG_GROUP -> counter("ledger_wrong_group", "Batches from boxes of another ledger group.");
            case REDIRECTED -> counter("ledger_redirected", "Batches sent on to the leader.");
            case SHED -> counter("ledger_shed", "Batches turned away because too many await commit.");
            case OVER_CAP -> counter("ledger_over_cap", "Batches dropped because the cap leaves no room for answers.");
            case UNCOMMITTED -> counter("ledger_uncommitted", "Batches that were not seen to commit.");
            case KEYS_BEHIND -> counter("ledger_keys_behind", "Batches that this replica cannot judge yet.");
            case TOO_MANY_STARTS ->
                counter(
                        "ledger_too_many_starts",
                        "Batches that wait because their box has started thousands of times in a week.");
            case RECALLED -> counter("ledger_recalled", "Boxes told their highest term.");
            case SETTLED -> counter("ledger_settled", "Batches answered.");
            case SETTLE_US ->
                counter("ledger_settle_seconds", "From arrival to answer, summed over the batches answered.")
                        .inSeconds();
            case RECEIPTS_CREDITED -> counter("ledger_receipts_credited", "Receipts credited.");
            case RECEIPTS_REPEATED ->
                counter("ledger_receipts_repeated", "Receipts acknowledged again, and not credited again.");
            case RECEIPTS_REJECTED -> counter("ledger_receipts_rejected", "Receipts that were not genuine.");
            case RECEIPTS_EXPIRED -> counter("ledger_receipts_expired", "Receipts too old to judge.");
            case SENT_BYTES -> counter("ledger_egress_bytes", "Bytes sent to boxes, with headers.");
        };
    }
}
