package hearthcast.server.scheduler;

import hearthcast.protocol.Env;
import hearthcast.protocol.Node;
import hearthcast.transport.net.DatagramSocket;
import hearthcast.transport.net.Loop;
import hearthcast.transport.net.LoopEnv;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Runs a server's core on a socket that is all its own. */
public final class Hosted {
    private Hosted() {}

    /** Call on the loop. */
    public static <N extends Node> N start(Loop loop, DatagramSocket socket, Wiring wiring, Function<Env, N> make) {
        LoopEnv env = new LoopEnv(loop, socket);
        List<N> made = new ArrayList<>();
        Node wired = wiring.wire(loop, env, given -> {
            made.add(make.apply(given));
            return made.getFirst();
        });
        env.start(wired);
        socket.receive(wired::onDatagram);
        socket.announce(made.getFirst()::expect);
        return made.getFirst();
    }
}
