package hearthcast.box.broadcast;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** The shots that players are owed: those that an encoder listed for some seconds to a publisher that nothing hindered. */
final class Debts {
    private static final int OWED_AFTER_MS = 5000;
    private static final int LOOK_EVERY_MS = 500;

    /** One process's sight of its encoder. */
    final class Offer {
        private final DrawnEncoder encoder;
        private final Map<Shot, Long> listedMs = new HashMap<>();
        private long publishingMs = Long.MAX_VALUE;
        private long lookMs;

        private Offer(DrawnEncoder encoder) {
            this.encoder = encoder;
        }

        void onPoll(boolean isPublishing, boolean isUnhindered) {
            long nowMs = stage.nowMs();
            publishingMs = isPublishing ? Math.min(publishingMs, nowMs) : Long.MAX_VALUE;
            if (!isPublishing || !isUnhindered) {
                listedMs.clear();
            } else if (nowMs >= lookMs) {
                excuses.onPublishing();
                lookMs = nowMs + LOOK_EVERY_MS;
                for (Shot shot : encoder.listed()) {
                    if (nowMs - listedMs.computeIfAbsent(shot, _ -> nowMs) >= OWED_AFTER_MS && shot.hasFile()) {
                        owed.putIfAbsent(shot, publishingMs);
                    }
                }
            }
        }
    }

    private final Staging stage;
    private final Excuses excuses;

    /** Each with the time since when the first that owed it had been publishing. */
    private final Map<Shot, Long> owed = new LinkedHashMap<>();

    Debts(Staging stage, Excuses excuses) {
        this.stage = stage;
        this.excuses = excuses;
    }

    Offer offer(DrawnEncoder encoder) {
        return new Offer(encoder);
    }

    void forgive() {
        owed.clear();
    }

    /** @param given all that any player has had in this format */
    void requirePaid(Collection<Shot> given, boolean isMpd) {
        Set<String> moments = ProgrammeRules.momentsOf(given);
        owed.keySet().stream()
                .filter(shot -> !moments.contains(ProgrammeRules.momentOf(shot)) && (!isMpd || FileRules.isNamed(shot)))
                .filter(shot -> !excuses.mayNeverBeGiven(shot, owed.get(shot), given, isMpd))
                .findFirst()
                .ifPresent(shot -> stage.breach("moment-missing", shot + (isMpd ? " in the MPD" : "")));
    }
}
