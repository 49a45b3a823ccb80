package hearthcast.app.demo;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.daemon.admin.Access;
import hearthcast.daemon.admin.AdminReply;
import hearthcast.daemon.admin.Listener;
import hearthcast.server.dashboard.Assets;
import hearthcast.server.dashboard.Dashboard;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;

/** The demo's page and the dashboard, on a free loopback port. */
final class DemoSite implements AutoCloseable {
    private static final String DASHBOARD = "/dashboard";

    private final Listener listener;
    private final Dashboard dashboard;
    private final Storms storms;

    /** {@code homes} are metrics URLs. */
    DemoSite(Listener listener, ClusterDir cluster, String sampleUrl, List<URI> homes) throws IOException {
        this.listener = listener;
        dashboard = new Dashboard(cluster, homes, listener, DASHBOARD);
        storms = new Storms(cluster.path().resolve("storms"));
        Assets.serve(listener, "/", "/hearthcast/app/demo/index.html");
        Assets.serveByName(listener, "/hearthcast/app/demo/", "player.js", "mpd.js", "storms.js");
        Assets.serveByName(listener, "/META-INF/resources/webjars/hls.js/1.4.12/dist/", "hls.min.js");
        listener.route("GET", "/sample.json", Access.ANYONE, 0, _ -> AdminReply.json(Map.of("url", sampleUrl)));
        listener.route(
                "POST", "/storm", Access.ANYONE, 0, request -> AdminReply.json(storms.run(request.query("name"))));
        listener.route(
                "GET",
                "/storm/report",
                Access.ANYONE,
                0,
                request -> AdminReply.whole(
                        200, "text/html; charset=utf-8", storms.page(request.query("name"), request.query("policy"))));
    }

    /** The gateway has to know the page's origin before there is anything to show. */
    static Listener listen() throws IOException {
        return Listener.plain(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    }

    static List<String> origins(Listener listener) {
        return List.of("http://127.0.0.1:" + listener.port(), "http://localhost:" + listener.port());
    }

    String watchUrl() {
        return url("/");
    }

    String dashboardUrl() {
        return url(DASHBOARD);
    }

    @Override
    public void close() {
        dashboard.close();
        storms.close();
    }

    private String url(String path) {
        return "http://127.0.0.1:" + listener.port() + path;
    }
}
