package hearthcast.publisher.hls;

import hearthcast.publisher.hls.LiveWindow.Entry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives the media playlists of one ladder one timeline, through restarts and takeovers. The first to begin a new run decides the
 * <em>seam</em> for all: its first segment, the players' number for that, and the count of discontinuities, which RFC 8216, 6.2.4, has
 * alike in all. It leaves room for the foremost playlist, and those that were behind come up to it with gaps. One that has no new run
 * marks the seam all the same. Thread-safe. See journal/one-seam.md.
 */
final class LiveSeams {
    /** An index or an encoder may catch one playlist this many segments ahead of another. */
    private static final int APART = 2;

    /** Numbers that are further apart than most windows are long do not meet. */
    private static final int MOST_FILLED = 32;

    /** What a listing shows of whether its encoder made the segments that players had from another publisher. */
    enum Proof {
        SAME,
        /** It has them, but so might any encoder: they are subtitles or gaps, or come again and again. */
        WEAK,
        OTHER,
        /** It is sound, and has other bytes under that number. Equal pictures are then a still, which any encoder makes alike. */
        OTHER_SOUND
    }

    /**
     * A playlist's newest segment.
     *
     * @param number the encoder's
     * @param sequence the players' number
     * @param added to the encoder's count of discontinuities
     * @param last the newest that the encoder lists, or -1 if that may be another encoder
     */
    record Edge(long number, long sequence, long discontinuities, long added, long last, int segmentMs, long seenMs) {
        long ahead() {
            return sequence - number;
        }
    }

    /**
     * The first segment of a run, as its encoder lists it.
     *
     * @param level that of the moment after the newest that any playlist has had. It is higher if this one makes up for a lag.
     * @param discontinuities up to and including its own
     * @param isOldest whether none before it is listed
     * @param last the newest that is listed
     * @param isFresh whether the listing cannot be the last one's after it has slid
     * @param isBroken whether players need a discontinuity before it, even if it has the other playlists' numbers
     * @param isRenumbered whether the listing has players' segments before it, so that no number has been skipped
     * @param closing how many numbers the run before has yet to use
     * @param clearance if the numbers have gone back, the length of a window that a fallback may have them in; otherwise 0
     */
    record Start(
            long number,
            long level,
            long discontinuities,
            boolean isMarked,
            boolean isOldest,
            long last,
            int segmentMs,
            boolean isFresh,
            boolean isBroken,
            boolean isRenumbered,
            int closing,
            int clearance) {}

    /** @param discontinuities up to and including its own */
    record Gap(int durationMs, long discontinuities) {}

    /**
     * Where a run begins for players.
     *
     * @param gaps between the run before and this one
     * @param jumps whether the window starts afresh, without those
     * @param hasSlid whether the run before goes on, and its window has slid past what players have
     */
    record Landing(
            long sequence, long discontinuities, boolean isMarked, List<Gap> gaps, boolean jumps, boolean hasSlid) {
        Landing afresh() {
            return new Landing(sequence, discontinuities, true, List.of(), true, hasSlid);
        }
    }

    /** The count of discontinuities to come up to, and the encoder's number from which on. */
    record Owed(long discontinuities, long from) {
        static final Owed NOTHING = new Owed(0, 0);
    }

    /**
     * @param markAt the players' number that no playlist had reached
     * @param skippedFrom the encoder's number that the first playlist was to take next
     * @param skippedTo the one that it went on with
     */
    private record Seam(long discontinuities, long markAt, long skippedFrom, long skippedTo, long sinceMs) {}

    private final List<Lane> lanes = new ArrayList<>();
    private Seam seam = new Seam(0, 0, -1, -1, Long.MIN_VALUE);

    synchronized Lane add(LiveWindow window) {
        lanes.add(new Lane(window));
        return lanes.getLast();
    }

    /** Whether some playlist of pictures has been compared with what players had from another publisher. */
    synchronized boolean hasVerdict() {
        return proofs().findAny().isPresent();
    }

