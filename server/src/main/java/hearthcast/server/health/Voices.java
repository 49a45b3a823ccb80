package hearthcast.server.health;

import hearthcast.client.health.Subject;
import hearthcast.client.health.Subject.Service;
import hearthcast.client.health.Word;
import hearthcast.core.scheduler.Hearing;
import hearthcast.protocol.Address;
import hearthcast.protocol.Scatter;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * What a sample of one scheduler's homes has said last. It keeps the networks whose salted hashes are lowest, and a few homes of
 * each on each topic, so its size is fixed, and a network gains nothing by speaking often or with many ids. Thread-safe.
 */
public final class Voices implements Hearing {
    /** A scheduler's route for {@link #recent}. */
    public static final String ROUTE = "/homes/voices";

    /** A fault that reaches a twentieth of them passes for one of a fifth once in a billion samples. */
    static final int MOST_NETWORKS = 128;

    /** On one topic. */
    static final int MOST_HOMES_OF_NETWORK = 16;

    /**
     * What an idle box does not speak of. A voice's topic is the first of these that it names, and those that name none share one more.
     * So the many that are idle cannot keep out the few that play, fetch, earn or enrol.
     */
    private static final List<Service> TOPICS =
            List.of(Service.PLAY, Service.ORIGIN, Service.LEDGER, Service.ENROLMENT);

    /** A box beats within this time. */
    private static final long KEPT_MS = 35_000;

    /** A home that cannot enrol has tried every replica, and waited, within this time. */
    private static final long UNENROLLED_KEPT_MS = 150_000;

    /**
     * One home's latest words.
     *
     * @param home below zero for those of a network that have no id yet
     * @param atMs by the clock of whoever holds it, or counted from the present while it travels
     */
    public record Voice(long home, long network, long atMs, List<Long> words) {
        Voice shifted(long byMs) {
            return new Voice(home, network, atMs + byMs, words);
        }

        boolean isRecent(long nowMs) {
            return nowMs - atMs <= (home < 0 ? UNENROLLED_KEPT_MS : KEPT_MS);
        }
    }

    private record Place(int topic, Voice voice) {}

    /** Every beat from a carrier's network comes here, so turning one away must cost next to nothing. */
    private static final class Network {
        final Long2ObjectHashMap<Place> places = new Long2ObjectHashMap<>();

        /** By topic. */
        final int[] taken = new int[TOPICS.size() + 1];

        void remove(long home) {
            Place place = places.remove(home);
            if (place != null) {
                taken[place.topic]--;
            }
        }
    }

    private final long salt;
    private final LongSupplier clockMs;
    private final NavigableMap<Long, Network> byRank = new TreeMap<>();
    private volatile long lastRank = Long.MAX_VALUE;

    public Voices(long salt, LongSupplier clockMs) {
        this.salt = salt;
        this.clockMs = clockMs;
    }

    /** Whether a home at this address is in the sample. It takes no lock, so a shard can ask it of every beat. */
    @Override
    public boolean wants(long address) {
        return rank(network(address)) <= lastRank;
    }

    /** @param address one at which the home has shown that it gets answers */
    @Override
    public void hear(long home, long address, List<Long> words) {
        if (wants(address)) {
            keep(
                    home,
                    network(address),
                    words.size() > Word.MOST ? words.subList(0, Word.MOST) : words,
                    clockMs.getAsLong());
        }
    }

    private synchronized void keep(long home, long network, List<Long> words, long nowMs) {
        long rank = rank(network);
        if (rank > lastRank) {
            return;
        }
        Network homes = byRank.computeIfAbsent(rank, _ -> new Network());
        int topic = topicOf(words);
        homes.remove(home);
        if (!words.isEmpty() && homes.taken[topic] < MOST_HOMES_OF_NETWORK) {
            homes.taken[topic]++;
            homes.places.put(home, new Place(topic, new Voice(home, network, nowMs, List.copyOf(words))));
        }
        if (homes.places.isEmpty()) {
            byRank.remove(rank);
            lastRank = byRank.size() < MOST_NETWORKS ? Long.MAX_VALUE : lastRank;
        } else if (byRank.size() > MOST_NETWORKS) {
            byRank.pollLastEntry();
            lastRank = byRank.lastKey();
        }
    }

    /** A home at this address says that control does not answer it. */
    public void hearUnenrolled(long address) {
        hear(
                rank(network(address)) | Long.MIN_VALUE,
                address,
                List.of(new Word(Subject.ENROLMENT, Word.Outcome.FAILED, 0).pack()));
    }

    public synchronized List<Voice> recent() {
        long nowMs = clockMs.getAsLong();
        List<Voice> voices = new ArrayList<>();
        for (Network homes : byRank.values()) {
            for (Place place : new ArrayList<>(homes.places.values())) {
                if (place.voice.isRecent(nowMs)) {
                    voices.add(place.voice.shifted(-nowMs));
                } else {
                    homes.remove(place.voice.home);
                }
            }
        }
        if (byRank.values().removeIf(homes -> homes.places.isEmpty())) {
            lastRank = Long.MAX_VALUE;
        }
        return voices;
    }

    private static int topicOf(List<Long> words) {
        int first = TOPICS.size();
        for (int at = 0; at < words.size(); at++) {
            Word word = Word.unpack(words.get(at)).orElse(null);
            int topic = word == null ? -1 : TOPICS.indexOf(word.subject().service());
            first = topic < 0 ? first : Math.min(first, topic);
        }
        return first;
    }

    private long rank(long network) {
        return Scatter.mix(network ^ salt);
    }

    /** A /24 or a /48, which is the least that can be routed apart, and the most that one subscriber has. */
    public static long network(long address) {
        return Address.isIpv6(address) ? ~(Address.high(address) >>> 16) : Address.ipv4(address) >>> 8;
    }
}
