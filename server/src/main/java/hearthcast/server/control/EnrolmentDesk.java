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
import hearthcast.daemon.admin.Access;
import hearthcast.daemon.admin.AdminReply;
import hearthcast.daemon.admin.Handler;
import hearthcast.daemon.admin.Listener;
import hearthcast.protocol.auth.HomeId;
import hearthcast.protocol.auth.Key;
import hearthcast.protocol.auth.Keyring;
import hearthcast.server.accounts.TokenKey;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;

/** Gives homes their credentials: new ones for the shared token or a device's own, or the current epoch's for an earlier key. */
final class EnrolmentDesk {
    private static final int MAX_BODY_BYTES = 1_024;

    private final IdQueue ids;
    private final ReturnPasses passes;
    private final LatestSettings settings;
    private final EnrolmentGate gate;
    private final LongAdder enrolled = new LongAdder();
    private final LongAdder rekeyed = new LongAdder();
    private final LongAdder refused = new LongAdder();

    EnrolmentDesk(IdQueue ids, ReturnPasses passes, LatestSettings settings, EnrolmentGate gate) {
        this.gate = gate;
        this.ids = ids;
        this.passes = passes;
        this.settings = settings;
    }

    void serve(Listener homes, Metrics metrics) {
        homes.route(
                "POST", ENROL, Access.ANYONE, MAX_BODY_BYTES, paid(request -> enrol(request.json(Application.class))));
        homes.route("POST", REKEY, Access.ANYONE, MAX_BODY_BYTES, paid(request -> rekey(request.json(Papers.class))));
        metrics.counter("control_enrolled", "Homes that this replica enrolled.", enrolled::sum);
        metrics.counter("control_rekeyed", "Homes that it moved to the current epoch.", rekeyed::sum);
        metrics.counter("control_homes_refused", "Wrong tokens, wrong keys and revoked homes.", refused::sum);
    }

    private Handler paid(Handler handler) {
        return request -> gate.awaitReply() ? handler.handle(request) : AdminReply.HANG_UP;
    }

    private AdminReply enrol(Application application) throws IOException, InterruptedException {
        ServerSettings now = settings.get();
        DeviceToken own = DeviceToken.parse(application.token());
        if (own != null) {
            return enrol(own, now);
        }
        if (now.tokensOnly()) {
            return refuse(
                    "this cluster enrols only devices with a token of their own; start the box with --token FILE");
        }
        if (!Sha256.ofToken(application.token()).equals(now.keys().enrolmentTokenHash())) {
            return refuse("the enrolment token is not accepted; get a current join file");
        }
        long home = ids.next(application.region().isEmpty() ? 0 : now.spec().regionIndex(application.region()), now);
        enrolled.increment();
        return admit(home, now.keys());
    }

    /** Its id was taken when the token was made, so there is nothing to commit. */
    private AdminReply enrol(DeviceToken token, ServerSettings now) {
        if (!TokenKey.isGenuine(token, now.tokenKey())) {
            return refuse("this device's token is not accepted; get it afresh from `hearthcast tokens`");
        }
        if (now.keys().revoked().contains(token.home())) {
            return refuse("this box has been revoked");
        }
        enrolled.increment();
        return admit(token.home(), now.keys());
    }

    private AdminReply rekey(Papers shown) throws IOException, InterruptedException {
        AdmissionKeys now = settings.get().keys();
        if (now.revoked().contains(shown.id())) {
            return refuse("this box has been revoked");
        }
        if (HomeId.serial(shown.id()) == 0 || !(isKeyOf(shown, now.masters()) || mayReturn(shown, now))) {
            return refuse("this box's key is wrong or has been retired; delete its identity.json to enrol again");
        }
        rekeyed.increment();
        return admit(shown.id(), now);
    }

    private boolean mayReturn(Papers shown, AdmissionKeys keys) throws IOException {
        return keys.retired().stream()
                        .anyMatch(key -> key.readmits() && isKeyOf(shown, Map.of(key.epoch(), key.master())))
                && passes.accepts(shown, keys);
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
