package hearthcast.server.control;

import hearthcast.client.directory.CatalogPage;
import hearthcast.client.directory.Listing;
import hearthcast.core.catalog.Title;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes in what a server's catalogue has of the changes that control has lost. Each step may be repeated, and the server keeps
 * its copy until the settings have followed.
 *
 * @param since what control has set from this version on is left alone
 */
record CatalogRecall(ControlLog log, Listing theirs, ControlState.View ours, long since) {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogRecall.class);
    private static final int TITLES_PER_COMMAND = 100;

    void takeIn() throws IOException, InterruptedException {
        LOG.warn("Catching up with version {} of the directory, which other nodes hold", theirs.version());
        Map<String, Title> named = new HashMap<>();
        ours.pages().values().forEach(page -> page.titles().values().forEach(title -> named.put(title.name(), title)));
        commit(
                theirs.titles().stream().filter(title -> !title.equals(named.get(title.name()))),
                listed -> new Command.TakeListing(since, listed, Map.of()));
        commit(
                named.values().stream().filter(this::isUnpublished),
                gone -> new Command.TakeListing(
                        since, List.of(), gone.stream().collect(Collectors.toMap(Title::id, Title::name))));
        commit(
                theirs.catalog().titles().stream()
                        .filter(title -> !theirs.isCurrent(title)
                                || named.getOrDefault(title.name(), title).id() != title.id())
                        .filter(edition -> !log.state().losses().isPublishedSince(edition.id(), since))
                        .filter(edition -> !log.state().losses().isUnpublishedSince(edition.name(), since)),
                Command.KeepPlayable::new);
        commit(
                Stream.concat(
                                named.values().stream(),
                                ours.pages().values().stream().flatMap(page -> page.replaced().values().stream()))
                        .filter(this::isUnplayable),
                gone -> new Command.StopPlaying(gone.stream().map(Title::id).toList()));
        takeInPages();
        commit(theirs.titles().stream().filter(title -> needsRefresh(title, named.get(title.name()))), this::refresh);
    }

    /** A name that is merely missing may have been published on another branch of history. */
    private boolean isUnpublished(Title title) {
        return theirs.titleNamed(title.name()) == null && isWithdrawn(title);
    }

    /** Its name was unpublished, whatever has been listed under it since. */
    private boolean isUnplayable(Title edition) {
        return isWithdrawn(edition)
                && !theirs.pageOf(edition.id()).replaced().containsKey(edition.id())
                && !log.state().losses().isPublishedSince(edition.id(), since);
    }

    private boolean isWithdrawn(Title title) {
        return title.name().equals(theirs.pageOf(title.id()).withdrawn().get(title.id()));
    }

    private void takeInPages() throws IOException, InterruptedException {
        for (Map.Entry<Integer, CatalogPage> page : theirs.pagesByNumber().entrySet()) {
            CatalogPage told =
                    page.getValue().withoutEditions(log.state().losses().publishedSince(page.getKey(), since));
            if (!page.getValue().equals(ours.pages().get(page.getKey()))) {
                log.commit(ControlEntry.REPEATABLE, new Command.CatchUpPage(page.getKey(), told));
            }
            List<Integer> purged = log.state().losses().purgedSince(told, since);
            if (!purged.isEmpty()) {
                log.commit(ControlEntry.REPEATABLE, new Command.Erase(purged));
            }
        }
    }

    /** Titles keep their ids when their fallbacks change, or the ladders of those that are live. */
    private boolean needsRefresh(Title later, @Nullable Title own) {
        String url = own == null
                ? ""
                : ours.pages()
                        .getOrDefault(own.id() / CatalogPage.IDS, CatalogPage.EMPTY)
                        .fallbacks()
                        .getOrDefault(own.id(), "");
        return !url.equals(fallbackOf(later)) || (later.live() && !later.equals(own));
    }

    private Command refresh(List<Title> later) {
        return new Command.Refresh(
                since,
                later.stream().collect(Collectors.toMap(Title::name, this::fallbackOf)),
                later.stream().filter(Title::live).toList());
    }

    private String fallbackOf(Title later) {
        return theirs.pageOf(later.id()).fallbacks().getOrDefault(later.id(), "");
    }

    private void commit(Stream<Title> titles, Function<List<Title>, Command> command)
            throws IOException, InterruptedException {
        for (List<Title> batch :
                titles.gather(Gatherers.windowFixed(TITLES_PER_COMMAND)).toList()) {
            log.commit(ControlEntry.REPEATABLE, command.apply(batch));
        }
    }
}
