package hearthcast.server.dashboard;

import hearthcast.common.process.Bundled;
import hearthcast.daemon.admin.Access;
import hearthcast.daemon.admin.AdminReply;
import hearthcast.daemon.admin.Listener;
import java.util.Map;
import java.util.Objects;

/** Serves bundled files, so that no page needs the internet. */
public final class Assets {
    private static final Map<String, String> TYPES = Map.of(
            "html", "text/html; charset=utf-8",
            "css", "text/css; charset=utf-8",
            "js", "text/javascript; charset=utf-8",
            "svg", "image/svg+xml");

    private Assets() {}

    public static void serve(Listener listener, String path, String resource) {
        String type = Objects.requireNonNull(TYPES.get(resource.substring(resource.lastIndexOf('.') + 1)), resource);
        AdminReply reply = AdminReply.whole(200, type, Bundled.bytes(resource));
        listener.route("GET", path, Access.ANYONE, 0, _ -> reply);
    }

    /** Serves each file of a resource folder at the top level. */
    public static void serveByName(Listener listener, String folder, String... names) {
        for (String name : names) {
            serve(listener, "/" + name, folder + name);
        }
    }
}