    /** Whether some playlists have only just had a moment that others are about to get. */
    synchronized boolean isInTurn(long nowMs) {
        List<Edge> edges =
                lanes.stream().flatMap(lane -> Stream.ofNullable(lane.edge)).toList();
        long foremost = edges.stream().mapToLong(Edge::sequence).max().orElse(0);
        return edges.stream().anyMatch(edge -> edge.sequence == foremost - 1)
                && edges.stream()
                        .allMatch(edge -> edge.sequence < foremost || nowMs - edge.seenMs < edge.segmentMs / 2);
    }

    synchronized boolean isSameEncoder() {
        return !hasOtherSound() && proofs().anyMatch(proof -> proof == Proof.SAME);
    }

    /** Sound that has yet to pass the pictures' last seam is only of a later run. */
    private boolean hasOtherSound() {
        return lanes.stream()
                .anyMatch(lane -> lane.proof == Proof.OTHER_SOUND
                        && lanes.stream().allMatch(other -> other.adoptedSeam <= lane.adoptedSeam));
    }

    private boolean isOtherEncoder() {
        return hasOtherSound() || (!isSameEncoder() && proofs().anyMatch(proof -> proof != Proof.WEAK));
    }

    private Stream<Proof> proofs() {
        return lanes.stream().filter(lane -> lane.hasPictures).flatMap(lane -> Stream.ofNullable(lane.proof));
    }

    private static boolean lastAlike(int oneMs, int otherMs) {
        return 2L * Math.max(oneMs, otherMs) < 3L * Math.min(oneMs, otherMs);
    }

    /** One media playlist's part in it. */
    final class Lane {
        private final LiveWindow window;
        private @Nullable Edge edge;
        private @Nullable Proof proof;
        private boolean hasPictures;

        /** The encoder's number of its run's first segment, or -1. */
        private long runFrom = -1;

        /** The same for {@link Start#level}. */
        private long level = -1;

        /** The players' number after those that another publisher gave them, or -1. */
        private long adoptedUntil = -1;

        /** Whether it would have begun earlier, had its listing reached further back. */
        private boolean wasCut;

        /** By the players' numbers, the gaps before that which stand for no time. */
        private long timelessFrom;

        private long timelessUntil;

        /** The count of discontinuities at the last seam that it had passed under another publisher. */
        private long adoptedSeam;

        /**
         * Whether its newest segment has come with others of far higher numbers, as when those are cut a little shorter. Their lead is
         * then no time that it has missed.
         */
        private boolean trails;

        private Lane(LiveWindow window) {
            this.window = window;
        }

        void setPictures(boolean has) {
            synchronized (LiveSeams.this) {
                hasPictures = has;
            }
        }

        boolean hasPictures() {
            synchronized (LiveSeams.this) {
                return hasPictures;
            }
        }

        /** It is no longer followed. */
        void remove() {
            synchronized (LiveSeams.this) {
                lanes.remove(this);
            }
        }

        /** What a successor needs for {@link #adopt}: where its run began, the last seam that it has passed, and whether it trails. */
        String note() {
            synchronized (LiveSeams.this) {
                long passed = Math.max(adoptedSeam, seam.discontinuities);
                return runFrom + " " + (edge == null ? 0 : Math.min(passed, edge.discontinuities))
                        + (trails ? " 1" : " 0");
            }
        }

        void adopt(Edge newest, long itsRunFrom, long itsSeam, boolean itTrails) {
            synchronized (LiveSeams.this) {
                edge = newest;
                runFrom = itsRunFrom;
                level = itsRunFrom;
                adoptedUntil = newest.sequence + 1;
                adoptedSeam = itsSeam;
                trails = itTrails;
            }
        }

        /**
         * The other publisher may have died before every playlist had passed its last seam, which still holds for the same encoder.
         *
         * @param found its newest segment in the listing, if that has it
         */
        void onCompared(Proof shown, @Nullable Start found, long nowMs) {
            synchronized (LiveSeams.this) {
                proof = shown;
                Edge own = edge;
                if (own == null || found == null || shown != Proof.SAME) {
                    return;
                }
                runFrom += runFrom < 0 ? 0 : found.number - own.number;
                level = runFrom;
                edge = new Edge(
                        found.number,
                        own.sequence,
                        own.discontinuities,
                        own.discontinuities - found.discontinuities,
                        found.last,
                        own.segmentMs,
                        nowMs);
                if (hasPictures && adoptedSeam > seam.discontinuities) {
                    seam = new Seam(adoptedSeam, 0, -1, -1, Long.MIN_VALUE);
                }
            }
        }

