package hearthcast.server.control;

import hearthcast.client.directory.CatalogPage;
import hearthcast.core.catalog.Title;
import java.util.List;
import java.util.Map;

/** Ends what was announced for a channel's last programme, when the next takes its name. */
final class Programmes {
    private Programmes() {}

    /** The edition of another programme that this upload replaces, if it would otherwise inherit an announcement from that. */
    static List<Integer> announcedBefore(Title next, Map<Integer, CatalogPage> pages) {
        return pages.values().stream()
                .filter(_ -> next.live())
                .flatMap(page -> page.titles().values().stream())
                .filter(old -> old.live()
                        && old.announcedViewers() > 0
                        && old.name().equals(next.name())
                        && old.id() < next.id()
                        && old.programme() != next.programme())
                .map(Title::id)
                .toList();
    }
}
