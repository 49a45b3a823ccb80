package hearthcast.box.broadcast;

import hearthcast.box.broadcast.SeenListing.Entry;
import hearthcast.box.broadcast.SeenListing.Part;
import hearthcast.box.gateway.DirectGateway.Answer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Judges the answers that one player gets, with the rules for each rendition and for files. */
final class ViewerRules {
    enum Role {
        /** It meets the home's faults, and may be refused. */
        IN_HOME,
        /** It looks once, from a new home that meets no fault, and fetches only what nobody has. */
        INSPECTOR,
        /** The same once all is over. It fetches everything, and must not be refused. */
        LAST_INSPECTOR
    }

    /** A segment stays at least two minutes after it has left the window. */
    private static final int STAYS_MS = 119_000;

    final boolean isMpd;

    private final Staging stage;
    private final ProgrammeRules programmes;
    private final Excuses excuses;
    private final Role role;
    private final Map<String, TimelineRules> timelines = new LinkedHashMap<>();
    private final Map<String, PartRules> parts = new HashMap<>();
    private final Map<String, SeenListing> last = new LinkedHashMap<>();
    private final Map<String, Long> listedMs = new HashMap<>();
    private final Map<Long, Set<String>> byPeriod = new HashMap<>();
    private long programme;
    private int firstEdition;
    private boolean isOver;
    private boolean hasSeenEnd;

    ViewerRules(Staging stage, ProgrammeRules programmes, Role role, boolean isMpd) {
        this.stage = stage;
        this.programmes = programmes;
        this.role = role;
        this.isMpd = isMpd;
        excuses = programmes.excuses;
    }

    boolean isInHome() {
        return role == Role.IN_HOME;
    }

    boolean isOver() {
        return isOver;
    }

    boolean hasSeenEnd() {
        return hasSeenEnd;
    }

    long programme() {
        return programme;
    }

    /** Whether the name has gone on to another programme, or to none. That ends the viewing. */
    boolean isOutdated() {
        boolean isOutdated = programme != 0 && programme != stage.control().programme();
        isOver |= isOutdated;
        return isOutdated;
    }

    Map<String, SeenListing> lastListings() {
        return new LinkedHashMap<>(last);
    }

    /** The shots that it has been shown, which may not all have been fetched. */
    List<Shot> shown() {
        return timelines.values().stream().flatMap(TimelineRules::shots).toList();
    }

    void onTuningIn(long of) {
        programme = of;
        firstEdition = stage.control().current().id();
    }

    /** Its text, or null. */
    String onManifest(String agent, String url, Answer answer) {
        stage.show(agent + " " + url.replaceFirst("&_HLS_msn.*", ""), answer.status() + "\n" + answer.body());
        if (answer.status() == 200 || answer.status() == 206) {
            return answer.body();
        } else if (answer.status() == 404 && (isOutdated() || mayHaveLeft(url))) {
            isOver = true;
        } else if (!mayBeRefused(answer, null, url.contains("_HLS_msn"))) {
            stage.breach(
                    "manifest-" + answer.status(), url + ": " + answer.body().strip());
        }
        return null;
    }

    private boolean mayHaveLeft(String url) {
        return excuses.mayHaveLeftLadder(url) || (programmes.hasEnded() && excuses.mayHaveHungAtTheEnd(url));
    }

    /** A period keeps the representations that it has had. */
    void onRepresentations(Map<String, SeenListing> listings) {
        Map<Long, Set<String>> now = listings.entrySet().stream()
                .filter(listing -> !listing.getValue().entries().isEmpty())
                .collect(Collectors.groupingBy(
                        listing -> listing.getValue().entries().getLast().stretch(),
                        Collectors.mapping(Map.Entry::getKey, Collectors.toSet())));
        now.forEach((period, names) -> {
            Set<String> before = byPeriod.put(period, names);
            if (before != null && !listings.keySet().containsAll(before) && !programmes.hasEnded()) {
                stage.breach(
                        "representation-withdrawn", before.stream().sorted().toList() + " became " + listings.keySet());
            }
        });
    }

