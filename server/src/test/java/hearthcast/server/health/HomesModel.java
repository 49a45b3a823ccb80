package hearthcast.server.health;

import hearthcast.client.admin.ServerStatus;
import hearthcast.client.admin.ServerStatus.Sample;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.client.cluster.ServerLayout;
import hearthcast.client.health.Experience;
import hearthcast.client.health.Subject;
import hearthcast.client.health.Subject.Service;
import hearthcast.core.catalog.Region;
import hearthcast.protocol.Address;
import hearthcast.protocol.Scatter;
import hearthcast.server.bootstrap.ClusterBuilder;
import hearthcast.server.health.Judge.Judgement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** A cluster and its homes in steps of a second. Homes' experience, schedulers' samples and the judge are the real ones. */
final class HomesModel {
    /** Small, so that no fleet here fills the cap. */
    private static final int SEGMENT_BYTES = 1_000;

    /** What an origin sends other servers, even while it is hidden from homes. */
    private static final int CHATTER_BYTES_PER_S = 10;

    final class Household {
        final long id = homes.size() + 1L;
        final long address;
        final boolean plays;
        final boolean lends;
        final Experience experience = new Experience(() -> nowS * 1_000_000);
        final Map<Subject, Long> avoidedUntilS = new HashMap<>();
        boolean isLineDead;
        boolean isLineThin;
        boolean saysNothing;
        private boolean isUnpaid;
        private Subject member;
        private Subject source = subjects(Service.DIRECTORY).get((int) (id % 2));

        Household(int network, boolean plays, boolean lends) {
            address = Address.of(network << 8 | (int) id % 256, 7_000);
            this.plays = plays;
            this.lends = lends;
            experience.lendsWhile(() -> lends);
        }

        private void step() {
            long phase = nowS + id;
            if (plays && phase % 2 == 0) {
                play(phase % 16 == 0);
            }
            if (lends && phase % 25 == 0) {
                member = askInTurn(Service.SHARD, id);
                if (member != null) {
                    tell(member, experience.words());
                }
            }
            if (lends && (isUnpaid ? phase % 15 == 0 : phase % 27 == 0 && member != null)) {
                isUnpaid = !ask(subjects(Service.LEDGER).getFirst(), "ledger_receipts_credited");
            }
            if (phase % 10 == 0 && !ask(source, "directory_egress_bytes")) {
                source = subjects(Service.DIRECTORY).get(random.nextInt(2));
            }
            if (gets(source)) {
                for (Subject failed : experience.takeRetests()) {
                    if (failed.service() != Service.SHARD) {
                        experience.onConnection(failed, gets(failed) || takesConnections);
                    } else if (gets(failed)) {
                        experience.onServed(failed);
                    }
                }
                if (plays || experience.hasNews() || phase % 10 == 0) {
                    tell(source, experience.tell());
                }
            }
        }

        private void play(boolean asksShard) {
            if (asksShard) {
                askInTurn(Service.SHARD, random.nextLong());
            }
            Subject origin = subjects(Service.ORIGIN).stream()
                    .filter(one -> !judgement.heldBack().contains(serverOf(one)))
                    .min(Comparator.comparing((Subject one) -> avoidedUntilS.getOrDefault(one, 0L) > nowS)
                            .thenComparingLong(one -> Scatter.mix(id + Scatter.mix(one.server()))))
                    .orElseThrow(() -> new AssertionError("every origin is held back"));
            if (losesUploads) {
                count(serverOf(origin), "origin_uploads", 1);
                count(serverOf(origin), "origin_uploads_lost", 1);
                count(serverOf(origin), "origin_egress_bytes", SEGMENT_BYTES);
                experience.onAsked(origin);
                if (getsFirstBytes) {
                    experience.onServed(origin);
                }
                askInTurn(Service.SHARD, id);
                experience.onRefused();
            } else if (!ask(origin, "origin_uploads")) {
                avoidedUntilS.put(origin, nowS + 30);
                askInTurn(Service.SHARD, id);
                experience.onRefused();
            } else if (isCapFull || isLineThin) {
                count(serverOf(origin), "origin_leases_over_backlog", isCapFull ? 1 : 0);
                experience.onRefused();
            } else {
                experience.onPlayed();
            }
        }

        private Subject askInTurn(Service service, long key) {
            return subjects(service).stream()
                    .sorted(Comparator.comparingLong(one -> Scatter.mix(key + one.server())))
                    .filter(one -> ask(one, "scheduler_asks"))
                    .findFirst()
                    .orElse(null);
        }

        private boolean ask(Subject subject, String counter) {
            experience.onAsked(subject);
            if (gets(subject)) {
                experience.onServed(subject);
                count(serverOf(subject), counter, 1);
                if (subject.service() == Service.ORIGIN) {
                    count(serverOf(subject), "origin_egress_bytes", SEGMENT_BYTES);
                    count(serverOf(subject), "origin_uploads_delivered", 1);
                }
            }
            return gets(subject);
        }

        private boolean gets(Subject subject) {
            return !isLineDead && !down.contains(serverOf(subject)) && !isHidden.test(this, subject);
        }

        private void tell(Subject to, List<Long> words) {
            samples.get(serverOf(to)).hear(id, address, saysNothing ? List.of() : words);
        }
    }