        /** Whether it begins a new run at a takeover, though it lists the last segments that players had. */
        boolean isOverruled(long last, int segmentMs, long nowMs) {
            synchronized (LiveSeams.this) {
                return isOtherEncoder() || hasMissedSeam(last, segmentMs, nowMs);
            }
        }

        /** Whether a playlist that the encoder numbers like this listing has begun a new run. */
        boolean hasMissedSeam(long last, int segmentMs, long nowMs) {
            synchronized (LiveSeams.this) {
                return lacksSeam() && leader(last, segmentMs, nowMs) != null;
            }
        }

        /**
         * The {@link Start#level} at a takeover: that of the others, if they have begun.
         *
         * @param own the one that it would choose by itself
         */
        long level(long own, long last, int segmentMs, long nowMs) {
            synchronized (LiveSeams.this) {
                Lane leader = lacksSeam() ? leader(last, segmentMs, nowMs) : null;
                return leader == null || leader.level < 0
                        ? own
                        : leader.wasCut ? Math.min(own, leader.level) : leader.level;
            }
        }

        /**
         * How many segments it has to make up for at a takeover. Rungs begin together, after the foremost, since players switch between
         * them. Sound and subtitles have no stand-in, and begin where they stopped.
         */
        long lag() {
            synchronized (LiveSeams.this) {
                List<Lane> ahead = others().filter(other -> adoptedUntil >= 0
                                && other.adoptedUntil > adoptedUntil
                                && isWithinReach(other, other.adoptedUntil - adoptedUntil))
                        .toList();
                return ahead.stream().mapToLong(other -> other.adoptedUntil).reduce(adoptedUntil, Math::max)
                        - ahead.stream()
                                .filter(other -> hasPictures && other.hasPictures)
                                .mapToLong(other -> other.adoptedUntil)
                                .reduce(adoptedUntil, Math::max);
            }
        }

        /** The players' number of the newest moment that another publisher gave them in any playlist that is numbered like this one. */
        long adoptedByAny() {
            synchronized (LiveSeams.this) {
                return others().filter(other -> other.adoptedUntil - adoptedUntil <= APART
                                        && lastAlike(edge().segmentMs, other.edge().segmentMs))
                                .mapToLong(other -> other.adoptedUntil)
                                .reduce(adoptedUntil, Math::max)
                        - 1;
            }
        }

        /** Whether the seam that it has yet to pass is at this number of the encoder's, where another playlist was to go on. */
        boolean hasAnotherBegunAt(long number) {
            synchronized (LiveSeams.this) {
                return lacksSeam() && seam.skippedFrom == number && seam.skippedTo == number;
            }
        }

        /** Whether the encoder is known to drop segments from some playlist. */
        boolean hasSlidingSibling() {
            synchronized (LiveSeams.this) {
                return others().anyMatch(other -> !other.window.keepsAll());
            }
        }

        /** @param mayLag whether it is often written late, as subtitles are */
        void onTaken(Edge newest, boolean mayLag) {
            synchronized (LiveSeams.this) {
                edge = newest;
                if (!mayLag && newest.number == newest.last) {
                    trails = others().filter(this::mayBeCutShorter)
                            .map(Lane::edge)
                            .anyMatch(other -> (trails || other.discontinuities == newest.discontinuities)
                                    && other.sequence - newest.sequence > APART);
                }
            }
        }

