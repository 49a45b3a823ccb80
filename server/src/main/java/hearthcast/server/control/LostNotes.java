package hearthcast.server.control;

import hearthcast.client.directory.AdmissionKeys;
import hearthcast.client.directory.CatalogPage;
import hearthcast.client.directory.Listing;
import hearthcast.core.catalog.Title;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Works out the {@link Losses#changedIn notes} that control made after a backup, from what a later directory has changed. The servers
 * keep the commands' effects, but not that a server from before an earlier restore must leave them alone.
 */
final class LostNotes {
    private final Set<String> notes = new TreeSet<>();
    private final Listing later;

    private LostNotes(Listing later) {
        this.later = later;
    }

    /** None if a restore came between the two, since the changes may then be from before it. */
    static List<String> between(ControlState.View backup, Listing later) {
        LostNotes lost = new LostNotes(later);
        if (later.settings().gapsSince(backup.settings()).isEmpty()
                && backup.settings().gapsSince(later.settings()).isEmpty()) {
            lost.ofTitles(backup.pages().values());
            lost.ofPurges(backup.pages().values());
            lost.ofKeys(backup.settings().keys(), later.settings().keys());
            lost.noteIf(!backup.settings().spec().equals(later.settings().spec()), Losses.SERVERS);
        }
        return List.copyOf(lost.notes);
    }

    private void ofTitles(Collection<CatalogPage> pages) {
        Map<Integer, Title> listed = new HashMap<>();
        Map<String, String> fallbacks = new HashMap<>();
        for (CatalogPage page : pages) {
            listed.putAll(page.titles());
            page.titles()
                    .forEach((id, title) ->
                            fallbacks.put(title.name(), page.fallbacks().getOrDefault(id, "")));
        }
        listed.forEach((id, title) -> noteIf(
                !later.pageOf(id).titles().containsKey(id)
                        && !later.pageOf(id).replaced().containsKey(id),
                Losses.listing(title.name()),
                Losses.removal(title.name())));
        for (Title title : later.titles()) {
            Title was = listed.get(title.id());
            String url = later.pageOf(title.id()).fallbacks().getOrDefault(title.id(), "");
            noteIf(was == null, Losses.listing(title.name()), Losses.edition(title.id()));
            noteIf(title.live() && (was == null || !was.tracks().equals(title.tracks())), Losses.ladder(title.name()));
            noteIf(was != null && was.popularity() != title.popularity(), Losses.POPULARITY);
            noteIf(!url.equals(fallbacks.getOrDefault(title.name(), "")), Losses.fallback(title.name()));
        }
    }

    /** Nothing but a purge erases a name's last edition. */
    private void ofPurges(Collection<CatalogPage> pages) {
        Set<String> remaining = new HashSet<>();
        later.pagesByNumber()
                .values()
                .forEach(page -> remaining.addAll(names(page).values()));
        pages.forEach(page -> names(page)
                .forEach((id, name) -> noteIf(later.isPurged(id) && !remaining.contains(name), Losses.purge(name))));
    }

    private void ofKeys(AdmissionKeys was, AdmissionKeys now) {
        was.revoked().forEach(home -> noteIf(!now.revoked().contains(home), Losses.revocation(home)));
        now.revoked().forEach(home -> noteIf(!was.revoked().contains(home), Losses.revocation(home)));
        noteIf(!was.equals(Retirement.afterTheft(was)) && now.equals(Retirement.afterTheft(now)), Losses.THEFT);
    }

    private static Map<Integer, String> names(CatalogPage page) {
        Map<Integer, String> names = new HashMap<>(page.withdrawn());
        page.titles().forEach((id, title) -> names.put(id, title.name()));
        return names;
    }

    private void noteIf(boolean hasChanged, String... what) {
        if (hasChanged) {
            notes.addAll(List.of(what));
        }
    }
}
