package hearthcast.server.control;

import hearthcast.client.cluster.RegionSpec;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.AdmissionKeys;
import hearthcast.client.directory.EditionStamps;
import hearthcast.client.directory.Mark;
import hearthcast.client.directory.ServerSettings;
import hearthcast.protocol.auth.Key;
import hearthcast.protocol.auth.Keyring;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * Part of {@link OldRestores}. While servers were unheard, control noted the version in which it changed each thing, so that they
 * would not overrule that.
 */
record OldNotes(Losses losses) {
    /** The stamp that an upgrade gives to a note. */
    private static final long NOTED = 1;

    /** And to what has outlived that, as a title that was published after a purge. */
    static final long KEPT = 2;

    private static final String SERVERS = "servers";
    private static final String THEFT = "theft";
    private static final String REVOCATION = "revocation ";
    private static final String POPULARITY = "popularity";

    /** For an upgrade in that time. */
    ServerSettings toStamps(ServerSettings settings, CatalogEditor catalog) {
        Map<String, Long> notes = losses.changedIn();
        Map<String, Mark> marks = new HashMap<>();
        for (String note : notes.keySet()) {
            String subject = note.substring(note.indexOf(' ') + 1);
            if (note.equals(purge(subject))) {
                catalog.setMark(NameMark.PURGED.of(subject), new Mark(NOTED));
            } else if (note.equals(removal(subject))) {
                catalog.setMark(NameMark.UNPUBLISHED.of(subject), new Mark(NOTED));
            } else if (note.startsWith(REVOCATION)) {
                long home = Long.parseLong(subject);
                Revocations.stamp(catalog, home, settings.keys().revoked().contains(home), NOTED);
            } else if (note.equals(THEFT)) {
                marks.put(KeyStamps.THEFT, new Mark(NOTED));
            } else if (note.equals(SERVERS)) {
                marks.put(Setting.SERVERS.name(), new Mark(NOTED));
            }
        }
        StampedEdition.allOf(catalog.pages().values()).forEach(edition -> {
            String name = edition.name();
            boolean wasRemoved = notes.containsKey(purge(name)) || notes.containsKey(removal(name));
            boolean isNew = notes.containsKey(edition(edition.id())) || notes.containsKey(purge(name));
            boolean isListed = edition.standing() == StampedEdition.Standing.LISTED;
            catalog.setStamps(
                    edition.id(),
                    new EditionStamps(
                            isNew ? KEPT : 0,
                            edition.isPlayable() && (isNew || wasRemoved) ? KEPT : 0,
                            0,
                            isListed && (notes.containsKey(fallback(name)) || wasRemoved) ? KEPT : 0,
                            isListed && (notes.containsKey(POPULARITY) || wasRemoved) ? KEPT : 0));
        });
        catalog.flush();
        return settings.with(settings.stamps().orElseThrow().withMarks(marks));
    }

    Losses noting(Command command, ServerSettings settings, long version) {
        List<String> changed = switch (command) {
            case Command.SetFallbacks(Map<String, String> urls) ->
                urls.keySet().stream().map(OldNotes::fallback).toList();
            case Command.Publish publish
            when publish.title().live() ->
                List.of(
                        listing(publish.title().name()),
                        ladder(publish.title().name()),
                        edition(publish.title().id()));
            case Command.Publish publish ->
                List.of(listing(publish.title().name()), edition(publish.title().id()));
            case Command.Unpublish(String name) -> List.of(listing(name), removal(name));
            case Command.Gone(String name, boolean isPurge) ->
                List.of(isPurge ? purge(name) : listing(name), removal(name));
            case Command.Apply _, Command.ApplyMoving _ -> List.of(SERVERS);
            case Command.SetPopularity _ -> List.of(POPULARITY);
            case Command.End(int title) -> List.of(end(title));
            case Command.RevokeAll(List<Long> homes, boolean _) ->
                homes.stream().map(OldNotes::revocation).toList();
            case Command.Revoke(long home, boolean _) -> List.of(revocation(home));
            case Command.Drain(String scheduler, boolean _) ->
                settings.spec().servers().stream()
                        .filter(server -> server.name().equals(scheduler))
                        .map(OldNotes::drain)
                        .toList();
            case Command.Purge(String name) -> List.of(purge(name));
            case Command.RetireEpochs() -> List.of(THEFT);
            default -> List.of();
        };
        return noting(changed, version);
    }

    Losses noting(List<String> changed, long version) {
        if (losses.unheard().isEmpty() || changed.isEmpty()) {
            return losses;
        }
        Map<String, Long> noted = new HashMap<>(losses.changedIn());
        changed.forEach(what -> noted.put(what, version));
        return losses.withNotes(noted);
    }

    /** What is left of a server's word once later changes are spared. */
    Command.Refresh sparing(Command.Refresh theirs) {
        Map<String, String> fallbacks = new HashMap<>(theirs.fallbacks());
        fallbacks.keySet().removeIf(name -> isChanged(fallback(name), theirs.since()));
        return new Command.Refresh(
                theirs.since(),
                fallbacks,
                theirs.live().stream()
                        .filter(title -> !isChanged(ladder(title.name()), theirs.since()))
                        .toList());
    }

