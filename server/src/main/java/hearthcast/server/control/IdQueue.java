package hearthcast.server.control;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.ServerSettings;
import hearthcast.daemon.admin.Access;
import hearthcast.daemon.admin.AdminReply;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.protocol.auth.DeviceId;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;

/**
 * Gets ids for the homes that apply at one replica, whether or not it leads: to send a home on to the leader would cost a second
 * handshake, which is most of an enrolment. All who arrive during one commit share the next. The port's limit on connections
 * bounds the queue. Thread-safe.
 */
final class IdQueue implements AutoCloseable {
    private static final String ROUTE = "/control/enrol";
    private static final String DEVICES_ROUTE = "/control/enrol-devices";
    private static final String KEY_ROUTE = "/control/token-key";

    /** Both other replicas can be tried within the 10 s that a home waits. */
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    /** What a token was accepted by. The key is that of devices' tokens, and empty for the shared one. */
    private record Rules(ServerSettings settings, String key) {}

    private record Applicant(int region, int device, Rules rules, CompletableFuture<Long> id) {}

    private final ControlLog log;
    private final AdminClient client;
    private final BlockingQueue<Applicant> waiting = new LinkedBlockingQueue<>();
    private final Thread thread;
    private volatile int leader;

    IdQueue(ControlLog log, AdminClient client) {
        this.log = log;
        this.client = client.withTimeout(TIMEOUT);
        // A virtual thread would wait its turn behind every handshake.
        thread = Thread.ofPlatform().daemon().name("control-enrolment").start(this::serveEach);
    }

    void serveReplicas(AdminServer admin) {
        admin.route("POST", KEY_ROUTE, Access.SERVER, _ -> AdminReply.json(committedKey()));
        Map.of(ROUTE, Command.EnrolAll.class, DEVICES_ROUTE, Command.EnrolDevices.class)
                .forEach((route, type) -> admin.route(
                        "POST",
                        route,
                        Access.SERVER,
                        AdminClient.DEFAULT_MAX_BODY_BYTES,
                        request -> AdminReply.json(log.commit(ControlEntry.REPEATABLE, request.json(type)))));
    }

    /** An id that is lost on the way is never used. */
    long next(int region, ServerSettings settings) throws IOException, InterruptedException {
        return next(region, settings, DeviceId.NONE, "");
    }

    /** The same for a device whose token is genuine under this key. It may get a {@link Devices.Denial}. */
    long next(int region, ServerSettings settings, int device, String key) throws IOException, InterruptedException {
        Applicant applicant = new Applicant(region, device, new Rules(settings, key), new CompletableFuture<>());
        waiting.add(applicant);
        try {
            return applicant.id.get();
        } catch (ExecutionException e) {
            throw new IOException("control cannot enrol now: " + e.getMessage(), e);
        }
    }

    /** The key of devices' tokens, by the leader's word. */
    String tokenKey(ServerSettings settings) throws IOException, InterruptedException {
        return log.replica().isLeader()
                ? committedKey()
                : atLeader(KEY_ROUTE, List.of(), String.class, settings.spec().controls());
    }

    @Override
    public void close() {
        thread.interrupt();
        client.close();
    }

    private void serveEach() {
        try {
            while (true) {
                List<Applicant> batch = new ArrayList<>(List.of(waiting.take()));
                Rules rules = batch.getFirst().rules;
                for (Applicant next = waiting.peek(); next != null && next.rules.equals(rules); next = waiting.peek()) {
                    batch.add(waiting.remove());
                }
                serve(batch, rules);
            }
        } catch (InterruptedException closing) {
            Thread.currentThread().interrupt();
        }
    }

    private void serve(List<Applicant> batch, Rules rules) throws InterruptedException {
        try {
            List<Long> ids = rules.key.isEmpty() ? enrolShared(batch, rules.settings) : enrolDevices(batch, rules);
            for (int nth = 0; nth < batch.size(); nth++) {
                batch.get(nth).id.complete(ids.get(nth));
            }
        } catch (IOException | RuntimeException e) {
            batch.forEach(applicant -> applicant.id.completeExceptionally(e));
        }
    }

    private List<Long> enrolShared(List<Applicant> batch, ServerSettings settings)
            throws IOException, InterruptedException {
        int groups = settings.spec().ledgerGroups();
        Command command = new Command.EnrolAll(
                batch.stream().map(Applicant::region).toList(),
                groups,
                settings.keys().enrolmentTokenHash());
        long first = commit(ROUTE, command, settings.spec().controls()).value();
        return IntStream.range(0, batch.size())
                .mapToObj(nth -> Enrolled.id(groups, batch.get(nth).region, first + nth))
                .toList();
    }

    private List<Long> enrolDevices(List<Applicant> batch, Rules rules) throws IOException, InterruptedException {
        ClusterSpec spec = rules.settings.spec();
        var devices = batch.stream()
                .map(each -> new Command.EnrolDevices.Device(each.device, each.region))
                .toList();
        return commit(DEVICES_ROUTE, new Command.EnrolDevices(devices, spec.ledgerGroups(), rules.key), spec.controls())
                .ids();
    }

    private Outcome commit(String route, Command command, List<Server> controls)
            throws IOException, InterruptedException {
        return log.replica().isLeader()
                ? log.commit(ControlEntry.REPEATABLE, command)
                : atLeader(route, command, Outcome.class, controls);
    }

    private String committedKey() throws IOException, InterruptedException {
        ControlState.View view = log.read(log.state()::view);
        if (view == null) {
            throw new IOException(ControlState.STARTING);
        }
        return view.settings().tokenKey();
    }

    private <T> T atLeader(String route, Object body, Class<T> reply, List<Server> controls) throws IOException {
        for (int tried = 1, asked = leader; ; tried++, asked = (asked + 1) % controls.size()) {
            try {
                T answer = client.post(controls.get(asked), route, body, reply);
                leader = asked;
                return answer;
            } catch (IOException e) {

                if (tried == controls.size()) {
                    throw e;
                }
            }
        }
    }
}
