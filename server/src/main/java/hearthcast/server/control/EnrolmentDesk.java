package hearthcast.server.control;

import static hearthcast.client.enrolment.Enrolment.ENROL;
import static hearthcast.client.enrolment.Enrolment.REKEY;

import hearthcast.client.admin.Metrics;
import hearthcast.client.directory.AdmissionKeys;
import hearthcast.client.directory.ServerSettings;
import hearthcast.client.enrolment.DeviceToken;
import hearthcast.client.enrolment.Enrolment.Application;
import hearthcast.client.enrolment.Papers;
import hearthcast.common.io.Sha256;
import hearthcast.core.isp.Locality;
import hearthcast.core.isp.Prefix;
import hearthcast.daemon.admin.Access;
import hearthcast.daemon.admin.AdminReply;
import hearthcast.daemon.admin.Listener;
import hearthcast.protocol.auth.HomeId;
import hearthcast.protocol.auth.Key;
import hearthcast.protocol.auth.Keyring;
import hearthcast.server.accounts.TokenKey;
import java.io.IOException;
import java.net.InetAddress;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/** Gives homes their credentials: new ones for the shared token or a device's own, or the current epoch's for an earlier key. */
final class EnrolmentDesk {
    private static final int MAX_BODY_BYTES = 1_024;

    /** Supplies the settings in force, or fails while they are not known. */
    interface CurrentSettings {
        ServerSettings get() throws IOException;
    }

    private final IdQueue ids;
    private final ReturnPasses passes;
    private final IspStore isps;
    private final CurrentSettings settings;
    private final Supplier<Devices> devices;
    private final EnrolmentLimits limits;
    private final LongAdder enrolled = new LongAdder();
    private final LongAdder rekeyed = new LongAdder();
    private final LongAdder refused = new LongAdder();

    EnrolmentDesk(
            IdQueue ids,
            ReturnPasses passes,
            IspStore isps,
            CurrentSettings settings,
            Supplier<Devices> devices,
            EnrolmentLimits limits) {
        this.devices = devices;
        this.limits = limits;
        this.isps = isps;
        this.ids = ids;
        this.passes = passes;
        this.settings = settings;
    }

    void serve(Listener homes, Metrics metrics) {
        homes.route(
                "POST",
                ENROL,
                Access.ANYONE,
                MAX_BODY_BYTES,
                request -> enrol(request.json(Application.class), request.caller()));
        homes.route("POST", REKEY, Access.ANYONE, MAX_BODY_BYTES, request -> rekey(request.json(Papers.class)));
        metrics.counter("control_enrolled", "Homes that this replica enrolled.", enrolled::sum);
        metrics.counter("control_rekeyed", "Homes that it moved to the current epoch.", rekeyed::sum);
        metrics.counter("control_homes_refused", "Wrong tokens, wrong keys and revoked homes.", refused::sum);
        metrics.counter(
                "control_enrolments_limited",
                "Tries by an address or a device that had enrolled too often.",
                limits::limited);
    }

    private AdminReply enrol(Application application, InetAddress caller) throws IOException, InterruptedException {
        ServerSettings now = settings.get();
        DeviceToken token = DeviceToken.parse(application.token());
        if (token != null) {
            return enrol(token, application, caller, now);
        }
        if (!limits.takesSharedToken()) {
            return refuse(
                    "this cluster enrols only devices with a token of their own; start the box with --token FILE");
        }
        if (!Sha256.ofToken(application.token()).equals(now.keys().enrolmentTokenHash())) {
            return refuse("the enrolment token is not accepted; get a current join file");
        }
        return welcome(limits.from(caller, () -> ids.next(region(application, caller, now), now)));
    }

    private AdminReply enrol(DeviceToken token, Application application, InetAddress caller, ServerSettings now)
            throws IOException, InterruptedException {
        String known = now.tokenKey();
        // This replica may be a moment behind `hearthcast tokens`, and a refusal stops the box for good.
        String key = TokenKey.isGenuine(token, known) ? known : ids.tokenKey(now);
        if (!TokenKey.isGenuine(token, key)) {
            return refuse("this device's token is not accepted; get it afresh from `hearthcast tokens`");
        }
        long home =
                limits.of(token.number(), () -> ids.next(region(application, caller, now), now, token.number(), key));
        Devices.Denial denial = Devices.Denial.of(home);
        return denial == null ? welcome(home) : refuse(denial.why);
    }

    private AdminReply welcome(long home) throws IOException {
        enrolled.increment();
        return admit(home, settings.get().keys());
    }

    /** The home's own word counts only where the table of ISPs names no region for its address. */
    private int region(Application application, InetAddress caller, ServerSettings now) throws IOException {
        int listed =
                isps.table(now.isps()).place(Prefix.ofHost(caller.getAddress())).region();
        if (listed != Locality.NO_REGION) {
            return listed;
        }
        return application.region().isEmpty() ? 0 : now.spec().regionIndex(application.region());
    }

    private AdminReply rekey(Papers shown) throws IOException {
        AdmissionKeys now = settings.get().keys();
        if (now.revoked().contains(shown.id())) {
            return refuse("this box has been revoked");
        }
        if (HomeId.serial(shown.id()) == 0 || !(isKeyOf(shown, now.masters()) || mayReturn(shown, now))) {
            return refuse("this box's key is wrong or has been retired; delete its identity.json to enrol again");
        }
        if (now.hasEnded(shown.id()) || devices.get().isSuperseded(shown.id())) {
            return refuse("this box's token has since enrolled another");
        }
        rekeyed.increment();
        return admit(shown.id(), now);
    }

    private boolean mayReturn(Papers shown, AdmissionKeys keys) throws IOException {
        return keys.retired().stream()
                        .anyMatch(key -> key.readmits() && isKeyOf(shown, Map.of(key.epoch(), key.master())))
                && passes.accepts(shown.id(), shown.pass());
    }

    private AdminReply admit(long home, AdmissionKeys keys) {
        return AdminReply.json(
                new Papers(home, keys.epoch(), key(keys.masters(), keys.epoch(), home), passes.issue(home)));
    }

    private AdminReply refuse(String why) {
        refused.increment();
        return AdminReply.error(403, why);
    }

    private static boolean isKeyOf(Papers shown, Map<Integer, Key> masters) {
        return masters.containsKey(shown.epoch()) && isSame(shown.key(), key(masters, shown.epoch(), shown.id()));
    }

    private static Key key(Map<Integer, Key> masters, int epoch, long home) {
        return new Keyring(masters, epoch, Set.of()).credentials(home).key();
    }

    /** Takes the same time wherever they differ. */
    private static boolean isSame(Key a, Key b) {
        return ((a.k0() ^ b.k0()) | (a.k1() ^ b.k1())) == 0;
    }
}