        /**
         * A playlist that goes on as before has to count another's restart, as when a backup stream has an encoder of its own. One
         * that listed its newest segment before that may be about to restart too. One that still lists what the other has missed
         * counts it at the same segment.
         *
         * @param last the newest that it lists
         */
        Owed owed(long last, long sightedMs) {
            synchronized (LiveSeams.this) {
                Edge own = edge;
                if (own == null || !lacksSeam() || seam.discontinuities - own.discontinuities > MOST_FILLED) {
                    return Owed.NOTHING;
                }
                long next = own.number + 1;
                if (seam.skippedFrom >= 0
                        && seam.skippedFrom < seam.skippedTo
                        && next >= seam.skippedFrom - APART
                        && next <= seam.skippedTo
                        && last + APART >= seam.skippedTo) {
                    return new Owed(seam.discontinuities, seam.skippedTo);
                }
                long from = seam.markAt - own.ahead() <= last + APART + 1 ? seam.markAt - own.ahead() : 0;
                return sightedMs >= seam.sinceMs ? new Owed(seam.discontinuities, from) : Owed.NOTHING;
            }
        }

        /** Whether its own bytes show where players' segments end in its listing. */
        boolean knowsItsPlace() {
            synchronized (LiveSeams.this) {
                return proof == Proof.SAME && !(hasPictures && hasOtherSound());
            }
        }

        boolean isSameEncoder() {
            return LiveSeams.this.isSameEncoder();
        }

        /**
         * Places the first segment of a run, which is then as good as taken.
         *
         * @param isStill whether it is still the first, now that no other playlist can begin meanwhile
         * @return null if not
         */
        @Nullable
        Landing begin(Start start, BooleanSupplier isStill, long nowMs) {
            synchronized (LiveSeams.this) {
                if (!isStill.getAsBoolean()) {
                    return null;
                }
                Edge own = edge;
                Landing landing = own == null ? open(start, nowMs) : goOn(own, start, nowMs);
                runFrom = start.number;
                level = start.level;
                wasCut = start.isOldest;
                edge = new Edge(
                        start.number,
                        landing.sequence,
                        landing.discontinuities,
                        landing.discontinuities - start.discontinuities,
                        start.last,
                        start.segmentMs,
                        nowMs);
                return landing;
            }
        }

        /** A playlist that is new takes on what the others add to the encoder's numbers. */
        private Landing open(Start start, long nowMs) {
            Lane leader = leader(start.last, start.segmentMs, nowMs);
            long ahead = leader == null ? 0 : leader.edge().ahead();
            long added = others().map(Lane::edge)
                    .filter(other -> other.last >= 0)
                    .max(Comparator.comparingLong(Edge::seenMs).thenComparingLong(Edge::added))
                    .map(Edge::added)
                    .orElse(0L);
            return new Landing(
                    start.number + ahead < 0 ? start.number : start.number + ahead,
                    Math.max(start.discontinuities + added, start.isMarked ? 1 : 0),
                    start.isMarked,
                    List.of(),
                    false,
                    false);
        }

