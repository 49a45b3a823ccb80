package hearthcast.box.gateway;

import java.util.Objects;

/**
 * All that tells one player from another, if its URLs do not.
 *
 * @param address without a port
 * @param agent a hash of its user agent, which may be long
 */
record Caller(String address, int agent) {
    static Caller of(Request request) {
        return new Caller(request.address(), Objects.hashCode(request.header("User-Agent")));
    }
}
