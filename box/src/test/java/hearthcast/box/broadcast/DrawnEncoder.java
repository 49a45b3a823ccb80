package hearthcast.box.broadcast;

import hearthcast.box.broadcast.Incident.How;
import hearthcast.box.broadcast.Incident.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The encoder that a {@link Story} describes: its feeds, and when their manifests are written. Only the main one has faults. */
final class DrawnEncoder {
    static final String MAIN = "a";
    static final String SPARE = "b";
    static final String MPD = "top.mpd";

    private static final String TOP = "top.m3u8";

    final String id;

    /** The manifests that publishers are given. */
    final List<String> entries = new ArrayList<>();

    private final Story story;
    private final EncoderFolder folder;
    private final List<Feed> feeds = new ArrayList<>();
    private final Map<Feed, List<Shot>> listed = new HashMap<>();
    private final Map<Feed, List<Shot>> inMpd = new HashMap<>();
    private final Set<Feed> changed = new HashSet<>();
    private final Set<Incident> outlived = new HashSet<>();
    private boolean writesEnd = true;
    private boolean hasEverEnded;

    DrawnEncoder(Story story, String id, EncoderFolder folder, Shots shots) {
        this.story = story;
        this.id = id;
        this.folder = folder;
        story.renditions().forEach(name -> feeds.add(new Feed(story, id, name, feeds.size(), folder, shots)));
        if (story.hasPlaylists()) {
            entries.add(story.has(Trait.LONE) && feeds.size() == 1 ? "v0.m3u8" : TOP);
        }
        if (story.has(Trait.DASH)) {
            entries.add(story.of(Trait.DASH) == 3 ? 0 : entries.size(), MPD);
        }
    }

    List<String> entryPaths() {
        return entries.stream().map(folder::pathOf).toList();
    }

    /** What all its formats list just now. */
    List<Shot> listed() {
        return feeds.stream()
                .flatMap(feed -> listed.getOrDefault(feed, List.of()).stream())
                .toList();
    }

    boolean isDone() {
        return feeds.stream().allMatch(Feed::isDone);
    }

    boolean hasEnded() {
        return isDone() && writesEnd;
    }

    boolean hasEverEnded() {
        return hasEverEnded;
    }

    /** One MPD cannot have a rendition that restarts alone. */
    void restart(Incident incident) {
        List<Feed> concerned = feeds.stream()
                .filter(feed -> story.has(Trait.DASH) || incident.concerns(feed.name))
                .toList();
        if (concerned.stream().noneMatch(feed -> feed.isDown() || feed.isDone())) {
            long next = concerned.stream().mapToLong(Feed::nextNumber).max().orElse(0);
            concerned.forEach(feed -> feed.restart(incident, next));
            concerned.stream().filter(feed -> feed.hasEnded).forEach(changed::add);
        }
    }

    void shutDown(Incident incident) {
        if (feeds.stream().noneMatch(Feed::isDone)) {
            writesEnd = incident.is(How.ENDING);
            feeds.forEach(Feed::windDown);
        }
    }

    void step(long nowMs) {
        feeds.forEach(feed -> advance(feed, nowMs));
        for (Feed feed : feeds) {
            if (isHeld(feed, Kind.UNREADABLE, nowMs)) {
                unlist(feed);
            }
        }
        List<Feed> due = changed.isEmpty()
                ? List.of()
                : feeds.stream()
                        .filter(feed -> changed.contains(feed) && !feed.made.isEmpty())
                        .filter(feed -> !isHeld(feed, Kind.LAG, nowMs) && !isHeld(feed, Kind.UNREADABLE, nowMs))
                        .toList();
        due.forEach(this::list);
        if (!due.isEmpty() && story.has(Trait.DASH)) {
            folder.writeIfOther(MPD, MpdWriter.write(story, feeds, inMpd));
        }
        if (!due.isEmpty() && entries.contains(TOP)) {
            folder.writeIfOther(
                    TOP,
                    PlaylistWriter.top(
                            story, feeds.stream().filter(Feed::isInLadder).toList()));
        }
    }

    private void advance(Feed feed, long nowMs) {
        boolean wasDone = feed.isDone();
        int run = feed.run();
        if (feed.advance(nowMs)) {
            changed.add(feed);
        }
        if (feed.run() != run) {
            // No manifest may go on naming files that are being written again.
            story.during(Kind.LAG, nowMs).filter(lag -> holds(lag, feed)).forEach(outlived::add);
            if (feed.made.isEmpty()) {
                unlist(feed);
            }
        }
        if (writesEnd && !feed.hasEnded && (wasDone || (feed.isDone() && story.has(Trait.PROMPT_END)))) {
            feed.hasEnded = true;
            changed.add(feed);
        }
    }

    private boolean isHeld(Feed feed, Kind kind, long nowMs) {
        return id.equals(MAIN)
                && story.during(kind, nowMs).anyMatch(one -> holds(one, feed) && !outlived.contains(one));
    }

    private boolean holds(Incident incident, Feed feed) {
        return story.has(Trait.DASH) || incident.concerns(feed.name);
    }

    private void unlist(Feed feed) {
        listed.remove(feed);
        inMpd.remove(feed);
        changed.add(feed);
        folder.delete(feed.name + ".m3u8");
        folder.delete(MPD);
    }

    private void list(Feed feed) {
        changed.remove(feed);
        hasEverEnded |= feed.hasEnded;
        int from = Math.max(0, feed.made.size() - story.window());
        List<Shot> recent = feed.made.subList(from, feed.made.size());
        // After an absence its playlist begins afresh. An MPD keeps its earlier periods.
        List<Shot> inPlaylist = recent.reversed().stream()
                .takeWhile(shot -> !shot.isAbsent)
                .toList()
                .reversed();
        inMpd.put(feed, recent.stream().filter(shot -> !shot.isAbsent).toList());
        listed.put(feed, story.hasPlaylists() ? inPlaylist : inMpd.get(feed));
        if (story.hasPlaylists() && !inPlaylist.isEmpty()) {
            folder.writeIfOther(feed.name + ".m3u8", PlaylistWriter.media(story, feed, inPlaylist));
        }
        Shot gone = story.has(Trait.DELETES) && from >= 2 ? feed.made.get(from - 2) : null;
        if (gone != null && !gone.isAd && gone.offset < 0) {
            folder.delete(gone.file);
        }
    }
}