    final ClusterSpec spec;
    final Random random;
    final List<Household> homes = new ArrayList<>();
    BiPredicate<Household, Subject> isHidden = (_, _) -> false;
    boolean losesUploads;
    boolean getsFirstBytes;
    boolean takesConnections;
    boolean isCapFull;
    Judgement judgement = Judgement.NONE;
    long nowS;
    int serversRead;

    private final ServerLayout layout;
    private final Map<Subject, Post> posts;
    private final Map<Service, List<Subject>> subjects;
    private final Map<Server, Voices> samples = new HashMap<>();
    private final Map<Server, Map<String, Double>> counters = new HashMap<>();
    private final Set<Server> down = new HashSet<>();
    private final Judge judge = new Judge();
    private final List<Runnable> lies = new ArrayList<>();

    HomesModel(long seed, int origins) {
        random = new Random(seed);
        spec = new ClusterBuilder(ClusterBuilder.portsFrom(9_000))
                .origins(origins)
                .region("north", 2, 2, Region.UNLIMITED)
                .build();
        layout = ServerLayout.of(spec, Map.of(), true);
        posts = Post.all(spec, layout);
        subjects = posts.keySet().stream()
                .sorted(Comparator.comparingLong(Subject::server))
                .collect(Collectors.groupingBy(Subject::service));
        spec.servers().forEach(this::start);
    }

    /** Homes that both play and lend, dealt round so many networks. */
    HomesModel withHomes(int count, int networks) {
        for (int home = 0; home < count; home++) {
            add(home % networks, true, true);
        }
        return this;
    }

    Household add(int network, boolean plays, boolean lends) {
        homes.add(new Household(network, plays, lends));
        return homes.getLast();
    }

    /** So many ids at one address say this to every scheduler. They begin before any other home. */
    void addLiars(int count, int network, Supplier<List<Long>> words) {
        lies.add(() -> {
            List<Long> said = words.get();
            for (long liar = 0; liar < count; liar++) {
                for (Server scheduler : spec.regions().getFirst().schedulers()) {
                    samples.get(scheduler).hear((network + 1L) * 100_000 + liar, Address.of(network << 8, 1), said);
                }
            }
        });
    }

    /** Somebody takes up so many tickets there every 5 s, each for a sliver of a segment. */
    void addTinyUploads(Subject origin, int count) {
        lies.add(() -> {
            count(serverOf(origin), "origin_uploads", count);
            count(serverOf(origin), "origin_egress_bytes", count * SEGMENT_BYTES / 64.0);
        });
    }

    void tryToEnrol(int network, boolean isAnswered) {
        if (isAnswered) {
            count(spec.controls().getLast(), "control_enrolled", 1);
        } else {
            samples.get(spec.regions().getFirst().schedulers().getFirst()).hearUnenrolled(Address.of(network << 8, 1));
        }
    }

    List<Subject> subjects(Service service) {
        return subjects.get(service);
    }

    Server serverOf(Subject subject) {
        return posts.get(subject).servers().getFirst();
    }

    void stop(Server server) {
        down.add(server);
    }

    void start(Server server) {
        down.remove(server);
        counters.put(server, new HashMap<>(Map.of("start_time_seconds", (double) nowS)));
        samples.put(server, new Voices(random.nextLong(), () -> nowS * 1_000));
    }

    /** Shows each round's judgement to the checker. */
    void run(int seconds, Consumer<Judgement> checker) {
        for (int left = seconds; left > 0; left--) {
            if (nowS++ % 5 == 0) {
                lies.forEach(Runnable::run);
            }
            homes.forEach(Household::step);
            spec.origins().forEach(origin -> count(origin, "origin_egress_bytes", CHATTER_BYTES_PER_S));
            if (nowS % 2 == 0) {
                long nowMs = nowS * 1_000;
                List<Voices.Voice> voices = spec.regions().getFirst().schedulers().stream()
                        .filter(scheduler -> !down.contains(scheduler))
                        .flatMap(scheduler -> samples.get(scheduler).recent().stream())
                        .map(voice -> voice.shifted(nowMs))
                        .toList();
                judgement = judge.judge(spec, layout, voices, this::read, nowMs);
                checker.accept(judgement);
            }
        }
    }

    void run(int seconds) {
        run(seconds, _ -> {});
    }

    void count(Server server, String counter, double amount) {
        counters.get(server).merge(counter, amount, Double::sum);
    }

    private Map<Server, ServerStatus> read(List<Server> servers) {
        serversRead += servers.size();
        return servers.stream()
                .filter(server -> !down.contains(server))
                .collect(Collectors.toMap(server -> server, this::status));
    }

    private ServerStatus status(Server server) {
        List<Sample> all = new ArrayList<>();
        counters.get(server)
                .forEach((name, value) -> all.add(new Sample(
                        name, name.equals("directory_replies") ? Map.of("carrier", "datagram") : Map.of(), value)));
        if (server.role() == Role.ORIGIN) {
            all.add(new Sample("origin_lending", Map.of(), 1));
            all.add(new Sample(
                    "origin_cap_bytes_per_second",
                    Map.of(),
                    judgement.heldBack().contains(server) ? 0 : 1e6));
        }
        for (Household home : homes) {
            if (home.member != null && serverOf(home.member).equals(server)) {
                String shard = Integer.toString(posts.get(home.member).shard());
                all.add(new Sample("scheduler_boxes", Map.of("shard", shard), 1));
            }
        }
        return new ServerStatus(List.of(), all);
    }
}
