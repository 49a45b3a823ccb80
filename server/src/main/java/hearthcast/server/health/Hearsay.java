package hearthcast.server.health;

import hearthcast.client.health.Subject;
import hearthcast.client.health.Subject.Service;
import hearthcast.client.health.Word;
import hearthcast.client.health.Word.Outcome;
import hearthcast.protocol.auth.HomeId;
import hearthcast.server.health.Voices.Voice;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * What homes say of one subject, counted in networks. Each network has one vote, which its homes share.
 *
 * @param singled the part of {@code failed} from homes that another server of the kind serves, so that the fault is not their own
 * @param slow the part that is of its speed
 */
record Hearsay(double served, double failed, double singled, double slow) {
    static final Hearsay NONE = new Hearsay(0, 0, 0, 0);

    /** One liar has an address or two. */
    private static final int MANY_NETWORKS = 3;

    /** Well above the share of homes that have a bad line or route at any time. */
    private static final double NOTABLE_SHARE = 0.2;

    /** What one home says, with each subject once. Its region stands in for the server of its words on play. */
    private record Account(long network, int region, Map<Subject, Word> words) {
        static Account of(Voice voice, ToLongFunction<Subject> sinceMs) {
            Account account = new Account(voice.network(), HomeId.region(voice.home()), new HashMap<>());
            voice.words().stream()
                    .flatMap(packed -> Word.unpack(packed).stream())
                    .forEach(word -> {
                        Subject subject = word.subject().service() == Service.PLAY
                                ? account.kindOf(word.subject())
                                : word.subject();
                        if (!word.failed() || voice.atMs() - 1_000L * word.ageS() >= sinceMs.applyAsLong(subject)) {
                            account.words.put(subject, word);
                        }
                    });
            return account;
        }

        /** Stands for all the servers that would do for this home in that one's place. */
        Subject kindOf(Subject subject) {
            return switch (subject.service()) {
                case PLAY, SHARD, DIRECTORY -> new Subject(subject.service(), region);
                case ORIGIN, REPLICA -> new Subject(subject.service(), 0);
                case LEDGER, ENROLMENT -> subject;
            };
        }

        /** For each kind, whether all that it speaks of have failed. */
        Map<Subject, Boolean> byKind() {
            Map<Subject, Boolean> kinds = new HashMap<>();
            words.forEach((subject, word) -> kinds.merge(kindOf(subject), word.failed(), Boolean::logicalAnd));
            return kinds;
        }
    }

    private static final class Ballot {
        private final Map<Subject, Map<Long, Hearsay>> byNetwork = new HashMap<>();

        void add(Subject subject, long network, Outcome outcome, boolean isSingled) {
            Hearsay one = outcome == Outcome.SERVED
                    ? new Hearsay(1, 0, 0, 0)
                    : new Hearsay(0, 1, isSingled ? 1 : 0, outcome == Outcome.SLOW ? 1 : 0);
            byNetwork.computeIfAbsent(subject, _ -> new HashMap<>()).merge(network, one, Hearsay::plus);
        }

        Map<Subject, Hearsay> count() {
            Map<Subject, Hearsay> all = new HashMap<>();
            byNetwork.forEach((subject, networks) -> all.put(
                    subject, networks.values().stream().map(Hearsay::asOneVote).reduce(NONE, Hearsay::plus)));
            return all;
        }
    }

    /**
     * Takes each home's latest voice. A home that all servers of a kind fail is more likely at fault itself, so it is heard only if
     * most are like it.
     *
     * @param sinceMs complaints of requests before this time are left out
     */
    static Map<Subject, Hearsay> of(Collection<Voice> voices, ToLongFunction<Subject> sinceMs) {
        Map<Long, Voice> latest = new HashMap<>();
        voices.forEach(voice -> latest.merge(voice.home(), voice, (a, b) -> a.atMs() >= b.atMs() ? a : b));
        List<Account> accounts = latest.values().stream()
                .map(voice -> Account.of(voice, sinceMs))
                .toList();
        Ballot onKinds = new Ballot();
        accounts.forEach(account -> account.byKind()
                .forEach((kind, failed) ->
                        onKinds.add(kind, account.network, failed ? Outcome.FAILED : Outcome.SERVED, false)));
        Map<Subject, Hearsay> kinds = onKinds.count();
        Ballot onServers = new Ballot();
        for (Account account : accounts) {
            Map<Subject, Boolean> own = account.byKind();
            account.words.forEach((subject, word) -> {
                Subject kind = account.kindOf(subject);
                boolean isSingled = subject.service() == Service.PLAY || !own.getOrDefault(kind, false);
                if (isSingled || kinds.getOrDefault(kind, NONE).isMajority()) {
                    onServers.add(subject, account.network, word.outcome(), isSingled);
                }
            });
        }
        return onServers.count();
    }

    double share() {
        return failed == 0 ? 0 : failed / (served + failed);
    }

    boolean isNotable() {
        return share() >= NOTABLE_SHARE;
    }

    boolean isOfSpeed() {
        return slow > failed / 2;
    }

    boolean isMajority() {
        return failed > served;
    }

    /** Whether so many networks agree that it needs no other proof. No server can count the homes that never reach it. */
    boolean isWidespread() {
        return (singled >= MANY_NETWORKS && singled >= NOTABLE_SHARE * (served + singled))
                || (failed >= MANY_NETWORKS && isMajority());
    }

    private Hearsay plus(Hearsay other) {
        return new Hearsay(served + other.served, failed + other.failed, singled + other.singled, slow + other.slow);
    }

    private Hearsay asOneVote() {
        double homes = served + failed;
        return new Hearsay(served / homes, failed / homes, singled / homes, slow / homes);
    }
}