    /** The same for its names. Of an edition that is listed here too, it has only the audience to tell. */
    Command.TakeListing sparing(Command.TakeListing theirs, IntPredicate isListed) {
        long since = theirs.since();
        Predicate<String> isSpared = name -> isChanged(listing(name), since) || isChanged(purge(name), since);
        Map<Integer, String> unpublished = new HashMap<>(theirs.unpublished());
        unpublished.values().removeIf(isSpared);
        return new Command.TakeListing(
                since,
                theirs.listed().stream()
                        .filter(title -> !isSpared.test(title.name()) && !isPublishedSince(title.id(), since))
                        .filter(title -> !isListed.test(title.id())
                                || !(isChanged(POPULARITY, since) || isChanged(end(title.id()), since)))
                        .toList(),
                unpublished);
    }

    /** The same for its settings, of which {@link OldGaps} would bring back every revocation, and a later epoch's keys whole. */
    ServerSettings sparing(ServerSettings theirs, ServerSettings ours) {
        long since = OldGaps.partedIn(ours, theirs);
        AdmissionKeys keys = isStolenSince(since) ? fromEpoch(ours.keys().epoch(), theirs.keys()) : theirs.keys();
        Set<Long> revoked = new LinkedHashSet<>(keys.revoked());
        revoked.removeIf(home -> losses.changedIn().getOrDefault(revocation(home), 0L) >= since);
        return theirs.with(keys.withRevoked(revoked));
    }

    /**
     * {@link OldGaps} takes one side's drains whole, and the revocations of both. Where the notes cover all that the server has
     * missed, it has the last word on each scheduler and home that they do not name.
     */
    ServerSettings itemised(ServerSettings merged, ServerSettings theirs, ServerSettings ours) {
        if (losses.unheard().isEmpty()
                || ours.gapsSince(theirs).size() != 1
                || !theirs.gapsSince(ours).isEmpty()) {
            return merged;
        }
        long since = OldGaps.partedIn(ours, theirs);
        Set<String> drained = new HashSet<>();
        for (RegionSpec region : merged.spec().regions()) {
            List<Server> idle = region.schedulers().stream()
                    .filter(scheduler -> isDrained(scheduler, isChanged(drain(scheduler), since) ? ours : theirs))
                    .toList();
            // Each side kept one at work, but perhaps not the same.
            boolean leavesNone = idle.size() == region.schedulers().size();
            idle.stream()
                    .filter(scheduler -> !leavesNone || isChanged(drain(scheduler), since))
                    .forEach(scheduler -> drained.add(scheduler.name()));
        }
        AdmissionKeys keys = merged.keys();
        Set<Long> revoked = new LinkedHashSet<>(keys.revoked());
        revoked.removeIf(home -> !theirs.keys().revoked().contains(home) && !isChanged(revocation(home), since));
        return merged.withDrained(drained).with(keys.withRevoked(revoked));
    }

    private boolean isPublishedSince(int title, long since) {
        return losses.changedIn().getOrDefault(edition(title), 0L) >= since;
    }

    private boolean isStolenSince(long since) {
        return losses.changedIn().getOrDefault(THEFT, 0L) >= since;
    }

    /** No notes are kept once every server has been heard, so a disk that turns up after that overrules nothing. */
    private boolean isChanged(String what, long since) {
        return since != OldGaps.NEVER
                && (losses.unheard().isEmpty() || losses.changedIn().getOrDefault(what, 0L) >= since);
    }

    private static AdmissionKeys fromEpoch(int first, AdmissionKeys keys) {
        Predicate<Integer> isEarlier = epoch -> Math.floorMod(epoch - first, Keyring.EPOCHS) >= Keyring.EPOCHS / 2;
        Map<Integer, Key> masters = new HashMap<>(keys.masters());
        masters.keySet().removeIf(isEarlier);
        return keys.withMasters(masters)
                .withRetired(keys.retired().stream()
                        .filter(key -> !isEarlier.test(key.epoch()))
                        .toList());
    }

    private static boolean isDrained(Server scheduler, ServerSettings settings) {
        return settings.spec().servers().stream()
                .anyMatch(listed ->
                        listed.isSameAs(scheduler) && settings.drained().contains(listed.name()));
    }

    /** By address, since removing a scheduler renames those after it. */
    private static String drain(Server scheduler) {
        return "drain " + scheduler.hostAndPort();
    }

    private static String fallback(String name) {
        return "fallback " + name;
    }

    private static String revocation(long home) {
        return REVOCATION + home;
    }

    private static String edition(int title) {
        return "edition " + title;
    }

    private static String listing(String name) {
        return "listing " + name;
    }

    private static String removal(String name) {
        return "removal " + name;
    }

    private static String end(int title) {
        return "end " + title;
    }

    private static String purge(String name) {
        return "purge " + name;
    }

    private static String ladder(String name) {
        return "ladder " + name;
    }
}
