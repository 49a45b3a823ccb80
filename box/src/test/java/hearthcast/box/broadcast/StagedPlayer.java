package hearthcast.box.broadcast;

import hearthcast.box.broadcast.Incident.How;
import hearthcast.box.broadcast.SeenListing.Entry;
import hearthcast.box.broadcast.SeenListing.Part;
import hearthcast.box.gateway.DirectGateway.Answer;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What one player asks for, from tuning in until its programme ends. Its {@link ViewerRules} judge the answers. */
final class StagedPlayer {
    private static final Pattern RENDITION = Pattern.compile("(hearthcast-auto-)?(v[0-9]|au|su)\\.m3u8[^\"\\n]*");
    private static final String AUTO = "-auto";
    private static final int RELOAD_EVERY_MS = 1000;
    private static final int JOINS_BEHIND = 3;
    private static final int TURNS_PER_HABIT = 7;
    private static final List<Integer> PAUSES_MS = List.of(12_000, 45_000, 110_000);

    final ViewerRules rules;

    private final Staging stage;
    private final PlayerLine line;
    private final Set<How> habits;
    private final String entry;

    /** By rendition, or the MPD's alone. */
    private final Map<String, String> urls = new LinkedHashMap<>();

    private final Set<Object> passed = new HashSet<>();
    private int turns;

    StagedPlayer(Staging stage, PlayerLine line, Set<How> habits, String entry, ViewerRules rules) {
        this.stage = stage;
        this.line = line;
        this.habits = habits;
        this.entry = entry;
        this.rules = rules;
    }

    static boolean isAuto(String rendition) {
        return rendition.endsWith(AUTO);
    }

    /** Blocks until it is over. */
    void watch() {
        while (!rules.isOver()) {
            long untilMs = stage.nowMs() + (takesParts() ? Shot.PART_MS : RELOAD_EVERY_MS);
            takeTurn();
            if (habits.contains(How.PAUSES) && !ignoresLocation() && turns % TURNS_PER_HABIT == 0) {
                stage.strands()
                        .pause(PAUSES_MS.get((turns / TURNS_PER_HABIT + PAUSES_MS.size() - 1) % PAUSES_MS.size()));
                rules.lastListings().forEach((name, listing) -> fetchDue(name, listing, true));
            }
            stage.strands().pause(Math.max(Strands.TICK_MS, untilMs - stage.nowMs()));
        }
    }

    /** Reloads its manifests, and fetches what is due. */
    void takeTurn() {
        if (urls.isEmpty() && !tuneIn()) {
            return;
        }
        turns++;
        Map<String, SeenListing> listings = reload();
        boolean rewinds = habits.contains(How.REWINDS) && turns % TURNS_PER_HABIT == 0;
        for (var listing : listings.entrySet()) {
            if (!fetchDue(listing.getKey(), listing.getValue(), rewinds)) {
                return;
            }
        }
        rules.onTurnDone(listings, isMpd() ? listings.size() : habits.contains(How.SWITCHES) ? 1 : urls.size());
    }

    private boolean isMpd() {
        return entry.equals(DrawnEncoder.MPD);
    }

    private boolean ignoresLocation() {
        return isMpd() && habits.contains(How.FFMPEG);
    }

    private boolean takesParts() {
        return stage.story().has(Trait.PARTS) && rules.isInHome() && !habits.contains(How.FFMPEG);
    }

    private boolean tuneIn() {
        long programme = stage.control().programme();
        // That is how ffmpeg opens an MPD.
        Answer answer = programme == 0 ? null : line.get(entry, ignoresLocation() ? "bytes=0-" : "");
        if (answer == null || programme != stage.control().programme()) {
            return false;
        }
        rules.onTuningIn(programme);
        String text = rules.onManifest(line.agent, entry, answer);
        if (text == null) {
            return false;
        } else if (isMpd() || !text.contains("#EXT-X-STREAM-INF")) {
            String location = isMpd() && !ignoresLocation() ? new MpdSight(text).location : null;
            urls.put(isMpd() ? entry : "v0", location == null ? line.landedAt : PlayerLine.relative(location));
            return true;
        }
        for (Matcher uri = RENDITION.matcher(text); uri.find(); ) {
            urls.put(uri.group(2) + (uri.group(1) == null ? "" : AUTO), uri.group());
        }
        keepWanted(urls);
        return !urls.isEmpty();
    }

    /** The automatic stream takes the place of the rungs. */
    private void keepWanted(Map<String, ?> renditions) {
        boolean isOnAuto = habits.contains(How.AUTO) && renditions.containsKey("v0" + AUTO);
        renditions
                .keySet()
                .removeIf(name -> isOnAuto ? name.startsWith("v") && !name.equals("v0" + AUTO) : isAuto(name));
    }

    private Map<String, SeenListing> reload() {
        Map<String, SeenListing> listings = new LinkedHashMap<>();
        List<String> names = List.copyOf(urls.keySet());
        for (String name :
                habits.contains(How.SWITCHES) ? List.of(names.get(turns / TURNS_PER_HABIT % names.size())) : names) {
            String url = urls.get(name) + (listings.isEmpty() ? awaiting(name) : "");
            Answer answer = line.get(url, "");
            String text = ignoresLocation() && rules.isOutdated() ? null : rules.onManifest(line.agent, url, answer);
            try {
                if (text != null && isMpd()) {
                    listings.putAll(new MpdSight(text).listings);
                    rules.onRepresentations(listings);
                    keepWanted(listings);
                    listings.forEach(this::onListing);
                } else if (text != null) {
                    listings.put(name, PlaylistSight.read(text));
                    onListing(name, listings.get(name));
                }
            } catch (IllegalArgumentException e) {
                stage.breach("manifest-malformed", urls.get(name) + ": " + e.getMessage());
            }
        }
        return listings;
    }

    /** What makes a page's reload block. */
    private String awaiting(String name) {
        SeenListing last = rules.lastListings().get(name);
        return habits.contains(How.PAGE)
                        && last != null
                        && last.partTarget() != null
                        && !last.entries().isEmpty()
                ? "&_HLS_msn=" + (last.edge() + 1) + "&_HLS_part="
                        + last.openParts().size()
                : "";
    }

    private void onListing(String name, SeenListing listing) {
        if (rules.isInHome() && !rules.lastListings().containsKey(name)) {
            List<Entry> entries = listing.entries();
            entries.subList(0, Math.max(0, entries.size() - JOINS_BEHIND))
                    .forEach(one -> passed.add(one.withoutParts()));
        }
        rules.onListing(name, listing);
        if (takesParts() && name.startsWith("v0") && !habits.contains(How.PAUSES) && !habits.contains(How.SWITCHES)) {
            rules.onFollowing(name, listing);
        }
    }

    /** Stops at a refusal, and then returns false. */
    private boolean fetchDue(String name, SeenListing listing, boolean again) {
        for (Part part : takesParts() ? listing.parts() : List.<Part>of()) {
            if (passed.add(part) || again) {
                rules.onPart(name, part, line.get(part.uri(), ""));
            }
        }
        for (Entry listed : listing.entries()) {
            Entry one = listed.withoutParts();
            if (!one.isGap() && (again || !passed.contains(one)) && !rules.recalls(name, one)) {
                String range = isMpd() && habits.contains(How.RANGED) ? "bytes=0-99999" : one.range();
                if (!rules.onSegment(name, one, line.get(one.uri(), range), url -> line.get(url, ""))) {
                    return false;
                }
                passed.add(one);
            }
        }
        return true;
    }
}
