package hearthcast.server.control;

import static hearthcast.client.enrolment.Enrolment.ENROL;
import static hearthcast.client.enrolment.Enrolment.REKEY;

import hearthcast.client.admin.Metrics;
import hearthcast.client.directory.AdmissionKeys;
import hearthcast.client.enrolment.Enrolment.Application;
import hearthcast.common.io.Sha256;
import hearthcast.daemon.admin.Access;
import hearthcast.daemon.admin.AdminReply;
import hearthcast.daemon.admin.Listener;
import hearthcast.protocol.auth.Credentials;
import hearthcast.protocol.auth.HomeId;
import hearthcast.protocol.auth.Key;
import hearthcast.protocol.auth.Keyring;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;

/** Gives homes their credentials: new ones for the enrolment token, or the current epoch's for an earlier key. */
final class EnrolmentDesk {
    private static final int MAX_BODY_BYTES = 1_024;

    /** Supplies the keys in force, or fails while they are not known. */
    interface CurrentKeys {
        AdmissionKeys get() throws IOException;
    }

    private final ControlLog log;
    private final CurrentKeys keys;
    private final LongAdder enrolled = new LongAdder();
    private final LongAdder rekeyed = new LongAdder();
    private final LongAdder refused = new LongAdder();

    EnrolmentDesk(ControlLog log, CurrentKeys keys) {
        this.log = log;
        this.keys = keys;
    }

    void serve(Listener homes, Metrics metrics) {
        homes.route("POST", ENROL, Access.ANYONE, MAX_BODY_BYTES, request -> enrol(request.json(Application.class)));
        homes.route("POST", REKEY, Access.ANYONE, MAX_BODY_BYTES, request -> rekey(request.json(Credentials.class)));
        metrics.counter("control_enrolled", "Homes that this replica enrolled.", enrolled::sum);
        metrics.counter("control_rekeyed", "Homes that it moved to the current epoch.", rekeyed::sum);
        metrics.counter("control_homes_refused", "Wrong tokens, wrong keys and revoked homes.", refused::sum);
    }

    private AdminReply enrol(Application application) throws IOException, InterruptedException {
        if (!Sha256.ofToken(application.token()).equals(keys.get().enrolmentTokenHash())) {
            return refuse("the enrolment token is not accepted; get a current join file");
        }
        long home = log.commit(ControlEntry.REPEATABLE, new Command.Enrol(application.region()))
                .value();
        enrolled.increment();
        AdmissionKeys now = keys.get();
        return AdminReply.json(credentials(now, now.epoch(), home));
    }

    private AdminReply rekey(Credentials shown) throws IOException {
        AdmissionKeys now = keys.get();
        if (now.revoked().contains(shown.id())) {
            return refuse("this box has been revoked");
        }
        if (HomeId.serial(shown.id()) == 0
                || !now.masters().containsKey(shown.epoch())
                || !isSame(
                        shown.key(), credentials(now, shown.epoch(), shown.id()).key())) {
            return refuse("this box's key is wrong or has been retired; delete its identity.json to enrol again");
        }
        rekeyed.increment();
        return AdminReply.json(credentials(now, now.epoch(), shown.id()));
    }

    private AdminReply refuse(String why) {
        refused.increment();
        return AdminReply.error(403, why);
    }

    private static Credentials credentials(AdmissionKeys keys, int epoch, long home) {
        return new Keyring(keys.masters(), epoch, Set.of()).credentials(home);
    }

    /** Takes the same time wherever they differ. */
    private static boolean isSame(Key a, Key b) {
        return ((a.k0() ^ b.k0()) | (a.k1() ^ b.k1())) == 0;
    }
}
