package hearthcast.server.control;

import hearthcast.client.directory.Mark;
import hearthcast.client.directory.ServerSettings;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The stamps of {@code revoke} and {@code revoke --undo}, which are {@link Mark marks} in the catalogue's pages. */
final class Revocations {
    private static final String KIND = "box ";
    private static final String REVOKED = "revoked";

    private Revocations() {}

    static boolean isOne(String mark) {
        return mark.startsWith(KIND);
    }

    static String markOf(long home) {
        return KIND + home;
    }

    static Mark mark(boolean isRevoked, long stamp) {
        return new Mark(stamp, isRevoked ? REVOKED : "");
    }

    static void stamp(CatalogEditor catalog, long home, boolean isRevoked, long stamp) {
        catalog.setMark(markOf(home), mark(isRevoked, stamp));
    }

    /** Keeps the list in the order of the stamps, since homes are told of the last on it. */
    static ServerSettings merge(ServerSettings ours, CatalogEditor catalog, Map<String, Mark> theirs) {
        Set<Long> revoked = new LinkedHashSet<>(ours.keys().revoked());
        theirs.forEach((what, mark) -> {
            if (mark.stamp() >= catalog.mark(what).stamp()) {
                long home = Long.parseLong(what.substring(KIND.length()));
                var _ = mark.value().equals(REVOKED) ? revoked.add(home) : revoked.remove(home);
                catalog.setMark(what, mark);
            }
        });
        catalog.flush();
        Map<Long, Long> stamps = revoked.stream()
                .collect(Collectors.toMap(
                        home -> home, home -> catalog.mark(markOf(home)).stamp()));
        return ours.with(ours.keys()
                .withRevoked(revoked.stream()
                        .sorted(Comparator.comparingLong(home -> stamps.getOrDefault(home, 0L)))
                        .collect(Collectors.toCollection(LinkedHashSet::new))));
    }

    /** Settings go through the log without them, since they may not fit. */
    static ServerSettings leftOutOf(ServerSettings settings) {
        return settings.with(settings.keys().withRevoked(Set.of()));
    }
}
