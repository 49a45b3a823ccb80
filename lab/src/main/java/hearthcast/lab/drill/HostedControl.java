package hearthcast.lab.drill;

import hearthcast.client.cluster.Server;
import hearthcast.lab.rig.Rig;
import hearthcast.server.control.ControlServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;

/** Runs the product's control replica, and records the directory that it sends homes. */
public final class HostedControl {
    private HostedControl() {}

    /** Serves until the process is ended, or throws once the replica has stopped for good. */
    public static void run(Rig rig, int index, List<InetSocketAddress> peers) throws IOException {
        Server me = rig.cluster().spec().controls().get(index);
        SideEgress side = new SideEgress(rig, HostedServer.recorder(rig, me, "-side"));
        ControlServer server =
                ControlServer.start(rig.cluster(), index, rig.cluster().dataDir(me), peers, side::beforeSending);
        Runtime.getRuntime().addShutdownHook(new Thread(server::close));
        server.failure().join();
    }
}
