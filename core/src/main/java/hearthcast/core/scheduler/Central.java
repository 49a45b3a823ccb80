package hearthcast.core.scheduler;

import hearthcast.protocol.Scatter;
import hearthcast.protocol.Times;
import hearthcast.protocol.message.CapacityDecoder;
import hearthcast.protocol.message.PollEncoder;
import hearthcast.protocol.wire.ServerLink;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the origins can send, as they tell this shard, and which of them the next pass is for. */
final class Central {
    private static final long POLL_EVERY_US = 400_000;
    private static final long VALID_US = 1_500_000;

    /** A busy shard polls sooner, after so many asks, since the answer also shows the length of its own queue. */
    private static final long BUSY_POLL_US = 100_000;

    private static final int BUSY_ASKS = 8;

    /** A poll that takes this much longer than the quickest has waited in the shard's own queue. */
    private static final long QUEUED_US = 70_000;

    /**
     * A delay that is not in the socket may be a longer route. But it may also be a limit on the machine's packets, which a busy
     * shard must heed. So that takes it for the route only over about so many polls. See journal/mass-start.md.
     */
    private static final int ROUTE_POLLS = 64;

    /** The rate that it reports of its own datagrams rises at once, and falls over about this long. */
    private static final double SENDING_FADES_US = 5_000_000;

    /** A share that carries fewer viewers than this is often full by chance, while others are idle. */
    private static final int FEW_VIEWERS = 8;

    /** A viewer looks for room at no more origins, since each keeps a connection for it. */
    private static final int MOST_CHOICES = 6;

    /** What one origin said last. */
    static final class Origin {
        final long address;
        final Turnstile turnstile;
        int place;
        long bytesPerS;
        long spareBytesPerS;
        int shards = 1;
        long stampUs = Times.LONG_AGO;

        /** Its calendar, less the shard's clock. The shard's own calendar stands in until it is heard. */
        long calendarLeadUs;

        long leastTripUs = Times.NEVER;
        long queuedUs;
        long awaitedSinceUs = Times.NEVER;

        /** A bit for each shard of this region that it has not heard from. */
        long down;

        Origin(long address, long nowUs) {
            this.address = address;
            turnstile = new Turnstile(nowUs);
        }

        boolean isSilent(long nowUs) {
            return stampUs != Times.LONG_AGO && nowUs - stampUs > VALID_US;
        }

        /** Whether what cannot wait takes nearly all that it can send. */
        boolean isFull() {
            return spareBytesPerS <= bytesPerS / 10;
        }
    }

    private final ServerLink link;

    private final PollEncoder poll = new PollEncoder();
    private List<Origin> origins = List.of();
    private long polledUs = Times.LONG_AGO;

    /** Since when it has polled, while none of the listed origins has ever answered. */
    private long unansweredSinceUs = Times.NEVER;

    private long down;
    private int asks;
    private boolean isBusy;
    private long reportedBytes;
    private double sendingBytesPerS;

    Central(ServerLink link) {
        this.link = link;
    }

    /** This shard's equal part of what the origins can send. */
    long bytesPerS() {
        long bytesPerS = 0;
        for (Origin origin : origins) {
            bytesPerS += origin.bytesPerS / origin.shards;
        }
        return bytesPerS;
    }

    /** The most that a root can get, since it takes a segment from one origin. */
    long fastestBytesPerS() {
        return origins.stream().mapToLong(origin -> origin.bytesPerS).max().orElse(0);
    }

    /** What a pass says: the bytes a second that its origin can spare or, below zero, for how many seconds all have been silent. */
    double spare(Origin of, long nowUs) {
        long heardUs = unansweredSinceUs == Times.NEVER ? of.stampUs : unansweredSinceUs;
        for (Origin origin : origins) {
            heardUs = Math.max(heardUs, origin.stampUs);
        }
        return nowUs - heardUs > VALID_US ? (double) (heardUs - nowUs) / 1e6 : (double) of.spareBytesPerS;
    }

    /** The origin that a home has knocked for or, if their directories differ, any. */
    @Nullable
    Origin at(long address) {
        asks++;
        for (Origin origin : origins) {
            if (origin.address == address) {
                return origin;
            }
        }
        return origins.isEmpty() ? null : origins.getFirst();
    }

    double standingPerS() {
        return origins.stream()
                .mapToDouble(origin -> origin.turnstile.standingPerS())
                .sum();
    }

    boolean hearsAll(long nowUs) {
        boolean hearsAll = true;
        for (Origin origin : origins) {
            hearsAll &= nowUs - origin.stampUs <= VALID_US;
        }
        return hearsAll;
    }

    /** A bit for each shard of this region that the origins have not heard from. */
    long down() {
        return down;
    }

    /** Whether every origin's last answer was late, which the shard's own queue explains best. */
    boolean isQueued(long nowUs) {
        long leastUs = Times.NEVER;
        for (Origin origin : origins) {
            leastUs = nowUs - origin.stampUs < VALID_US ? Math.min(leastUs, origin.queuedUs) : leastUs;
        }
        return leastUs > QUEUED_US && leastUs != Times.NEVER;
    }

    /**
     * An origin in proportion to what it can send, and if possible one that has not failed the asker, and has room for one
     * who cannot wait. One that has fallen silent comes last, since it may be back before the pass ends.
     * One that was never heard counts as silent only if all are such, as when they died before the shard started.
     */
    @Nullable
    Origin pick(Question ask) {
        Origin chosen = null;
        double best = 0;
        asks++;
        for (Origin origin : origins) {
            double weight = origin.isSilent(ask.nowUs) || ask.nowUs - unansweredSinceUs > VALID_US
                    ? 1e-9
                    : (double) origin.bytesPerS * (ask.urgent && origin.isFull() ? 1e-3 : 1);
            weight *= ask.avoids(~origin.place) ? 1e-6 : 1;
            // A home keeps its connection, so it is sent to the same one each time (weighted rendezvous hashing).
            double draw = origins.size() == 1
                    ? weight
                    : -weight / StrictMath.log(Scatter.unit(Scatter.mix(ask.home) + origin.address));
            if (draw > best) {
                chosen = origin;
                best = draw;
            }
        }
        return chosen;
    }

