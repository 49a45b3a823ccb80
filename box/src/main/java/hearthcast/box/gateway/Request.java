package hearthcast.box.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import org.jspecify.annotations.Nullable;

/** A request's head, with what it names and the time that is left to answer it. */
record Request(HttpRequest head, Target target, Player player, Patience patience) {
    static Request of(HttpRequest head, long sinceNs) {
        // Netty reads the request line as Latin-1, and some players send UTF-8 unescaped.
        Target target = Target.parse(new String(head.uri().getBytes(ISO_8859_1), UTF_8));
        Player player = Player.of(head.headers());
        return new Request(head, target, player, new Patience(sinceNs, target.waited(), player.patience()));
    }

    HttpMethod method() {
        return head.method();
    }

    @Nullable
    String header(String name) {
        return head.headers().get(name);
    }

    /**
     * Whether a published top playlist offers it automatic streams: only if it is a player that they were tried in. Televisions
     * also call themselves Mozilla, but only a page sends an origin. ffmpeg may be recording, and then needs one rung throughout.
     */
    boolean isOfferedAuto() {
        return player == Player.SCRIPT
                ? header("Origin") != null && header("Range") == null
                : player == Player.DESKTOP
                        && !head.headers().get("User-Agent", "").contains("Lavf/");
    }

    /** What it asks of a file; null for all of it. */
    @Nullable
    ByteRange range(long size, @Nullable String entityTag) {
        String condition = header("If-Range");
        return condition == null || condition.equals(entityTag) ? ByteRange.parse(header("Range"), size) : null;
    }

    /** Whether it is known to. A page's script names its page, which a program that only borrows a browser's name does not. */
    boolean followsRedirects() {
        return player == Player.SCRIPT ? header("Origin") != null || header("Referer") != null : player != Player.OTHER;
    }
}
