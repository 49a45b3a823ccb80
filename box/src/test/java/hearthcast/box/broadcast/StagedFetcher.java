package hearthcast.box.broadcast;

import hearthcast.box.broadcast.Incident.Kind;
import hearthcast.client.Fetched;
import hearthcast.client.RefusedException;
import hearthcast.client.SegmentFetcher;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.viewer.Refusal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A home's viewer, with no box between it and the origins. Its other titles are the channel under other names and ids. */
final class StagedFetcher implements SegmentFetcher {
    static final String OTHER_TITLE = "other-";

    private static final int FIRST_OTHER_ID = 1000;
    private static final int RETRY_AFTER_MS = 500;

    /** A request for a part that is yet to be published. */
    private record Held(long key, long untilMs, CompletableFuture<Fetched> answer) {}

    private final Staging stage;
    private final boolean meetsFaults;
    private final List<Held> held = new ArrayList<>();
    private final List<Title> others = new ArrayList<>();

    /** @param meetsFaults if not, it reads even the disks of origins that are away */
    StagedFetcher(Staging stage, boolean meetsFaults) {
        this.stage = stage;
        this.meetsFaults = meetsFaults;
    }

    @Override
    public CompletableFuture<Fetched> fetch(long segment, Duration deadline, boolean startup, boolean mayDowngrade) {
        Title title = title(SegmentKey.title(segment));
        int track = SegmentKey.track(segment);
        if (title == null || title.track(track) == null) {
            return refused(Refusal.UNKNOWN_TITLE);
        }
        boolean isWithheld = isShort() && title.lowest(track) != track;
        if (isWithheld && mayDowngrade) {
            return fetch(SegmentKey.onTrack(segment, title.lowest(track)), deadline, startup, false);
        }
        long key = inChannel(segment);
        if (SegmentKey.sequence(key) < 0
                || SegmentKey.sequence(key) > stage.origins().edge(SegmentKey.rendition(key))) {
            return title.isPartTrack(track) ? hold(segment, deadline) : refused(Refusal.NOT_PUBLISHED);
        }
        if (isWithheld || isRefused(key)) {
            return refused(Refusal.NO_CAPACITY);
        }
        byte[] content = read(key);
        return content == null
                ? refused(Refusal.UNAVAILABLE)
                : CompletableFuture.completedFuture(new Fetched(segment, content, Fetched.From.PEER));
    }

    private byte[] read(long key) {
        List<StagedOrigin> origins = meetsFaults ? stage.origins().inReach() : stage.origins().all;
        for (StagedOrigin origin : origins) {
            if (origin.parts.containsKey(key)) {
                return origin.parts.get(key);
            }
        }
        return StagedOrigins.read(origins, key);
    }

    private CompletableFuture<Fetched> hold(long key, Duration deadline) {
        Held request = new Held(key, stage.nowMs() + deadline.toMillis(), new CompletableFuture<>());
        if (held.isEmpty()) {
            stage.strands().start("held parts", this::answerHeld);
        }
        held.add(request);
        return request.answer;
    }

    private void answerHeld() {
        while (!held.isEmpty()) {
            stage.strands().pause(Strands.TICK_MS);
            List<Held> due = held.stream()
                    .filter(one -> isPublished(one.key) || stage.nowMs() >= one.untilMs)
                    .toList();
            for (Held one : due) {
                var _ = (isPublished(one.key)
                                ? fetch(one.key, Duration.ZERO, false, false)
                                : refused(Refusal.NOT_PUBLISHED))
                        .handle((part, why) ->
                                part != null ? one.answer.complete(part) : one.answer.completeExceptionally(why));
            }
            held.removeAll(due);
        }
    }

    private boolean isPublished(long key) {
        return SegmentKey.sequence(key) <= stage.origins().edge(SegmentKey.rendition(key));
    }

    private boolean isShort() {
        return meetsFaults && stage.isDuring(Kind.SHORTAGE);
    }

    private boolean isRefused(long key) {
        return meetsFaults
                && stage.story()
                        .during(Kind.REFUSALS, stage.nowMs())
                        .anyMatch(one -> StagedOrigins.isOnTrackOf(one, key));
    }

    private static CompletableFuture<Fetched> refused(Refusal reason) {
        return CompletableFuture.failedFuture(new RefusedException(reason, RETRY_AFTER_MS));
    }

    @Override
    public CompletableFuture<Integer> outlook(long segment) {
        Title title = title(SegmentKey.title(segment));
        int track = SegmentKey.track(segment);
        return CompletableFuture.completedFuture(isShort() && title != null ? title.lowest(track) : track);
    }

    @Override
    public CompletableFuture<Integer> liveEdge(int rendition) {
        long first = inChannel(SegmentKey.inRendition(rendition, 0));
        return CompletableFuture.completedFuture(stage.origins().edge(SegmentKey.rendition(first)));
    }

    @Override
    public Title findTitle(String name) {
        Title channel = stage.control().current();
        if (channel == null || !name.startsWith(OTHER_TITLE)) {
            return name.equals(StagedControl.NAME) ? channel : null;
        }
        return others.stream()
                .filter(other -> other.name().equals(name))
                .findFirst()
                .orElseGet(() -> {
                    others.add(new Title(FIRST_OTHER_ID + others.size(), name, channel.tracks(), true, 0, 0)
                            .withProgramme(1));
                    return others.getLast();
                });
    }

    private Title title(int id) {
        return id >= FIRST_OTHER_ID
                ? others.get(id - FIRST_OTHER_ID)
                : stage.control().edition(id);
    }

    private long inChannel(long key) {
        Title channel = stage.control().current();
        return SegmentKey.title(key) < FIRST_OTHER_ID || channel == null
                ? key
                : SegmentKey.of(channel.id(), SegmentKey.track(key), SegmentKey.sequence(key));
    }

    @Override
    public Catalog catalog() {
        return new Catalog() {
            @Override
            public Title title(int id) {
                return StagedFetcher.this.title(id);
            }

            @Override
            public List<Title> titles() {
                List<Title> all = new ArrayList<>(stage.control().editions());
                all.addAll(others);
                return all;
            }
        };
    }
}