    /** The origins among which a viewer at this rate should spread its bids. There are none if its own has a large share. */
    List<Origin> choices(Origin own, double bytesPerS, long nowUs) {
        if (origins.size() == 1 || own.bytesPerS >= FEW_VIEWERS * bytesPerS) {
            return List.of();
        }
        return IntStream.range(own.place, own.place + origins.size())
                .mapToObj(place -> origins.get(place % origins.size()))
                .filter(origin -> origin.bytesPerS > 0 && !origin.isSilent(nowUs))
                .limit(MOST_CHOICES)
                .toList();
    }

    /** @param unqueued whether it is known not to have waited in the socket */
    void onCapacity(CapacityDecoder told, boolean tellsBids, boolean unqueued, long nowUs) {
        Origin origin = told.origin() < origins.size() ? origins.get(told.origin()) : null;
        if (origin != null && told.stampUs() > origin.stampUs && told.stampUs() <= nowUs) {
            long tripUs = nowUs - told.stampUs();
            // The quickest drifts up, in case the path has changed.
            long driftUs = !unqueued ? 100 : (tripUs - origin.leastTripUs) / (isBusy ? ROUTE_POLLS : 1);
            origin.leastTripUs = Math.min(tripUs, origin.leastTripUs + Math.max(0, driftUs));
            origin.queuedUs = tripUs - origin.leastTripUs;
            origin.stampUs = told.stampUs();
            origin.calendarLeadUs = told.wallMs() * 1_000 - nowUs;
            origin.bytesPerS = told.bytesPerS();
            origin.spareBytesPerS = told.spareBytesPerS();
            origin.shards = Math.max(1, told.shards());
            origin.turnstile.onTold(tellsBids ? told.bidsPerS() : Turnstile.ASSUMED_BIDS_PER_S, origin.shards);
            origin.turnstile.onPollAnswered(tripUs);
            origin.awaitedSinceUs = Times.NEVER;
            origin.down = told.down();
            down = agreedDown(nowUs);
            unansweredSinceUs = Times.NEVER;
        }
    }

    /** A shard that any origin hears is up. One that hears few origins may be cut off with them, so it speaks of nobody. */
    private long agreedDown(long nowUs) {
        long agreed = -1;
        int heard = 0;
        for (Origin origin : origins) {
            if (nowUs - origin.stampUs <= VALID_US) {
                agreed &= origin.down;
                heard++;
            }
        }
        return heard > 0 && 2 * heard >= origins.size() ? agreed : 0;
    }

    /** @param own this shard's address in the directory */
    void onTick(List<Long> addresses, long own, boolean isUnheralded, long wallMs, long nowUs) {
        if (nowUs - polledUs < (asks >= BUSY_ASKS ? BUSY_POLL_US : POLL_EVERY_US)) {
            return;
        }
        for (Origin origin : origins) {
            // A poll that has had no answer counts as late for as long as the origin is taken to be there.
            origin.queuedUs = Math.max(
                    origin.queuedUs,
                    origin.stampUs < polledUs && asks >= BUSY_ASKS ? nowUs - polledUs - origin.leastTripUs : 0);
            origin.turnstile.onPoll(
                    nowUs - Math.min(nowUs, origin.awaitedSinceUs), origin.bytesPerS > 0 && origin.isFull());
            origin.awaitedSinceUs = Math.min(nowUs, origin.awaitedSinceUs);
        }
        isBusy = asks >= BUSY_ASKS;
        asks = 0;
        double sinceUs = (double) (nowUs - polledUs);
        sendingBytesPerS = Math.max(
                1e6 * (double) (link.bytesToHomes() - reportedBytes) / sinceUs,
                sendingBytesPerS * StrictMath.exp(-sinceUs / SENDING_FADES_US));
        reportedBytes = link.bytesToHomes();
        // If it hears none, they may still hear it, and take even parts.
        double ableBytesPerS = (double) origins.stream()
                .mapToLong(origin -> Math.max(1, origin.bytesPerS))
                .sum();
        polledUs = nowUs;
        List<Origin> known = origins;
        origins = addresses.stream()
                .map(address -> known.stream()
                        .filter(each -> each.address == address)
                        .findFirst()
                        .orElseGet(() -> new Origin(address, nowUs)))
                .toList();

        boolean anyKnown = origins.isEmpty();
        for (int place = 0; place < origins.size(); place++) {
            Origin origin = origins.get(place);
            origin.place = place;
            double part = (double) Math.max(1, origin.bytesPerS) / ableBytesPerS;
            if (origin.stampUs == Times.LONG_AGO) {
                origin.calendarLeadUs = wallMs * 1_000 - nowUs;
            } else {
                anyKnown = true;
            }
            if (nowUs - origin.stampUs > VALID_US) {
                origin.bytesPerS = 0;
                origin.spareBytesPerS = 0;
            }
            link.sendToServer(
                    origin.address,
                    link.begin(poll)
                            .stampUs(nowUs)
                            .shard(own)
                            .origin((short) place)
                            .unheralded((short) (isUnheralded ? 1 : 0))
                            .placementBytesPerS((int) (sendingBytesPerS * part))
                            .reserves((short) 1));
        }
        down = agreedDown(nowUs);
        unansweredSinceUs = anyKnown ? Times.NEVER : Math.min(unansweredSinceUs, nowUs);
    }
}
