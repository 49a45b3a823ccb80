package hearthcast.server.control;

import hearthcast.client.directory.CatalogPage;
import hearthcast.client.directory.DirectoryStamps;
import hearthcast.client.directory.Mark;
import hearthcast.client.directory.ServerSettings;
import hearthcast.server.control.ControlState.Image;
import hearthcast.server.control.ControlState.View;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * The leader's side of the one merge, which serves backups, running servers and late ones alike. It sends what another copy of the
 * directory has through the log, where the higher stamp wins. Each step may be repeated, and a server keeps its copy until the last.
 */
record CopyMerge(ControlState state, Log log) {
    /** With their names and fallbacks, so many editions and tracks fit one entry. */
    private static final int EDITIONS_PER_COMMAND = 1_000;

    private static final int TRACKS_PER_COMMAND = 8_000;

    /** Likewise, though each were a fallback. */
    private static final int MARKS_PER_COMMAND = 3_000;

    interface Log {
        /** Returns once the state shows it. */
        void commitStamped(Command command) throws IOException, InterruptedException;
    }

    /** For a control that is running. */
    void takeIn(View theirs) throws IOException, InterruptedException {
        if (Eras.of(theirs.settings()) >= Eras.of(ours().settings())) {
            log.commitStamped(new Command.Outrank(Eras.of(theirs.settings())));
        }
        View ours = ours();
        takeInPages(theirs, new Unstamped(ours.settings(), ours.version(), theirs.settings(), theirs.version()));
        log.commitStamped(new Command.MergeSettings(theirs.version(), Revocations.leftOutOf(theirs.settings())));
    }

    /**
     * For a control that has lost changes. Returns the settings to resume with, in a new era and less the revocations. They have the
     * newest copy's shares of the cap, and hold those of any copy that it does not lead on from.
     *
     * @param left what the backup or {@code recover} has left
     * @param version of the directory that will show them
     */
    ServerSettings resume(View left, Collection<View> servers, long version, long nowMs)
            throws IOException, InterruptedException {
        List<View> copies = Stream.concat(Stream.of(left), servers.stream())
                .sorted(Comparator.comparingLong(View::version).reversed())
                .toList();
        View newest = copies.getFirst();
        long era = Eras.after(
                copies.stream()
                        .mapToLong(copy -> Eras.of(copy.settings()))
                        .max()
                        .orElseThrow(),
                nowMs,
                version);
        ServerSettings settings = newest.settings()
                .with(newest.settings()
                        .stamps()
                        .map(stamps -> stamps.inEra(era, newest.version()))
                        .orElse(DirectoryStamps.after(newest.version()).inEra(era, 0)));
        if (newest.version() > left.version()) {
            takeInPages(newest, new Unstamped(left.settings(), left.version(), newest.settings(), newest.version()));
        }
        for (View copy : Stream.concat(Stream.of(left), copies.stream()).toList()) {
            if (settings.hasNotHeard(copy.settings(), copy.version())) {
                if (!copy.equals(left)) {
                    takeInPages(copy, new Unstamped(settings, newest.version(), copy.settings(), copy.version()));
                }
                settings = SettingsMerge.of(settings, newest.version(), copy.settings(), copy.version(), version);
            }
        }
        return Revocations.leftOutOf(settings);
    }

    /** Listed editions go first and tombstones last, so that no name is without its edition in between. */
    private void takeInPages(View theirs, Unstamped ties) throws IOException, InterruptedException {
        View ours = ours();
        Map<Integer, CatalogPage> differing = new TreeMap<>(theirs.pages());
        differing.entrySet().removeAll(ours.pages().entrySet());
        List<StampedEdition> batch = new ArrayList<>();
        int tracks = 0;
        for (StampedEdition edition : StampedEdition.allOf(differing.values())
                .filter(one -> !one.equals(StampedEdition.at(one.id(), page(ours, one.id() / CatalogPage.IDS))))
                .sorted(Comparator.comparing(one -> one.standing() != StampedEdition.Standing.LISTED))
                .toList()) {
            batch.add(edition);
            tracks += edition.title().map(title -> title.tracks().size()).orElse(0);
            if (batch.size() == EDITIONS_PER_COMMAND || tracks >= TRACKS_PER_COMMAND) {
                log.commitStamped(new Command.MergeEditions(batch, ties.theirsWin()));
                batch.clear();
                tracks = 0;
            }
        }
        if (!batch.isEmpty()) {
            log.commitStamped(new Command.MergeEditions(batch, ties.theirsWin()));
        }
        Stream<Map.Entry<String, Mark>> later = differing.values().stream()
                .flatMap(page -> page.marks().entrySet().stream())
                .filter(mark -> mark.getValue().stamp() > stamp(ours, mark.getKey()));
        for (List<Map.Entry<String, Mark>> some : Stream.concat(unstampedRevocations(ours, theirs, ties), later)
                .gather(Gatherers.windowFixed(MARKS_PER_COMMAND))
                .toList()) {
            log.commitStamped(new Command.MergeMarks(some.stream()
                    .map(mark -> new Command.MergeMarks.NamedMark(mark.getKey(), mark.getValue()))
                    .toList()));
        }
    }

    private static Stream<Map.Entry<String, Mark>> unstampedRevocations(View ours, View theirs, Unstamped ties) {
        Set<Long> own = ours.settings().keys().revoked();
        Set<Long> its = theirs.settings().keys().revoked();
        return Stream.concat(
                        ties.ourPardonsCount() ? Stream.empty() : its.stream().filter(home -> !own.contains(home)),
                        ties.theirPardonsCount() ? own.stream().filter(home -> !its.contains(home)) : Stream.empty())
                .filter(home ->
                        stamp(theirs, Revocations.markOf(home)) == 0 && stamp(ours, Revocations.markOf(home)) == 0)
                .map(home -> Map.entry(Revocations.markOf(home), Revocations.mark(its.contains(home), 0)));
    }

    private View ours() throws IOException {
        Image restored = state.restored();
        View view = restored != null ? restored.view() : state.view();
        if (view == null) {
            throw new IOException("control has no directory");
        }
        return view;
    }

    private static long stamp(View view, String mark) {
        return page(view, CatalogPage.numberOf(mark))
                .marks()
                .getOrDefault(mark, Mark.NONE)
                .stamp();
    }

    private static CatalogPage page(View view, int number) {
        return view.pages().getOrDefault(number, CatalogPage.EMPTY);
    }
}
