package hearthcast.server.control;

import hearthcast.client.directory.CatalogPage;
import hearthcast.client.directory.Publication;
import hearthcast.core.catalog.Title;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The catalogue's part of {@link OldRestores}. */
record OldCatalogRecall(CatalogEditor catalog) {
    void apply(Command.OldRecall command) {
        switch (command) {
            case Command.CatchUpPage(int number, CatalogPage theirs) -> catchUp(number, theirs);
            case Command.RelistKeeping(List<Title> later) -> later.forEach(this::relistKeeping);
            case Command.TakeListing(long _, List<Title> listed, Map<Integer, String> unpublished) -> {
                listed.forEach(this::takeListed);
                unpublished.forEach(this::takeUnpublished);
            }
            case Command.KeepPlayable(List<Title> editions) -> editions.forEach(this::keepPlayable);
            case Command.StopPlaying(List<Integer> editions) ->
                editions.stream()
                        .filter(catalog::isReplaced)
                        .forEach(id -> catalog.edit(id).replaced.remove(id));
            case Command.Refresh refresh -> refresh(refresh);
            case Command.Erase(List<Integer> ids) ->
                ids.stream().filter(catalog::isUnlisted).forEach(catalog::erase);
            case Command.TakeIn _, Command.TakeInAwaited _, Command.Note _ -> {}
        }
        catalog.flush();
    }

    /** What was purged since stays purged, and newer editions are withdrawn. */
    private void catchUp(int number, CatalogPage later) {
        CatalogEditor.Edit ours = catalog.edit(number * CatalogPage.IDS);
        ours.withdrawn.putAll(later.withdrawn());
        later.titles().forEach((id, title) -> ours.withdrawn.put(id, title.name()));
        ours.withdrawn.keySet().removeAll(ours.titles.keySet());
        ours.publications.putAll(later.publications());
        ours.drafts.putAll(later.drafts());
        ours.drafts.keySet().removeIf(id -> ours.withdrawn.containsKey(id) || ours.titles.containsKey(id));
        ours.purged.addAll(later.purged());
        List.copyOf(ours.purged).forEach(catalog::erase);
        catalog.take((number + 1) * CatalogPage.IDS - 1);
    }

    private void relistKeeping(Title later) {
        Title old = catalog.named().get(later.name());
        if (old != null
                && old.id() < later.id()
                && !catalog.page(later.id()).purged().contains(later.id())) {
            catalog.withdraw(old);
            catalog.setFallback(later.id(), catalog.page(old.id()).fallbacks().getOrDefault(old.id(), ""));
            catalog.edit(later.id()).withdrawn.remove(later.id());
            catalog.put(later);
            catalog.take(later.id());
            catalog.edit(later.id()).replaced.remove(later.id());
            catalog.edit(old.id()).replaced.put(old.id(), old.withAudience(0, 0));
        }
    }

    private void takeListed(Title theirs) {
        int id = theirs.id();
        CatalogPage page = catalog.page(id);
        Title sameId = page.titles().get(id);
        Publication draft = page.drafts().get(id);
        if (sameId != null) {
            if (sameId.name().equals(theirs.name()) && sameId.isSameEdition(theirs)) {
                catalog.put(sameId.withAudience(theirs.popularity(), theirs.announcedViewers()));
            }
        } else if (!page.purged().contains(id)
                && (draft == null || draft.nonce().equals(theirs.nonce()))) {
            relistKeeping(theirs);
            if (!catalog.named().containsKey(theirs.name()) && !page.withdrawn().containsKey(id)) {
                catalog.put(theirs);
                catalog.take(id);
            }
        }
    }

    private void takeUnpublished(int id, String name) {
        Title title = catalog.named().get(name);
        if (title != null && title.id() == id) {
            catalog.unpublish(title);
        }
    }

    /** One that is known here to be unpublished or purged stays so. */
    private void keepPlayable(Title edition) {
        int id = edition.id();
        CatalogPage page = catalog.page(id);
        if (catalog.named().containsKey(edition.name())
                && !page.titles().containsKey(id)
                && !page.purged().contains(id)
                && (page.replaced().containsKey(id) || !page.withdrawn().containsKey(id))) {
            catalog.edit(id).drafts.remove(id);
            catalog.edit(id).withdrawn.put(id, edition.name());
            catalog.edit(id).replaced.put(id, edition.withAudience(0, 0));
            catalog.take(id);
        }
    }

    private void refresh(Command.Refresh later) {
        Map<String, String> urls = new HashMap<>(later.fallbacks());
        urls.keySet().retainAll(catalog.named().keySet());
        catalog.putFallbacks(urls);
        for (Title title : later.live()) {
            Title old = catalog.named().get(title.name());
            if (old != null && old.isSameEdition(title) && old.live()) {
                catalog.put(CatalogRules.inherit(old, title.withAudience(0, 0)));
            }
        }
    }
}
