package hearthcast.core.box;

import hearthcast.core.link.HomeLink;
import hearthcast.core.reach.Tips;
import hearthcast.protocol.Address;
import hearthcast.protocol.HomeCounter;
import hearthcast.protocol.Times;
import hearthcast.protocol.auth.Key;
import hearthcast.protocol.message.LodgeDecoder;
import hearthcast.protocol.message.LodgedEncoder;
import hearthcast.protocol.wire.Inbound;
import hearthcast.protocol.wire.Sizes;
import java.util.HashMap;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A box that anyone can reach passes {@link Tips} on to its <em>wards</em>, which keep their routers open to it. It cannot check a tip,
 * so it sends each only once, no longer than it came, at a bounded rate, and to a host that a shard has vouched for.
 */
final class Porter {
    /** Three times its share, if one box in twenty is open. */
    private static final int MOST_WARDS = 64;

    private static final long KEPT_US = 2 * Sizes.KEEP_OPEN_US;

    /** 300 kbps, and a second of that at once. An ordinary evening brings two or three tips a second. */
    private static final long TIP_US = 4_000;

    private static final long BURST_US = 1_000_000;

    private record Ward(long address, long stampUs, long heardUs) {}

    private final HomeLink link;
    private final Map<Long, Ward> wards = new HashMap<>(0);
    private long paidUs = Times.LONG_AGO;

    Porter(HomeLink link) {
        this.link = link;
    }

    /** Takes a framed request whose seal has not been checked, and returns whether it was genuine. */
    boolean onLodge(Inbound inbound, long from, boolean isLending) {
        LodgeDecoder lodge = inbound.read(new LodgeDecoder());
        Key key = link.mac().lodgingKey(lodge.ward(), Address.ipv4(from));
        if (Address.isIpv6(from) || !inbound.isSealed(link.mac(key))) {
            return false;
        }
        long now = link.nowUs();
        wards.values().removeIf(ward -> now - ward.heardUs > KEPT_US);
        Ward known = wards.get(lodge.ward());
        if (isLending && (known == null ? wards.size() < MOST_WARDS : lodge.stampUs() > known.stampUs)) {
            wards.put(lodge.ward(), new Ward(from, lodge.stampUs(), now));
            link.sendToPeer(
                    from, lodge.ward(), key, link.begin(new LodgedEncoder()).stampUs(lodge.stampUs()), 0);
        }
        return true;
    }

    /** Takes a tip for another box, and returns whether it passed it on. */
    boolean onTip(long box, DirectBuffer tip, int length, long from) {
        long now = link.nowUs();
        Ward ward = wards.get(box);
        if (ward == null || now - ward.heardUs > KEPT_US || length > Tips.MOST_BYTES || paidUs > now + BURST_US) {
            return false;
        }
        paidUs = Math.max(paidUs, now) + TIP_US;
        UnsafeBuffer stamped = new UnsafeBuffer(new byte[length]);
        stamped.putBytes(0, tip, 0, length);
        Tips.stamp(stamped, length, from);
        link.env().send(ward.address, stamped, length);
        link.counters().increment(HomeCounter.TIPS_PASSED);
        return true;
    }
}
