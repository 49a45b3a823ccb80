package hearthcast.box.viewing;

import hearthcast.box.viewing.Sitting.Ask;
import hearthcast.client.viewing.RecentViewing;
import hearthcast.core.catalog.Title;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Tells a home's players apart: by the sessions that they name, or else by their devices. Thread-safe. */
public final class Sittings {
    public static final long TICK_MS = 500;

    /** More than a household has at once. The one that was heard of longest ago makes way. */
    private static final int MOST = 64;

    private record Name(String device, String title, String session) {}

    private final SequencedMap<Name, Sitting> known = new LinkedHashMap<>();
    private final RecentViewing viewing;

    public Sittings(RecentViewing viewing) {
        this.viewing = viewing;
    }

    /** The sitting that a request is part of, which has to be told when that ends. */
    public synchronized Sitting onAsked(String device, Title title, Cmcd said, Ask ask, long nowMs) {
        boolean isTuningIn = ask == Ask.TUNE_IN;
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
        sitting.onAsked(title.id(), said, ask, nowMs);
        return sitting;
    }

    /** Call every {@link #TICK_MS}. */
    public synchronized void onTick(long nowMs) {
        known.values().forEach(sitting -> sitting.onTick(TICK_MS, nowMs));
    }
}
