package hearthcast.core.scheduler;

import hearthcast.core.isp.IspPair;
import hearthcast.protocol.auth.Grant;
import hearthcast.protocol.message.BeatDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Adds up the bytes between each pair of ISPs. A shard hears of no transfer and homes have no table, so each grant carries a
 * tag for its holder's ISP, and boxes say in their beats what they have sent under each.
 */
final class IspTraffic {
    /** Half of the tags go to the first ISPs that ask. The rest are kept for those that turn out to be among so many largest. */
    private static final int LARGEST = 20;

    /** A beat is believed for so long an upload at the box's advertised speed, which is over two beats' time. */
    private static final int MOST_SECONDS = 60;

    private static final int OTHERS_TAG = 1;

    private final Roster roster;
    private final Census census;

    /** By tag. No name has tag 0. */
    private final List<String> names = new ArrayList<>(List.of("", IspPair.OTHERS));

    private final Map<String, Integer> tags = new HashMap<>();
    private Map<IspPair, Long> bytes = new HashMap<>();

    IspTraffic(Roster roster, Census census) {
        this.roster = roster;
        this.census = census;
    }

    /** 0 while there is no table. */
    int tag(Candidates home) {
        if (roster.table().size() == 0) {
            return 0;
        }
        String name = IspPair.nameOf(home.locality);
        if (!tags.containsKey(name) && names.size() < Grant.ISP_TAGS / (isLarge(home) ? 1 : 2)) {
            tags.put(name, names.size());
            names.add(name);
        }
        return tags.getOrDefault(name, OTHERS_TAG);
    }

    void onBeat(Member box, BeatDecoder beat) {
        if (tags.isEmpty()) {
            return;
        }
        for (BeatDecoder.CopiesDecoder copies = beat.sbeRewind().copies(); copies.hasNext(); ) {
            copies.next();
        }
        if (beat.limit() >= beat.buffer().capacity()) {
            return;
        }
        long left = (long) (box.advertisedBytesPerS * MOST_SECONDS);
        for (BeatDecoder.SentDecoder sent : beat.sent()) {
            long believed = Math.min(left, sent.bytes());
            if (sent.tag() > 0 && sent.tag() < names.size()) {
                bytes.merge(
                        new IspPair(IspPair.nameOf(box.candidates.locality), names.get(sent.tag())),
                        believed,
                        Long::sum);
                left -= believed;
            }
        }
    }

    /** What boxes have reported since the last call. */
    Map<IspPair, Long> poll() {
        Map<IspPair, Long> reported = bytes;
        bytes = new HashMap<>();
        return reported;
    }

    private boolean isLarge(Candidates home) {
        List<Isp> isps = census.isps();
        Isp own = roster.ispOf(home);
        return own != null && isps.subList(0, Math.min(LARGEST, isps.size())).contains(own);
    }
}
