package hearthcast.server.control;

import hearthcast.BadInput;
import hearthcast.client.directory.AdmissionKeys;
import hearthcast.client.directory.RetiredKey;
import hearthcast.protocol.auth.Key;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Ends key epochs. Nobody can tell when the last receipt of an epoch has reached the ledger, since a box may be switched
 * off with some on its disk. So unless it was stolen, the key stays for the ledger, and for such a box to come back with.
 */
final class Retirement {
    /** A key is dropped by the first retirement after this. */
    static final Duration KEPT_FOR = Duration.ofDays(30);

    /** Well short of the half of all epochs that the ledger reads as past ones. */
    static final int MAX_KEPT = 64;

    /** Now, by two calendars. Keys are dated by the later and aged by the earlier, so both must be wrong to drop one early. */
    record Moment(long earliestMs, long latestMs) {
        Moment(long nowMs) {
            this(nowMs, nowMs);
        }
    }

    private Retirement() {}

    static AdmissionKeys routine(AdmissionKeys keys, long nowMs) {
        return routine(keys, new Moment(nowMs));
    }

    /** A home that has yet to change over is shut out from now on, so it no longer waits for its turn. */
    static AdmissionKeys routine(AdmissionKeys keys, Moment now) {
        AdmissionKeys left = keepingReceipts(keys, now, true);
        return new AdmissionKeys(
                left.masters(), left.epoch(), 0, left.revoked(), left.enrolmentTokenHash(), left.retired());
    }

    static AdmissionKeys keepingReceipts(AdmissionKeys keys, Moment now, boolean readmits) {
        List<RetiredKey> kept = toKeep(keys, now, readmits);
        return afterTheft(keys).withRetired(kept.subList(Math.max(0, kept.size() - MAX_KEPT), kept.size()));
    }

    /** Refuses a retirement that would drop a key early. */
    static void checkRoom(AdmissionKeys keys, Moment now) {
        List<RetiredKey> kept = toKeep(keys, now, false);
        if (kept.size() > MAX_KEPT) {
            Instant room = Instant.ofEpochMilli(
                            kept.get(kept.size() - MAX_KEPT - 1).retiredAtMs())
                    .plus(KEPT_FOR);
            throw new BadInput("only " + MAX_KEPT + " retired keys can be kept, and receipts may still need them all;"
                    + " retire after " + room.truncatedTo(ChronoUnit.SECONDS).plusSeconds(1)
                    + ", or add --stolen to let those receipts expire");
        }
    }

    private static List<RetiredKey> toKeep(AdmissionKeys keys, Moment now, boolean readmits) {
        List<RetiredKey> kept = new ArrayList<>(keys.retired());
        kept.removeIf(key -> now.earliestMs - key.retiredAtMs() > KEPT_FOR.toMillis());
        new TreeMap<>(keys.masters()).forEach((epoch, master) -> {
            // A key that was only prepared has no receipts, and its epoch will be used again.
            if (epoch != keys.epoch() && epoch != keys.nextEpoch()) {
                kept.add(new RetiredKey(epoch, master, now.latestMs, readmits));
            }
        });
        return kept;
    }

    static AdmissionKeys afterTheft(AdmissionKeys keys) {
        Key current = Objects.requireNonNull(keys.masters().get(keys.epoch()));
        return keys.withMasters(Map.of(keys.epoch(), current)).withRetired(List.of());
    }
}
