package hearthcast.server.control;

import hearthcast.client.directory.CatalogPage;
import hearthcast.client.directory.Publication;
import hearthcast.core.catalog.Title;
import java.util.List;
import java.util.Map;

/** Names the programme of a live edition whose publisher does not, as up to 0.4.0. Players would otherwise follow it into the next. */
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

    /** An edition keeps its programme, a takeover carries the last one on, and any other upload begins a new one. */
    static Title supplied(Title title, Map<Integer, CatalogPage> pages) {
        if (!title.live() || title.programme() != 0) {
            return title;
        }
        CatalogPage own = pages.getOrDefault(title.id() / CatalogPage.IDS, CatalogPage.EMPTY);
        Publication draft = own.drafts().get(title.id());
        if (draft != null && !draft.fingerprint().startsWith(Publication.TAKEOVER)) {
            return title.withProgramme(title.id() + 1L);
        }
        return title.withProgramme(pages.values().stream()
                .flatMap(page -> page.titles().values().stream())
                .filter(listed -> listed.name().equals(title.name()))
                .mapToLong(Title::programme)
                .findAny()
                .orElse(0));
    }
}