        private Landing goOn(Edge own, Start start, long nowMs) {
            long next = own.sequence + 1 + start.closing;
            Lane leader = leader(start.last, start.segmentMs, nowMs);
            boolean joins = lacksSeam();
            // It has only been away, while the others went on.
            boolean rejoins = !joins
                    && leader != null
                    && !start.isBroken
                    && leader.edge().ahead() == own.ahead()
                    && leader.edge().number >= start.number - 1;
            List<Lane> near = others().filter(other -> isWithinReach(other, other.edge().sequence - own.sequence))
                    .toList();
            long foremost = near.stream()
                    .mapToLong(other -> other.before(start, own, nowMs) + 1)
                    .reduce(next, Math::max);
            long sequence;
            if (rejoins) {
                sequence = Math.max(next, start.number + own.ahead());
            } else if (leader != null && canFollow(leader, start, next)) {
                sequence = start.number + leader.edge().ahead();
                timelessUntil = !joins ? 0 : start.number <= leader.level ? sequence : leader.timelessUntil;
                timelessFrom = !joins ? 0 : timelessUntil - (leader.timelessUntil - leader.timelessFrom);
            } else {
                timelessFrom = Math.max(next, foremost - (start.level - start.number));
                sequence = start.isRenumbered ? timelessFrom : nearEncoders(own, start, timelessFrom);
                timelessUntil = sequence;
            }
            long least = own.discontinuities + (rejoins && !start.isMarked ? 0 : 1);
            if (rejoins && leader != null) {
                // The encoder may number the two a segment apart, and still count alike.
                least = Math.max(least, Math.min(start.discontinuities + own.added, leader.edge().discontinuities));
            }
            long count = Math.max(
                    least,
                    leader != null
                            ? leader.discontinuitiesAt(start)
                            : joins && seam.discontinuities - least <= MOST_FILLED
                                    ? seam.discontinuities
                                    : mostDiscontinuities(own, start, nowMs) + 1);
            boolean isNew = !rejoins && (leader == null || count > leader.discontinuitiesAt(start));
            if (isNew && count > seam.discontinuities) {
                long markAt = near.stream()
                        .mapToLong(other -> other.edge().sequence + 1)
                        .reduce(sequence, Math::max);
                seam = new Seam(count, markAt, leader == null ? own.number + 1 : -1, start.number, nowMs);
            }
            long unmarked = count - own.discontinuities - 1;
            long lacking = sequence - next - Math.max(0, timelessUntil - Math.max(next, timelessFrom));
            boolean isFar = Math.max(lacking, unmarked) > Math.max(APART, window.length());
            boolean hasSlid = rejoins && !start.isFresh;
            if (hasSlid ? !window.saysEvent() : isFar && !window.keepsAll()) {
                return new Landing(sequence, count, start.isMarked || !rejoins, List.of(), true, hasSlid);
            }
            sequence = Math.max(sequence, next + unmarked);
            List<Gap> gaps = gaps(own, next, sequence, count, start.isMarked || isNew);
            long before = gaps.isEmpty() ? own.discontinuities : gaps.getLast().discontinuities;
            return new Landing(sequence, count, count > before, gaps, false, hasSlid);
        }

        /**
         * A fallback has the encoder's numbers, and hls.js stops for good if its window has one of them for another file than the
         * gateway's had. So the few that an encoder has skipped are filled, and one that has gone back a few is left a whole window
         * behind.
         */
        private long nearEncoders(Edge own, Start start, long least) {
            long wanted = start.number + (least - start.number < start.clearance ? 2L * start.clearance : 0);
            // A playlist with a longer window may yet take the numbers that this one has missed.
            long unbroken = start.isFresh || own.last < 0 ? wanted : start.number + own.ahead();
            return Stream.of(wanted, unbroken)
                    .filter(sequence -> sequence - least < MOST_FILLED)
                    .reduce(least, Math::max);
        }

        /** They are as long as the other playlists' segments of their numbers, and have their discontinuities. */
        private List<Gap> gaps(Edge own, long from, long until, long count, boolean isMarked) {
            List<LiveWindow> models = others().filter(other -> lastAlike(other.edge().segmentMs, own.segmentMs))
                    .map(other -> other.window)
                    .toList();
            List<Gap> gaps = new ArrayList<>();
            long before = own.discontinuities;
            for (long sequence = from; sequence < until; sequence++) {
                long at = sequence;
                Entry model = models.stream()
                        .flatMap(other -> Stream.ofNullable(other.entry(at)))
                        .findFirst()
                        .orElse(null);
                long wanted = Math.max(count - (until - at), model == null ? 0 : model.discontinuities());
                before += wanted > before && before < count - (isMarked ? 1 : 0) ? 1 : 0;
                boolean isTimeless = at >= timelessFrom && at < timelessUntil;
                gaps.add(new Gap(
                        isTimeless
                                ? 1
                                : model == null
                                        ? own.segmentMs
                                        : model.segment().durationMs(),
                        before));
            }
            return gaps;
        }

        /** Whether another playlist has passed a seam that this one has yet to. */
        boolean lacksSeam() {
            synchronized (LiveSeams.this) {
                return edge != null && edge.discontinuities < seam.discontinuities;
            }
        }

