package hearthcast.box.gateway;

import hearthcast.box.gateway.LiveMpd.Period;
import hearthcast.box.gateway.Numbering.Shown;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The timeline that this gateway's players have of one live MPD, through all its editions. A time may not name a second
 * segment, nor an id a second period. So a new edition's periods, unless they have segments that were shown, start where
 * those ended at the earliest, under ids of their own. Where that changes nothing, the MPD is sent as published.
 */
final class ShownMpd {
    /** A new edition that ends more segments than this before what was shown has another clock. */
    private static final int BEHIND_SEGMENTS = 5;

    /** For so long, the period that players were in is still listed. dash.js learns of its end no other way. */
    private static final long LEFT_STAYS_MS = 30_000;

    /** Those who were watching get the end on their own timeline, and then ask no more. */
    private static final Duration END_SEEN_WITHIN = Duration.ofSeconds(15);

    /** Allowed for an update's way to a player, and for a timer that is late. */
    private static final long RELOAD_TAKES_MS = 2000;

    /** dash.js seeks to a dynamic MPD's end if it stalls near it, and may never finish that seek. */
    private static final long BEYOND_END_MS = 10_000;

    /** dash.js looks for a static MPD's first segment in steps of half a second, and a timeline may count from 1970. */
    private static final Duration LONGEST_LEAD = Duration.ofDays(1);

    /** Where players have a published period, and how much of its start they lack. */
    record Place(long id, long startMs, long cutMs) {}

    /**
     * How an edition is laid over the players' timeline.
     *
     * @param kept the periods that came from an earlier edition, by their published ids; the next three place the others
     * @param startMs the date at which the players' timeline starts
     * @param laterMs what is added to the time of publishing, which may not go back
     */
    record Layout(
            int edition, Map<Long, Place> kept, long moreId, long shiftMs, long floorMs, long startMs, long laterMs) {}

    private final String path;
    private final Standstill standstill = new Standstill();
    private Contents contents;
    private Shown shown;

    /** Null while it has had one edition only, or later ones that carried on from that. */
    private @Nullable Layout layout;

    /** The last period that was shown of an earlier edition, unless this one has it too. */
    private @Nullable Period left;

    private @Nullable Long watchedUntilNs;

    /** What players last got of the running channel, until they are told of its end. */
    private @Nullable Shown running;

    private @Nullable Shown closing;
    private long closingUntilNs;

    /** What those get who tune in after the end. */
    private @Nullable Shown recording;

    private long leftUntilMs;

    /** @param remembered what {@link #layout} gave before the gateway restarted */
    ShownMpd(Contents first, String path, @Nullable Layout remembered) {
        this.path = path;
        this.contents = first;
        this.shown = new Shown(published(first), first.edition());
        this.layout = remembered != null && remembered.edition == first.edition() ? remembered : null;
        update(first);
    }

    @Nullable
    Layout layout() {
        return layout;
    }

    /** The latest that it has been given. */
    Contents contents() {
        return contents;
    }

    Shown shown(long nowNs) {
        if (!shown.document().text().contains(" type=\"static\"")) {
            watchedUntilNs = nowNs + END_SEEN_WITHIN.toNanos();
            running = standstill.apply(shown, nowNs);
            return running;
        }
        if (watchedUntilNs != null && nowNs - watchedUntilNs < 0) {
            return ending(nowNs);
        }
        if (recording == null) {
            String text = new LiveMpd(shown.document().text()).fromFirstSegment(LONGEST_LEAD.toMillis());
            recording = text == null ? shown : new Shown(Document.of(text), shown.edition());
        }
        return recording;
    }

    /**
     * Those who were watching first get a dynamic MPD with a length, and the static one two updates later. Shaka Player, if it
     * has had no length before, adds the time at which it tuned in to the static one's, and waits for the rest for good.
     */
    private Shown ending(long nowNs) {
        if (running != null) {
            LiveMpd mpd = new LiveMpd(shown.document().text());
            mpd.runOnAs(new LiveMpd(running.document().text()), BEYOND_END_MS);
            closing = new Shown(Document.of(mpd.text()), shown.edition());
            closingUntilNs = nowNs
                    + Duration.ofMillis(2 * mpd.updateMs() + RELOAD_TAKES_MS).toNanos();
            watchedUntilNs = closingUntilNs + END_SEEN_WITHIN.toNanos();
            running = null;
        }
        return closing != null && nowNs - closingUntilNs < 0 ? closing : shown;
    }

