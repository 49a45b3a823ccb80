package hearthcast.box.viewing;

import hearthcast.client.viewing.RecentViewing;
import hearthcast.core.catalog.Title;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** Tells a home's players apart: by the sessions that they name, or else by their devices. Thread-safe. */
public final class Sittings {
    /** More than a household has at once. The one that was heard of longest ago makes way. */
    private static final int MOST = 64;

    private record Name(String device, String title, String session) {}

    private final SequencedMap<Name, Sitting> known = new LinkedHashMap<>();
    private final RecentViewing viewing;

    public Sittings(RecentViewing viewing) {
        this.viewing = viewing;
    }

    /**
     * The sitting that a request is part of, which has to be told when that ends.
     *
     * @param isTuningIn whether it is one that a player makes only at its start
     */
    public synchronized Sitting onAsked(String device, Title title, Cmcd said, boolean isTuningIn, long nowMs) {
        Name own = new Name(device, title.name(), said.session());
        // A redirect loses the parameter.
        Name name = !said.isEmpty() || isTuningIn
                ? own
                : known.sequencedKeySet().reversed().stream()
                        .filter(other -> other.device.equals(device) && other.title.equals(own.title))
                        .findFirst()
                        .orElse(own);
        Sitting sitting = known.get(name);
        if (sitting == null || (isTuningIn && (sitting.hasPlayed() || sitting.isIdle(nowMs)))) {
            sitting = new Sitting(viewing, nowMs);
        }
        known.putLast(name, sitting);
        if (known.size() > MOST) {
            known.pollFirstEntry();
        }
        sitting.onAsked(title.id(), said, nowMs);
        return sitting;
    }

    /** The title of each player that is watching. */
    public synchronized List<Integer> watched(long nowMs) {
        return known.values().stream()
                .filter(sitting -> sitting.isWatching(nowMs))
                .map(Sitting::title)
                .toList();
    }
}