        /** The foremost of those that have gone on without it, and whose encoder numbers them as it does this one. */
        private @Nullable Lane leader(long last, int segmentMs, long nowMs) {
            Edge own = edge;
            return others().filter(other -> {
                        Edge its = other.edge();
                        boolean hasGoneOn = own == null
                                || (lacksSeam()
                                        ? !other.lacksSeam()
                                        : own.last < 0
                                                ? !isOtherEncoder()
                                                : (its.number > own.number && its.discontinuities > own.discontinuities)
                                                        || (its.number > own.number + 1 && its.seenMs > own.seenMs)
                                                        || its.seenMs > own.seenMs + segmentMs * 3L / 2);
                        return hasGoneOn
                                && its.last >= 0
                                && lastAlike(its.segmentMs, segmentMs)
                                && last >= its.last - APART
                                && last - its.last <= APART + (nowMs - its.seenMs) / segmentMs;
                    })
                    .max(Comparator.comparingLong((Lane other) -> other.edge().ahead())
                            .thenComparingLong(other -> other.edge().seenMs))
                    .orElse(null);
        }

        /** Whether it can take on the other's numbers. An event's gaps have to stand for time that it has really missed. */
        private boolean canFollow(Lane leader, Start start, long next) {
            long sequence = start.number + leader.edge().ahead();
            return sequence >= next
                    && !isNumberedLowerThan(leader, sequence - next)
                    && (!window.keepsAll()
                            || leader.edge().ahead() == edge().ahead()
                            || Math.min(sequence, leader.timelessFrom) - next <= APART
                            || beganWith(leader));
        }

        /** Whether the other is so many ahead since it has had more of the programme, and not since it is numbered otherwise. */
        private boolean isWithinReach(Lane other, long lead) {
            return lastAlike(edge().segmentMs, other.edge().segmentMs)
                    && !isNumberedLowerThan(other, lead)
                    && (window.keepsAll() ? lead <= APART || beganWith(other) : lead <= MOST_FILLED);
        }

        private boolean isNumberedLowerThan(Lane other, long lead) {
            return trails && mayBeCutShorter(other) && lead > APART;
        }

        /** Rungs are cut alike, unless their lengths show otherwise. */
        private boolean mayBeCutShorter(Lane other) {
            return !hasPictures || !other.hasPictures || other.edge().segmentMs < edge().segmentMs;
        }

        private boolean beganWith(Lane other) {
            return Math.abs(window.firstSequence() - other.window.firstSequence()) <= APART;
        }

        /**
         * The players' number of its last segment before another playlist's new run. If it has only just had one, it has not stopped with
         * the other, and its newest are of the moments that the other lists.
         */
        private long before(Start start, Edge others, long nowMs) {
            Edge own = edge();
            boolean runsOn = others.last >= 0
                    && own.last >= 0
                    && nowMs - own.seenMs < own.segmentMs / 2
                    && own.seenMs - others.seenMs > own.segmentMs / 2;
            return own.sequence - (runsOn ? start.last - start.number + 1 : 0);
        }

        /** Encoders may count their playlists' discontinuities from anywhere. */
        private long mostDiscontinuities(Edge own, Start start, long nowMs) {
            return others().filter(other ->
                            other.edge().discontinuities - own.discontinuities <= MOST_FILLED || beganWith(other))
                    .mapToLong(other -> {
                        Entry entry = other.window.entry(other.before(start, own, nowMs));
                        return entry == null ? other.edge().discontinuities : entry.discontinuities();
                    })
                    .reduce(own.discontinuities, Math::max);
        }

        /** Its count at the segment with which another playlist starts. */
        private long discontinuitiesAt(Start start) {
            Edge own = edge();
            Entry entry = start.number < runFrom ? null : window.entry(start.number + own.ahead());
            return entry != null
                    ? entry.discontinuities()
                    : start.number > own.number
                            ? Math.max(
                                    own.discontinuities,
                                    Math.min(own.discontinuities + APART, start.discontinuities + own.added))
                            : Math.min(own.discontinuities, start.discontinuities + own.added);
        }

        private Stream<Lane> others() {
            return lanes.stream().filter(other -> other != this && other.edge != null);
        }

        private Edge edge() {
            return Objects.requireNonNull(edge);
        }
    }
}
