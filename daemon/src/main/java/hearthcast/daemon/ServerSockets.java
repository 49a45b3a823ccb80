package hearthcast.daemon;

import hearthcast.client.admin.Metrics;
import hearthcast.transport.net.DatagramSocket;

/** What every socket needs at which a server takes homes' datagrams. */
public final class ServerSockets {
    /** A counter, by {@code loop}. */
    public static final String UNSENT = "datagrams_unsent";

    private ServerSockets() {}

    public static DatagramSocket prepare(DatagramSocket socket, String loop, Metrics metrics) {
        socket.answerWhereAsked();
        metrics.counter(UNSENT, "Datagrams that the host would not send.", socket::unsent, "loop", loop);
        return socket;
    }
}
