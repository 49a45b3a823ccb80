package hearthcast.server.control;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import hearthcast.client.cluster.RegionSpec;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.AdmissionKeys;
import hearthcast.client.directory.CatalogPage;
import hearthcast.client.directory.ServerSettings;
import hearthcast.protocol.auth.Key;
import hearthcast.protocol.auth.Keyring;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What control keeps to itself about the changes that it has lost, to a restore or to {@code recover}.
 *
 * @param recoveries the replica group's count when control last took note of it
 * @param nextTitle the first title id that the state did not know to be taken when it was set back
 * @param unheard the servers that have not followed control since, and may know of what it lost
 * @param changedIn the version in which each apply, fallback, ladder, edition, listing, removal, popularity, purge, drain, revocation or retirement of stolen keys was last made meanwhile, which they must not overrule
 * @param replacedTokens the hashes of the enrolment tokens that it has seen replaced, which a stale {@code join.json} may still have
 * @param keptLog whether it was last set back by {@code recover}, and not to a backup
 */
record Losses(
        long recoveries,
        int nextTitle,
        List<Server> unheard,
        Map<String, Long> changedIn,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> replacedTokens,

        @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        boolean keptLog) {
    static final Losses NONE = new Losses(0, 0, List.of(), Map.of(), List.of(), false);

    static final String SERVERS = "servers";
    static final String THEFT = "theft";
    static final String POPULARITY = "popularity";

    Losses {
        unheard = List.copyOf(unheard);
        changedIn = unheard.isEmpty() ? Map.of() : Map.copyOf(changedIn);
    }

    Losses setBack(long count, int title, boolean keepsLog) {
        return new Losses(count, title, unheard, changedIn, replacedTokens, keepsLog);
    }

    Losses withUnheard(List<Server> servers) {
        return new Losses(recoveries, nextTitle, servers, changedIn, replacedTokens, keptLog);
    }

    Losses notingToken(AdmissionKeys before, AdmissionKeys after) {
        String hash = before.enrolmentTokenHash();
        if (hash.equals(after.enrolmentTokenHash())) {
            return this;
        }
        List<String> replaced =
                Stream.concat(replacedTokens.stream(), Stream.of(hash)).toList();
        return new Losses(recoveries, nextTitle, unheard, changedIn, replaced, keptLog);
    }

    Losses noting(Command command, ServerSettings settings, long version) {
        List<String> changed = switch (command) {
            case Command.SetFallbacks(Map<String, String> urls) ->
                urls.keySet().stream().map(Losses::fallback).toList();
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
                homes.stream().map(Losses::revocation).toList();
            case Command.Revoke(long home, boolean _) -> List.of(revocation(home));
            case Command.Drain(String scheduler, boolean _) ->
                settings.spec().servers().stream()
                        .filter(server -> server.name().equals(scheduler))
                        .map(Losses::drain)
                        .toList();
            case Command.Purge(String name) -> List.of(purge(name));
            case Command.RetireEpochs() -> List.of(THEFT);
            default -> List.of();
        };
        return noting(changed, version);
    }

    Losses noting(List<String> changed, long version) {
        if (unheard.isEmpty() || changed.isEmpty()) {
            return this;
        }
        Map<String, Long> noted = new HashMap<>(changedIn);
        changed.forEach(what -> noted.put(what, version));
        return new Losses(recoveries, nextTitle, unheard, noted, replacedTokens, keptLog);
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

    /** The same for its settings, of which {@link Gaps} would bring back every revocation, and a later epoch's keys whole. */
    ServerSettings sparing(ServerSettings theirs, ServerSettings ours) {
        long since = Gaps.partedIn(ours, theirs);
        AdmissionKeys keys = isStolenSince(since) ? fromEpoch(ours.keys().epoch(), theirs.keys()) : theirs.keys();
        Set<Long> revoked = new LinkedHashSet<>(keys.revoked());
        revoked.removeIf(home -> changedIn.getOrDefault(revocation(home), 0L) >= since);
        return theirs.with(keys.withRevoked(revoked));
    }

    /** A retirement of stolen keys also covers the epoch that control took for the latest, if the server has a later one. */
    ServerSettings retiring(ServerSettings theirs, ServerSettings ours) {
        return isStolenSince(Gaps.partedIn(ours, theirs))
                ? theirs.with(fromEpoch(theirs.keys().epoch(), theirs.keys()))
                : theirs;
    }

    /**
     * {@link Gaps} takes one side's drains whole, and the revocations of both. Where the notes cover all that the server has
     * missed, it has the last word on each scheduler and home that they do not name.
     */
    ServerSettings itemised(ServerSettings merged, ServerSettings theirs, ServerSettings ours) {
        if (unheard.isEmpty()
                || ours.gapsSince(theirs).size() != 1
                || !theirs.gapsSince(ours).isEmpty()) {
            return merged;
        }
        long since = Gaps.partedIn(ours, theirs);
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

    /** The editions on a server's page that a purge would have covered, had control known of them. */
    List<Integer> purgedSince(CatalogPage theirs, long since) {
        Map<Integer, String> names = new TreeMap<>(theirs.withdrawn());
        theirs.titles().forEach((id, title) -> names.put(id, title.name()));
        theirs.drafts().forEach((id, draft) -> names.put(id, draft.name()));
        names.values().removeIf(name -> changedIn.getOrDefault(purge(name), 0L) < since);
        return List.copyOf(names.keySet());
    }

    /** Whether a server that is still to be heard may know of this edition's purge, since it is older than that version. */
    boolean mayHavePurged(int title, long since) {
        return !unheard.isEmpty() && !isPublishedSince(title, since);
    }

    /** The ids of a page under which editions have been published from this version on. A server from before means others by them. */
    Set<Integer> publishedSince(int page, long since) {
        return IntStream.range(page * CatalogPage.IDS, (page + 1) * CatalogPage.IDS)
                .filter(title -> isPublishedSince(title, since))
                .boxed()
                .collect(Collectors.toSet());
    }

    boolean isUnpublishedSince(String name, long since) {
        return changedIn.getOrDefault(removal(name), 0L) >= since;
    }

    boolean isAppliedSince(long since) {
        return changedIn.getOrDefault(SERVERS, 0L) >= since;
    }

    boolean isPublishedSince(int title, long since) {
        return changedIn.getOrDefault(edition(title), 0L) >= since;
    }

    private boolean isStolenSince(long since) {
        return changedIn.getOrDefault(THEFT, 0L) >= since;
    }

    /** No notes are kept once every server has been heard, so a disk that turns up after that overrules nothing. */
    private boolean isChanged(String what, long since) {
        return since != Gaps.NEVER && (unheard.isEmpty() || changedIn.getOrDefault(what, 0L) >= since);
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

    static String fallback(String name) {
        return "fallback " + name;
    }

    static String revocation(long home) {
        return "revocation " + home;
    }

    static String edition(int title) {
        return "edition " + title;
    }

    static String listing(String name) {
        return "listing " + name;
    }

    static String removal(String name) {
        return "removal " + name;
    }

    private static String end(int title) {
        return "end " + title;
    }

    static String purge(String name) {
        return "purge " + name;
    }

    static String ladder(String name) {
        return "ladder " + name;
    }
}