    /** Until a new edition has something for players, they keep what they have. */
    void update(Contents now) {
        if (now.edition() != contents.edition()) {
            join(now);
        }
        contents = now;
        recording = null;
        Layout laid = layout;
        if (laid == null) {
            shown = new Shown(published(now), now.edition());
            return;
        }
        LiveMpd mpd = new LiveMpd(published(now).text());
        for (Period period : mpd.periods()) {
            Place place = placeOf(period);
            mpd.place(period, place.id, place.startMs, place.cutMs);
        }
        if (!mpd.periods().isEmpty()) {
            Period last = mpd.periods().getLast();
            if (left != null && last.startMs() > left.startMs()) {
                leftUntilMs = Math.min(leftUntilMs, last.endMs() + LEFT_STAYS_MS);
                left = last.endMs() > leftUntilMs ? null : left;
            }
            if (left != null) {
                mpd.insert(left);
            }
            shown = new Shown(
                    Document.of(mpd.text(laid.startMs, laid.shiftMs, mpd.publishedMs() + laid.laterMs)), now.edition());
        } else if (mpd.hasEnded()) {
            shown = new Shown(published(now), now.edition());
        }
    }

    private Place placeOf(Period period) {
        Layout laid = layout;
        if (laid == null) {
            return new Place(period.id(), period.startMs(), 0);
        }
        long ownMs = period.startMs() + laid.shiftMs;
        long atMs = Math.max(ownMs, laid.floorMs);
        return laid.kept.getOrDefault(period.id(), new Place(period.id() + laid.moreId, atMs, atMs - ownMs));
    }

    private void join(Contents now) {
        LiveMpd had = new LiveMpd(shown.document().text());
        LiveMpd before = new LiveMpd(published(contents).text());
        LiveMpd after = new LiveMpd(published(now).text());
        long movedMs = after.hasEnded() ? 0 : after.startMs() - before.startMs();
        Map<Long, Place> known = new HashMap<>();
        for (Period old : before.periods()) {
            after.periods().stream()
                    .filter(period -> movedMs == 0 && period.id() == old.id() && isSame(old, period, now))
                    .forEach(period -> known.put(period.id(), placeOf(old)));
        }
        Period current = had.periods().getLast();
        Period last = after.periods().getLast();
        long floorMs = current.endMs();
        long byDateMs = (layout == null ? 0 : layout.shiftMs) + movedMs;
        long behindMs = floorMs - (last.endMs() + byDateMs);
        long shiftMs = byDateMs + (known.isEmpty() && behindMs > BEHIND_SEGMENTS * last.segmentMs() ? behindMs : 0);
        List<Period> news = after.periods().stream()
                .filter(period -> !known.containsKey(period.id()))
                .filter(period -> period.equals(last) || period.endMs() + shiftMs > floorMs)
                .toList();
        long firstId = news.stream().mapToLong(Period::id).min().orElse(last.id() + 1);
        long usedId = had.periods().stream().mapToLong(Period::id).max().orElse(0);
        long moreId = Math.max(layout == null ? 0 : layout.moreId, usedId + 1 - firstId);
        long laterMs = Math.max(0, had.publishedMs() - after.publishedMs());
        left = known.values().stream().anyMatch(place -> place.id == current.id()) ? null : current;
        leftUntilMs = Long.MAX_VALUE;
        LiveMpd.pin(current, shown.edition());
        boolean carriesOn = layout == null
                && left == null
                && moreId == 0
                && laterMs == 0
                && last.endMs() >= floorMs
                && news.stream().allMatch(period -> period.startMs() >= floorMs);
        layout = carriesOn
                ? null
                : new Layout(now.edition(), known, moreId, shiftMs, floorMs, had.startMs(), laterMs + 1);
    }

    /** Whether the two have segments in common, and no name that differs. */
    private boolean isSame(Period old, Period period, Contents now) {
        Map<String, Long> had = LiveMpd.checksums(old, contents.index(), path);
        Map<String, Long> common = LiveMpd.checksums(period, now.index(), path);
        common.keySet().retainAll(had.keySet());
        return old.startMs() == period.startMs()
                && !common.isEmpty()
                && had.entrySet().containsAll(common.entrySet());
    }

    private Document published(Contents of) {
        return Objects.requireNonNull(of.document(path));
    }
}
