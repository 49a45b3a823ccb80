package hearthcast.box.gateway;

import hearthcast.box.gateway.LiveMpd.Period;
import hearthcast.box.gateway.Numbering.Shown;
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

    /** For so long after its end, the period that players were in is still listed. dash.js learns of that end no other way. */
    private static final long LEFT_STAYS_MS = 30_000;

    /** Where players have a published period, and how much of its start they lack. */
    private record Place(long id, long startMs, long cutMs) {}

    private final String path;
    private Contents contents;
    private Shown shown;

    /** Of the periods that came from an earlier edition, by their published ids. */
    private Map<Long, Place> kept = Map.of();

    /** These place the others. */
    private long moreId;

    private long shiftMs;
    private long floorMs = Long.MIN_VALUE;

    /** Whether it has had one edition only, or later ones that carried on from that. */
    private boolean isAsPublished = true;

    /** The last period that was shown of an earlier edition, unless this one has it too. */
    private @Nullable Period left;

    private long startMs;
    private long publishedMs;

    ShownMpd(Contents first, String path) {
        this.path = path;
        this.contents = first;
        this.shown = new Shown(published(first), first.edition());
    }

    /** The latest that it has been given. */
    Contents contents() {
        return contents;
    }

    Shown shown() {
        return shown;
    }

    /** Until a new edition has something for players, they keep what they have. */
    void update(Contents now) {
        if (now.edition() != contents.edition()) {
            join(now);
        }
        contents = now;
        if (isAsPublished) {
            shown = new Shown(published(now), now.edition());
            return;
        }
        LiveMpd mpd = new LiveMpd(published(now).text());
        for (Period period : mpd.periods()) {
            Place place = placeOf(period);
            mpd.place(period, place.id, place.startMs, place.cutMs);
        }
        if (!mpd.periods().isEmpty()) {
            left = mpd.periods().getLast().endMs() > floorMs + LEFT_STAYS_MS ? null : left;
            if (left != null) {
                mpd.insert(left);
            }
            publishedMs = Math.max(publishedMs + 1, mpd.publishedMs());
            shown = new Shown(Document.of(mpd.text(startMs, shiftMs, publishedMs)), now.edition());
        } else if (mpd.hasEnded()) {
            shown = new Shown(published(now), now.edition());
        }
    }

    private Place placeOf(Period period) {
        long ownMs = period.startMs() + shiftMs;
        long atMs = Math.max(ownMs, floorMs);
        return kept.getOrDefault(period.id(), new Place(period.id() + moreId, atMs, atMs - ownMs));
    }

    private void join(Contents now) {
        LiveMpd had = new LiveMpd(shown.document().text());
        LiveMpd before = new LiveMpd(published(contents).text());
        LiveMpd after = new LiveMpd(published(now).text());
        Map<Long, Place> known = new HashMap<>();
        for (Period old : before.periods()) {
            after.periods().stream()
                    .filter(period -> period.id() == old.id() && isSame(old, period, now))
                    .forEach(period -> known.put(period.id(), placeOf(old)));
        }
        Period last = after.periods().getLast();
        startMs = had.startMs();
        publishedMs = had.publishedMs();
        floorMs = had.periods().getLast().endMs();
        kept = known;
        if (!after.hasEnded() && (known.isEmpty() || after.startMs() != before.startMs())) {
            known.clear();
            shiftMs += after.startMs() - before.startMs();
            long behindMs = floorMs - (last.endMs() + shiftMs);
            shiftMs += behindMs > BEHIND_SEGMENTS * last.segmentMs() ? behindMs : 0;
        }
        Period current = had.periods().getLast();
        left = known.values().stream().anyMatch(place -> place.id == current.id()) ? null : current;
        LiveMpd.pin(current, shown.edition());
        List<Period> news = after.periods().stream()
                .filter(period -> !known.containsKey(period.id()))
                .filter(period -> period.equals(last) || period.endMs() + shiftMs > floorMs)
                .toList();
        long firstId = news.stream().mapToLong(Period::id).min().orElse(last.id() + 1);
        long usedId = had.periods().stream().mapToLong(Period::id).max().orElse(0);
        moreId = Math.max(moreId, usedId + 1 - firstId);
        isAsPublished &= left == null
                && moreId == 0
                && shiftMs == 0
                && (after.hasEnded() || after.startMs() == startMs)
                && after.publishedMs() >= publishedMs
                && last.endMs() >= floorMs
                && news.stream().allMatch(period -> period.startMs() >= floorMs);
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