    void onListing(String name, SeenListing listing) {
        TimelineRules timeline =
                timelines.computeIfAbsent(name, _ -> new TimelineRules(stage, excuses, name, isMpd, timelines));
        timeline.onListing(last.put(name, listing), listing, firstEdition);
        listedMs.put(name, stage.nowMs());
        if (listing.hasEnded() && !programmes.hasAnyEncoderEnded()) {
            stage.breach("false-end", name);
        }
        if (isInHome() && stage.story().has(Trait.PARTS)) {
            partsOf(name).onListing(listing);
        }
    }

    /** Counts how far behind a player is that follows parts. */
    void onFollowing(String name, SeenListing listing) {
        partsOf(name).requireEdge(listing, timelines.get(name).endMs(listing));
    }

    /** Whether there is no need to fetch it, since that has been done and judged. */
    boolean recalls(String name, Entry entry) {
        FileRules.Judged known = role == Role.INSPECTOR ? programmes.files.known(entry) : null;
        if (known != null) {
            onJudged(name, entry, known);
        }
        return known != null;
    }

    /** Tells whether the player can go on. */
    boolean onSegment(String name, Entry entry, Answer answer, Function<String, Answer> fetcher) {
        Shot labelled = stage.shots().labelled(entry.label());
        if (answer.status() == 204 && isMpd) {
            programmes.files.onGap(entry);
            return true;
        } else if (!isGiven(name, "segment", entry.toString(), answer, labelled)) {
            return answer.status() != 503 || role == Role.LAST_INSPECTOR;
        }
        Function<String, String> beside = url -> {
            Answer its = fetcher.apply(url);
            return isGiven(name, url.equals(entry.key()) ? "key" : "map", url, its, null) ? its.body() : null;
        };
        onJudged(name, entry, programmes.files.judge(name, entry, labelled, answer.body(), beside));
        if (parts.containsKey(name)) {
            parts.get(name).onSegment(entry, answer.body());
        }
        return true;
    }

    private void onJudged(String name, Entry entry, FileRules.Judged judged) {
        if (judged.shot() != null) {
            timelines.get(name).place(entry, judged.shot());
            programmes.onGiven(programme, isMpd, judged.shot());
        }
    }

    void onPart(String name, Part part, Answer answer) {
        String kind = stage.nowMs() - listedMs.get(name) > PartRules.STAY_MS ? "old-part" : "part";
        if (isGiven(name, kind, part.uri(), answer, null)) {
            partsOf(name).onPart(part, answer.body());
        }
    }

    /** @param renditions how many it follows */
    void onTurnDone(Map<String, SeenListing> listings, int renditions) {
        hasSeenEnd = !listings.isEmpty()
                && listings.size() >= renditions
                && listings.values().stream().allMatch(SeenListing::hasEnded);
        isOver |= hasSeenEnd;
    }

    private PartRules partsOf(String name) {
        return parts.computeIfAbsent(name, _ -> new PartRules(stage, name));
    }

    /** What was listed is given or refused. It is not denied. */
    private boolean isGiven(String name, String kind, String what, Answer answer, Shot shot) {
        if (answer.status() == 200 || answer.status() == 206) {
            return true;
        }
        boolean hasLeft = !stage.story().has(Trait.EVENT) && stage.nowMs() - listedMs.get(name) > STAYS_MS;
        boolean mayBeDenied = answer.status() == 404 && (hasLeft || isOutdated() || excuses.mayNeverCome(shot, kind));
        if (!mayBeDenied && !mayBeRefused(answer, shot, isMpd || kind.endsWith("part"))) {
            stage.breach(
                    kind + "-" + answer.status(), what + ": " + answer.body().strip());
        }
        return false;
    }

    /** @param mayWait whether such a request can be for what is not whole yet */
    private boolean mayBeRefused(Answer answer, Shot shot, boolean mayWait) {
        boolean hasCause = excuses.mayBeLostWithDisks(shot)
                || (role != Role.LAST_INSPECTOR && (excuses.mayBeUnread() || excuses.mayBeUnlisted(shot)))
                || (isInHome() && (excuses.maySupplyFail() || (mayWait && excuses.mayAwaitInVain())));
        return (answer.status() == 503 || answer.equals(Answer.DROPPED)) && hasCause;
    }
}
