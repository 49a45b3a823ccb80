package hearthcast.lab.scenario;

import hearthcast.common.toml.Table;
import java.util.List;

/**
 * The {@code [collusion]} table: which homes cheat, and how. A strategy is a choice of these values.
 *
 * @param share of each region's boxes, and of its viewers
 * @param ring how many homes know each other
 * @param asksPerS how often a signer asks for something that it will not fetch, in the hope of an accomplice
 * @param diverts whether an accomplice gets the credit for all that the other boxes of its pool sent
 * @param padding how many bytes are signed for each that was moved
 * @param grantShare beyond that, a signer makes a receipt up to this share of its grant's worth
 * @param mostBytesPerS it invents nothing that would take all that it signs for above this rate
 * @param uplinkTimes how many times its uplink a colluding box advertises
 * @param frames whether honest boxes are signed for all that they will take, to get their pay held
 */
public record Collusion(
        double share,
        int ring,
        List<Signers> signers,
        double asksPerS,
        boolean diverts,
        double padding,
        double grantShare,
        long mostBytesPerS,
        double uplinkTimes,
        boolean frames) {
    /** Which of the colluding homes sign falsely. */
    public enum Signers {
        VIEWERS,
        BOXES
    }

    static Collusion read(Table table) {
        table.allowing("share ring signers asks_per_s diverts padding grant_share most_mbps uplink_times frames");
        return new Collusion(
                table.share("share"),
                table.has("ring") ? table.whole("ring", 2, Integer.MAX_VALUE) : Integer.MAX_VALUE,
                table.has("signers") ? table.choices("signers", Signers.class) : List.of(Signers.VIEWERS),
                table.number("asks_per_s", 0, 100, 0),
                table.flag("diverts"),
                table.number("padding", 1, 1e6, 1),
                table.shareOrZero("grant_share"),
                table.has("most_mbps") ? table.mbps("most_mbps", 0) : Long.MAX_VALUE,
                table.number("uplink_times", 1, 1e3, 1),
                table.flag("frames"));
    }
}
