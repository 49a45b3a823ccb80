package hearthcast.origin.host;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import hearthcast.client.cluster.Server;
import hearthcast.core.catalog.Title;
import hearthcast.server.directory.Keepers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;

/** Which live editions this origin is one of the {@link Keepers} of, and with whom. Thread-safe. */
final class OwnChannels {
    /** Chores ask about every channel each second, so each is ranked once for a list of origins. */
    private record Ranked(List<Server> origins, LoadingCache<Integer, List<Server>> keepers) {
        Ranked(List<Server> origins) {
            this(
                    origins,
                    Caffeine.newBuilder()
                            .maximumSize(MOST_RANKED)
                            .build(title -> List.copyOf(Keepers.of(title, origins))));
        }
    }

    private static final int MOST_RANKED = 20_000;

    private final Server me;
    private final Supplier<List<Server>> origins;
    private volatile Ranked ranked = new Ranked(List.of());

    OwnChannels(Server me, Supplier<List<Server>> origins) {
        this.me = me;
        this.origins = origins;
    }

    List<Server> keepers(int title) {
        List<Server> all = origins.get();
        Ranked known = ranked;
        if (!known.origins.equals(all)) {
            known = new Ranked(all);
            ranked = known;
        }
        return known.keepers.get(title);
    }

    boolean keeps(int title) {
        return keepers(title).stream().anyMatch(me::isSameAs);
    }

    /** Whether it belongs on this origin's disk, as every on-demand title does. */
    boolean stores(Title title) {
        return !title.live() || keeps(title.id());
    }

    List<Server> otherKeepers(int title) {
        return keepers(title).stream().filter(other -> !me.isSameAs(other)).toList();
    }

    /** The {@link Keepers#bits} of this origin and those. */
    long with(List<Server> others) {
        return Keepers.bits(others) | Keepers.bits(List.of(me));
    }

    /** The order in which to fetch from them: its own site's first. Each origin starts with another, to spread the load. */
    List<Server> nearestFirst(List<Server> others) {
        String site =
                origins.get().stream().filter(me::isSameAs).findAny().orElse(me).site();
        List<Server> ordered = new ArrayList<>(others);
        Collections.rotate(ordered, -me.index());
        ordered.sort(Comparator.comparing(other -> !other.site().equals(site)));
        return ordered;
    }
}
