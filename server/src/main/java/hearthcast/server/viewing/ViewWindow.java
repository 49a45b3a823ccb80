package hearthcast.server.viewing;

import hearthcast.client.viewing.Stint;
import hearthcast.client.viewing.ViewTally;
import hearthcast.server.viewing.Cohort.Kind;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;

/** The samples that one scheduler has had in the last few seconds. It knows networks, and no homes. Thread-safe. */
final class ViewWindow {
    /** With a sample's own span, and a round each of control, the dashboard and its page, a change shows in full within 30 s. */
    static final int WINDOW_S = 14;

    /** Of each kind, for trouble and again for audience. */
    static final int MOST_NOMINEES = 16;

    /** Eight times what a scheduler of the largest fleet gets. */
    private static final int MOST_PER_SECOND = 4_096;

    /** Enough for a carrier's NAT, and too few for one network to crowd out the rest. */
    private static final int MOST_OF_NETWORK_PER_SECOND = 64;

    private static final ViewTally[] TALLIES = ViewTally.values();
    private static final Kind[] KINDS = Kind.values();

    /** Who watched what. */
    record Source(long network, String region, String isp, String release, String title) {
        private String name(Kind kind) {
            return switch (kind) {
                case ALL -> Cohort.ALL.name();
                case REGION -> region;
                case ISP -> isp;
                case RELEASE -> release;
                case TITLE -> title;
            };
        }
    }

    /**
     * All that this scheduler knows of a cohort.
     *
     * @param worst by network, so that one which speaks at every scheduler can still be counted once
     */
    record Count(Cohort cohort, double viewers, Map<Long, Votes> worst, Votes others) {}

    /** A cohort that stands out here, and may or may not in the whole fleet. */
    record Nominee(Cohort cohort, double viewers, double trouble) {}

    record Answer(List<Count> counts, List<Nominee> nominees) {}

    /** What one source has said in one second. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Sample(Source source, double[] amounts) {}

    private static final class Second {
        final Map<Source, Sample> samples = new HashMap<>();
        final Map<Long, Integer> sourcesOfNetwork = new HashMap<>();
    }

    private final NavigableMap<Long, Second> bySecond = new TreeMap<>();

    /** @param weight how many such stints it stands for */
    synchronized void add(Source source, Stint stint, double weight, long nowMs) {
        long nowS = Math.floorDiv(nowMs, 1_000);
        bySecond.headMap(nowS - WINDOW_S).clear();
        Second second = bySecond.computeIfAbsent(nowS, _ -> new Second());
        if (second.samples.containsKey(source)
                || (second.samples.size() < MOST_PER_SECOND
                        && second.sourcesOfNetwork.merge(source.network, 1, Integer::sum)
                                <= MOST_OF_NETWORK_PER_SECOND)) {
            double[] amounts =
                    second.samples.computeIfAbsent(source, _ -> new Sample(source, new double[TALLIES.length])).amounts;
            for (ViewTally tally : TALLIES) {
                amounts[tally.ordinal()] += weight * stint.get(tally);
            }
        }
    }

    /** Counts the cohorts that are wanted, and nominates others. */
    synchronized Answer answer(Set<Cohort> wanted, long nowMs) {
        long endS = Math.floorDiv(nowMs, 1_000);
        Long2ObjectHashMap<List<Sample>> byNetwork = new Long2ObjectHashMap<>();
        for (Second second : bySecond.subMap(endS - WINDOW_S, endS).values()) {
            for (Sample sample : second.samples.values()) {
                byNetwork
                        .computeIfAbsent(sample.source.network, _ -> new ArrayList<>(1))
                        .add(sample);
            }
        }
        Map<Kind, Map<String, Ballot>> ballots = new EnumMap<>(Kind.class);
        byNetwork.forEachLong((network, samples) -> vote(network, samples, ballots));
        List<Count> counts = new ArrayList<>();
        Map<Kind, List<Standing>> byKind = new EnumMap<>(Kind.class);
        ballots.forEach((kind, named) -> named.forEach((name, ballot) -> {
            Count count = ballot.count(new Cohort(kind, name));
            if (wanted.contains(count.cohort)) {
                counts.add(count);
            }
            byKind.computeIfAbsent(kind, _ -> new ArrayList<>())
                    .add(new Standing(count, count.worst.values().stream().reduce(count.others, Votes::plus)));
        }));
        return new Answer(counts, nominate(byKind));
    }

    /** Casts one network's vote in each of its cohorts. Most often it is in one of each kind, and so has the same vote in all. */
    private static void vote(long network, List<Sample> samples, Map<Kind, Map<String, Ballot>> ballots) {
        Ballot.Vote whole = voteOf(network, samples);
        for (Kind kind : KINDS) {
            Map<String, Ballot> named = ballots.computeIfAbsent(kind, _ -> new HashMap<>());
            String first = samples.getFirst().source.name(kind);
            boolean isOne = true;
            for (int at = 1; at < samples.size(); at++) {
                isOne &= samples.get(at).source.name(kind).equals(first);
            }
            if (isOne) {
                named.computeIfAbsent(first, _ -> new Ballot()).add(whole);
            } else {
                samples.stream()
                        .collect(Collectors.groupingBy(sample -> sample.source.name(kind)))
                        .forEach((name, some) ->
                                named.computeIfAbsent(name, _ -> new Ballot()).add(voteOf(network, some)));
            }
        }
    }

    private static Ballot.Vote voteOf(long network, List<Sample> samples) {
        double[] sum = new double[TALLIES.length];
        for (Sample sample : samples) {
            for (int at = 0; at < sum.length; at++) {
                sum[at] += sample.amounts[at];
            }
        }
        return new Ballot.Vote(
                network, sum[ViewTally.WATCHED_MS.ordinal()], Votes.ofOneNetwork(tally -> sum[tally.ordinal()]));
    }

    private record Standing(Count count, Votes votes) {}

    private static List<Nominee> nominate(Map<Kind, List<Standing>> byKind) {
        double usual = byKind.getOrDefault(Kind.ALL, List.of()).stream()
                .mapToDouble(all -> all.votes.meanTrouble())
                .sum();
        Set<Nominee> nominees = new HashSet<>();
        for (List<Standing> kind : byKind.values()) {
            Stream.concat(
                            Ranking.top(kind, one -> one.votes.surprise(usual), MOST_NOMINEES),
                            Ranking.top(kind, one -> one.count.viewers, MOST_NOMINEES))
                    .forEach(one -> nominees.add(new Nominee(
                            one.count.cohort,
                            one.count.viewers,
                            Math.max(0, one.votes.trouble() - usual * one.votes.networks()))));
        }
        return List.copyOf(nominees);
    }
}
